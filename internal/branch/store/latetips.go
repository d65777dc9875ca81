package store

// Late tips. A coordinator that was cut off, or whose marks have gone back, can tell of a lost
// lineage long after its batches were replayed. The store may never have heard of that lineage,
// since a producer can show the loss first. Such a tip can show that the loss began earlier than
// was thought. It does not show that it ended later, so the windows since then stay whole.

import (
	"github.com/fernway/treetop/internal/core/lineage"
)

// isLate reports whether a tip tells of nothing after the end of the last loss.
func (g *group) isLate(t lineage.Tip) bool {
	l := g.manifest
	if lost := l.LastLoss(); len(l.Repaired.Batches) == 0 || lost.Ongoing && !lost.Late || g.afterAcceptance {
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
