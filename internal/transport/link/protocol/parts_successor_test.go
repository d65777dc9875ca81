package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestASuccessorTakesThePartOfACoordinatorThatDiesWhileAsking(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 2)
	successor, dying := r.callers[0], r.callers[1]
	for ; r.now < time.Minute; r.run(100 * time.Millisecond) {
		r.keepBusy(dying, Ordinary, 30e3)
	}
	// The branch hears no more of it, and still has its calls.
	r.ends = append(r.ends[:2:2], r.ends[3])
	r.run(500 * time.Millisecond)
	r.keepBusy(successor, Ordinary, 30e3)
	r.run(time.Second)
	if successor.part != 0.9 {
		t.Errorf("a second later the successor has %v of the share", successor.part)
	}
	for end := r.now + 15*time.Second; r.now < end; r.run(100 * time.Millisecond) {
		r.keepBusy(successor, Ordinary, 30e3)
	}
	if used := r.busiest(); used > 0.5 {
		t.Errorf("the two took %.1f%% of the link", 100*used)
	}
}
