package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

func TestABucketIsALevel(t *testing.T) {
	for level := range item.Level(item.Levels) {
		for _, v := range []uint64{level.Ceiling(), min(level.Ceiling()+1, item.MaxValue)} {
			if got := bucketLevels[bucketOf(v)]; got != item.LevelOf(v) {
				t.Errorf("%d is counted at level %d, not %d", v, got, item.LevelOf(v))
			}
		}
	}
}

// A scanned is a store with its model, in which key i rises in proportion to 1/(i+1).
type scanned struct {
	*testing.T
	*Store
	model
}

func newScanned(t *testing.T) *scanned {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.changes = defaultLimits.changes
	return &scanned{T: t, Store: mustOpen(t, opts)}
}

func (s *scanned) rise(keys int) {
	var lines []line
	for i := range keys {
		lines = append(lines, one(fmt.Sprint("/", i), uint64(1<<30/(1+i))))
	}
	mustSend(s.T, s.Store, "", 0, lines...)
	s.add(midnight, lines)
}

// wantTop reads the n largest items, and no more.
func (s *scanned) wantTop(n int) {
	s.Helper()
	p, got := s.Pin(), 0
	defer p.Close()
	for range must(p.Select(item.Selection{})).Above(s.sums(item.Selection{}, 0, p.Seq())[fmt.Sprint("/", n)]) {
		got++
	}
	if got != n {
		s.Errorf("read %d of the %d largest items", got, n)
	}
}

func (s *scanned) checkAll() {
	s.Helper()
	wantError(s.T, s.check(rand.New(rand.NewPCG(1, 2)), s.Pin(), item.Selection{}), nil)
}

func TestOneScanServesAQuestionAndItsRepeatsWhileValuesOutgrowTheirHead(t *testing.T) {
	t.Parallel()
	s := newScanned(t)
	for range 6 {
		s.rise(3000)
		s.wantTop(10)
	}
	for range 20 {
		s.rise(3000)
	}
	s.wantTop(10)
	s.wantTop(100)
	if scans := s.scans(); scans != 1 {
		t.Errorf("%v scans", scans)
	}
	s.wantTop(400)
	s.checkAll()
}

func TestHeadsStaySmallWhileValuesGrow(t *testing.T) {
	t.Parallel()
	s := newScanned(t)
	s.rise(3000)
	tally := must(s.Pin().Select(item.Selection{})).tally
	for range 12 {
		s.rise(3000)
		s.wantTop(10)
	}
	for range 40 {
		s.rise(3000)
	}
	s.catchUp()
	if size := tally.headBytes.Load(); size == 0 || size > 4*4*leastDepth {
		t.Errorf("heads that nobody has read while they overflowed take %d bytes", size)
	}
}

func TestLongWorkLetsTheNetworkThroughOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	wantError(t, err, nil)
	defer w.Close()
	var served atomic.Int64
	go func() {
		defer r.Close()
		for n := 1; n > 0; served.Add(1) {
			n, _ = r.Read(make([]byte, 1))
		}
	}()
	// Without the poller each request would take thousands of turns, on a busy machine as on an idle one.
	const requests = 50
	turns := 0
	for sent := int64(1); sent <= requests; sent++ {
		for must(w.Write([]byte{0})); served.Load() < sent; turns++ {
			awaitPoller()
		}
	}
	if turns > 100*requests {
		t.Errorf("%d requests were served in %d turns", requests, turns)
	}
}

// The walk brings on checkpoints, so keys move from memory to files, and files are merged.
func TestCheckpointsAndOtherReadsGoOnDuringAWalkByDirectory(t *testing.T) {
	t.Parallel()
	for _, every := range []int{1, 40, 700} {
		synctest.Test(t, func(t *testing.T) {
			s := newScanned(t)
			for keys := 600; keys <= 1800; keys += 600 {
				s.rise(keys)
				settle(s.Store)
			}
			s.rise(1810)
			table, dirs := must(s.Pin().Select(item.Selection{})), item.Directories{"", "/1", "/2"}
			want, got := map[item.ID]int{}, map[item.ID]int{}
			for key := range s.sums(item.Selection{}, 0, table.Seq()) {
				want[testSecret.ID([]byte(key))] = dirs.Of(key)
			}
			checkpoints := 0
			table.ByDirectory(dirs, func(dir int, id item.ID, _ uint64) {
				if _, twice := got[id]; twice {
					t.Fatalf("%v is met twice", id)
				}
				got[id] = dir
				if len(got)%every > 0 || checkpoints == 10 {
					return
				}
				synctest.Wait() // so that only the walk could be holding the lock
				if !s.filesMu.TryLock() {
					t.Fatal("a checkpoint could not end now")
				}
				s.filesMu.Unlock()
				checkpoints++
				s.rise(1810 + 300*checkpoints)
				settle(s.Store)
			})
			if !maps.Equal(got, want) {
				t.Errorf("it met %d of %d items, or misplaced some (%v)", len(got), len(want), table.Err())
			}
		})
	}
}
