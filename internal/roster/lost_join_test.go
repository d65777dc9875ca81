package roster

import (
	"errors"
	"maps"
	"testing"
	"time"
)

func TestOnlyALostJoinEndsOpenInvitations(t *testing.T) {
	ctx, store := t.Context(), newMemoryStore()
	start := func() *Ledger {
		l := store.ledger()
		if err := l.Load(ctx); err != nil {
			t.Fatal(err)
		}
		return l
	}
	invite := func(l *Ledger, branches ...string) {
		for _, branch := range branches {
			if err := l.Invite(ctx, branch, []byte(branch), time.Now().Add(time.Hour)); err != nil {
				t.Fatal(err)
			}
		}
	}
	join := func(l *Ledger, branch, serial string, want error) {
		t.Helper()
		if err := l.Redeem(ctx, branch, []byte(branch), serial); !errors.Is(err, want) {
			t.Errorf("%s joining as %s got %v, want %v", serial, branch, err, want)
		}
	}

	first := start()
	invite(first, "a", "b")
	backup, lagging := maps.Clone(store.records), start()
	join(first, "a", "1", nil)
	stamp, _ := first.Stamp()
	lagging.Witness(Evidence{Stamp: stamp}, "a branch")
	join(lagging, "b", "2", nil)

	store.records = backup
	restored := start()
	restored.Witness(Evidence{Stamp: stamp}, "a branch")
	invite(restored, "c")
	join(restored, "c", "3", nil)
	// That join has hidden the loss from the stamps.
	restored = start()
	join(restored, "a", "thief", ErrInvitationExpired)
	invite(restored, "a")
	join(restored, "a", "4", nil)
}
