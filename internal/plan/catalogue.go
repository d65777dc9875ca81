package plan

import (
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
)

// A Catalogue has each branch's largest items by one counter, with their keys,
// as of its last [Survey]. A question on any prefix and any branches can pick its
// names from it without a round of leaders, and bound a branch that is away. It
// is a cache, and it never changes once made. A nil Catalogue is empty.
type Catalogue struct {
	*report.Dictionary
	// whole is what all the listings say of each key, and listed how many they are. It serves every question on the whole fleet.
	whole  []observed
	listed int
	// listings is by the branch's number, nil for a branch that no survey has reached.
	listings []*report.Listing
	// newcomers is the version of the Newcomers when the survey began.
	newcomers uint64
}

func (c *Catalogue) listing(number int) *report.Listing {
	if c == nil || number >= len(c.listings) {
		return nil
	}
	return c.listings[number]
}

// Surveyed returns the snapshot at which a branch was surveyed and its total then, if it ever was.
func (c *Catalogue) Surveyed(number int) (snapshot report.Snapshot, total float64, ok bool) {
	if l := c.listing(number); l != nil {
		return l.Snapshot(), l.Total, true
	}
	return snapshot, 0, false
}

// Bytes is roughly the memory that c holds.
func (c *Catalogue) Bytes() (size int) {
	if c == nil {
		return 0
	}
	for _, key := range c.Keys() {
		size += 72 + len(key)
	}
	for _, l := range c.listings {
		if l != nil {
			size += l.Bytes()
		}
	}
	return size
}

func (c *Catalogue) key(id item.ID) string {
	if c != nil {
		if at, found := c.Find(id); found {
			return c.Keys()[at]
		}
	}
	return ""
}

// keySize estimates a key on the wire.
func (c *Catalogue) keySize() float64 {
	sum, count := keyBytes, 1
	for i := 0; c != nil && i < len(c.Keys()); i += 1 + len(c.Keys())/256 {
		sum, count = sum+len(c.Keys()[i])+report.KeyOverhead, count+1
	}
	return float64(sum) / float64(count)
}

// report returns what the catalogue proves about a branch's keys under a prefix, or nil.
func (c *Catalogue) report(number int, prefix string) *report.Report {
	if l := c.listing(number); l != nil {
		return l.Report(prefix)
	}
	return nil
}

// A search is what the catalogue suggests for one prefix and some branches. It is empty if too many of them are not listed.
type search struct {
	candidates []candidate
	// parts has the share of each member's items that is under the prefix, and sizes how many items that is.
	parts, sizes []float64
	// fairSizes hopes that no member has more than the fleet's share there. One popular key on a short list inflates its size.
	fairSizes []float64
	// complete means that every branch listed all that it had.
	complete bool
}

// priorItems is the weight, in items, of the fleet's share of a prefix against one branch's own.
const priorItems = 32

// search returns the n best candidates.
func (c *Catalogue) search(prefix string, members []member, n int) search {
	var listings []*report.Listing
	for _, m := range members {
		if l := c.listing(m.Number); l != nil {
			listings = append(listings, l)
		}
	}
	if len(listings) <= len(members)*9/10 {
		return search{}
	}
	first, end := c.Under(prefix)
	part := float64(end-first) / float64(max(1, len(c.Keys())))
	s := search{
		parts: make([]float64, len(members)), sizes: make([]float64, len(members)), fairSizes: make([]float64, len(members)),
		complete: len(listings) == len(members),
	}
	for b, m := range members {
		if l := c.listing(m.Number); l != nil {
			items, _ := l.Within(first, end)
			all := l.Histogram.Above(0)
			s.parts[b] = (float64(len(items)) + priorItems*part) / float64(l.Len()+priorItems)
			s.sizes[b], s.fairSizes[b] = s.parts[b]*float64(all), min(part, s.parts[b])*float64(all)
			s.complete = s.complete && l.Rest == 0 && l.Len() == all
		}
	}
	seen := c.whole[first:end]
	if len(listings) < c.listed {
		seen = observeAll(listings, first, end)
	}
	best := shortlist{n: n}
	for i, o := range seen {
		if o.holders > 0 {
			best.add(o.candidate(c.ID(first + int32(i))))
		}
	}
	s.candidates = bestCandidates(best.kept, n)
	return s
}

// observeAll returns what some listings say of each key in a range of the catalogue.
func observeAll(listings []*report.Listing, first, end int32) []observed {
	lists := make([]list, len(listings))
	for i, l := range listings {
		lists[i] = list{l.Total, float64(l.Rest)}
	}
	e, seen := newEstimator(lists), make([]observed, end-first)
	for _, l := range listings {
		items, values := l.Within(first, end)
		for i, at := range items {
			e.observe(&seen[at-first], values[i], l.Total)
		}
	}
	return seen
}

// sumUp completes a catalogue whose listings are in.
func (c *Catalogue) sumUp() {
	listings := slices.DeleteFunc(slices.Clone(c.listings), func(l *report.Listing) bool { return l == nil })
	c.whole, c.listed = observeAll(listings, 0, int32(len(c.Keys()))), len(listings)
}
