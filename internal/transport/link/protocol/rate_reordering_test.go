package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A link fails over to a thin backup line for a few seconds, and comes back. One of the branch's packets stays behind in
// the backup line's queue, so later ones overtake it. Whichever that is, the link must not count as slowed for good.
func TestAPacketThatIsOvertakenLeavesNoLinkSlowed(t *testing.T) {
	t.Parallel()
	const lateBy = 5 * time.Second
	healthy := netmodel.Shape{Kbps: 2000, RTT: 200 * time.Millisecond}
	for late, sent := 1, 1; late <= sent; late++ {
		r := newRig(t, healthy, 2000, 1)
		r.run(30 * time.Second)
		c, branch := r.callers[0], r.ends[1]
		send, failing := branch.config.Send, true
		sent = 0
		branch.config.Send = func(p Packet) {
			sent += bit(failing)
			if !failing || sent != late {
				send(p)
				return
			}
			p.Body = slices.Clone(p.Body)
			r.events = append(r.events, event{r.now + lateBy, func() { c.Receive(r.now, p) }})
			slices.SortStableFunc(r.events, func(a, b event) int { return int(a.at - b.at) })
		}
		r.shape.UpKbps = 128
		r.call(c, Ordinary, 80, 60_000)
		r.run(4 * time.Second)
		r.shape, failing = healthy, false

		for r.now < 20*time.Minute {
			r.fetch(Urgent, 80, 500)
			r.run(5 * time.Second)
		}
		if stats := c.Stats(r.now); stats.Slowed {
			t.Fatalf("packet %d came %v late. The link has now been healthy for 19 minutes and brings 100 KB in %v, but is slowed, to %.0f Kb/s",
				late, lateBy, r.fetch(Ordinary, 80, 100_000), stats.Up/BytesPerKbit)
		}
	}
}

// A report or a beat says how things stand, so one that comes after a later one must change nothing.
func TestAnOvertakenReportOrBeatIsIgnored(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 2000, RTT: 200 * time.Millisecond}, 2000, 1)
	r.run(30 * time.Second)
	c, branch := r.callers[0], r.ends[1]
	// withheld returns the packet that an end sends next.
	withheld := func(e *End) (late Packet) {
		send := e.config.Send
		e.config.Send = func(p Packet) {
			late, e.config.Send = Packet{Type: p.Type, Number: p.Number, Body: slices.Clone(p.Body)}, send
		}
		r.run(time.Millisecond)
		return late
	}
	r.site.up.rate = minRate
	late := withheld(branch)
	r.site.up.rate = r.site.up.usual
	r.run(2 * time.Second)
	if !c.Receive(r.now, late) || c.peerRate != r.site.up.rate {
		t.Errorf("after a late report the way up is taken to have %.0f Kb/s", c.peerRate/BytesPerKbit)
	}

	c.owesBeat = true
	late = withheld(&c.End)
	c.SetRoster(r.now, 500)
	r.run(2 * time.Second)
	if !branch.Receive(r.now, late) || r.site.up.roster != c.down.roster {
		t.Errorf("after a late beat the roster is taken to say %.0f Kb/s", r.site.up.roster/BytesPerKbit)
	}
}

// Each packet's delay varies by itself, so neighbours swap. Only real losses may make such a link count as slowed.
func TestOnlyLossesSlowALinkThatReorders(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 512, 2000} {
		for _, spread := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
			r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 570 * time.Millisecond}, kbps, 1)
			random, c := rand.New(rand.NewPCG(1, uint64(spread))), r.callers[0]
			r.detour = func() time.Duration { return time.Duration(random.Int64N(int64(spread))) }
			r.run(time.Minute)
			timesSlowed := func() (n int) {
				for i := range 600 {
					r.call(c, Urgent, 80, 100+bit(i%20 == 0)*kbps*25)
					r.run(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
					n += bit(c.Stats(r.now).Slowed)
				}
				return n
			}
			n, up := timesSlowed(), r.site.up.rate/BytesPerKbit
			t.Logf("%d Kb/s, %v: measured %.0f Kb/s", kbps, spread, up)
			if n > 0 || c.loss > 0.005 || up < float64(kbps)/2 {
				t.Errorf("%d Kb/s, %v: slowed %d times, with %.1f%% loss and %.0f Kb/s", kbps, spread, n, 100*c.loss, up)
			}
			r.shape.Loss = 0.3
			if timesSlowed() == 0 {
				t.Errorf("%d Kb/s, %v: a link that loses 30%% is never slowed", kbps, spread)
			}
		}
	}
}
