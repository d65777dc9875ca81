package protocol

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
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
			t.Run(fmt.Sprintf("%s; %d in the roster", shape.Describe(), rate.roster), func(t *testing.T) {
				t.Parallel()
				test(t, shape, rate.roster)
			})
		}
	}
}

// The load comes and goes at random, and at times is far more than the share.
func TestAHealthyLinkKeepsItsShareAndGivesNoEvidenceAgainstItsBranch(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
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
	t.Parallel()
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		r := newRig(t, shape, roster, 1)
		r.run(15 * time.Second)
		for _, rate := range []float64{r.callers[0].peerRate, r.callers[0].down.rate} {
			// A roster that says too little is obeyed.
			want := float64(min(shape.UpKbps, roster))
			// A test cannot outlast the largest buckets, and then the share is taken of less than the rate.
			// A policer of one packet passes only every other one if they come a little too fast.
			if assured := rate; rate < 0.8*want*BytesPerKbit && (roster != 190 || shape.Bucket != 1500) || assured > want*BytesPerKbit || rate > 2.5*want*BytesPerKbit {
				t.Errorf("%v Kb/s are thought to be %.0f", want, rate/BytesPerKbit)
			}
		}
	})
}

// The scheduler refuses questions by these figures.
func TestStatsSayWhatALongTransferGets(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 3; coordinators++ {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, coordinators)
		r.run(30 * time.Second)
		s := r.callers[0].Stats(r.now)
		down, up := r.fetch(Ordinary, int(120*s.Down*s.Share), 8), r.fetch(Ordinary, 8, int(120*s.Up*s.Share))
		if min(down, up) < 80*time.Second || max(down, up) > 150*time.Second {
			t.Errorf("with %d coordinators, two minutes' worth took %v down and %v up", coordinators, down, up)
		}
	}
}

// What a test takes of the share is then missing for 20 s. No test can show a rate for less than the link's bucket.
func TestATestCostsLittleMoreThanTheBucket(t *testing.T) {
	t.Parallel()
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		r := newRig(t, shape, roster, 1)
		r.run(time.Minute)
		const idle = 60 * 40
		if sent, most := int(r.link.Up.Flow.Bytes), shape.Bucket+shape.UpKbps*BytesPerKbit*3/2+idle; sent > most {
			t.Errorf("the way up carried %d bytes, want at most %d", sent, most)
		}
	})
}

func TestANewRateInTheRosterAppliesAtOnce(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 1000, RTT: 400 * time.Millisecond, Bucket: 32 << 10}, 128, 2)
	for _, step := range []struct{ roster, least, most int }{{512, 512, 512}, {200, 200, 200}, {8000, 900, 1000}, {64, 64, 128}} {
		// Upkeep can take all the room that background work may have.
		r.call(r.callers[1], Background, 80, 4<<20)
		r.run(time.Minute)
		// The other coordinator has yet to hear of the change.
		r.callers[0].SetRoster(r.now, step.roster)
		r.run(3 * time.Second)
		for _, rate := range []float64{r.site.up.rate, r.callers[0].peerRate, r.callers[0].down.rate} {
			if kbps := int(rate / BytesPerKbit); kbps < step.least || kbps > step.most {
				t.Errorf("with %d Kb/s in the roster a way has %d", step.roster, kbps)
			}
		}
	}
}

func TestALinkThatWasBadAtItsFirstTestIsTestedAgain(t *testing.T) {
	healthy := netmodel.Shape{Kbps: 2000, RTT: 400 * time.Millisecond}
	for bad, within := range map[netmodel.Shape]time.Duration{{Kbps: 300, RTT: healthy.RTT}: retestAfter, {Kbps: 2000, RTT: healthy.RTT, Loss: 1}: retryAfter} {
		r := newRig(t, healthy, 2000, 1)
		r.run(healthy.RTT/2 - time.Millisecond)
		r.shape = bad
		r.run(3 * time.Second)
		r.shape = healthy
		r.run(within + 5*time.Second)
		if c := r.callers[0]; min(c.peerRate, c.down.rate) != c.down.roster {
			t.Errorf("%v after a test on %+v the stats are %+v", within, bad, c.Stats(r.now))
		}
	}
}

// The link has less than its roster says, so it is due for another long test after an hour.
func TestALongTestWaitsForAPauseInTheQuestionsButNotForEver(t *testing.T) {
	t.Parallel()
	for pauses, testedAfter := range map[bool]time.Duration{true: retestAfter * 3 / 2, false: 2 * retestAfter} {
		r := newRig(t, netmodel.Shape{Kbps: 300, RTT: 400 * time.Millisecond}, 2000, 1)
		r.run(5 * time.Minute)
		drops := r.link.Up.Flow.Drops
		for r.link.Up.Flow.Drops == drops && r.now < 3*retestAfter {
			if !pauses || r.now < testedAfter {
				r.call(r.callers[0], Urgent, 80, 200)
			}
			r.run(5 * time.Second)
		}
		if (r.now - testedAfter).Abs() > time.Minute {
			t.Errorf("the test came after %v, and not after %v", r.now, testedAfter)
		}
	}
}

