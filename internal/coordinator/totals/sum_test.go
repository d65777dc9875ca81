package totals

import (
	"path/filepath"
	"testing"
)

func noLoss(string, int64, int64) bool { return false }

func TestABranchWithNoEarlierBatchIsNewOnlyIfItHasLostNothing(t *testing.T) {
	for name, first := range map[string]Period{"in the month": december.Parts(utc)[30], "after it": PeriodOf(utc, Month, december.Until)} {
		s := openAt(t, filepath.Join(t.TempDir(), FileName))
		add(t, s, first, entry(1, 0, 0, 100))
		for _, hasLost := range []bool{false, true} {
			sums, err := s.MonthSums(utc, december, map[string]bool{"a": true}, func(string, int64, int64) bool { return hasLost })
			if isWhole := sums["a"].Whole == december.Until-december.Since; err != nil || isWhole == hasLost {
				t.Errorf("a first batch %s, with a loss %v: got %+v, %v", name, hasLost, sums, err)
			}
		}
	}
}

func TestHoursAreReadOnlyForTheBranchesThatNeedThem(t *testing.T) {
	s, days := openAt(t, filepath.Join(t.TempDir(), FileName)), december.Parts(utc)
	add(t, s, days[0], entry(1, 5, 0, 100))
	add(t, s, days[1].Parts(utc)[0], entry(1, 5, 0, 1))
	for byHours, want := range map[bool]uint64{false: 100, true: 101} {
		if sums, err := s.MonthSums(utc, december, map[string]bool{"a": byHours}, noLoss); err != nil || sums["a"].Values[1] != want {
			t.Errorf("by hours %v: got %+v, %v", byHours, sums, err)
		}
	}
}
