package schedule

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var seeds = flag.Uint64("seeds", tier.Size[uint64](2, 6), "how many random histories to play")

// Whatever happens, each question that is not withdrawn gets one answer in time, and all that the jobs held is given back.
func TestEveryQuestionEndsAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { playAtRandom(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playAtRandom(t *testing.T, r *rand.Rand) {
	w := newWorld(Config{Memory: oneOf(r, 0, 1<<20, 8*leastJobBytes), Cores: 2})
	w.port, w.planning = oneOf(r, Port{}, Port{Packets: 200, Bytes: 1e5}), oneOf(r, 0, 20*time.Millisecond, 500*time.Millisecond)
	for i := range oneOf(r, 1, 3, 8) {
		w.add(oneOf[time.Duration](r, 10, 200, 600)*time.Millisecond, oneOf(r, 128, 2000), []string{"west", "east"}[i%2], oneOf(r, 0, 20, 200))
	}
	open := map[*Question]bool{}
	var asked []*Question
	w.answered = func(a Answer) {
		q, wait := a.Question, w.now.Sub(a.Question.arrived)
		if _, known := open[q]; !known {
			t.Errorf("a second answer to %+v", q)
		}
		delete(open, q)
		switch {
		case a.Err != nil && wait > time.Second:
			t.Errorf("after %v: %v", wait, a.Err)
		case a.Err == nil && q.Key == "" && word(a).Rounds > 3 && !q.TPUT:
			t.Errorf("%d rounds for %+v", word(a).Rounds, q)
		}
	}
	for range 300 {
		s := w.sites[r.IntN(len(w.sites))]
		switch r.IntN(16) {
		case 0:
			s.silent, s.working, s.queued, s.Slowed, s.repeats = r.IntN(4) == 0, r.IntN(4) == 0, r.IntN(4) == 0, r.IntN(4) == 0, r.IntN(4) == 0
			s.delay = oneOf(r, 0, 0, 3*time.Second, time.Hour)
		case 1:
			s.Absence = oneOf(r, nil, nil, &Absence{Reason: client.Unreachable})
		case 2:
			s.Epoch, s.reporter = s.Epoch+1, report.NewReporter(reporttest.Secret, testPageBytes)
		case 3:
			w.add(200*time.Millisecond, 1000, "east", 20)
		case 4:
			if len(asked) > 0 {
				q := asked[len(asked)-1-r.IntN(min(len(asked), 5))]
				w.Withdraw(w.now, q)
				delete(open, q)
			}
		case 5:
			w.now = w.now.Add(oneOf(r, 200*time.Millisecond, 3*time.Second, time.Minute))
		default:
			q := randomQuestion(r)
			open[q], asked = true, append(asked, q)
			w.Ask(w.now, q)
		}
		w.observe()
		w.run(oneOf(r, 0, 0, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second))
		if w.jobBytes < 0 || w.jobBytes > w.jobLimit() {
			t.Fatalf("jobs hold %d bytes of %d", w.jobBytes, w.jobLimit())
		}
	}
	w.config.NoUpkeep = true
	w.run(20 * time.Minute)
	if len(open)+len(w.jobs)+w.jobBytes+w.upkeeper.bytes+w.watching != 0 || w.computing != [priorities]int{} {
		t.Errorf("left: %d questions, %d jobs, %d bytes, %d watches, plans %v", len(open), len(w.jobs), w.jobBytes, w.watching, w.computing)
	}
	for c := range w.open {
		if !c.ended {
			t.Errorf("a call to %s is still open", c.branch.Name)
		}
	}
	for _, b := range w.branches {
		if b.held != 0 || b.lingering != nil {
			t.Errorf("%s holds %d bytes, and the call %v", b.Name, b.held, b.lingering)
		}
	}
	for name, a := range w.askers {
		if a.bytes != 0 {
			t.Errorf("%s holds %d bytes", name, a.bytes)
		}
	}
}

func randomQuestion(r *rand.Rand) *Question {
	q := &Question{
		Selection: item.Selection{Prefix: oneOf(r, "", "/1/", "/2/", "/none")}, K: oneOf(r, 1, 10, 200), Asker: oneOf(r, "a", "b", "c"),
		Wait: oneOf(r, 0, 0, time.Millisecond, 10*time.Second, time.Minute), MaxAge: oneOf(r, 0, 0, 5*time.Second),
		Where: oneOf(r, nil, nil, map[string][]string{"region": {"west"}}),
	}
	switch r.IntN(10) {
	case 0:
		q.Key, q.K, q.MaxAge, q.Selection = "/1/1", 0, 0, item.Selection{}
	case 1:
		q.Cold = true
	case 2:
		q.TPUT, q.Alpha = true, 0.5
	}
	return q
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
