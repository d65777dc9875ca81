package plan

import (
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// A Catalogue has each branch's largest items by one counter, with their keys,
// as of its last [Survey]. A question on any prefix, filter and branches can pick its
// names from it without a round of leaders, and bound a branch that is away. It
// is a cache, and it never changes once made. A nil Catalogue is empty.
type Catalogue struct {
	*report.Dictionary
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

// Source returns what a branch's listing speaks for, or nil if it has none.
func (c *Catalogue) Source(number int) *proof.Source {
	if l := c.listing(number); l != nil {
		return l.Source()
	}
	return nil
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

// BytesOf is the most of that which one branch's listing takes, with its keys.
func (c *Catalogue) BytesOf(number int) int {
	l := c.listing(number)
	if l == nil {
		return 0
	}
	size := l.Bytes()
	items, _ := l.Within(c.Under(""))
	for _, at := range items {
		size += 72 + len(c.Keys()[at])
	}
	return size
}

func (c *Catalogue) key(id item.ID) string {
	if c != nil {
		if at, found := c.Find(id); found {
			return strings.Clone(c.Keys()[at])
		}
	}
	return ""
}

// report returns what the catalogue proves about a branch's keys under a prefix, or nil.
func (c *Catalogue) report(number int, prefix string) *report.Report {
	if l := c.listing(number); l != nil {
		return l.Report(prefix)
	}
	return nil
}

// A search is what the catalogue suggests for one selection and some branches. It is empty if too many of them are not listed.
type search struct {
	candidates []candidate
	// parts has each member's selected items, as a fraction of all those in its listing's histogram, and sizes how many items that is. Items is their sum.
	parts, sizes []float64
	items        float64
	// complete means that every branch listed all that it had.
	complete bool
}

const (
	// priorItems is the weight, in items, of the fleet's fraction of a selection against one branch's own.
	priorItems = 32
	// mostGrowth is the most that a branch is believed to have outgrown its listing by.
	mostGrowth = 8
)

// search returns the n best candidates, by their counts of all time. The catalogue knows nothing of groups.
func (c *Catalogue) search(selection item.Selection, members []member, n int) search {
	var lists []list
	for _, m := range members {
		if l := c.listing(m.Number); l != nil {
			lists = append(lists, list{l.Total, float64(l.Rest)})
		}
	}
	if len(lists) <= len(members)*9/10 || selection.Depth != 0 {
		return search{}
	}
	first, end := c.Under(selection.Prefix)
	selected, part := c.selected(selection)
	s := search{parts: make([]float64, len(members)), sizes: make([]float64, len(members)), complete: len(lists) == len(members)}
	e, seen := newEstimator(lists), make([]observed, end-first)
	for b, m := range members {
		l := c.listing(m.Number)
		if l == nil {
			continue
		}
		items, values := l.Within(first, end)
		found, all := 0.0, l.Histogram.Above(0)
		for i, at := range items {
			if selected[at-first] {
				seen[at-first], found = e.observe(seen[at-first], values[i], l.Total), found+1
			}
		}
		// A branch that has grown since its listing may have as many times more items.
		growth := min(max(m.Total/max(l.Total, 1), 1), mostGrowth)
		s.parts[b] = growth * (found + priorItems*part) / float64(l.Len()+priorItems)
		s.sizes[b], s.complete = s.parts[b]*float64(all), s.complete && l.Rest == 0 && l.Len() == all
		s.items += s.sizes[b]
	}
	best := shortlist{n: n}
	for i, o := range seen {
		if o.holders > 0 {
			best.add(o.candidate(c.ID(first + int32(i))))
		}
	}
	s.candidates = best.sorted()
	return s
}

// selected says which of the keys under a selection's prefix pass its filter, and what part those are of all keys.
func (c *Catalogue) selected(selection item.Selection) (selected []bool, part float64) {
	first, end := c.Under(selection.Prefix)
	selected, matcher := make([]bool, end-first), selection.Matcher()
	for i, key := range c.Keys()[first:end] {
		selected[i] = selection.PrefixOnly() || matcher.Keeps([]byte(key))
		if selected[i] {
			part += 1 / float64(len(c.Keys()))
		}
	}
	return selected, part
}
