package roster

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// etcd comes back empty. A coordinator that has just started makes an invitation before one that has run throughout
// writes back what it knows. The invitation is confirmed, so it must work, and the one that it replaced must not.
func TestAnInvitationMadeAfterTheStoreWasLostReplacesTheEarlierOne(t *testing.T) {
	if knownbug.Open(t, 2) {
		return
	}
	ctx, store, tomorrow := t.Context(), newMemoryStore(), time.Now().Add(24*time.Hour)
	running := store.ledger()
	if err := errors.Join(running.Invite(ctx, "b1", []byte("expired"), time.Now()), running.Invite(ctx, "b1", []byte("leaked"), tomorrow)); err != nil {
		t.Fatal(err)
	}

	clear(store.records)
	started := store.ledger()
	if err := errors.Join(started.Load(ctx), started.Invite(ctx, "b1", []byte("new"), tomorrow.Add(time.Second))); err != nil {
		t.Fatal(err)
	}
	running.mend()
	running.flush(ctx)

	if err := started.Redeem(ctx, "b1", []byte("leaked"), "thief"); err == nil {
		t.Error("the invitation that was replaced lets a machine join")
	}
	if err := started.Redeem(ctx, "b1", []byte("new"), "shop"); err != nil {
		t.Errorf("the newest invitation is refused: %v", err)
	}
}
