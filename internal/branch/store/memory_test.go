package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

// longKey makes a few thousand updates a large batch.
func longKey(i int) string { return fmt.Sprintf("/%d/%s", i, strings.Repeat("k", 1000)) }

func longLines(keys int) (lines []line) {
	for i := range 2 * keys {
		lines = append(lines, one(longKey(i%keys), uint64(1+i%keys)))
	}
	return lines
}

func TestALargeBatchIsConsumedOnlyAfterItIsRead(t *testing.T) {
	t.Parallel()
	const keys = 3 * largeBytes / 1000
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits, opts.KeyLimit = defaultLimits, keys
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, longLines(keys)...)
	_, err := send(s, "p", 2, longLines(keys+1)...)
	wantError(t, err, ErrFull)
	if !mustSend(t, s, "p", 1, longLines(keys)...).Duplicate {
		t.Error("a duplicate applied")
	}
	wantAll := func() {
		t.Helper()
		table := must(s.Pin().Select(item.Selection{}))
		for i := range keys {
			id := testSecret.ID([]byte(longKey(i)))
			if key, _ := table.Key(id); key != longKey(i) || table.Value(id) != uint64(2+2*i) {
				t.Fatalf("item %d is %.10q with %d (%v)", i, key, table.Value(id), table.Err())
			}
		}
	}
	wantAll()
	s = reopen(t, s)
	wantAll()
}

func TestALargeBatchEndsItsGroup(t *testing.T) {
	q, b := new(queue), new(Batch)
	for _, bytes := range []int{requestBytes, largeBytes + requestBytes, requestBytes} {
		q.waiting = append(q.waiting, &request{batch: b, bytes: bytes})
	}
	if first, second := len(q.next(false)), len(q.next(false)); first != 2 || second != 1 {
		t.Errorf("got groups of %d and %d", first, second)
	}
}

func TestTheLeastRecentlyUsedTallyMakesRoomUnlessItIsBeingRead(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.cacheBytes = 3 * 4 * 111
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, everyKey(1000)...)
	// Each of these prefixes has 111 keys.
	read := func(prefix string) *Table {
		c.Add(1)
		table := must(s.Pin().Select(item.Selection{Prefix: prefix}))
		table.Total()
		return table
	}
	open := read("/1")
	for _, prefix := range []string{"/2", "/3", "/4", "/2", "/5"} {
		read(prefix).Close()
	}
	s.catchUp()
	var kept []string
	_ = s.whileOpen(func() {
		for key := range s.tallies.all {
			kept = append(kept, key.keys.prefix)
		}
	})
	slices.Sort(kept)
	if !slices.Equal(kept, []string{"/1", "/2", "/5"}) || open.Histogram().Above(0) != 111 {
		t.Errorf("the tallies of %q are kept, and the open table has %d items", kept, open.Histogram().Above(0))
	}
}

func TestASnapshotIsLostOnlyOnceTheUndoLogIsFull(t *testing.T) {
	opts := testOptions(roomyFS{vfs.NewMem(), 1 << 29}, newClock())
	opts.limits = defaultLimits
	opts.limits.undoEntries, opts.limits.keptUndo = 600, 600
	s, lines := mustOpen(t, opts), everyKey(1500)
	mustSend(t, s, "", 0, lines...)
	p := s.Pin()
	mustSend(t, s, "", 0, lines[:600]...)
	_, err := p.Select(item.Selection{})
	wantError(t, err, nil)
	mustSend(t, s, "", 0, lines[600])
	_, err = p.Select(item.Selection{})
	wantError(t, err, ErrSnapshotLost)
}

func TestChangesAreKeptOnlyForSnapshotsAndOnlySoMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		kept := func() int {
			mustSend(t, s, "", 0, everyKey(5*tinyLimits.changes)...)
			synctest.Wait()
			return int(s.changes[0].end - s.changes[0].first)
		}
		if n := kept(); n > pageChanges {
			t.Errorf("%d are kept for nobody", n)
		}
		defer s.Pin().Close()
		if n := kept(); n < tinyLimits.changes || n > tinyLimits.changes+pageChanges {
			t.Errorf("%d are kept for a snapshot", n)
		}
	})
}
