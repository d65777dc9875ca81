package store

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func backupOf(t *testing.T, s *Store) []byte {
	t.Helper()
	var backup bytes.Buffer
	wantError(t, s.Backup(t.Context(), &backup), nil)
	return backup.Bytes()
}

// Batch 2 is lost, and another takes its number. Only the older backup leaves room for the real one.
func TestABackupWithStandInsReplacesNoneWithoutThem(t *testing.T) {
	for _, reported := range []bool{true, false} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1, one("/mon", 1))
		good, old := mustReadArchive(backupOf(t, s)), copyOf(t, s)
		mustSend(t, s, "p", 2, one("/tue", 1))
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		// A branch that only waits for a replay mends itself, so its backups go on.
		wantError(t, mustReadArchive(backupOf(t, old)).Lacks(good), nil)

		if reported {
			wantGap(t, old, "p.lost-2", 2, 1)
		}
		mustSend(t, old, "p", 2)
		spoilt := mustReadArchive(backupOf(t, old))
		if err := spoilt.Lacks(good); err == nil || !strings.Contains(err.Error(), "accept-loss") {
			t.Errorf("reported %v: got %v", reported, err)
		}
		mustSend(t, old, "p", 3, one("/wed", 1))
		wantError(t, mustReadArchive(backupOf(t, old)).Lacks(spoilt), nil)
		wantError(t, old.AcceptLoss(), nil)
		wantError(t, mustReadArchive(backupOf(t, old)).Lacks(good), nil)
	}
}

// The lost batch is one that no coordinator saw.
func TestAReportedLossAloneKeepsTheOlderBackup(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/mon", 1))
	good := mustReadArchive(backupOf(t, s))
	wantGap(t, s, "p.lost-2", 2, 1)
	mustSend(t, s, "p", 2)
	if mustReadArchive(backupOf(t, s)).Lacks(good) == nil {
		t.Error("the stand-in passes for the batch")
	}
}
