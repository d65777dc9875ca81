package fleetstate

import "testing"

func TestAnInvitationFromAnEarlierReleaseKeepsTheJoinBeforeIt(t *testing.T) {
	if at := (Invitation{Version: 7, Serial: "abc"}).JoinedAt(); at != 7 {
		t.Errorf("the branch joined by %d, want 7", at)
	}
}
