package link

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
)

func TestTheShareHoldsOverAnyWindow(t *testing.T) {
	t.Parallel()
	for _, coordinators := range []int{1, 2} {
		simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
			var wg sync.WaitGroup
			conns := bed.connectAll(coordinators, supply)
			start := time.Now()
			for _, c := range conns {
				wg.Go(func() { fetch(t, c, Request{Body: order(8, 20, 16<<10), Paged: true}) })
				wg.Go(func() { fetch(t, c, Request{Body: order(300e3, 1, 100e3)}) })
				wg.Go(func() {
					for range 30 {
						time.Sleep(3 * time.Second)
						began, limit := time.Now(), 1200*time.Millisecond
						took := fetch(t, c, familiar())
						if bed.up.lostTwice(began, 500) {
							limit += 800 * time.Millisecond // a reply that is lost with its copy takes a repair
						}
						if took > limit {
							t.Errorf("a small call took %v beside large ones", took)
						}
					}
				})
			}
			wg.Wait()
			for way, l := range map[string]*line{"up": &bed.up, "down": &bed.down} {
				used := float64(l.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds())
				t.Logf("%d coordinators took at most %.1f%% of the way %s", coordinators, 100*used, way)
				if used > 0.5 || used < 0.35/float64(coordinators) {
					t.Error("want under half, but not far under")
				}
			}
		})
	}
}

func TestASmallReplyHasACopyBesideLargeOnes(t *testing.T) {
	t.Parallel()
	for _, coordinators := range []int{1, 2} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			var wg sync.WaitGroup
			var loseNext atomic.Bool
			conns, up := bed.connectAll(coordinators, supply), slowest
			up.drop = func(size int) bool { return size > 550 && size < 600 && loseNext.Swap(false) }
			bed.up.set(up)
			for _, c := range conns {
				wg.Go(func() { fetch(t, c, Request{Body: order(8, 20, 16<<10), Paged: true}) })
				wg.Go(func() { fetch(t, c, Request{Body: order(300e3, 1, 100e3)}) })
			}
			for range 30 {
				time.Sleep(3 * time.Second)
				loseNext.Store(true)
				if took := fetch(t, conns[0], familiar()); took > 1200*time.Millisecond || loseNext.Load() {
					t.Errorf("a small call took %v beside large ones; its reply lost a packet: %t", took, !loseNext.Load())
				}
			}
			wg.Wait()
		})
	}
}

// Each coordinator takes all that it can, from the moment that it can.
func TestTheShareHoldsAsCoordinatorsComeAndGo(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"joins", "stops", "dies", "restarts"} {
		for _, after := range []time.Duration{2 * time.Second, 9 * time.Second, 17 * time.Second} {
			simulate(t, slowest, func(t *testing.T, bed *testbed) {
				ctx, cancel := context.WithCancel(t.Context())
				var wg sync.WaitGroup
				saturate := func(c *Conn) {
					// The caller with short replies keeps the way down full while the others wait for the way up.
					for _, reply := range []int{30e3, 30e3, 10} {
						wg.Go(func() {
							for ctx.Err() == nil && c.Err() == nil {
								_, _ = c.Call(ctx, Request{Body: order(30e3, 1, reply), Priority: Ordinary}).Next(ctx)
							}
						})
					}
				}
				var open atomic.Bool
				open.Store(change != "joins")
				first := bed.listen(1)
				bed.admit = func(string, *x509.Certificate) (int, error) {
					if !open.Load() {
						return 0, errors.New("not yet")
					}
					return 128, nil
				}
				second := bed.listen(2)
				bed.dial(2, func() Handler { return serveFunc(supply) })
				steady := bed.accept(first)
				time.Sleep(40 * time.Second)
				start := time.Now()
				saturate(steady)
				if change != "joins" {
					saturate(bed.accept(second))
				}
				time.Sleep(after)
				open.Store(true)
				switch change {
				case "stops":
					second.Close()
				case "dies":
					bed.open(2, &bed.down)
				case "restarts":
					second = bed.listen(2)
				}
				if change == "joins" || change == "restarts" {
					saturate(bed.accept(second))
				}
				for range 20 {
					if took := fetch(t, steady, familiar()); took > 3*time.Second {
						t.Errorf("a second coordinator %s after %v: an urgent call took %v", change, after, took)
					}
					time.Sleep(4 * time.Second)
				}
				cancel()
				wg.Wait()
				for way, l := range map[string]*line{"up": &bed.up, "down": &bed.down} {
					if used := float64(l.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds()); used > 0.5 || used < 0.2 {
						t.Errorf("a second coordinator %s after %v: %.1f%% of the way %s was used", change, after, 100*used, way)
					}
				}
			})
		}
	}
}

