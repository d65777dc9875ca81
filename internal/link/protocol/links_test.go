package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// eachLink runs a test on healthy links of every kind, with the rate that the roster gives each.
func eachLink(t *testing.T, wrongRates bool, test func(t *testing.T, shape netmodel.Shape, roster int)) {
	rates := []struct{ down, up, roster int }{{128, 128, 128}, {512, 512, 512}, {2000, 2000, 2000}}
	if wrongRates {
		rates = append(rates, []struct{ down, up, roster int }{
			{512, 128, 512}, {2000, 250, 2000}, {1000, 500, 1000}, // slower from the branch
			{128, 128, 1024}, {256, 256, 512}, {512, 512, 2048}, {1000, 128, 8000}, // the roster is too high
			{190, 128, 190}, {288, 128, 288}, // by so little that a bucket can hide it
			{128, 128, 16}, {128, 128, 64}, {2000, 2000, 250}, // or too low
		}...)
	}
	for i, rate := range rates {
		for j, bucket := range []int{0, 1500, -1500, 8 << 10, -8 << 10, 32 << 10, -32 << 10, 64 << 10, -64 << 10} {
			shape := netmodel.Shape{
				Kbps: rate.down, UpKbps: rate.up, RTT: time.Duration(600-200*((i+j)%3)) * time.Millisecond, Bucket: max(bucket, -bucket), Policed: bucket < 0,
			}
			t.Run(fmt.Sprintf("%s; %d in the roster", shape.Describe(), rate.roster), func(t *testing.T) { test(t, shape, rate.roster) })
		}
	}
}

// The load comes and goes at random, and at times is far more than the share.
func TestAHealthyLinkKeepsItsShareAndGivesNoEvidenceAgainstItsBranch(t *testing.T) {
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		shape.Loss = 0.001
		for coordinators := 1; coordinators <= 2; coordinators++ {
			r, random := newRig(t, shape, roster, coordinators), rand.New(rand.NewPCG(uint64(roster), uint64(shape.Bucket)))
			r.run(20 * time.Second)
			var open []*Call
			var silence time.Duration
			for r.now < 3*time.Minute {
				c, rush := r.callers[random.IntN(coordinators)], r.now%time.Minute > 25*time.Second
				// A request or a reply takes up to 3 s of what the link is thought to carry.
				s, seconds := c.Stats(r.now), 3*random.Float64()*random.Float64()
				switch kind := random.IntN(40); {
				case len(open) > 20:
				case kind < 5:
					open = append(open, r.call(c, Urgent, 80, 100+random.IntN(800)))
				case kind == 5 && rush:
					open = append(open, r.call(c, Ordinary, int(seconds*s.Down), 100))
				case kind == 6 && rush:
					open = append(open, r.call(c, Ordinary, 100, int(seconds*s.Up)))
				}
				r.run(50 * time.Millisecond)
				open = slices.DeleteFunc(open, func(call *Call) bool { return call.err != nil })
				for _, call := range open {
					silence = max(silence, call.Progress(r.now).Silence)
				}
				if s.Slowed || s.Silent {
					t.Fatalf("%d coordinators: after %v the stats are %+v", coordinators, r.now, s)
				}
			}
			if used := r.busiest(); used > 0.5 || silence > 3*shape.RTT+time.Second {
				t.Errorf("%d coordinators took %.1f%% of the link, and a call was silent for %v", coordinators, 100*used, silence)
			}
		}
	})
}

func TestTheSlowerWaysRateIsKnownSoonAfterConnecting(t *testing.T) {
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		r := newRig(t, shape, roster, 1)
		r.run(15 * time.Second)
		for _, rate := range []float64{r.callers[0].peerRate, r.callers[0].down.rate} {
			// A roster that says too little is obeyed, unless it says less than any link has.
			want := float64(min(shape.UpKbps, max(roster, 128)))
			// A test cannot outlast the largest buckets, and then the share is taken of less than the rate.
			// A policer of one packet passes only every other one if they come a little too fast.
			if assured := rate; rate < 0.8*want*BytesPerKbit && (roster != 190 || shape.Bucket != 1500) || assured > want*BytesPerKbit || rate > 2.5*want*BytesPerKbit {
				t.Errorf("%v Kb/s are thought to be %.0f", want, rate/BytesPerKbit)
			}
		}
	})
}

