package store

// The store's part of manifest/adoption.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// An ancestryKey changes whenever held may.
type ancestryKey struct {
	runs, losses uint64
	behind       bool
}

// ancestryOf returns the Ancestry of a note with this tip. It is the same pointer until that may have changed.
func (n *noting) ancestryOf(l *manifest.Manifest, own lineage.Tip) *lineage.Tip {
	if key := (ancestryKey{l.RunCount, l.LossCount, l.Behind()}); key != n.ancestryKey {
		n.ancestry, n.ancestryKey = nil, key
		if all := l.Held(own, manifest.LongestTrail); len(all) > len(own.Held) {
			n.ancestry = &lineage.Tip{Point: own.Point, Held: all}
		}
	}
	return n.ancestry
}

// adopt records what the store lacks of another lineage, whose mark or note has this progress.
// Even if it lacks nothing, the batches that it does not share with that lineage may have arrived
// there first, so their windows are lost.
func (g *group) adopt(t lineage.Tip, progress map[string]uint64) {
	l, c := g.manifest, &g.committer
	shared, reverted := g.partedFrom(t)
	if reverted {
		g.beginEpoch()
		c.process.Revert(l)
	}
	a := &manifest.Adoption{Adopted: manifest.Adopted{Point: t.Point, Digest: t.Digest, Shared: manifest.LostAfter(t, shared), Earlier: slices.Concat(t.Past, t.Held)}}
	a.Preceding, a.Unlisted, a.Listed = g.precedes(t, shared), g.hidesFlaws(t), g.listsFlaws(t)
	// Only the points that are news are kept, in an array of their own size.
	a.Earlier = slices.Concat(slices.DeleteFunc(a.Earlier, func(p lineage.Point) bool {
		has := func(old manifest.Adopted) bool { return old.Includes(p) && old.Shared <= a.Shared }
		return l.LeadsThrough(lineage.Tip{Point: p}) || slices.ContainsFunc(l.Adopted, has)
	}))
	own := func(p lineage.Point) bool { return slices.Contains(c.runs, p.Run) }
	e := manifest.Event{Adopt: a, OweAfter: a.Shared, Change: c.process.Learn(&l.State, l, repair.Evidence{
		Claims: manifest.CloneMap(t.Claims), Run: t.Run, Shared: a.Shared, Own: own(t.Point) || slices.ContainsFunc(t.Past, own),
	})}
	e.Moved = l.MovedFrom(t, shared)
	a.Late = !reverted && len(e.Owe) == 0 && g.isLate(t)
	a.Within = a.Late && !e.ShowsLoss() && l.LastLossCovers(max(a.Shared, a.Preceding))
	// Coordinators will drop the tip for this store's, so no copy of the disk from before now may
	// hold that. A store that only lacks batches gets a new tip with the first of them, and until
	// then is no evidence against a better disk.
	if shared < l.Seq || len(e.Due) == 0 && len(l.Lacks(l, progress)) == 0 {
		e.Run = g.newRun()
	}
	g.addEvent(e)
}

// adoptWithin adopts a tip if it is part of one that the store has adopted, and reports whether it is.
// A lower seq of the same run does not show that, since a revert with memory may have come between.
func (g *group) adoptWithin(t lineage.Tip) bool {
	l := g.manifest
	a := &manifest.Adoption{Adopted: manifest.Adopted{Point: t.Point, Digest: t.Digest}, Within: true}
	if _, end, _ := l.FindRun(t.Run); t.Seq > end {
		t.Digest = 0 // the store's batch of that seq is a replay, and so has another time
	}
	shared, _ := g.partedFrom(t)
	a.Shared = manifest.LostAfter(t, shared)
	includes := func(later manifest.Adopted) bool { return later.Includes(t.Point) && later.Shared <= a.Shared }
	if !slices.ContainsFunc(l.Adopted, includes) {
		return false
	}
	due := map[string]lineage.Claim{}
	for producer, claim := range t.Claims {
		has := l.Producers[producer]
		if claim.Later == lineage.LaterDropped {
			claim.Later = "" // the claim of the lineage that includes it decides
		}
		_, kept := has.SumAt(claim.Batch)
		switch {
		case claim.Batch > max(has.Batch, l.Owed[producer]):
			return false
		case claim.Batch > has.Batch:
			due[producer] = claim
		case kept && !l.BearsOut(producer, claim):
			return false
		}
	}
	g.addEvent(manifest.Event{Adopt: a, Change: repair.Change{Due: due}})
	return true
}

// partedFrom returns how many batches the store surely shares with another lineage, and whether
// this very process made that one.
func (g *group) partedFrom(t lineage.Tip) (shared uint64, reverted bool) {
	l := g.manifest
	for _, p := range slices.Concat([]lineage.Point{t.Point}, t.Past) {
		start, end, found := l.FindRun(p.Run)
		if !found {
			continue
		}
		reverted = slices.Contains(g.committer.runs, p.Run) && (p == t.Point || p.Seq > end)
		shared = min(p.Seq, end)
		// A run that was reverted and has ended since shows only by batches that the other lacks.
		if reverted || p == t.Point && l.Contradicts(t) || l.OwnBatches(t) > l.Seq-shared {
			return start, reverted
		}
		return shared, false
	}
	return 0, false
}
