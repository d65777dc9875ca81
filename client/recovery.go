package client

import (
	"context"
	"net/http"
)

// An AcceptedRoster is what is in force after AcceptRoster, and what that has given up.
type AcceptedRoster struct {
	Version     int64 `json:"roster_version"`
	Branches    int   `json:"branches"`
	Revocations int   `json:"revocations"`
	// FromCopy means that the roster is from a coordinator's copy, which was newer than the fleet's store.
	FromCopy bool `json:"from_copy"`
	// WrittenOff describes each change that is known to be lost. Its words may change between versions.
	WrittenOff []string `json:"written_off,omitempty"`
	// EndedInvitations names the branches whose open invitations end, since a lost change may have used them.
	EndedInvitations []string `json:"ended_invitations,omitempty"`
}

// AcceptRoster puts a fleet's store that was lost or has gone back in force again, with all that it
// or a running coordinator still has. It writes off the rest. It needs the right to administer.
func (c *Client) AcceptRoster(ctx context.Context, reason string) (*AcceptedRoster, error) {
	return decode[AcceptedRoster](c.postJSON(ctx, "/v1/roster/accept", map[string]string{"reason": reason}))
}

// PreviewAcceptRoster returns what AcceptRoster would return now, and changes nothing.
func (c *Client) PreviewAcceptRoster(ctx context.Context) (*AcceptedRoster, error) {
	return decode[AcceptedRoster](c.offer(ctx, http.MethodGet, "/v1/roster/accept", nil, nil))
}

// AcceptDeadCoordinators ends an upgrade that is waiting for coordinators of the last release which do not reach etcd.
// One that is only cut off may then answer without later changes. It needs the right to administer.
func (c *Client) AcceptDeadCoordinators(ctx context.Context, reason string) (*AcceptedRoster, error) {
	return decode[AcceptedRoster](c.postJSON(ctx, "/v1/roster/accept", map[string]any{"reason": reason, "dead_coordinators": true}))
}

// BackupFleet returns a coordinator's fleet.db: the roster, revocations, invitations and marks. It needs the right to administer.
func (c *Client) BackupFleet(ctx context.Context) ([]byte, error) {
	data, _, err := c.offer(ctx, http.MethodGet, "/v1/fleet/backup", nil, nil)
	return data, err
}