func TestALinkWithARightRosterDropsNothing(t *testing.T) {
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		r, size := newRig(t, shape, roster, 1), 2*roster*BytesPerKbit
		for range 3 {
			r.run(30 * time.Second)
			r.call(r.callers[0], Urgent, 80, 900)
			r.call(r.callers[0], Ordinary, size, 8)
			if took := r.fetch(Ordinary, 8, size); took > shape.RTT+2600*time.Millisecond {
				t.Errorf("a reply of 2 s of the link took %v", took)
			}
		}
		if drops := r.link.Up.Flow.Drops + r.link.Down.Flow.Drops; drops > 0 {
			t.Errorf("%d packets were dropped", drops)
		}
	})
}

// A roster above the fastest test is believed, and may be eight times the truth.
func TestAFastLinkIsNotSlowedForFallingShortOfItsRoster(t *testing.T) {
	w := way{usual: 13666 * BytesPerKbit, rate: 1700 * BytesPerKbit}
	if w.slowed() {
		t.Error("a link of 1.7 Mb/s is evidence against its branch")
	}
}

// The link carries two small calls a second, and in some cases a reply of 0.4 s now and then. Its queue takes some seconds to drain.
func TestALinkThatFailsIsSlowedUntilItRecovers(t *testing.T) {
	for _, test := range []struct {
		kind   fault.Kind
		kbps   int
		large  bool
		within time.Duration
	}{
		{fault.Slow, 128, false, 5 * time.Second}, {fault.Slow, 2000, false, 5 * time.Second},
		{fault.Throttle, 128, false, 5 * time.Second}, {fault.Throttle, 512, true, 8 * time.Second}, {fault.Throttle, 2000, true, 8 * time.Second},
		{fault.Lossy, 128, false, 60 * time.Second}, {fault.Congest, 128, true, 60 * time.Second},
	} {
		t.Run(fmt.Sprint(test.kind, test.kbps), func(t *testing.T) {
			healthy := netmodel.Shape{Kbps: test.kbps, RTT: 400 * time.Millisecond, Loss: 0.001}
			r := newRig(t, healthy, test.kbps, 1)
			c := r.callers[0]
			// until returns when a condition first held, within a minute.
			until := func(condition func() bool) time.Duration {
				start, first := r.now, Never
				for i := 0; i < 120; i++ {
					if len(c.calls) < 8 {
						r.call(c, Urgent, 80, 500)
					}
					if test.large && i%8 == 0 && len(c.calls) < 8 {
						r.call(c, Ordinary, 80, int(0.4*c.Stats(r.now).Up))
					}
					if r.run(500 * time.Millisecond); condition() {
						first = min(first, r.now-start)
					}
				}
				return first
			}
			slowed := func() bool { return c.Stats(r.now).Slowed }
			before := until(slowed)
			r.shape = fault.StateOf(healthy, test.kind).Shape
			noticed := until(slowed)
			r.shape = healthy
			cleared := until(func() bool { return !slowed() && min(c.peerRate, c.down.rate) == c.down.roster })
			if t.Logf("noticed after %v, and cleared after %v", noticed, cleared); before != Never || noticed > test.within || cleared > 15*time.Second {
				t.Errorf("want it noticed within %v and not before, and cleared within 15 s", test.within)
			}
		})
	}
}