func TestEachPriorityLeavesCreditForThoseAboveIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		hog, probe Request
		within     time.Duration
	}{
		{Request{Body: order(80, 1, 60e3), Priority: Background}, Request{Body: order(80, 1, 20e3), Priority: Ordinary}, 2300 * time.Millisecond},
		{Request{Body: order(80, 100, 16e3), Priority: Ordinary, Paged: true}, Request{Body: order(80, 1, 10e3), Priority: Ordinary}, 1600 * time.Millisecond},
		{Request{Body: order(3000, 1, 3000), Priority: Ordinary}, familiar(), 1100 * time.Millisecond},
	} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			ctx, cancel := context.WithCancel(t.Context())
			var wg sync.WaitGroup
			for range 8 {
				wg.Go(func() {
					for ctx.Err() == nil {
						for call, err := c.Call(ctx, test.hog), error(nil); err == nil; {
							_, err = call.Next(ctx)
						}
					}
				})
			}
			for range 8 {
				time.Sleep(23 * time.Second)
				if took := fetch(t, c, test.probe); took > test.within {
					t.Errorf("beside priority %d, priority %d took %v", test.hog.Priority, test.probe.Priority, took)
				}
			}
			cancel()
			wg.Wait()
		})
	}
}

func TestAQuestionMayBurstAtTheFullRate(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		before := c.Stats()
		size := int(0.9 * before.UpCredit)
		took := fetch(t, c, Request{Body: order(80, 1, size)})
		if rate := float64(size) / (took - before.RTT).Seconds(); size < 70e3 || rate < 0.95*before.Up {
			t.Errorf("%d bytes went at %.0f a second, with stats %+v", size, rate, before)
		}
		if after := c.Stats(); after.UpCredit > 0.15*before.UpCredit {
			t.Errorf("credit went from %.0f to %.0f", before.UpCredit, after.UpCredit)
		}
	})
}

func TestExemptPagesFillTheLinkButNotItsQueue(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{slowest, fastest, fastest.losing(0.001), fastest.losing(0.01)} {
		simulate(t, s, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			rate := float64(s.kbps) * bytesPerKbit
			pages := int(40 * rate / (16 << 10))
			took := fetch(t, c, Request{Body: order(8, pages, 16<<10), Paged: true, Priority: Exempt})
			used, queue := float64(pages*16<<10)/took.Seconds()/rate, bed.up.longestQueue()
			t.Logf("%d Kb/s, loss %v: pages took %.0f%% of the link, with a queue of up to %v", s.kbps, s.loss, 100*used, queue)
			if used < 0.75 || queue > 300*time.Millisecond {
				t.Error("want at least 75% and at most 300 ms")
			}
		})
	}
}

func TestUrgentGoesBeforeBackground(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		var wg sync.WaitGroup
		wg.Go(func() { fetch(t, c, Request{Body: order(8, 1, 30e3), Priority: Background}) })
		time.Sleep(100 * time.Millisecond)
		if took := fetch(t, c, Request{Body: order(8, 1, 40e3)}); took > 3800*time.Millisecond {
			t.Errorf("the urgent call took %v", took)
		}
		wg.Wait()
	})
}

// It may wait for one packet each way, which takes 80 ms, but for no queue in the link's router.
func TestASmallCallPassesLargeMessagesBothWays(t *testing.T) {
	t.Parallel()
	var worst time.Duration
	for after := time.Duration(0); after < 3*time.Second; after += 130 * time.Millisecond {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			var wg sync.WaitGroup
			wg.Go(func() { fetch(t, c, Request{Body: order(40e3, 1, 8), Priority: Ordinary}) })
			wg.Go(func() { fetch(t, c, Request{Body: order(8, 1, 40e3), Priority: Ordinary}) })
			time.Sleep(after)
			worst = max(worst, fetch(t, c, Request{Body: order(40, 1, 80)}))
			wg.Wait()
		})
	}
	t.Logf("the slowest took %v", worst)
	if worst > 850*time.Millisecond {
		t.Error("want at most 850 ms")
	}
}

