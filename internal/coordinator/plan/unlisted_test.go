package plan

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/wire"
)

// firstReplyBytes asks for the top k under a prefix, and returns the size of branch 0's first reply.
func firstReplyBytes(t *testing.T, d *desk, prefix, k int) (size int) {
	t.Helper()
	d.rogue = func(_ string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		if size == 0 && ask.Report != nil {
			size = proto.Size(pages[0])
		}
		return pages
	}
	d.views[prefix].guess = nil
	clear(d.views[prefix].reports)
	if result, r := d.ask(t, prefix, k, 20); !result.Exact() || r.rounds[0].Purpose != "guess" {
		t.Fatalf("it took %s", r.story())
	}
	d.rogue = nil
	return size
}

// It takes all the ceilings that it may, and has no cells. So it still sends twice what it does once it is listed.
func TestAHeavyBranchThatTheSurveyMissedSendsFewCeilings(t *testing.T) {
	t.Parallel()
	sites := sharedFleet(40, 3000)
	heavy := map[string]uint64{}
	for i := range 8000 {
		heavy[fmt.Sprint("/0/", i)] = uint64(1e7 / (i + 30))
	}
	sites[0].add(heavy)
	d := newDesk(sites, slowLink)
	branches := d.branches(0)
	branches[0].Absent = true
	for range 4 {
		s := NewSurvey(d.Fleet, branches, 0, []*Catalogue{d.catalogue}, nil)
		d.run(s, 0, branches).toEnd(t)
		d.catalogue = s.Catalogue()
	}
	unlisted := firstReplyBytes(t, d, 0, 200)
	d.surveyBriefly(t)
	if listed := firstReplyBytes(t, d, 0, 200); unlisted > 5*listed/2 {
		t.Errorf("it sent %d bytes, and %d once it was listed", unlisted, listed)
	}
}

func TestAListChangesABranchsPartOnlyBeyondChance(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fleet         float64
		found, listed int
		least, most   float64
	}{
		{0.002, 0, 200, 0.002, 0.002},
		{0.002, 2, 200, 0.002, 0.002},
		{0.0003, 200, 200, 0.8, 1},
		{0.5, 0, 200, 0, 0.03},
		{0.5, 0, 0, 0.5, 0.5},
	} {
		if got := ownPart(c.fleet, c.found, c.listed); got < c.least || got > c.most {
			t.Errorf("%+v: got %g", c, got)
		}
	}
}
