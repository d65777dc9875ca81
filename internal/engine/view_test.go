package engine

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/topk"
)

// Upkeep may pin a fleet that is still empty just before a question pins it loaded.
func TestOfTwoOverlappingPlansTheLaterStands(t *testing.T) {
	start := time.Now()
	plans := make([]*topk.Memory, 2)
	for i, tau := range []uint64{1, 5000} {
		plans[i] = topk.NewAdaptive(100, item.Secret{}, nil, topk.Options{}).Memory
		plans[i].K, plans[i].Tau = 100, tau
	}
	for _, finished := range [][]int{{0, 1}, {1, 0}} {
		v := newView(viewKey{})
		for _, i := range finished {
			v.learn(&inquiry{start: start.Add(time.Duration(i) * time.Second)}, nil, topk.Lesson{Memory: plans[i], Replanned: true})
		}
		if v.memory != plans[1] {
			t.Errorf("after finishing in the order %v, the view has τ = %d", finished, v.memory.Tau)
		}
	}
}

func TestAStandingViewIsSavedAtOnceWhenItGainsABranch(t *testing.T) {
	v := newView(viewKey{})
	v.standing = true
	for i, name := range []string{"a", "a", "b"} {
		v.saved = time.Now()
		in := &inquiry{start: time.Now(), roster: fleet.Selection{Members: []*fleet.Member{{Name: name}}}}
		v.learn(in, nil, topk.Lesson{Reports: []*topk.Report{{}}})
		if due := v.saved.IsZero(); due != (i != 1) {
			t.Errorf("after report %d, from %s: due at once is %v", i, name, due)
		}
	}
}
