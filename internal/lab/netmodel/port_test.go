package netmodel

import (
	"math"
	"testing"
	"time"
)

func TestPortByHand(t *testing.T) {
	// A packet takes 1 ms, or 1 ms for each 500 bytes if that is more.
	port := NewPort(PortShape{PacketsPerSecond: 1000, Kbps: 4000, Queue: 2}, 1, 0)
	for i, step := range []struct {
		at      time.Duration
		payload int
		want    time.Duration // 0: dropped
	}{
		{0, 10, 1 * ms},
		{0, 1472, 4 * ms},
		{0, 10, 0}, // the queue holds two
		{1 * ms, 10, 5 * ms},
		{3 * ms, 10, 0},
		{20 * ms, 10, 21 * ms}, // an idle port has saved nothing up
		{19 * ms, 10, 22 * ms},
	} {
		if due, ok := port.Out.Enter(step.at, step.payload); ok != (step.want > 0) || due != step.want {
			t.Errorf("packet %d is due at %v (%v), want %v", i, due, ok, step.want)
		}
	}
	if want := (Flow{Packets: 5, Bytes: 1652, Drops: 2, Overflowed: 2}); port.Out.Flow != want || port.In.Flow != (Flow{}) {
		t.Errorf("counted %+v out and %+v in, want %+v out", port.Out.Flow, port.In.Flow, want)
	}
}

func TestALongQueueTurnsAStallIntoADelay(t *testing.T) {
	// The port stands still for a tenth of the time, and a stall holds up 100 packets.
	for queue, wantLost := range map[int]float64{20: .08, 1000: 0} {
		port := NewPort(PortShape{PacketsPerSecond: 100_000, Queue: queue, Stall: 100 * ms, Every: 900 * ms}, 1, 0)
		var packets float64
		var longest time.Duration
		for at := time.Duration(0); at < 20*time.Minute; at += ms {
			out, _ := port.Out.Enter(at, 10)
			if in, _ := port.In.Enter(at, 10); in != out {
				t.Fatalf("at %v the two ways do not stall together", at)
			}
			packets, longest = packets+1, max(longest, out-at)
		}
		if lost := float64(port.Out.Flow.Drops) / packets; math.Abs(lost-wantLost) > wantLost/10 || longest < 99*ms {
			t.Errorf("a queue of %d lost %.4f, want %v; the longest wait was %v", queue, lost, wantLost, longest)
		}
	}
}

func TestParsePort(t *testing.T) {
	want := PortShape{PacketsPerSecond: 1, Kbps: 2, Queue: 3, Stall: 4 * ms, Every: 5 * time.Second}
	if got, err := ParsePort("pps=1,kbps=2,queue=3,stall=4ms,every=5s"); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, text := range []string{"pps", "pps=-1", "rate=1", "stall=1s", "stall=1,every=1s"} {
		if _, err := ParsePort(text); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}
