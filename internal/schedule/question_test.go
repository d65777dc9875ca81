package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/plan"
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
