package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// busyStore returns a store with files of every kind, whose producer is "p". It has a tail too, if memory holds few keys.
func busyStore(t *testing.T, rng *rand.Rand, fs vfs.FS, memoryKeys int) (*Store, *clock, *model) {
	c, m := newClock(), new(model)
	opts := testOptions(fs, c)
	opts.MemoryKeys = memoryKeys
	s := mustOpen(t, opts)
	for n := range uint64(12) {
		c.Store(at(int64(n/4)) + 10)
		lines := randomLines(rng, 20, 0, 200)
		m.add(c.Load(), lines)
		mustSend(t, s, "p", n+1, lines...)
		settle(s)
	}
	return s, c, m
}

//test:onheap
func TestBackupUnderLoad(t *testing.T) { backUpUnderLoad(t, 0) }

//test:onheap
func TestBackupWhileKeysMove(t *testing.T) { backUpUnderLoad(t, 50) }

func backUpUnderLoad(t *testing.T, memoryKeys int) {
	t.Parallel()
	seed := tier.Seed(t)
	t.Logf("seed %d", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	s, c, m := busyStore(t, rng, vfs.NewMem(), memoryKeys)
	for range 200 {
		m.add(c.Load(), randomLines(rng, 40, 0, 3000))
	}
	done := make(chan error, 1)
	go func() {
		var err error
		for n := 12; n < len(m.batches) && err == nil; n++ {
			_, err = send(s, "p", uint64(n+1), m.batches[n]...)
		}
		done <- err
	}()
	for finished := false; !finished; {
		finished = len(done) > 0
		acknowledged := s.NextBatch("p") - 1
		var archive bytes.Buffer
		wantError(t, s.Backup(t.Context(), &archive), nil)
		fs := vfs.NewMem()
		report, err := Restore(fs, testDir, &archive)
		if err != nil || report.Seq < acknowledged || !report.Behind || report.NextBatch["p"] != report.Seq+1 {
			t.Fatalf("restoring %d batches: %+v, %v", acknowledged, report, err)
		}
		restored := mustOpen(t, testOptions(fs, c))
		wantError(t, m.check(rng, restored.Pin(), item.Selection{Counter: 1}), nil)
		wantError(t, m.check(rng, restored.Pin(), item.Selection{Since: at(1), Until: at(2)}), nil)
		restored.Close()
	}
	wantError(t, <-done, nil)
}

func TestRestoredStoreIsBehind(t *testing.T) {
	c := newClock()
	restore := func(s *Store) *Store {
		var archive bytes.Buffer
		wantError(t, s.Backup(t.Context(), &archive), nil)
		fs := vfs.NewMem()
		for _, cut := range []int{0, 1024, archive.Len() - 2100} {
			if _, err := Restore(fs, testDir, bytes.NewReader(archive.Bytes()[:cut])); err == nil || CheckBackup(bytes.NewReader(archive.Bytes()[:cut])) == nil {
				t.Fatalf("restored from %d of %d bytes", cut, archive.Len())
			}
		}
		_, err := Restore(fs, testDir, bytes.NewReader(archive.Bytes()))
		wantError(t, err, nil)
		if _, err := Restore(fs, testDir, &archive); err == nil {
			t.Fatal("restored over a store")
		}
		return mustOpen(t, testOptions(fs, c))
	}
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "", 0, one("/a", 1))
	r := restore(s)
	mustSend(t, r, "p", 1)
	wantError(t, r.Vouch(nil), nil)
	wantBehind(t, r, true) // nobody can replay anonymous batches
	wantError(t, r.AcceptLoss(), nil)
	wantBehind(t, r, false)

	mustSend(t, s, "p", 1)
	mustSend(t, s, "p", 2)
	mustSend(t, s, "q", 1)
	r = restore(s)
	wantError(t, r.Vouch(nil), nil)
	mustSend(t, r, "q", 1)
	mustSend(t, r, "p", 1)
	wantBehind(t, r, true)
	wantGap(t, r, "p", 4, 3)
	r = reopen(t, r)
	wantBehind(t, r, true)
	mustSend(t, r, "p", 3)
	wantBehind(t, r, false)
	wantValue(t, r, "/a", at(0), 0, 1) // it holds both the loss and the replay

	// Some producer may have begun after the backup, and a debt alone does not say that no other has.
	r = restore(s)
	mustSend(t, r, "p", 2)
	mustSend(t, r, "q", 1)
	wantError(t, r.Owe(map[string]uint64{"later": 1}), nil)
	mustSend(t, r, "later", 1)
	r = reopen(t, r)
	wantBehind(t, r, true)
	wantError(t, r.Vouch(map[string]uint64{"latest": 1}), nil)
	r = reopen(t, r)
	wantBehind(t, r, true)
	mustSend(t, r, "latest", 1)
	// That debt came after a restart, so the disk may be a copy from before more of their batches.
	for producer, batch := range map[string]uint64{"p": 2, "q": 1, "later": 1} {
		wantBehind(t, r, true)
		mustSend(t, r, producer, batch)
	}
	wantBehind(t, r, false)
}

// TestDamage harms each file in many ways. Verify must name the file and a
// place at or before the harm, and a store must refuse or answer rightly.
func TestDamage(t *testing.T) { harmEachFile(t, 0) }

func TestDamageWithATail(t *testing.T) { harmEachFile(t, 50) }

