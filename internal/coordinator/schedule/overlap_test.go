package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// overlappingWorld has just enough branches for rounds to overlap. A round takes 0.2 s, and a plan 0.1 s.
func overlappingWorld() *world {
	w := newWorld(Config{NoUpkeep: true})
	w.add(200*time.Millisecond, 2000, "west", 30)
	for i := 1; i < leastOverlapped; i++ {
		s := *w.sites[0]
		s.Name, s.reporter = under("c", 10_000+i).Prefix, report.NewReporter(reporttest.Secret, testPageBytes)
		w.sites = append(w.sites, &s)
	}
	w.observe()
	w.planning = 100 * time.Millisecond
	return w
}

// delayRounds has the first site take so much longer over its first read, and the second site over any other.
func (w *world) delayRounds(first, later time.Duration) {
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			s := w.sites[c.Place]
			s.queued, s.delay = true, 0
			if c.Place == 0 && c.Reads.Take {
				s.delay = first
			} else if c.Place == 1 && !c.Reads.Take {
				s.delay = later
			}
		}
	}
}

func TestDelaysOfTwoBranchesInTwoRoundsDoNotAddUp(t *testing.T) {
	t.Parallel()
	// The first reply comes while the second round is being planned, or after that has begun.
	for _, first := range []time.Duration{100 * time.Millisecond, time.Second} {
		w := overlappingWorld()
		w.delayRounds(first, time.Second)
		a, wait := w.await(t, &Question{K: 3, Explain: true})
		if a.Status != client.Exact || a.Rounds != 2 || wait > 1800*time.Millisecond {
			t.Fatalf("with a first reply %v late: %s in %d rounds and %v", first, a.Status, a.Rounds, wait)
		}
		for _, r := range a.Explain.Rounds {
			if r.Asked != leastOverlapped || r.Answered != r.Asked {
				t.Errorf("with a first reply %v late: %+v", first, r)
			}
		}
	}
}

func TestABranchThatNeverAnswersTheFirstRoundIsJudgedInTheSecond(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fail func(*site)
		most time.Duration
	}{
		"silent":    {func(s *site) { s.silent = true }, 2400 * time.Millisecond},
		"hung disk": {func(s *site) { s.working, s.delay = true, time.Hour }, mostWork + 600*time.Millisecond},
	} {
		w := overlappingWorld()
		c.fail(w.sites[7])
		if a, wait := w.await(t, &Question{K: 3}); len(a.Missing) != 1 || a.Missing[0].Reason != client.Late || wait > c.most {
			t.Errorf("%s: after %v the answer lacks %+v", name, wait, a.Missing)
		}
	}
}

func TestAQuestionThatIsWithdrawnBetweenOverlappingRoundsLeavesNothing(t *testing.T) {
	t.Parallel()
	w := overlappingWorld()
	w.delayRounds(time.Hour, 0)
	q := w.put(Question{K: 3})
	w.run(400 * time.Millisecond)
	if q.job.aside == nil {
		t.Fatal("the first round has not been set aside")
	}
	if open := slices.Collect(w.OpenCalls); len(open) != 1 || open[0].Place != 0 {
		t.Errorf("the open calls are %v", open)
	}
	w.Withdraw(w.now, q)
	w.run(2 * lingerTime)
	if len(w.open) > 0 || w.jobBytes != 0 || w.roster[0].drain.open != 0 {
		t.Errorf("%d calls are open, %d bytes held and %d reads counted", len(w.open), w.jobBytes, w.roster[0].drain.open)
	}
}
