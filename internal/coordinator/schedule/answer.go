package schedule

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// The scheduler words no answer. It hands on a job's verdict with some notes,
// and package answer holds that against each of the questions that the job serves.

// Terms returns what the question's answer is held to. Arrived is by the caller's own record.
func (q *Question) Terms(arrived time.Time) answer.Question {
	return answer.Question{Selection: q.Selection, K: q.K, Also: q.Also, Before: q.Before, Rises: q.Rises, Key: q.Key, Where: q.Where, Arrived: arrived, MaxAge: q.MaxAge, Explain: q.Explain}
}

// others returns the counters that the branches must send beside the one that the question ranks by.
func (q *Question) others() item.CounterSet {
	return q.Also &^ item.CounterSet(0).With(q.Selection.Counter)
}

// Class returns the class under which the question is counted, once an outcome has served it.
func (q *Question) Class(o *answer.Outcome) string {
	switch {
	case o.Start.Before(q.arrived):
		return "recent"
	case q.TPUT:
		return "tput"
	case o.Explanation.Familiar:
		return "familiar"
	}
	return "first_time"
}

// accepts reports whether an outcome from before the question arrived can serve it.
func (q *Question) accepts(o *answer.Outcome) bool {
	return q.Without == nil && q.MaxAge > 0 && q.arrived.Sub(o.Start) <= q.MaxAge && o.Verdict.Question().Selection == q.Selection && o.Verdict.Question().Before == q.Before &&
		o.Verdict.K() >= q.K && q.others()&^o.Verdict.Question().Also == 0 && (o.Verdict.Exact() || q.Wait == 0 && o.Needed == 0)
}

// ErrWindow is wrapped by the error of a question about a window that the fleet has let go.
var ErrWindow = errors.New("no branch that answers keeps that window")

var overBudget = &Absence{Reason: client.OverBudget, Detail: "the proof needs more of its link than the question may use"}

var leftOut = &Absence{Reason: client.Restarted, Detail: "accepted losses made its reports void twice during the question"}

var noPlan = &Absence{Reason: client.OverBudget, Detail: "too many keys survive for the tput plan, so no wait will help: ask with plan=adaptive"}

// conclude answers the questions of a job that has found the top k.
func (s *Scheduler) conclude(now time.Time, j *job, result plan.Result, explain client.Explanation) {
	if len(j.questions) == 0 {
		return
	}
	var needed float64
	for _, i := range result.OverBudget {
		// A branch that was lost for some other reason than time keeps that reason.
		if j.absences[i] == nil || j.absences[i].Reason == client.Late && j.absences[i] != fellSilent {
			j.absences[i], needed = overBudget, waitForPlan(result.Needed)
			if needed == 0 {
				j.absences[i] = noPlan
			}
		}
	}
	o, err := newOutcome(now, j, explain)
	if err != nil {
		s.answer(j, nil, err)
		return
	}
	o.Verdict = result.Verdict
	o.Needed = needed
	o.Totals, o.Sampled = result.Totals, result.Sampled
	if !result.Exact() {
		o.Sizes, o.Needed = s.sizes(j), max(o.Needed, j.needed, j.turns)
	}
	if slices.Contains(j.absences, noMemory) || slices.Contains(j.absences, noPlan) {
		o.Needed = 0
	}
	if v := j.view; v != nil && o.Verdict.Question() != nil { // a void verdict must serve no later question
		if j.questions[0].Without == nil && (v.recent == nil || v.recent.Start.Before(o.Start)) {
			v.recent, v.recentEra, v.recentKeyBytes = o, j.era, 0
			for _, row := range o.Verdict.Rows() {
				v.recentKeyBytes += len(row.Key)
			}
		}
	}
	s.answer(j, o, nil)
}

// sizes returns the sum of all of each member's values in the job's counter, or 0 where that is not known.
func (s *Scheduler) sizes(j *job) []float32 {
	totals, sizes := s.counterOf(j.selection).totals, make([]float32, len(j.members))
	for i, b := range j.members {
		if b.number < len(totals) {
			sizes[i] = float32(totals[b.number])
		}
	}
	return sizes
}

func (s *Scheduler) answerLookup(now time.Time, j *job, replies []*report.Reply) {
	o, err := newOutcome(now, j, client.Explanation{})
	if err == nil {
		o.Lookups = replies
	}
	s.answer(j, o, err)
}

// newOutcome notes a job's rounds, and why branches were lost. It tells a bad
// question from an outage: nobody has answered, and most have refused the window.
func newOutcome(now time.Time, j *job, explain client.Explanation) (*answer.Outcome, error) {
	explain.SharedBy = len(j.questions)
	explain.Rounds = append([]client.Round{}, j.rounds...)
	explain.Seconds = now.Sub(j.start).Seconds()
	explain.OwnSeconds = explain.Seconds
	for _, r := range j.rounds {
		explain.OwnSeconds -= r.Seconds
	}
	reasons := map[string]client.Missing{}
	var refused []client.Missing
	for i, b := range j.members {
		absence := j.absences[i]
		if absence == nil {
			continue
		}
		m := client.Missing{Branch: b.Name, Reason: absence.Reason, Violation: absence.Violation, Detail: absence.Detail, Gap: absence.Gap, Lost: absence.Lost}
		// It may have been found to be down since it was given up.
		if absence.Reason == client.Late && b.Absence != nil {
			m.Reason, m.Detail = b.Absence.Reason, b.Absence.Detail
		}
		if !b.LastContact.IsZero() {
			m.LastContact = new(b.LastContact.UTC())
		}
		reasons[b.Name] = m
		if absence.NotKept {
			refused = append(refused, m)
		}
	}
	notes := answer.Notes{Start: j.start, End: now, Explanation: explain, Reasons: reasons}
	if len(refused) > len(j.members)/2 {
		notes.Refusal = fmt.Errorf("%w (%s: %s)", ErrWindow, refused[0].Branch, refused[0].Detail)
		if len(reasons) == len(j.members) {
			return nil, notes.Refusal
		}
	}
	return &answer.Outcome{Roster: j.roster, Notes: notes}, nil
}
