package store

// Adoption. A store that is told of the tip of another lineage takes on that lineage's batches as
// its own debt. It remembers the tip, so that it can later say that it holds it, and it works out
// where the two lineages parted, since no window after that point can be trusted.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/lineage"
)

// maxAdopted is how many tips are remembered. One that is forgotten is told again.
const maxAdopted = 64

// An adopted is a tip of another lineage that the store has been told of.
type adopted struct {
	lineage.Point
	Digest uint64 `json:"digest,omitempty"`
	// Shared is how many of the store's first batches that lineage has too, at the least, and has
	// found no loss among.
	Shared uint64 `json:"shared"`
	// Forgiven means that a loss has been accepted since.
	Forgiven bool `json:"forgiven,omitempty"`
	// Earlier has the ends of other runs that the lineage is known to include.
	Earlier []lineage.Point `json:"earlier,omitempty"`
}

func (a adopted) includes(p lineage.Point) bool {
	return lineage.Tip{Point: a.Point, Past: a.Earlier}.LeadsThrough(p)
}

// held returns the ends of the newest runs that the store includes, apart from those in its tip.
// With these in the note, the next disk knows the tips of a coordinator that has been away.
func (l *manifest) held(own lineage.Tip, runs int) (points []lineage.Point) {
	add := func(most int, more ...lineage.Point) {
		for _, p := range more {
			if len(points) < most && !own.LeadsThrough(p) {
				points = append(points, p)
			}
		}
	}
	for i := len(l.Runs) - 1; i >= max(len(l.Runs)-runs, 0); i-- {
		add(runs, l.runEnd(i))
	}
	for _, a := range slices.Backward(l.Adopted) {
		if !l.behind() && !a.Forgiven {
			add(2*runs, a.Point)
			add(2*runs, a.Earlier...)
		}
	}
	return points
}

// An ancestryKey changes whenever held may.
type ancestryKey struct {
	runs, losses uint64
	behind       bool
}

// ancestryOf returns the Ancestry of a note with this tip. It is the same pointer until that may have changed.
func (n *noting) ancestryOf(l *manifest, own lineage.Tip) *lineage.Tip {
	if key := (ancestryKey{l.RunCount, l.LossCount, l.behind()}); key != n.ancestryKey {
		n.ancestry, n.ancestryKey = nil, key
		if all := l.held(own, longestTrail); len(all) > len(own.Held) {
			n.ancestry = &lineage.Tip{Point: own.Point, Held: all}
		}
	}
	return n.ancestry
}

// An adoption is the event that adds an adopted.
type adoption struct {
	adopted
	// Within means that the tip is part of one that was adopted before, or of the last loss, and so shows no new loss.
	Within bool `json:"within,omitempty"`
	// Late means that it tells of nothing after the end of the last loss (latetips.go).
	Late bool `json:"late,omitempty"`
	// Preceding is how many of the store's batches are older than all of that lineage's.
	Preceding uint64 `json:"preceding,omitempty"`
	// Unlisted means that nothing says which times its batches told of, and Listed that a note has given the very times.
	Unlisted bool `json:"unlisted,omitempty"`
	Listed   bool `json:"listed,omitempty"`
	// Due5 is where format 5 has the event's Due.
	Due5 map[string]lineage.Claim `json:"due,omitempty"`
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
	a := &adoption{adopted: adopted{Point: t.Point, Digest: t.Digest, Shared: lostAfter(t, shared), Earlier: slices.Concat(t.Past, t.Held)}}
	a.Preceding, a.Unlisted, a.Listed = g.precedes(t, shared), g.hidesFlaws(t), g.listsFlaws(t)
	// Only the points that are news are kept, in an array of their own size.
	a.Earlier = slices.Concat(slices.DeleteFunc(a.Earlier, func(p lineage.Point) bool {
		has := func(old adopted) bool { return old.includes(p) && old.Shared <= a.Shared }
		return l.leadsThrough(lineage.Tip{Point: p}) || slices.ContainsFunc(l.Adopted, has)
	}))
	own := func(p lineage.Point) bool { return slices.Contains(c.runs, p.Run) }
	e := event{Adopt: a, OweAfter: a.Shared, Change: c.process.Learn(&l.State, l, repair.Evidence{
		Claims: cloneMap(t.Claims), Run: t.Run, Shared: a.Shared, Own: own(t.Point) || slices.ContainsFunc(t.Past, own),
	})}
	e.Moved = l.movedFrom(t, shared)
	a.Late = !reverted && len(e.Owe) == 0 && g.isLate(t)
	a.Within = a.Late && !e.ShowsLoss() && l.lastLossCovers(max(a.Shared, a.Preceding))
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
	a := &adoption{adopted: adopted{Point: t.Point, Digest: t.Digest}, Within: true}
	if _, end, _ := l.findRun(t.Run); t.Seq > end {
		t.Digest = 0 // the store's batch of that seq is a replay, and so has another time
	}
	shared, _ := g.partedFrom(t)
	a.Shared = lostAfter(t, shared)
	includes := func(later adopted) bool { return later.includes(t.Point) && later.Shared <= a.Shared }
	if !slices.ContainsFunc(l.Adopted, includes) {
		return false
	}
	due := map[string]lineage.Claim{}
	for producer, claim := range t.Claims {
		has := l.Producers[producer]
		if claim.Later == lineage.LaterDropped {
			claim.Later = "" // the claim of the lineage that includes it decides
		}
		_, kept := has.sumAt(claim.Batch)
		switch {
		case claim.Batch > max(has.Batch, l.Owed[producer]):
			return false
		case claim.Batch > has.Batch:
			due[producer] = claim
		case kept && !l.BearsOut(producer, claim):
			return false
		}
	}
	g.addEvent(event{Adopt: a, Change: repair.Change{Due: due}})
	return true
}

