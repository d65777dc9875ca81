package totals

import (
	"testing"

	"github.com/fernway/treetop/internal/core/window"
)

func unheard(string) Heard { return Heard{} }

func noLoss(string, int64, int64) bool { return false }

func TestABranchWithNoEarlierBatchIsNewOnlyIfItHasLostNothing(t *testing.T) {
	for name, first := range map[string]Period{"in the month": december.Parts(utc)[30], "after it": PeriodOf(utc, Month, december.Until)} {
		s := newStore(t.TempDir())
		add(t, s, first, entry(40, 0, 0, 100))
		for _, hasLost := range []bool{false, true} {
			sums, err := s.Hindsight(utc, unheard).MonthSums(december, map[string]bool{"a": true}, func(string, int64, int64) bool { return hasLost })
			if isWhole := sums["a"].Whole == december.Until-december.Since; err != nil || isWhole == hasLost {
				t.Errorf("a first batch %s, with a loss %v: got %+v, %v", name, hasLost, sums, err)
			}
		}
	}
}

func TestHoursAreReadOnlyForTheBranchesThatNeedThem(t *testing.T) {
	s, days := newStore(t.TempDir()), december.Parts(utc)
	add(t, s, days[0], entry(1, 5, 0, 100))
	add(t, s, days[1].Parts(utc)[0], entry(1, 5, 0, 1))
	for byHours, want := range map[bool]uint64{false: 100, true: 101} {
		if sums, err := s.Hindsight(utc, unheard).MonthSums(december, map[string]bool{"a": byHours}, noLoss); err != nil || sums["a"].Values[1] != want {
			t.Errorf("by hours %v: got %+v, %v", byHours, sums, err)
		}
	}
}

func TestAFirstEntrySaysNothingOfEarlierTimesIfItIsFlawedOrThoseAreRevised(t *testing.T) {
	lateLines := window.Revision{Number: 1, Touched: window.Period{december.Since, december.Since + 9}}
	for _, first := range []Period{december.Parts(utc)[30], PeriodOf(utc, Month, december.Until)} {
		for flaws, revision := range map[Flaws]window.Revision{Gap: {}, Unfinished: {}, 0: lateLines} {
			s := newStore(t.TempDir(), revision)
			add(t, s, first, entry(40, 0, flaws, 100))
			if sums, err := s.Hindsight(utc, unheard).MonthSums(december, map[string]bool{"a": true}, noLoss); err != nil || sums["a"].Whole > 86400 {
				t.Errorf("with the flaws %b and %v: got %+v, %v", flaws, revision, sums, err)
			}
		}
	}
}
