package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// More fingerprints are near the cut than a sum lists as peaks, and none of them survives.
// Then one of the crowd becomes the winner, and it is among the peaks that are left out.
func TestASurvivorBeyondTheListedPeaksIsOpened(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	var winner string
	var last item.ID
	for b := range 3 {
		w.add(400*time.Millisecond, 2000, "r", 0)
		for i := range proof.MaxPeaks * 5 / 4 {
			key := fmt.Sprint("/", i)
			w.sites[b].counts[key] = 850
			if id := reporttest.Secret.ID([]byte(key)); id.Compare(last) > 0 {
				winner, last = key, id
			}
		}
		w.sites[b].counts["/first"] = 1000
	}
	want := func(key string) {
		t.Helper()
		var got Answer
		w.answered = func(a Answer) { got = a }
		w.Ask(w.now, &Question{K: 1, Wait: time.Minute})
		w.run(2 * time.Minute)
		if got.Err != nil {
			t.Fatalf("with %s ahead: %v", key, got.Err)
		}
		if a := word(got); a.Status != client.Exact || a.Items[0].Key != key || a.Rounds > 3 {
			t.Fatalf("with %s ahead: %+v", key, a)
		}
	}
	want("/first")
	want("/first")
	w.sites[0].counts[winner] = 2000
	want(winner)
}
