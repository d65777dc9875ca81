package plan

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// A Catalogue has each branch's largest items by one counter, with their keys,
// as of its last [Survey]. A question on any prefix and any branches can pick its
// names from it without a round of leaders, and bound a branch that is away. It
// is a cache, and it never changes once made. A nil Catalogue is empty.
type Catalogue struct {
	// keys rise, so that a prefix is a range. ids is in the same order, and byID has their places in id order.
	keys []string
	ids  []item.ID
	byID []int32
	// shared counts the items that several branches have listed.
	shared int
	// whole is what all the listings say of each key. It serves every question on the whole fleet.
	whole estimates
	// listings is by the branch's number, nil for a branch that no survey has reached.
	listings []*listing
	// newcomers is the version of the Newcomers when the survey began.
	newcomers uint64
}

// A listing is what the catalogue knows of one branch, at one snapshot.
type listing struct {
	Snapshot report.Snapshot
	Total    float64
	// Items are rising places in the catalogue, and Values their exact values.
	Items  []int32
	Values []uint64
	// Outline bounds every other item.
	Outline *proof.Outline
	// Rest is the largest value that was not among the branch's leaders.
	Rest      uint64
	Histogram *item.Histogram
}

func (c *Catalogue) listing(number int) *listing {
	if c == nil || number >= len(c.listings) {
		return nil
	}
	return c.listings[number]
}

// Surveyed returns the snapshot at which a branch was surveyed and its total then, if it ever was.
func (c *Catalogue) Surveyed(number int) (snapshot report.Snapshot, total float64, ok bool) {
	if l := c.listing(number); l != nil {
		return l.Snapshot, l.Total, true
	}
	return snapshot, 0, false
}

// Bytes is roughly the memory that c holds.
func (c *Catalogue) Bytes() (size int) {
	if c == nil {
		return 0
	}
	for _, key := range c.keys {
		size += 72 + len(key)
	}
	for _, l := range c.listings {
		if l != nil {
			size += 1024 + 12*len(l.Items) + report.OutlinedBytes*len(l.Outline.Ceilings) + report.DirectoryBytes*len(l.Outline.Ends)
		}
	}
	return size
}

func (c *Catalogue) key(id item.ID) string {
	if c != nil {
		if i, found := slices.BinarySearchFunc(c.byID, id, func(at int32, id item.ID) int { return c.ids[at].Compare(id) }); found {
			return c.keys[c.byID[i]]
		}
	}
	return ""
}

// keySize estimates a key on the wire.
func (c *Catalogue) keySize() float64 {
	sum, count := keyBytes, 1
	for i := 0; c != nil && i < len(c.keys); i += 1 + len(c.keys)/256 {
		sum, count = sum+len(c.keys[i])+report.KeyOverhead, count+1
	}
	return float64(sum) / float64(count)
}

// under returns the places of the keys that start with prefix.
func (c *Catalogue) under(prefix string) (first, end int32) {
	from, _ := slices.BinarySearch(c.keys, prefix)
	n := sort.Search(len(c.keys)-from, func(i int) bool { return !strings.HasPrefix(c.keys[from+i], prefix) })
	return int32(from), int32(from + n)
}

// within returns the part of the listing's items that is from first to end-1.
func (l *listing) within(first, end int32) (items []int32, values []uint64) {
	from, _ := slices.BinarySearch(l.Items, first)
	to, _ := slices.BinarySearch(l.Items, end)
	return l.Items[from:to], l.Values[from:to]
}

// report returns what the catalogue proves about a branch's keys under a prefix,
// or nil. The listed items outside the prefix are left out, and that is what
// makes it tighter than a report on all keys.
func (c *Catalogue) report(number int, prefix string) *report.Report {
	l := c.listing(number)
	if l == nil {
		return nil
	}
	items, values := l.within(c.under(prefix))
	ids := make([]item.ID, len(items))
	for i, at := range items {
		ids[i] = c.ids[at]
	}
	r := &report.Report{Snapshot: l.Snapshot, Bounds: l.Outline.Under(prefix)}
	r.Names, r.Values = proof.NewNames(ids), make([]uint64, len(ids))
	for i, at := range items {
		place, _ := r.Names.Index(c.ids[at])
		r.Values[place] = values[i]
	}
	if prefix == "" {
		r.Total = l.Total
	}
	return r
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
	first, end := c.under(prefix)
	part := float64(end-first) / float64(max(1, len(c.keys)))
	s := search{parts: make([]float64, len(members)), part: part, shared: part * float64(c.shared), complete: true}
	var listings []*listing
	for _, m := range members {
		l := c.listing(m.Number)
		if s.complete = s.complete && l != nil && l.Rest == 0 && len(l.Items) == l.Histogram.Above(0); l != nil {
			listings = append(listings, l)
		}
	}
	if len(listings) <= len(members)*9/10 {
		return s
	}
	for b, m := range members {
		if l := c.listing(m.Number); l != nil {
			items, _ := l.within(first, end)
			s.parts[b] = (float64(len(items)) + priorItems*part) / float64(len(l.Items)+priorItems)
		}
	}
	e := c.whole
	if e.seen = e.seen[first:end]; len(listings) < e.listings {
		e = estimate(listings, first, end)
	}
	best := shortlist{n: n}
	for i, o := range e.seen {
		if o.holders > 0 {
			best.add(o.candidate(c.ids[int(first)+i]))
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

func estimate(listings []*listing, first, end int32) estimates {
	lists := make([]list, len(listings))
	for i, l := range listings {
		lists[i] = list{l.Total, float64(l.Rest)}
	}
	e := estimates{newEstimator(lists), len(listings), make([]observed, end-first)}
	for _, l := range listings {
		items, values := l.within(first, end)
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

// newCatalogue returns a catalogue of some items, with no listings yet.
func newCatalogue(entries []entry) *Catalogue {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	c := &Catalogue{keys: make([]string, len(entries)), ids: make([]item.ID, len(entries)), byID: make([]int32, len(entries))}
	for i, e := range entries {
		c.keys[i], c.ids[i], c.byID[i] = e.key, e.id, int32(i)
	}
	slices.SortFunc(c.byID, func(a, b int32) int { return c.ids[a].Compare(c.ids[b]) })
	return c
}

// sumUp completes a catalogue whose listings are in.
func (c *Catalogue) sumUp() {
	c.whole = estimate(slices.DeleteFunc(slices.Clone(c.listings), func(l *listing) bool { return l == nil }), 0, int32(len(c.keys)))
	for _, o := range c.whole.seen {
		if o.holders > 1 {
			c.shared++
		}
	}
}