// A reply waits behind others, and behind twelve it also waits for the share.
func TestOnlyALinkThatHasSlowedLags(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kbps, replies int
		lags          bool
	}{{128, 3, false}, {128, 12, false}, {8, 1, true}} {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 1)
		r.run(time.Minute)
		r.shape.Kbps = test.kbps
		var last *Call
		for range test.replies {
			last = r.call(r.callers[0], Ordinary, 80, 10_000)
		}
		var lag time.Duration
		for range 40 * test.replies {
			r.run(50 * time.Millisecond)
			lag = max(lag, last.Progress(r.now).Lag)
		}
		if lag > 200*time.Millisecond != test.lags {
			t.Errorf("%+v: the lag reached %v", test, lag)
		}
	}
}

func TestALinkWithARightRosterDropsNothingOnceTested(t *testing.T) {
	t.Parallel()
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		r, size := newRig(t, shape, roster, 1), 2*roster*BytesPerKbit
		r.run(5 * time.Second)
		// The first test offers 96 KB and half a second of the roster's rate, and one at 128 Kb/s is too short to overflow anything.
		tested, most := r.link.Up.Flow.Drops, (96<<10+roster*BytesPerKbit/2)/testPadding
		if int(tested) > most || tested > 0 && roster <= 128 {
			t.Errorf("the first test dropped %d packets", tested)
		}
		for range 3 {
			r.run(30 * time.Second)
			r.call(r.callers[0], Urgent, 80, 900)
			r.call(r.callers[0], Ordinary, size, 8)
			if took := r.fetch(Ordinary, 8, size); took > shape.RTT+2600*time.Millisecond {
				t.Errorf("a reply of 2 s of the link took %v", took)
			}
		}
		r.run(2 * retestAfter)
		if drops := r.link.Up.Flow.Drops - tested + r.link.Down.Flow.Drops; drops > 0 {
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
	t.Parallel()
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
					r.run(500 * time.Millisecond)
					if condition() {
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
			t.Logf("noticed after %v, and cleared after %v", noticed, cleared)
			if before != Never || noticed > test.within || cleared > 15*time.Second {
				t.Errorf("want it noticed within %v and not before, and cleared within 15 s", test.within)
			}
		})
	}
}

// At a few Kb/s, acknowledgements of the questions that go on coming take all of the share.
func TestALinkRecoversThoughItsShareNeverHasRoom(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 3)
	r.run(30 * time.Second)
	r.site.up.fall(r.now, minRate)
	r.site.up.planShortTest(r.now)
	c := r.callers[0]
	for range 60 {
		call := c.Call(r.now, Request{Body: []byte{0, 0, 8, 0}, Deliver: func([]byte, error) {}})
		r.run(700 * time.Millisecond)
		call.Cancel(context.Canceled)
	}
	if s := c.Stats(r.now); s.Slowed {
		t.Errorf("after 42 s the stats are %+v", s)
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

// Polls and watches are single packets, and on a link that is shared they can take all that background work may have.
func TestBackgroundMessagesTakeTurns(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 3)
	r.run(30 * time.Second)
	c, start := r.callers[0], r.now
	var first *Call
	for long := r.call(c, Background, 80, 12e3); long.err == nil; r.run(100 * time.Millisecond) {
		for len(c.calls) < 4 {
			first = cmp.Or(first, r.call(c, Background, 80, 900))
		}
		if r.now-start > time.Minute {
			t.Fatal("a long message waits for ever")
		}
	}
	if first.err == nil {
		t.Error("a short message has waited for the whole of a long one")
	}
}

// Questions wait for a branch until there is evidence against it, so a failing link must give some before it holds a small call up for long.
func TestAFailingLinkHoldsNoSmallCallUpWithoutEvidence(t *testing.T) {
	t.Parallel()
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

// The link loses a quarter of its rate, which a long reply finds out only slowly.
func TestASmallFallTakesLittleOfTheShare(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 200, RTT: 400 * time.Millisecond}, 200, 1)
	r.run(30 * time.Second)
	r.shape.Kbps = 150
	r.fetch(Ordinary, 80, 90e3)
	if took := r.fetch(Ordinary, 80, 20e3); r.site.up.rate > 150*BytesPerKbit || took > 6*time.Second {
		t.Errorf("at %.0f Kb/s the next reply took %v", r.site.up.rate/BytesPerKbit, took)
	}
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

