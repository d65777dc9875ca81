package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func noise(seed uint64, size int) []byte {
	b := make([]byte, size)
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	rand.NewChaCha8(key).Read(b)
	return b
}

func echo(_ context.Context, request []byte, send func([]byte) error) error { return send(request) }

// order returns a request of some size that makes supply send pages of a size.
func order(size, pages, pageSize int) []byte {
	b := make([]byte, max(size, 8))
	binary.BigEndian.PutUint32(b, uint32(pages))
	binary.BigEndian.PutUint32(b[4:], uint32(pageSize))
	return b
}

func supply(_ context.Context, request []byte, send func([]byte) error) error {
	for page := range binary.BigEndian.Uint32(request) {
		if err := send(noise(uint64(page), int(binary.BigEndian.Uint32(request[4:])))); err != nil {
			return err
		}
	}
	return nil
}

// fetch makes a call to supply, checks the reply and returns how long it took.
func fetch(t *testing.T, c *Conn, request Request) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	start, call := time.Now(), c.Call(ctx, request)
	for page := range binary.BigEndian.Uint32(request.Body) {
		got, err := call.Next(ctx)
		if want := noise(uint64(page), int(binary.BigEndian.Uint32(request.Body[4:]))); err != nil || !bytes.Equal(got, want) {
			t.Errorf("page %d: got %d bytes and error %v, want these %d bytes", page, len(got), err, len(want))
			return 0
		}
	}
	if _, err := call.Next(ctx); err != io.EOF {
		t.Errorf("after the last page: got %v, want EOF", err)
	}
	return time.Since(start)
}

func familiar() Request { return Request{Body: order(80, 1, 500)} }

func TestMessagesOfEverySize(t *testing.T) {
	t.Parallel()
	simulate(t, lan.losing(0.01), func(t *testing.T, bed *testbed) {
		c := bed.connect(echo)
		for _, size := range []int{0, 1, 128, 257, maxShard, maxShard + 1, 64 * maxShard, 64*maxShard + 1, 2 << 20, MaxMessage} {
			body := noise(1, size)
			call := c.Call(t.Context(), Request{Body: body})
			if got, err := call.Next(t.Context()); err != nil || !bytes.Equal(got, body) {
				t.Errorf("an echo of %d bytes gave %d and error %v", size, len(got), err)
			}
			if p := call.Progress(); p != (Progress{Timing: p.Timing}) {
				t.Errorf("after an echo of %d bytes, progress is %+v", size, p)
			}
		}
		if _, err := c.Call(t.Context(), Request{Body: make([]byte, MaxMessage+1)}).Next(t.Context()); err == nil {
			t.Error("an oversized request was taken")
		}
	})
}

func TestServeRunsAtMostOnceOnAHostileLink(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		var runs [600]atomic.Int32
		c := bed.connect(func(ctx context.Context, request []byte, send func([]byte) error) error {
			n := binary.BigEndian.Uint16(request)
			runs[n].Add(1)
			time.Sleep(time.Duration(n%7) * 100 * time.Millisecond)
			return send(request)
		})
		bed.set(shape{kbps: 2000, delay: 100 * time.Millisecond, loss: 0.25, twice: 0.2, jitter: 700 * time.Millisecond})
		random := rand.New(rand.NewPCG(3, 3))
		var wg sync.WaitGroup
		for n := range runs {
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			body := append(binary.BigEndian.AppendUint16(nil, uint16(n)), noise(uint64(n), random.IntN(1<<random.IntN(13)))...)
			patience, impatient := time.Hour, n%4 == 0
			if impatient {
				patience = time.Duration(random.IntN(1500)) * time.Millisecond
			}
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				got, err := c.Call(ctx, Request{Body: body, Paged: n%5 == 0}).Next(t.Context())
				if (err != nil || !bytes.Equal(got, body)) && !(impatient && errors.Is(err, context.DeadlineExceeded)) {
					t.Errorf("call %d: got %d bytes and error %v, want these %d bytes", n, len(got), err, len(body))
				}
			})
		}
		wg.Wait()
		time.Sleep(time.Minute)
		for n := range runs {
			if got := runs[n].Load(); got > 1 {
				t.Errorf("call %d was served %d times", n, got)
			}
		}
	})
}

