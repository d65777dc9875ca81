package topk

import (
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// A Snapshot names one state of a branch: batches SinceSeq+1 to Seq.
type Snapshot struct {
	Epoch, Seq, SinceSeq uint64
	TakenAtMillis        int64
}

// SnapshotOf returns the snapshot that a reply speaks of.
func SnapshotOf(reply *wire.Reply) Snapshot {
	s := reply.GetSnapshot()
	return Snapshot{s.GetEpoch(), s.GetSeq(), s.GetSinceSeq(), s.GetTakenAtMillis()}
}

// A Report is what a branch has said about one snapshot. It bounds every item:
// a named item has exactly its value, and any other is at most Threshold.
// Reports never change once made.
type Report struct {
	Snapshot Snapshot
	// Total is the sum of all selected values, roughly.
	Total float64
	// Names rise, and Values[i] belongs to Names[i].
	Names     []item.ID
	Values    []uint64
	Threshold uint64
}

// bounds returns what the report proves about one item.
func (r *Report) bounds(id item.ID) (lower, upper uint64) {
	if i, named := slices.BinarySearchFunc(r.Names, id, item.ID.Compare); named {
		return r.Values[i], r.Values[i]
	}
	return 0, r.Threshold
}

// leadersReport is the report that a branch's leaders amount to.
func leadersReport(entries []entry, rest uint64) *Report {
	r := &Report{Names: make([]item.ID, len(entries)), Values: make([]uint64, len(entries)), Threshold: rest}
	for i, e := range entries {
		r.Names[i], r.Values[i] = e.id, e.value
	}
	return r
}
