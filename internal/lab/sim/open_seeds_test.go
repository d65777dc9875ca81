package sim

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// The branch takes its way up, of 32 Kb/s, for one of 128. It fills the router's queue, where its acknowledgements wait for 5 s.
func TestABranchThatFillsItsOwnWayUpIsNotSilent(t *testing.T) {
	t.Parallel()
	if tr := runTrial(t, 212256, Config{OwnBases: true}); len(tr.breaches) > 0 {
		t.Error(tr.breaches[0])
	}
}

// The coordinator needs a second of its one core for each branch in an answer.
func TestAStarvedCoordinatorKeepsItsDeadlines(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 222, "the last answer took") {
		return
	}
	costs := slowCosts
	costs[AnswerBranch] = time.Second
	f := newFleet(t, 8, 100, Config{Cores: 1, Costs: costs})
	f.RunUntil(f.Now().Add(time.Minute))
	left, sent := 20, f.Now()
	for range left {
		f.Ask(0, "", client.Question{By: "requests", K: 10}, time.Hour, func(*client.Answer, error) { left-- })
	}
	f.RunWhile(func() bool { return left > 0 })
	if took := f.Now().Sub(sent); took > mostTime(client.Question{}) {
		t.Errorf("the last answer took %v", took)
	}
}
