package fleetstate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"
)

// A Recovery begins a new era from the states at hand: the store's, and the copies of coordinators.
type Recovery struct {
	// Next has the newest roster, and every revocation and join, of those states. It has no veto.
	Next *State
	// FromCopy means that the roster is not the store's own.
	FromCopy bool
	// Lost has the vetoes whose changes no state at hand has.
	Lost []Loss
	// Displaced has the rosters that were changed apart from the newest, and give way to it.
	Displaced []Roster
	// Ended names the branches whose open invitations end, since a lost change may have used them.
	Ended []string
}

// A Loss is a veto that a recovery writes off, with the least number of changes that go with it.
type Loss struct {
	Veto
	Changes uint64
}

// maxVersionLeap is far above any true loss. It keeps a stamp that was made up from using up the roster's versions.
const maxVersionLeap = 1 << 32

// Recover plans the recovery of the store that has s. It writes off each era of a veto up to
// the number shown, so a later stamp vetoes again. A thief can make any number of stamps, so if a
// veto is under one of the stolen authorities, it writes off all that those have signed or will sign.
func (s *State) Recover(copies []*State, stolen []string, now time.Time, random Random) Recovery {
	states, newest := append([]*State{s}, copies...), s
	for _, c := range copies {
		if !s.Knows(c.Evidence()) && c.isNewerThan(newest) {
			newest = c
		}
	}
	r, next := Recovery{FromCopy: newest != s}, *s
	next.Roster, next.Files, next.Vetoes = newest.Roster, newest.Files, nil
	next.past = past{WrittenOff: map[uint64]uint64{}, Void: map[string]bool{}, V1: newest.past.V1}
	for _, c := range states {
		next.takeJoinsAndRevocations(c, now)
		maps.Copy(next.past.Void, c.past.Void)
		for era, number := range c.past.WrittenOff {
			next.past.writeOff(era, number)
		}
		next.ids = union(next.ids, c.ids)
		if !newest.Knows(c.Evidence()) && !bytes.Equal(c.Roster.CSV, newest.Roster.CSV) {
			r.Displaced = append(r.Displaced, c.Roster)
			next.Roster.Version = max(next.Roster.Version, c.Roster.Version+1)
		}
	}
	for _, v := range s.Vetoes {
		if !slices.ContainsFunc(states, func(c *State) bool { return c.Knows(v.Evidence) }) {
			r.Lost = append(r.Lost, Loss{v, next.changesLost(v.Evidence)})
			if v.Version < newest.Roster.Version+maxVersionLeap {
				next.Roster.Version = max(next.Roster.Version, newest.Roster.Version+1, v.Version+1)
			}
		}
		if slices.Contains(stolen, v.Authority) {
			for _, authority := range stolen {
				next.past.Void[authority] = true
			}
		} else if !next.descendsFrom(v.Evidence) {
			next.past.writeOff(v.Era, v.Number)
		}
	}
	next.Invitations = maps.Clone(next.Invitations)
	for _, branch := range slices.Sorted(maps.Keys(next.Invitations)) {
		in := next.Invitations[branch]
		if !in.Used && slices.ContainsFunc(states, func(c *State) bool { return c.Invitations[branch].OpenAt(now) }) {
			in.Expires = now.UTC()
			next.Invitations[branch], r.Ended = in, append(r.Ended, branch)
		}
	}
	next.Stamp.Era = 0
	r.Next = next.stamped(random)
	return r
}

// isNewerThan goes by descent. Between states that were changed apart it goes by the roster's
// version, and a tie goes to s, so a copy beats a store that was only begun with a roster file.
func (s *State) isNewerThan(other *State) bool {
	if other.Knows(s.Evidence()) {
		return false
	}
	return s.Knows(other.Evidence()) || cmp.Or(cmp.Compare(s.Roster.Version, other.Roster.Version), cmp.Compare(s.Stamp.Number, other.Stamp.Number)) >= 0
}

func (p past) writeOff(era, number uint64) {
	p.WrittenOff[era] = max(p.WrittenOff[era], number)
}

// union returns a followed by the ids that only b has.
func union(a, b []uint64) []uint64 {
	has := make(map[uint64]bool, len(a))
	for _, id := range a {
		has[id] = true
	}
	return slices.Concat(a, slices.DeleteFunc(slices.Clone(b), func(id uint64) bool { return has[id] }))
}

// changesLost returns the least number of changes that e counts and s lacks.
func (s *State) changesLost(e Evidence) uint64 {
	if e.Era == v1Era {
		return 1
	}
	return e.Number - min(uint64(len(s.ids)), e.Number-1)
}

// takeJoinsAndRevocations adds those of other to a state that is being made, and reports whether any was new. It opens no invitation.
// It takes newer settings too, since branches keep those.
func (s *State) takeJoinsAndRevocations(other *State, now time.Time) (changed bool) {
	if revocations := maps.Clone(other.Revocations); revocations != nil {
		maps.Copy(revocations, s.Revocations)
		s.Revocations, changed = revocations, len(revocations) > len(s.Revocations)
	}
	if other.Settings.Version > s.Settings.Version {
		s.Settings, changed = other.Settings, true
	}
	invitations := map[string]Invitation{}
	maps.Copy(invitations, s.Invitations)
	for branch, theirs := range other.Invitations {
		if theirs.OpenAt(now) {
			theirs.Expires = now.UTC()
		}
		later, earlier := invitations[branch], theirs
		if earlier.Version > later.Version {
			later, earlier = earlier, later
		}
		if later.Serial == "" || s.Revoked(later.Serial) && earlier.Serial != "" && !s.Revoked(earlier.Serial) {
			later.Serial = earlier.Serial
		}
		if earlier.JoinedAt() > later.JoinedAt() {
			later.Joined = earlier.JoinedAt()
		}
		later.Supplanted = max(later.Supplanted, earlier.Supplanted)
		changed = changed || !later.equal(invitations[branch])
		invitations[branch] = later
	}
	s.Invitations = invitations
	return changed
}

// WroteOff reports whether a recovery has written off changes that a copy has, as when its coordinator was down.
func (s *State) WroteOff(c *State) bool {
	return s.Knows(c.Evidence()) && !s.descendsFrom(c.Evidence())
}

// Salvage returns s with the revocations and joins of a copy from a former era, or s itself if it has them all.
// That copy's coordinator may have been down during the recovery. The roster stays, since a person has accepted it.
func (s *State) Salvage(c *State, now time.Time, random Random) *State {
	if next := *s; c.Stamp.Era != s.Stamp.Era && next.takeJoinsAndRevocations(c, now) {
		return next.stamped(random)
	}
	return s
}
