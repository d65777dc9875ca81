package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// An Outcome is what a job has found. It never changes, and can be worded on any
// goroutine for each of the questions that it serves.
type Outcome struct {
	selection     item.Selection
	k             int
	rosterVersion int64
	// start is before any of its snapshots was pinned, and end after the last reply.
	start, end time.Time
	branches   []found
	missing    []client.Missing
	verdict    proof.Verdict
	// also is that of a plan.Result.
	also [][]proof.Amount
	// needed is the wait that would have been enough, if it was over budget.
	needed float64
	// growth is the part by which the selected values are thought to grow each second.
	growth  float64
	explain client.Explanation
	// holders has the branches at which a key that was looked up is above 0.
	holders []holder
}

// found is one branch's part in an outcome. Its snapshot's epoch is 0 if it has none.
type found struct {
	name     string
	snapshot report.Snapshot
	total    float32
	missing  bool
}

type holder struct {
	name   string
	labels map[string]string
	values []uint64
}

func (o *Outcome) bytes() int { return 64*len(o.branches) + 200*len(o.missing) + 48*o.k }

// ErrWindow is wrapped by the error of a question about a window that the fleet has let go.
var ErrWindow = errors.New("no branch that answers keeps that window: ask for a later one, or one between midnights UTC")

// errUnproven would mean a defect in package plan.
var errUnproven = errors.New("every branch answered, yet the proof did not close")

var overBudget = &Absence{Reason: client.OverBudget, Detail: "the proof needs more of its link than the question may use"}

// conclude answers the questions of a job that has found the top k.
func (s *Scheduler) conclude(now time.Time, j *job, result plan.Result, explain client.Explanation) {
	if len(j.questions) == 0 {
		return
	}
	for _, i := range result.OverBudget {
		j.absences[i], j.missing = overBudget, j.missing+1
	}
	o, err := s.newOutcome(now, j, explain)
	if err == nil && j.missing == 0 && (!result.Exact() || slices.ContainsFunc(slices.Concat(result.Also...), func(a proof.Amount) bool { return !a.Exact })) {
		err = errUnproven
	}
	if err != nil {
		s.answer(j, nil, err)
		return
	}
	o.verdict, o.also, o.needed = result.Verdict, result.Also, result.Needed
	for i, r := range result.Reports {
		if r != nil {
			o.branches[i].snapshot, o.branches[i].total = r.Snapshot, float32(r.Total)
		}
	}
	if v := j.view; v != nil {
		if o.growth = cmp.Or(v.growth, s.standingView(v.key.Counter).growth); v.recent == nil || v.recent.start.Before(o.start) {
			v.recent = o
		}
	}
	s.answer(j, o, nil)
}

func (s *Scheduler) answerLookup(now time.Time, j *job, replies []*report.Reply) {
	o, err := s.newOutcome(now, j, client.Explanation{})
	for i := 0; err == nil && i < len(replies); i++ {
		if reply := replies[i]; reply != nil {
			if o.branches[i].snapshot = reply.Snapshot; slices.Max(reply.Values) > 0 {
				o.holders = append(o.holders, holder{j.members[i].Name, j.members[i].Labels, reply.Values})
			}
		}
	}
	s.answer(j, o, err)
}

// newOutcome describes a job's branches and rounds. It tells a bad question from
// an outage: nobody has answered, and most have refused the window.
func (s *Scheduler) newOutcome(now time.Time, j *job, explain client.Explanation) (*Outcome, error) {
	o := &Outcome{
		selection: j.selection, k: j.k, rosterVersion: j.rosterVersion, start: j.start, end: now,
		branches: make([]found, len(j.members)), missing: []client.Missing{}, explain: explain,
	}
	o.explain.SharedBy, o.explain.Rounds, o.explain.Seconds = len(j.questions), append([]client.Round{}, j.rounds...), now.Sub(j.start).Seconds()
	o.explain.OwnSeconds = o.explain.Seconds
	for _, r := range j.rounds {
		o.explain.OwnSeconds -= r.Seconds
	}
	var refused []client.Missing
	for i, b := range j.members {
		absence := j.absences[i]
		if o.branches[i] = (found{name: b.Name, missing: absence != nil}); absence == nil {
			continue
		}
		m := client.Missing{Branch: b.Name, Reason: absence.Reason, Violation: absence.Violation, Detail: absence.Detail}
		// It may have been found to be down since it was given up.
		if absence.Reason == client.Late && b.Absence != nil {
			m.Reason, m.Detail = b.Absence.Reason, b.Absence.Detail
		}
		if !b.LastContact.IsZero() {
			m.LastContact = new(b.LastContact.UTC())
		}
		if o.missing = append(o.missing, m); absence.NotKept {
			refused = append(refused, m)
		}
	}
	if len(o.missing) == len(j.members) && len(refused) > len(j.members)/2 {
		return nil, fmt.Errorf("%w (%s: %s)", ErrWindow, refused[0].Branch, refused[0].Detail)
	}
	return o, nil
}

