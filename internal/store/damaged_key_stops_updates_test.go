package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
)

// docs/format.md: damage in a key "is met when a question needs that block; the branch is then missing from that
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
		if strings.HasPrefix(name, keysKind) {
			data[headerBytes+5] ^= 1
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
		if strings.HasPrefix(name, keysKind) {
			data[headerBytes+5] ^= 1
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
		file := must(opts.FS.OpenReadWrite(s.folder.path(k.name), vfs.WriteCategoryUnspecified))
		must(file.WriteAt([]byte("bad"), k.offsets[block]+1))
		wantError(t, file.Close(), nil)
		if err := s.Backup(t.Context(), io.Discard); !isDamage(err) {
			t.Fatalf("block %d: the first backup gave %v", block, err)
		}
		wantError(t, s.Backup(t.Context(), &salvaged), nil)
		wantError(t, CheckBackup(bytes.NewReader(salvaged.Bytes())), nil)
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
			if key, _ := table.Key(id); isDamage(table.Err()) {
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
