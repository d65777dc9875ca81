package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// sendStatus sends a batch with one request, which counts as an object and by its status.
func sendStatus(t *testing.T, s *Store, value uint64) {
	t.Helper()
	b, values := s.NewBatch("", 0), []uint64{value, value}
	b.NamesOf(item.Statuses, 3, 0)
	wantError(t, b.Add([]byte("/new"), values), nil)
	wantError(t, b.AddOf(item.Statuses, []byte("502/new"), values), nil)
	must(s.Apply(t.Context(), b))
}

func wantStatuses(t *testing.T, s *Store, since, until int64, want uint64, lacks item.Reason) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	totals, unnamed, err := p.SpaceTotals(item.Selection{Space: item.Statuses, Since: since, Until: until})
	if err != nil || totals[0] != want || unnamed.Reason(0) != lacks || unnamed.Amount(0) != 0 {
		t.Fatalf("from %d to %d it has %v and lacks %v, want %d and %v: %v", since, until, totals, unnamed, want, lacks, err)
	}
}

// e805e1da wrote the fixture, and counted no other space.
func TestAnOldFolderSaysSinceWhenASpaceHasCounted(t *testing.T) {
	t.Parallel()
	d, c := newDisk(readImage("testdata/format9")), newClock()
	c.Store(at(3) + 20)
	s := mustOpen(t, testOptions(d, c))
	wantStatuses(t, s, 0, 0, 0, item.NotCounted)
	sendStatus(t, s, 7)
	for range 2 {
		wantValue(t, s, "/a", at(1), at(2), 5)
		wantStatuses(t, s, at(1), at(2), 0, item.NotCounted)
		wantStatuses(t, s, at(3), 0, 7, 0)
		p := s.Pin()
		if counted := p.SpaceCoverage(item.Statuses, 0).Gaps[0]; counted.LeftOut[1] != p.Seq()-1 || counted.Since != at(3)+20 {
			t.Errorf("at batch %d it has counted %+v", p.Seq(), counted)
		}
		p.Close()
		s = reopen(t, s)
	}
}

func TestABatchOfALogWithOtherSpacesIsNoDuplicate(t *testing.T) {
	t.Parallel()
	type counts map[item.Space][]uint64
	first := counts{item.Statuses: {1, 1}, item.Clients: {1, 1}}
	for name, again := range map[string]struct {
		counts
		imported, isSame bool
	}{
		"the same":              {counts: first, isSame: true},
		"with no clients":       {counts: counts{item.Statuses: {1, 1}}, isSame: true},
		"with more of a status": {counts: counts{item.Statuses: {500, 1}}},
		"with no status":        {counts: counts{item.Clients: {1, 1}}},
		"with a type":           {counts: counts{item.Statuses: {1, 1}, item.Types: {1, 1}}},
		"imported, with a type": {counts: counts{item.Types: {1, 1}}, imported: true, isSame: true},
	} {
		d, c := newDisk(nil), newClock()
		s := mustOpen(t, testOptions(d, c))
		send := func(s *Store, number uint64, all counts) (Receipt, error) {
			b, lines := s.NewBatch("p", number), endedAt(c.Load())
			wantError(t, b.Add([]byte("/a"), []uint64{1, 1}), nil)
			for of, values := range all {
				b.NamesOf(of, 3, 0)
				wantError(t, b.AddOf(of, []byte("200/"), values), nil)
			}
			if again.imported {
				lines.Imported = []window.ImportedFile{{}}
			}
			b.OfLog(&lines)
			return s.Apply(t.Context(), b)
		}
		must(send(s, 1, first))
		must(send(s, 2, first))
		crashed := mustOpen(t, testOptions(newDisk(d.powerLoss(rand.New(rand.NewPCG(1, 2)))), c))
		for _, s := range []*Store{crashed, reopen(t, s)} {
			for _, number := range []uint64{1, 2} {
				if receipt, err := send(s, number, again.counts); receipt.Duplicate != again.isSame || errors.As(err, new(*TakenError)) == again.isSame {
					t.Errorf("batch %d comes again, %s, and gets %+v, %v", number, name, receipt, err)
				}
			}
		}
	}
}

func TestSpacesSurviveAPowerLossAndABackup(t *testing.T) {
	t.Parallel()
	d, c, random := newDisk(nil), newClock(), rand.New(rand.NewPCG(1, 2))
	s := mustOpen(t, testOptions(d, c))
	for hour := range int64(4) {
		c.Store(at(hour) + 20)
		sendStatus(t, s, 1<<hour)
		settle(s)
		restored := testOptions(vfs.NewMem(), c)
		must(Restore(restored.FS, restored.Dir, bytes.NewReader(backupOf(t, s))))
		wantStatuses(t, mustOpen(t, restored), 0, 0, 2<<hour-1, 0)
		again := mustOpen(t, testOptions(newDisk(d.powerLoss(random)), c))
		wantStatuses(t, again, 0, 0, 2<<hour-1, 0)
		wantStatuses(t, again, at(hour), 0, 1<<hour, 0)
		wantValue(t, again, "502/new", 0, 0, 0)
	}
}