// serves reports whether the outcome can answer a question that arrived later.
func (o *Outcome) serves(q *Question, rosterVersion int64) bool {
	return q.MaxAge > 0 && q.arrived.Sub(o.start) <= q.MaxAge && o.k >= q.K && o.rosterVersion == rosterVersion &&
		(o.verdict.Exact() || q.Wait == 0 && o.needed == 0)
}

// Kind returns the class under which a question that it has served is counted.
func (o *Outcome) Kind(q *Question) string {
	switch {
	case o.start.Before(q.arrived):
		return "recent"
	case q.TPUT:
		return "tput"
	case o.explain.Familiar:
		return "familiar"
	}
	return "first_time"
}

// Top words the outcome for one of its questions, which may have a smaller k.
func (o *Outcome) Top(q *Question, counter string) *client.Answer {
	a := o.Ranking(q, counter)
	a.Snapshots = o.snapshotsByName()
	return a
}

// Ranking is Top without the snapshots, which in a large fleet are most of its cost.
func (o *Outcome) Ranking(q *Question, counter string) *client.Answer {
	verdict := o.verdict.Top(q.K)
	rest, bounded := verdict.Rest()
	a := &client.Answer{
		Status: client.Incomplete, By: counter, K: q.K, Rounds: len(o.explain.Rounds), Items: []client.Item{},
		Branches: len(o.branches), RosterVersion: o.rosterVersion, AgeSeconds: max(0, q.arrived.Sub(o.start).Seconds()), WaitNeededSeconds: math.Ceil(o.needed),
	}
	a.Missing = o.missingWithAges()
	// A branch whose clock had not reached the window says nothing about it.
	bounded = bounded && o.namesAll()
	upper := func(bound uint64) *client.Count {
		if !bounded {
			return nil
		}
		return new(client.Count(bound))
	}
	if a.UnlistedUpper = upper(rest); verdict.Exact() {
		a.Status = client.Exact
	}
	for i, row := range verdict.Rows() {
		it := client.Item{Rank: i + 1, Key: row.Key, Lower: client.Count(row.Lower), Upper: upper(row.Upper), Certain: bounded && verdict.Certain(row)}
		if a.Status == client.Exact {
			it.Total = new(client.Count(row.Lower))
		}
		a.Items = append(a.Items, it)
	}
	for _, b := range o.branches {
		a.AllTraffic += float64(b.total)
	}
	if a.Status != client.Exact && a.AllTraffic > 0 {
		a.UncountedEstimate = new(o.uncounted())
	}
	if q.Explain {
		a.Explain = new(o.explain)
	}
	return a
}

// Item words the outcome of a question with a Key.
func (o *Outcome) Item(q *Question, counters []string) *client.ItemAnswer {
	a := &client.ItemAnswer{Status: client.Incomplete, Key: q.Key, Lower: map[string]client.Count{}, Holders: []client.Holder{}}
	a.Snapshots, a.Missing = o.snapshotsByName(), o.missingWithAges()
	for _, counter := range counters {
		a.Lower[counter] = 0
	}
	for _, h := range o.holders {
		named := client.Holder{Branch: h.name, Labels: h.labels, Values: map[string]client.Count{}}
		for i, counter := range counters {
			named.Values[counter] = client.Count(h.values[i])
			a.Lower[counter] += client.Count(h.values[i])
		}
		a.Holders = append(a.Holders, named)
	}
	if len(a.Missing) == 0 {
		a.Status, a.Totals = client.Exact, a.Lower
	}
	return a
}

// uncounted guesses what share of all traffic the missing branches have had
// since their snapshots, supposing that each has grown like the others. One
// without a snapshot or a total is taken to be of the mean size. Nor can a
// snapshot's time be checked, so none is taken to have had more than the TotalCap.
func (o *Outcome) uncounted() float64 {
	totals := make([]float64, len(o.branches))
	for i, b := range o.branches {
		totals[i] = float64(b.total)
	}
	counted, most := report.CappedSum(totals), report.TotalCap(totals)
	var unseen, unknown float64
	for _, b := range o.branches {
		if b.snapshot.Epoch == 0 {
			unknown++
		} else if b.missing {
			size := cmp.Or(float64(b.total), counted/float64(len(o.branches)))
			unseen += min(most, size*o.growth*max(0, o.start.Sub(time.UnixMilli(b.snapshot.TakenAtMillis)).Seconds()))
		}
	}
	unseen += counted * unknown / (float64(len(o.branches)) - unknown)
	return unseen / (counted + unseen)
}
