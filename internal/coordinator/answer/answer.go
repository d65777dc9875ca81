// Package answer turns a verdict into what the asker gets. It is the last step that
// exactness rests on, and it takes nothing that matters from the scheduler's word.
//
// An [Outcome] is first held against the [Question] as it was asked: its verdict must
// be on that selection, on just the branches that the [Roster] gives, and recent
// enough. The status, the rows, the snapshots and who is missing then all come from
// the verdict. The scheduler adds only [Notes]: reasons, timings and estimates.
package answer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Question asks for the top K items of a selection, over the branches that
// match Where. With a Key it asks for that key's counters instead.
type Question struct {
	Selection item.Selection
	K         int
	// Also has the counters that each item is to have. The selection's may be among them.
	Also  item.CounterSet
	Key   string
	Where map[string][]string
	// Before is the window of item.Before, if Also has that.
	Before item.Window
	// Rises, for a selection by rise, is how many items to list. K is then the number of candidates.
	Rises int
	// Arrived is when it was asked. Its snapshots may have been asked for up to MaxAge before.
	Arrived time.Time
	MaxAge  time.Duration
	Explain bool
}

// An Outcome is what a pass over some branches has found. It never changes, and
// can be worded on any goroutine for each of the questions that it serves.
type Outcome struct {
	Roster  *Roster
	Verdict proof.Verdict
	// Lookups takes the Verdict's place for a question with a Key. It has each branch's reply, or nil.
	Lookups []*report.Reply
	Notes
}

// Notes are the parts of an answer that claim nothing about the counts.
type Notes struct {
	// Start is before any snapshot was pinned, and End after the last reply.
	Start, End  time.Time
	Explanation client.Explanation
	// Reasons says, by a branch's name, why it is missing.
	Reasons map[string]client.Missing
	// Refusal is not nil if most branches have let the window go.
	Refusal error
	// Needed is the wait in seconds that would have been enough, if the proof was over budget.
	Needed float64
	// Totals has about the sum of each branch's selected values.
	Totals []float32
	// Sampled means that some of Totals are estimates.
	Sampled bool
	// Sizes has about the sum of all of each branch's values when it was last heard from, or 0.
	Sizes []float32
}

// Bytes is roughly the memory that the outcome of a ranking holds.
func (o *Outcome) Bytes() int {
	return 250*len(o.Verdict.Parts()) + 200*len(o.Reasons) + 48*o.Verdict.K() + 400*o.Verdict.K()*min(1, len(o.Reasons))
}

// ErrDefect is wrapped by the error of an outcome that does not answer its question. That takes a defect in package plan or schedule.
var ErrDefect = errors.New("the coordinator has a defect, and will not guess")

func defect(what string) error { return fmt.Errorf("%w: %s", ErrDefect, what) }

// A Ranking answers a question for the top k. Its snapshots are kept apart, since in a large fleet they are most of its cost.
type Ranking struct {
	*client.Answer
	Snapshots Snapshots
}

// Top answers a question, which may have a smaller k and fewer other counters than the verdict. Counters has the fleet's names for them.
func (o *Outcome) Top(q Question, counters []string) (*client.Answer, error) {
	r, err := o.Rank(q, counters)
	if err != nil {
		return nil, err
	}
	r.Answer.Snapshots = r.Snapshots.byName()
	return r.Answer, nil
}