// partedFrom returns how many batches the store surely shares with another lineage, and whether
// this very process made that one.
func (g *group) partedFrom(t lineage.Tip) (shared uint64, reverted bool) {
	l := g.manifest
	for _, p := range slices.Concat([]lineage.Point{t.Point}, t.Past) {
		start, end, found := l.findRun(p.Run)
		if !found {
			continue
		}
		reverted = slices.Contains(g.committer.runs, p.Run) && (p == t.Point || p.Seq > end)
		shared = min(p.Seq, end)
		// A run that was reverted and has ended since shows only by batches that the other lacks.
		if reverted || p == t.Point && l.contradicts(t) || l.ownBatches(t) > l.Seq-shared {
			return start, reverted
		}
		return shared, false
	}
	return 0, false
}

// lostAfter returns the seq after which windows are lost, given how many batches the store shares
// with a tip's lineage.
func lostAfter(t lineage.Tip, shared uint64) uint64 {
	after := shared
	for _, lost := range t.Losses {
		if lost.Found >= shared {
			after = min(after, lost.From)
		}
	}
	return after
}

func (l *manifest) addAdoption(a *adoption) {
	l.Adopted = append(slices.Clip(l.Adopted[max(len(l.Adopted)+1-maxAdopted, 0):]), a.adopted)
	if !a.Within {
		ended := l.lastLoss().To
		l.findLoss(max(a.Shared, a.Preceding))
		if a.Late {
			l.lastLoss().To, l.lastLoss().Late = ended, true
		}
	}
}

// hasAdopted reports whether the store has been told of this very tip.
func (l *manifest) hasAdopted(t lineage.Tip) bool {
	return slices.ContainsFunc(l.Adopted, func(a adopted) bool { return a.Point == t.Point && a.Digest == t.Digest })
}

// knows reports whether a tip can tell the store nothing new.
func (l *manifest) knows(t lineage.Tip) bool { return l.leadsThrough(t) || l.hasAdopted(t) }

// forgive records that a loss has been accepted after every run that the store knows of.
func (l *manifest) forgive() {
	l.ForgivenRuns, l.Adopted = l.RunCount, slices.Clone(l.Adopted)
	for i := range l.Adopted {
		l.Adopted[i].Forgiven = true
	}
}

// hasForgiven reports whether a tip's run had ended when a loss was accepted.
// A run that the store did not know of then may be a later one, and so is not forgiven.
func (l *manifest) hasForgiven(t lineage.Tip) bool {
	i := slices.Index(l.Runs, t.Run)
	return i >= 0 && l.RunCount-uint64(len(l.Runs)-1-i) <= l.ForgivenRuns ||
		slices.ContainsFunc(l.Adopted, func(a adopted) bool { return a.Forgiven && a.Run == t.Run })
}
