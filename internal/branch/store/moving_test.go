package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func smallMemory(fs vfs.FS, c *clock, keys int) Options {
	opts := testOptions(fs, c)
	opts.MemoryKeys = keys
	return opts
}

// crowdOut sends so many new keys, each with a value, and waits for the moves.
func crowdOut(t *testing.T, s *Store, prefix string, keys int, value uint64) (lines []line) {
	t.Helper()
	for i := range keys {
		lines = append(lines, one(fmt.Sprint(prefix, i), value))
	}
	mustSend(t, s, "", 0, lines...)
	settle(s)
	return lines
}

func inMemory(s *Store, key string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := s.rows.Find(testSecret.ID([]byte(key)))
	return found
}

func TestAKeyThatReturnsKeepsItsWholeCount(t *testing.T) {
	c := newClock()
	s := mustOpen(t, smallMemory(vfs.NewMem(), c, 20))
	mustSend(t, s, "", 0, one("/large", 1<<30))
	for round := range int64(3) {
		c.Store(at(round) + 10)
		mustSend(t, s, "", 0, one("/rare", 1<<round))
		for i := range 10 {
			crowdOut(t, s, fmt.Sprint("/", round, "/", i, "/"), 10, 1000<<(3*i/2)<<round)
		}
		if inMemory(s, "/rare") || !inMemory(s, "/large") {
			t.Fatalf("in round %d the small key is in memory, or the large one is not", round)
		}
	}
	mustSend(t, s, "", 0, one("/rare", 8))
	for range 2 {
		wantValue(t, s, "/rare", 0, 0, 15)
		wantValue(t, s, "/rare", at(1), 0, 14)
		wantValue(t, s, "/rare", at(1), at(2), 2)
		s = reopen(t, s)
	}
	s.Close()
	if report := must(Verify(s.opts.FS, s.opts.Dir)); report.Keys != 302 {
		t.Errorf("verify counts %d keys", report.Keys)
	}
}

func TestATableStaysRightWhileItsKeysMove(t *testing.T) {
	rng, c, m := rand.New(rand.NewPCG(1, 2)), newClock(), new(model)
	s := mustOpen(t, smallMemory(vfs.NewMem(), c, 100))
	m.add(c.Load(), crowdOut(t, s, "/a/", 200, 3))
	p := s.Pin()
	table, items := must(p.Select(item.Selection{})), 0
	for range table.Above(0) {
		items++
		if items%40 == 0 {
			m.add(c.Load(), crowdOut(t, s, fmt.Sprint("/b/", items, "/"), 100, 7))
		}
	}
	if items != 200 || table.edition == s.editions.now.Load() {
		t.Fatalf("it gave %d items, or none moved meanwhile (%v)", items, table.Err())
	}
	wantError(t, m.check(rng, p, item.Selection{Prefix: "/a/1"}), nil)
	p.Close()
	settle(s)
	if s.rows.Keys > 100 {
		t.Errorf("memory has %d keys after the snapshot has closed", s.rows.Keys)
	}
}

func TestTidyingSparesTheFilesOfAMove(t *testing.T) {
	var running atomic.Pointer[Store]
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if s := running.Load(); s != nil && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, disk.DeadKind) {
			return s.tidyTail()
		}
		return nil
	}))
	s := mustOpen(t, smallMemory(fs, newClock(), 20))
	running.Store(s)
	crowdOut(t, s, "/", 100, 1)
	running.Store(nil)
	wantValue(t, reopen(t, s), "/0", 0, 0, 1)
}

// Readers, batches and moves all run at once here.
//
//test:heavy
//test:onheap
//test:seed 4573159779277036355
func TestReadsWhileKeysMove(t *testing.T) {
	t.Parallel()
	seed := tier.Seed(t)
	t.Logf("seed %d", seed)
	rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
	s := mustOpen(t, smallMemory(vfs.NewMem(), c, 120))
	for n := range int64(tier.Size(60, 400)) {
		m.add(midnight+10+n*n, randomLines(rng, 30, int(n), 800))
	}
	var readers sync.WaitGroup
	var done atomic.Bool
	var checks atomic.Int64
	for reader := range uint64(3) {
		readers.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, 1+reader)); !done.Load(); checks.Add(1) {
				p := s.Pin()
				if err := m.check(rng, p, randomSelection(rng, p, 3)); err != nil {
					t.Error(err)
				}
				p.Close()
			}
		})
	}
	for n, lines := range m.batches {
		c.Store(m.times[n])
		mustSend(t, s, "", 0, lines...)
		for checks.Load() < int64(2*n) {
			time.Sleep(50 * time.Microsecond)
		}
	}
	done.Store(true)
	readers.Wait()
	settle(s)
	if s.editions.now.Load().Moved.Keys == 0 {
		t.Error("no key has moved")
	}
}

