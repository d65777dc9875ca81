package store

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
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
	const keys = 3 * largeBytes / 1000
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits, opts.KeyLimit = defaultLimits, keys
	s := mustOpen(t, opts)
	_, err := send(s, "p", 1, longLines(keys+1)...)
	wantError(t, err, ErrFull)
	mustSend(t, s, "p", 1, longLines(keys)...)
	if !mustSend(t, s, "p", 1, longLines(keys)...).Duplicate || s.largeBatchBytes != 0 {
		t.Errorf("a duplicate applied, or batches that are gone hold %d bytes", s.largeBatchBytes)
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

func TestCachesYieldToUpdatesUnlessTheyAreBeingReadOrAreOfAllKeys(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits = defaultLimits
	opts.limits.spareBytes = 24 << 10
	s := mustOpen(t, opts)
	for i := range 500 {
		mustSend(t, s, "", 0, one(fmt.Sprintf("/%d", i), 1))
	}
	p := s.Pin()
	count := func(prefix string) (table *Table, items int) {
		table = must(p.Select(item.Selection{Prefix: prefix}))
		for range table.Above(0) {
			items++
		}
		return table, items
	}
	idle, _ := count("/")
	idle.Close()
	standing, _ := count("")
	standing.Close()
	read, _ := count("/1")
	if len(s.tallies.all) != 3 {
		t.Fatalf("%d tallies are kept while there is room for three", len(s.tallies.all))
	}
	mustSend(t, s, "", 0, longLines(30)...)
	if len(s.tallies.all) != 2 || read.Total() != 111 {
		t.Errorf("%d tallies are kept, and the open table has a total of %v", len(s.tallies.all), read.Total())
	}
	if read.Close(); s.tallies.prefixes.classes == nil {
		t.Error("the classes went while a table was open")
	}
	if mustSend(t, s, "", 0, longLines(60)...); s.tallies.prefixes.classes != nil {
		t.Error("the classes stay though the budget is overdrawn")
	}
	if _, items := count("/"); items != 500 || idle.Err() == nil {
		t.Errorf("the snapshot has %d items, and its closed table the error %v", items, idle.Err())
	}
}

func TestASnapshotIsLostOnlyOnceTheBudgetIsSpent(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits = defaultLimits
	opts.limits.spareBytes = 64 << 10
	s := mustOpen(t, opts)
	var lines []line
	for i := range 1500 {
		lines = append(lines, one(fmt.Sprintf("/%d", i), 1))
	}
	mustSend(t, s, "", 0, lines...)
	p := s.Pin()
	mustSend(t, s, "", 0, lines[:500]...)
	_, err := p.Select(item.Selection{})
	wantError(t, err, nil)
	mustSend(t, s, "", 0, lines[500:]...)
	_, err = p.Select(item.Selection{})
	wantError(t, err, ErrSnapshotLost)
}

// twoWindows returns a store with room for one of the two counters of a window.
func twoWindows(t *testing.T, retention time.Duration) *Store {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention, opts.limits.spareBytes, opts.limits.roomPatience = retention, 12<<10, time.Minute
	s := mustOpen(t, opts)
	var lines []line
	for i := range 1500 {
		lines = append(lines, one(fmt.Sprint("/", i), 1<<32))
	}
	for range 3 {
		mustSend(t, s, "", 0, lines...)
		settle(s)
		c.Add(hour)
	}
	return s
}

func TestANewWindowWaitsForTheRoomThatAReadHolds(t *testing.T) {
	for _, held := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s := twoWindows(t, 0)
			first := must(s.Pin().Select(item.Selection{Since: at(1)}))
			first.Total()
			defer time.AfterFunc(held, first.Close).Stop()
			second := must(s.Pin().Select(item.Selection{Since: at(1), Counter: 1}))
			waited := timed(func() { second.Total() })
			if want := min(held, time.Minute); waited.Round(time.Second) != want || second.Total() != 3000<<32 {
				t.Errorf("it waited %v for a total of %v (%v), want %v", waited, second.Total(), second.Err(), want)
			}
			if s.loadingBytes != 0 || len(s.claims) != 0 {
				t.Errorf("%d claims on %d bytes are left", len(s.claims), s.loadingBytes)
			}
		})
	}
}

