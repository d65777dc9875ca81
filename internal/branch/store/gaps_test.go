package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

func gapFrom(since, until int64) window.Lines {
	return window.Lines{Gaps: []window.Gap{{Since: since, Until: until, Reason: "truncated"}}}
}

func TestAGapMarksJustWhatItCouldChange(t *testing.T) {
	m := newShop(t)
	for _, n := range []int64{1, 6, 16} {
		m.wait(n)
		m.ship(endedAt(minutes(n)), one("/a", uint64(n)))
	}
	before := m.s.Pin()
	defer before.Close()
	m.ship(gapFrom(minutes(7), minutes(10)))
	want := func(withoutWindow item.Reason) {
		t.Helper()
		m.restart()
		m.meet(0)
		m.wantLines(minutes(0), minutes(5), 1, 0)
		m.wantLines(minutes(5), minutes(10), 6, item.LinesLost)
		m.wantLines(minutes(10), minutes(15), 0, item.LinesLost)
		m.wantLines(minutes(15), 0, 16, 0)
		m.wantLines(0, 0, 23, withoutWindow)
	}
	if len(before.Gaps()) > 0 {
		t.Error("an earlier snapshot has the gap")
	}
	want(item.LinesLost)
	wantBehind(t, m.s, false)
	wantError(t, m.s.AcceptGaps(), nil)
	want(0)
	m.ship(gapFrom(minutes(8), minutes(9)))
	want(item.LinesLost)
}

func TestAGapIsInABackup(t *testing.T) {
	m := newShop(t)
	m.ship(gapFrom(minutes(-3), 0), one("/a", 1))
	var archive bytes.Buffer
	wantError(t, m.s.Backup(t.Context(), &archive), nil)
	m.opts.FS = vfs.NewMem()
	_, err := Restore(m.opts.FS, m.opts.Dir, &archive)
	wantError(t, err, nil)
	m.restart()
	m.wantLines(0, 0, 1, item.LinesLost)
}

func TestAGapByAWrongClockCoversItsTrueTime(t *testing.T) {
	m := newShop(t)
	m.wallError.Store(3 * hour)
	m.Store(minutes(12))
	m.ship(gapFrom(minutes(7)+3*hour, minutes(8)+3*hour))
	m.wait(20)
	m.wantLines(minutes(0), minutes(5), 0, 0)
	m.wantLines(minutes(5), minutes(10), 0, item.LinesLost)
	m.wantLines(minutes(15), 0, 0, 0)
}

func TestAGapEndsWithTheRetention(t *testing.T) {
	m := newShop(t)
	m.opts.Retention = 2 * time.Hour
	m.restart()
	m.wait(1)
	m.ship(gapFrom(minutes(0), 0))
	m.wait(119)
	m.wantLines(0, 0, 0, item.LinesLost)
	m.wait(300)
	m.wantLines(0, 0, 0, 0)
}

func TestManyGapsAreJoinedAndNoneIsLost(t *testing.T) {
	t.Parallel()
	var r manifest.LogRecords
	const gaps = 3 * manifest.MaxLogRecords
	for n := range int64(gaps) {
		at := n * n * minute
		r.AddLogBatch(uint64(n+1), &manifest.Placement{Gaps: []manifest.LogGap{{Since: at, Until: manifest.Moment{Unix: at}}}, Misplaced: []window.Period{{at + 1, at + 1}}})
	}
	if len(r.LogGaps) != manifest.MaxLogRecords || len(r.Misplaced) != manifest.MaxLogRecords {
		t.Fatalf("there are %d and %d records", len(r.LogGaps), len(r.Misplaced))
	}
	for n := range int64(gaps) {
		var lost, late bool
		for i := range manifest.MaxLogRecords {
			lost = lost || r.LogGaps[i].Period().Touches(n*n*minute, n*n*minute+1)
			late = late || r.Misplaced[i].Eludes(item.Selection{Since: n*n*minute + 1, Until: n*n*minute + 2}, 0, 0)
		}
		if !lost || !late {
			t.Fatalf("of the records number %d, the gap is kept: %v, and the late lines: %v", n, lost, late)
		}
	}
}
