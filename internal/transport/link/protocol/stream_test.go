package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func newTCPRig(t *testing.T, rtt time.Duration) *rig {
	r := newRig(t, netmodel.Shape{Kbps: 512, RTT: rtt}, 512, 1)
	r.useTCP()
	r.run(30 * time.Second)
	return r
}

// A segment that is lost again holds up all the probes behind it, so their number proves nothing.
func TestLossesOnAStreamAreNoEvidenceAgainstTheBranch(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		r := newTCPRig(t, rtt)
		r.shape.Loss = 0.05
		for c := r.callers[0]; r.now < 20*time.Minute; r.run(300 * time.Millisecond) {
			for call := r.call(c, Ordinary, 80, 2000); call.err == nil; r.run(20 * time.Millisecond) {
				if stats, p := c.Stats(r.now), call.Progress(r.now); stats.Silent || stats.Slowed || p.Silence > 2*rtt+time.Second {
					t.Fatalf("after %v a healthy branch has %+v and %+v", r.now, stats, p)
				}
			}
		}
	}
}

func TestADeadBranchOnAStreamIsFoundSilent(t *testing.T) {
	t.Parallel()
	r := newTCPRig(t, 600*time.Millisecond)
	r.stalled, r.wakesAt = r.ends[1], time.Hour
	call := r.call(r.callers[0], Ordinary, 80, 2000)
	r.run(8 * time.Second)
	if p := call.Progress(r.now); !r.callers[0].Silent() || p.Silence < 2*time.Second {
		t.Errorf("the branch has %+v and %+v", r.callers[0].Stats(r.now), p)
	}
}
