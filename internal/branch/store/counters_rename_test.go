package store

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

// withCounters starts the store again with more counters after its first two.
func withCounters(t *testing.T, s *Store, more ...string) (*Store, error) {
	s.Close()
	opts := s.opts
	opts.Counters = slices.Concat(opts.Counters[:2], more)
	next, err := Open(opts)
	if err == nil {
		t.Cleanup(func() { next.Close() })
	}
	return next, err
}

// mistyped returns a store whose third counter no batch has named. Its log has a batch that names the fourth.
func mistyped(t *testing.T, fs vfs.FS) *Store {
	s := mustOpen(t, testOptions(fs, newClock()))
	mustSend(t, s, "p", 1, one("/a", 5))
	s = must(withCounters(t, s, "purgse", "errors"))
	sendNaming(t, s, 0b1011, "/a", 1, 1, 0, 9)
	return s
}

func TestACounterThatWasNeverNamedCanBeRenamed(t *testing.T) {
	for _, restored := range []bool{false, true} {
		s := mistyped(t, vfs.NewMem())
		if restored {
			opts := s.opts
			opts.FS = vfs.NewMem()
			must(Restore(opts.FS, testDir, bytes.NewReader(backupOf(t, s))))
			s = mustOpen(t, opts)
		}
		s = must(withCounters(t, s, "purges", "errors"))
		sendNaming(t, s, 0b0100, "/a", 0, 0, 3, 0)
		if _, err := withCounters(t, s, "purgse", "errors"); err == nil {
			t.Fatal("a counter that has counts was renamed")
		}
		p := must(withCounters(t, s, "purges", "errors")).Pin()
		for counter, want := range []uint64{6, 6, 3, 9} {
			if got := must(p.Select(item.Selection{Counter: counter})).Value(testSecret.ID([]byte("/a"))); got != want {
				t.Errorf("counter %d has %d, want %d", counter, got, want)
			}
		}
		// No batch could name it under the wrong name.
		if got := p.manifest.Counted[2].LeftOut; got != (item.Span{1, 2}) {
			t.Errorf("the batches %v left it out", got)
		}
		p.Close()
	}
}

func TestACounterThatWasUsedInAnySpaceKeepsItsName(t *testing.T) {
	for of := item.Objects + 1; of < item.Spaces; of++ {
		s := mistyped(t, vfs.NewMem())
		b := s.NewBatch("", 0)
		b.NamesOf(of, 0b0100, 0)
		wantError(t, b.AddOf(of, []byte("a/"), []uint64{0, 0, 9000, 0}), nil)
		must(s.Apply(t.Context(), b))
		if _, err := withCounters(t, s, "purges", "errors"); err == nil {
			t.Errorf("a counter with counts by %s was renamed", of.Name())
		}
	}
}

func TestACounterThatWasUsedKeepsItsName(t *testing.T) {
	s := mistyped(t, vfs.NewMem())
	if _, err := withCounters(t, s, "purgse", "faults"); err == nil {
		t.Error("a counter that only the log names was renamed")
	}
	s = must(withCounters(t, s, "purgse", "errors"))
	b := s.NewBatch("", 0)
	b.Partial(0b0100)
	wantError(t, b.Add([]byte("/a"), []uint64{0, 0, 1, 0}), nil)
	must(s.Apply(t.Context(), b))
	if _, err := withCounters(t, s, "purges", "errors"); err == nil {
		t.Error("a counter that was partly counted was renamed")
	}
}

func TestNoBatchIsTakenBeforeANewNameIsSaved(t *testing.T) {
	d := newDisk(nil)
	s := mistyped(t, d)
	s.Close()
	d.before = func(op string) error { return map[bool]error{true: syscall.ENOSPC}[op == "rename"] }
	s = must(withCounters(t, s, "purges", "errors"))
	b := s.NewBatch("", 0)
	wantError(t, b.Add([]byte("/a"), []uint64{0, 0, 1, 0}), nil)
	if _, err := s.Apply(t.Context(), b); err == nil {
		t.Error("the folder has counts under a name that it has not saved")
	}
}

// Those names are all real ones, so the next batch would use them, and the right order would then be refused.
func TestAnUnusedCounterIsNotRenamedByAMistakeOfOrder(t *testing.T) {
	for _, names := range [][]string{
		{"requests", "bytes_saved", "purges", "misses", "bytes_missed"},
		{"requests", "bytes_saved", "bytes_missed", "misses"},
		{"requests", "bytes_saved", "purges", "errors"},
	} {
		opts := testOptions(vfs.NewMem(), newClock())
		opts.Counters = item.TrafficCounters()
		mustOpen(t, opts).Close()
		opts.Counters = names
		if s, err := Open(opts); err == nil {
			s.Close()
			t.Errorf("the default counters became %q", names)
		}
	}
}
