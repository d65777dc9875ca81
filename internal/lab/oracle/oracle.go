// Package oracle checks answers against the workload that was fed to the fleet.
// It shares no code with the engine, only the JSON types of the public client.
//
// Listed items are easy: replay each branch's batches up to the snapshot that
// the answer names, and add. The hard part is to show, for thousands of answers
// over billions of counters, that no unlisted key belongs in the list. An answer
// can only be contradicted by a key whose total reaches a cut that the answer
// itself implies. Counts only grow, so answers to one question share an
// envelope, from their earliest start to their latest end at each branch, in
// which every total is at least what it is in any of them. Two replays do the rest:
//
//  1. Split the cut among the parts of the fleet that can hold a key. A key that reaches
//     the cut reaches its share in some part. Gather those keys (sweep.go).
//  2. Sum these rivals, and the listed keys, at each answer's own snapshots.
//     Sum the listed keys' other counters too, where the question had also.
//
// If the rivals are very many, a replay in between sums them over the envelope, and keeps those that do reach the cut.
//
// A group is too many keys for that, so the first replay also adds up all the groups
// of a question that has a depth, and each branch's traffic, for sources (census.go).
package oracle

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Case is a question and the answer that it got.
type Case struct {
	By   string
	K    int
	Also []string
	Selection
	// Sources has, for each label that was asked for, its value at every branch of the workload.
	Sources map[string][]string
	// Branches are the workload's branches that the question selects, rising.
	Branches []int
	// Since and Until are zero where the window is open.
	Since, Until time.Time
	// Sliding, if the question had last, takes the place of Since.
	Sliding *Sliding
	// Fresh is when the question was sent, less its max_age: a branch that
	// answers must show every batch acknowledged before then.
	Fresh  time.Time
	Answer *client.Answer

	// Compact sets Snapshots, in place of the answer's own. Cases sets Point.
	// They are exported so that a case can be kept as JSON.
	Snapshots *Snapshots
	Point     *Point
}

// A Sliding window starts on the newest multiple of Step that is at least Last
// ago, at some moment from when the question was Sent until it was Answered.
type Sliding struct {
	Last, Step     time.Duration
	Sent, Answered time.Time
}

// start returns the start that an answer gives, if the window may start there, and otherwise one where it may.
func (s Sliding) start(given *time.Time) time.Time {
	earliest, latest := floor(s.Sent.Add(-s.Last-windowTolerance), s.Step), floor(s.Answered.Add(-s.Last+windowTolerance), s.Step)
	if given == nil || given.Before(earliest) || given.After(latest) || !given.Equal(floor(*given, s.Step)) {
		return earliest
	}
	return *given
}

// Widen returns the window of a question with widen: its ends move outwards to multiples of step.
func Widen(since, until time.Time, step time.Duration) (time.Time, time.Time) {
	return floor(since, step), floor(until.Add(step-1), step)
}

func floor(t time.Time, step time.Duration) time.Time {
	return time.Unix(0, t.UnixNano()-t.UnixNano()%int64(step))
}

// Compact returns a case that is checked alike, but keeps only the spans of the answer's snapshots.
// Thousands of whole answers over a large fleet would take gigabytes, which every collection of garbage would have to read.
func (o Oracle) Compact(c Case) Case {
	if c.Snapshots == nil {
		if c.Sliding != nil {
			c.Since = c.Sliding.start(c.Answer.Since)
		}
		c.Snapshots, c.Answer = readSnapshots(o.Workload, c), new(*c.Answer)
		c.Answer.Snapshots = nil
	}
	return c
}

// A Verdict is what the oracle found in one case.
type Verdict struct {
	// Faults says what is wrong with the answer. It is empty for a right one.
	Faults []string `json:"faults,omitempty"`
	// ListedOnly means that too many keys are near the cut to gather, so that
	// unlisted keys may have escaped the check.
	ListedOnly bool `json:"listed_only,omitempty"`
}

// maxFaults keeps a verdict readable.
const maxFaults = 5

func (v *Verdict) faultf(format string, args ...any) {
	if len(v.Faults) < maxFaults {
		v.Faults = append(v.Faults, fmt.Sprintf(format, args...))
	}
}

// An Oracle checks answers.
type Oracle struct {
	Workload *workload.Workload
	// Workers is how many branches are replayed at once, and at least 1.
	Workers int
	// Unrecorded, if it is set, reports whether the record may lack some of a branch's acknowledgements before a time.
	Unrecorded func(branch int, t time.Time) bool

	acknowledged func(time.Time) []uint64
	// mostSums is how many rivals may be summed, over all trials, before it pays to sum them over the envelopes first.
	mostSums int
}

