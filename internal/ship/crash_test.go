package ship

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds     = flag.Int("seeds", 40, "how many histories TestEveryLineCountsOnce tries")
	firstSeed = flag.Uint64("seed", 0, "the first of them; 0 picks one")
)

func pickSeed() uint64 { return cmp.Or(*firstSeed, rand.Uint64N(1<<40)) }

// A rotator does what logrotate and a server do, one system call at a time, so
// that the shipper can be shown every state in between.
type rotator struct {
	*world
	*rand.Rand
	dated   bool
	endings []string // of the rotated files, newest first
	steps   []func() // the rest of the rotation under way
	frozen  bool     // a line written now would be lost by the rotation itself
	rest    string   // of a line that is half written
}

// suffix names the rotated file of the given age, from 1.
func (r *rotator) suffix(age int) string {
	if r.dated {
		return fmt.Sprintf("-%d", 20270101+len(r.endings)-age)
	}
	return fmt.Sprintf(".%d", age)
}

func (r *rotator) step() {
	if len(r.steps) == 0 {
		r.plan()
	}
	next := r.steps[0]
	r.steps = r.steps[1:]
	next()
}

func (r *rotator) plan() {
	do := func(steps ...func()) { r.steps = append(r.steps, steps...) }
	r.endings = append([]string{""}, r.endings...)
	for age := len(r.endings); age > 1 && !r.dated; age-- {
		do(func() { r.rename(r.suffix(age-1)+r.endings[age-1], r.suffix(age)+r.endings[age-1]) })
	}
	newest := r.suffix(1)
	half := func(data []byte) []byte { return data[:r.IntN(len(data)+1)] }
	if r.IntN(2) == 0 {
		// The server goes on writing to the renamed file, even once there is a new one.
		do(func() { r.rename("", newest) }, func() { r.put("", nil) }, func() {
			r.finishLine()
			old := r.writer
			r.writer = nil
			r.reopen()
			r.steps = append([]func(){func() {
				_, err := old.WriteString(r.line("/late", 1, 0))
				r.must(errors.Join(err, old.Close()))
			}}, r.steps...)
		})
	} else {
		do(func() { r.put(newest, half(r.content(""))) },
			func() { r.finishLine(); r.put(newest, r.content("")); r.frozen = true },
			func() { r.must(r.writer.Truncate(0)); r.frozen = false })
	}
	if ending := []string{"", ".gz", ".gz", ".zst"}[r.IntN(4)]; ending != "" {
		var packed []byte
		do(func() { packed = pack(ending, r.content(newest)); r.put(newest+ending, half(packed)) },
			func() { r.put(newest+ending, packed) },
			func() { r.must(os.Remove(r.path(newest))); r.endings[0] = ending })
	}
}

func (r *rotator) finishLine() { r.write(r.rest); r.rest = "" }

func (r *rotator) serve() {
	if r.frozen {
		return
	}
	text := r.rest
	for range 1 + r.IntN(1<<r.IntN(6)) {
		text += r.line(fmt.Sprint("/", r.IntN(1<<r.IntN(4))), 1+r.Uint64N(1<<30), r.IntN(100))
	}
	cut := len(text) - r.IntN(2)*r.IntN(8)
	r.write(text[:cut])
	r.rest = text[cut:]
}

// TestEveryLineCountsOnce interleaves writing, rotating, shipping, crashes and restores.
func TestEveryLineCountsOnce(t *testing.T) {
	first := pickSeed()
	for i := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", first+i), func(t *testing.T) {
			t.Parallel()
			playHistory(t, first+i)
		})
	}
}

func playHistory(t *testing.T, seed uint64) {
	w := newWorld(t)
	r := &rotator{world: w, Rand: rand.New(rand.NewPCG(seed, 0))}
	r.dated = r.IntN(3) == 0
	if seed%2 == 0 {
		w.beHostile(hostileTexts[r.IntN(len(hostileTexts))], hostileTexts[r.IntN(len(hostileTexts))])
	}
	meddle := func() {
		switch n := r.IntN(40); {
		case n < 18:
			r.serve()
		case n < 39:
			r.step()
		default:
			w.restore(r.IntN(len(w.applied) + 1))
		}
	}
	budget := 150
	w.during = func() bool {
		for ; budget > 0 && r.IntN(4) == 0; budget-- {
			meddle()
		}
		return r.IntN(20) == 0
	}
	for ; budget > 0; budget-- {
		switch n := r.IntN(20); {
		case n == 0:
			w.stop()
		case n < 14:
			meddle()
		default:
			// An error is a reason to look again, and must not be a reason for a wrong count.
			if err := w.poll(); errors.As(err, new(refusal)) || errors.As(err, new(outboxError)) {
				w.must(err)
			}
			for key, n := range w.counted() {
				if n > w.want[key] {
					t.Fatalf("%s has counted %d, of %d written\n%s", key, n, w.want[key], &w.log)
				}
			}
		}
	}
	w.during = func() bool { return false }
	for len(r.steps) > 0 {
		r.step()
	}
	r.finishLine()
	w.expectAll()

	// Now some logs go and the branch is wiped. Whatever is missing must be owned up to.
	if len(r.endings) > 0 {
		age := 1 + r.IntN(len(r.endings))
		w.must(os.Remove(w.path(r.suffix(age) + r.endings[age-1])))
	}
	w.restore(0)
	w.must(w.poll())
	if complete := maps.Equal(w.counted(), w.want); complete == w.confessed {
		t.Fatalf("all lines counted: %t; a loss was reported: %t\n%s", complete, w.confessed, &w.log)
	}
}

// TestRotationRacesTheShipper lets a rotation fall between any two of the
// shipper's own system calls, which a seeded history cannot do.
func TestRotationRacesTheShipper(t *testing.T) {
	for range *seeds {
		w := newWorld(t)
		r := &rotator{world: w, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
		w.expectAll()
		var done atomic.Bool
		var shipping sync.WaitGroup
		shipping.Go(func() {
			for !done.Load() {
				_ = w.ship.poll(t.Context())
			}
		})
		for len(r.endings) < 6 || len(r.steps) > 0 {
			r.serve()
			r.step()
			time.Sleep(time.Duration(r.IntN(3)) * time.Microsecond)
		}
		done.Store(true)
		shipping.Wait()
		r.finishLine()
		w.expectAll()
	}
}
