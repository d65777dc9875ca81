package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
)

// docs/internals/format.md: damage in a key "is met when a question needs that block; the branch is then missing from that
// answer". One flipped bit in the text of one old key must not make a disk that takes every write refuse all batches for good.
func TestADamagedKeyStopsNoUpdates(t *testing.T) {
	d, c := newDisk(nil), newClock()
	s := mustOpen(t, testOptions(d, c))
	number := uint64(0)
	sendNewKeys := func() (err error) {
		number++
		var lines []line
		for i := range 50 {
			lines = append(lines, one(fmt.Sprintf("/some/object/%d/%d", number, i), 1))
		}
		for end := time.Now().Add(5 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			_, err = send(s, "p", number, lines...)
			if !errors.Is(err, ErrDisk) || time.Now().After(end) {
				return err
			}
		}
	}
	wantError(t, sendNewKeys(), nil)
	settle(s)
	wantError(t, s.Close(), nil)
	files, harmed := d.files(), 0
	for name, data := range files {
		if strings.HasPrefix(name, disk.KeysKind) {
			data[disk.HeaderBytes+5] ^= 1
			harmed++
		}
	}
	if harmed != 1 {
		t.Fatalf("there are %d key files, want 1", harmed)
	}

	opts := testOptions(newDisk(files), c)
	s = mustOpen(t, opts)
	for range 30 {
		if err := sendNewKeys(); err != nil {
			t.Fatalf("batch %d is refused for good: %v", number, err)
		}
	}
}

// The text of one old key is damaged. Every count is sound, and the disk may be about to fail altogether.
func TestADamagedKeyStopsNoBackups(t *testing.T) {
	d, c := newDisk(nil), newClock()
	s := mustOpen(t, testOptions(d, c))
	mustSend(t, s, "p", 1, everyKey(500)...)
	settle(s)
	wantError(t, s.Close(), nil)
	files := d.files()
	for name, data := range files {
		if strings.HasPrefix(name, disk.KeysKind) {
			data[disk.HeaderBytes+5] ^= 1
		}
	}
	s = mustOpen(t, testOptions(newDisk(files), c))
	if s.Backup(t.Context(), io.Discard) != nil { // it may first report what it has found
		settle(s)
		wantError(t, s.Backup(t.Context(), io.Discard), nil)
	}
}

// Each block of a key file in turn goes bad under a running branch.
func TestABackupOfADamagedKeyFileHasEveryCountAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	const keys = 300
	lines := everyKey(keys)
	read := func(archive []byte) *Archive {
		return must(ReadArchive(io.NewSectionReader(bytes.NewReader(archive), 0, int64(len(archive)))))
	}
	for block, lost := range []int{64, 64, 64, 64, 44, 0, 0, 0, 0} {
		opts := testOptions(vfs.NewMem(), newClock())
		s := mustOpen(t, opts)
		mustSend(t, s, "p", 1, lines...)
		settle(s)
		var sound, salvaged bytes.Buffer
		wantError(t, s.Backup(t.Context(), &sound), nil)
		k := s.keyFiles[0]
		file := must(opts.FS.OpenReadWrite(s.folder.Path(k.Name), vfs.WriteCategoryUnspecified))
		must(file.WriteAt([]byte("bad"), k.Offsets[block]+1))
		wantError(t, file.Close(), nil)
		if err := s.Backup(t.Context(), io.Discard); !disk.IsDamage(err) {
			t.Fatalf("block %d: the first backup gave %v", block, err)
		}
		wantError(t, s.Backup(t.Context(), &salvaged), nil)
		if err := CheckBackup(bytes.NewReader(salvaged.Bytes())); lost > 0 {
			wantError(t, err, backup.ErrPartial)
		} else {
			wantError(t, err, nil)
		}
		if err := read(salvaged.Bytes()).Lacks(read(sound.Bytes())); (err != nil) != (lost > 0) {
			t.Errorf("block %d: in place of a sound backup: %v", block, err)
		}

		opts.FS = vfs.NewMem()
		if report := must(Restore(opts.FS, opts.Dir, &salvaged)); report.Keys != keys || report.KeysWithoutText != lost {
			t.Errorf("block %d: %+v", block, report)
		}
		restored := mustOpen(t, opts)
		wantError(t, restored.AcceptLoss(), nil)
		unnamed := 0
		for _, l := range lines {
			p, id := restored.Pin(), testSecret.ID([]byte(l.key))
			table := must(p.Select(item.Selection{}))
			if got := table.Value(id); got != l.values[0] {
				t.Fatalf("block %d: %s has %d", block, l.key, got)
			}
			if key, _ := table.Key(id); disk.IsDamage(table.Err()) {
				unnamed++
			} else if key != l.key {
				t.Fatalf("block %d: %s is called %q", block, l.key, key)
			}
			p.Close()
		}
		if unnamed != lost {
			t.Errorf("block %d: %d keys have no text, want %d", block, unnamed, lost)
		}
		wantError(t, restored.Backup(t.Context(), io.Discard), nil)
	}
}