func TestMemoryAndDiskLevelOffAndExpiryGivesSpaceBack(t *testing.T) {
	t.Parallel()
	fs, c := newSmallFS(), newClock()
	opts := smallMemory(fs, c, 200)
	opts.Retention, opts.limits.tail.Grain, opts.limits.tail.MoveBytes, opts.limits.tail.RunKeys = 35*24*time.Hour, 64, 1<<20, 700
	s := mustOpen(t, opts)
	var sizes []int64
	for n := range 120 {
		c.Add(day)
		mustSend(t, s, "", 0, one("/large", 1<<20))
		crowdOut(t, s, fmt.Sprintf("/%03d/", n), 100, 1)
		used, _ := fs.sizes()
		sizes = append(sizes, used)
		if h := s.Health(); s.rows.Slots() > 300 || h.Keys > 3900 {
			t.Fatalf("on day %d it has %d slots and %d keys", n, s.rows.Slots(), h.Keys)
		}
	}
	if early, late := slices.Max(sizes[38:60]), slices.Max(sizes[98:]); late > early+early/8 {
		t.Errorf("the folder has grown from %d to %d bytes", early, late)
	}
	for range 38 {
		c.Add(day)
		mustSend(t, s, "", 0, one("/large", 1<<20))
		settle(s)
	}
	if names := must(fs.List(testDir)); s.Health().Keys != 1 || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, disk.RunKind) }) {
		t.Errorf("it still has %d keys in %q", s.Health().Keys, names)
	}
}

func TestAFullStoreGoesOnCountingTheKeysInItsTail(t *testing.T) {
	opts := smallMemory(vfs.NewMem(), newClock(), 10)
	opts.KeyLimit = 50
	s := mustOpen(t, opts)
	all := crowdOut(t, s, "/", 50, 1)
	wantError(t, errorOf(send(s, "", 0, one("/new", 1))), ErrFull)
	mustSend(t, s, "", 0, all...)
	settle(s)
	wantError(t, overflow(s, append(all, one("/new", 5))...), nil)
	for _, l := range append(all, line{key: item.OtherKey}) {
		wantValue(t, s, l.key, 0, 0, 5-2*l.values[0])
	}
}

func errorOf(_ Receipt, err error) error { return err }

func TestTheLargestValueCountsWhatHasMoved(t *testing.T) {
	s := mustOpen(t, smallMemory(vfs.NewMem(), newClock(), 4))
	mustSend(t, s, "", 0, one("/a", 1000))
	crowdOut(t, s, "/", 4, tail.MaxTotal/8)
	if inMemory(s, "/a") {
		t.Fatal("the key has not moved")
	}
	mustSend(t, s, "", 0, one("/takes its slot", 1), one("/and", 1), one("/those", 1), one("/of the others", 1))
	wantError(t, errorOf(send(s, "", 0, one("/a", item.MaxValue-999))), ErrOverflow)
	mustSend(t, s, "", 0, one("/a", item.MaxValue-1000-tail.MaxTotal/4))
	wantValue(t, s, "/a", 0, 0, item.MaxValue-tail.MaxTotal/4)
}

func TestACounterCanBeAddedToAStoreWithATail(t *testing.T) {
	s := mustOpen(t, smallMemory(vfs.NewMem(), newClock(), 10))
	lines := crowdOut(t, s, "/", 50, 1)
	s.opts.Counters = item.TrafficCounters()[:3]
	s = reopen(t, s)
	for _, l := range lines {
		sendNaming(t, s, 0b111, l.key, 2, 2, 7)
	}
	settle(s)
	for counter, want := range []float64{150, 150, 350} {
		if table := must(s.Pin().Select(item.Selection{Counter: counter})); table.Total() != want {
			t.Errorf("counter %d has %v (%v)", counter, table.Total(), table.Err())
		}
	}
}

// A roomFS says that it has so much room, and has any amount.
type roomFS struct {
	vfs.FS
	room atomic.Uint64
}

func (fs *roomFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.room.Load()}, nil
}