// Rank is Top with the snapshots kept apart.
func (o *Outcome) Rank(q Question, counters []string) (Ranking, error) {
	if err := o.check(q); err != nil {
		return Ranking{}, err
	}
	verdict, asked := o.Verdict.Top(q.K), q.Also.With(q.Selection.Counter)
	names, parts := verdict.Question().Branches, verdict.Parts()
	if err := o.refusal(parts); err != nil {
		return Ranking{}, err
	}
	a := &client.Answer{
		Status: client.Incomplete, By: counters[q.Selection.Counter], K: q.K, Rounds: len(o.Explanation.Rounds), Items: []client.Item{},
		Branches: len(names), RosterVersion: o.Roster.Version, Missing: o.missing(names, parts, asked),
		AgeSeconds: q.Arrived.Sub(o.asked(q.Arrived)).Seconds(), WaitNeededSeconds: math.Ceil(o.Needed),
	}
	absent := slices.ContainsFunc(parts, func(p proof.Part) bool { return p.Missing })
	if !verdict.Exact() && !absent && !q.Selection.Rises() {
		return Ranking{}, defect("every branch answered, yet the proof did not close")
	}
	if q.Selection.Rises() {
		verdict, a.K, a.Sort = verdict.ByRise(q.Rises), q.Rises, client.ByRise
		if len(a.Missing) == 0 && !verdict.Exact() {
			a.Missing = o.unproven(names, parts)
		}
		o = new(*o)
		o.Totals = nil // which are of excesses
	}
	if len(a.Missing) == 0 && verdict.Exact() {
		a.Status = client.Exact
	}
	full := slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Full }) || hasOverflow(parts, asked)
	counted := verdict
	verdict = verdict.WithUnnamed()
	rest, bounded := verdict.Rest()
	a.UnlistedUpper = countIf(bounded, rest)
	certainAmongAnswered := verdict.CertainAmongAnswered(asked)
	for i, row := range verdict.Rows() {
		it := client.Item{
			Rank: len(a.Items) + 1, Key: row.Key, Lower: client.Count(row.Lower), Upper: countIf(bounded, row.Upper),
			Total: countIf(a.Status == client.Exact, row.Lower), Certain: verdict.Certain(row), CertainAmongAnswered: certainAmongAnswered[i] && !a.Unproven(),
		}
		q.addOthers(&it, &verdict, i, counters)
		if q.Also != 0 && !full && len(a.Missing) > 0 {
			it.Answered = q.answered(&it, &counted, i, counters, absent)
		}
		a.Items = append(a.Items, it)
	}
	for _, row := range verdict.Outsiders() {
		a.Outsiders = append(a.Outsiders, client.Outsider{Key: row.Key, Bounds: client.Bounds{Lower: client.Count(row.Lower), Upper: countIf(bounded, row.Upper)}})
	}
	if len(a.Missing) > 0 {
		o.addTurnout(a, counted)
	}
	for _, total := range o.Totals {
		a.AllTraffic += float64(total)
	}
	if o.Sampled {
		markEstimate(a)
	}
	if absent && a.Answered != nil {
		a.UncountedEstimate = new(a.Answered.OthersShareEstimate)
	}
	if q.Explain {
		a.Explain = new(o.Explanation)
	}
	return Ranking{a, o.snapshots(names, parts)}, nil
}

// markEstimate says that the sums of traffic rest on a sample. It raises any that the rows show to be too small.
func markEstimate(a *client.Answer) {
	var rows, answered float64
	for _, it := range a.Items {
		rows += float64(it.Lower)
		if it.AmongAnswered != nil {
			answered += float64(it.AmongAnswered.Lower)
		}
	}
	a.TrafficIsEstimate, a.AllTraffic = true, max(a.AllTraffic, rows)
	if a.Answered != nil {
		a.Answered.Traffic = max(a.Answered.Traffic, answered)
	}
}

// hasOverflow reports whether a branch that answered has counted some of the counters without names. One that also has a gap is listed only for that.
func hasOverflow(parts []proof.Part, counters item.CounterSet) bool {
	for _, counter := range counters.All() {
		if slices.ContainsFunc(parts, func(p proof.Part) bool { return !p.Missing && p.Source.Unnamed.Overflow(counter) > 0 }) {
			return true
		}
	}
	return false
}

func countIf(known bool, n uint64) *client.Count {
	if !known {
		return nil
	}
	return new(client.Count(n))
}

// check returns an error unless the verdict answers the question.
func (o *Outcome) check(q Question) error {
	proven := o.Verdict.Question()
	if proven == nil || proven.Selection != q.Selection || o.Verdict.K() < q.K || q.Also&^proven.Also.With(q.Selection.Counter) != 0 {
		return defect("its verdict is on another question")
	}
	uncompared := func(p proof.Part) bool { return !p.Missing && !p.Source.Compares(q.Before) }
	if proven.Before != q.Before || q.Also.Has(item.Before) && slices.ContainsFunc(o.Verdict.Parts(), uncompared) {
		return defect("its verdict compares with another window")
	}
	places, err := o.Roster.Select(q.Where)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(places, proven.Branches, func(place int, name string) bool { return o.Roster.Entries[place].Name == name }) {
		return defect("its verdict is on other branches")
	}
	if q.isTooOld(o.asked(q.Arrived)) {
		return defect("its verdict is too old")
	}
	return nil
}

