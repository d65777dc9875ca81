package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/wire"
)

// The counts are equal, so the last round is a list, and it is still coming when the time is up.
// The verdict on what it has brought takes seconds, as it does for millions of keys.
func TestAListThatUsesUpTheTimeLeavesSomeForItsVerdict(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(10*time.Millisecond, 100_000, "west", 0)
	for i := range 20_000 {
		w.sites[0].counts[fmt.Sprint("/", i)] = 7
	}
	w.sites[0].queued = true
	w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) time.Duration {
		if ask.Paged {
			return time.Second
		}
		return 0
	}
	w.planned = func(r *plan.Round) {
		if r.Paged {
			w.after(time.Second, func() { w.planning = 2 * time.Second })
		}
	}
	var took time.Duration
	w.answered = func(Answer) { took = w.now.Sub(w.origin) }
	w.put(Question{K: 100, Cold: true})
	w.run(2 * time.Minute)
	if took < time.Minute || took > 70*time.Second {
		t.Errorf("the answer took %v", took)
	}
}