func checkRates(t *testing.T, c *Conn, upKbps, downKbps int) {
	t.Helper()
	s := c.Stats()
	up, down := s.Up/bytesPerKbit/float64(upKbps), s.Down/bytesPerKbit/float64(downKbps)
	if min(up, down) < 0.7 || max(up, down) > 1 {
		t.Errorf("goodput is thought to be %.2f of the rate up and %.2f of the rate down", up, down)
	}
}

func TestWrongNominalRatesAreLearnedWithoutACall(t *testing.T) {
	t.Parallel()
	// The roster's rate is never exceeded, and the way down is taken to be no faster than the way up.
	for _, test := range []struct{ nominal, up, down, want int }{{128, 128, 128, 128}, {2000, 128, 128, 128}, {32, 2000, 2000, 32}, {512, 256, 1024, 256}, {2000, 1300, 3000, 1300}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			simulate(t, slowest, func(t *testing.T, bed *testbed) {
				bed.up.set(shape{kbps: test.up, delay: 300 * time.Millisecond})
				bed.down.set(shape{kbps: test.down, delay: 300 * time.Millisecond})
				bed.setNominal(test.nominal)
				checkRates(t, bed.connect(supply), test.want, test.want)
			})
		})
	}
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		if s := bed.connect(supply).Stats(); min(s.Up, s.Down) < 1e6 {
			t.Errorf("on a LAN the stats are %+v", s)
		}
	})
}

func TestASlowUplinkIsKnownSoonAndKeepsItsShare(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 512, 2000} {
		for _, wait := range []time.Duration{0, 4 * time.Second} {
			simulate(t, shape{kbps: kbps, delay: 300 * time.Millisecond}, func(t *testing.T, bed *testbed) {
				bed.up.set(shape{kbps: kbps / 4, delay: 300 * time.Millisecond})
				start, l := time.Now(), bed.listen(1)
				bed.dial(1, func() Handler { return serveFunc(supply) })
				c := bed.accept(l)
				time.Sleep(wait)
				if wait > 0 {
					checkRates(t, c, kbps/4, max(kbps/4, 128))
				}
				for range 40 {
					c.Call(t.Context(), Request{Body: order(3000, 1, 12*kbps)})
					time.Sleep(500 * time.Millisecond)
				}
				time.Sleep(time.Minute)
				if used := float64(bed.up.busiest(start, shareWindow)) / (float64(kbps/4) * bytesPerKbit * shareWindow.Seconds()); used > 0.5 {
					t.Errorf("%d Kb/s, asked after %v: %.1f%% of the way up was used", kbps, wait, 100*used)
				}
			})
		}
	}
}

// QUIC has timed a packet by the end of most handshakes, but not of all.
func TestTheFirstRoundTripIsNeverQUICsGuess(t *testing.T) {
	guessed := quic.ConnectionStats{MinRTT: 100 * time.Millisecond}
	timed := quic.ConnectionStats{MinRTT: 600 * time.Millisecond, MeanDeviation: 300 * time.Millisecond}
	if a, b := firstRTT(guessed, time.Second), firstRTT(timed, time.Second); a != time.Second || b != timed.MinRTT {
		t.Errorf("after a handshake of 1 s the round trip is %v if it was not timed, and %v if it was", a, b)
	}
}

// Far more is asked than the share allows, so that signs of life, needs and their answers abound.
func TestSignalsNeitherStarveCallsNorOverrunTheShare(t *testing.T) {
	t.Parallel()
	for _, upKbps := range []int{32, 128} {
		simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
			bed.up.set(shape{kbps: upKbps, delay: 100 * time.Millisecond, loss: 0.01})
			c, start := bed.connect(supply), time.Now()
			var wg sync.WaitGroup
			for range 200 {
				wg.Go(func() {
					if took := fetch(t, c, familiar()); took > 4*time.Minute {
						t.Errorf("%d Kb/s up: a call took %v", upKbps, took)
					}
				})
				time.Sleep(50 * time.Millisecond)
			}
			wg.Wait()
			for l, kbps := range map[*line]int{&bed.up: upKbps, &bed.down: slowest.kbps} {
				if used := float64(l.busiest(start, shareWindow)) / (float64(kbps) * bytesPerKbit * shareWindow.Seconds()); used > 0.5 {
					t.Errorf("%d Kb/s up: %.1f%% of a way of %d Kb/s was used", upKbps, 100*used, kbps)
				}
			}
		})
	}
}

