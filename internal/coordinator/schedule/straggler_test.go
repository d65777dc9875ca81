package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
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
	for _, keptUp := range []int{1, 100} {
		if n := leftOutOfARush(worldWithOneDown(t, keptUp)); n < 100 {
			t.Errorf("after it had kept up with %d questions, %d answers waited for it", keptUp, 100-n)
		}
	}
}

func TestABranchThatHasAlwaysLaggedIsInMostAnswers(t *testing.T) {
	t.Parallel()
	if n := leftOutOfARush(worldWithOneDown(t, 0)); n > 1+100/12 {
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

func TestLagIsNoEvidenceIfSeveralBranchesThatHadKeptUpBeginToLagAtOnce(t *testing.T) {
	t.Parallel()
	w := worldWithOneDown(t, 0)
	for range 2*stragglers + 10 {
		w.add(200*time.Millisecond, 512, "west", 5)
	}
	for range 3 {
		w.await(t, &Question{K: 3})
	}
	for _, s := range w.sites[2:5] {
		s.lagging, s.delay = true, 2*time.Second
	}
	for range 10 {
		if a, _ := w.await(t, &Question{K: 3}); len(a.Missing) != 1 {
			t.Fatalf("missing: %+v", a.Missing)
		}
	}
}

// A congested link lags for many minutes, and is never seen to have slowed.
func TestABranchThatKeepsLaggingHoldsUpOnlyAnswersThatCanBeExact(t *testing.T) {
	t.Parallel()
	w := worldWithOneDown(t, 3)
	congested := w.sites[0]
	congested.lagging, congested.delay = true, 2*time.Second
	for i := range 100 {
		if a, took := w.await(t, &Question{K: 3}); took > time.Second {
			t.Fatalf("question %d took %v, and lacks %+v", i, took, a.Missing)
		}
		w.run(2 * time.Second)
	}
	if a, _ := w.await(t, &Question{K: 3, Wait: 10 * time.Second}); len(a.Missing) != 1 {
		t.Errorf("with a wait, missing: %+v", a.Missing)
	}
	w.sites[1].Absence = nil
	w.observe()
	if a, _ := w.await(t, &Question{K: 3}); a.Status != client.Exact {
		t.Errorf("with all up, missing: %+v", a.Missing)
	}
}

// worldWithOneToSpare has one branch down, and so many others that an answer may lack one of them.
func worldWithOneToSpare(t *testing.T) *world {
	w := worldWithOneDown(t, 0)
	for range expendable {
		w.add(200*time.Millisecond, 512, "west", 1)
	}
	w.await(t, &Question{K: 1})
	return w
}

// Its reply waits for its link's share, which is no evidence against it.
func TestOneBranchInAThousandIsLeftOutWithoutEvidenceButNotForLong(t *testing.T) {
	t.Parallel()
	w := worldWithOneToSpare(t)
	w.sites[0].queued, w.sites[0].delay = true, 2*time.Second
	var lacking []time.Duration
	for began := w.now; w.now.Sub(began) < 4*lapseTime; w.run(time.Second) {
		if a, _ := w.await(t, &Question{K: 1}); len(a.Missing) > 1 {
			lacking = append(lacking, w.now.Sub(began))
		}
	}
	if len(lacking) < 2 || lacking[0] > time.Second || lacking[len(lacking)-1] > lacking[0]+lapseTime {
		t.Errorf("answers lacked it at %v", lacking)
	}
}

func TestAnAnswerLacksNoMoreThanOneHealthyBranchInAThousand(t *testing.T) {
	t.Parallel()
	for name, slowInRound := range map[string][]int{"two in one round": {1, 1}, "one in each round": {1, 2}} {
		w, rounds := worldWithOneToSpare(t), 0
		w.planned = func(*plan.Round) {
			rounds++
			for i, round := range slowInRound {
				if s := w.sites[2+i]; round == rounds {
					s.queued, s.delay = true, 2*time.Second
				}
			}
		}
		if a, _ := w.await(t, &Question{K: 1, Cold: true}); len(a.Missing) > 2 || rounds < 2 {
			t.Errorf("%s: after %d rounds, missing: %+v", name, rounds, a.Missing)
		}
	}
}

// One branch has lost a burst of packets, and another waits for its link's share. Both are healthy.
func TestABranchThatIsLeftOutOnSlightEvidenceLeavesNoneToSpare(t *testing.T) {
	t.Parallel()
	w := worldWithOneToSpare(t)
	for _, s := range w.sites[2:4] {
		s.queued, s.delay = true, 2*time.Second
	}
	w.config.Progress = func(c *Call) Progress {
		if c.Place == 2 {
			return Progress{Unanswered: 2}
		}
		return w.progress(c)
	}
	if a, _ := w.await(t, &Question{K: 1}); len(a.Missing) > 2 {
		t.Errorf("missing: %+v", a.Missing)
	}
}

// A congested link is soon out of its share, and then shows no lag.
func TestABranchWhoseRateHasFallenCanBeTheOneInAThousandForLong(t *testing.T) {
	t.Parallel()
	w := worldWithOneToSpare(t)
	w.sites[0].queued, w.sites[0].delay = true, 2*time.Second
	w.sites[0].Link.Up /= 3
	w.observe()
	for began := w.now; w.now.Sub(began) < 2*lapseTime; w.run(time.Second) {
		if _, took := w.await(t, &Question{K: 1}); took > time.Second {
			t.Fatalf("after %v a question took %v", w.now.Sub(began), took)
		}
	}
}

// A filter has every branch go through the text of all its keys, and the largest have several times as many.
func TestLongWorkIsNoEvidenceIfTheQuestionIsHardForAll(t *testing.T) {
	t.Parallel()
	for others, want := range map[time.Duration]client.Status{0: client.Incomplete, 2 * time.Second: client.Exact} {
		w := newWorld(Config{NoUpkeep: true})
		for i := range 20 {
			w.add(200*time.Millisecond, 512, "west", 5)
			w.sites[i].working, w.sites[i].delay = true, others
		}
		w.sites[0].delay = 8 * time.Second
		if a, _ := w.await(t, &Question{K: 3}); a.Status != want {
			t.Errorf("if the others work for %v, the answer is %s", others, a.Status)
		}
	}
}
