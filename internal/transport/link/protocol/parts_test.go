package protocol

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// keepBusy tops a connection's calls up to ten, with long requests and long replies in turn.
func (r *rig) keepBusy(c *Caller, priority Priority, size int) {
	for len(c.calls) < 10 {
		up := int(c.nextCall % 2)
		body := binary.BigEndian.AppendUint32(make([]byte, 0, 80+size*(1-up)), uint32(80+size*up))
		c.Call(r.now, Request{Body: body[:cap(body)], Priority: priority, Deliver: func([]byte, error) {}})
	}
}

// Every few seconds one coordinator falls idle, takes all that it can of some kind of message, or stands still. At last one dies.
func TestTheShareHoldsWhereverTheLoadMoves(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	type load struct {
		priority Priority
		size     int
	}
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		if shape.Kbps > 512 {
			return // faster links only take longer to simulate
		}
		shape.Loss = 0.005
		for seed := range uint64(*hostileSeeds / 5) {
			n := 2 + int(seed%2)
			r, random := newRig(t, shape, roster, n), rand.New(rand.NewPCG(seed, uint64(shape.Bucket+roster)))
			r.run(30 * time.Second)
			loads, ends := make([]load, n), slices.Clone(r.ends)
			for step := range 25 {
				i := random.IntN(len(loads))
				loads[i] = pick(random, load{}, load{}, load{}, load{Urgent, 900}, load{Ordinary, 30e3}, load{Background, 5e3})
				if step == 20 {
					// A branch takes IdleTimeout to learn of a death, which until then is like a pause.
					ends[2*n-2].Stop(io.EOF)
					ends[2*n-1].Stop(io.EOF)
					loads, ends = loads[:n-1], ends[:2*n-2]
				}
				r.ends = slices.Clone(ends)
				if step%5 == 4 && step < 20 {
					r.ends = slices.Delete(r.ends, 2*i, 2*i+1)
				}
				for end := r.now + time.Duration(1+random.IntN(14))*time.Second; r.now < end; r.run(100 * time.Millisecond) {
					for i, l := range loads {
						if l.size > 0 {
							r.keepBusy(r.callers[i], l.priority, l.size)
						}
					}
				}
				for i, l := range loads {
					for c := r.callers[i]; l.size == 0 && len(c.calls) > 0; {
						c.calls[0].Cancel(io.EOF)
					}
				}
			}
			if used := r.busiest(); used > 0.5 || used < 0.25 {
				t.Errorf("seed %d: %d coordinators took %.1f%% of the link", seed, n, 100*used)
			}
		}
	})
}

func TestIdleCoordinatorsLeaveABusyOneMostOfTheLink(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ request, reply int }{{40e3, 10}, {10, 40e3}, {400e3, 10}, {10, 400e3}} {
		var took [4]time.Duration
		for n := 1; n <= 3; n++ {
			r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 128, n)
			r.run(time.Minute)
			took[n] = r.fetch(Ordinary, size.request, size.reply)
		}
		if took[2] > took[1]*13/10 || took[3] > took[1]*3/2 {
			t.Errorf("%+v took %v with one, two and three coordinators", size, took[1:])
		}
	}
}

func TestACoordinatorThatWakesGetsItsHalf(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 2)
	waker, busy := r.callers[0], r.callers[1]
	for ; r.now < time.Minute; r.run(100 * time.Millisecond) {
		r.keepBusy(busy, Ordinary, 30e3)
	}
	promised := waker.Stats(r.now).Share
	if waker.part != 0.1 || promised != usualPart*0.25 {
		t.Fatalf("the idle one has %v of the share, and expects %v of the link", waker.part, promised)
	}
	for range 20 {
		if took := r.fetch(Urgent, 80, 300); took > 1200*time.Millisecond {
			t.Errorf("after %v a small call took %v", r.now, took)
		}
		r.keepBusy(busy, Ordinary, 30e3)
		r.run(time.Second)
		if waker.part != 0.5 || busy.part != 0.5 {
			t.Fatalf("after %v the parts are %v and %v", r.now, waker.part, busy.part)
		}
	}
}

func TestAPartThatChangesDuringAFallOwesNoMoreAfterIt(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 2000, RTT: 200 * time.Millisecond}, 2000, 2)
	r.run(time.Minute)
	r.fetch(Ordinary, 80, 300e3)
	r.run(2 * time.Second)
	r.site.up.fall(r.now, slowestRate)
	r.call(r.callers[1], Urgent, 80, 80)
	r.run(time.Second)
	r.site.up.excuse(r.now)
	if took := r.fetch(Ordinary, 80, 100e3); took > 1500*time.Millisecond {
		t.Errorf("a reply of half a second took %v", took)
	}
}