func TestTheShareHoldsWhenALinkSlows(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 500, 700, 1000} {
		for _, after := range []time.Duration{0, 3 * time.Second, 15 * time.Second} {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				c := bed.connect(supply)
				c.Call(t.Context(), Request{Body: order(80, 1000, 16e3), Priority: Ordinary, Paged: true, Deliver: func([]byte, error) {}})
				for range 4 {
					c.Call(t.Context(), Request{Body: order(80, 1, 1e6), Priority: Ordinary})
				}
				time.Sleep(after)
				bed.set(shape{kbps: kbps, delay: fastest.delay})
				slowed := time.Now().Add(215 * time.Millisecond) // by when the link's queue holds nothing from before
				time.Sleep(time.Minute)
				if used := float64(bed.up.busiest(slowed, shareWindow)) / (float64(kbps) * bytesPerKbit * shareWindow.Seconds()); used > 0.5 {
					t.Errorf("down to %d Kb/s after %v: %.1f%% of the way up was used", kbps, after, 100*used)
				}
			})
		}
	}
}

func TestAChangeOfRateIsFollowed(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		bed.set(slowest)
		fetch(t, c, Request{Body: order(40e3, 1, 40e3)})
		time.Sleep(10 * time.Second)
		checkRates(t, c, 128, 128)
		bed.set(fastest)
		time.Sleep(30 * time.Second)
		checkRates(t, c, 2000, 2000)
	})
}

// The way down freezes, and then lets its acknowledgements through all at once.
func TestBunchedAcknowledgementsDoNotRaiseTheRate(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c, bunching := bed.connect(supply), slowest
		bunching.stall = time.Second
		bed.down.set(bunching)
		call := c.Call(t.Context(), Request{Body: order(80, 1, 500e3), Priority: Exempt})
		until(t, func() bool {
			if kbps, _ := c.Measured(); kbps > 128 {
				t.Fatalf("the way up is thought to have %v Kb/s", kbps)
			}
			return len(call.inbox) > 0
		})
	})
}

func TestABusyHostDoesNotSpoilTheRate(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c, busy := bed.connect(supply), slowest
		busy.stall = 300 * time.Millisecond
		bed.set(busy)
		for range 50 {
			time.Sleep(5 * time.Second)
			fetch(t, c, Request{Body: order(3000, 1, 6400)})
			if s := c.Stats(); min(s.Up, s.Down) < 128*bytesPerKbit/4 {
				t.Fatalf("the stats have become %+v", s)
			}
		}
	})
}

func TestAChangeOfRoundTripIsFollowed(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for _, rtt := range []time.Duration{600 * time.Millisecond, 2 * time.Second, 200 * time.Millisecond} {
			bed.set(shape{kbps: 128, delay: rtt / 2})
			time.Sleep(10 * time.Second)
			if s := c.Stats(); s.RTT < rtt || s.RTT > rtt+40*time.Millisecond || s.Silent {
				t.Errorf("with a round trip of %v the stats are %+v", rtt, s)
			}
		}
		checkRates(t, c, 128, 128)
	})
}

func TestIdleTraffic(t *testing.T) {
	simulate(t, slowest.losing(0.001), func(t *testing.T, bed *testbed) {
		bed.connectAll(2, supply)
		start := time.Now()
		time.Sleep(10 * time.Minute)
		for way, l := range map[string]*line{"up": &bed.up, "down": &bed.down} {
			rate := float64(l.busiest(start, time.Hour)) / time.Since(start).Seconds()
			t.Logf("two idle connections take %.0f bytes a second %s", rate, way)
			if rate > 90 {
				t.Error("want at most 90")
			}
		}
	})
}

func TestAnotherCoordinatorsRepliesDoNotLowerTheRate(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		var wg sync.WaitGroup
		for _, c := range bed.connectAll(2, supply) {
			wg.Go(func() {
				fetch(t, c, Request{Body: order(80, 1, 40e3)})
				if kbps, _ := c.Measured(); kbps < 128 {
					t.Errorf("a link of 128 Kb/s was measured at %.0f", kbps)
				}
			})
		}
		wg.Wait()
	})
}

