package plan

// An object's bytes are mostly multiples of its size, at every branch. So the common divisor of a few
// branches' values, or of their increments, is a unit in which all branches can send theirs
// (report/encoding.go). Nothing says which counters are bytes: the others just show no such divisor.

import (
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

const (
	// A unit is found from up to unitSamples branches. It must divide leastDivided of their numbers.
	unitSamples, leastDivided = 16, 3
	// Smaller divisors than leastUnit turn up by chance, and save little.
	leastUnit = 64
	// A unit goes down every link, so it pays only for an item that unitSpread of the branches hold.
	unitSpread = 0.4
	// A search for units ends once those that are not found outnumber the others by hopelessNames. Names are in random order.
	hopelessNames = 24
)

// savedBits returns about what a unit saves on some numbers, and how many it divides.
func savedBits(unit uint64, samples []uint64) (saved, divided int) {
	for _, n := range samples {
		if unit > 0 && n%unit == 0 {
			divided++
		}
	}
	return divided * bits.Len64(unit), divided
}

// commonUnit returns a large divisor of many of some numbers, which are above 0. It returns 0 if it finds none.
// Some may be no multiples, as after a partial reply, so it tries a few starts.
func commonUnit(samples []uint64) (best uint64) {
	most := 0
	for _, unit := range samples[:min(len(samples), 3)] {
		for _, n := range samples {
			if divisor := gcd(n, unit); divisor >= leastUnit {
				unit = divisor
			}
		}
		saved, divided := savedBits(unit, samples)
		if unit >= leastUnit && divided >= max(leastDivided, len(samples)/3) && saved > most {
			best, most = unit, saved
		}
		if divided == len(samples) {
			break
		}
	}
	return best
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// A unitSearch improves the units of some names.
type unitSearch struct {
	units []uint64
	// failures counts the names that have shown no unit, less those that have.
	failures int
}

// consider takes some numbers of the name at a place. An old unit stays unless another saves far more, since a change must be sent.
func (s *unitSearch) consider(place int, samples []uint64) {
	if len(samples) < leastDivided {
		return
	}
	saved, divided := savedBits(s.units[place], samples)
	if divided < len(samples) {
		unit := commonUnit(samples)
		if better, _ := savedBits(unit, samples); 4*better > 5*saved {
			s.units[place], saved = unit, better
		}
	}
	if saved > 0 {
		s.failures--
	} else {
		s.failures++
	}
}

// run considers the numbers that sample appends for each name, for as long as that looks worth it.
func (s *unitSearch) run(sample func(place int, to []uint64) []uint64) {
	room := make([]uint64, 0, unitSamples)
	s.failures = 0
	for place := 0; place < len(s.units) && s.failures < hopelessNames; place++ {
		s.consider(place, sample(place, room))
	}
}

// firstUnits returns the units for a new guess's names, which were chosen from some candidates.
// They come from earlier guesses, and then from the first round's leaders and the catalogue.
func (q *Query) firstUnits(names *proof.Names, candidates []candidate) *report.Encoding {
	s := unitSearch{units: q.Guess.unitsFor(names)}
	for place, unit := range q.Lender.Guess.unitsFor(names) {
		if s.units[place] == 0 {
			s.units[place] = unit
		}
	}
	wanted := make([]bool, names.Len())
	for _, c := range candidates {
		if place, named := names.Index(c.id); named {
			wanted[place] = s.units[place] == 0 && c.spread >= unitSpread
		}
	}
	lists := q.longestLeaders()
	s.run(func(place int, samples []uint64) []uint64 {
		if !wanted[place] {
			return nil
		}
		id := names.IDs()[place]
		for i := range lists {
			for len(lists[i]) > 0 && lists[i][0].ID.Compare(id) < 0 {
				lists[i] = lists[i][1:]
			}
			if len(lists[i]) > 0 && lists[i][0].ID == id {
				samples = append(samples, lists[i][0].Value)
			}
		}
		return q.Catalogue.appendValues(samples, id)
	})
	return &report.Encoding{Names: names, Units: s.units}
}

func (g *Guess) unitsFor(names *proof.Names) []uint64 {
	if g == nil {
		return make([]uint64, names.Len())
	}
	return g.encoding.For(names).Units
}

// longestLeaders returns the entries of the few longest lists of leaders.
func (q *Query) longestLeaders() (lists [][]proof.Entry) {
	for b := range q.members {
		if l := q.members[b].leaders(); l != nil && len(l.Entries) > 1 {
			lists = append(lists, l.Entries)
		}
	}
	slices.SortStableFunc(lists, func(a, b []proof.Entry) int { return len(b) - len(a) })
	return lists[:min(len(lists), unitSamples)]
}

// appendValues appends an item's values on the catalogue's listings, until there are unitSamples.
func (c *Catalogue) appendValues(samples []uint64, id item.ID) []uint64 {
	if c == nil {
		return samples
	}
	at, found := c.Find(id)
	if !found {
		return samples
	}
	seen := c.sightings[c.starts[at]:c.starts[at+1]]
	for _, s := range seen[:min(len(seen), unitSamples-len(samples))] {
		items, values := c.listings[s.number].Entries()
		i, _ := slices.BinarySearch(items, at)
		samples = append(samples, values[i])
	}
	return samples
}

// sampleBases keeps copies of the first few members' last reports, which the new ones will replace.
func (q *Query) sampleBases() {
	q.sampled = map[int]*report.Report{}
	for b := 0; b < len(q.members) && len(q.sampled) < unitSamples; b++ {
		if m := &q.members[b]; !m.Absent && m.Last != nil {
			q.sampled[b] = m.Last.MovedTo(nil)
		}
	}
}

// A sample is a branch's report on the query's names, and the one before it or nil.
type sample struct {
	now, before *report.Report
	match       *proof.Match
}

// samples returns those of the first few present branches.
func (q *Query) samples() (all []sample) {
	matches := map[*proof.Names]*proof.Match{}
	for b := 0; b < len(q.reports) && len(all) < unitSamples; b++ {
		s := sample{now: q.reports[b], before: q.sampled[b]}
		if s.now == nil || s.now.Names != q.names || q.members[b].Absent {
			continue
		}
		if s.before != nil {
			if matches[s.before.Names] == nil {
				matches[s.before.Names] = proof.NewMatch(s.before.Names, q.names)
			}
			s.match = matches[s.before.Names]
		}
		all = append(all, s)
	}
	return all
}

// earlier returns what the names had in one counter of the report before, or nil if there was none.
func (s sample) earlier(counter func(*report.Report) proof.Values) []uint64 {
	if s.before == nil {
		return nil
	}
	values := make([]uint64, s.now.Names.Len())
	s.match.Copy(values, counter(s.before).Unpack())
	return values
}

// nextUnits follows an encoding, which may be nil, by one with the units that a few of the reports show.
func (q *Query) nextUnits(old *report.Encoding) *report.Encoding {
	samples := q.samples()
	next := old.For(q.names)
	s := unitSearch{units: next.Units}
	// A branch's first value for a name has long been added up, so it may be no multiple where most increments are.
	s.runOn(samples, func(r *report.Report) proof.Values { return r.Values })
	for _, counter := range q.also.All() {
		if !slices.ContainsFunc(s.units, func(unit uint64) bool { return unit > 0 }) {
			s.runOn(samples, func(r *report.Report) proof.Values { return r.AlsoOf(counter) })
		}
	}
	return next
}

// runOn considers one counter of some reports: its values, and then how far those are from the branches' earlier ones.
func (s *unitSearch) runOn(samples []sample, counter func(*report.Report) proof.Values) {
	var values, steps [][]uint64
	for _, sampled := range samples {
		if counter(sampled.now).Len() == 0 {
			continue
		}
		list := counter(sampled.now).Unpack()
		values = append(values, list)
		if step := sampled.earlier(counter); step != nil {
			for place, value := range list {
				step[place] = max(value, step[place]) - min(value, step[place])
			}
			steps = append(steps, step)
		}
	}
	for _, lists := range [][][]uint64{values, steps} {
		s.run(func(place int, samples []uint64) []uint64 {
			held := 0
			for _, list := range values {
				held += int(min(list[place], 1))
			}
			for i := 0; i < len(lists) && float64(held) >= unitSpread*float64(len(values)); i++ {
				if n := lists[i][place]; n > 0 {
					samples = append(samples, n)
				}
			}
			return samples
		})
	}
}