// New returns an oracle that leaves half of the cores to the fleet. acknowledged returns how
// many batches each branch had acknowledged before a time: where clocks leave doubt, the fewest.
func New(w *workload.Workload, acknowledged func(time.Time) []uint64) Oracle {
	return Oracle{Workload: w, Workers: max(1, runtime.GOMAXPROCS(0)/2), acknowledged: acknowledged, mostSums: 1 << 25}
}

// A trial is a case being checked.
type trial struct {
	Case
	*Verdict
	// No key whose total is below cut can contradict the answer.
	cut uint64
	// counts is by counter, and is nil unless the question has a depth or sources.
	counts map[string]Count
	// about starts each of its faults.
	about string
}

// noCut is the cut of an answer that claims nothing about unlisted keys.
const noCut = math.MaxUint64

// A docket is trials of one question with cuts within a factor of two.
type docket struct {
	trials    []*trial
	counter   int
	selection Selection
	cut       uint64
	envelope  []Span
	// items are the keys to sum, rising.
	items []workload.Item
	// also means that the trials asked for counter beside the one that they rank by.
	also bool
}

// Check returns a verdict for each case. An error means that it could not tell.
func (o Oracle) Check(ctx context.Context, cases []Case) ([]Verdict, error) {
	verdicts := make([]Verdict, len(cases))
	trials := make([]*trial, len(cases))
	for i, c := range cases {
		trials[i] = &trial{Case: o.Compact(c), Verdict: &verdicts[i]}
		trials[i].checkScope()
		if c.Point == nil {
			trials[i].checkRows()
			trials[i].checkTurnout()
		}
		o.checkSnapshots(trials[i])
	}
	// A trial that has failed may name any snapshot at all, so it is not replayed.
	var rankings, points []*trial
	for _, t := range trials {
		switch {
		case len(t.Faults) > 0:
		case t.Point != nil:
			points = append(points, t)
		default:
			rankings = append(append(rankings, t), o.amongAnswered(t)...)
		}
	}
	dockets, err := o.gather(ctx, rankings)
	if err != nil {
		return nil, err
	}
	keys, sums := o.sortPoints(points)
	totals, err := o.sum(ctx, slices.Concat(dockets, keys), (*docket).spans)
	if err != nil {
		return nil, err
	}
	o.checkRankings(dockets, totals)
	checkPoints(keys, totals[len(dockets):])
	if err := o.checkSums(ctx, sums); err != nil {
		return nil, err
	}
	return verdicts, nil
}

func (o Oracle) checkRankings(dockets []*docket, totals []Totals) {
	for i, d := range dockets {
		keys, counter := make([]string, len(d.items)), workload.CounterNames[d.counter]
		for j, it := range d.items {
			keys[j] = string(o.Workload.AppendKey(nil, it))
		}
		for j, t := range d.trials {
			truth := make(map[string]uint64, len(keys))
			for n, key := range keys {
				truth[key] = totals[i][j][n]
			}
			maps.Copy(truth, t.counts[counter].Groups)
			if d.also {
				t.checkAlso(counter, truth)
			} else {
				t.checkFigures(truth)
				t.checkSources()
			}
		}
	}
}

// spans returns those of each trial.
func (d *docket) spans() (spans [][]Span) {
	for _, t := range d.trials {
		spans = append(spans, t.Snapshots.Spans)
	}
	return spans
}

func (o Oracle) group(trials []*trial) []*docket {
	type question struct {
		by, selection, branches string
		since, until            int64
		cutBits                 int
	}
	var dockets []*docket
	byQuestion := map[question]*docket{}
	for _, t := range trials {
		var branches []byte
		for _, b := range t.Branches {
			branches = append(strconv.AppendInt(branches, int64(b), 36), ' ')
		}
		q := question{t.By, t.Selection.String(), string(branches), t.Since.Unix(), t.Until.Unix(), bits.Len64(t.cut)}
		d := byQuestion[q]
		if d == nil {
			d = &docket{counter: slices.Index(workload.CounterNames[:], t.By), selection: t.Selection, cut: noCut, envelope: make([]Span, len(t.Snapshots.Spans))}
			byQuestion[q], dockets = d, append(dockets, d)
		}
		d.trials, d.cut = append(d.trials, t), min(d.cut, t.cut)
		for b, s := range t.Snapshots.Spans {
			d.envelope[b] = d.envelope[b].with(s)
		}
	}
	return dockets
}

