package roster

import (
	"errors"
	"testing"
)

// Bug 574. The reloading ledger has no watch, so only its write can show it the roster that was sent.
func TestAReloadGivesWayOnlyToALaterRosterAtAnotherCoordinator(t *testing.T) {
	etcd := newMemoryStore()
	here := withCopy(etcd)
	setRosters(t, here, "a b")
	for range 4 {
		setRosters(t, here, "a b", "a b")
		asked := here.ResentElsewhere()
		setRosters(t, withCopy(etcd), "a b")
		if _, err := here.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a"), Asked: true, Resent: &asked}); !errors.Is(err, ErrSentMeanwhile) {
			t.Fatalf("the reload gave %v", err)
		}
	}
	asked := here.ResentElsewhere()
	setRosters(t, here, "a b")
	change, err := here.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a"), Asked: true, Resent: &asked})
	if err != nil || change.Version != 2 || len(here.all.Resent) > 2 {
		t.Errorf("the reload gave %+v and %v, and the record has %v", change, err, here.all.Resent)
	}
}
