package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Small questions take all of the share. A poll, or any other call of a few packets, must still end before it is given up, at 30 s.
func TestSmallQuestionsStarveNoOtherCall(t *testing.T) {
	t.Parallel()
	for _, priority := range []Priority{Urgent, Ordinary, Background} {
		for _, reply := range []int{100, 5000} {
			t.Run(fmt.Sprintf("%d bytes at priority %d", reply, priority), func(t *testing.T) {
				r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 128, 3)
				r.saturate(900, 40*time.Second)
				for call, start := r.call(r.callers[0], priority, 80, reply), r.now; call.err == nil; r.saturate(900, time.Second) {
					if r.now-start >= 30*time.Second {
						t.Fatal("the call is still open after 30 s")
					}
				}
				if used := r.busiest(); used > 0.5 {
					t.Errorf("%.1f%% of the link was used", 100*used)
				}
			})
		}
	}
}

// A link is throttled during its first test, and is then as good as the roster says. Small calls go on all the while.
func TestAShortFaultAtTheFirstTestDoesNotLast(t *testing.T) {
	for name, every := range map[string]time.Duration{"a few calls": 2 * time.Second, "calls that fill the share": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			healthy := netmodel.Shape{Kbps: 2000, RTT: 400 * time.Millisecond}
			r := newRig(t, netmodel.Shape{Kbps: 128, RTT: healthy.RTT}, 2000, 3)
			r.run(2600 * time.Millisecond)
			for r.shape = healthy; r.now < 2*time.Minute; r.run(every) {
				for _, c := range r.callers {
					r.call(c, Urgent, 80, 300)
				}
			}
			if kbps, _ := r.callers[0].Measured(); kbps != 2000 {
				t.Errorf("after two minutes the link is taken to have %.0f Kb/s", kbps)
			}
		})
	}
}

// Idle coordinators must not divide the share that a question is planned by, or it seems too long and is refused.
func TestStatsGiveAnIdleCoordinatorWhatItsQuestionWouldGet(t *testing.T) {
	for coordinators := 1; coordinators <= 3; coordinators++ {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 128, coordinators)
		r.run(time.Minute)
		if s := r.callers[0].Stats(r.now); s.Share < 0.8*usualPart*0.5 || min(s.UpCredit, s.DownCredit) < 50e3 {
			t.Errorf("with %d coordinators the stats are %+v", coordinators, s)
		}
	}
}
