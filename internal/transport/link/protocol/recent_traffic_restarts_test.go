package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// restartAgainAndAgain has a branch crash after each life, while questions fill its link. It may take at most some part of the link.
func restartAgainAndAgain(t *testing.T, life time.Duration, most float64) {
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		if shape.Kbps > 300 {
			return // faster links only take longer to simulate
		}
		for coordinators := 1; coordinators <= 2; coordinators++ {
			r := newRig(t, shape, roster, coordinators)
			for r.saturate(900, life); r.now < 45*time.Second; r.saturate(900, life) {
				r.restart()
			}
			if used := r.busiest(); used > most {
				t.Errorf("%d coordinators took %.1f%% of the link", coordinators, 100*used)
			}
		}
	})
}

func TestRestartsEveryEightSecondsKeepToTheShare(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	restartAgainAndAgain(t, 8*time.Second, 0.5)
}

// No coordinator remembers what was on its way when a branch crashed, or what a new process sends before it is told.
func TestRestartsEverySecondKeepToTheShare(t *testing.T) {
	t.Parallel()
	restartAgainAndAgain(t, time.Second, 0.5)
}

// A process may not live to report, or to end its first test.
func TestACrashLoopKeepsToTheShare(t *testing.T) {
	t.Parallel()
	for _, shape := range []netmodel.Shape{
		{Kbps: 128, RTT: 400 * time.Millisecond, Bucket: largestBucket}, {Kbps: 128, RTT: 200 * time.Millisecond, Bucket: 32 << 10}, {Kbps: 128, RTT: 600 * time.Millisecond},
	} {
		for _, life := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
			for _, coordinators := range []int{1, 4} {
				r := newRig(t, shape, 1024, coordinators)
				for r.saturate(900, life); r.now < 45*time.Second; r.saturate(900, life) {
					r.restart()
				}
				if used := r.busiest(); used > 0.5 {
					t.Errorf("%s, with a restart every %v: %d coordinators took %.1f%% of the link", shape.Describe(), life, coordinators, 100*used)
				}
			}
		}
	}
}

// Until a new process has reported, each coordinator knows only what it has sent itself.
func TestRestartsKeepToTheShareOfTheWayDownFromThreeCoordinators(t *testing.T) {
	for _, life := range []time.Duration{2 * time.Second, 5 * time.Second} {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 3)
		for r.saturate(900, life); r.now < 45*time.Second; r.saturate(900, life) {
			r.restart()
		}
		if used := r.busiest(); used > 0.5 {
			t.Errorf("with a restart every %v they took %.1f%% of the link", life, 100*used)
		}
	}
}
