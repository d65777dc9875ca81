package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/pki"
)

// crashLoop returns the most of either way that was used in a window, handshakes included. The branch is killed after each life, while questions fill its link.
// The first process lives longer, by healthy.
func crashLoop(t *testing.T, coordinators int, healthy, life time.Duration, body []byte) float64 {
	return crashLoopUnder(t, slowest.kbps, coordinators, healthy, life, body)
}

// crashLoopUnder is crashLoop with some Kb/s in the roster.
func crashLoopUnder(t *testing.T, roster, coordinators int, healthy, life time.Duration, body []byte) float64 {
	used, _ := crashes(t, roster, coordinators, healthy+life, life, healthy+45*time.Second, body)
	return used
}

// crashes kills the first process after one time, and later ones after another, until all have lasted so long. It also returns how long the last took to connect.
func crashes(t *testing.T, roster, coordinators int, first, life, lasting time.Duration, body []byte) (used float64, back time.Duration) {
	var started, connected atomic.Int64
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		bed.setNominal(roster)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		config := DialConfig{Identity: must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))), NewHandler: func() Handler { return serveFunc(supply) }}
		config.TrafficFile = filepath.Join(t.TempDir(), "traffic")
		for port := range coordinators {
			l := bed.listen(port + 1)
			config.Coordinators = append(config.Coordinators, l.Addr().String())
			running.Go(func() {
				for c, err := l.Accept(ctx); err == nil; c, err = l.Accept(ctx) {
					connected.Store(time.Now().UnixNano())
					for range 8 {
						running.Go(func() {
							for ctx.Err() == nil && c.Err() == nil {
								_, _ = c.Call(ctx, Request{Body: body, Priority: Urgent}).Next(ctx)
							}
						})
					}
				}
			})
		}
		var port atomic.Int32
		start := time.Now()
		for next := first; time.Since(start) < lasting; next = life {
			started.Store(time.Now().UnixNano())
			process, kill := context.WithCancel(ctx)
			running.Go(func() {
				must(0, dial(process, func() (net.PacketConn, error) { return bed.open(branchPort+int(port.Add(1)), &bed.up), nil }, config))
			})
			time.Sleep(next)
			bed.mu.Lock()
			for port := range bed.sockets {
				if port > branchPort {
					delete(bed.sockets, port)
				}
			}
			bed.mu.Unlock()
			kill()
		}
		used = float64(max(bed.up.busiest(start, shareWindow), bed.down.busiest(start, shareWindow))) / (128 * bytesPerKbit * shareWindow.Seconds())
	})
	return used, time.Duration(connected.Load() - started.Load())
}

// A new process must dial before anyone can tell it what its link has carried.
func TestTheHandshakesOfACrashLoopKeepToTheShare(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		coordinators int
		life         time.Duration
	}{{1, 3 * time.Second}, {2, 8 * time.Second}, {3, 21 * time.Second}, {1, time.Second}, {3, 5 * time.Second}, {1, 300 * time.Millisecond}, {2, 3 * time.Second}, {5, 8 * time.Second}} {
		t.Run(fmt.Sprintf("%d coordinators, every %v", test.coordinators, test.life), func(t *testing.T) {
			if used := crashLoop(t, test.coordinators, 0, test.life, order(80, 1, 3000)); used > DefaultShare {
				t.Errorf("%.1f%% of a way was used in 20 s", 100*used)
			}
		})
	}
}

// No process lives to correct the roster's rate.
func TestACrashLoopKeepsToTheShareOfALinkThatTheRosterOverrates(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		roster, coordinators int
		life                 time.Duration
	}{{512, 2, 2500 * time.Millisecond}, {512, 3, 3 * time.Second}, {512, 3, 5 * time.Second}, {2000, 2, 3 * time.Second}} {
		if used := crashLoopUnder(t, test.roster, test.coordinators, 0, test.life, order(80, 1, 3000)); used > DefaultShare {
			t.Errorf("%d Kb/s in the roster, %d coordinators, every %v: %.1f%% of a way was used in 20 s", test.roster, test.coordinators, test.life, 100*used)
		}
	}
}

