package totals

import (
	"maps"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

func TestAnEntryOfTheFirstFormatIsWholeOnlyOnProof(t *testing.T) {
	// December has the batches 6 to 9, and was read as it ended.
	old := func(sinceSeq, seq uint64, flaws Flaws, value uint64) Entry {
		e := entry(40, sinceSeq, flaws, value)
		e.Seq, e.Revision = seq, 0
		return e
	}
	stored := old(5, 9, 0, 100)
	stored.TakenAtMillis = 1000 * (december.Until + 120)
	january := PeriodOf(utc, Month, december.Until)
	days := january.Parts(utc)
	hours := days[1].Parts(utc)
	endsAt := func(seq uint64) item.Edges { return item.Edges{{Time: december.Until, Seq: seq}} }
	type later = map[Period]Entry
	goesOn, gone := later{january: old(9, 20, 0, 7)}, Heard{Gone: true}
	in := func(p Period) window.Period { return window.Period{p.Since + 10, p.Since + 15} }
	accepted := func(gaps ...window.Period) Heard { return Heard{Gone: true, WrittenOff: gaps} }
	lost := func(times ...window.Period) Heard { return Heard{Gone: true, WrittenOff: times, HadLoss: true} }
	disk := window.Period{0, days[5].Since}
	flawed := later{january: old(9, 20, Gap, 7), days[1]: old(10, 15, Gap, 7), hours[1]: old(11, 12, Gap, 7)}
	with := func(entries later, p Period, e Entry) later {
		entries = maps.Clone(entries)
		entries[p] = e
		return entries
	}
	// answered is an entry that was read after the upgrade.
	answered := func(sinceSeq uint64) Entry {
		e := entry(100, sinceSeq, 0, 7)
		e.Seq = sinceSeq + 1
		return e
	}
	february := PeriodOf(utc, Month, january.Until)
	noneOpen := append(endsAt(9), item.Edge{Time: item.NoWindow})
	for name, test := range map[string]struct {
		later later
		heard Heard
		whole bool
	}{
		"nothing more is known":                  {},
		"the shop has had no batch since":        {nil, Heard{Seq: 9}, true},
		"it has had some, of any time":           {nil, Heard{Seq: 20}, false},
		"its recap ends the month there":         {nil, Heard{Seq: 20, Edges: endsAt(9), LastFlaw: 9}, true},
		"its recap shows an import":              {nil, Heard{Seq: 20, Edges: endsAt(12)}, false},
		"its recap shows late lines":             {goesOn, Heard{Seq: 20, Edges: endsAt(9), LastFlaw: 10}, false},
		"it is off, and may have had late lines": {goesOn, Heard{Seq: 21}, false},
		"it is gone, and nothing follows":        {nil, gone, false},
		"the next month goes on from it":         {goesOn, gone, true},
		"the next month shows an import":         {later{january: old(12, 20, 0, 7)}, gone, false},
		"the next month was read before one":     {later{january: old(9, 9, 0, 0)}, gone, false},
		"the next month has late lines":          {later{january: old(9, 20, Gap, 7)}, gone, false},
		"late lines follow the last entry":       {goesOn, Heard{Gone: true, Seq: 21, Edges: endsAt(9), LastFlaw: 21}, false},
		"a new disk happens to fit":              {later{january: old(9, 20, WrittenOff, 7)}, gone, false},
		"an hour of the lost disk goes on":       {later{january: old(0, 3, WrittenOff, 7), days[0]: old(9, 9, 0, 0), hours[0]: old(9, 10, 0, 7)}, gone, true},
		"a later hour has late lines":            {later{days[0]: old(9, 10, 0, 7), hours[0]: old(10, 11, 0, 7), hours[1]: old(11, 12, Gap, 7)}, gone, false},

		"a later gap was accepted":              {flawed, accepted(in(hours[1])), true},
		"another hour has late lines":           {with(flawed, hours[2], old(12, 13, Gap, 7)), accepted(in(hours[1])), false},
		"another day has late lines":            {with(flawed, days[2], old(15, 16, Gap, 7)), accepted(in(hours[1])), false},
		"the later gap reaches into the month":  {flawed, accepted(window.Period{december.Until - 5, hours[1].Until}), false},
		"a gap in the month was told later":     {goesOn, accepted(in(december)), false},
		"so it was, by a shop with an old loss": {goesOn, lost(window.Period{0, 5}, in(december)), false},
		"the last flaw is an accepted gap":      {goesOn, Heard{Gone: true, Seq: 20, Edges: noneOpen, LastFlaw: 12, WrittenOff: []window.Period{in(days[1])}}, true},
		"the last flaw may be an open gap":      {goesOn, Heard{Gone: true, Seq: 20, Edges: endsAt(9), LastFlaw: 12}, false},
		"its disk was lost later":               {goesOn, lost(disk), true},
		"a lost disk had a flaw of any time":    {flawed, lost(disk), false},
		"the shop has told its revisions":       {with(flawed, february, answered(20)), gone, true},
		"a new disk has told its own":           {with(flawed, february, answered(20)), lost(disk), false},
		"so has one whose loss is not accepted": {with(flawed, february, answered(2)), gone, false},
	} {
		s := newStore(t.TempDir())
		add(t, s, december, stored)
		for p, e := range test.later {
			add(t, s, p, e)
		}
		for _, when := range []string{"at first", "once a new disk has been asked"} {
			sums, err := s.Hindsight(utc, func(string) Heard { return test.heard }).MonthSums(december, map[string]bool{"a": true}, noLoss)
			must(t, err)
			if a := sums["a"]; a.Values[1] != 100 || (a.Whole == december.Until-december.Since) != test.whole {
				t.Errorf("%s, %s: it has %d, and %d whole seconds", name, when, a.Values[1], a.Whole)
			}
			if !test.heard.Gone {
				break
			}
			add(t, s, december, entry(50, 0, WrittenOff, 0))
		}
		add(t, s, december, entry(60, 5, 0, 130))
		if e := get(t, s, december).Of("a"); !e.IsSettled() || e.Values[1] != 130 {
			t.Errorf("%s: once the shop has answered it has %+v", name, e)
		}
	}
}

// The shop's batch 10 told of a gap in December, and it was then removed. A shop with no gap leaves the same entries.
func TestAGapThatWasNeverAcceptedKeepsAnOldMonthInDoubt(t *testing.T) {
	if knownbug.Open(t, 5353, "December is whole") {
		return
	}
	s, read, next := newStore(t.TempDir()), entry(1, 5, 0, 100), entry(40, 9, 0, 7)
	read.Revision, next.Revision, next.Seq = 0, 0, 20
	add(t, s, december, read)
	add(t, s, PeriodOf(utc, Month, december.Until), next)
	sums, err := s.Hindsight(utc, func(string) Heard { return Heard{Gone: true} }).MonthSums(december, map[string]bool{"a": true}, noLoss)
	must(t, err)
	if sums["a"].Whole > 0 {
		t.Error("December is whole")
	}
}
