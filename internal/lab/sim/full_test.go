package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Every other branch lacks one of its largest keys. The oracle still judges by all the traffic, through outages, evictions and kills.
func TestFullBranchesMakeNoAnswerWrong(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	full, away := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*leastFleets/4; seed++ {
		tr := &trial{dice: rand.New(rand.NewPCG(seed, 60)), counts: map[string]int{}, hour: 20 * time.Second}
		if err := tr.build(ordinary, seed, Config{OwnBases: true}); err != nil {
			t.Fatal(err)
		}
		w := tr.config.Workload
		for i := 0; i < len(tr.branches); i += 2 {
			tr.branches[i].unnamed = new(tr.secret.ID(w.AppendKey(nil, workload.NewItem(w.Branches[i].Shelves[0].Pool, 0))))
		}
		tr.end = tr.Now().Add(time.Minute)
		tr.askAll()
		tr.failBranches()
		tr.upsetAll()
		tr.RunUntil(tr.end)
		if err := errors.Join(tr.checkAnswers(t), tr.Err()); err != nil || len(tr.breaches) > 0 {
			t.Errorf("-seed %d (%s): %v %v", seed, tr.about, err, tr.breaches[:min(len(tr.breaches), 1)])
		}
		for _, c := range tr.cases {
			if slices.ContainsFunc(c.Answer.Missing, func(m client.Missing) bool { return m.Full }) {
				full++
			}
			if slices.ContainsFunc(c.Answer.Missing, func(m client.Missing) bool { return m.Reason == client.Unreachable }) {
				away++
			}
		}
		tr.Close()
	}
	if full == 0 || away == 0 {
		t.Errorf("%d answers list a full branch, and %d one that is away", full, away)
	}
}
