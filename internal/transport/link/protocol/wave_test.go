package protocol

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// These give figures for a change to copies, parity or acknowledgements. Journal 621 has what they showed.
var (
	waves     = flag.Int("waves", 0, "how many waves to measure")
	waveEvery = flag.Duration("every", 200*time.Millisecond, "the mean time between waves")
	waveReply = flag.Float64("reply", 150, "the median reply of a wave, which is three times the request")
)

// TestWaves is a measurement, and runs only when asked. A wave calls every link of the reference fleet, and waits for the slowest.
//
//	go test ./internal/transport/link/protocol -v -run Waves -waves 300 -links 2400 -every 200ms
func TestWaves(t *testing.T) {
	if *waves == 0 {
		t.Skip("give -waves to measure packets and waits")
	}
	spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed, Loss: *rushLoss, Burst: *rushBurst}
	waits, used := sendWaves(fleetOfRigs(t, spec), spec.Seed, *waves, *waveEvery, *waveReply)
	calls := float64(len(waits) * spec.Branches)
	t.Logf("a call: %.2f packets, %.0f bytes; a wave: p50 %.3f s, p90 %.3f, p99 %.3f", float64(used.Packets)/calls, float64(used.Bytes)/calls,
		waits[len(waits)/2].Seconds(), waits[len(waits)*9/10].Seconds(), waits[len(waits)*99/100].Seconds())
}

// fleetOfRigs returns the links of one coordinator, once they have been tested.
func fleetOfRigs(t *testing.T, spec launch.Spec) (rigs []*rig) {
	fleet := NewFleet(0.5, 0, 0)
	for i, site := range must(spec.Sites()) {
		r := newRig(t, site.Shape, site.NominalKbps, 0)
		r.name, r.link = site.Name, netmodel.NewLink(spec.Seed, i)
		r.connectTo(fleet)
		rigs = append(rigs, r)
	}
	for range 30 {
		for _, r := range rigs {
			r.run(time.Second)
		}
	}
	return rigs
}

// sendWaves calls at uneven times and with uneven sizes. It returns the waits in ascending order, and what the links carried both ways.
func sendWaves(rigs []*rig, seed uint64, count int, every time.Duration, reply float64) (waits []time.Duration, used netmodel.Flow) {
	random, open := rand.New(rand.NewPCG(seed, 0)), 0
	carried := func() (flow netmodel.Flow) {
		for _, r := range rigs {
			flow = flow.Add(r.link.Up.Flow).Add(r.link.Down.Flow)
		}
		return flow
	}
	waits, before := make([]time.Duration, count), carried()
	for i := 0; i < count || open > 0; i++ {
		size, gap := int(reply*math.Exp(0.6*random.NormFloat64())), time.Duration((0.5+random.Float64())*float64(every))
		body := binary.BigEndian.AppendUint32(make([]byte, 0, max(size/3, 4)), uint32(size))
		for _, r := range rigs {
			if start := r.now; i < count {
				open++
				r.callers[0].Call(start, Request{Body: body[:cap(body)], Deliver: func(got []byte, err error) {
					if len(got) != size || err != nil {
						r.t.Errorf("got %d bytes and error %v, want %d bytes", len(got), err, size)
					}
					waits[i], open = max(waits[i], r.now-start), open-1
				}})
			}
			r.run(gap)
			clear(r.passed)
		}
	}
	slices.Sort(waits)
	return waits, carried().Since(before)
}

// nearAndFar returns two links of one coordinator. The second is as far as any.
func nearAndFar(t *testing.T) (near, far *rig) {
	far = newRig(t, netmodel.Shape{Kbps: 128, RTT: longestTrip}, 128, 1)
	near = newRig(t, netmodel.Shape{Kbps: 128, RTT: 250 * time.Millisecond}, 128, 0)
	near.name = "near"
	near.connectTo(far.callers[0].fleet)
	for range 30 {
		far.run(time.Second)
		near.run(time.Second)
	}
	return near, far
}

func TestABusyNearLinkTakesTwoPacketsACallWhileAFarOneIsThere(t *testing.T) {
	t.Parallel()
	const calls, every = 100, 220 * time.Millisecond
	near, far := nearAndFar(t)
	packets := func(others ...*rig) float64 {
		before := near.link.Up.Flow.Add(near.link.Down.Flow)
		for range calls {
			near.call(near.callers[0], Urgent, 50, 150)
			for _, r := range append(others, near) {
				r.run(every)
			}
		}
		return float64(near.link.Up.Flow.Add(near.link.Down.Flow).Since(before).Packets) / calls
	}
	if got := packets(far); got > 2.2 {
		t.Errorf("a call took %.2f packets", got)
	}
	near.run(3 * ShareWindow)
	if got := packets(); got < 4 {
		t.Errorf("after the far link had gone, a call took %.2f packets, so its copies waited", got)
	}
}

// The last call of a run has no later one to carry its copies.
func TestALostPacketLeavesANearLinkAheadOfTheFarthest(t *testing.T) {
	t.Parallel()
	for _, lostAfter := range []time.Duration{0, 120 * time.Millisecond} {
		r, _ := nearAndFar(t)
		r.call(r.callers[0], Urgent, 50, 150)
		r.run(220 * time.Millisecond)
		start, call, line := r.now, r.call(r.callers[0], Urgent, 50, 150), &r.link.Down
		if lostAfter > 0 {
			line = &r.link.Up
		}
		r.run(lostAfter)
		line.Cut = true
		r.run(50 * time.Millisecond)
		line.Cut = false
		r.run(start + longestTrip - r.now)
		if call.err == nil || line.Flow.Cut == 0 {
			t.Errorf("%d packets were lost after %v, and the call has ended: %v", line.Flow.Cut, lostAfter, call.err)
		}
	}
}