// A queue of a few packets is seconds long on such a link, and a coordinator cannot see what is queued for another.
func TestAVerySlowLinkIsNeverSilent(t *testing.T) {
	t.Parallel()
	for _, rates := range []struct{ down, up, roster int }{{32, 32, 32}, {32, 8, 32}, {32, 8, 256}, {32, 8, 8}, {128, 32, 128}, {128, 32, 1000}, {16, 16, 512}} {
		for second := time.Duration(0); second < 12*time.Second; second += 700 * time.Millisecond {
			t.Run(fmt.Sprint(rates, second), func(t *testing.T) {
				r := newRig(t, netmodel.Shape{Kbps: rates.down, UpKbps: rates.up, RTT: 900 * time.Millisecond}, rates.roster, 1)
				random := rand.New(rand.NewPCG(uint64(second), 1))
				r.run(second)
				r.connect()
				for ; r.now < 2*time.Minute; r.run(100 * time.Millisecond) {
					for i, c := range r.callers {
						if c.Silent() {
							t.Fatalf("after %v the branch is silent to coordinator %d", r.now, i)
						}
						if len(c.calls) < 4 && random.IntN(30) == 0 {
							r.call(c, Priority(random.IntN(2)), 80, []int{50, 900, 5000}[random.IntN(3)])
						}
					}
				}
			})
		}
	}
}

// saturate keeps calls open on every connection for a while, with messages of some size both ways.
func (r *rig) saturate(size int, d time.Duration) {
	for end := r.now + d; r.now < end; r.run(100 * time.Millisecond) {
		for _, c := range r.callers {
			r.keepBusy(c, Priority(bit(size > 1000)), size)
		}
	}
}

// One restart keeps to the share. Very quick ones may go beyond it, as docs/internals/link.md says.
func TestARestartedBranchGetsNoNewAllowance(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	eachLink(t, true, func(t *testing.T, shape netmodel.Shape, roster int) {
		if shape.Kbps > 300 {
			return // faster links only take longer to simulate
		}
		for _, test := range []struct {
			life time.Duration
			size int
			most float64
		}{{25 * time.Second, 900, 0.5}, {25 * time.Second, 30e3, 0.5}, {3 * time.Second, 30e3, 0.65}, {time.Second, 30e3, 0.65}} {
			for coordinators := 1; coordinators <= 2; coordinators++ {
				r := newRig(t, shape, roster, coordinators)
				for r.saturate(test.size, test.life); r.now < 45*time.Second; r.saturate(test.size, test.life) {
					r.restart()
				}
				if used := r.busiest(); used > test.most {
					t.Errorf("%d coordinators took %.1f%% of the link, with %+v", coordinators, 100*used, test)
				}
			}
		}
	})
}

func TestARestartedBranchIsToldItsRate(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 1000, RTT: 400 * time.Millisecond}, 1000, 1)
	r.run(10 * time.Second)
	r.restart()
	before := r.link.Up.Flow.Bytes
	r.run(500 * time.Millisecond)
	if s, sent := r.callers[0].Stats(r.now), r.link.Up.Flow.Bytes-before; s.Untested || r.site.up.rate != 1000*BytesPerKbit || sent > 1000 {
		t.Errorf("after a round trip and %d bytes the stats are %+v", sent, s)
	}
}

func TestARestartedBranchIsNotToldARateThatItHasLost(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 1000, RTT: 400 * time.Millisecond}, 1000, 1)
	r.run(10 * time.Second)
	r.shape.Kbps = 200
	r.fetch(Ordinary, 80, 100e3)
	r.restart()
	for range 30 {
		r.run(time.Second)
		if kbps := r.site.up.rate / BytesPerKbit; kbps > 200 {
			t.Fatalf("after %v the link is thought to have %.0f Kb/s", r.now, kbps)
		}
	}
}

// The test of a raised rate does not wait for room in the share.
func TestAWronglyRaisedRosterCostsOneTest(t *testing.T) {
	t.Parallel()
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		r := newRig(t, shape, roster, 1)
		r.saturate(30e3, 30*time.Second)
		r.callers[0].SetRoster(r.now, 8*roster)
		r.saturate(30e3, 30*time.Second)
		rate := float64(roster * BytesPerKbit)
		used, most := r.busiest(), 0.5+(float64(shape.Bucket)+1.5*rate)/(rate*ShareWindow.Seconds())
		t.Logf("%.1f%% of the link was used", 100*used)
		if used > most {
			t.Errorf("want at most %.1f%%", 100*most)
		}
	})
}

// Signals and short tests take more of such a link than background messages may. A question with a long wait is sent in those.
func TestBackgroundMessagesMoveOnALinkThatHasFallenToTheLeastRate(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 32, RTT: 900 * time.Millisecond}, 32, 2)
	r.run(30 * time.Second)
	r.shape.UpKbps = 8
	r.fetch(Ordinary, 80, 20e3)
	if took := r.fetch(Background, 80, 7000); took > 6*time.Minute || r.site.up.rate != minRate {
		t.Errorf("at %.0f bytes a second, 7 KB took %v", r.site.up.rate, took)
	}
}
