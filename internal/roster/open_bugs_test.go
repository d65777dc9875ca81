package roster

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestARecoveryMakesEveryLostRevocationAgain(t *testing.T) {
	if knownbug.Open(t, 984, "is admitted again") {
		return
	}
	joinAll := func(l *Ledger, machine string) {
		for _, branch := range []string{"a", "b"} {
			check(t, l.Invite(t.Context(), branch, []byte(machine), time.Now().Add(time.Hour)))
			check(t, l.Redeem(t.Context(), branch, []byte(machine), branch+machine))
		}
	}
	old := live(t, newMemoryStore(), "a")
	joinAll(old, "1")
	lost := live(t, old.store.(*memoryStore), "")
	joinAll(lost, "2")
	show(old, lost)
	accept(t, old)
	if !old.Revoked("a1") || !old.Revoked("b1") {
		t.Error("a replaced machine is admitted again")
	}
}
