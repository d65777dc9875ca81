package store

// Ageing. Forgetting cannot be undone, so it is never done on one party's word. The retention
// must be one that a coordinator has too, only a person shortens a folder's, and the time must really have passed.
//
// Only uptime shows that. Whenever the timeline moves on without it, as over a boot or by a correction, that
// is a leap, and may be the work of a bad time server or a thief. Keys age by the timeline less its leaps. A leap
// is believed once it has stood, by uptime, for as long as it is itself and at least a day, and the wall clock bears it out.

import (
	"cmp"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// believeLeaps logs the leaps that have stood for long enough. After a whole retention even a false one
// can do no harm, since all that came before it is then that old.
func (g *group) believeLeaps(retention int64) {
	l, own := g.manifest, g.ownPolicy()
	day, wallAgrees := manifest.HoursPerDay*own.Hour, g.agree(g.readClocks().wallOffset(), l.Timeline.OffsetMicros)
	var believed []manifest.Leap
	for _, leap := range l.Leaps {
		stood := l.Lived(g.now) - leap.Lived - own.Hour // it includes those of the next hour
		if stood >= max(day, leap.Seconds) && wallAgrees || retention > 0 && stood >= retention+day {
			believed = append(believed, leap)
		}
	}
	if believed != nil {
		g.addEvent(manifest.Event{Believe: believed})
	}
}

// unmatchedDays is how many midnights are kept, at the least, by a store that does not know the fleet's retention.
const unmatchedDays = 400

func (s *Store) ownPolicy() manifest.Policy {
	return manifest.Policy{Hour: s.hourSeconds(), Retention: int64(s.opts.Retention / time.Second)}
}

// MatchFleet tells the store that a coordinator has the same hour and retention. The next group logs that, so it outlives a restart.
func (s *Store) MatchFleet() {
	s.matched.Store(true)
	s.disputed.Store(false)
}

// DisputeRetention tells the store that a coordinator keeps more than it does. It forgets nothing until the next MatchFleet, also after a restart.
func (s *Store) DisputeRetention() { s.disputed.Store(true) }

// logDispute logs the coordinators' last word on that, if this process has had any.
func (g *group) logDispute() {
	if disputed := g.disputed.Load(); disputed != g.manifest.Disputed && (disputed || g.matched.Load()) {
		g.addEvent(manifest.Event{Disputed: new(disputed)})
	}
}

// policyMatches reports whether the store's own settings may be acted on.
func (g *group) policyMatches() bool { return !g.opts.AwaitFleet || g.manifest.Policy == g.ownPolicy() }

// shortens reports whether the store's own retention would forget more than the folder has so far.
func (g *group) shortens() bool {
	l, own := g.manifest, g.ownPolicy()
	switch had := cmp.Or(l.Policy, l.FirstPolicy); {
	case own.Retention == 0 || l.Seq == 0:
		return false
	case had == manifest.Policy{}:
		// The folder has recorded no retention, but shows how far back it kept batches when it took
		// its last. Midnights date those to within a day, and it aged by them a day late.
		return l.LastBefore(l.LastBatch.Unix-own.Retention-2*manifest.HoursPerDay*own.Hour, false) > l.Horizon
	default:
		return had.Retention == 0 || own.Retention < had.Retention
	}
}

// adoptPolicy makes the store's settings the folder's, once a coordinator has the same. A machine
// has its settings from the coordinator that it joined by, so a shorter retention needs a person too.
func (g *group) adoptPolicy() {
	switch own := g.ownPolicy(); {
	case !g.matched.Load() || g.manifest.Policy == own:
	case g.opts.Shorten || !g.shortens():
		g.addEvent(manifest.Event{Policy: &own})
	case !g.toldOfRetention.Swap(true):
		g.opts.Logger.Warn("the data folder has kept more than --retention, and goes on doing so; "+
			"to have it forget the rest, start the branch with --shorten-retention-to", "retention", g.opts.Retention)
	}
}

// retention returns the seconds after which the folder forgets, or 0, and whether it may age at all.
func (g *group) retention() (seconds int64, ages bool) {
	own, folders := g.ownPolicy(), g.manifest.Policy
	if g.policyMatches() {
		return own.Retention, true
	}
	// The fleet wants less than the folder keeps, so it has no use for more than that.
	return folders.Retention, g.matched.Load() && folders.Hour == own.Hour
}

// keptDays returns the hour by which baselines are kept, and for how many days.
func (g *group) keptDays() (hour, days int64) {
	own, fleets := g.ownPolicy(), g.manifest.Policy
	switch {
	case g.policyMatches(), fleets == manifest.Policy{} && own.Retention == 0 && g.manifest.Horizon == 0:
		return own.Hour, own.Days()
	case fleets == manifest.Policy{}:
		return own.Hour, max(own.Days(), unmatchedDays)
	}
	return fleets.Hour, max(own.Days(), fleets.Days())
}

// age moves the horizon past the batches that are older than the retention. It
// needs no batch, so a branch that is closed, or full, ages too.
func (g *group) age() {
	l, hour := g.manifest, g.hourSeconds()
	g.adoptPolicy()
	g.logDispute()
	retention, ages := g.retention()
	if !ages || !l.Timeline.Known {
		return
	}
	g.believeLeaps(retention)
	if retention == 0 || l.Disputed {
		return
	}
	now := g.now - l.Unproven()
	if g.now < l.Timeline.Settles {
		now = min(now, l.Timeline.Contradicted)
	}
	// An hour is spared for a coordinator whose clock is slower.
	horizon := l.LastBefore(window.OldestKeptSeconds(now-hour, hour, retention), true)
	if horizon == l.Horizon {
		return
	}
	if horizon == l.Seq {
		g.cut(g.rows.Slots(), 0)
	}
	g.retire(horizon)
}
