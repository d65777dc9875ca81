package schedule

import (
	"testing"
	"time"
)

// A question that is asked again, after an accepted loss or a takeover, has only the rest of its time.
func TestARepeatedQuestionIsAnsweredWhenItIsDue(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ wait, spent time.Duration }{
		{100 * time.Millisecond, 29 * time.Second}, {100 * time.Millisecond, 35 * time.Second}, {3 * time.Second, 37 * time.Second},
		{0, 45 * time.Second}, {45 * time.Second, 75 * time.Second}, {time.Minute, 55 * time.Second}, {time.Minute, 20 * time.Second},
	} {
		for _, delay := range []time.Duration{0, 4 * time.Second, time.Hour} {
			w := newWorld(Config{NoUpkeep: true})
			for range 3 {
				w.add(200*time.Millisecond, 512, "west", 300)
			}
			for _, slow := range w.sites[:2] {
				slow.lagging, slow.delay = true, delay
			}
			q := Question{K: 20, Cold: true, Wait: test.wait, Sequel: true}
			left := q.Limit() - time.Second - test.spent
			q.Spend(w.now, test.spent)
			all, asked := w.record(), w.put(q)
			w.run(2 * time.Minute)
			if g := all[asked]; g.Answer == nil || g.wait >= left || delay == 0 && !g.exact() {
				t.Errorf("%+v, with %v left and replies delayed by %v: %v", test, left, delay, g)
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
