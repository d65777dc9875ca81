package sim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

func TestNoMutantGivesAWrongAnswer(t *testing.T) {
	mutation.CheckRandom(t, "TestAsAMutant", "coordinator/plan", "coordinator/schedule")
}

// With tiny limits a proof may be a list of every key, for which the worst links have no time and the least memory has no room.
func TestTinyLimitsCostNoAnswer(t *testing.T) {
	mutation.CheckWithTinyLimits(t, "TestPromises", "-fleets=100", "-last-may-be-incomplete")
}

// TestAsAMutant is a trial's storm, of which only the answers are judged. That is done as it goes, since a mutant may not live to the end.
func TestAsAMutant(t *testing.T) {
	seed := mutation.Scenario(t)
	*mostBranches = 12
	tr := &trial{dice: rand.New(rand.NewPCG(seed, 1)), counts: map[string]int{}, hour: 20 * time.Second}
	if err := tr.build(ordinary, seed, Config{OwnBases: true}); err != nil {
		t.Fatal(err)
	}
	defer tr.Close()
	tr.end = tr.Now().Add(time.Minute)
	tr.askAll()
	tr.failBranches()
	tr.upsetAll()
	for tr.Now().Before(tr.end) {
		tr.RunUntil(tr.Now().Add(5 * time.Second))
		tr.breaches = nil
		if err := tr.checkAnswers(t); err != nil {
			tr.breachf("%v", err)
		}
		for _, breach := range tr.breaches {
			mutation.Judge(errors.New(breach))
		}
		for range len(tr.cases) + len(tr.lookups) - len(tr.breaches) {
			mutation.Judge(nil)
		}
		tr.cases, tr.lookups = nil, nil
	}
}
