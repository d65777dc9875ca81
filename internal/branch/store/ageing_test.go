package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
)

const rightRetention, shortRetention = 35 * 24 * time.Hour, 5 * time.Hour

// withOldBatches returns a machine on its third day, which has had "/old" since its first.
func withOldBatches(t *testing.T, retention time.Duration) *machine {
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

// A new machine has its retention from the coordinator that it joined by, so the two are one party.
func TestAFolderForgetsNothingByAMistypedRetention(t *testing.T) {
	t.Parallel()
	for name, arrive := range map[string]func(*machine){
		"moved":    func(m *machine) { m.reboot(0) },
		"restored": (*machine).restoreElsewhere,
		"copied": func(m *machine) {
			m.reboot(0)
			wantError(m.T, markCopied(m.s), nil)
			wantError(m.T, m.s.AcceptLoss(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, right := range []time.Duration{rightRetention, 0} {
				m := withOldBatches(t, right)
				arrive(m)
				m.shareRetention(shortRetention)
				m.live(48, 96)
				m.shareRetention(shortRetention)
				m.live(96, 10*24)
				m.shareRetention(right)
				wantValue(t, m.s, "/old", 0, 0, 7)
			}
		})
	}
}

func TestAPersonShortensAFoldersRetentionOnce(t *testing.T) {
	t.Parallel()
	for _, former := range []time.Duration{rightRetention, 0} {
		m := withOldBatches(t, former)
		m.opts.Shorten = true
		m.shareRetention(shortRetention)
		m.opts.Shorten = false
		m.shareRetention(shortRetention)
		mustSend(t, m.s, "", 0, one("/later", 7))
		m.live(48, 96)
		m.wantKeys(1)
	}
}

func TestAFolderGoesOnForgettingByItsOwnRetention(t *testing.T) {
	t.Parallel()
	m := withOldBatches(t, 4*24*time.Hour)
	m.shareRetention(shortRetention)
	m.live(48, 4*24)
	m.wantKeys(2)
	m.live(4*24, 7*24)
	m.wantKeys(1)
}

func TestANewFolderForgetsByTheRetentionThatItIsGiven(t *testing.T) {
	t.Parallel()
	for _, meets := range []int64{0, 48} {
		m := newMachine(t)
		m.opts.Retention, m.opts.AwaitFleet = shortRetention, true
		m.reboot(0)
		mustSend(t, m.s, "", 0, one("/old", 7))
		m.live(0, meets)
		m.shareRetention(shortRetention)
		m.live(meets, 52)
		m.wantKeys(1)
	}
}

func TestAFolderThatHasMetNoCoordinatorForgetsNothingByAShorterRetention(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.opts.Retention, m.opts.AwaitFleet = rightRetention, true
	m.reboot(0)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.live(0, 72)
	m.shareRetention(shortRetention)
	m.live(72, 12*24)
	m.shareRetention(rightRetention)
	wantValue(t, m.s, "/old", 0, 0, 7)
}

// A folder of an earlier format has recorded no retention.
func TestAnUpgradedFolderTakesOnlyARetentionThatItsBatchesBearOut(t *testing.T) {
	t.Parallel()
	for had, takes := range map[time.Duration]bool{shortRetention: true, rightRetention: false, 0: false} {
		m := withOldBatches(t, had)
		m.live(48, 96)
		l := m.s.published().Copy()
		l.Policy, l.FirstPolicy = manifest.Policy{}, manifest.Policy{}
		g := &group{Store: &Store{opts: Options{Hour: time.Hour, Retention: shortRetention}}, manifest: l}
		if g.shortens() == takes {
			t.Errorf("after a retention of %v, that it takes %v is %t", had, shortRetention, !takes)
		}
	}
}

// A folder that waited would still have the short retention for the fleet's, and so trust one stale flag.
func TestALongerRetentionIsTakenAtOnce(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		m := withOldBatches(t, shortRetention)
		if restored {
			m.restoreElsewhere()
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
