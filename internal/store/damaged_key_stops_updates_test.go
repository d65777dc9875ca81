package store

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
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
	if knownbug.Open(t, 159) {
		return
	}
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
