package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
)

// The first branch has thousands of leading items of its own, and the last round for those looks too long for the second.
func TestABranchThatFallsSilentInATrialIsListedAndOneThatIsSlowIsNot(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*site){
		"b00": func(s *site) { s.queued, s.delay = true, time.Hour },
		"b01": func(s *site) { s.silent = true },
	} {
		w := newWorld(Config{NoUpkeep: true})
		for _, kbps := range []int{100_000, 8, 100_000} {
			w.add(100*time.Millisecond, kbps, "west", 20)
		}
		for i := range uint64(15_000) {
			w.sites[0].counts[fmt.Sprint("/own/", i)] = 100_000_000 + i%300
		}
		tried := false
		w.planned = func(r *plan.Round) {
			if r.Trial {
				tried = true
				spoil(w.sites[1])
			}
		}
		answer, _ := w.await(t, &Question{K: 10})
		if !tried || len(answer.Missing) != 1 || answer.Missing[0].Branch != want {
			t.Errorf("tried is %v, and it lacks %+v, want %s", tried, answer.Missing, want)
		}
	}
}
