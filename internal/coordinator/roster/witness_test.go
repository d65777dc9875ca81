package roster

import (
	"errors"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// The first store is a trial's, or the fleet's lost one. The second is then the fleet's, or was begun by a stale
// file. Both histories have these very steps, and in the latter an exact answer would lack b.
func TestAStrayCoordinatorsStampLooksLikeALostStores(t *testing.T) {
	first, second := live(t, newMemoryStore(), "b"), live(t, newMemoryStore(), "a")
	show(second, first)
	if second.Outdated() == nil {
		t.Fatal("a lost roster goes unnoticed")
	}
	accept(t, second)
	if !show(second, first) || second.Outdated() != nil {
		t.Error("one command does not settle it")
	}
}

// A thief has the key that sealed the true stamp, so it can do to a copy of the store whatever the fleet could have done and lost.
func TestAThiefsStampLooksLikeThatOfALostChange(t *testing.T) {
	backup := live(t, newMemoryStore(), "a").store.(*memoryStore)
	stamp, _ := live(t, backup, "!c0ffee").Stamp()
	l := live(t, backup, "")
	if l.Witness(stamp, "first", true, "a branch") || l.Outdated() == nil {
		t.Error("a lost revocation goes unnoticed")
	}
}

func TestARevocationIsStoredThoughARotationWasMissed(t *testing.T) {
	l := live(t, newMemoryStore(), "a")
	before := l.state().Stamp
	l.WatchRotations(func() bool { return true })
	if _, err := l.Revoke(t.Context(), client.Revocation{Serial: "ab"}); !errors.Is(err, ErrOutdated) || !l.Revoked("ab") || l.state().Stamp == before {
		t.Errorf("got %v, and the revocations are %v", err, l.Revocations())
	}
}

func TestAStrayCoordinatorsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	fleet, trial := live(t, newMemoryStore(), "a"), live(t, newMemoryStore(), "b")
	show(fleet, trial)
	if err := fleet.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}

func TestAThiefsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	l := live(t, newMemoryStore(), "a")
	forge(l, 1, "first", true)
	if err := l.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}
