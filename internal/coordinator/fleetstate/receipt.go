package fleetstate

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/fernway/treetop/client"
)

// A Receipt is a part of the state that branches keep under a seal. A stamp shows only that a store has lost something, and a receipt says what.
type Receipt struct {
	// Revoked has serial numbers.
	Revoked []string `json:"revoked,omitempty"`
	// Supplanted has that field of invitations, by branch.
	Supplanted map[string]int64 `json:"supplanted,omitempty"`
	Settings   client.Settings  `json:"settings,omitzero"`
}

// ShutsOut reports whether the receipt bars any machine.
func (r Receipt) ShutsOut() bool { return len(r.Revoked)+len(r.Supplanted) > 0 }

const revokedPerReceipt, supplantedPerReceipt = 64, 32

// Receipts returns all those of s, by name. Revocations and joins are in order of time, so a new one changes only the last.
func (s *State) Receipts() map[string]Receipt {
	all := map[string]Receipt{}
	serials := slices.SortedFunc(maps.Keys(s.Revocations), func(a, b string) int {
		return cmp.Or(s.Revocations[a].At.Compare(s.Revocations[b].At), cmp.Compare(a, b))
	})
	for some := range slices.Chunk(serials, revokedPerReceipt) {
		all[revocationsKey+"/"+strconv.Itoa(len(all))] = Receipt{Revoked: some}
	}
	names := s.Supplanted()
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(s.Invitations[a].Supplanted, s.Invitations[b].Supplanted), cmp.Compare(a, b))
	})
	for i, name := range names {
		key := invitationsKey + "/" + strconv.Itoa(i/supplantedPerReceipt)
		all[key] = Receipt{Supplanted: with(all[key].Supplanted, name, s.Invitations[name].Supplanted)}
	}
	if s.Settings.Version != 0 {
		all[settingsKey] = Receipt{Settings: s.Settings}
	}
	return all
}

// Supplanted names the branches whose invitations have that field.
func (s *State) Supplanted() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.Invitations)), func(name string) bool { return s.Invitations[name].Supplanted == 0 })
}

// Lacks returns what some receipts have and s does not.
func (s *State) Lacks(receipts ...Receipt) (lacking Receipt) {
	supplanted := map[string]int64{}
	for _, r := range receipts {
		lacking.Revoked = append(lacking.Revoked, r.Revoked...)
		for name, at := range r.Supplanted {
			if s.Invitations[name].JoinedAt() == 0 {
				supplanted[name] = max(supplanted[name], at)
				lacking.Supplanted = supplanted
			}
		}
		if r.Settings.Version > max(s.Settings.Version, lacking.Settings.Version) {
			lacking.Settings = r.Settings
		}
	}
	slices.Sort(lacking.Revoked)
	lacking.Revoked = slices.DeleteFunc(slices.Compact(lacking.Revoked), s.Revoked)
	return lacking
}

// RevokeAgain returns s with a receipt's revocations, or s itself if it has them. None is ever lifted, so that needs no person.
// As for a veto, s must have been read after the receipt was shown.
func (s *State) RevokeAgain(shown Receipt, now time.Time, random Random) *State {
	lost := s.Lacks(shown).Revoked
	if len(lost) == 0 || s.IsEmpty() {
		return s
	}
	holders := map[string]string{}
	for branch, in := range s.Invitations {
		holders[in.Serial] = branch
	}
	next := *s
	next.Revocations = map[string]client.Revocation{}
	maps.Copy(next.Revocations, s.Revocations)
	for _, serial := range lost {
		next.Revocations[serial] = client.Revocation{Serial: serial, Branch: holders[serial], Reason: "the fleet's store lost its revocation", At: now.UTC()}
	}
	if len(s.Vetoes) > 0 {
		return &next
	}
	return next.stamped(random)
}

// TakeJoins returns s with the times of a receipt's joins, once it has no veto.
func (s *State) TakeJoins(shown Receipt, random Random) *State {
	if s.IsEmpty() || len(s.Vetoes) > 0 {
		return s
	}
	for name, at := range shown.Supplanted {
		s = s.NoteLostJoin(name, time.Unix(0, at), random)
	}
	return s
}

// TakeSettings returns s with a receipt's settings, if those are newer. A store that has written nothing off can have lost none.
// While there is a veto, the recovery to come takes them instead.
func (s *State) TakeSettings(shown Receipt, random Random) *State {
	if shown.Settings.Version <= s.Settings.Version || len(s.Vetoes) > 0 || len(s.past.WrittenOff) == 0 {
		return s
	}
	next := *s
	next.Settings = shown.Settings
	return next.stamped(random)
}