func (q Question) isTooOld(asked time.Time) bool { return asked.Before(q.Arrived.Add(-q.MaxAge)) }

// asked returns when the branches were first asked, or latest if that is earlier. That a
// branch is missing grows old as a snapshot does, and only the start of the pass dates it.
func (o *Outcome) asked(latest time.Time) time.Time {
	if !o.Start.IsZero() && o.Start.Before(latest) {
		latest = o.Start
	}
	for _, p := range o.Verdict.Parts() {
		if !p.Missing && p.Source.Asked.Before(latest) {
			latest = p.Source.Asked
		}
	}
	return latest
}

const (
	detailFull        = "it was at its limit of keys, and counted new ones without their names: set --retention or raise --key-limit, and ask for a later window"
	detailSpaceFull   = "it had more keys in this space than it has room for, and keeps the smallest only as sums: ask about another window, or if its keys have few first parts, for depth 1 or another prefix"
	detailTooLarge    = "its sums are too large to add up in 64 bits: ask for a shorter window, a prefix, or fewer branches"
	detailCounterFull = "a key's counter had reached 2^50, so its lines were left out: the shipper's log names the key"
)

// DetailAwaited is the detail of a branch whose shipper has yet to send some lines.
const DetailAwaited = "its shipper has stopped, is far behind or needs a flag, and has not sent all of the log that this question needs: run 'treetop doctor' there"

// logFaults has the detail of each way in which a branch's batches may not be the lines of its logs.
var logFaults = map[item.Reason]string{
	item.LinesLost:      "its log has a gap, so it may lack some requests: 'treetop branches' says why, and 'treetop accept-loss' ends that for questions without a window",
	item.LinesMisplaced: "some lines of its log came late, and count at a later time than their own: this window may lack those, or have some from before it",
	item.LinesAwaited:   DetailAwaited,
	item.NotCounted: "it has counted nothing in this key space in the window: its log does not give such keys, " +
		"or it had not begun to count them. A spool gives clients and agents only after 'treetop spool setup --personal'",
	item.NotKept: "it keeps personal data only for the time that 'treetop settings' gives, and has none for the start of this window",
}

// missing lists the missing branches, with their reasons and the ages of their snapshots.
// One that answered is among them if it lacks lines of its log or batches of the window, or was too full to count all of some counter that was asked for by name.
func (o *Outcome) missing(names []string, parts []proof.Part, asked item.CounterSet) []client.Missing {
	all := []client.Missing{}
	for b, p := range parts {
		var m client.Missing
		switch {
		case p.Missing && (p.Source == nil || p.Source.Unnamed.Reason(0) != item.LinesMisplaced):
			m = o.Reasons[names[b]]
		case logFaults[p.Source.Unnamed.Reason(0)] != "":
			m = client.Missing{Reason: client.Behind, Gap: true, Detail: logFaults[p.Source.Unnamed.Reason(0)]}
			m.NotCounted = p.Source.Unnamed.Reason(0) == item.NotCounted || p.Source.Unnamed.Reason(0) == item.NotKept
		case p.Source.HasUnnamed(asked):
			m = client.Missing{Reason: client.OverBudget, Full: true, Detail: detailFull}
			if slices.Contains(p.Source.Unnamed[:], byte(item.CountersFull)) {
				m.Detail = detailCounterFull
			} else if p.Source.Selection.Space != item.Objects {
				m.Detail = detailSpaceFull
			}
		case p.Source.Lost.Any():
			m = client.Missing{Reason: client.Behind, Detail: detailLost(p.Source.Lost)}
		default:
			continue
		}
		if p.Source != nil && p.Source.Lost.Any() {
			m.Lost = Loss(p.Source.Lost)
		}
		m.Silent = p.Missing && m.Answered()
		m.Branch, m.Reason = names[b], cmp.Or(m.Reason, client.Late)
		if p.Source != nil {
			m.SnapshotAgeSeconds = o.ageOf(p.Source)
		}
		all = append(all, m)
	}
	return all
}

