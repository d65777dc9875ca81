package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// All that an exchange shows is that the branch read its clocks within it. Here it takes from 0 to 400 ms.
func TestACorrectionMovesABranchsTimeNoFurtherThanItMust(t *testing.T) {
	const none, minute = -1, 60_000
	for _, c := range []struct {
		name                string
		wall, takenAt, want int64
	}{
		{"a slow wall clock, and no timeline", -minute, -minute, 0},
		{"a fast wall clock, and no timeline", minute, minute, 400},
		{"a right wall clock, which a late request could not confirm", 390, 391, 390},
		{"a wrong wall clock, and a right timeline", -minute, 10, none},
		{"a wrong wall clock, and a timeline that has drifted ahead", -minute, 900, 400},
		{"a right wall clock, and a timeline that was paused", 100, -minute, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &Fleet{config: Config{Now: time.Now, Hello: &wire.Hello{HourSeconds: 3600}}}
			s, asked := &session{branch: &branch{fleet: f}}, f.now()
			start := asked.wall.UnixMilli()
			time.Sleep(400 * time.Millisecond)
			s.measureClock(&wire.Reply{
				Snapshot: &wire.Snapshot{TakenAtMillis: start + c.takenAt},
				Standing: &wire.Standing{Clocks: &wire.Clocks{UptimeMillis: 1, TimeMillis: start + c.wall}},
			}, asked)
			got := int64(none)
			if correction := s.branch.fleet.correct(s.clock, 0); correction != nil {
				got = correction.TimeMillis - start
			}
			if got != c.want {
				t.Errorf("%s: it is told %d ms, want %d", c.name, got, c.want)
			}
		})
	}
}
