package fleetstate

import (
	"math/rand/v2"
	"testing"
	"time"
)

// An invitation from an earlier release has dropped the time of the join before it.
func TestOnlyTheJoinedMachineSaysWhenAnUndatedJoinWas(t *testing.T) {
	s := &State{Invitations: map[string]Invitation{"york": {Version: 7, Serial: "abc"}}}
	if at := s.Invitations["york"].JoinedAt(); at != 0 {
		t.Errorf("identities that were issued until %d are shut out", at)
	}
	if in := s.NoteLostJoin("york", time.Unix(0, 3), rand.Uint64).Invitations["york"]; in.JoinedAt() != 3 || in.Serial != "abc" {
		t.Errorf("the invitation is %+v", in)
	}
}

func TestACopysStampOutdatesOnlyItsUnchangedOriginalAndEarlierCopies(t *testing.T) {
	original := new(State).SetRoster(nil, rand.Uint64)
	first, second := original.Parted(time.Unix(1e9, 0)), original.Parted(time.Unix(1e9, 1e6))
	parted := first.Evidence()
	if original.Knows(parted) || !second.Knows(parted) || !original.SetRoster(nil, rand.Uint64).Knows(parted) {
		t.Error("it must be known to a second restore and to a newer store, and to no other")
	}
	if first.Knows(second.Evidence()) {
		t.Error("two restores of one backup are both in force")
	}
}
