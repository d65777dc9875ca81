package totals

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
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
