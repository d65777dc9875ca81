package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// worldWithOneDown has so many branches that one of them is among the last few. It has answered so many questions.
func worldWithOneDown(t *testing.T, questions int) *world {
	w := newWorld(Config{NoUpkeep: true})
	for range stragglers + 1 {
		w.add(200*time.Millisecond, 512, "west", 5)
	}
	w.sites[1].Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	for range questions {
		w.await(t, &Question{K: 3})
	}
	return w
}

// leftOutOfARush has a branch lag by 2 s while 100 questions come in 10 s, and returns how many answers lack it.
func leftOutOfARush(w *world) (answers int) {
	w.sites[0].lagging, w.sites[0].delay = true, 2*time.Second
	all := w.record()
	for range 100 {
		w.put(Question{K: 3})
		w.run(100 * time.Millisecond)
	}
	w.run(time.Minute)
	for _, g := range all {
		answers += len(g.Missing) - 1
	}
	return answers
}

func TestARushDoesNotWaitForABranchThatHasBegunToLag(t *testing.T) {
	t.Parallel()
	if n := leftOutOfARush(worldWithOneDown(t, 100)); n < 100 {
		t.Errorf("%d answers waited for it", 100-n)
	}
}

func TestABranchThatHasAlwaysLaggedIsInMostAnswers(t *testing.T) {
	t.Parallel()
	if n := leftOutOfARush(worldWithOneDown(t, 1)); n > 1+100/answersPerLapse {
		t.Errorf("%d answers lack it", n)
	}
}

func TestAnIncompleteAnswerWaitsIfSeveralBranchesLagAtOnce(t *testing.T) {
	t.Parallel()
	w := worldWithOneDown(t, 0)
	for range 2 * stragglers {
		w.add(200*time.Millisecond, 512, "west", 5)
	}
	for _, s := range w.sites[2:4] {
		s.lagging, s.delay = true, 2*time.Second
	}
	all, q := w.record(), w.put(Question{K: 3})
	w.run(time.Minute)
	if len(all[q].Missing) != 1 {
		t.Error(all[q])
	}
}
