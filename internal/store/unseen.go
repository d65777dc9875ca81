package store

// A machine that is reverted with its memory goes on in the same run, so only the digest at a tip's seq shows
// that the tip is of a lost lineage. The trail drops that digest after so many batches. A tip from before the trail
// is usually just old, but not if it lies where this lineage was never shown to a coordinator.

import (
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
)

// showingStride is how many batches the log may be behind on what was shown, before a crash adds to that.
const showingStride = 256

// showing is the part of the manifest that says where no coordinator has seen the lineage.
type showing struct {
	// Unshown is the first seq that is not known to have been shown, or 0 before format 9.
	Unshown uint64 `json:"unshown,omitempty"`
	// Unseen spans the last batches that left the trail while they were unshown.
	Unseen item.Span `json:"unseen,omitzero"`
	// Parting has the digests of the first of those, which may have been shown after all.
	Parting trail `json:"parting,omitempty"`
}

// Show says that a coordinator is being sent the snapshot's tip.
func (p *Snapshot) Show() {
	for shown := &p.store.shown; ; {
		if had := shown.Load(); had >= p.manifest.Seq || shown.CompareAndSwap(had, p.manifest.Seq) {
			return
		}
	}
}

// noteShown comes before each batch that is planned.
func (g *group) noteShown() {
	if l, shown := g.manifest, g.shown.Load(); l.Unshown == 0 {
		g.addEvent(event{Unshown: l.Seq + 1})
	} else if shown >= l.Unshown+showingStride {
		g.addEvent(event{Unshown: shown + 1})
	}
}

// dropDigest is told of each digest that leaves the trail.
func (s *showing) dropDigest(seq, digest uint64) {
	if s.Unshown == 0 || seq < s.Unshown {
		return
	}
	if s.Unseen[0] != s.Unshown {
		s.Parting = nil
	}
	s.Unseen = item.Span{s.Unshown, seq}
	if len(s.Parting) < Comparable {
		s.Parting = append(s.Parting, digest)
	}
}

// neverShowed reports whether no coordinator can have had a tip from the lineage, at a seq that has left the trail.
func (l *manifest) neverShowed(t lineage.Tip) bool {
	if t.Digest == 0 || t.Seq < l.Unseen[0] || t.Seq > l.Unseen[1] {
		return false
	} else if i := t.Seq - l.Unseen[0]; i < uint64(len(l.Parting)) {
		return l.Parting[i] != t.Digest
	}
	// Only a later batch of the same process logs what was shown.
	_, end, _ := l.findRun(t.Run)
	return t.Seq+showingStride <= end
}
