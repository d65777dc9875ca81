package main

import (
	"path/filepath"
	"testing"
	"time"
)

// Bug 490. The note has no time limit, so it must not outlast the retention that it speaks of.
func TestAJoinsNoteGoesOnceAnotherRetentionIsShared(t *testing.T) {
	const copied = 840 * time.Hour
	for shared, stays := range map[time.Duration]bool{copied: true, 2 * copied: false, 0: false} {
		identity := filepath.Join(t.TempDir(), "leeds.pem")
		if err := noteCopied(identity, copied.String()); err != nil {
			t.Fatal(err)
		}
		dropOutdatedNote(identity, shared)
		if whenCopied(identity, copied).IsZero() == stays {
			t.Errorf("after %v was shared, the note stays: %t", shared, !stays)
		}
	}
}