func TestLossCostsNoRoundTrip(t *testing.T) {
	t.Parallel()
	simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for range 500 {
			if took := fetch(t, c, familiar()); took > 800*time.Millisecond {
				t.Errorf("a small call took %v", took)
			}
			time.Sleep(3 * time.Second)
		}
	})
	// A loss-based congestion window would by now have shrunk to a few packets.
	simulate(t, fastest.losing(0.01), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for range 20 {
			time.Sleep(2 * time.Minute)
			s := c.Stats()
			expected := s.RTT + time.Duration((10e3/s.Down+150e3/s.Up)*float64(time.Second))
			if took := fetch(t, c, Request{Body: order(10e3, 1, 150e3)}); took > 1450*time.Millisecond || (took-expected).Abs() > 150*time.Millisecond {
				t.Errorf("a large call took %v, and its stats promised %v", took, expected)
			}
		}
	})
}

func TestDeliverGetsTheOutcomeOnce(t *testing.T) {
	t.Parallel()
	simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
		c := bed.connect(echo)
		for _, end := range []string{"reply", "cancel", "close", "closed"} {
			outcomes := make(chan error, 2)
			call := c.Call(context.Background(), Request{Body: []byte(end), Deliver: func(reply []byte, err error) {
				if (string(reply) == end) != (err == nil) {
					t.Errorf("%s: got %q and error %v", end, reply, err)
				}
				outcomes <- err
			}})
			switch end {
			case "cancel":
				call.Cancel()
			case "close":
				c.Close("enough")
			}
			time.Sleep(5 * time.Second)
			call.Cancel()
			call.Resume()
			time.Sleep(time.Second)
			if len(outcomes) != 1 || (<-outcomes == nil) != (end == "reply") {
				t.Errorf("%s: Deliver did not run just once, with the right outcome", end)
			}
		}
	})
}

func TestNothingFollowsAPageUntilResume(t *testing.T) {
	t.Parallel()
	simulate(t, fastest.losing(0.05), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for _, want := range []error{io.EOF, context.Canceled} {
			inbox := make(chan delivery, 10)
			call := c.Call(context.Background(), Request{Body: order(8, 5, 50e3), Paged: true, Deliver: func(page []byte, err error) { inbox <- delivery{page, err} }})
			for page := uint64(0); ; page++ {
				time.Sleep(10 * time.Second)
				if len(inbox) != 1 {
					t.Fatalf("after %d pages there are %d deliveries", page, len(inbox))
				}
				d := <-inbox
				if last := page == 5 || page == 2 && want != io.EOF; last && d.err == want {
					break
				} else if last || !bytes.Equal(d.message, noise(page, 50e3)) {
					t.Fatalf("page %d has %d bytes and error %v", page, len(d.message), d.err)
				}
				if page == 1 && want != io.EOF {
					call.Cancel()
				}
				if len(inbox) > 0 {
					t.Fatal("an error came before Resume")
				}
				call.Resume()
			}
			call.Resume()
			if len(inbox) > 0 {
				t.Error("something came after the end")
			}
		}
	})
}

func TestALostGrantIsSentAgain(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		call := c.Call(t.Context(), Request{Body: order(8, 100, 10e3), Paged: true})
		time.Sleep(10 * time.Second)
		bed.down.set(fastest.losing(1))
		for {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := call.Next(ctx)
			cancel()
			if err != nil {
				break
			}
		}
		bed.down.set(fastest)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := call.Next(ctx); err != nil {
			t.Errorf("the reply did not go on: %v", err)
		}
	})
}

func TestRepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		request, reply int
		down           bool
		from, until    time.Duration // of the outage, after the call
		within         time.Duration
	}{
		"a whole small request": {80, 500, true, 0, 200 * time.Millisecond, 1500 * time.Millisecond},
		"a whole small reply":   {80, 500, false, 0, 600 * time.Millisecond, 1500 * time.Millisecond},
		"a whole large request": {20e3, 500, true, 0, 200 * time.Millisecond, 2300 * time.Millisecond},
		"part of a request":     {100e3, 500, true, 100 * time.Millisecond, 300 * time.Millisecond, 2100 * time.Millisecond},
		"the end of a reply":    {80, 100e3, false, 500 * time.Millisecond, 800 * time.Millisecond, 2100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				c, l := bed.connect(supply), &bed.up
				if test.down {
					l = &bed.down
				}
				start, outage := time.Now(), fastest
				outage.drop = func(int) bool { return time.Since(start) >= test.from && time.Since(start) < test.until }
				l.set(outage)
				if took := fetch(t, c, Request{Body: order(test.request, 1, test.reply)}); took < 1200*time.Millisecond || took > test.within {
					t.Errorf("the call took %v, want a repair within %v", took, test.within)
				}
			})
		})
	}
}

