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
	// shared counts the items that several branches have listed.
	shared int
	// whole is what all the listings say of each key. It serves every question on the whole fleet.
	whole estimates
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

// A search is what the catalogue suggests for one prefix and some branches.
type search struct {
	*estimator
	candidates []candidate
	// parts has the share of each member's items that is under the prefix, and part that of the catalogue's.
	parts []float64
	part  float64
	// shared is about how many items under the prefix several branches list.
	shared float64
	// complete means that every branch listed all that it had.
	complete bool
}

// priorItems is the weight, in items, of the fleet's share of a prefix against one branch's own.
const priorItems = 32

// search returns the n best candidates.
func (c *Catalogue) search(prefix string, members []member, n int) search {
	first, end := c.Under(prefix)
	part := float64(end-first) / float64(max(1, len(c.Keys())))
	s := search{parts: make([]float64, len(members)), part: part, shared: part * float64(c.shared), complete: true}
	var listings []*report.Listing
	for _, m := range members {
		l := c.listing(m.Number)
		if s.complete = s.complete && l != nil && l.Rest == 0 && l.Len() == l.Histogram.Above(0); l != nil {
			listings = append(listings, l)
		}
	}
	if len(listings) <= len(members)*9/10 {
		return s
	}
	for b, m := range members {
		if l := c.listing(m.Number); l != nil {
			items, _ := l.Within(first, end)
			s.parts[b] = (float64(len(items)) + priorItems*part) / float64(l.Len()+priorItems)
		}
	}
	e := c.whole
	if e.seen = e.seen[first:end]; len(listings) < e.listings {
		e = estimate(listings, first, end)
	}
	best := shortlist{n: n}
	for i, o := range e.seen {
		if o.holders > 0 {
			best.add(o.candidate(c.ID(first + int32(i))))
		}
	}
	s.estimator, s.candidates = e.estimator, bestCandidates(best.kept, n)
	return s
}

// estimates are what so many listings say of each key in a range of the catalogue.
type estimates struct {
	*estimator
	listings int
	seen     []observed
}

func estimate(listings []*report.Listing, first, end int32) estimates {
	lists := make([]list, len(listings))
	for i, l := range listings {
		lists[i] = list{l.Total, float64(l.Rest)}
	}
	e := estimates{newEstimator(lists), len(listings), make([]observed, end-first)}
	for _, l := range listings {
		items, values := l.Within(first, end)
		for i, at := range items {
			e.observe(&e.seen[at-first], values[i], l.Total)
		}
	}
	return e
}

// An entry is an item with its key.
type entry struct {
	key string
	id  item.ID
}

// sumUp completes a catalogue whose listings are in.
func (c *Catalogue) sumUp() {
	c.whole = estimate(slices.DeleteFunc(slices.Clone(c.listings), func(l *report.Listing) bool { return l == nil }), 0, int32(len(c.Keys())))
	for _, o := range c.whole.seen {
		if o.holders > 1 {
			c.shared++
		}
	}
}
