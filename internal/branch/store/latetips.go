package store

// Late tips. A coordinator that was cut off, or whose marks have gone back, can tell of a lost
// lineage long after its batches were replayed. The store may never have heard of that lineage,
// since a producer can show the loss first. Such a tip can show that the loss began earlier than
// was thought. It does not show that it ended later, so the windows since then stay whole.

import (
	"maps"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A repaired is what the store had when its last loss ended.
type repaired struct {
	// Batches has each producer's last batch. It is replaced and never changed.
	Batches map[string]uint64 `json:"batches,omitempty"`
	// MayRepeat means that a later batch did not say that it was new, or its producer's newest.
	MayRepeat bool `json:"may_repeat,omitempty"`
}

// isLate reports whether a tip tells of nothing after the end of the last loss.
func (g *group) isLate(t lineage.Tip) bool {
	l := g.manifest
	if lost := l.lastLoss(); len(l.Repaired.Batches) == 0 || lost.Ongoing && !lost.Late || g.afterAcceptance {
		return false
	}
	var claimed uint64
	for producer, claim := range t.Claims {
		if claim.Batch > l.Repaired.Batches[producer] {
			return false
		}
		claimed += claim.Batch
	}
	// The tip may be from early in a later disk's life, and that disk's batches may have been
	// replayed here since. No other disk has come between if this very process ended the loss.
	sure := !l.Repaired.MayRepeat || g.committer.process.HasAppliedAny(l.Repaired.Batches)
	return sure && claimed >= t.Seq
}

// lastLossCovers reports whether the last loss was replayed, and began no later than a seq.
func (l *manifest) lastLossCovers(fromSeq uint64) bool {
	lost := l.lastLoss()
	return lost.FromSeq <= fromSeq && l.isReplayed(*lost)
}

// noteRepeat records a batch that is being applied, if it may be a replay.
func (l *manifest) noteRepeat(h batchHeader) {
	hasCounts := h.digests != digests{} || !h.digested
	if h.origin == 0 && hasCounts && repair.Replayable(h.producer) {
		l.Repaired.MayRepeat, l.lastLoss().Late = len(l.Repaired.Batches) > 0, false
	}
}

// endLoss gives the last loss its end, now that nothing is missing.
func (l *manifest) endLoss(at int64) {
	n, lost := len(l.Losses), l.lastLoss()
	if !lost.Late {
		lost.To, l.Repaired = l.stamp(at), repaired{}
		if len(l.Producers) > 0 {
			l.Repaired.Batches = maps.Collect(l.Batches())
		}
		return
	}
	lost.Late = false
	if n > 1 && l.Losses[n-2].To == lost.To && l.isReplayed(l.Losses[n-2]) { // they are one loss
		same := &l.Losses[n-2]
		same.FromSeq, same.Moved = min(same.FromSeq, lost.FromSeq), same.Moved.Join(lost.Moved)
		l.Losses = l.Losses[:n-1]
	}
}
