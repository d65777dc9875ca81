// Package totals keeps, at headquarters, each branch's totals for every hour, day and month, and the
// fleet's top objects for every day and month. They outlive a branch's disk and its place on the roster.
package totals

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A Kind is the length of a Period.
type Kind byte

// The kinds of period.
const (
	Hour  Kind = 'h'
	Day   Kind = 'd'
	Month Kind = 'm'
)

// A Period is from Since to Until, in Unix seconds.
type Period struct {
	Kind         Kind
	Since, Until int64
}

// Flaws say why an Entry may have less than its branch's traffic.
type Flaws uint8

const (
	// Gap means that the branch lacked lines of its log, or was full.
	Gap Flaws = 1 << iota
	// WrittenOff means that it had lost counts of the period for good.
	WrittenOff
	// Unfinished means that the period had not ended by the branch's own clock, or that a shipper had yet to pass its end.
	Unfinished
	// Revised means that the branch has since told of a revision that touches the period.
	Revised
	// Refilled is Revised for a revision with AfterLoss.
	Refilled
	// Unconfirmed means that it was read before there were revisions. See Hindsight.
	Unconfirmed
)

// An Entry is what one branch has said of one period: the sums of the batches SinceSeq+1 to Seq of a snapshot.
type Entry struct {
	Branch string
	// Labels are the branch's at the time, in JSON. An hour has none.
	Labels        string
	Epoch         string
	SinceSeq, Seq uint64
	TakenAtMillis int64
	// Revision is the number of the last window.Revision that it has. It is 0 in an entry of the first format.
	Revision uint64
	Flaws    Flaws
	// BytesServed means that some of its bytes are those served, since its log did not say what was fetched.
	BytesServed bool
	// Counters names the places of Partly and Values, with commas between. It is empty in an entry of the first format.
	Counters string
	// Partly has the counters that some batch left out.
	Partly item.CounterSet
	Values [item.MaxCounters]uint64
}

// IsSettled reports whether nothing can be missing from the entry. One with no batch before it may be from a disk that has been replaced.
func (e *Entry) IsSettled() bool { return e.Flaws == 0 && e.SinceSeq > 0 }

// IsFinal reports whether the branch would say the same if it were asked again.
func (e *Entry) IsFinal() bool { return e.Flaws&(Unfinished|Revised|Refilled) == 0 && e.Revision > 0 }

// IsFirst reports whether the entry shows that the branch's disk had nothing to say of any time before its period.
func (e *Entry) IsFirst(p Period, all window.Revisions) bool {
	return e.SinceSeq == 0 && e.Flaws&^WrittenOff == 0 && !all.Touch(0, p.Since)
}

// Heed gives the entry the flaws of those of its branch's revisions that it lacks.
func (e *Entry) Heed(p Period, all window.Revisions) {
	for _, r := range all.After(e.Revision) {
		switch {
		case !r.Touched.Touches(p.Since, p.Until):
		case r.AfterLoss:
			e.Flaws |= Refilled
		default:
			e.Flaws |= Revised
		}
	}
}

// arrange puts the entry's values in the places of other counters. One that it lacks is partly counted.
func (e *Entry) arrange(counters string) {
	if e.Counters == counters || e.Counters == "" {
		return
	}
	stored, names := *e, strings.Split(e.Counters, ",")
	e.Counters, e.Partly, e.Values = counters, 0, [item.MaxCounters]uint64{}
	for to, name := range strings.Split(counters, ",") {
		from := slices.Index(names, name)
		found := from >= 0 && from < item.MaxCounters
		if found {
			e.Values[to] = stored.Values[from]
		}
		if found && stored.Partly.Has(from) || !found && e.Seq > e.SinceSeq {
			e.Partly = e.Partly.With(to)
		}
	}
}

// size is for comparing two counts of the same traffic.
func size(values [item.MaxCounters]uint64) (sum float64) {
	for _, v := range values {
		sum += float64(v)
	}
	return sum
}

// better chooses between two entries of one branch and period. The newer may correct the older, but a loss never takes counts away.
func better(a, b Entry) Entry {
	age := cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.TakenAtMillis, b.TakenAtMillis))
	if age > 0 {
		a, b = b, a
	}
	ofA, ofB := a.Flaws&^Unconfirmed, b.Flaws&^Unconfirmed
	switch had, has := size(a.Values), size(b.Values); {
	case age == 0 && a.Values == b.Values: // they are copies, of which one may have heeded more revisions
		b.Flaws, b.Counters = a.Flaws|b.Flaws, max(a.Counters, b.Counters)
		return b
	case ofB == 0 && b.SinceSeq > 0 || has > had || has == had && ofB != WrittenOff:
		return b
	case ofA == Refilled && b.Flaws == WrittenOff && a.Values == b.Values: // a new disk has been given the same lines again
		a.Flaws, a.Revision = 0, b.Revision
	case a.Revision == 0 && b.Revision > 0: // its branch has been asked again, and cannot do better
		a.Revision = window.FirstRevision
	}
	return a
}

// A Top is the fleet's largest objects in a period, by one counter, over the branches that answered.
type Top struct {
	By string `json:"by"`
	// Traffic is the sum of that counter at those branches. Each of their snapshots is in Snapshots, as NAME EPOCH SINCE_SEQ SEQ.
	Traffic   float64  `json:"traffic"`
	Snapshots []string `json:"snapshots"`
	Objects   []Object `json:"objects"`
}

// An Object had at least Value.
type Object struct {
	Key   string `json:"key"`
	Value uint64 `json:"value"`
}

// A Record is all that is kept of one period.
type Record struct {
	Period
	// Entries are in order of branch.
	Entries []Entry
	Top     *Top
}

// Of returns a branch's entry, or nil.
func (r *Record) Of(branch string) *Entry {
	if i, found := slices.BinarySearchFunc(r.Entries, branch, func(e Entry, name string) int { return strings.Compare(e.Branch, name) }); found {
		return &r.Entries[i]
	}
	return nil
}

// Traffic returns the sum of one counter over the entries.
func (r *Record) Traffic(counter int) (sum float64) {
	for i := range r.Entries {
		sum += float64(r.Entries[i].Values[counter])
	}
	return sum
}

// merge adds what another record of the same period knows. That one's entries may be in any order.
func (r *Record) merge(other *Record) {
	if other.Top != nil && (r.Top == nil || other.Top.By != r.Top.By || other.Top.Traffic >= r.Top.Traffic) {
		r.Top = other.Top
	}
	var added []Entry
	for _, e := range other.Entries {
		if old := r.Of(e.Branch); old != nil {
			*old = better(*old, e)
		} else {
			added = append(added, e)
		}
	}
	r.Entries = append(r.Entries, added...)
	slices.SortFunc(r.Entries, func(a, b Entry) int { return cmp.Compare(a.Branch, b.Branch) })
}
