package mirror

import (
	"cmp"
	"time"
)

// A standby that reaches a few more branches than the active one may only be slower to notice that
// they have gone, or quicker to get them back. It takes over once that has lasted for lagLasts.
const lagLasts = 30 * time.Second

// Health is what a coordinator knows of its own fitness.
type Health struct {
	// Verified means that it can read and write the fleet's store, and is not outdated.
	Verified bool
	// Ready means that it has given its branches time to connect.
	Ready bool
	// It can ask Reached of the roster's Branches.
	Reached, Branches int
	// Changes counts those of the fleet's state that it has made or read.
	Changes uint64
}

// A beat is what a coordinator tells the others of itself.
type beat struct {
	Health
	ID, URL string
	// Settings are those that shape an answer. Questions pass only between coordinators with the same.
	Settings string
	// Of two that are Active, the one that became so later has the higher Term, and stays.
	Active, Stopping bool
	Term             uint64
}

// canServe reports whether the coordinator may be the active one.
func (b *beat) canServe() bool { return b.Verified && b.Ready && !b.Stopping }

func (b *beat) outranks(other *beat) bool {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.ID, other.ID)) > 0
}

// reachesMore orders coordinators by their branches, and those with as many by chance.
func (b *beat) reachesMore(other *beat) bool {
	return cmp.Or(b.Reached-other.Reached, cmp.Compare(b.ID, other.ID)) > 0
}

// isCutOff reports whether the coordinator lacks most of the branches that another reaches.
func (b *beat) isCutOff(other *beat) bool { return 2*b.Reached < other.Reached }

// A role decides who answers this coordinator's questions. There is no election: whichever
// is asked while it hears no active one becomes active. It does no I/O, and is not safe for concurrent use.
type role struct {
	self beat
	// heard has the last beats of the others that are alive and have the same settings.
	heard []*beat
	// aheadSince is zero, or since when this one has reached more branches than the active one.
	aheadSince time.Time
}

// activeOther returns the other coordinator that is active, or nil.
func (r *role) activeOther() (active *beat) {
	for _, b := range r.heard {
		if b.Active && (active == nil || b.outranks(active)) {
			active = b
		}
	}
	return active
}

// bestOther returns the other coordinator that can serve and reaches the most branches, or nil.
func (r *role) bestOther() (best *beat) {
	for _, b := range r.heard {
		if b.canServe() && (best == nil || b.reachesMore(best)) {
			best = b
		}
	}
	return best
}

// isCutOff reports whether another coordinator can serve, and this one lacks most of that one's branches.
func (r *role) isCutOff() bool {
	best := r.bestOther()
	return best != nil && r.self.isCutOff(best)
}

// review is called whenever self or heard has changed.
func (r *role) review(now time.Time) {
	active := r.activeOther()
	if !r.self.canServe() || r.isCutOff() || active != nil && active.outranks(&r.self) {
		r.self.Active = false
	}
	if active == nil || r.self.Reached <= active.Reached {
		r.aheadSince = time.Time{}
	} else if r.aheadSince.IsZero() {
		r.aheadSince = now
	}
}

// outdoes reports whether this coordinator should take the place of the active one, which reaches fewer branches.
func (r *role) outdoes(now time.Time, active *beat) bool {
	lead := r.self.Reached - active.Reached
	return r.self.canServe() && lead > 0 && (10*lead > r.self.Branches || now.Sub(r.aheadSince) >= lagLasts)
}

// route returns who is to answer a question, or nil for this coordinator, which then becomes active if it can.
// One that doubts its store cannot know that another has not been revoked, and so answers for itself.
func (r *role) route(now time.Time) *beat {
	if r.self.Active || !r.self.Verified {
		return nil
	}
	if active := r.activeOther(); active != nil && !r.outdoes(now, active) {
		return active
	}
	if !r.self.canServe() || r.isCutOff() {
		return r.bestOther()
	}
	for _, b := range r.heard {
		r.self.Term = max(r.self.Term, b.Term)
	}
	r.self.Active, r.self.Term = true, r.self.Term+1
	return nil
}

// hasUpkeep reports whether this coordinator is to do work that nobody has asked for. That makes none the first to be
// active, since the role belongs where people ask: every question to another would have to be forwarded.
func (r *role) hasUpkeep(now time.Time) bool {
	if r.self.Active || !r.self.Verified || r.activeOther() != nil {
		return r.route(now) == nil
	}
	best := r.bestOther()
	return best == nil || r.self.canServe() && r.self.reachesMore(best)
}
