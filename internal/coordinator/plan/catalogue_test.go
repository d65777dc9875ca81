package plan

import (
	"fmt"
	"testing"
)

// zipfDesk has surveyed 40 slow branches, which have some keys in common and as many of their own.
func zipfDesk(t *testing.T) *desk {
	sites := tabulate(40, 1500, "/all/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) })
	for b, s := range sites {
		own := map[string]uint64{}
		for i := range 1500 {
			own[fmt.Sprint("/", b, "/", i)] = uint64(5e5 / (i + 1))
		}
		s.add(own)
	}
	d := newDesk(sites, slowLink)
	// Each survey has time for only some of the keys.
	for range 4 {
		d.surveyBriefly(t)
	}
	return d
}

// The branches' own keys give the catalogue enough candidates for either k, but its lists end before the last of 1,000 winners.
func TestACutBeyondTheCataloguesReachIsNotGuessed(t *testing.T) {
	t.Parallel()
	d := zipfDesk(t)
	options := d.options(0, 60)
	if d.catalogue.Len() < deepEnough*1000 {
		t.Fatalf("the catalogue has only %d keys", d.catalogue.Len())
	}
	for k, want := range map[int]string{100: "guess", 1000: "leaders"} {
		if round := NewQuery(d.Fleet, k, d.branches(0), options).Next(); round.Purpose != want {
			t.Errorf("the top %d begin with %s", k, round.Purpose)
		}
	}
}

func TestFewBranchesSendTheKeyOfAWinnerThatAGuessHasMissed(t *testing.T) {
	t.Parallel()
	d := zipfDesk(t)
	for _, s := range d.sites {
		s.add(map[string]uint64{"/new": 2e6})
	}
	result, run := d.ask(t, 0, 10, 60)
	asked := 0
	for _, read := range run.rounds[len(run.rounds)-1].Reads {
		if read != nil && read.Ask.Keys != nil {
			asked++
		}
	}
	if !result.Exact() || len(run.rounds) != 2 || asked > likelyHolders {
		t.Errorf("%s asked %d branches for keys", run.story(), asked)
	}
}

// The prefix has a large part of every list, so the catalogue expects thousands of keys under it.
func TestAFewPopularKeysAreListedWhole(t *testing.T) {
	t.Parallel()
	sites := tabulate(40, 4000, "/1/%d", func(i, _ int) uint64 { return uint64(1 + 1e4/(i+1)) })
	popular := map[string]uint64{}
	for i := range uint64(80) {
		popular[fmt.Sprint("/0/", i)] = 1e6 + i
	}
	for _, s := range sites {
		s.add(popular)
	}
	d := newDesk(sites, slowLink)
	d.surveyBriefly(t)
	if result, run := d.ask(t, 1, 40, 60); !result.Exact() || len(run.rounds) != 1 {
		t.Errorf("it took %s", run.story())
	}
}

// surveyBriefly surveys every branch, and asks none for a full outline.
func (d *desk) surveyBriefly(t *testing.T) {
	s := NewSurvey(d.Fleet, d.branches(0), 0, []*Catalogue{d.catalogue}, nil)
	d.run(s, 0, d.branches(0)).toEnd(t)
	d.catalogue = s.Catalogue()
}
