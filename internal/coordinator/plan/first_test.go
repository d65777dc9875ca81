package plan

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// Each branch has 120 keys under the prefix, far below the end of its listing. A quarter of the links are slow.
func TestSlowLinksSendNoLongListAndNoKeyUnasked(t *testing.T) {
	t.Parallel()
	sites := tabulate(120, 120, "/0/%d", func(i, b int) uint64 { return uint64(1 + (1000+b)/(i+1)) })
	d := newDesk(sites, Link{RTT: .3, Up: 250e3, Down: 250e3, Share: 1})
	d.surveyBriefly(t)
	branches := d.branches(1)
	for b := range len(branches) / 4 {
		branches[b].Link = slowLink
	}
	q := NewQuery(d.Fleet, 10, branches, d.options(1, 60))
	round := q.askForLeaders(q.Catalogue.search(q.Selection, q.members, 10), q.spareBytes())
	slow, fast := round.Reads[0].Ask, round.Reads[len(branches)/3].Ask
	if slow.AllLeaders >= 120 || slow.LeaderKeys > 0 || fast.AllLeaders < 120 || fast.LeaderKeys < 10 {
		t.Errorf("a slow link is asked %v, and a fast one %v", slow, fast)
	}
}

// keysOfOneFingerprint returns two keys that share one.
func keysOfOneFingerprint() (a, b string) {
	seen := map[item.Fingerprint]string{}
	for i := 0; ; i++ {
		key := fmt.Sprint("/0/own/", i)
		fp := reporttest.Secret.ID([]byte(key)).Fingerprint(item.FingerprintBits)
		if seen[fp] != "" {
			return seen[fp], key
		}
		seen[fp] = key
	}
}

// Each of the two has two fifths of τ at one branch. Neither would survive alone.
func TestLosersThatShareAFingerprintCostNoRound(t *testing.T) {
	t.Parallel()
	for surveyed, rounds := range map[bool]int{true: 1, false: 2} {
		sites := tabulate(20, 3000, "/0/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) })
		a, b := keysOfOneFingerprint()
		sites[0].add(map[string]uint64{a: 8e5})
		sites[1].add(map[string]uint64{b: 8e5})
		d := newDesk(sites, slowLink)
		if surveyed {
			d.surveyBriefly(t)
		}
		if result, run := d.ask(t, 0, 10, 60); !result.Exact() || len(run.rounds) != rounds {
			t.Errorf("it took %s", run.story())
		}
	}
}

func TestOneHugeItemDoesNotWeighItsList(t *testing.T) {
	t.Parallel()
	var h item.Histogram
	for i := range uint64(500) {
		h[item.LevelOf(1e6/(i+1))]++
	}
	usual := steadyTotal(&h)
	h[item.LevelOf(1e9)]++
	if with := steadyTotal(&h); with > 1.1*usual || usual < 4e6 {
		t.Errorf("the list weighs %.0f, and %.0f with it", usual, with)
	}
}

func TestTwoCountersHaveTheirDeepestListsOnOtherLinks(t *testing.T) {
	t.Parallel()
	sites := tabulate(40, 10, "/all/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) })
	deepest := map[int]bool{}
	for counter := range 2 {
		s := NewSurvey(Fleet{}, newDesk(sites, slowLink).branches(0), counter, make([]*Catalogue, 2), nil)
		deepest[s.deepestFirst()[0]] = true
	}
	if len(deepest) != 2 {
		t.Error("two counters have their deepest list on one link")
	}
}
