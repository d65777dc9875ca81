package link

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

// mostSilence is what the scheduler allows on these links: two round trips and 1.5 s.
const mostSilence = 2100 * time.Millisecond

// longestSilence has two coordinators call a branch of 512 Kb/s, whose way up is far slower and has a queue of 5 s.
// It returns the longest silence of any call.
func longestSilence(t *testing.T, upKbps, reply int, lasting time.Duration) (longest time.Duration) {
	simulate(t, shape{kbps: 512, delay: 150 * time.Millisecond}, func(t *testing.T, bed *testbed) {
		bed.up.set(shape{kbps: upKbps, delay: 150 * time.Millisecond, queue: 5 * time.Second})
		listeners := []*Listener{bed.listen(1), bed.listen(2)}
		bed.dial(2, func() Handler { return serveFunc(supply) })
		ctx, cancel := context.WithTimeout(t.Context(), lasting)
		defer cancel()
		var calling sync.WaitGroup
		defer calling.Wait()
		var mu sync.Mutex
		for _, l := range listeners {
			calling.Go(func() {
				for c := must(l.Accept(ctx)); ctx.Err() == nil; time.Sleep(time.Second) {
					ended := make(chan error, 1)
					call := c.Call(ctx, Request{Body: order(80, 1, reply), Deliver: func(_ []byte, err error) { ended <- err }})
					for ; len(ended) == 0 && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						mu.Lock()
						longest = max(longest, call.Progress().Silence)
						mu.Unlock()
					}
				}
			})
		}
	})
	return longest
}

// One coordinator sees the test or the reply that fills the queue. The other must not take the wait for silence.
func TestAFullWayUpIsSilenceToNeitherCoordinator(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ upKbps, reply int }{{48, 50}, {64, 50}, {64, 30_000}, {48, 30_000}, {40, 30_000}} {
		t.Run(fmt.Sprintf("%d Kb/s, replies of %d bytes", test.upKbps, test.reply), func(t *testing.T) {
			if silence := longestSilence(t, test.upKbps, test.reply, 2*time.Minute); silence > mostSilence {
				t.Errorf("a healthy call was silent for %v", silence)
			}
		})
	}
}

// Two handshakes are over 2 s of this link.
func TestHandshakesThatFillTheWayUpAreNotSilence(t *testing.T) {
	if silence := longestSilence(t, 32, 50, 15*time.Second); silence > mostSilence {
		t.Errorf("a healthy call was silent for %v", silence)
	}
}

// The test alone fills the queue, and the reply then overflows it.
func TestAWayUpOfAFifthOfTheSlowestIsNotSilence(t *testing.T) {
	t.Parallel()
	for _, reply := range []int{3000, 30_000} {
		if silence := longestSilence(t, 24, reply, time.Minute); silence > mostSilence {
			t.Errorf("with replies of %d bytes, a healthy call was silent for %v", reply, silence)
		}
	}
}

// Only one packet in several gets into the full queue.
func TestAWayUpThatOverflowsIsNotSilence(t *testing.T) {
	if silence := longestSilence(t, 36, 30_000, time.Minute); silence > mostSilence {
		t.Errorf("a healthy call was silent for %v", silence)
	}
}