func (o *Outcome) ageOf(s *proof.Source) *float64 {
	return new(max(0, o.End.Sub(time.UnixMilli(s.Snapshot.TakenAtMillis)).Seconds()))
}

// A Lookup answers a question with a Key. Named yields its snapshots with all that is known of them.
type Lookup struct {
	*client.ItemAnswer
	Named Snapshots
	// Roster is the one that chose its branches, and Entries has those.
	Roster  *Roster
	Entries []Entry
	// Parts has the source of each branch's figures.
	Parts []proof.Part
	// Fetching has the samples that some of them have sent, by their names.
	Fetching map[string]*wire.Fetching
}

// Item is Look for a caller that needs only what the asker gets.
func (o *Outcome) Item(q Question, secret item.Secret, counters []string) (*client.ItemAnswer, error) {
	found, err := o.Look(q, secret, counters)
	return found.ItemAnswer, err
}

// Look answers a question with a Key. A branch is missing unless it has looked up that key, in that window, recently enough.
func (o *Outcome) Look(q Question, secret item.Secret, counters []string) (Lookup, error) {
	places, err := o.Roster.Select(q.Where)
	if err != nil {
		return Lookup{}, err
	}
	if len(places) != len(o.Lookups) {
		return Lookup{}, defect("it has looked at other branches")
	}
	a := &client.ItemAnswer{Status: client.Incomplete, Key: q.Key, Lower: map[string]client.Count{}, Holders: []client.Holder{}}
	var all item.CounterSet
	for i, counter := range counters {
		a.Lower[counter], all = 0, all.With(i)
	}
	id := report.LookupOf(secret, q.Key)
	// One key's counters are always below this. A branch with larger sums is left out, so that no total overflows.
	most, tooLarge := uint64(math.MaxUint64-1)/uint64(len(places)), map[string]bool{}
	entries, fetching := make([]Entry, len(places)), map[string]*wire.Fetching{}
	names, parts := make([]string, len(places)), make([]proof.Part, len(places))
	for b, reply := range o.Lookups {
		entry := o.Roster.Entries[places[b]]
		names[b], entries[b] = entry.Name, entry
		if reply == nil || reply.Branch != entry.Name || reply.Selection != q.Selection || !reply.LookedUp(id) ||
			len(reply.Values) != len(counters) || q.isTooOld(reply.Asked) {
			parts[b].Missing = true
			continue
		}
		if slices.Max(reply.Values) > most {
			parts[b].Missing, tooLarge[entry.Name] = true, true
			continue
		}
		parts[b].Source = &reply.Source
		if reply.Fetching != nil {
			fetching[entry.Name] = reply.Fetching
		}
		if slices.Max(reply.Values) == 0 {
			continue
		}
		holder := client.Holder{Branch: entry.Name, Labels: entry.Labels, Values: map[string]client.Count{}}
		for i, counter := range counters {
			holder.Values[counter] = client.Count(reply.Values[i])
			a.Lower[counter] += client.Count(reply.Values[i])
		}
		a.Holders = append(a.Holders, holder)
	}
	if err := o.refusal(parts); err != nil {
		return Lookup{}, err
	}
	named := o.snapshots(names, parts)
	a.Snapshots, a.Missing = named.byName(), o.missing(names, parts, all)
	for i, m := range a.Missing {
		if tooLarge[m.Branch] {
			a.Missing[i].Reason, a.Missing[i].Detail = client.OverBudget, detailTooLarge
		}
	}
	if len(a.Missing) == 0 {
		a.Status, a.Totals = client.Exact, a.Lower
	}
	return Lookup{a, named, o.Roster, entries, parts, fetching}, nil
}

// refusal returns the Refusal, unless a branch that has counted has answered. One that began after a window keeps every edge of it.
func (o *Outcome) refusal(parts []proof.Part) error {
	if o.Refusal != nil && slices.ContainsFunc(parts, func(p proof.Part) bool { return !p.Missing && p.Source.Snapshot.Seq > 0 }) {
		return nil
	}
	return o.Refusal
}
