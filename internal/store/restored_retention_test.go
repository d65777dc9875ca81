package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

const rightRetention, shortRetention = 35 * 24 * time.Hour, 5 * time.Hour

// withHistory returns a machine on its third day, which has had "/old" since its first.
func withHistory(t *testing.T, retention time.Duration) *machine {
	m := newMachine(t)
	m.opts.Retention, m.opts.AwaitFleet = retention, true
	m.reboot(0)
	m.s.MatchFleet()
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.live(0, 48)
	return m
}

// live takes a batch in every other hour from one to another.
func (m *machine) live(from, to int64) {
	for h := from + 1; h < to; h += 2 {
		m.add(h, 1)
		m.meet(0)
	}
}

// restoreElsewhere goes on with a backup on a new disk.
func (m *machine) restoreElsewhere() {
	backup := backupOf(m.T, m.s)
	m.opts.FS = vfs.NewMem()
	must(Restore(m.opts.FS, testDir, bytes.NewReader(backup)))
	m.restart()
	wantError(m.T, m.s.AcceptLoss(), nil)
}

// shareRetention restarts with a retention that a coordinator has too.
func (m *machine) shareRetention(retention time.Duration) {
	m.opts.Retention = retention
	m.restart()
	m.s.MatchFleet()
	m.meet(0)
}

func (m *machine) wantKeys(want int) {
	m.Helper()
	if keys := m.s.Health().Keys; keys != want {
		m.Fatalf("it has %d keys, want %d", keys, want)
	}
}

// Bug 490. A new machine has its retention from the coordinator that it joined by, so the two are one party.
func TestARestoredFolderForgetsNothingByAMistypedRetention(t *testing.T) {
	for _, right := range []time.Duration{rightRetention, 0} {
		m := withHistory(t, right)
		m.restoreElsewhere()
		m.shareRetention(shortRetention)
		m.live(48, 96)
		m.shareRetention(shortRetention)
		m.live(96, 8*24)
		m.shareRetention(right)
		wantValue(t, m.s, "/old", 0, 0, 7)

		// Once the backup's own retention has been shared, a change is two parties' again.
		m.shareRetention(shortRetention)
		m.live(8*24, 8*24+4)
		m.wantKeys(1)
	}
}

func TestABackupFromBeforeAChangeOfRetentionNeedsNoPerson(t *testing.T) {
	m := withHistory(t, rightRetention)
	m.restoreElsewhere()
	m.shareRetention(shortRetention)
	m.live(48, 10*24)
	m.wantKeys(1)
}

// The folder is moved to the new machine, and not restored.
func TestAMovedFolderForgetsNothingByAMistypedRetention(t *testing.T) {
	m := withHistory(t, rightRetention)
	m.opts.RetentionCopied = m.opts.Now()
	m.reboot(0)
	m.shareRetention(shortRetention)
	m.live(48, 52)
	m.shareRetention(rightRetention)
	wantValue(t, m.s, "/old", 0, 0, 7)
}

// The folder cannot tell this from a mistyped retention, so it waits for a person to take the join's note away.
func TestAFolderThatIsMovedDuringAChangeOfRetentionForgetsOnceAPersonAgrees(t *testing.T) {
	m := withHistory(t, rightRetention)
	m.opts.RetentionCopied = m.opts.Now()
	m.shareRetention(shortRetention)
	m.live(48, 10*24)
	m.wantKeys(2)
	m.opts.RetentionCopied = time.Time{}
	m.shareRetention(shortRetention)
	m.live(10*24, 10*24+4)
	m.wantKeys(1)
}

func TestANewFolderForgetsByACopiedRetention(t *testing.T) {
	m := newMachine(t)
	m.opts.AwaitFleet, m.opts.RetentionCopied = true, m.opts.Now()
	m.shareRetention(shortRetention)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.live(0, 48)
	m.wantKeys(1)
}

func TestAMistypedRetentionThatStandsForOverAWeekForgetsNothing(t *testing.T) {
	for name, arrive := range map[string]func(*machine){
		"moved":                        func(*machine) {},
		"restored":                     (*machine).restoreElsewhere,
		"joined with its clock behind": func(m *machine) { m.opts.RetentionCopied = m.opts.Now().AddDate(0, -1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			m := withHistory(t, rightRetention)
			m.opts.RetentionCopied = m.opts.Now()
			arrive(m)
			m.shareRetention(shortRetention)
			m.live(48, 10*24)
			m.shareRetention(rightRetention)
			wantValue(t, m.s, "/old", 0, 0, 7)
		})
	}
}

// Bug 490. An earlier build ran the folder, and recorded no policy.
func TestAMovedFolderThatHasNoPolicyForgetsNothingByACopiedRetention(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention, m.opts.AwaitFleet = rightRetention, true
	m.reboot(0)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.live(0, 72)
	m.opts.RetentionCopied = m.opts.Now()
	m.shareRetention(shortRetention)
	m.live(72, 12*24)
	m.shareRetention(rightRetention)
	wantValue(t, m.s, "/old", 0, 0, 7)
}

func TestANewFolderThatMeetsItsCoordinatorLateForgetsByACopiedRetention(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention, m.opts.AwaitFleet, m.opts.RetentionCopied = shortRetention, true, m.opts.Now().Add(12*time.Hour)
	m.reboot(0)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.live(0, 48)
	m.shareRetention(shortRetention)
	m.live(48, 52)
	m.wantKeys(1)
}

// Bug 490. An earlier build made the join, and left no note that it had copied the retention.
func TestAFolderThatIsKnownForACopyForgetsNothingForAWeek(t *testing.T) {
	m := withHistory(t, rightRetention)
	m.reboot(0)
	wantError(t, m.s.Copied(), nil)
	wantError(t, m.s.AcceptLoss(), nil)
	m.shareRetention(shortRetention)
	m.live(48, 8*24)
	m.wantKeys(2)
	m.live(8*24, 10*24)
	m.wantKeys(1)
}

// There is no note, and the folder has moved with its disk or to another path, so nothing shows that it has.
func TestAFolderThatIsMovedAfterAJoinWithNoNoteForgetsNothing(t *testing.T) {
	if knownbug.Open(t, 490) {
		return
	}
	m := withHistory(t, rightRetention)
	m.reboot(0)
	m.shareRetention(shortRetention)
	m.live(48, 52)
	m.shareRetention(rightRetention)
	wantValue(t, m.s, "/old", 0, 0, 7)
}

// Bug 497. A folder that waited would still have the short retention for the fleet's, and so trust one stale flag.
func TestALongerRetentionIsTakenAtOnce(t *testing.T) {
	for _, restored := range []bool{false, true} {
		m := withHistory(t, shortRetention)
		if restored {
			m.restoreElsewhere()
		} else {
			m.opts.RetentionCopied = m.opts.Now()
		}
		m.shareRetention(rightRetention)
		mustSend(t, m.s, "", 0, one("/kept", 7))
		m.live(48, 96)
		m.opts.Retention = shortRetention
		m.restart()
		m.live(96, 100)
		m.shareRetention(rightRetention)
		wantValue(t, m.s, "/kept", 0, 0, 7)
	}
}

func TestAFolderThatIsRestoredAfterAJoinWithNoNoteForgetsNothing(t *testing.T) {
	if knownbug.Open(t, 490) {
		return
	}
	m := withHistory(t, rightRetention)
	m.restoreElsewhere()
	m.shareRetention(shortRetention)
	m.live(48, 10*24)
	m.shareRetention(rightRetention)
	wantValue(t, m.s, "/old", 0, 0, 7)
}
