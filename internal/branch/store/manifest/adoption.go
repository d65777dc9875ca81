package manifest

// Adoption. A store that is told of the tip of another lineage takes on that lineage's batches as
// its own debt. It remembers the tip, so that it can later say that it holds it, and it works out
// where the two lineages parted, since no window after that point can be trusted.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/lineage"
)

// MaxAdopted is how many tips are remembered. One that is forgotten is told again.
const MaxAdopted = 64

// An Adopted is a tip of another lineage that the store has been told of.
type Adopted struct {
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

func (a Adopted) Includes(p lineage.Point) bool {
	return lineage.Tip{Point: a.Point, Past: a.Earlier}.LeadsThrough(p)
}

// Held returns the ends of the newest runs that the store includes, apart from those in its tip.
// With these in the note, the next disk knows the tips of a coordinator that has been away.
func (l *Manifest) Held(own lineage.Tip, runs int) (points []lineage.Point) {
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
		if !l.Behind() && !a.Forgiven {
			add(2*runs, a.Point)
			add(2*runs, a.Earlier...)
		}
	}
	return points
}

// An Adoption is the event that adds an adopted.
type Adoption struct {
	Adopted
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

// LostAfter returns the seq after which windows are lost, given how many batches the store shares
// with a tip's lineage.
func LostAfter(t lineage.Tip, shared uint64) uint64 {
	after := shared
	for _, lost := range t.Losses {
		if lost.Found >= shared {
			after = min(after, lost.From)
		}
	}
	return after
}

func (l *Manifest) addAdoption(a *Adoption) {
	l.Adopted = append(slices.Clip(l.Adopted[max(len(l.Adopted)+1-MaxAdopted, 0):]), a.Adopted)
	if !a.Within {
		ended := l.LastLoss().To
		l.findLoss(max(a.Shared, a.Preceding))
		if a.Late {
			l.LastLoss().To, l.LastLoss().Late = ended, true
		}
	}
}

// HasAdopted reports whether the store has been told of this very tip.
func (l *Manifest) HasAdopted(t lineage.Tip) bool {
	return slices.ContainsFunc(l.Adopted, func(a Adopted) bool { return a.Point == t.Point && a.Digest == t.Digest })
}

// Knows reports whether a tip can tell the store nothing new.
func (l *Manifest) Knows(t lineage.Tip) bool { return l.LeadsThrough(t) || l.HasAdopted(t) }

// forgive records that a loss has been accepted after every run that the store knows of.
func (l *Manifest) forgive() {
	l.ForgivenRuns, l.Adopted = l.RunCount, slices.Clone(l.Adopted)
	for i := range l.Adopted {
		l.Adopted[i].Forgiven = true
	}
}

// HasForgiven reports whether a tip's run had ended when a loss was accepted.
// A run that the store did not know of then may be a later one, and so is not forgiven.
func (l *Manifest) HasForgiven(t lineage.Tip) bool {
	i := slices.Index(l.Runs, t.Run)
	return i >= 0 && l.RunCount-uint64(len(l.Runs)-1-i) <= l.ForgivenRuns ||
		slices.ContainsFunc(l.Adopted, func(a Adopted) bool { return a.Forgiven && a.Run == t.Run })
}
