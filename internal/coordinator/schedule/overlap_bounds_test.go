package schedule

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestABranchThatIsLostAfterRoundsHaveOverlappedIsStillBounded(t *testing.T) {
	t.Parallel()
	w := overlappingWorld()
	w.await(t, &Question{K: 3})
	lost := w.sites[7]
	lost.silent = true
	a, _ := w.await(t, &Question{K: 30, Explain: true, Selection: item.Selection{Prefix: "/"}})
	if rounds := a.Explain.Rounds; len(rounds) < 2 || rounds[1].Asked != leastOverlapped {
		t.Fatalf("the second round did not wait for it: %+v", rounds)
	}
	if _, named := a.Snapshots[lost.Name]; len(a.Missing) != 1 || !named || a.UnlistedUpper == nil {
		t.Errorf("the answer lacks %+v, and bounds other keys by %v", a.Missing, a.UnlistedUpper)
	}
}
