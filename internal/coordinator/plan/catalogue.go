package plan

import (
	"cmp"
	"math"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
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
	// The listings' entries are here again in order of key, so that a search reads one stretch of memory. Those
	// of the key at some place are from starts[place] to starts[place+1]. Each has a branch's number, and about its value.
	starts    []int32
	sightings []sighting
}

const sightingBytes = 8

type sighting struct {
	number int32
	value  float32
}

func newCatalogue(d *report.Dictionary, listings []*report.Listing) *Catalogue {
	// While the entries are being placed, each key's start is one further on, and moves to its end.
	starts := make([]int32, d.Len()+2)
	for _, l := range listings {
		items, _ := l.Entries()
		for _, at := range items {
			starts[at+2]++
		}
	}
	for at := 1; at < len(starts); at++ {
		starts[at] += starts[at-1]
	}
	sightings := make([]sighting, starts[len(starts)-1])
	for number, l := range listings {
		items, values := l.Entries()
		for i, at := range items {
			sightings[starts[at+1]] = sighting{int32(number), float32(values[i])}
			starts[at+1]++
		}
	}
	return &Catalogue{Dictionary: d, listings: listings, starts: starts, sightings: sightings}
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
	size = c.Dictionary.Bytes() + 4*len(c.starts) + sightingBytes*len(c.sightings)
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
	items, _ := l.Entries()
	for _, at := range items {
		size += report.PlaceBytes + 4 + sightingBytes + len(c.Key(at))
	}
	return size
}

func (c *Catalogue) key(id item.ID) string {
	if c != nil {
		if at, found := c.Find(id); found {
			return strings.Clone(c.Key(at))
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
	// reach is the total from which an item that all branches hold alike is on several lists, and so has its key in the catalogue.
	reach float64
}

// missed estimates how many items reach tau and are no candidates. Those that many branches hold are taken to go on beyond the reach by Zipf's law.
func (s search) missed(tau float64) (n float64) {
	for _, c := range s.candidates {
		if c.low >= s.reach && c.spread >= wideSpread {
			n++
		}
	}
	return n * max(0, s.reach/tau-1)
}

const (
	// A branch's part of a selection is the fleet's, unless its list differs from that by over chanceSigmas.
	chanceSigmas = 2
	// mostGrowth is the most that a branch is believed to have outgrown its listing by.
	mostGrowth = 8
	// An item must be on severalLists to be estimated. It is one that many hold if it is large at wideSpread of the branches.
	severalLists, wideSpread = 4, 0.25
)

// search returns the candidates for the top k, by their counts of all time. The catalogue knows nothing of groups.
func (c *Catalogue) search(selection item.Selection, members []member, k int) search {
	if c == nil || selection.Depth != 0 {
		return search{}
	}
	// listOf has each branch's place among the lists plus 1, by its number.
	lists, listOf := make([]list, 0, len(members)), make([]int32, len(c.listings))
	for b := range members {
		if l := c.listing(members[b].Number); l != nil {
			lists = append(lists, list{l.Total, float64(l.Rest), members[b].Region})
			listOf[members[b].Number] = int32(len(lists))
		}
	}
	if len(lists) <= len(members)*9/10 {
		return search{}
	}
	first, end := c.Under(selection.Prefix)
	e, best, found := newEstimator(lists), shortlist{n: maxNames(k), k: k}, make([]int32, len(lists))
	matcher, filtered, selected := selection.Matcher(), !selection.PrefixOnly(), 0
	var text []byte
	for at := first; at < end; at++ {
		if filtered {
			text = append(text[:0], c.Key(at)...)
			if !matcher.Keeps(text) {
				continue
			}
		}
		selected++
		var o observed
		for _, s := range c.sightings[c.starts[at]:c.starts[at+1]] {
			if list := int(listOf[s.number]) - 1; list >= 0 {
				e.observe(&o, s.value, list)
				found[list]++
			}
		}
		if o.holders > 0 && e.mayReach(&o, best.floor) {
			o.lower = uint64(min(o.seen, 1<<63))
			best.add(e.candidate(&o, c.ID(at)))
		}
	}
	s := search{candidates: best.sorted(), parts: make([]float64, len(members)), sizes: make([]float64, len(members)), complete: len(lists) == len(members)}
	s.reach = reachOf(lists)
	for i := range s.candidates {
		for at := range c.Alike(s.candidates[i].id) {
			if first <= at && at < end {
				s.candidates[i].beside += c.seenOn(listOf, at)
			}
		}
	}
	part := float64(selected) / float64(max(c.Len(), 1))
	for b := range members {
		m := &members[b]
		l := c.listing(m.Number)
		if l == nil {
			continue
		}
		// A branch that has grown since its listing may have as many times more items.
		growth, all := min(max(m.Total/max(l.Total, 1), 1), mostGrowth), l.Histogram.Above(0)
		s.parts[b] = growth * ownPart(part, int(found[listOf[m.Number]-1]), l.Len())
		s.sizes[b], s.complete = s.parts[b]*float64(all), s.complete && l.Rest == 0 && l.Len() == all
		s.items += s.sizes[b]
	}
	return s
}

// ownPart returns the part of a branch's items that a selection has, if it has so many of those on the branch's list. That is
// the nearest to the fleet's part which could have given them by chance. A short list says nothing of a narrow prefix by lacking it.
func ownPart(fleetPart float64, found, listed int) float64 {
	root, n := math.Sqrt(float64(found)), float64(max(listed, 1))
	least, most := max(0, root-chanceSigmas/2), math.Sqrt(float64(found+1))+chanceSigmas/2
	return min(max(fleetPart, least*least/n), most*most/n)
}

// seenOn sums the values of the key at a place, over the branches that have a list.
func (c *Catalogue) seenOn(listOf []int32, at int32) (seen float32) {
	for _, s := range c.sightings[c.starts[at]:c.starts[at+1]] {
		if listOf[s.number] > 0 {
			seen += s.value
		}
	}
	return seen
}

func reachOf(lists []list) float64 {
	ratios, weights := make([]float64, len(lists)), make([]float64, len(lists))
	for i, l := range lists {
		ratios[i], weights[i] = l.rest/max(l.weight, 1), l.weight
	}
	n := min(severalLists, len(lists)) - 1
	selectNth(ratios, n, cmp.Compare)
	return ratios[n] * report.CappedSum(weights)
}