func TestParityYieldsWhenTheBucketIsLow(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 1)
	r.run(30 * time.Second)
	const calls, size = 200, 1000
	before, c := r.link.Up.Flow.Bytes, r.callers[0]
	for range calls {
		r.call(c, Urgent, 80, size)
	}
	for len(c.calls) > 0 {
		r.run(time.Second)
	}
	if overhead := float64(r.link.Up.Flow.Bytes-before)/(calls*size) - 1; overhead > 0.3 {
		t.Errorf("replies took %.0f%% more than their bytes", 100*overhead)
	}
}

// Short messages come faster than the share allows, for as long as the long one waits.
func TestShortMessagesDoNotStarveALongOne(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 1)
	r.run(30 * time.Second)
	c, start := r.callers[0], r.now
	long := r.call(c, Ordinary, 60e3, 8)
	for long.err == nil && r.now-start < time.Minute {
		for len(c.calls) < 10 {
			r.call(c, Ordinary, 3000, 8)
		}
		r.run(100 * time.Millisecond)
	}
	if took := r.now - start; took > 25*time.Second {
		t.Errorf("a message of 10 s of the share took %v", took)
	}
}

// Questions wait for a branch until there is evidence against it, so a failing link must give some before it holds a small call up for long.
func TestAFailingLinkHoldsNoSmallCallUpWithoutEvidence(t *testing.T) {
	for _, kind := range []fault.Kind{fault.Slow, fault.Throttle, fault.Lossy, fault.Congest} {
		worst := time.Duration(0)
		for _, kbps := range []int{128, 256, 512, 2000} {
			for _, bucket := range []int{0, 8 << 10, -8 << 10, 64 << 10, -64 << 10} {
				for _, every := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
					healthy := netmodel.Shape{Kbps: kbps, RTT: 400 * time.Millisecond, Loss: 0.001, Bucket: max(bucket, -bucket), Policed: bucket < 0}
					r := newRig(t, healthy, kbps, 1)
					r.run(30 * time.Second)
					r.shape = fault.StateOf(healthy, kind).Shape
					held := r.longestUnexplainedWait(every, time.Minute)
					worst = max(worst, held)
					if held > 5*time.Second {
						t.Errorf("%s on %s, with a call every %v: one waited %v", kind, healthy.Describe(), every, held)
					}
				}
			}
		}
		t.Logf("%s: the longest wait was %v", kind, worst)
	}
}

// longestUnexplainedWait makes small calls for a while. It returns the longest that one was open before there was evidence against the link.
func (r *rig) longestUnexplainedWait(every, lasts time.Duration) (longest time.Duration) {
	c, began := r.callers[0], map[*Call]time.Duration{}
	for end := r.now + lasts; r.now < end; r.run(every) {
		s := c.Stats(r.now)
		for call, at := range began {
			if call.err != nil || s.Slowed || s.Silent || call.Progress(r.now).Silence > 2*s.RTT+1500*time.Millisecond {
				delete(began, call)
			} else {
				longest = max(longest, r.now-at)
			}
		}
		if len(c.calls) < 32 {
			began[r.call(c, Urgent, 50, 90)] = r.now
		}
	}
	return longest
}

// Whatever has used up the share, a question must not wait for the window to pass.
func TestASpentShareSlowsCallsButDoesNotStopThem(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 1)
	r.run(30 * time.Second)
	r.call(r.callers[0], Ordinary, 80, 60e3)
	r.run(time.Second)
	r.site.up.charge(r.now, 200e3)
	for range 5 {
		if took := r.fetch(Ordinary, 80, 500); took > 2500*time.Millisecond {
			t.Errorf("a short call took %v", took)
		}
	}
}

// The test sends far more than the share of such a roster, but the link has shown that it can carry that.
func TestAFastLinkWithALowRosterIsNotHeldUpByItsTest(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 650, RTT: 500 * time.Millisecond}, 92, 1)
	r.run(6 * time.Second)
	if took := r.fetch(Ordinary, 80, 10e3); took > 1500*time.Millisecond {
		t.Errorf("a reply of 10 KB took %v", took)
	}
}
