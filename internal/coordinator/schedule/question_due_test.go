package schedule

import (
	"testing"
	"time"
)

// A question whose answer an accepted loss has made void is repeated in the rest of its time.
func TestARepeatedQuestionIsAnsweredWhenItIsDue(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ wait, spent time.Duration }{
		{100 * time.Millisecond, 4 * time.Second}, {100 * time.Millisecond, 10 * time.Second},
		{3 * time.Second, 9 * time.Second}, {0, 45 * time.Second}, {45 * time.Second, 75 * time.Second},
	} {
		for _, delay := range []time.Duration{0, 4 * time.Second, time.Hour} {
			w := newWorld(Config{NoUpkeep: true})
			for range 3 {
				w.add(200*time.Millisecond, 512, "west", 300)
			}
			for _, slow := range w.sites[:2] {
				slow.lagging, slow.delay = true, delay
			}
			q := Question{K: 20, Cold: true, Wait: test.wait}
			left := q.TimeLeft() - time.Second - test.spent
			q.Due = w.now.Add(left)
			q.Sequel = true
			q.Spend(w.now, test.spent)
			all, asked := w.record(), w.put(q)
			w.run(2 * time.Minute)
			if g := all[asked]; g.Answer == nil || g.wait >= left || delay == 0 && !g.exact() {
				t.Errorf("%+v, with %v left and replies delayed by %v: %v", test, left, delay, g)
			}
		}
	}
}

// A question is asked anew after a takeover, or is held while a coordinator starts.
func TestTimeSpentElsewhereDoesNotPutOffAQuestionsEnd(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Second, 10 * time.Second, time.Minute} {
		for spent := time.Second; spent < wait+35*time.Second; spent += 8 * time.Second {
			for _, delay := range []time.Duration{0, 15 * time.Second, time.Hour} {
				w := newWorld(Config{NoUpkeep: true})
				for range 3 {
					w.add(200*time.Millisecond, 512, "west", 300)
				}
				for _, slow := range w.sites[:2] {
					slow.lagging, slow.delay = true, delay
				}
				q := Question{K: 20, Cold: true, Wait: wait, Admitted: true}
				q.Spend(w.now, spent)
				all, asked := w.record(), w.put(q)
				w.run(3 * time.Minute)
				if g := all[asked]; g.Answer == nil || spent+g.wait >= q.Limit() || delay == 0 && !g.exact() {
					t.Errorf("with a wait of %v, %v spent, and replies delayed by %v: %v", wait, spent, delay, g)
				}
			}
		}
	}
}

func TestARepeatedQuestionDoesNotCutAnotherShort(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	all := w.record()
	repeated, fresh := w.put(Question{K: 20, Due: w.now.Add(2 * time.Second)}), w.put(Question{K: 20})
	w.run(time.Minute)
	if g := all[repeated]; g.Answer == nil || g.wait >= 2*time.Second {
		t.Errorf("the repeated question got %v", g)
	}
	if g := all[fresh]; g.Answer == nil || !g.exact() {
		t.Errorf("the other got %v", g)
	}
}
