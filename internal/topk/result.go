package topk

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/item"
)

// A Row bounds one item's total over the snapshots of a Result.
type Row struct {
	// Key is empty while unknown. Such a row is never listed.
	Key          string
	Lower, Upper uint64
}

// byRank orders rows by lower bound falling, then by key, with unknown keys last.
func byRank(a, b Row) int {
	if a.Lower != b.Lower {
		return cmp.Compare(b.Lower, a.Lower)
	}
	if a.Key == "" || b.Key == "" {
		return cmp.Compare(len(b.Key), len(a.Key))
	}
	return strings.Compare(a.Key, b.Key)
}

// findings are all that a plan has proven.
type findings struct {
	rows []Row
	// rest bounds every item that is in neither rows nor outranked.
	rest uint64
	// outranked bounds the items that k of the rows are known to beat, by total or by key.
	outranked uint64
	// void means that no proof was tried.
	void bool
}

// A Result is the outcome of a question.
type Result struct {
	// Exact means that Rows are the true top k, with Lower = Upper.
	Exact bool
	Rows  []Row
	// Rest bounds every item that is not in Rows.
	Rest uint64
	// Unbounded means that nothing is known of some branch, so Rest and each Upper are void.
	Unbounded bool
	// Reports has the report behind each branch's figures, nil where there is none.
	Reports []*Report
	// OverBudget lists the branches whose share of the proof was too large to ask for.
	OverBudget []int
}

// errUnproven would mean a defect here, or a branch that withheld a key.
var errUnproven = errors.New("every branch answered, yet the proof did not close")

// Result returns the outcome, once Next has returned nil. Whatever the plan did,
// exactness is decided here, from the bounds alone.
func (q *Question) Result() (Result, error) {
	f := q.plan.findings()
	r, proven := f.prove(q.k)
	r.Reports = make([]*Report, len(q.branches))
	for i := range q.branches {
		b := &q.branches[i]
		r.Reports[i] = b.report
		r.Unbounded = r.Unbounded || b.report == nil
		if b.overBudget && !b.Absent {
			r.OverBudget = append(r.OverBudget, i)
		}
	}
	r.Exact = !f.void && q.present() == len(q.branches) && len(r.OverBudget) == 0
	if r.Exact && !proven {
		return Result{}, errUnproven
	}
	return r, nil
}

// prove lists the k best rows, and reports whether they are the true top k:
// their totals are known, and every other item is known to lose to the last.
func (f findings) prove(k int) (r Result, proven bool) {
	slices.SortFunc(f.rows, byRank)
	undecided := f.rest
	r.Rest, proven = max(f.rest, f.outranked), true
	for _, row := range f.rows {
		known := row.Key != "" && row.Lower == row.Upper
		if row.Key != "" && row.Lower > 0 && len(r.Rows) < k {
			r.Rows = append(r.Rows, row)
			proven = proven && known
			continue
		}
		r.Rest = max(r.Rest, row.Upper)
		if !known {
			undecided = max(undecided, row.Upper)
		}
	}
	tau := uint64(1)
	if len(r.Rows) == k {
		tau = r.Rows[k-1].Lower
	}
	return r, proven && undecided < tau
}

// Top returns the result of the same question with a smaller k.
func (r Result) Top(k int) Result {
	if k < len(r.Rows) {
		for _, row := range r.Rows[k:] {
			r.Rest = max(r.Rest, row.Upper)
		}
		r.Rows = r.Rows[:k]
	}
	return r
}

// Certain reports whether row is proven to be in the top k: at most the other
// k-1 rows can beat an item that is above everything unlisted.
func (r Result) Certain(row Row) bool { return r.Exact || !r.Unbounded && row.Lower > r.Rest }

// kth returns the k-th largest of values, and at least 1. It reorders them.
func kth(values []uint64, k int) uint64 {
	if len(values) < k {
		return 1
	}
	slices.Sort(values)
	return max(1, values[len(values)-k])
}

// absentees returns the absent branches of which something is known.
func (q *Question) absentees() (absent []int) {
	for i := range q.branches {
		if b := &q.branches[i]; b.Absent && b.report != nil {
			absent = append(absent, i)
		}
	}
	return absent
}

// row bounds a tallied item over all branches, given that each present branch
// that did not list it has at most floor.
func (q *Question) row(t *tally, floor uint64, absent []int, present int) Row {
	row := Row{t.key, t.value, t.value}
	silent := present - len(t.holders)
	for _, b := range absent {
		if slices.Contains(t.holders, uint16(b)) {
			silent++
			continue
		}
		lower, upper := q.branches[b].report.bounds(t.id)
		row.Lower, row.Upper = row.Lower+lower, row.Upper+upper
	}
	row.Upper += uint64(silent) * min(floor, item.MaxValue)
	return row
}
