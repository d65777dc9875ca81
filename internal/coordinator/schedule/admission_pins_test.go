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

// Small questions of many askers take each pin as it frees, and a request of many parts is asked again each second.
func TestARequestIsAdmittedAsAWholeAndInTheEnd(t *testing.T) {
	t.Parallel()
	const points = 48
	w := newWorld(Config{NoUpkeep: true, Cores: 64})
	w.add(600*time.Millisecond, 100_000, "west", 30)
	w.observe()
	var answered, refused, flood int
	small := func() {
		flood++
		w.Ask(w.now, &Question{Key: "/a", Asker: fmt.Sprint(flood % 50)})
	}
	w.answered = func(a Answer) {
		switch {
		case a.Question.Parts == nil:
		case a.Err == nil:
			answered++
		default:
			refused++
		}
	}
	for second := 0; answered == 0; second++ {
		if second > 20 {
			t.Fatal("the request is still refused")
		}
		parts := &Parts{Count: points}
		for tick := range 20 {
			for range 40 {
				small()
			}
			for i := 0; tick == 0 && second > 0 && i < points; i++ {
				w.Ask(w.now, &Question{Key: "/b", Asker: "history", Parts: parts})
			}
			if len(w.jobs) > mostPins {
				t.Fatalf("%d jobs need a pin each", len(w.jobs))
			}
			w.run(50 * time.Millisecond)
		}
		if refused%points != 0 {
			t.Fatalf("%d points were refused", refused)
		}
		if w.promised[parts] != nil {
			w.run(time.Minute)
		}
		w.End(parts)
	}
	if answered != points || refused == 0 || len(w.promised) > 0 {
		t.Errorf("%d points were answered, %d refused, and %d requests still hold pins", answered, refused, len(w.promised))
	}
}