func TestCancellingReachesTheHandler(t *testing.T) {
	t.Parallel()
	for _, paged := range []bool{false, true} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			stopped := make(chan struct{})
			c := bed.connect(func(ctx context.Context, _ []byte, send func([]byte) error) error {
				defer close(stopped)
				for paged && send(make([]byte, 5000)) == nil {
				}
				<-ctx.Done()
				return ctx.Err()
			})
			ctx, cancel := context.WithCancel(t.Context())
			call := c.Call(ctx, Request{Paged: paged})
			time.Sleep(3 * time.Second)
			cancel()
			select {
			case <-stopped:
			case <-time.After(400 * time.Millisecond):
				t.Errorf("paged %v: the handler is still running", paged)
			}
			var err error
			for err == nil {
				_, err = call.Next(t.Context())
			}
			if !errors.Is(err, context.Canceled) {
				t.Errorf("paged %v: the call ended with %v", paged, err)
			}
		})
	}
}

func TestFailuresReachTheCaller(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		c := bed.connect(func(_ context.Context, request []byte, send func([]byte) error) error {
			switch string(request) {
			case "mute":
				return nil
			case "huge":
				_ = send(make([]byte, MaxMessage+1))
				return nil
			case "late":
				_ = send(nil)
			}
			return errors.New("disk on fire\x1b[2J")
		})
		for _, test := range []struct {
			request string
			paged   bool
			pages   int
			want    string
		}{
			{"early", false, 0, `disk on fire\x1b`}, {"early", true, 0, "disk on fire"},
			{"late", false, 1, "EOF"}, {"late", true, 1, "disk on fire"},
			{"mute", false, 0, "no reply"}, {"mute", true, 0, "EOF"},
			{"huge", false, 0, "no reply"}, {"huge", true, 0, "at most"},
		} {
			call, pages := c.Call(t.Context(), Request{Body: []byte(test.request), Paged: test.paged}), 0
			_, err := call.Next(t.Context())
			for ; err == nil; pages++ {
				_, err = call.Next(t.Context())
			}
			if pages != test.pages || !strings.Contains(err.Error(), test.want) {
				t.Errorf("%+v: got %d pages and %v", test, pages, err)
			}
		}
	})
}

func TestAnUnreadPagedCallHoldsUpOnlyItself(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var sent atomic.Int64
		c := bed.connect(func(ctx context.Context, request []byte, send func([]byte) error) error {
			return supply(ctx, request, func(page []byte) error { sent.Add(int64(len(page))); return send(page) })
		})
		c.Call(t.Context(), Request{Body: order(8, 1000, 16<<10), Paged: true})
		time.Sleep(time.Minute)
		if n := sent.Load(); n > 384<<10 {
			t.Errorf("%d bytes were sent to a caller that reads nothing", n)
		}
		var wg sync.WaitGroup
		for range 100 {
			wg.Go(func() { fetch(t, c, Request{Body: order(8, 3, 2000), Paged: true}) })
		}
		wg.Wait()
	})
}

func TestTheBranchForgetsFinishedCalls(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for range 8 * MaxCalls {
			if took := fetch(t, c, familiar()); took > 100*time.Millisecond {
				t.Fatalf("a call took %v, as if the branch had no room for it", took)
			}
		}
	})
}

func TestTooManyCalls(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		c := bed.connect(func(ctx context.Context, _ []byte, _ func([]byte) error) error { <-ctx.Done(); return nil })
		for range MaxCalls {
			c.Call(t.Context(), Request{})
		}
		time.Sleep(10 * time.Second)
		if _, err := c.Call(t.Context(), Request{}).Next(t.Context()); err == nil || c.Err() != nil {
			t.Errorf("one call too many gave %v, and the connection %v", err, c.Err())
		}
	})
}

func TestWhatASmallCallCosts(t *testing.T) {
	t.Parallel()
	simulate(t, shape{kbps: 512, delay: 100 * time.Millisecond}, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for priority, want := range map[Priority]int64{Urgent: 4, Background: 2} {
			before := bed.up.flow().Packets + bed.down.flow().Packets
			for range 100 {
				fetch(t, c, Request{Body: order(80, 1, 500), Priority: priority})
				time.Sleep(300 * time.Millisecond)
			}
			if got := (bed.up.flow().Packets + bed.down.flow().Packets - before) / 100; got != want {
				t.Errorf("a call of priority %d takes %d packets, want %d", priority, got, want)
			}
		}
	})
}
