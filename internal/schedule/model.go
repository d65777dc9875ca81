package schedule

import (
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// These let a simulation of the fleet see how much work a call or a task is.

// Request returns the i-th read as the coordinator holds it.
func (c *Call) Request(i int) *report.Request { return &c.parts[i].read.Request }

// A TaskJob is one of the jobs that a Task plans for, each on a goroutine of its own.
type TaskJob struct {
	// Pin is that of the job's reads.
	Pin      uint64
	Branches int
	// Guesses means that this is its first round, and that it must make or renew its view's guess.
	Guesses bool
	Survey  bool
}

// Jobs describes the task. It must be called before the next event.
func (t *Task) Jobs() (jobs []TaskJob) {
	for _, j := range t.jobs {
		_, survey := j.plan.(*plan.Survey)
		jobs = append(jobs, TaskJob{j.pin, len(j.members), len(j.rounds) == 0 && j.view != nil && !j.familiar, survey})
	}
	return jobs
}
