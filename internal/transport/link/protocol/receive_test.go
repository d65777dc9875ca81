package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// fillCores has every packet, coming or going, wait in the first coordinator's host. The wait builds up
// to between 0.3 and 0.9 s over some seconds, and drains again, as it does with each burst of questions.
func (r *rig) fillCores(seed uint64) {
	random, caller, server := rand.New(rand.NewPCG(seed, 0)), r.ends[0], r.ends[1]
	most, period := time.Duration(300+random.IntN(600))*time.Millisecond, time.Duration(2000+random.IntN(2000))*time.Millisecond
	backlog := func() time.Duration {
		return time.Duration(float64(most) * 2 * float64(min(r.now%period, period-r.now%period)) / float64(period))
	}
	send := caller.config.Send
	caller.config.Backlog = backlog
	caller.config.Send = func(p Packet) {
		p.Body = slices.Clone(p.Body)
		r.schedule(r.now+backlog(), func() { send(p) })
	}
	server.config.Send = func(p Packet) {
		if due, ok := r.link.Up.Enter(r.shape, r.now, len(p.Body)+SealBytes); ok {
			p.Body = slices.Clone(p.Body)
			r.schedule(due, func() {
				p.Waited = backlog()
				r.deliver(r.now+p.Waited, p, caller)
			})
		}
	}
}

// Otherwise a rush has hundreds of links seem to be in trouble, and the scheduler then doubts all evidence.
func TestFullCoresAreNotHeldAgainstALink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		kbps := 128 << (seed % 4)
		r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 400 * time.Millisecond}, kbps, 1)
		r.run(time.Minute)
		r.fillCores(seed)
		c, looks, troubled := r.callers[0], 0, 0
		for range 20 {
			r.call(c, Ordinary, 100*kbps, 100*kbps)
			for end := r.now + 5300*time.Millisecond; r.now < end; r.run(50 * time.Millisecond) {
				// A wait that drains fast can overfill the link, and those losses are real.
				looks, troubled = looks+1, troubled+bit(c.Troubled() && r.now-c.manyLostAt >= troubleLasts)
			}
		}
		if r.site.up.fellAt != longAgo || c.down.fellAt != longAgo {
			t.Errorf("seed %d: the way up fell at %v, and the way down at %v", seed, max(r.site.up.fellAt, 0), max(c.down.fellAt, 0))
		}
		if troubled > looks/20 {
			t.Errorf("seed %d: the link was in trouble at %d of %d looks", seed, troubled, looks)
		}
	}
}

func TestFullCoresDoNotHideAFault(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRig(t, netmodel.Shape{Kbps: 512, RTT: 400 * time.Millisecond}, 512, 1)
		r.run(time.Minute)
		r.fillCores(seed)
		c := r.callers[0]
		r.shape.Kbps /= 16
		for range 4 {
			r.call(c, Ordinary, 10_000, 10_000)
			r.run(5 * time.Second)
		}
		if most := 128.0 * BytesPerKbit; r.site.up.rate > most || c.down.rate > most {
			t.Errorf("seed %d: 32 Kb/s are taken for %.0f up and %.0f down", seed, r.site.up.rate/BytesPerKbit, c.down.rate/BytesPerKbit)
		}
	}
}

func TestALinkIsHarmedByLossesButNotByAStall(t *testing.T) {
	t.Parallel()
	for _, loses := range []bool{false, true} {
		r := newRig(t, netmodel.Shape{Kbps: 512, RTT: 400 * time.Millisecond}, 512, 1)
		r.run(time.Minute)
		c, harmed := r.callers[0], false
		r.call(c, Ordinary, 100, 30_000)
		if loses {
			r.shape.Loss = 0.3
		} else {
			r.stalled, r.wakesAt = r.ends[1], r.now+2*time.Second
		}
		for end := r.now + 5*time.Second; r.now < end; r.run(100 * time.Millisecond) {
			harmed = harmed || c.Stats(r.now).Harmed
		}
		if harmed != loses {
			t.Errorf("losses: %v, harmed: %v", loses, harmed)
		}
	}
}
