package schedule

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

type brokenPlan struct{ plan.Job }

func (brokenPlan) Next() *plan.Round { panic("broken") }

func TestADefectFailsOnlyItsOwnQuestion(t *testing.T) {
	w := newWorld(Config{NoUpkeep: true})
	w.add(100*time.Millisecond, 1000, "west", 100)
	all, q := w.record(), w.put(Question{K: 10})
	w.now = w.now.Add(time.Second)
	task := w.Advance(w.now).Compute[0]
	task.plans[0] = brokenPlan{}
	task.RunBy(func(_ Priority, plan func()) time.Duration {
		plan()
		return 0
	})
	w.Computed(w.now, task)
	w.run(time.Second)
	if !errors.Is(all[q].err, answer.ErrDefect) || task.Err() == nil || !w.answerTo(Question{K: 10}).exact() {
		t.Errorf("the question got %v, and its task %v", all[q].err, task.Err())
	}
}

func TestAVoidVerdictIsNotKept(t *testing.T) {
	w := newWorld(Config{NoUpkeep: true})
	w.add(100*time.Millisecond, 1000, "west", 100)
	j := w.put(Question{K: 10}).job
	for !j.started {
		w.run(time.Millisecond)
	}
	j.finish = func(now time.Time) { w.conclude(now, j, plan.Result{}, client.Explanation{}) }
	w.run(time.Second)
	if !w.answerTo(Question{K: 10, MaxAge: time.Minute}).exact() {
		t.Error("the next answer is not exact")
	}
}

func TestADefectInReadingAReplyFailsOnlyItsOwnQuestion(t *testing.T) {
	w := newWorld(Config{NoUpkeep: true})
	w.add(100*time.Millisecond, 1000, "west", 100)
	all, q, other := w.record(), w.put(Question{K: 10}), w.put(Question{K: 10, Selection: item.Selection{Prefix: "/"}})
	for q.job.round == nil || q.job.round.calls[0] == nil {
		w.run(time.Millisecond)
	}
	c := q.job.round.calls[0]
	for _, p := range c.parts {
		if p.round.job == q.job {
			w.accept(w.now, c, p, Part{Defect: true})
			break
		}
	}
	w.run(5 * time.Second)
	if !errors.Is(all[q].err, answer.ErrDefect) || !all[other].exact() || !w.answerTo(Question{K: 10}).exact() {
		t.Errorf("the question got %v, and the other %v", all[q].err, all[other].err)
	}
}
