package link

import (
	"context"
	"testing"
	"time"
)

// follow reads a call's first message, and returns how long that took and the most of each kind of evidence meanwhile.
func follow(t *testing.T, c *Conn, call *Call) (took time.Duration, most Progress) {
	t.Helper()
	for start := time.Now(); ; {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := call.Next(ctx)
		timedOut := ctx.Err() != nil
		cancel()
		if err == nil {
			return time.Since(start), most
		}
		if s := c.Stats(); !timedOut || s.Silent || time.Since(start) > 5*time.Minute {
			t.Fatalf("after %v the call has %v, and the link %+v", time.Since(start), err, s)
		}
		p := call.Progress()
		most = Progress{Silence: max(most.Silence, p.Silence), Work: max(most.Work, p.Work)}
	}
}

func TestWorkIsToldFromAWaitForTheShare(t *testing.T) {
	t.Parallel()
	for _, paged := range []bool{false, true} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			// The reply is more than the bucket holds, so it also waits for the share.
			c := bed.connect(func(ctx context.Context, request []byte, send func([]byte) error) error {
				time.Sleep(5 * time.Second)
				return supply(ctx, request, send)
			})
			took, most := follow(t, c, c.Call(t.Context(), Request{Body: order(80, 1, 200e3), Paged: paged}))
			if took < 20*time.Second || most.Silence > 800*time.Millisecond || most.Work < 4500*time.Millisecond || most.Work > 5100*time.Millisecond {
				t.Errorf("paged %v: 5 s of work and a long reply took %v, and showed %+v", paged, took, most)
			}
		})
	}
}

func TestAWaitForTheShareIsNeitherSilenceNorWork(t *testing.T) {
	t.Parallel()
	for way, long := range map[string][]byte{"down": order(50e3, 1, 10), "up": order(10, 1, 50e3)} {
		for _, priority := range []Priority{Urgent, Ordinary, Background} {
			simulate(t, slowest, func(t *testing.T, bed *testbed) {
				c := bed.connect(supply)
				c.Call(t.Context(), Request{Body: long})
				c.Call(t.Context(), Request{Body: long})
				took, most := follow(t, c, c.Call(t.Context(), Request{Body: long, Priority: priority}))
				if took < 10*time.Second || most.Silence > time.Second || most.Work > 0 {
					t.Errorf("%s, priority %d: the call took %v, and showed %+v", way, priority, took, most)
				}
			})
		}
	}
}

func TestAWaitBehindManyShortCallsIsNeitherSilenceNorWork(t *testing.T) {
	t.Parallel()
	for way, request := range map[string][]byte{"down": order(3500, 1, 8), "up": order(8, 1, 3500)} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			var last *Call
			for range 60 {
				last = c.Call(t.Context(), Request{Body: request})
			}
			if took, most := follow(t, c, last); took < 9*time.Second || most.Silence > time.Second || most.Work > 0 {
				t.Errorf("%s: the call took %v, and showed %+v", way, took, most)
			}
		})
	}
}

func TestASlowLinkDoesNotPassForWork(t *testing.T) {
	t.Parallel()
	for way, request := range map[string][]byte{"down": order(3500, 1, 8), "up": order(8, 1, 3500)} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			bed.set(shape{kbps: 8, delay: 300 * time.Millisecond})
			call := c.Call(t.Context(), Request{Body: request})
			time.Sleep(3 * time.Second)
			if p := call.Progress(); len(call.inbox) > 0 || p.Work > 0 {
				t.Errorf("a slow way %s held nothing up, or shows %+v", way, p)
			}
		})
	}
}

func TestAQueueOfOurOwnMakingIsNotSilence(t *testing.T) {
	t.Parallel()
	bloated := slowest
	bloated.queue = 10 * time.Second
	for name, connect := range map[string]func(*testbed) *Conn{
		"a wrong roster": func(bed *testbed) *Conn {
			bed.set(bloated)
			l := bed.listen(1)
			bed.dial(1, func() Handler { return serveFunc(supply) })
			return bed.accept(l)
		},
		"a link that slows": func(bed *testbed) *Conn {
			defer bed.set(bloated)
			return bed.connect(supply)
		},
	} {
		for _, long := range [][]byte{order(80, 1, 100e3), order(100e3, 1, 80)} {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				c := connect(bed)
				c.Call(t.Context(), Request{Body: long, Priority: Background})
				time.Sleep(time.Second)
				if took, most := follow(t, c, c.Call(t.Context(), familiar())); took < 2*time.Second || most.Silence > time.Second {
					t.Errorf("%s, %d bytes: the call took %v, and showed %+v", name, len(long), took, most)
				}
			})
		}
	}
}

func TestACutEitherWayIsSilenceOfEveryCall(t *testing.T) {
	t.Parallel()
	for way := range 2 {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			calls := []*Call{c.Call(t.Context(), Request{Body: order(80, 1, 500e3)}), c.Call(t.Context(), Request{Body: order(500e3, 1, 80)})}
			time.Sleep(2 * time.Second)
			[]*line{&bed.up, &bed.down}[way].set(slowest.losing(1))
			calls = append(calls, c.Call(t.Context(), familiar()), c.Call(t.Context(), Request{Body: order(5000, 1, 80), Priority: Background}))
			time.Sleep(6 * time.Second)
			for i, call := range calls {
				if p := call.Progress(); p.Silence < 3*time.Second || p.Silence > 6*time.Second {
					t.Errorf("6 s after a cut of way %d, call %d shows %+v", way, i, p)
				}
			}
		})
	}
}

// The branch is still heard, and says that nothing has come, so the request is sent again and again.
func TestRepairsDoNotEndTheSilenceOfABranchThatCannotHear(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c := bed.connect(func(ctx context.Context, request []byte, send func([]byte) error) error {
			<-ctx.Done()
			return nil
		})
		c.Call(t.Context(), familiar())
		time.Sleep(2 * time.Second)
		bed.down.set(slowest.losing(1))
		call := c.Call(t.Context(), familiar())
		time.Sleep(8 * time.Second)
		if p := call.Progress(); p.Silence < 7*time.Second {
			t.Errorf("8 s after the cut, the call shows %+v", p)
		}
	})
}

func TestAPageThatWaitsForItsCallerIsNotSilence(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		call := bed.connect(supply).Call(t.Context(), Request{Body: order(80, 100, 16e3), Paged: true})
		time.Sleep(time.Minute)
		if call.Progress() != (Progress{}) {
			t.Errorf("the call shows %+v", call.Progress())
		}
	})
}
