// Package totals keeps, at headquarters, each branch's totals for every hour, day and month, and the
// fleet's top objects for every day and month. They outlive a branch's disk and its place on the roster.
package totals

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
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
)

// An Entry is what one branch has said of one period: the sums of the batches SinceSeq+1 to Seq of a snapshot.
type Entry struct {
	Branch string
	// Labels are the branch's at the time, in JSON. An hour has none.
	Labels        string
	Epoch         string
	SinceSeq, Seq uint64
	TakenAtMillis int64
	Flaws         Flaws
	// BytesServed means that some of its bytes are those served, since its log did not say what was fetched.
	BytesServed bool
	// Partly has the counters that some batch left out. A fleet only ever adds counters, so their places last.
	Partly item.CounterSet
	Values [item.MaxCounters]uint64
}

// IsSettled reports whether nothing can be missing from the entry. One with no batch before it may be from a disk that has been replaced.
func (e *Entry) IsSettled() bool { return e.Flaws == 0 && e.SinceSeq > 0 }

// size is for comparing two counts of the same traffic.
func size(values [item.MaxCounters]uint64) (sum float64) {
	for _, v := range values {
		sum += float64(v)
	}
	return sum
}

// better chooses between two entries of one branch and period. The newer may correct the older, but a loss never takes counts away.
func better(a, b Entry) Entry {
	if a.TakenAtMillis > b.TakenAtMillis {
		a, b = b, a
	}
	if had, has := size(a.Values), size(b.Values); b.IsSettled() || has > had || has == had && b.Flaws != WrittenOff {
		return b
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
	// Fetched is the Unix time at which all branches were last asked, or 0.
	Fetched int64
	// Refused means that they no longer kept the period then.
	Refused bool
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

// IsOldest reports whether there is no point in asking about earlier periods.
func (r *Record) IsOldest() bool {
	return r.Refused || len(r.Entries) > 0 && !slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.SinceSeq > 0 })
}

// merge adds what another record of the same period knows. That one's entries may be in any order.
func (r *Record) merge(other *Record) {
	if other.Fetched >= r.Fetched {
		r.Fetched, r.Refused = other.Fetched, other.Refused
	}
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

// servedFlag is Entry.BytesServed, which shares a number with the flaws.
const servedFlag = 1 << 6

// appendBody writes the top and the entries, as docs/reference/answers.md says.
func (r *Record) appendBody(b []byte) []byte {
	top, _ := json.Marshal(r.Top) // strings and finite numbers cannot fail
	b = coding.AppendBytes(b, top)
	for _, e := range r.Entries {
		for _, text := range [...]string{e.Branch, e.Labels, e.Epoch} {
			b = coding.AppendBytes(b, []byte(text))
		}
		values := e.Values[:]
		for len(values) > 0 && values[len(values)-1] == 0 {
			values = values[:len(values)-1]
		}
		flags := uint64(e.Flaws)
		if e.BytesServed {
			flags |= servedFlag
		}
		head := []uint64{e.SinceSeq, e.Seq - e.SinceSeq, uint64(e.TakenAtMillis), flags, uint64(e.Partly), uint64(len(values))}
		for _, n := range append(head, values...) {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

var errMalformed = errors.New("it is malformed")

// readBody keeps the entries of the wanted branches, or with nil of all.
func (r *Record) readBody(body []byte, wanted map[string]bool) error {
	d := coding.Decoder{Rest: body}
	if json.Unmarshal(d.Bytes(), &r.Top) != nil {
		return errMalformed
	}
	for len(d.Rest) > 0 {
		branch, labels, epoch := d.Bytes(), d.Bytes(), d.Bytes()
		e := Entry{SinceSeq: d.Uvarint(), Seq: d.Uvarint(), TakenAtMillis: int64(d.Uvarint())}
		flags := d.Uvarint()
		e.Flaws, e.BytesServed, e.Partly = Flaws(flags&^servedFlag), flags&servedFlag != 0, item.CounterSet(d.Uvarint())
		for i := range d.Uvarint() {
			if i >= item.MaxCounters {
				return errMalformed
			}
			e.Values[i] = d.Uvarint()
		}
		if _, isWanted := wanted[string(branch)]; isWanted || wanted == nil {
			e.Branch, e.Labels, e.Epoch, e.Seq = string(branch), string(labels), string(epoch), e.SinceSeq+e.Seq
			r.Entries = append(r.Entries, e)
		}
	}
	if d.Bad {
		return errMalformed
	}
	return nil
}
