package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
)

// A view's guess has failed, so that its reports must all be fetched again. One job is doing that.
func TestAFamiliarQuestionFollowsALongJobOnItsView(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.await(t, &Question{K: 200})
	w.planned = func(round *plan.Round) {
		for _, read := range round.Reads {
			read.Up = 50 << 10
		}
	}
	all, first := w.record(), w.put(Question{K: 200})
	w.run(100 * time.Millisecond)
	w.planned = nil
	second := w.put(Question{K: 200})
	w.sent = func([]*Call) {
		if _, over := all[first]; !over && second.job.started {
			t.Error("the same reports are fetched twice at once")
		}
	}
	w.run(time.Minute)
	if !all[first].exact() || !all[second].exact() {
		t.Errorf("%v; %v", all[first], all[second])
	}
}

// Each question would share the other's job or its outcome, and the branch has a report that could bound it.
func TestABranchThatIsLeftOutHasNoPartInThatAnswerAlone(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.await(t, &Question{K: 10})
	all := w.record()
	without := w.put(Question{K: 10, MaxAge: time.Hour, Without: []string{"b01"}})
	w.run(time.Minute)
	later := w.put(Question{K: 10, MaxAge: time.Hour})
	first, second := w.put(Question{K: 10, Without: []string{"b01"}}), w.put(Question{K: 10})
	w.run(time.Minute)
	for _, q := range []*Question{without, first} {
		a := all[q]
		if len(a.Missing) != 1 || a.Missing[0].Branch != "b01" || a.Missing[0].Reason != client.Restarted || a.UnlistedUpper != nil {
			t.Errorf("without b01: %v", a)
		}
	}
	if !all[later].exact() || !all[second].exact() {
		t.Errorf("with b01: %v; %v", all[later], all[second])
	}
}
