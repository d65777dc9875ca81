package link

import (
	"testing"
	"time"
)

type knocking struct {
	serveFunc
	knocks chan func()
}

func (k knocking) SetKnock(knock func()) { k.knocks <- knock }

func (bed *testbed) connectKnocker() (c *Conn, knock func()) {
	l, k := bed.listen(1), knocking{supply, make(chan func(), 100)}
	bed.dial(1, func() Handler { return k })
	c = bed.accept(l)
	time.Sleep(30 * time.Second)
	return c, <-k.knocks
}

// A branch knocks for each new producer, and for each batch that it refuses while it is behind.
func TestKnocksKeepToTheShare(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c, knock := bed.connectKnocker()
		start := time.Now()
		c.Call(t.Context(), Request{Body: order(400e3, 1, 400e3), Priority: Ordinary})
		for time.Since(start) < 2*time.Minute {
			knock()
			time.Sleep(4 * time.Millisecond)
		}
		if used := float64(max(bed.up.busiest(start, shareWindow), bed.down.busiest(start, shareWindow))) / (128 * bytesPerKbit * shareWindow.Seconds()); used > DefaultShare {
			t.Errorf("%.1f%% of a way was used in 20 s", 100*used)
		}
	})
}

func TestTheLastKnockIsHeardOnALossyLink(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c, knock := bed.connectKnocker()
		bed.set(slowest.losing(0.2))
		for i := range 100 {
			knock()
			select {
			case <-c.Knocks():
			case <-time.After(10 * time.Second):
				t.Fatalf("knock %d was not heard", i)
			}
		}
	})
}
