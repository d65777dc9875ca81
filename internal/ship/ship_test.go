package ship

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// start runs a whole shipper until stop is called.
func (w *world) start() (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	done, config := make(chan error, 1), w.config
	go func() { done <- Run(ctx, config) }()
	return func() { cancel(); w.must(<-done) }
}

// Each seed mixes requests, kills, lost replies, restores and rotations. With only what the
// follower's rule allows, every line must count and there must be no gap. With anything, no line
// may count twice, and none may be lost without a gap.
func TestEveryLineCountsOnceOrIsInAGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(tier.Size(20, 200)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playAtRandom(newWorld(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0) })
		})
	}
}

func playAtRandom(w *world, random *rand.Rand, ordinary bool) {
	w.noLease, w.fails = random.IntN(2) == 0, func() bool { return random.IntN(12) == 0 }
	var plain []string
	var made int
	serve := func() { made++; w.serve(fmt.Sprint("/", made), 1+random.IntN(5)) }
	rotatedName := func() string { made++; plain = append(plain, fmt.Sprint(".", made)); return plain[len(plain)-1] }
	takePlain := func(do func(string)) func() {
		return func() {
			if len(plain) > 0 {
				i := random.IntN(len(plain))
				do(plain[i])
				plain = slices.Delete(plain, i, i+1)
			}
		}
	}
	look := func() { w.must(w.ship.reader.follower.look()) }
	steps := []func(){
		serve, serve, serve,
		func() { _ = w.poll() },
		func() { w.restore(w.backup()[:random.IntN(len(w.applied)+1)]) },
		func() { w.rename("", rotatedName()); serve(); w.reopen() },
		func() { serve(); w.must(w.read()); w.kill(); serve(); w.must(w.read()) },
	}
	if ordinary {
		steps = append(steps, takePlain(func(name string) { look(); w.compress(name) }), takePlain(func(name string) { look(); w.remove(name) }))
	} else {
		// A running shipper must look once while an empty log has lines: see the twins.
		truncate := func() {
			if w.ship != nil {
				look()
			}
			w.truncate()
		}
		steps = append(steps, w.kill, takePlain(w.compress), takePlain(w.remove), truncate,
			func() { w.put(rotatedName(), w.content("")); serve(); truncate() },
			func() {
				w.remove("")
				w.put("", "")
				_ = w.poll()
				w.kill()
				serve()
				w.reopen()
			})
	}
	serve()
	w.must(w.read())
	for range 1 + random.IntN(40) {
		steps[random.IntN(len(steps))]()
		w.expectNoneTwice()
	}
	w.fails = nil
	w.must(w.poll())
	w.expectNoneTwice()
	if ordinary || len(w.gaps()) == 0 {
		w.expectExact()
	}
}

func TestRenamingRacesARunningShipper(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t)
	w.serve("/first", 1)
	await := func() {
		for end := time.Now().Add(time.Minute); !maps.Equal(w.counted(), w.want) && time.Now().Before(end); {
			time.Sleep(50 * time.Millisecond)
		}
	}
	stop := w.start()
	await()
	for n := range 300 {
		for older := n; older > 0; older-- {
			w.rename(fmt.Sprint(".", older), fmt.Sprint(".", older+1))
		}
		w.rename("", ".1")
		w.serve(fmt.Sprint("/late", n), n%3)
		w.reopen()
		w.serve(fmt.Sprint("/", n), n%5)
		time.Sleep(time.Duration(n%40) * time.Millisecond)
	}
	await()
	stop()
	w.expectExact()
}

func TestAShipperReportsWhetherItKeepsUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		expect := func(after time.Duration, caughtUp, problem string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			w.with(func() {
				if last := w.reports[len(w.reports)-1]; last.Get("caught_up") != caughtUp || !strings.Contains(last.Get("problem"), problem) {
					t.Errorf("the last report is %v, want %s and %q", last, caughtUp, problem)
				}
				w.reports = nil
			})
		}
		w.serve("/a", 1)
		defer w.start()()
		expect(lookEvery, "true", "")
		expect(time.Minute, "true", "")

		w.write(strings.Repeat("GET /in/another/format\n", mostBadInARow))
		expect(time.Minute, "false", "could not be understood")
		w.serve("/a", 1)
		expect(2*pollEvery, "true", "")

		w.rename("", ".1")
		expect(time.Minute, "false", "is gone")
		w.reopen()
		expect(2*pollEvery, "true", "")

		w.with(func() { w.down = true })
		w.serve("/a", 1)
		time.Sleep(time.Minute)
		w.with(func() { w.down = false })
		expect(2*pollEvery, "true", "")
		w.expectCounted()
	})
}

func TestAShipperWaitsForItsLogAndItsBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.must(os.Remove(w.config.Log))
		w.expectError(w.once(), "there is no file")
		w.down = true
		w.expectError(w.once(), "down")
		stop := w.start()
		time.Sleep(time.Minute)
		w.reopen()
		w.serve("/a", 5)
		time.Sleep(time.Minute)
		w.with(func() { w.down = false })
		time.Sleep(pollEvery)
		stop()
		w.expectCounted()
	})
}

func TestAShippersLastReport(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	w.must(w.once())
	if len(w.reports) > 0 {
		t.Errorf("a single run reported %v", w.reports)
	}
	w.loseOutbox()
	w.senders = []string{"another"}
	w.expectError(Run(t.Context(), w.config), "another log")
	if last := w.reports[len(w.reports)-1]; last.Get("caught_up") != "false" || !strings.Contains(last.Get("problem"), "another log") {
		t.Errorf("it reported %v", w.reports)
	}
}
