package store

import (
	"testing"

	"github.com/fernway/treetop/internal/core/window"
)

func TestAnAcceptedGapStaysAcceptedAfterARestore(t *testing.T) {
	accepted, later := gapFrom(at(1)+20, at(1)+30), gapFrom(at(1)+25, at(1)+40)
	for name, form := range map[string]struct {
		inBackup, restarts bool
		// replayed is batch 2 of p after the restore. Then may come another batch with a gap.
		replayed window.Lines
		nextBy   string
		// nextIsFirst has that batch come before the replay, whose gap is then joined with its own.
		nextIsFirst bool
		open        int
	}{
		"in the replay":                {replayed: accepted},
		"in the backup":                {replayed: accepted, inBackup: true},
		"after a restart":              {replayed: accepted, restarts: true},
		"before a newer gap":           {replayed: accepted, nextBy: "p", open: 1},
		"beside another producer's":    {replayed: accepted, nextBy: "q", open: 1},
		"after another producer's":     {replayed: accepted, nextBy: "q", nextIsFirst: true, open: 1},
		"but not another in its place": {replayed: later, open: 1},
	} {
		n := newNotedStore(t)
		n.clock.Store(at(1) + 60)
		shipAs(t, n.s, "p", 1, endedAt(at(1)+60), one("/a", 1))
		restore := n.backUp()
		shipAs(t, n.s, "p", 2, accepted)
		if form.inBackup {
			restore = n.backUp()
		}
		wantError(t, n.s.AcceptGaps(), nil)
		want := later.Gaps[0]
		if form.nextIsFirst {
			want.Since = accepted.Gaps[0].Since
		}
		for range 2 {
			restore()
			if form.restarts {
				n.start(reopen(t, n.s))
			}
			if form.nextIsFirst {
				shipAs(t, n.s, form.nextBy, 1, later)
			}
			shipAs(t, n.s, "p", 2, form.replayed)
			if form.nextBy != "" && !form.nextIsFirst {
				shipAs(t, n.s, form.nextBy, map[string]uint64{"p": 3, "q": 1}[form.nextBy], later)
			}
			n.start(reopen(t, n.s))
			p := n.s.Pin()
			if gaps := p.Gaps(); len(gaps) != form.open || len(gaps) > 0 && gaps[0] != want {
				t.Errorf("%s: the open gaps are %v", name, gaps)
			}
			p.Close()
		}
	}
}
