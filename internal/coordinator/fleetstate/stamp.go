// Package fleetstate has the rules by which a fleet's roster, revocations and invitations change.
// It does no I/O and reads no clock: package roster carries out the transactions that it returns.
//
// The state has one store, fleet.db or etcd. A change is one transaction, on the condition that a
// small record, the head, is still as it was read. Every transaction changes the head, so to read
// that one record is to learn whether anything has changed.
//
// A store can be lost, or put back from a backup, and nothing in it shows that. So each change
// that a person relies on also appends a random id to the store's era. A Stamp names the newest
// id. Branches and coordinators keep the last stamp that they saw. If the store does not know one,
// it has gone back: that is recorded in the head as a Veto, and nothing is answered or changed
// until a person has called for a Recovery. Nobody votes, and no two states are merged otherwise.
package fleetstate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// A Stamp names one state of the fleet. The zero Stamp is that of an empty store.
type Stamp struct {
	// Era is drawn at random by an empty store, and again at each recovery.
	Era uint64 `json:"history"`
	// Number counts the changes, and ID is the random id of the last.
	Number uint64 `json:"number"`
	ID     uint64 `json:"id"`
	// Version is the roster's. It keeps a recovery from using a version twice.
	Version int64 `json:"version"`
}

// Bytes returns the stamp as a coordinator signs it.
func (s Stamp) Bytes() []byte {
	le := binary.LittleEndian
	message := le.AppendUint64(le.AppendUint64(make([]byte, 0, 32), s.Era), s.Number)
	return le.AppendUint64(le.AppendUint64(message, s.ID), uint64(s.Version))
}

// Evidence is a stamp that a coordinator of the fleet has made.
type Evidence struct {
	Stamp
	// V1 is set if the stamp is of format 1. Stamp then places it in v1Era.
	V1 V1Stamp `json:"v1,omitzero"`
	// Authority is the certificate authority under which it was signed, or "" for a coordinator's own copy.
	Authority string `json:"authority,omitempty"`
	// Stolen means that a thief may have made it up. It still vetoes, since a theft often takes the store too.
	Stolen bool `json:"stolen,omitempty"`
}

// ParseEvidence reads a stamp whose signature has been checked.
func ParseEvidence(message []byte, authority string, stolen bool) (e Evidence, ok bool) {
	switch len(message) {
	case binary.Size(e.Stamp):
		_, _ = binary.Decode(message, binary.LittleEndian, &e.Stamp) // its length is right
	case binary.Size(e.V1):
		_, _ = binary.Decode(message, binary.LittleEndian, &e.V1)
		e = e.V1.Evidence()
	default:
		return e, false
	}
	e.Authority, e.Stolen = authority, stolen
	return e, true
}

// Evidence returns what a copy of s shows about a store.
func (s *State) Evidence() Evidence {
	if s.past.V1 != nil && s.Stamp == s.past.V1.first() {
		return s.past.V1.Last.Evidence()
	}
	return Evidence{Stamp: s.Stamp}
}

// Knows reports whether s descends from the state that e names, or a person has written that off.
func (s *State) Knows(e Evidence) bool {
	return s.descendsFrom(e) || e.Number <= s.past.WrittenOff[e.Era] || s.past.Void[e.Authority]
}

// Replaces reports whether a copy may give way to s, once s has its revocations. Besides one that s knows, that is a
// false start: a roster file began it in an empty store, and the witnesses of s's own past then vetoed it.
func (s *State) Replaces(c *State) bool {
	return s.Knows(c.Evidence()) || c.Stamp.Number == 1 && c.past.V1 == nil && len(c.Vetoes) > 0 && s.Answers(c.Vetoes)
}

// Answers reports whether s knows the evidence of each veto.
func (s *State) Answers(vetoes []Veto) bool {
	return !slices.ContainsFunc(vetoes, func(v Veto) bool { return !s.Knows(v.Evidence) })
}

func (s *State) descendsFrom(e Evidence) bool {
	switch {
	case e.Number == 0 || e.Stamp == s.Stamp:
		return true
	case e.Era == v1Era:
		return s.past.V1.covers(e.V1, s.Revocations)
	}
	return slices.Contains(s.ids, e.ID) || s.outlivesParting(e)
}

// outlivesParting reports whether e is a parting from a state of which s has a change, or a later parting.
func (s *State) outlivesParting(e Evidence) bool {
	if e.Number < 2 || e.Number > uint64(len(s.ids)) {
		return false
	}
	common := s.ids[e.Number-2]
	theirs, ours := e.ID-common, s.ids[e.Number-1]-common
	changed := ours >= maxPartingStep || e.Number < s.Stamp.Number
	return theirs < maxPartingStep && (changed || (ours-theirs)%maxPartingStep < maxPartingStep/2)
}

// A Veto is evidence that a store did not know when it was read afresh.
type Veto struct {
	Evidence
	// By says who showed it, as in "the branch b0417".
	By string `json:"by"`
}

func (v Veto) String() string {
	text := fmt.Sprintf("%s has seen a state, with roster version %d, that the fleet's store does not have", v.By, v.Version)
	if v.Stolen {
		text += " (by a stamp under a stolen authority, which the thief may have made up)"
	}
	return text
}

// MaxVetoes keeps the head small. One veto stops the answers, and those left out are shown again.
const MaxVetoes = 64

// Veto returns s with v on record, or s itself if that would add nothing.
// s must have been read after v was shown, or v may only be of a later change.
func (s *State) Veto(v Veto) *State {
	i := slices.IndexFunc(s.Vetoes, func(has Veto) bool { return has.Era == v.Era && has.Authority == v.Authority })
	if s.Knows(v.Evidence) || i >= 0 && s.Vetoes[i].Number >= v.Number || i < 0 && len(s.Vetoes) >= MaxVetoes {
		return s
	}
	next := *s
	next.Vetoes = slices.Clone(s.Vetoes)
	if i < 0 {
		next.Vetoes = append(next.Vetoes, v)
	} else {
		next.Vetoes[i] = v
	}
	return &next
}

// Random draws the ids of eras, changes and transactions.
type Random func() uint64

// Parted returns s with a stamp that s does not know, though nothing else has changed.
// Its id is the last one plus the time, so any later state can tell that it holds no change. Of two
// copies that have parted, only the later knows the other. A wrong clock only changes which one that is.
func (s State) Parted(now time.Time) *State {
	s.Stamp.Number++
	s.Stamp.ID += 1 + uint64(now.UnixMilli())%(maxPartingStep-1)
	s.ids = append(slices.Clip(s.ids), s.Stamp.ID)
	return &s
}

// maxPartingStep is two years of milliseconds, after which the step wraps round. One random id in 2^28 is that near to the one before.
const maxPartingStep = 1 << 36

// Moved returns s as it goes to another store. No copy of the former store knows its stamp.
func (s State) Moved(random Random) *State { return s.stamped(random) }

// stamped returns s with one more change in its era.
func (s State) stamped(random Random) *State {
	for s.Stamp.Era <= v1Era {
		s.Stamp.Era = random()
	}
	s.Stamp.Number, s.Stamp.ID, s.Stamp.Version = uint64(len(s.ids))+1, random(), s.Roster.Version
	s.ids = append(slices.Clip(s.ids), s.Stamp.ID)
	return &s
}