// spoiled is a running store of 300 keys in one file, which has five blocks of text, one of slots, two of bindings, and a last.
type spoiled struct {
	*testing.T
	s     *Store
	k     *keyFile
	lines []line
}

func toSpoil(t *testing.T) spoiled {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	lines := everyKey(300)
	mustSend(t, s, "p", 1, lines...)
	settle(s)
	return spoiled{t, s, s.keyFiles[0], lines}
}

// flip spoils a byte, or puts it right again.
func (x spoiled) flip(at int64) {
	file, b := must(x.s.opts.FS.OpenReadWrite(x.s.folder.Path(x.k.Name), vfs.WriteCategoryUnspecified)), make([]byte, 1)
	must(file.ReadAt(b, at))
	must(file.WriteAt([]byte{^b[0]}, at))
	wantError(x.T, file.Close(), nil)
}

// backup returns the second of two.
func (x spoiled) backup() []byte {
	var archive bytes.Buffer
	_ = x.s.Backup(x.Context(), io.Discard) // it finds the damage
	wantError(x.T, x.s.Backup(x.Context(), &archive), nil)
	return archive.Bytes()
}

func (x spoiled) restore(backup []byte) (*Store, *Report) {
	opts := testOptions(vfs.NewMem(), newClock())
	report := must(Restore(opts.FS, opts.Dir, bytes.NewReader(backup)))
	s := mustOpen(x.T, opts)
	wantError(x.T, s.AcceptLoss(), nil)
	return s, report
}

func mustReadArchive(backup []byte) *Archive {
	return must(ReadArchive(io.NewSectionReader(bytes.NewReader(backup), 0, int64(len(backup)))))
}

// A failing disk reads one block again, and loses another. Each backup has text that the other lacks.
func TestABackupThatLacksOtherTextReplacesNone(t *testing.T) {
	x := toSpoil(t)
	x.flip(x.k.Offsets[0])
	older := mustReadArchive(x.backup())
	wantError(t, mustReadArchive(x.backup()).Lacks(older), nil)
	x.flip(x.k.Offsets[0])
	wantError(t, mustReadArchive(x.backup()).Lacks(older), nil)
	x.flip(x.k.Offsets[1])
	if mustReadArchive(x.backup()).Lacks(older) == nil {
		t.Error("it may replace the only copy of the second block")
	}
}

func TestDamageAroundAKeyFilesBlocksCostsABackupNothing(t *testing.T) {
	for _, part := range []string{"header", "index", "trailer"} {
		x := toSpoil(t)
		x.flip(map[string]int64{"header": 9, "index": x.k.Offsets[x.k.Blocks()], "trailer": x.k.Size - 1}[part])
		if _, report := x.restore(x.backup()); report.Keys != 300 || report.KeysWithoutText != 0 {
			t.Errorf("with a bad %s: %+v", part, report)
		}
	}
}