func TestWithNoRoomToMoveOnlyNewKeysAreRefused(t *testing.T) {
	fs := &roomFS{FS: vfs.NewMem()}
	fs.room.Store(math.MaxInt64)
	opts := smallMemory(fs, newClock(), 20)
	opts.limits.spareKeys = 30
	s := mustOpen(t, opts)
	crowdOut(t, s, "/a/", 40, 1)
	s.watchRoom()
	if s.Health().DiskLow {
		t.Error("it warns of a disk that has room")
	}
	fs.room.Store(100)
	crowdOut(t, s, "/b/", 50, 1)
	s.watchRoom()
	if err := errorOf(send(s, "", 0, one("/new", 1))); !errors.Is(err, ErrDisk) || !strings.Contains(err.Error(), "room") || !s.Health().DiskLow {
		t.Fatalf("a new key: %v; %+v", err, s.Health())
	}
	mustSend(t, s, "", 0, one("/b/1", 1))
	fs.room.Store(math.MaxInt64)
	for errorOf(send(s, "", 0, one("/new", 1))) != nil {
		time.Sleep(time.Millisecond)
	}
	if total := must(s.Pin().Select(item.Selection{})).Total(); total != 92 {
		t.Errorf("the total is %v", total)
	}
}

func TestADiskWithNoRoomForAMoveIsLow(t *testing.T) {
	fs := &roomFS{FS: vfs.NewMem()}
	fs.room.Store(uint64(tinyLimits.maxLogBytes)) // over half of what the keys take
	s := mustOpen(t, smallMemory(fs, newClock(), 20))
	crowdOut(t, s, "/a/", 40, 1)
	s.watchRoom()
	if !s.Health().DiskLow {
		t.Errorf("there is no warning, though moves fail with %v", s.mover.failed())
	}
}

func TestASnapshotThatKeepsMemoryFullIsGivenUp(t *testing.T) {
	opts := smallMemory(vfs.NewMem(), newClock(), 20)
	opts.limits.spareKeys = 30
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/first", 1))
	p := s.Pin()
	for n := 0; n < 100; {
		if err := errorOf(send(s, "", 0, one(fmt.Sprint("/", n), 1))); err == nil {
			n++
		} else {
			wantError(t, err, ErrOverloaded)
			time.Sleep(time.Millisecond)
		}
	}
	_, err := valueAt(p, "/first", 0, 0)
	wantError(t, err, ErrSnapshotLost)
	wantValue(t, s, "/first", 0, 0, 1)
}

func TestAFewNewKeysComeInWhileAFloodKeepsMemoryFull(t *testing.T) {
	opts := smallMemory(vfs.NewMem(), newClock(), 20)
	opts.limits.spareKeys, opts.limits.retry, opts.limits.patience = 64, time.Hour, time.Millisecond
	s := mustOpen(t, opts)
	s.Pin() // which keeps every later key in memory
	var flood []line
	for n := range 200 {
		flood = append(flood, one(fmt.Sprint("/flood/", n), 1))
	}
	mustSend(t, s, "", 0, flood[:100]...)
	wantError(t, errorOf(send(s, "", 0, flood[100:]...)), ErrOverloaded)
	mustSend(t, s, "", 0, one("/a", 1))
	mustSend(t, s, "", 0, one("/a", 1), one("/b", 1))
	wantError(t, errorOf(send(s, "", 0, one("/c", 1))), ErrOverloaded)
	wantValue(t, s, "/a", 0, 0, 2)
}

// Each block of the tail's files is harmed in turn, under a running branch. The first backup must fail, and
// the second must give a branch that is right or says that it is damaged.
func TestABackupSavesWhatIsLeftOfATail(t *testing.T) {
	t.Parallel()
	rng, d := rand.New(rand.NewPCG(3, 0)), newDisk(nil)
	s, c, m := busyStore(t, rng, d, 50)
	sound := mustReadArchive(backupOf(t, s))
	s.Close()
	good := d.files()
	for _, name := range s.saved.Tail.files() {
		file := must(s.folder.OpenBlocks(name))
		for _, offset := range append(file.Offsets, 0) {
			if offset > file.Offsets[0] && offset < file.Offsets[max(file.Blocks()-1, 0)] && rng.IntN(tier.Size(40, 4)) > 0 {
				continue
			}
			d := newDisk(good)
			s := mustOpen(t, testOptions(d, c))
			f := must(d.FS.OpenReadWrite(testDir+"/"+name, vfs.WriteCategoryUnspecified))
			must(f.WriteAt([]byte{^good[name][offset]}, offset))
			if err := s.Backup(t.Context(), io.Discard); err == nil && offset >= file.Offsets[0] && offset < file.Offsets[file.Blocks()] {
				t.Fatalf("%s harmed at %d: the first backup succeeds", name, offset)
			}
			for settle(s); s.mover.rewrite.Load(); {
				settle(s)
			}
			backup, fs := backupOf(t, s), vfs.NewMem()
			report := must(Restore(fs, testDir, bytes.NewReader(backup)))
			if lacks := mustReadArchive(backup).Lacks(sound); report.LacksCounts != (lacks != nil) || report.LacksCounts && strings.HasPrefix(name, disk.DeadKind) {
				t.Fatalf("%s harmed at %d: %+v; beside a sound backup: %v", name, offset, report, lacks)
			}
			if err := CheckBackup(bytes.NewReader(backup)); (report.LacksCounts || report.LacksBaseline) && err == nil {
				t.Fatalf("%s harmed at %d: %+v, but a stream of it gives %v", name, offset, report, err)
			}
			restored := mustOpen(t, testOptions(fs, c))
			for _, sel := range []item.Selection{{}, {Counter: 1, Depth: 2}, {Since: at(1), Until: at(2), Filter: item.Filter{Contains: "1"}}} {
				if err := m.check(rng, restored.Pin(), sel); err != nil && (!report.LacksCounts || restored.Health().Damage == nil) {
					t.Fatalf("%s harmed at %d: %v", name, offset, err)
				}
			}
			s.Close()
			restored.Close()
		}
	}
}

