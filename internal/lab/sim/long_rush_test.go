package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// longestRefusal has so many askers put one large question each, and again a second after each refusal.
// All must get an exact answer in the end. It returns the longest time for which one was refused.
func longestRefusal(t *testing.T, askers int) (longest time.Duration) {
	f := newFleet(t, 3, 5000, Config{Cores: 8, Sites: newSites(t, 3, "128kbps/400ms")})
	f.RunUntil(f.Now().Add(30 * time.Second))
	start, left := f.Now(), askers
	var ask func(asker string)
	ask = func(asker string) {
		f.Ask(0, asker, client.Question{By: "requests", K: 1000, Cold: true}, time.Hour, func(a *client.Answer, err error) {
			if errors.Is(err, schedule.ErrBusy) {
				longest = f.Now().Sub(start)
				f.At(f.Now().Add(time.Second), func() { ask(asker) })
				return
			}
			left--
			if err != nil || a.Status != client.Exact {
				t.Errorf("the question of %s got no exact answer: %v", asker, err)
			}
		})
	}
	for i := range askers {
		ask(fmt.Sprint("asker ", i))
	}
	f.RunWhile(func() bool { return left > 0 && f.Now().Sub(start) < time.Hour })
	if left > 0 {
		t.Fatalf("%d questions have no answer after an hour", left)
	}
	return longest
}

// Each question takes 16 s alone.
func TestARushIsRefusedNoLongerThanItsWorkTakes(t *testing.T) {
	t.Parallel()
	const askers, each = 20, 18 * time.Second
	if longest := longestRefusal(t, askers); longest > askers*each {
		t.Errorf("a question was refused for %v", longest)
	}
}

// Each question takes many seconds of a share of 8 KB a second. Forty cannot all begin in two minutes and end 70 s later.
func TestNoQuestionOfALargeRushIsRefusedForMinutes(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 540, "a question was refused for") {
		return
	}
	if longest := longestRefusal(t, 40); longest > 2*time.Minute {
		t.Errorf("a question was refused for %v", longest)
	}
}
