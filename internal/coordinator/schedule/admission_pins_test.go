package schedule

import (
	"fmt"
	"testing"
	"time"
)

// A script asks for the leaders of each directory at each branch, all at once. No link has much to do, so only the pins are scarce.
// A question that cannot be answered within its budget is refused at once, and none takes over 70 s.
func TestQuestionsThatMustWaitForPinsAreRefusedOrAnsweredInTime(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Cores: 64})
	for range 100 {
		w.add(600*time.Millisecond, 2000, "west", 30)
	}
	var longest time.Duration
	asked, ended, refused := 0, 0, 0
	w.answered = func(a Answer) {
		ended, longest = ended+1, max(longest, w.now.Sub(a.Question.arrived))
		if a.Err != nil {
			refused++
		}
	}
	for ; asked < 12_000; asked++ {
		w.Ask(w.now, &Question{Selection: under("/", asked/100%10, "/"), K: 3, Cold: true, Asker: "script", Where: in("name", fmt.Sprintf("b%02d", asked%100))})
	}
	w.run(10 * time.Minute)
	if ended < asked || longest > 70*time.Second {
		t.Errorf("%d of %d questions have ended, %d were refused, and the longest wait was %v", ended, asked, refused, longest.Round(time.Second))
	}
}
