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
