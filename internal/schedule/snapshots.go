package schedule

import (
	"iter"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// A Snapshot is one that an answer names.
type Snapshot struct {
	report.Snapshot
	// HasSince means that the answer gives its SinceSeq.
	HasSince bool
	// Total is the sum over the selected keys, to about seven digits.
	Total float32
}

// Snapshots yields the snapshots that the outcome names, in order of branch.
func (o *Outcome) Snapshots() iter.Seq2[string, Snapshot] {
	return func(yield func(string, Snapshot) bool) {
		windowed := o.selection.Windowed()
		for i := range o.branches {
			if b := &o.branches[i]; o.names(b) && !yield(b.name, Snapshot{b.snapshot, windowed || b.snapshot.SinceSeq > 0, b.total}) {
				return
			}
		}
	}
}

// names reports whether the outcome names a snapshot of the branch.
// A report from before the window is empty, so no lower bound rests on it.
func (o *Outcome) names(b *found) bool {
	s := &b.snapshot
	return s.Epoch != 0 && !(b.missing && s.TakenAtMillis < 1000*o.selection.Since && s.SinceSeq == s.Seq)
}

func (o *Outcome) namesAll() bool {
	return !slices.ContainsFunc(o.branches, func(b found) bool { return !o.names(&b) })
}

func (o *Outcome) snapshotsByName() map[string]client.Snapshot {
	snapshots := make(map[string]client.Snapshot, len(o.branches))
	for name, s := range o.Snapshots() {
		named := client.Snapshot{Epoch: wire.FormatEpoch(s.Epoch), Seq: s.Seq, TakenAt: time.UnixMilli(s.TakenAtMillis).UTC()}
		if s.HasSince {
			named.SinceSeq = new(s.SinceSeq)
		}
		snapshots[name] = named
	}
	return snapshots
}

// missingWithAges lists the missing branches, with the ages of their snapshots.
func (o *Outcome) missingWithAges() []client.Missing {
	missing, next := slices.Clone(o.missing), 0
	for i := 0; next < len(missing); i++ {
		if b := &o.branches[i]; b.missing {
			if o.names(b) {
				missing[next].SnapshotAgeSeconds = new(max(0, o.end.Sub(time.UnixMilli(b.snapshot.TakenAtMillis)).Seconds()))
			}
			next++
		}
	}
	return missing
}
