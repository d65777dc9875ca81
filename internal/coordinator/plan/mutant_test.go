package plan

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

func TestNoMutantGivesAWrongAnswer(t *testing.T) {
	mutation.CheckRandom(t, "TestAsAMutant", "coordinator/plan")
}

func TestTinyLimitsCostNoAnswer(t *testing.T) {
	mutation.CheckWithTinyLimits(t, "TestQueriesAgree|TestTPUTAgrees|SeveralSetsOfBooks", "-rapid.checks=1000", "-rapid.nofailfile", "-rapid.shrinktime=1s")
}

// TestAsAMutant goes on to the next fleet whenever a query fails, for only a wrong answer counts.
func TestAsAMutant(t *testing.T) {
	first := int(mutation.Scenario(t)) * 100
	for i, scenario := range []func(*rapid.T){askByTPUT, askByTPUT, askAtRandom, askAtRandom, askAtRandom, askAtRandom, askAtRandom, askAtRandom} {
		rapid.Custom(func(t *rapid.T) bool {
			defer func() { _ = recover() }()
			scenario(t)
			return true
		}).Example(first + i)
	}
}