// policed returns a fast line that a provider holds to some rate with a token bucket, and
// that drops what finds no tokens. What gets through is noted in passed.
func policed(kbps, bucket int, passed *line) shape {
	tokens, filledAt := float64(bucket), time.Now()
	return shape{kbps: 100_000, delay: 100 * time.Millisecond, drop: func(size int) bool {
		now := time.Now()
		tokens, filledAt = min(tokens+now.Sub(filledAt).Seconds()*float64(kbps)*bytesPerKbit, float64(bucket)), now
		if tokens < float64(size) {
			return true
		}
		tokens -= float64(size)
		passed.carry(size, func() {})
		return false
	}}
}

// The roster is right. A train fits the bucket, so it arrives at the speed of the wire.
func TestAPolicedLinkIsNotOverrated(t *testing.T) {
	t.Parallel()
	for _, link := range []struct{ kbps, bucket int }{{128, 16 << 10}, {512, 16 << 10}, {2000, 64 << 10}} {
		for _, paged := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d Kb/s, paged %v", link.kbps, paged), func(t *testing.T) {
				simulate(t, lan, func(t *testing.T, bed *testbed) {
					up, down := &line{random: rand.New(rand.NewPCG(1, 1))}, &line{random: rand.New(rand.NewPCG(1, 1))}
					bed.up.set(policed(link.kbps, link.bucket, up))
					bed.down.set(policed(link.kbps, link.bucket, down))
					bed.setNominal(link.kbps)
					c := bed.connect(supply)
					rate := float64(link.kbps) * bytesPerKbit
					if s := c.Stats(); max(s.Up, s.Down) > rate {
						t.Errorf("an idle link of %d Kb/s is thought to carry %.0f Kb/s up and %.0f down", link.kbps, s.Up/bytesPerKbit, s.Down/bytesPerKbit)
					}
					// Each reply is 2 s of the link, and one is asked for every 10 s.
					offered, delivered := bed.up.flow().Bytes, up.flow().Bytes
					var slowest time.Duration
					for range 12 {
						began := time.Now()
						ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
						if _, err := c.Call(ctx, Request{Body: order(80, 1, int(2*rate)), Priority: Ordinary, Paged: paged}).Next(ctx); err != nil {
							t.Errorf("a call failed: %v", err)
						}
						cancel()
						slowest = max(slowest, time.Since(began))
						time.Sleep(time.Until(began.Add(10 * time.Second)))
					}
					offered, delivered = bed.up.flow().Bytes-offered, up.flow().Bytes-delivered
					t.Logf("the slowest reply took %v; %d bytes were sent, and %d got through", slowest, offered, delivered)
					if slowest > 4*time.Second {
						t.Errorf("a reply of 2 s of the link took %v, and the policer dropped %.0f%% of the bytes", slowest, 100-100*float64(delivered)/float64(offered))
					}
					// A long transfer must keep to the share.
					start := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
					defer cancel()
					if _, err := c.Call(ctx, Request{Body: order(80, 1, int(30*rate)), Priority: Ordinary, Paged: paged}).Next(ctx); err != nil {
						t.Errorf("a long call failed: %v", err)
					}
					window := rate * shareWindow.Seconds()
					if took, sent := float64(up.busiest(start, shareWindow))/window, float64(bed.up.busiest(start, shareWindow))/window; took > DefaultShare {
						t.Errorf("in 20 s a long reply took %.0f%% of the link, and offered it %.0f%%", 100*took, 100*sent)
					}
				})
			})
		}
	}
}

// The share is promised whenever the load begins.
func TestASlowUplinkKeepsItsShareWheneverItIsFirstAsked(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 512, 2000} {
		for wait := time.Duration(0); wait <= 6*time.Second; wait += time.Second {
			simulate(t, shape{kbps: kbps, delay: 300 * time.Millisecond}, func(t *testing.T, bed *testbed) {
				bed.up.set(shape{kbps: kbps / 4, delay: 300 * time.Millisecond})
				start, l := time.Now(), bed.listen(1)
				bed.dial(1, func() Handler { return serveFunc(supply) })
				c := bed.accept(l)
				time.Sleep(wait)
				for range 40 {
					c.Call(t.Context(), Request{Body: order(3000, 1, 12*kbps)})
					time.Sleep(500 * time.Millisecond)
				}
				time.Sleep(time.Minute)
				if used := float64(bed.up.busiest(start, shareWindow)) / (float64(kbps/4) * bytesPerKbit * shareWindow.Seconds()); used > 0.5 {
					t.Errorf("%d Kb/s, asked after %v: %.1f%% of the way up was used", kbps, wait, 100*used)
				}
			})
		}
	}
}
