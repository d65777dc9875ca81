package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/item"
)

// climbingDesk has branches whose own items hide the shared ones, which are too small for a branch to watch.
func climbingDesk() *desk {
	var sites []*site
	for b := range 32 {
		counts := map[string]uint64{}
		for i := range 1200 {
			counts[fmt.Sprint("/", b, "/", i)] = uint64(30 + 400/(i+1))
		}
		for i := range 50 {
			counts[fmt.Sprint("/shared/", i)] = 2
		}
		sites = append(sites, newSite(fmt.Sprint("b", b), counts))
	}
	return newDesk(sites, plainLink)
}

func (d *desk) offers(key string) bool {
	return d.newcomers.since(0, item.Selection{}, 1, 1000)[d.Secret.ID([]byte(key))] == key
}

func TestAnItemThatClimbsFarDownEveryListIsNamedInTime(t *testing.T) {
	d := climbingDesk()
	first, _ := d.ask(t, 0, 10, 20)
	d.settle(t, 0)
	d.watch(t, first.Guess.Tau)
	for n := range 4 {
		for b, s := range d.sites {
			// Chance gives each branch some other shared item.
			s.add(map[string]uint64{"/shared/0": 4, fmt.Sprint("/shared/", 1+(b+32*n)%49): 1})
		}
		d.watch(t, first.Guess.Tau)
	}
	if result, _ := d.wantOneRound(t, 0, 10); result.Rows()[0].Key != "/shared/0" || len(d.newcomers.list) != 1 {
		t.Errorf("the first row is %v, and there are %d newcomers", result.Rows()[0], len(d.newcomers.list))
	}
}

func TestItemsThatKeepInStepAreNotNewcomers(t *testing.T) {
	d := climbingDesk()
	for n := range 2 * halvingWatches {
		for _, s := range d.sites[:8] {
			// Each time, all scouts see the same twentieth of the items grow by half.
			more := map[string]uint64{}
			for _, e := range s.table(s.seq(), "") {
				if e.ID.Lo%20 == uint64(n%20) {
					more[e.Key] = (e.Value + 1) / 2
				}
			}
			s.add(more)
		}
		d.watch(t, item.MaxValue)
	}
	if slices.ContainsFunc(d.newcomers.list, func(c newcomer) bool { return c.shared }) {
		t.Errorf("the newcomers are %v", d.newcomers.list)
	}
}

func TestOneScoutCannotMakeAClimber(t *testing.T) {
	d := climbingDesk()
	for n := range 8 {
		d.sites[0].add(map[string]uint64{"/shared/0": uint64(1 + n/2)})
		if d.watch(t, 1); d.offers("/shared/0") {
			t.Fatalf("after %d watches it is offered", n)
		}
	}
}

func TestAScoutThatFailsOrSlowsIsReplacedAndOneThatForgetsGoesOn(t *testing.T) {
	d := climbingDesk()
	d.watch(t, 1)
	for range 2 * halvingWatches {
		branches := d.branches(0)
		branches[0].Absent, branches[1].Link.Up = true, plainLink.Up/16
		d.run(d.watcher.NewWatch(d.Fleet, branches, watchTag, 1), 0, branches).toEnd(t)
	}
	for _, s := range d.sites {
		s.forget()
		s.add(map[string]uint64{"/shared/0": 8})
	}
	if d.watch(t, 1); d.watcher.team[0] != nil || d.watcher.team[1] != nil || len(d.watcher.team) != len(d.sites)/scoutShare || !d.offers("/shared/0") {
		t.Errorf("the scouts are %v, and the newcomers %v", d.watcher.team, d.newcomers.list)
	}
}
