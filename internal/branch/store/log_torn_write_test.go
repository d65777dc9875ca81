package store

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/record"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// tearAtABlocksEnd lets a group of entries start 12 bytes before the end of one of the log's 32 KiB blocks, and
// cuts the power during its sync. Of that write, the first sector has not reached the disk and the others have.
// It returns what is left, and how many batches had been acknowledged.
func tearAtABlocksEnd(t *testing.T, c *clock, group ...func(*Store)) (image, uint64) {
	d := newDisk(nil)
	opts := testOptions(d, c)
	opts.limits = defaultLimits
	var beforeSync atomic.Pointer[func()]
	d.before = func(op string) error {
		if op == "sync" && beforeSync.Load() != nil {
			(*beforeSync.Swap(nil))()
		}
		return nil
	}
	s := mustOpen(t, opts)
	defer s.Close()
	var acknowledged uint64
	fill := func(keyBytes int) {
		acknowledged++
		key := fmt.Sprintf("/%03d", acknowledged) + strings.Repeat("x", keyBytes-4)
		// The value is chosen so that every filler's digest takes the same room.
		for value := uint64(1); ; value++ {
			var d manifest.Digests
			filler := one(key, value)
			d.Add(testSecret.ID([]byte(key)), filler.values[:])
			if d.Leading>>63 == 1 || value == 127 {
				mustSend(t, s, "filler", acknowledged, filler)
				return
			}
		}
	}
	fill(1000)
	var segment string
	for name := range d.files() {
		if strings.HasPrefix(name, disk.LogKind) {
			segment = max(segment, name)
		}
	}
	const start = disk.LogHeadBytes + 32<<10 - 12
	size := func() int { return len(d.files()[segment]) }
	overhead := 0
	for start-size() > 2000 {
		had := size()
		fill(1000)
		overhead = size() - had - 1000
	}

	// The group gathers while the last filler is being synced.
	var senders sync.WaitGroup
	var files image
	powerLoss := func() { files = d.files() }
	watermarkSync := func() { beforeSync.Store(&powerLoss) }
	gather := func() {
		for _, send := range group {
			senders.Go(func() { send(s) })
			synctest.Wait()
		}
		beforeSync.Store(&watermarkSync)
	}
	beforeSync.Store(&gather)
	fill(start - size() - overhead)
	senders.Wait()
	torn := slices.Clone(files[segment])
	clear(torn[start : start+12])
	files[segment] = torn
	return files, acknowledged
}

// A power cut is not damage, and needs nothing from anyone.
func TestAWriteTornAtTheEndOfALogBlockIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClock()
		files, acknowledged := tearAtABlocksEnd(t, c,
			func(s *Store) { _, _ = send(s, "p", 1, one("/p", 1)) },
			func(s *Store) { _, _ = send(s, "q", 1, one("/q", 1)) })
		s, err := Open(testOptions(newDisk(files), c))
		if err != nil {
			t.Fatalf("the branch does not start after a power loss: %v", err)
		}
		defer s.Close()
		if seq := s.Pin().Seq(); seq < acknowledged {
			t.Errorf("it has %d of %d batches", seq, acknowledged)
		}
	})
}

// If a batch outlives a power loss, so does the record of the counters that it left out.
func TestAWriteTornAtTheEndOfALogBlockClaimsNoMoreThanWasCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClock()
		files, acknowledged := tearAtABlocksEnd(t, c, func(s *Store) {
			b := s.NewBatch("p", 1)
			_ = b.Add([]byte("/p"), []uint64{1, 0})
			b.Names(1)
			_, _ = s.Apply(t.Context(), b)
		})
		s := mustOpen(t, testOptions(newDisk(files), c))
		defer s.Close()
		if p := s.Pin(); p.Seq() > acknowledged && !p.Coverage().Omission(1).LeftOut.Overlaps(acknowledged, p.Seq()) {
			t.Errorf("batch %d left out the second counter, but the coverage is %+v", p.Seq(), p.Coverage())
		}
	})
}

func TestEntryEndIsWhereTheWriterEnds(t *testing.T) {
	const block = 32 << 10
	for first := block - 30; first < block+5; first++ {
		for _, length := range []int{1, 2, 3, 5, 9, block - 8, block - 7, block - 6, 2*block - 14, 3 * block} {
			records := record.NewWriter(io.Discard)
			wantError(t, disk.WriteEntries(records, [][]byte{make([]byte, first)}), nil)
			start := records.Size()
			wantError(t, disk.WriteEntries(records, [][]byte{make([]byte, length)}), nil)
			if got := disk.EntryEnd(start, int64(length)); got != records.Size() {
				t.Fatalf("%d bytes after %d end at %d, not %d", length, start, records.Size(), got)
			}
		}
	}
}
