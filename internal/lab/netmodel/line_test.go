package netmodel

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const ms = time.Millisecond

func newLine() *Line { return &NewLink(7, 7).Down }

func TestDelayByHand(t *testing.T) {
	// 1,000 bytes on the wire take 62.5 ms at 128 Kb/s.
	shape, l := Shape{Kbps: 128, RTT: 600 * ms, Queue: 100 * ms}, newLine()
	for i, step := range []struct {
		at      time.Duration
		payload int
		wantMs  float64 // 0: dropped
	}{
		{0, 972, 362.5},
		{0, 972, 425},                // waits 62.5 ms
		{0, 972, 0},                  // would wait 125 ms
		{25 * ms, 4, 427},            // waits exactly 100 ms, and takes 2
		{time.Second, 1473, 0},       // one byte over the MTU
		{time.Second, 1472, 1393.75}, // an idle link has saved nothing up
	} {
		due, ok := l.Enter(shape, step.at, step.payload)
		if want := time.Duration(step.wantMs * float64(ms)); ok != (want > 0) || due != want {
			t.Errorf("packet %d is due at %v (%v), want %v", i, due, ok, want)
		}
	}
	if want := (Flow{Packets: 4, Bytes: 3532, Drops: 2, Overflowed: 1, Oversized: 1}); l.Flow != want {
		t.Errorf("counted %+v, want %+v", l.Flow, want)
	}
}

// The twin keeps its tokens in bytes, as a router does.
func TestABucketAgreesWithCountingTokens(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// At 8 Kb/s a byte takes a millisecond, so nothing is rounded.
		shape := Shape{Kbps: 8, Bucket: rapid.IntRange(MTU, 8000).Draw(t, "bucket"), Policed: rapid.Bool().Draw(t, "policed"), Queue: time.Hour}
		l, tokens, arrived, counted := newLine(), shape.Bucket, 0, 0
		for range rapid.IntRange(1, 100).Draw(t, "packets") {
			arrived += rapid.IntRange(0, 2000).Draw(t, "gap")
			size := rapid.IntRange(HeaderBytes, MTU).Draw(t, "size")
			for ; counted < arrived || tokens < size && !shape.Policed; counted++ {
				tokens = min(tokens+1, shape.Bucket)
			}
			due, ok := l.Enter(shape, time.Duration(arrived)*ms, size-HeaderBytes)
			if ok != (tokens >= size) || ok && due != time.Duration(counted)*ms {
				t.Fatalf("%d bytes at %d ms are due at %v (%v), but there are %d tokens at %d ms", size, arrived, due, ok, tokens, counted)
			}
			if ok {
				tokens -= size
			}
		}
	})
}

func TestAShaperQueuesBehindItsBucket(t *testing.T) {
	// Ten packets of 1,000 bytes pass at once. Three more find room in the queue, at 62.5 ms each.
	shape, l := Shape{Kbps: 128, Bucket: 10_000, Queue: 125 * ms}, newLine()
	for i := range 14 {
		due, ok := l.Enter(shape, 0, 972)
		if want := shape.TimeToSend(max(0, i-9) * 1000); ok != (i < 13) || ok && due != want {
			t.Errorf("packet %d is due at %v (%v), want %v", i, due, ok, want)
		}
	}
}

func TestOverloadDeliversTheRate(t *testing.T) {
	// 12 Mb/s are offered to a link of 2 Mb/s for a minute.
	shape, l := Shape{Kbps: 2000, RTT: 200 * ms}, newLine()
	var longest time.Duration
	for at := time.Duration(0); at < time.Minute; at += ms {
		if due, ok := l.Enter(shape, at, MaxPayload); ok {
			longest = max(longest, due-at)
		}
	}
	// 15 MB in the minute, and the 200 ms (50 kB) that stand in the queue at its end.
	if got := l.Flow.Bytes; got < 15_050_000-MTU || got > 15_050_000+MTU {
		t.Errorf("carried %d bytes, want 15,050,000", got)
	}
	if want := (200 + 6 + 100) * ms; longest != want {
		t.Errorf("the longest trip took %v, want %v", longest, want)
	}
}

func TestLossAndBursts(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ loss, burst, wantBurst float64 }{
		{0.001, 0, 1.001}, {0.2, 0, 1.25}, {0.01, 1, 1}, {0.01, 5, 5}, {0.3, 20, 20},
	} {
		const packets = 4_000_000
		l, bursts, lastOK := newLine(), 0, true
		for range packets {
			_, ok := l.Enter(Shape{Loss: c.loss, Burst: c.burst}, 0, 100)
			if !ok && lastOK {
				bursts++
			}
			lastOK = ok
		}
		loss, burst := float64(l.Flow.Lost)/packets, float64(l.Flow.Lost)/float64(bursts)
		if math.Abs(loss/c.loss-1) > 0.06 || math.Abs(burst/c.wantBurst-1) > 0.06 {
			t.Errorf("%+v: lost %.5f in bursts of %.3f", c, loss, burst)
		}
	}
}

func TestCutTakesPacketsInFlight(t *testing.T) {
	l := newLine()
	l.Enter(Shape{RTT: time.Second}, 0, 10)
	l.Cut = true
	if _, entered := l.Enter(Shape{}, 0, 10); entered || l.Leave() {
		t.Error("a packet crossed a cut")
	}
	if want := (Flow{Packets: 1, Bytes: 38, Drops: 2, Cut: 2}); l.Flow != want {
		t.Errorf("counted %+v, want %+v", l.Flow, want)
	}
}