// The link is full when the crashes begin.
func TestTheFirstCrashesKeepToTheShare(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	replies, requests := order(80, 1, 3000), order(3000, 1, 80)
	for name, test := range map[string]struct {
		coordinators int
		life         time.Duration
		body         []byte
	}{
		"three coordinators, every 5 s":    {3, 5 * time.Second, replies},
		"three coordinators, every 21 s":   {3, 21 * time.Second, replies},
		"requests fill the way down":       {2, time.Second, requests},
		"requests from one coordinator":    {1, 300 * time.Millisecond, requests},
		"requests from three coordinators": {3, 5 * time.Second, requests},
		"requests from five coordinators":  {5, 21 * time.Second, requests},
		"replies to five coordinators":     {5, 8 * time.Second, replies},
	} {
		t.Run(name, func(t *testing.T) {
			for _, healthy := range []time.Duration{10, 17, 25, 33, 41, 50} {
				if used := crashLoop(t, test.coordinators, healthy*time.Second, test.life, test.body); used > DefaultShare {
					t.Errorf("after %d s, %.1f%% of a way was used in 20 s", healthy, 100*used)
				}
			}
		})
	}
}

// Five handshakes fill the link, so beats and reports are late, and each connection is busy before it knows its part. Nothing crashes.
func TestAFirstStartWithFiveCoordinatorsKeepsToTheShare(t *testing.T) {
	t.Parallel()
	for name, body := range map[string][]byte{"replies": order(80, 1, 3000), "requests": order(3000, 1, 80)} {
		for range 8 {
			if used := crashLoop(t, 5, 0, 45*time.Second, body); used > DefaultShare {
				t.Errorf("%s took %.1f%% of a way in 20 s", name, 100*used)
			}
		}
	}
}

// An ordinary restart waits for nothing, and no file can cost more than a window.
func TestWhatTheTrafficFileCosts(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l, path := bed.listen(1), filepath.Join(t.TempDir(), "traffic")
		config := DialConfig{
			Identity: must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), Coordinators: []string{"127.0.0.1:1"},
			NewHandler: func() Handler { return serveFunc(supply) }, TrafficFile: path,
		}
		live := func(what string, within time.Duration) {
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			start := time.Now()
			running.Go(func() { must(0, dial(ctx, fixed(bed.open(branchPort, &bed.up)), config)) })
			c := bed.accept(l)
			if took := time.Since(start); took > within {
				t.Errorf("with %s, the branch connected after %v", what, took)
			}
			fetch(t, c, familiar())
		}
		dated := func(at time.Time) []byte {
			return append(binary.BigEndian.AppendUint64(nil, uint64(at.UnixNano())), bytes.Repeat([]byte{0xff}, 1000)...)
		}
		live("no file", 2*time.Second)
		live("the file of a short life", 2*time.Second)
		must(0, os.WriteFile(path, []byte("torn"), 0o600))
		live("a torn file", 2*time.Second)
		must(0, os.WriteFile(path, dated(time.Now().Add(time.Hour)), 0o600))
		live("a file of the future", 2*time.Second)
		must(0, os.WriteFile(path, dated(time.Now()), 0o600))
		live("a file of nonsense", shareWindow+3*time.Second)
		config.TrafficFile = t.TempDir()
		live("a file that cannot be opened", 2*time.Second)
	})
}

// Questions have filled the link, one way or the other, when the branch is killed and started again.
func TestARestartOnAFullLinkIsBackSoon(t *testing.T) {
	t.Parallel()
	for _, body := range [][]byte{order(80, 1, 3000), order(3000, 1, 80), order(80, 1, 30e3), order(30e3, 1, 80)} {
		for healthy := 25 * time.Second; healthy < 45*time.Second; healthy += 3 * time.Second {
			used, back := crashes(t, slowest.kbps, 1, healthy, 45*time.Second, healthy+time.Second, body)
			if used > DefaultShare || back < 0 || back > 3*time.Second {
				t.Errorf("after %v, the branch was back in %v, and %.1f%% of a way was used in 20 s", healthy, back, 100*used)
			}
		}
	}
}

// The first test of a fast link is several allowances of the slowest, which is all that a new process may assume.
func TestARestartJustAfterTheFirstTestWaitsForNothing(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		listeners := []*Listener{bed.listen(1), bed.listen(2)}
		config := DialConfig{
			Identity: must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), Coordinators: []string{"127.0.0.1:1", "127.0.0.1:2"},
			NewHandler: func() Handler { return serveFunc(supply) }, TrafficFile: filepath.Join(t.TempDir(), "traffic"),
		}
		var port atomic.Int32
		for life := range 3 {
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			start := time.Now()
			running.Go(func() {
				must(0, dial(ctx, func() (net.PacketConn, error) { return bed.open(branchPort+int(port.Add(1)), &bed.up), nil }, config))
			})
			for _, l := range listeners {
				bed.accept(l)
			}
			if took := time.Since(start); took > 3*time.Second {
				t.Errorf("process %d connected after %v", life, took)
			}
			time.Sleep(4 * time.Second)
			stop()
			running.Wait()
		}
	})
}
