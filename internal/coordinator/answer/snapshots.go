package answer

import (
	"iter"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Snapshot is one that an answer names.
type Snapshot struct {
	proof.Snapshot
	// HasSince means that the answer gives its SinceSeq.
	HasSince bool
	// Total is about the sum of the branch's selected values, or 0 if that is not known.
	Total float32
	// Coverage is the snapshot's own, or nil if that is not known.
	Coverage *item.Coverage
	// Before is nil unless the branch has compared the question's windows.
	Before *proof.Earlier
}

// Snapshots yields the snapshots that an answer names, in order of branch.
type Snapshots iter.Seq2[string, Snapshot]

func (o *Outcome) snapshots(names []string, parts []proof.Part) Snapshots {
	return func(yield func(string, Snapshot) bool) {
		for b, p := range parts {
			if p.Source == nil {
				continue
			}
			s := Snapshot{Snapshot: p.Source.Snapshot, HasSince: p.Source.Selection.Windowed() || p.Source.Snapshot.SinceSeq > 0, Coverage: p.Source.Counted(), Before: p.Source.Before}
			if b < len(o.Totals) {
				s.Total = o.Totals[b]
			}
			if !yield(names[b], s) {
				return
			}
		}
	}
}

func (all Snapshots) byName() map[string]client.Snapshot {
	snapshots := map[string]client.Snapshot{}
	for name, s := range all {
		named := client.Snapshot{Epoch: wire.FormatEpoch(s.Epoch), Seq: s.Seq, TakenAt: time.UnixMilli(s.TakenAtMillis).UTC()}
		if s.HasSince {
			named.SinceSeq = new(s.SinceSeq)
		}
		if s.Before != nil {
			named.Before = &client.Batches{SinceSeq: s.Before.SinceSeq, Seq: s.Before.Seq}
		}
		snapshots[name] = named
	}
	return snapshots
}
