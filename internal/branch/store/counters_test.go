package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// sendNaming sends one update of a store with the default counters, from a producer that gave only some of them.
func sendNaming(t *testing.T, s *Store, named item.CounterSet, key string, values ...uint64) {
	t.Helper()
	b := s.NewBatch("", 0)
	wantError(t, b.Add([]byte(key), values), nil)
	b.Names(named)
	must(s.Apply(t.Context(), b))
}

// TestAddingCountersSurvivesAnyFailure opens an old folder with more counters. It cuts the power before each
// operation of that, and also fails each in turn. What is left must have all that the folder had, and take the new counters.
func TestAddingCountersSurvivesAnyFailure(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 2))
	format2, present := new(model), new(model)
	for h := range 8 {
		format2.add(at(int64(h))+10, format2Lines(h))
	}
	// This one has a checkpoint, and after it a log with batches and a baseline that has no file yet.
	c, d := newClock(), newDisk(nil)
	s := mustOpen(t, testOptions(d, c))
	for h := range int64(8) {
		c.Store(at(h) + 10)
		if h == 7 {
			d.before = func(op string) error { return map[bool]error{true: syscall.EIO}[op == "rename"] }
		}
		lines := randomLines(rng, 30, int(h)*20, 150)
		present.add(c.Load(), lines)
		mustSend(t, s, "", 0, lines...)
		if h < 7 {
			settle(s)
		}
	}
	s.Close()

	for m, old := range map[*model]image{format2: readImage("testdata/format2"), present: d.powerLoss(rng)} {
		c.Store(at(8))
		m.add(at(8), nil)
		options := func(d *faultyDisk) Options {
			opts := testOptions(d, c)
			opts.Counters = item.TrafficCounters()
			return opts
		}
		var images []image
		for fatal, met := 0, true; met; fatal++ {
			d, ops := newDisk(old), 0
			d.before = func(string) error {
				ops++
				if ops-1 == fatal {
					images = append(images, d.powerLoss(rng), d.powerLoss(rng))
					return syscall.EIO
				}
				return nil
			}
			s := newStore(options(d))
			err := errors.Join(s.opts.complete(), s.open(), s.release())
			met = ops > fatal
			if !met {
				wantError(t, err, nil)
			}
			images = append(images, d.powerLoss(rng))
		}
		for _, files := range images {
			s := mustOpen(t, options(newDisk(files)))
			sendNaming(t, s, 0b1111, "/new", 0, 0, 3, 4)
			s = reopen(t, s)
			p := s.Pin()
			for counter, want := range []uint64{0, 0, 3, 4} {
				if table := must(p.Select(item.Selection{Counter: counter, Since: at(3)})); table.Value(testSecret.ID([]byte("/new"))) != want || counter > 1 && table.Total() != float64(want) {
					t.Fatalf("counter %d has the total %v", counter, table.Total())
				}
				if counter < 2 {
					wantError(t, m.check(rng, p, item.Selection{Counter: counter, Until: at(8)}), nil)
					wantError(t, m.check(rng, p, item.Selection{Counter: counter, Since: at(rng.Int64N(7)), Until: at(7)}), nil)
				}
			}
			leftOut, named := item.Span{1, p.Seq() - 1}, item.Span{p.Seq(), p.Seq()}
			if got := p.Coverage().Gaps; len(got) != 1 || got[0].Counters != 0b1100 || got[0].LeftOut != leftOut || got[0].Named != named {
				t.Fatalf("the gaps are %v", got)
			}
			s.Close()
			must(Verify(s.opts.FS, testDir))
		}
		t.Logf("%d folders", len(images))
	}
}

func TestACounterCannotBeTakenAway(t *testing.T) {
	opts := testOptions(newDisk(nil), newClock())
	mustOpen(t, opts).Close()
	more := opts
	more.Counters = item.TrafficCounters()
	s := mustOpen(t, more)
	if got := s.Pin().Coverage().Gaps; got != nil {
		t.Errorf("a folder without batches has the gaps %v", got)
	}
	s.Close()
	if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), "bytes_missed") {
		t.Errorf("got %v", err)
	}
}

func TestASnapshotKnowsWhichBatchesLeftOutWhichCounters(t *testing.T) {
	c := newClock()
	opts := testOptions(newDisk(nil), c)
	opts.Counters = append(item.TrafficCounters(), "errors")
	s := mustOpen(t, opts)
	for i, step := range []struct {
		named item.CounterSet
		// want has each gap as its counter, the batches that left it out and named it, and the hour since which it counts.
		want string
	}{
		{0b01111, "4 [1 1] [0 0]"},
		// A producer that counts something else takes nothing from the cache's counters, nor they from it.
		{0b10000, "4 [1 1] [2 2] since 2"},
		{0b01111, "4 [1 1] [2 2] since 2"},
		{0b00011, "2 [4 4] [1 3]; 3 [4 4] [1 3]; 4 [1 1] [2 2] since 2"},
		{0b01111, "2 [4 4] [1 5] since 5; 3 [4 4] [1 5] since 5; 4 [1 1] [2 2] since 2"},
		{0b00111, "2 [4 4] [1 6] since 5; 3 [4 6] [1 5]; 4 [1 1] [2 2] since 2"},
		{0b11111, "2 [4 4] [1 7] since 5; 3 [4 6] [1 7] since 7; 4 [1 1] [2 7] since 2"},
	} {
		c.Store(at(int64(i + 1)))
		sendNaming(t, s, step.named, "/a", 1, 0, 0, 0, 0)
		for _, when := range []string{"at once", "after a restart"} {
			s.HearTime(opts.Now(), nil)
			p, gaps := s.Pin(), []string{}
			for counter := range opts.Counters {
				gap := p.Coverage().Omission(counter)
				if gap.Counters == 0 {
					continue
				}
				text := fmt.Sprint(counter, gap.LeftOut, gap.Named)
				if gap.Since != 0 {
					text += fmt.Sprint(" since ", (gap.Since-at(0))/hour)
				}
				gaps = append(gaps, text)
			}
			if got := strings.Join(gaps, "; "); got != step.want {
				t.Errorf("batch %d, %s: got %q, want %q", i+1, when, got, step.want)
			}
			s = reopen(t, s)
		}
	}
}

func TestBatchesFromBeforeTheRecordAreNotTrustedForMisses(t *testing.T) {
	l := &manifest.Manifest{Seq: 7}
	for _, when := range []string{"before", "after"} {
		if got := l.CountedOf(1, "bytes_saved").LeftOut; got != (item.Span{}) {
			t.Errorf("%s the first recorded batch, bytes_saved is left out of %v", when, got)
		}
		if got := l.CountedOf(2, "misses").LeftOut; got != (item.Span{1, 7}) {
			t.Errorf("%s the first recorded batch, misses are left out of %v", when, got)
		}
		l.SetNaming(&manifest.Naming{Named: 0b1111})
		l.Seq++
		l.CountLastBatch()
	}
}
