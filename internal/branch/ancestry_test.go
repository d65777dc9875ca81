package branch

import (
	"os"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAMarkFromAnyNumberOfRestartsAgoIsNoNewLoss(t *testing.T) {
	tier.Slow(t)
	m := newMachine(t)
	b := m.send("p")
	snap := b.store.Pin()
	seen := snap.Tip(0)
	snap.Close()
	b.stop()
	replay := []string{"q", "p", "p", "p", "p"}
	for range 80 {
		m.send("p").stop()
		replay = append(replay, "p")
	}
	for range 2 {
		check(t, os.RemoveAll(m.Dir))
		m.send(replay...).stop()
	}

	b = m.send()
	check(t, b.store.Owe(nil, seen))
	snap = b.store.Pin()
	defer snap.Close()
	if snap.Losses() != 1 || !snap.Holds(seen) {
		t.Errorf("it has had %d losses, and is %+v", snap.Losses(), b.store.Health())
	}
}