// The keys of a folder of each earlier format move to the tail, with all their windows.
func TestTheKeysOfAnOlderFolderMove(t *testing.T) {
	t.Parallel()
	for _, entry := range must(os.ReadDir("testdata")) {
		if !entry.IsDir() {
			continue
		}
		files, c := readImage("testdata/"+entry.Name()), newClock()
		st := must(readState(disk.Folder{FS: newDisk(files), Dir: testDir}))
		c.Store(st.Manifest.LastBatch.Unix + 2*hour)
		read := func(memoryKeys int) (all []string) {
			opts := smallMemory(newDisk(files), c, memoryKeys)
			opts.Counters, opts.limits.tail.MoveBytes = st.Counters, 1<<20
			s := mustOpen(t, opts)
			defer s.Close()
			settle(s)
			p := s.Pin()
			if memoryKeys > 0 && s.keys() > memoryKeys && s.editions.now.Load().Moved.Keys == 0 {
				t.Errorf("%s: no key has moved", entry.Name())
			}
			edges := append([]uint64{p.manifest.Horizon}, p.edges().Cuts...)
			for i, since := range edges {
				for _, until := range edges[i+1:] {
					table := must(p.tableOf(tallyKey{spanKey: spanKey{counter: i % 2, sinceSeq: since, untilSeq: until % p.Seq()}}))
					for id, value := range table.Above(0) {
						key, _ := table.Key(id)
						all = append(all, fmt.Sprint(since, until, key, value))
					}
					wantError(t, table.Err(), nil)
				}
			}
			return all
		}
		if got, want := read(1), read(0); !slices.Equal(got, want) || len(want) == 0 {
			t.Errorf("%s has %d values with a tail and %d without, or they differ", entry.Name(), len(got), len(want))
		}
	}
}

func TestAKeyThatIsMovingCountsOnceAgainstTheLimit(t *testing.T) {
	s := mustOpen(t, smallMemory(vfs.NewMem(), newClock(), 40))
	for sent := 1; sent <= 400; sent++ {
		mustSend(t, s, "", 0, one(fmt.Sprint("/", sent), 1))
		for range 200 {
			if used := s.Health().Used; used > sent {
				t.Fatalf("%d keys count as %d", sent, used)
			}
		}
	}
}

func TestMemoryMakesRoomBeforeABatchOfVeryManyNewKeys(t *testing.T) {
	t.Parallel()
	opts := smallMemory(vfs.NewMem(), newClock(), 20_000)
	opts.limits = defaultLimits
	opts.limits.spareKeys, opts.limits.manyKeys, opts.limits.retry, opts.limits.patience = 3000, 3000, time.Millisecond, 0
	s := mustOpen(t, opts)
	for n := range 4 {
		var lines []line
		for i := range 15_000 {
			lines = append(lines, one(fmt.Sprint("/", n, "/", i), 1))
		}
		_, err := send(s, "p", uint64(n+1), lines...)
		for began := time.Now(); errors.Is(err, ErrOverloaded) && time.Since(began) < time.Minute; {
			_, err = send(s, "p", uint64(n+1), lines...)
		}
		wantError(t, err, nil)
	}
	if slots := s.Pin().slots; slots > 26_000 {
		t.Errorf("memory has had %d keys at once", slots)
	}
	wantValue(t, s, "/0/0", 0, 0, 1)
}
