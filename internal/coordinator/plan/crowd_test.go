package plan

import (
	"fmt"
	"strings"
	"testing"
)

// The catalogue has seen only the start of a crowd, and not the item that leads it. So the
// branches raise their thresholds above every name, and only a ceiling shows the winner.
func TestAWinnerThatStandsOutOfAGrownCrowdIsOpenedAndNothingIsListed(t *testing.T) {
	t.Parallel()
	for _, branches := range []int{1, 3} {
		d := newDesk(tabulate(branches, 500, "/0/%d", func(int, int) uint64 { return 850 }), Link{RTT: .01, Up: 16e3, Down: 16e3, Share: 1})
		d.survey(t, 1)
		grown := map[string]uint64{"/0/first": 1000}
		for i := range 10_000 {
			grown[fmt.Sprint("/0/new/", i)] = 850
		}
		for _, s := range d.sites {
			s.add(grown)
		}
		for range 2 {
			if result, r := d.ask(t, 1, 1, 60); !result.Exact() || strings.Contains(r.story(), "everything") || len(r.rounds) > 2 {
				t.Errorf("with %d branches: %s", branches, r.story())
			}
		}
	}
}

// The names were made for far fewer items, so the branch takes some stranger for one, and its first report is of no use.
func TestABranchThatHasOutgrownTheNamesSendsLeadersAndNothingIsListed(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(2, 15_000, "/0/%d", func(int, int) uint64 { return 850 }), Link{RTT: .01, Up: 1e6, Down: 1e6, Share: 1})
	d.NameBits = 12
	d.survey(t, 1)
	grown := map[string]uint64{"/0/first": 1000}
	for i := range 100_000 {
		grown[fmt.Sprint("/0/new/", i)] = 850
	}
	d.sites[0].add(grown)
	result, r := d.ask(t, 1, 1, 60)
	if !result.Exact() || !strings.Contains(r.story(), `"guess" "reports"`) || strings.Contains(r.story(), "everything") {
		t.Error(r.story())
	}
}

// With ties at the cut, only the keys can say which are in.
func TestOneBranchsLeadersAreTheAnswerUnlessTooManyTie(t *testing.T) {
	t.Parallel()
	for tied, rounds := range map[int]int{1: 1, 200: 3} {
		d := newDesk(tabulate(1, 2000, "/0/%d", func(i, _ int) uint64 { return uint64(1e6 / (1 + i/tied)) }), slowLink)
		if result, r := d.ask(t, 1, 100, 60); !result.Exact() || len(r.rounds) > rounds {
			t.Errorf("with %d tied: %s", tied, r.story())
		}
		d.settle(t, 1)
		d.wantOneRound(t, 1, 100)
	}
}

// The histograms leave out nearly all items, so the thresholds that they suggest are far too low, and names for so few would be far too short.
func TestBranchesWithItemsOnDiskNeedNoListOfEverything(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(3, 20_000, "/0/%d", func(i, b int) uint64 { return uint64(1e6/(i+1) + b) }), plainLink)
	for _, s := range d.sites {
		s.hot = 40
	}
	for _, k := range []int{10, 300, 300} {
		if result, r := d.ask(t, 1, k, 20); !result.Exact() || strings.Contains(r.story(), "everything") {
			t.Errorf("top %d: %s", k, r.story())
		}
	}
}