// gather returns the trials' dockets, each with its listed items and all that might reach its cut. It also takes the trials' censuses.
func (o Oracle) gather(ctx context.Context, trials []*trial) ([]*docket, error) {
	dockets := o.group(trials)
	censuses, give := censusesFor(trials)
	counts, err := o.search(ctx, dockets, censuses)
	if err != nil {
		return nil, err
	}
	give(counts)
	// A sweep takes every window to run on until the last one ends. One of its own may find fewer.
	crowded, windows := map[int64][]*docket{}, map[int64]bool{}
	for _, d := range dockets {
		windows[d.since()] = true
		if len(d.items) > maxGathered {
			crowded[d.since()] = append(crowded[d.since()], d)
		}
	}
	for _, some := range crowded {
		if len(windows) > 1 && err == nil {
			_, err = o.search(ctx, some, nil)
		}
	}
	sums := 0
	for _, d := range dockets {
		if len(d.items) > maxGathered {
			d.items = nil
			for _, t := range d.trials {
				t.ListedOnly = true
			}
		}
		sums += len(d.items) * len(d.trials)
	}
	if sums > o.mostSums && err == nil {
		err = o.narrow(ctx, dockets)
	}
	for _, d := range dockets {
		d.addListed(o.Workload)
		dockets = append(dockets, d.others(o.Workload)...)
	}
	return dockets, err
}

func (d *docket) since() int64 { return d.trials[0].Since.Unix() }

// search sets the items of the dockets that have a cut, in one sweep.
func (o Oracle) search(ctx context.Context, dockets []*docket, censuses []Census) ([][]Count, error) {
	dockets = slices.DeleteFunc(slices.Clone(dockets), func(d *docket) bool { return d.cut == noCut })
	slices.SortFunc(dockets, func(a, b *docket) int { return cmp.Compare(b.since(), a.since()) })
	searches, window := make([]search, len(dockets)), 0
	for i, d := range dockets {
		if i > 0 && d.since() != dockets[i-1].since() {
			window++
		}
		searches[i] = search{d.counter, d.selection, d.cut, d.envelope, window}
	}
	found, counts, err := o.sweep(ctx, searches, censuses)
	for i, d := range dockets {
		d.items = found[i]
	}
	return counts, err
}

// narrow leaves each docket the items that reach its cut over its envelope.
func (o Oracle) narrow(ctx context.Context, dockets []*docket) error {
	envelopes, err := o.sum(ctx, dockets, func(d *docket) [][]Span { return [][]Span{d.envelope} })
	for i, d := range dockets {
		var rivals []workload.Item
		for n, it := range d.items {
			if envelopes[i][0][n] >= d.cut {
				rivals = append(rivals, it)
			}
		}
		d.items = rivals
	}
	return err
}

func (d *docket) addListed(w *workload.Workload) {
	keep := map[workload.Item]bool{}
	for _, it := range d.items {
		keep[it] = true
	}
	listed := func(key string) {
		if it, ok := w.Item(key); ok && d.selection.ranksAlone(key) {
			keep[it] = true
		}
	}
	for _, t := range d.trials {
		for _, row := range t.Answer.Items {
			listed(row.Key)
		}
		for _, row := range t.Answer.Outsiders {
			listed(row.Key)
		}
	}
	d.items = slices.Sorted(maps.Keys(keep))
}

// others returns a docket of the listed items for each counter that some trials asked for with also.
func (d *docket) others(w *workload.Workload) (dockets []*docket) {
	for counter, name := range workload.CounterNames {
		other := &docket{counter: counter, selection: d.selection, also: true}
		other.trials = slices.DeleteFunc(slices.Clone(d.trials), func(t *trial) bool { return !slices.Contains(t.Also, name) })
		if len(other.trials) > 0 {
			other.addListed(w)
			dockets = append(dockets, other)
		}
	}
	return dockets
}

// sum returns the totals of each docket's items over each of its sets of spans.
func (o Oracle) sum(ctx context.Context, dockets []*docket, spansOf func(*docket) [][]Span) ([]Totals, error) {
	if len(dockets) == 0 {
		return nil, nil
	}
	lookups := make([]Lookup, len(dockets))
	for i, d := range dockets {
		lookups[i] = Lookup{d.counter, d.items, spansOf(d)}
	}
	return o.Lookup(ctx, lookups)
}
