package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAQuestionThatHasWaitedForEtcdEndsNoLater(t *testing.T) {
	t.Parallel()
	const waited = 2 * time.Second
	sent := time.Unix(0, 0)
	j, now := newJob(sent.Add(waited), nil, Ordinary, nil, defaultBudget), sent.Add(waited)
	j.questions = []*Question{{Waited: waited}}
	for range mostRounds {
		now, j.rounds = j.roundDeadline(now), append(j.rounds, client.Round{})
	}
	if took := now.Sub(sent); took >= 70*time.Second {
		t.Errorf("its rounds end after %v", took)
	}
}

func TestAQuestionThatHasWaitedForReadinessEndsNoLater(t *testing.T) {
	t.Parallel()
	const waited = 33 * time.Second
	sent := time.Unix(0, 0)
	j, now := newJob(sent.Add(waited), nil, Ordinary, nil, defaultBudget), sent.Add(waited)
	j.questions = []*Question{{Waited: waited}}
	for range mostRounds {
		end := j.roundDeadline(now)
		if end.Sub(now) < 3*time.Second {
			t.Errorf("a round has only %v", end.Sub(now))
		}
		now, j.rounds = end, append(j.rounds, client.Round{})
	}
	if took := now.Sub(sent); took >= 70*time.Second {
		t.Errorf("its rounds end after %v", took)
	}
}
