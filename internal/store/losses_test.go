package store

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/window"
)

func shipAs(t *testing.T, s *Store, producer string, number uint64, of window.Lines, lines ...line) {
	t.Helper()
	b := s.NewBatch(producer, number)
	for _, l := range lines {
		wantError(t, b.Add([]byte(l.key), l.values[:]), nil)
	}
	b.OfLog(&of)
	_, err := s.Apply(context.Background(), b)
	wantError(t, err, nil)
}

// wantWrittenOff checks that a window is answered, and whether it tells of a loss.
func wantWrittenOff(t *testing.T, s *Store, since, until int64, want bool) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	_, _, lost, err := p.window(item.Selection{Since: since, Until: until})
	if err != nil || lost.Any() != want || want && until != 0 && lost.Since >= until {
		t.Fatalf("the window has the loss %+v (%v); want one: %v", lost, err, want)
	}
}

func TestALossAfterBlankBatchesSpoilsItsWindows(t *testing.T) {
	for _, foundLate := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		shipAs(t, s, "p", 1, window.Lines{})
		old := copyOf(t, s)
		c.Store(at(1) + 10)
		mustSend(t, s, "p", 2, one("/a", 5))
		c.Store(at(3) + 10)
		if foundLate {
			mustSend(t, old, "q", 1, one("/b", 1))
		}
		wantError(t, old.Owe(map[string]uint64{"p": 2}, tipOf(s)), nil)
		mustSend(t, old, "p", 2, one("/a", 5))
		wantRefusal(t, reopen(t, old), at(1), at(2), ErrWindowLost)
	}
}

func TestAWrittenOffLogLosesItsWindowsFromItsLastLine(t *testing.T) {
	for _, known := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		next := uint64(1)
		for h := range int64(4) {
			c.Store(at(h) + 10)
			shipAs(t, s, "prompt", uint64(h+1), endedAt(at(h)+10), one("/a", 1))
			if known && h == 1 {
				shipAs(t, s, "late", next, endedAt(at(h)+10), one("/b", 1))
				next++
			}
		}
		old := copyOf(t, s)
		shipAs(t, s, "late", next, endedAt(at(1)+20), one("/b", 1000))
		wantError(t, old.Owe(map[string]uint64{"late": next}, tipOf(s)), nil)
		wantError(t, old.AcceptLoss(), nil)
		old = reopen(t, old)
		wantWrittenOff(t, old, at(1), at(2), true)
		wantWrittenOff(t, old, at(0), at(1), !known)
	}
}

func TestAReplayNeverCountsInALaterWindowOfAnAcceptedLoss(t *testing.T) {
	for _, order := range []string{"owe replay accept", "owe accept replay", "replay owe accept"} {
		t.Run(order, func(t *testing.T) {
			c := newClock()
			s := mustOpen(t, testOptions(vfs.NewMem(), c))
			c.Store(at(1) + 10)
			mustSend(t, s, "p", 1, one("/a", 1))
			old := copyOf(t, s)
			mustSend(t, s, "p", 2, one("/a", 999))
			mustSend(t, s, "p", 3, one("/a", 7))
			c.Store(at(4) + 10)
			for step := range strings.FieldsSeq(order) {
				switch step {
				case "owe":
					wantError(t, old.Owe(map[string]uint64{"p": 3}, tipOf(s)), nil)
				case "replay":
					mustSend(t, old, "p", 2, one("/a", 999))
				default:
					wantError(t, old.AcceptLoss(), nil)
				}
			}
			old = reopen(t, old)
			wantRefusal(t, old, at(3), 0, ErrWindowLost)
			wantWrittenOff(t, old, at(2), at(3), true)
			wantWrittenOff(t, old, at(1), 0, true)
		})
	}
}

func TestARestoreBesideItsNoteSpoilsOnlyWhatItLost(t *testing.T) {
	for _, loses := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		var note Note
		save := func(n Note) error { note = n; return nil }
		wantError(t, s.KeepNote(Finding{}, save), nil)
		c.Store(at(1) + 10)
		mustSend(t, s, "p", 1, one("/a", 1000))
		var backup bytes.Buffer
		wantError(t, s.Backup(context.Background(), &backup), nil)
		if loses {
			mustSend(t, s, "p", 2, one("/a", 1))
		}
		opts := testOptions(vfs.NewMem(), c)
		must(RestoreUnconfirmed(opts.FS, opts.Dir, &backup))
		s = mustOpen(t, opts)
		wantError(t, s.KeepNote(Finding{Note: note, Original: true}, save), nil)
		wantError(t, s.AcceptLoss(), nil)
		wantWrittenOff(t, reopen(t, s), at(1), 0, loses)
	}
}
