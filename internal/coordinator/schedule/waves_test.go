package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// stuckWorld has a large fleet that knows so many views. Its first branch's replies then wait 12 s for their link.
func stuckWorld(t *testing.T, views int) *world {
	w := newWorld(Config{NoUpkeep: true})
	w.add(200*time.Millisecond, 128, "east", 20)
	for range stragglers {
		w.add(200*time.Millisecond, 128, "west", 20)
	}
	for i := range views {
		w.await(t, &Question{K: 3, Selection: under("/", i)})
	}
	w.sites[0].queued, w.sites[0].delay = true, 12*time.Second
	return w
}

func TestAStuckLinkHoldsUpNoQuestionOnTheOtherBranches(t *testing.T) {
	t.Parallel()
	w := stuckWorld(t, 0)
	all := w.record()
	for i := range 10 {
		w.put(Question{K: 100, Selection: under("/", i), Asker: fmt.Sprint(i)})
	}
	w.run(5 * time.Second)
	q := w.put(Question{K: 100, Where: map[string][]string{"region": {"west"}}})
	w.run(2 * time.Minute)
	if all[q].wait > 3*time.Second {
		t.Error(all[q])
	}
	for _, g := range all {
		if !g.exact() {
			t.Error(g)
		}
	}
}

func TestQuestionsShareJobsWhileTheirViewWaitsForAStuckLink(t *testing.T) {
	t.Parallel()
	w := stuckWorld(t, 1)
	all, first := w.record(), w.lastPin
	for range 100 {
		w.put(Question{K: 3, Selection: under("/", 0)})
		w.run(100 * time.Millisecond)
	}
	w.run(time.Minute)
	if jobs := w.lastPin - first; jobs > 40 {
		t.Errorf("100 questions had %d jobs", jobs)
	}
	for _, g := range all {
		if !g.exact() {
			t.Fatal(g)
		}
	}
}

// Light questions take little of the links, but their calls are all that the cores have time for.
func TestLightQuestionsOnFullCoresLeaveNoOtherWithoutItsBranches(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Backlog: func() time.Duration { return time.Second }})
	w.port = Port{Packets: 200, Bytes: 1e9}
	for range 12 {
		w.add(200*time.Millisecond, 2000, "west", 5)
	}
	all := w.record()
	var q *Question
	for i := range 300 {
		w.put(Question{Key: "/0/0", Asker: fmt.Sprint(i)})
		if i == 20 {
			q = w.put(Question{K: 3, Selection: item.Selection{Filter: item.Filter{Contains: "/"}}})
		}
		w.run(250 * time.Millisecond)
	}
	w.run(time.Minute)
	if !all[q].exact() || all[q].wait > 2*defaultBudget {
		t.Error(all[q])
	}
}

func TestAQuestionOnFewBranchesDoesNotQueueForFullCores(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Backlog: func() time.Duration { return time.Second }})
	w.add(200*time.Millisecond, 256, "east", 20)
	for range 15 {
		w.add(200*time.Millisecond, 128, "west", 20)
	}
	w.sites[1].queued, w.sites[1].delay = true, 4*time.Second
	all := w.record()
	for i := range 8 {
		w.put(Question{K: 100, Selection: under("/", i), Asker: fmt.Sprint(i)})
	}
	w.run(5 * time.Second)
	q := w.put(Question{K: 100, Where: map[string][]string{"region": {"east"}}})
	w.run(2 * time.Minute)
	if !all[q].exact() || all[q].wait > 2*time.Second {
		t.Error(all[q])
	}
}
