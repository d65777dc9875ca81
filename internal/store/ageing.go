package store

// Ageing. Forgetting cannot be undone, so it is never done on one party's word. The retention
// must be one that a coordinator has too, and the time must really have passed.
//
// Only uptime shows that. Whenever the timeline moves on without it, as over a boot or by a correction, that
// is a leap, and may be the work of a bad time server or a thief. Keys age by the timeline less its leaps. A leap
// is believed once it has stood, by uptime, for as long as it is itself and at least a day, and the wall clock bears it out.

import (
	"slices"
	"time"
)

// maxLeaps bounds the manifest. Further leaps are added to the newest.
const maxLeaps = 64

// A leap is so many seconds by which the timeline has outrun uptime.
type leap struct {
	Seconds int64 `json:"seconds"`
	// Lived is when it came, by leaping.lived.
	Lived int64 `json:"lived"`
}

// leaping is the part of the manifest that tells time which has passed from time which is only said to have.
type leaping struct {
	// Leaps are those that are not yet believed, oldest first.
	Leaps []leap `json:"leaps,omitempty"`
	// Leapt is the sum of all leaps and steps back that there have been.
	Leapt int64 `json:"leapt,omitempty"`
}

// lived turns a known time into one that runs with uptime alone.
func (l *leaping) lived(now int64) int64 { return now - l.Leapt }

// unproven returns by how many seconds the timeline may be fast.
func (l *leaping) unproven() (seconds int64) {
	for _, leap := range l.Leaps {
		seconds += leap.Seconds
	}
	return seconds
}

// leapOf returns how far an agreement moves the time beyond what uptime accounts for. It may be negative.
func (l *manifest) leapOf(c *clockChange) int64 {
	t, booted := l.Timeline, c.OffsetMicros/microsPerSecond
	if t.Known {
		return booted - t.OffsetMicros/microsPerSecond
	}
	before := t.Agreed
	if !l.LastBatch.provisional {
		before = max(before, l.LastBatch.unix)
	}
	if before == 0 {
		return 0
	}
	return max(booted-before, min(c.Agreed-before, 0))
}

// addLeap records a leap. One that is negative undoes the newest.
func (l *leaping) addLeap(seconds, now, hour int64) {
	l.Leapt += seconds
	l.Leaps = slices.Clone(l.Leaps)
	for seconds < 0 && len(l.Leaps) > 0 {
		last := len(l.Leaps) - 1
		seconds += l.Leaps[last].Seconds
		if seconds > 0 {
			l.Leaps[last].Seconds = seconds
			return
		}
		l.Leaps = l.Leaps[:last]
	}
	switch last, lived := len(l.Leaps)-1, l.lived(now); {
	case seconds <= 0:
	case last >= 0 && lived < l.Leaps[last].Lived+hour:
		l.Leaps[last].Seconds += seconds
	case last+1 == maxLeaps:
		l.Leaps[last] = leap{l.Leaps[last].Seconds + seconds, lived}
	default:
		l.Leaps = append(l.Leaps, leap{seconds, lived})
	}
}

// believeLeaps logs the leaps that have stood for long enough. After a whole retention even a false one
// can do no harm, since all that came before it is then that old.
func (g *group) believeLeaps() {
	l, own := g.manifest, g.ownPolicy()
	day, wallAgrees := hoursPerDay*own.Hour, g.agree(g.readClocks().wallOffset(), l.Timeline.OffsetMicros)
	var believed []leap
	for _, leap := range l.Leaps {
		stood := l.lived(g.now) - leap.Lived - own.Hour // it includes those of the next hour
		if stood >= max(day, leap.Seconds) && wallAgrees || own.Retention > 0 && stood >= own.Retention+day {
			believed = append(believed, leap)
		}
	}
	if believed != nil {
		g.addEvent(event{Believe: believed})
	}
}

// unmatchedDays is how many midnights are kept, at the least, by a store that does not know the fleet's retention.
const unmatchedDays = 400

// A policy has the settings that decide what is forgotten, in seconds.
type policy struct {
	Hour      int64 `json:"hour"`
	Retention int64 `json:"retention,omitempty"`
}

// days returns how many midnights its windows need.
func (p policy) days() int64 {
	if p.Retention == 0 {
		return dailyBaselines
	}
	return p.Retention/p.Hour/hoursPerDay + 2
}