func TestOrderAndAccountsSurviveChangesOfShape(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLine()
		var at, lastDue time.Duration
		var delivered int64
		offered := rapid.Int64Range(1, 200).Draw(t, "packets")
		for range offered {
			at += time.Duration(rapid.IntRange(0, 50).Draw(t, "gap")) * ms
			shape := Shape{Kbps: rapid.IntRange(0, 2000).Draw(t, "kbps"), RTT: time.Duration(rapid.IntRange(0, 600).Draw(t, "rtt")) * ms, Loss: 0.1}
			due, ok := l.Enter(shape, at, rapid.IntRange(0, MTU).Draw(t, "payload"))
			if !ok {
				continue
			}
			if due < lastDue || due < at+shape.RTT/2 {
				t.Fatalf("a packet of %v is due at %v, after one due at %v", at, due, lastDue)
			}
			lastDue, delivered = due, delivered+1
		}
		if f := l.Flow; delivered+f.Drops != offered || f.Packets != delivered+f.Lost {
			t.Fatalf("%d offered and %d delivered, but counted %+v", offered, delivered, f)
		}
	})
}

func TestAMendedLineDrainsAtItsNewRate(t *testing.T) {
	l, mended := newLine(), Shape{Kbps: 800}
	var last time.Duration
	for range 10 {
		last, _ = l.Enter(Shape{Kbps: 8}, 0, 972)
	}
	hastened := l.Hasten(mended, 0, 2*time.Second)
	next, _ := l.Enter(mended, 0, 972)
	if last != 10*time.Second || hastened(last) != 2080*ms || hastened(time.Second) != time.Second || next != hastened(last) {
		t.Errorf("a packet that was due at %v is due at %v, and the next at %v", last, hastened(last), next)
	}
}

func TestUplinkHasItsOwnRate(t *testing.T) {
	shape, l := Shape{Kbps: 1000, UpKbps: 250}, NewLink(1, 0)
	up, _ := l.Up.Enter(shape, 0, 972)
	down, _ := l.Down.Enter(shape, 0, 972)
	if up != 32*ms || down != 8*ms {
		t.Errorf("1,000 bytes took %v up and %v down, want 32 and 8 ms", up, down)
	}
}

func TestCrossTrafficSharesTheQueueInBursts(t *testing.T) {
	for _, share := range []float64{0, .3, .9} {
		shape, l := Shape{Kbps: 1000, RTT: 400 * ms, CrossTraffic: share}, newLine()
		var probes, delayed float64
		var longest time.Duration
		for at := time.Duration(0); at < 3*time.Hour; at += 100 * ms {
			due, ok := l.Enter(shape, at, 0)
			wait := due - at - shape.RTT/2 - shape.TimeToSend(HeaderBytes)
			probes++
			if !ok || wait > 0 {
				delayed++
			}
			longest = max(longest, wait)
		}
		// A probe finds the wire busy for the share of time that the other traffic has it.
		if math.Abs(delayed/probes-share) > .03 {
			t.Errorf("with cross traffic of %v, %.3f of the probes met it", share, delayed/probes)
		}
		if full := share > 0; full != (longest > 390*ms) || longest > 400*ms || full != (l.Flow.Overflowed > 0) {
			t.Errorf("with cross traffic of %v, the longest wait was %v and %d probes found no room", share, longest, l.Flow.Overflowed)
		}
	}
}

func TestImpossibleShapes(t *testing.T) {
	for _, shape := range []Shape{{Kbps: -1}, {RTT: -1}, {Loss: 2}, {Loss: math.NaN()}, {Loss: 0.1, Burst: 0.5}, {Loss: 0.9, Burst: 2}, {UpKbps: -1}, {CrossTraffic: 1}, {Bucket: MTU - 1}, {Policed: true}} {
		if shape.Validate() == nil {
			t.Errorf("%+v passed", shape)
		}
	}
}

func TestABucketThatWasEmptiedAtALowRateFillsAtThePresentOne(t *testing.T) {
	line, shape := &NewLink(1, 0).Down, Shape{Kbps: 1, Bucket: 20 * MTU, Policed: true}
	for range 30 {
		line.Enter(shape, 0, MaxPayload)
	}
	shape.Kbps = 120 // ten packets a second
	if _, ok := line.Enter(shape, 0, MaxPayload); ok {
		t.Error("a packet passed an empty bucket")
	}
	if _, ok := line.Enter(shape, 100*time.Millisecond, MaxPayload); !ok {
		t.Error("the bucket still fills at the old rate")
	}
}

func TestJitterDelaysAndReordersWithinItsBound(t *testing.T) {
	shape, line := Shape{RTT: 40 * time.Millisecond, Jitter: 5 * time.Millisecond}, NewLink(1, 0).Up
	var last time.Duration
	overtakings := 0
	for at := time.Duration(0); at < time.Second; at += time.Millisecond {
		due, ok := line.Enter(shape, at, 100)
		if extra := due - at - shape.RTT/2; !ok || extra < 0 || extra >= shape.Jitter {
			t.Fatalf("a packet took %v more, and arrived: %t", extra, ok)
		}
		if due < last {
			overtakings++
		}
		last = due
	}
	if overtakings < 100 {
		t.Errorf("only %d packets overtook another", overtakings)
	}
}