func TestASnapshotWithHalfOfTheBudgetYieldsToAWindow(t *testing.T) {
	s := twoWindows(t, 0)
	var lines []line
	for i := range s.budget()/2/s.history.entryBytes() + 1 {
		lines = append(lines, one(fmt.Sprint("/", i), 1))
	}
	old := s.Pin()
	mustSend(t, s, "", 0, lines...)
	settle(s)
	must(s.Pin().Select(item.Selection{Since: at(1)})).Total()
	_, err := old.Select(item.Selection{})
	wantError(t, err, nil)
	mustSend(t, s, "", 0, lines[0])
	_, err = old.Select(item.Selection{})
	wantError(t, err, ErrSnapshotLost)
}

func TestWithARetentionAllKeysAreAWindowLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := twoWindows(t, 2*time.Hour)
		for counter := range 2 {
			table := must(s.Pin().Select(item.Selection{Counter: counter}))
			table.Total()
			table.Close()
		}
		if loaded := loadedIncreases(s); loaded != 1 || s.tallies.bytes() > s.budget() {
			t.Errorf("%d increases are loaded, with room for one, and the caches take %d bytes", loaded, s.tallies.bytes())
		}
	})
}

func TestAClaimBeyondTheBudgetWaitsOnlyForWhatWillEnd(t *testing.T) {
	for what, c := range map[string]struct {
		prepare func(s *Store, mine, other *claim)
		waits   bool
	}{
		"nothing":          {func(*Store, *claim, *claim) {}, false},
		"an older claim":   {func(s *Store, _, other *claim) { s.grow(other, 1) }, true},
		"a younger claim":  {func(s *Store, mine, other *claim) { s.grow(mine, 1); s.grow(other, 1) }, false},
		"a complete claim": {func(s *Store, mine, other *claim) { s.grow(mine, 1); s.grow(other, 1); other.complete = true }, true},
		"a checkpoint":     {func(s *Store, _, _ *claim) { _ = s.whileOpen(func() { s.frozen = new(freshKeys) }) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			mine, other := &claim{account: &s.largeBatchBytes}, &claim{account: &s.largeBatchBytes}
			c.prepare(s, mine, other)
			if timed(func() { s.grow(mine, tinyLimits.spareBytes/2) }) > 0 {
				t.Errorf("beside %s, it waited while there was room", what)
			}
			if waited := timed(func() { s.grow(mine, 2*tinyLimits.spareBytes) }); waited > 0 != c.waits {
				t.Errorf("beside %s, it waited %v", what, waited)
			}
		})
	}
}

func TestCachesMakeRoomForAKeyFileAndASecondIndex(t *testing.T) {
	for what, take := range map[string]func(*Store){
		"a key file": func(s *Store) { s.reserveForWriting(s.spare()) },
		"an index":   func(s *Store) { s.growIndex(s.spare()/8 - 30) },
	} {
		s := newScanned(t)
		s.rise(20)
		settle(s.Store)
		table := must(s.Pin().Select(item.Selection{Prefix: "/"}))
		table.Total()
		table.Close()
		if take(s.Store); len(s.tallies.all) != 0 {
			t.Errorf("a tally is kept beside %s that takes all the room", what)
		}
	}
}

// The third read needs what the first loads. Were it queued behind the second, it would hold the room for which that waits.
func TestAReadThatNeedsALoadedWindowDoesNotQueueBehindOneThatWaitsForItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := twoWindows(t, 0)
		var reads sync.WaitGroup
		s.loadTurn <- struct{}{}
		for _, sel := range []item.Selection{{Since: at(1)}, {Since: at(1), Counter: 1}, {Since: at(1), Prefix: "/"}} {
			table := must(s.Pin().Select(sel))
			reads.Go(func() {
				defer table.Close()
				if table.Total() != 3000<<32 {
					t.Errorf("%+v has the total %v (%v)", sel, table.Total(), table.Err())
				}
			})
			synctest.Wait()
		}
		<-s.loadTurn
		if waited := timed(reads.Wait); waited > time.Second {
			t.Errorf("they waited %v for each other", waited)
		}
	})
}

func TestWarmingOneCounterDoesNotHoldTheRoomOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := twoWindows(t, 2*time.Hour)
		if waited := timed(func() { s.Pin().warm() }); waited > time.Second || len(s.tallies.increases) == 0 {
			t.Errorf("it waited %v for itself, and left %d increases", waited, len(s.tallies.increases))
		}
	})
}
