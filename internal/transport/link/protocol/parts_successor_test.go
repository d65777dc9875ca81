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

// The questions that were under way come again all at once, before the branch can have told the successor of its new part.
func TestASuccessorsFirstCallsAreAboutAsQuickAsItsLaterOnes(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 2)
	for ; r.now < time.Minute; r.run(time.Second) {
		r.call(r.callers[1], Urgent, 100, 100)
	}
	for range 3 {
		r.call(r.callers[1], Ordinary, 100, 4000)
	}
	r.run(400 * time.Millisecond)
	r.ends = append(r.ends[:2:2], r.ends[3])
	first := r.fetch(Urgent, 3000, 3000)
	r.run(5 * time.Second)
	if later := r.fetch(Urgent, 3000, 3000); first > later*13/10 {
		t.Errorf("the first took %v, and a later one %v", first, later)
	}
}

// Among thousands of links some packet of the first round is lost, so that round lasts as long as the worst loss makes it.
func TestNoSingleLossCostsASuccessorsFirstCallsARoundTrip(t *testing.T) {
	t.Parallel()
	shape := netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}
	firstCall := func(size, lost int) time.Duration {
		r := newRig(t, shape, 128, 0)
		for range 2 {
			fleet := NewFleet(0.5, 0, 0)
			fleet.links.Store(2400)
			r.connectTo(fleet)
		}
		for ; r.now < time.Minute; r.run(time.Second) {
			r.call(r.callers[1], Urgent, 100, 300)
		}
		r.ends = append(r.ends[:2:2], r.ends[3])
		packets := 0
		r.detour = func() time.Duration {
			packets++
			return time.Duration(bit(packets == lost)) * time.Hour
		}
		r.call(r.callers[0], Urgent, 100, 100)
		r.call(r.callers[0], Ordinary, 5000, 4000)
		r.run(30 * time.Millisecond)
		return r.fetch(Urgent, size, size)
	}
	for _, size := range []int{300, 1500} {
		usual := firstCall(size, 0)
		for lost := 1; lost <= 20; lost++ {
			if took := firstCall(size, lost); took > usual+shape.RTT/2 {
				t.Errorf("a call of %d bytes took %v with packet %d lost, and %v with none", size, took, lost, usual)
			}
		}
	}
}

func TestACoordinatorThatThawsSoonLeavesTheLinkToItsSuccessor(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 2)
	successor, frozen := r.callers[0], r.callers[1]
	ask := func(c *Caller, d time.Duration) {
		for end := r.now + d; r.now < end; r.run(200 * time.Millisecond) {
			r.call(c, Urgent, 100, 300)
		}
	}
	ask(frozen, time.Minute)
	r.stalled, r.wakesAt = &frozen.End, r.now+8*time.Second
	ask(successor, 8*time.Second)
	// Its questions go on for a moment, until it finds that their askers have left.
	r.call(frozen, Urgent, 100, 300)
	ask(successor, 6*time.Second)
	if successor.part != 0.9 {
		t.Errorf("6 s after the thaw the successor has %v of the share", successor.part)
	}
	if used := r.busiest(); used > 0.5 {
		t.Errorf("the two took %.1f%% of the link", 100*used)
	}
}

func TestACoordinatorThatHasGoneQuietLeavesItsTenthToItsSuccessorUntilItIsHeard(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{32, 128, 300} {
		r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 600 * time.Millisecond}, kbps, 2)
		successor, frozen := r.callers[0], r.callers[1]
		keepBusy := func(d time.Duration, callers ...*Caller) {
			for end := r.now + d; r.now < end; r.run(100 * time.Millisecond) {
				for _, c := range callers {
					r.keepBusy(c, Ordinary, 5e3)
				}
			}
		}
		keepBusy(time.Minute, frozen)
		r.stalled, r.wakesAt = &frozen.End, r.now+15*time.Second
		keepBusy(8*time.Second, successor)
		if successor.part < 0.97 {
			t.Errorf("at %d Kb/s the successor has %v of the share after 8 s", kbps, successor.part)
		}
		keepBusy(30*time.Second, successor, frozen)
		if successor.part != 0.5 || frozen.part != 0.5 {
			t.Errorf("at %d Kb/s the parts are %v and %v after the thaw", kbps, successor.part, frozen.part)
		}
		if used := r.busiest(); used > 0.5 {
			t.Errorf("at %d Kb/s the two took %.1f%% of the link", kbps, 100*used)
		}
	}
}
