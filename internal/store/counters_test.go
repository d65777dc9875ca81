package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/item"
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
	rng := rand.New(rand.NewPCG(1, 2))
	format2, present := new(model), new(model)
	for h := range 8 {
		format2.add(at(int64(h))+10, format2Lines(h))
	}
	// This one has a checkpoint, and after it a log with batches and a baseline that has no file yet.
	c, d := newClock(), newDisk(nil)
	s := mustOpen(t, testOptions(d, c))
	for h := range int64(8) {
		if c.Store(at(h) + 10); h == 7 {
			d.before = func(op string) error { return map[bool]error{true: syscall.EIO}[op == "rename"] }
		}
		lines := randomLines(rng, 30, int(h)*20, 150)
		present.add(c.Load(), lines)
		if mustSend(t, s, "", 0, lines...); h < 7 {
			settle(s)
		}
	}
	s.Close()

	for m, old := range map[*model]image{format2: readImage("testdata/format2"), present: d.powerLoss(rng)} {
		c.Store(at(8))
		m.add(at(8), nil)
		options := func(d *disk) Options {
			opts := testOptions(d, c)
			opts.Counters = item.DefaultCounters()
			return opts
		}
		var images []image
		for fatal, met := 0, true; met; fatal++ {
			d, ops := newDisk(old), 0
			d.before = func(string) error {
				if ops++; ops-1 == fatal {
					images = append(images, d.powerLoss(rng), d.powerLoss(rng))
					return syscall.EIO
				}
				return nil
			}
			s := newStore(options(d))
			err := errors.Join(s.opts.complete(), s.open(), s.release())
			if met = ops > fatal; !met {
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
			if got := s.CountedSince(); !slices.Equal(got, []int64{0, 0, at(8), at(8)}) {
				t.Fatalf("counted since %v", got)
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
	more.Counters = item.DefaultCounters()
	s := mustOpen(t, more)
	if got := s.CountedSince(); slices.Max(got) != 0 {
		t.Errorf("a folder without batches has counted since %v", got)
	}
	s.Close()
	if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), "bytes_missed") {
		t.Errorf("got %v", err)
	}
}

func TestAWindowKnowsWhichCountersHaveMissedBatches(t *testing.T) {
	c := newClock()
	opts := testOptions(newDisk(nil), c)
	s := mustOpen(t, opts)
	c.Store(at(1))
	mustSend(t, s, "", 0, one("/a", 1))
	s.Close()
	opts.Counters = item.DefaultCounters()
	s = mustOpen(t, opts)
	for _, step := range []struct {
		named item.CounterSet
		// Each is for the window from the hour before the batch's, and from its own.
		before, own item.CounterSet
	}{
		{0b1111, 0b1100, 0},
		{0b1111, 0, 0},
		{0b0011, 0b1100, 0b1100},
		{0b0101, 0b1100, 0},
		{0b0001, 0b0100, 0b0100},
		{0b1111, 0b0100, 0},
	} {
		c.Add(hour)
		sendNaming(t, s, step.named, "/a", 1, 0, 0, 0)
		s = reopen(t, s)
		p := s.Pin()
		for since, want := range map[int64]item.CounterSet{c.Load() - hour: step.before, c.Load(): step.own} {
			if got := must(p.Select(item.Selection{Since: since})).Unpaired(); got != want {
				t.Errorf("after a batch that names %04b, %04b is unpaired since %d s before, not %04b", step.named, got, c.Load()-since, want)
			}
		}
	}
}
