package answer

import (
	"iter"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

// A Snapshot is one that an answer names.
type Snapshot struct {
	proof.Snapshot
	// HasSince means that the answer gives its SinceSeq.
	HasSince bool
}

// Snapshots yields the snapshots that an answer names, in order of branch.
type Snapshots iter.Seq2[string, Snapshot]

func snapshotsOf(names []string, parts []proof.Part) Snapshots {
	return func(yield func(string, Snapshot) bool) {
		for b, p := range parts {
			if s := p.Source; s != nil && !yield(names[b], Snapshot{s.Snapshot, s.Selection.Windowed() || s.Snapshot.SinceSeq > 0}) {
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
		snapshots[name] = named
	}
	return snapshots
}
