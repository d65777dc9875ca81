// Package oracle checks answers against the workload that was fed to the fleet.
// It shares no code with the engine, only the JSON types of the public client.
//
// Listed items are easy: replay each branch's batches up to the snapshot that
// the answer names, and add. The hard part is to show, for thousands of answers
// over billions of counters, that no unlisted key belongs in the list. An answer
// can only be contradicted by a key whose total reaches a cut that the answer
// itself implies. Counts only grow, so answers to one question share an
// envelope, from their earliest start to their latest end at each branch, in
// which every total is at least what it is in any of them. Three replays do the rest:
//
//  1. Split the cut among the branches that can hold a key. A key that reaches
//     the cut reaches its part at some branch. Gather those keys.
//  2. Sum them over the envelope, and keep those that do reach the cut.
//  3. Sum these rivals, and the listed keys, at each answer's own snapshots.
//     Sum the listed keys' other counters too, where the question had also.
//
// A group is too many keys for that, so a fourth replay adds up all the groups
// of a question that has a depth. It also gives each branch's traffic, for sources.
package oracle

import (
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
	// kept holds, if there are few branches, each one's counts as the last replay
	// left them. A check then costs as much after hours of traffic as after minutes.
	kept []counts
}

// New returns an oracle that leaves half of the cores to the fleet. acknowledged returns how
// many batches each branch had acknowledged before a time: where clocks leave doubt, the fewest.
func New(w *workload.Workload, acknowledged func(time.Time) []uint64) Oracle {
	o := Oracle{Workload: w, Workers: max(1, runtime.GOMAXPROCS(0)/2), acknowledged: acknowledged}
	if len(w.Branches) <= maxKept {
		o.kept = make([]counts, len(w.Branches))
	}
	return o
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
	if err := o.checkRankings(ctx, rankings); err != nil {
		return nil, err
	}
	if err := o.checkPoints(ctx, points); err != nil {
		return nil, err
	}
	return verdicts, nil
}

func (o Oracle) checkRankings(ctx context.Context, trials []*trial) error {
	if len(trials) == 0 {
		return nil
	}
	if err := o.count(ctx, trials); err != nil {
		return err
	}
	dockets := o.group(trials)
	if err := o.gather(ctx, dockets); err != nil {
		return err
	}
	envelopes, err := o.sum(ctx, dockets, func(d *docket) [][]Span { return [][]Span{d.envelope} })
	if err != nil {
		return err
	}
	for i, d := range dockets {
		d.keepRivals(o.Workload, envelopes[i][0])
		dockets = append(dockets, d.others(o.Workload)...)
	}
	totals, err := o.sum(ctx, dockets, (*docket).spans)
	if err != nil {
		return err
	}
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
	return nil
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

// floors splits the docket's cut, for each pool, among the branches that
// hold it, in proportion to their traffic. Rounding only ever lowers a floor.
func (d *docket) floors(w *workload.Workload) [][]uint64 {
	weights := map[uint32]float64{}
	for b, branch := range w.Branches {
		for _, shelf := range branch.Shelves {
			if !d.envelope[b].empty() {
				weights[shelf.Pool] += branch.Weight
			}
		}
	}
	floors := make([][]uint64, len(w.Branches))
	for b, branch := range w.Branches {
		if d.cut == noCut || d.envelope[b].empty() {
			continue
		}
		for _, shelf := range branch.Shelves {
			floors[b] = append(floors[b], max(1, uint64(float64(d.cut)*branch.Weight/weights[shelf.Pool]*(1-1e-9))))
		}
	}
	return floors
}

// gather sets each docket's items to all that might reach its cut.
func (o Oracle) gather(ctx context.Context, dockets []*docket) error {
	searches := make([]Search, len(dockets))
	for i, d := range dockets {
		searches[i] = Search{d.counter, d.selection, d.envelope, d.floors(o.Workload)}
	}
	found, err := o.search(ctx, searches)
	for i, d := range dockets {
		d.items = found[i]
		if len(d.items) > maxGathered {
			d.items = nil
			for _, t := range d.trials {
				t.ListedOnly = true
			}
		}
	}
	return err
}

// keepRivals narrows the items to those that reach the cut, and adds the listed ones.
func (d *docket) keepRivals(w *workload.Workload, envelope []uint64) {
	keep := map[workload.Item]bool{}
	for i, it := range d.items {
		if envelope[i] >= d.cut {
			keep[it] = true
		}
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
			other.keepRivals(w, nil)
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
