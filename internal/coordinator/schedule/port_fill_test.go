package schedule

import (
	"math"
	"testing"
	"time"
)

func TestThePortIsChargedForWhatRepliesHaveLatelyFilled(t *testing.T) {
	t.Parallel()
	var f fill
	for i, c := range []struct{ planned, filled, want float64 }{
		{fillBytes / 8, 0.1, 1},
		{10 * fillBytes, 0.5, 0.5 * fillMargin},
		{10 * fillBytes, 0.01, leastFill},
		{fillBytes, 1000, 1},
	} {
		f.add(c.planned, c.filled*c.planned)
		if math.Abs(f.part()-c.want) > 0.01 {
			t.Errorf("after step %d the part is %.2f, not %.2f", i, f.part(), c.want)
		}
	}
}

func TestCallsLeaveSoonerOnceRepliesHaveProvedShort(t *testing.T) {
	t.Parallel()
	portSeconds := func(f fill) float64 {
		w := newWorld(Config{NoUpkeep: true})
		w.port, w.otherFill = Port{Packets: 1e6, Bytes: 1e6}, f
		for range 8 {
			w.add(200*time.Millisecond, 2000, "west", 2000)
		}
		w.await(t, &Question{K: 100})
		if w.otherFill == f || w.familiarFill != (fill{}) {
			t.Error("the question's replies have taught nothing, or the wrong kind")
		}
		return w.Usage().PortSeconds
	}
	if believed, learned := portSeconds(fill{}), portSeconds(fill{unused: 0.9}); learned > 0.9*believed {
		t.Errorf("the calls take %.4f s of the port, and %.4f by their estimates", learned, believed)
	}
}