func TestDamageToTwoRunsOfAKeyFileStopsNoBackups(t *testing.T) {
	x := toSpoil(t)
	x.flip(x.k.Offsets[0])
	x.flip(x.k.Offsets[x.k.firstBindingBlock()])
	x.restore(x.backup())
}

// The restored branch goes on taking keys, and merging its files. Each read is right, or fails.
func TestABranchThatWasRestoredWithoutSomeTextGivesNoWrongKey(t *testing.T) {
	t.Parallel()
	for block := range 5 {
		x := toSpoil(t)
		x.flip(x.k.Offsets[block])
		s, _ := x.restore(x.backup())
		lines := x.lines
		for i := range 12 {
			lines = append(lines, one(fmt.Sprint(lines[25*i].key, "/new"), 1))
			mustSend(t, s, "", 0, lines[len(lines)-1])
			settle(s)
		}
		s = reopen(t, s)
		var answered, failed int
		for i := 0; i < len(lines); i += 7 {
			key := lines[i].key
			for _, sel := range []item.Selection{{}, {Prefix: key}, {Prefix: key[:len(key)-1]}, {Prefix: key[:1]}} {
				var want float64
				for _, l := range lines {
					if strings.HasPrefix(l.key, sel.Prefix) {
						want += float64(l.values[0])
					}
				}
				p := s.Pin()
				table, err := p.Select(sel)
				if err == nil {
					total := table.Total()
					text, _ := table.Key(testSecret.ID([]byte(key)))
					err = table.Err()
					if err == nil && (total != want || text != key && lines[i].values[0] > 0) {
						t.Fatalf("block %d, %+v: %s is called %q, and the total is %v, want %v", block, sel, key, text, total, want)
					}
				}
				p.Close()
				switch {
				case err == nil:
					answered++
				case disk.IsDamage(err):
					failed++
				default:
					t.Fatal(err)
				}
			}
		}
		if answered == 0 || failed == 0 {
			t.Errorf("block %d: %d reads were answered and %d failed", block, answered, failed)
		}
	}
}

// What a retention has left out is known only from that baseline.
func TestDamageToTheHorizonsBaselineStopsNoBackups(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.opts.Retention = 3 * time.Hour
	m.reboot(0)
	for h := range int64(60) {
		m.add(h, 1)
		m.meet(0)
	}
	if m.s.published().Horizon == 0 {
		t.Fatal("it has no horizon")
	}
	x := spoiled{T: t, s: m.s, k: &keyFile{BlockFile: &disk.BlockFile{Name: disk.FileName(disk.BaselineKind, m.s.published().Horizon)}}}
	x.flip(disk.HeaderBytes)
	x.backup()
}

// A deadBlockFS fails each read of the blocks of one file, once that is named.
type deadBlockFS struct {
	vfs.FS
	name *atomic.Value
}

type deadBlockFile struct {
	vfs.File
	isBad func() bool
}

func (fs deadBlockFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return deadBlockFile{f, func() bool { return fs.name.Load() == fs.PathBase(name) }}, err
}

func (f deadBlockFile) ReadAt(b []byte, at int64) (int, error) {
	if f.isBad() && at <= disk.HeaderBytes && disk.HeaderBytes < at+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func TestABadSectorInAKeyFileStopsNoUpdates(t *testing.T) {
	fs := deadBlockFS{vfs.NewMem(), new(atomic.Value)}
	s := mustOpen(t, testOptions(fs, newClock()))
	for number := uint64(1); number <= 30; number++ {
		var lines []line
		for i := range 50 {
			lines = append(lines, one(fmt.Sprintf("/some/object/%d/%d", number, i), 1))
		}
		_, err := send(s, "p", number, lines...)
		for end := time.Now().Add(5 * time.Second); errors.Is(err, ErrDisk) && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			_, err = send(s, "p", number, lines...)
		}
		wantError(t, err, nil)
		if number == 1 {
			settle(s)
			fs.name.Store(s.keyFiles[0].Name)
		}
	}
}