func (s *Store) ownPolicy() policy {
	return policy{s.hourSeconds(), int64(s.opts.Retention / time.Second)}
}

// MatchFleet tells the store that a coordinator has the same hour and retention. The next group logs that, so it outlives a restart.
func (s *Store) MatchFleet() { s.matched.Store(true) }

// policyMatches reports whether the store's own settings may be acted on.
func (g *group) policyMatches() bool { return !g.opts.AwaitFleet || g.manifest.Policy == g.ownPolicy() }

// restoredDays is how long after the end of its loss a restored folder forgets nothing by other settings than its backup's.
const restoredDays = 7

// keepsAllOf reports whether p forgets nothing that other keeps. To wait with such a policy would only leave the other in force.
func (p policy) keepsAllOf(other policy) bool {
	return p.Hour == other.Hour && (p.Retention == 0 || other.Retention != 0 && p.Retention >= other.Retention)
}

// keepsRestoredPolicy reports whether it is too soon to replace the policy that came with a backup or a copy. A new machine has its
// settings from the coordinator that it joined by, so their match is only one party's word. The wait lets a person mend it.
func (g *group) keepsRestoredPolicy() bool {
	l, own := g.manifest, g.ownPolicy()
	if !l.PolicyRestored || own.keepsAllOf(l.Policy) || len(l.Losses) == 0 {
		return false
	}
	last := l.Losses[len(l.Losses)-1]
	wait := restoredDays * hoursPerDay * max(own.Hour, l.Policy.Hour)
	return last.Ongoing || last.To.provisional || !l.Timeline.Known || g.now-l.unproven() < last.To.unix+wait
}

// keepsMovedPolicy reports whether the folder kept more before it came to a machine that has its retention only from a coordinator.
// No wait makes that two parties' word, so it lasts until a person has changed the retention or vouched for it.
func (g *group) keepsMovedPolicy() (keeps bool) {
	l, own, copied := g.manifest, g.ownPolicy(), g.opts.RetentionCopied
	switch {
	case copied.IsZero() || own.Retention == 0:
	case l.Policy == policy{}:
		// An earlier build recorded none. A day is allowed for the clock that dated the join, and midnights date the batches to within another.
		keeps = l.lastBefore(copied.Unix()-hoursPerDay*own.Hour, false) > 0
	default:
		keeps = l.Policy.Retention != own.Retention && !own.keepsAllOf(l.Policy)
	}
	if keeps && !g.toldOfCopied.Swap(true) {
		g.opts.Logger.Warn("the branch forgets nothing, since its folder kept more than the retention that 'treetop join' copied from a coordinator; "+
			"if that retention is right, delete the file whose name is the identity's with .copied added, and restart the branch", "retention", g.opts.Retention)
	}
	return keeps
}

// keptDays returns the hour by which baselines are kept, and for how many days.
func (g *group) keptDays() (hour, days int64) {
	own, fleets := g.ownPolicy(), g.manifest.Policy
	switch {
	case g.policyMatches(), fleets == policy{} && own.Retention == 0 && g.manifest.Horizon == 0:
		return own.Hour, own.days()
	case fleets == policy{}:
		return own.Hour, max(own.days(), unmatchedDays)
	}
	return fleets.Hour, max(own.days(), fleets.days())
}

// age moves the horizon past the batches that are older than the retention. It
// needs no batch, so a branch that is closed, or full, ages too.
func (g *group) age() {
	l, hour := g.manifest, g.hourSeconds()
	if own := g.ownPolicy(); g.matched.Load() && (l.Policy != own || l.PolicyRestored) && !g.keepsMovedPolicy() && !g.keepsRestoredPolicy() {
		g.addEvent(event{Policy: &own})
	}
	if !g.policyMatches() || !l.Timeline.Known {
		return
	}
	g.believeLeaps()
	if g.opts.Retention == 0 {
		return
	}
	now := g.now - l.unproven()
	if g.now < l.Timeline.Settles {
		now = min(now, l.Timeline.Contradicted)
	}
	// An hour is spared for a coordinator whose clock is slower.
	horizon := l.lastBefore(oldestKept(now-hour, hour, int64(g.opts.Retention/time.Second)), true)
	if horizon == l.Horizon {
		return
	}
	if horizon == l.Seq {
		g.cut(g.rows.slots(), 0)
	}
	g.retire(horizon)
}
