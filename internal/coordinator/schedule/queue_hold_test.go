package schedule

import (
	"testing"
	"time"
)

// heldWorld has a question that has been held for ten seconds, and notes every answer.
func heldWorld(t *testing.T, wait time.Duration) (w *world, held *Question, answers map[*Question]Answer) {
	w, answers = newWorld(Config{NoUpkeep: true}), map[*Question]Answer{}
	for range 4 {
		w.add(600*time.Millisecond, 128, "west", 100)
	}
	w.observe()
	w.answered = func(a Answer) { answers[a.Question] = a }
	held = &Question{K: 10, Wait: wait, Hold: make(chan struct{})}
	w.Ask(w.now, held)
	w.run(10 * time.Second)
	if held.job == nil || held.job.started || len(answers) > 0 {
		t.Fatalf("the question has not waited in the queue: %+v", answers)
	}
	return w, held, answers
}

func wantExactSince(t *testing.T, a Answer, released time.Time) {
	t.Helper()
	if o := a.Outcome; o == nil || !o.Verdict.Exact() || o.Start.Before(released) || len(o.Explanation.Rounds) > mostRounds {
		t.Errorf("after a release at %v, the outcome is %+v, %v", released, o, a.Err)
	}
}

func TestAHoldThatOutlastsTheWaitCostsNoBranch(t *testing.T) {
	t.Parallel()
	w, q, answers := heldWorld(t, 100*time.Millisecond)
	released := w.now
	if !w.Release(q) {
		t.Fatal("it has lost its place")
	}
	w.run(q.arrived.Add(q.TimeLeft()).Sub(released))
	wantExactSince(t, answers[q], released)
}

func TestAJobThatStartedDuringAHoldDoesNotServeTheHeldQuestion(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{300 * time.Millisecond, 10 * time.Second} {
		w, q, answers := heldWorld(t, 0)
		other, asked := &Question{K: 10}, w.now
		w.Ask(asked, other)
		w.run(later)
		released := w.now
		if w.Release(q) {
			t.Fatalf("it is to be served by a job that started %v before its release", later)
		}
		w.Withdraw(released, q)
		again := q.Anew(released)
		w.Ask(released, again)
		w.run(10 * time.Second)
		wantExactSince(t, answers[other], asked)
		wantExactSince(t, answers[again], released)
		if len(w.jobs) > 0 {
			t.Errorf("%d jobs are left", len(w.jobs))
		}
	}
}

func TestAHeldQuestionThatIsWithdrawnLeavesNoJob(t *testing.T) {
	t.Parallel()
	w, q, _ := heldWorld(t, 0)
	w.Withdraw(w.now, q)
	if len(w.jobs) > 0 {
		t.Errorf("%d jobs are left", len(w.jobs))
	}
}