func harmEachFile(t *testing.T, memoryKeys int) {
	t.Parallel()
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	rng, d := rand.New(rand.NewPCG(seed, 0)), newDisk(nil)
	s, c, m := busyStore(t, rng, d, memoryKeys)
	s.Close()
	s.opts.limits, s.opts.MemoryKeys = defaultLimits, 0 // so that these batches stay in the log
	for n := range uint64(4) {
		if n%2 == 0 {
			s = reopen(t, s)
		}
		m.add(c.Load(), []line{one("/a/last", n+1)})
		mustSend(t, s, "p", 13+n, one("/a/last", n+1))
	}
	s.Close()
	good := d.files()

	try := func(name string, offset int, data []byte) {
		t.Helper()
		files := maps.Clone(good)
		files[name] = data
		if data == nil {
			delete(files, name)
		}
		d := newDisk(files)
		_, err := Verify(d, testDir)
		if damage, ok := errors.AsType[*disk.DamageError](err); !ok || path.Base(damage.File) != name || damage.Offset > int64(offset) {
			t.Fatalf("%s harmed at %d: Verify says %v", name, offset, err)
		}
		s, err := openAgreed(testOptions(d, c))
		if err != nil {
			if !errors.As(err, new(*disk.DamageError)) {
				t.Fatalf("%s harmed at %d: %v", name, offset, err)
			}
			return
		}
		defer s.Close()
		defer func() {
			err := s.Backup(t.Context(), io.Discard)
			s.filesMu.RLock()
			// A file of keys that have all moved to the tail is dropped unread, and so the damage is gone.
			gone := memoryKeys > 0 && err == nil && strings.HasPrefix(name, disk.KeysKind) && !slices.Contains(s.saved.files(), name)
			s.filesMu.RUnlock()
			if !gone && !errors.As(err, new(*disk.DamageError)) {
				t.Fatalf("%s harmed at %d: Backup says %v", name, offset, err)
			}
		}()
		for _, sel := range []item.Selection{{}, {Prefix: "/b"}, {Since: at(1)}, {Counter: 1, Since: at(2)}} {
			if err := m.check(rng, s.Pin(), sel); err != nil && s.Health().Damage == nil {
				t.Fatalf("%s harmed at %d: %v", name, offset, err)
			}
		}
	}
	names := slices.Sorted(maps.Keys(good))
	for _, name := range names {
		data, first := good[name], 0
		if strings.HasPrefix(name, disk.LogKind) {
			first = disk.LogHeadBytes // the head has padding, and a spare watermark
		}
		for i := 0; i < 20 && first < len(data); i++ {
			offset := first + rng.IntN(len(data)-first)
			if i == 0 {
				offset = len(data) - 1
			}
			harmed := slices.Clone(data)
			harmed[offset] ^= 1 << rng.IntN(8)
			try(name, offset, harmed)
			if i%4 == 0 {
				try(name, offset, data[:offset])
			}
		}
		try(name, 0, nil)
	}
}

func TestWhatAFolderMustNotBeTakenFor(t *testing.T) {
	d := newDisk(nil)
	opts := testOptions(d, newClock())
	mustSend(t, mustOpen(t, opts), "p", 1, one("/a", 1))
	segment := disk.FileName(disk.LogKind, 2)
	for want, harm := range map[string]func(image){
		"the file is missing": func(files image) { delete(files, disk.StateName) },
		"run the release that wrote it": func(files image) {
			copy(files[segment], disk.Seal(segment, 0, binary.LittleEndian.AppendUint32([]byte(disk.Magic), disk.Format+1)))
		},
	} {
		files := d.files()
		harm(files)
		opts.FS = newDisk(files)
		if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A power loss tears the watermark that was being written. The other vouches for the batch before.
func TestATornWatermarkLeavesTheOneBefore(t *testing.T) {
	d := newDisk(nil)
	opts := testOptions(d, newClock())
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/first", 1))
	mustSend(t, s, "p", 2, one("/second", 1))
	segment := disk.FileName(disk.LogKind, 2)
	for _, torn := range []int{disk.WatermarkAt, 2 * disk.WatermarkAt} {
		files := d.files()
		files[segment][torn] ^= 1
		if report, err := Verify(newDisk(files), testDir); err != nil || report.Seq != 2 {
			t.Errorf("torn at %d: %+v, %v", torn, report, err)
		}
		files[segment][bytes.Index(files[segment], []byte("/first"))] ^= 1
		if _, err := Verify(newDisk(files), testDir); !errors.As(err, new(*disk.DamageError)) {
			t.Errorf("torn at %d, with the first batch damaged: %v", torn, err)
		}
	}
}

func TestAnUnreadableLogIsNotAShortOne(t *testing.T) {
	d := newDisk(nil)
	mustSend(t, mustOpen(t, testOptions(d, newClock())), "p", 1, one("/a", 1))
	files, name := d.files(), disk.FileName(disk.LogKind, 2)
	copy(files[name], disk.LogHead(name, 0, 0)) // the watermark did not reach the disk
	failing := errorfs.Wrap(newDisk(files), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && path.Base(op.Path) == name && op.Offset >= disk.LogHeadBytes {
			return syscall.EIO
		}
		return nil
	}))
	_, err := Verify(failing, testDir)
	wantError(t, err, syscall.EIO)
}

func TestAnArchiveCountsTheBatchesOfALogThatNoCheckpointHas(t *testing.T) {
	m := newShop(t)
	m.wait(1)
	var older *Archive
	for seq := uint64(1); seq <= 3; seq++ {
		m.ship(endedAt(minutes(1)), one("/a", 1))
		a := mustReadArchive(backupOf(t, m.s))
		if a.manifest.Seq != seq || older != nil && (a.Lacks(older) != nil || older.Lacks(a) == nil) {
			t.Fatalf("the backup after batch %d has %d batches, or does not go on from the one before", seq, a.manifest.Seq)
		}
		older = a
	}
}
