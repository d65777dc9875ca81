package store

// Ageing. Forgetting cannot be undone, so it is never done on one party's word. The retention
// must be one that a coordinator has too.

import "time"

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
	if own := g.ownPolicy(); g.matched.Load() && l.Policy != own {
		g.addEvent(event{Policy: &own})
	}
	if !g.policyMatches() || g.opts.Retention == 0 || !l.Timeline.Known {
		return
	}
	now := g.now
	if now < l.Timeline.Settles {
		now = l.Timeline.Contradicted
	}
	// An hour is spared for a coordinator whose clock is slower.
	horizon := l.lastBefore(oldestKept(now-hour, hour, int64(g.opts.Retention/time.Second)), true)
	if horizon == l.Horizon {
		return
	}
	if horizon == l.Seq {
		g.cut(g.rows.slots())
	}
	g.retire(horizon)
}
