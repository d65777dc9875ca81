package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

func TestAReportStandsOnlyWhileItsSenderIsNotRevoked(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{}, 100)
	thief, honest := w.sites[0], w.sites[1]
	thief.sender, honest.sender = 1, 3
	thief.counts["/poison"], thief.batches = 1<<40, 1000
	questions := []Question{{K: 3}, {K: 3, MaxAge: time.Hour}, {K: 3, Selection: item.Selection{Prefix: "/p"}}}
	want := func(when string, w *world, bounded, poisoned bool) {
		t.Helper()
		for _, q := range questions {
			a, _ := w.await(t, &q)
			_, has := a.Snapshots[thief.Name]
			_, hasOther := a.Snapshots[honest.Name]
			listed := slices.ContainsFunc(a.Items, func(it client.Item) bool { return it.Key == "/poison" })
			outside := slices.ContainsFunc(a.Outsiders, func(it client.Outsider) bool { return it.Key == "/poison" })
			// Only the rows of the branches that answered can keep it out.
			kept := len(a.Items) == q.K && slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Branch == thief.Name })
			if has != bounded || listed != (poisoned && !kept) || outside != (poisoned && kept) || !hasOther {
				t.Errorf("%s, %q has %+v at %v", when, q.Selection.Prefix, a.Items, a.Snapshots)
			}
		}
	}
	want("at first", w, true, true)
	w.run(5 * time.Minute)
	w.takeAway(thief)
	w.takeAway(honest)
	want("while it is away", w, true, true)
	saved := append(w.unsavedHeads(), w.Unsaved(w.now, true)...)

	w.revoked, w.published = proof.Senders{Listed: map[proof.Sender]bool{1: true}}, new(*w.published)
	w.observe()
	want("once it is revoked", w, false, false)
	next := w.restart(t, saved)
	next.revoked = w.revoked
	next.observe()
	want("after a restart", next, false, false)

	delete(thief.counts, "/poison")
	thief.sender, thief.batches = 5, 0
	thief.Epoch++
	w.bringBack(thief)
	want("with a new machine", w, true, false)
	w.takeAway(thief)
	want("while that one is away", w, true, false)
}
