package report

import "testing"

// Each question starts from the report of the one that came so many before it.
func TestManyQuestionsMayOverlapOnAViewWithSmallReports(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		overlap, bytes int
		lost           bool
	}{{40, 4 << 10, false}, {10, 1 << 20, false}, {40, 1 << 20, true}, {200, 1, true}} {
		var kept bases
		lost := false
		for i := range 400 {
			if i > 0 && kept.find(1, uint64(max(0, i-c.overlap))) == nil {
				lost = true
			}
			kept.add(1, base{Report: &Report{digest: uint64(i)}, bytes: c.bytes})
		}
		if lost != c.lost || kept.total > basesPerView<<20 {
			t.Errorf("%+v: lost is %v, and %d bytes are kept", c, lost, kept.total)
		}
	}
}
