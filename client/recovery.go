package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// An AcceptedRoster is what is in force after AcceptRoster, and what that has given up.
type AcceptedRoster struct {
	Version     int64 `json:"roster_version"`
	Branches    int   `json:"branches"`
	Revocations int   `json:"revocations"`
	// FromCopy means that the roster is from a coordinator's copy, which was newer than the fleet's store.
	FromCopy bool `json:"from_copy"`
	// Settings are those that only a branch still had, and that are in force again. It is nil if the store had the newest.
	Settings *Settings `json:"settings,omitempty"`
	// WrittenOff describes each change that is known to be lost. Its words may change between versions.
	WrittenOff []string `json:"written_off,omitempty"`
	// EndedInvitations names the branches whose open invitations end, since a lost change may have used them.
	EndedInvitations []string `json:"ended_invitations,omitempty"`
}

// AcceptRoster puts a fleet's store that was lost or has gone back in force again, with all that it
// or a running coordinator still has. It writes off the rest. It needs the right to administer.
func (c *Client) AcceptRoster(ctx context.Context, reason string) (*AcceptedRoster, error) {
	body, _ := json.Marshal(map[string]string{"reason": reason}) // strings cannot fail
	return c.acceptRoster(ctx, http.MethodPost, body)
}

// acceptRoster outlasts the time that a coordinator which has just started gives its branches to show what is lost.
func (c *Client) acceptRoster(ctx context.Context, method string, body []byte) (*AcceptedRoster, error) {
	return decode[AcceptedRoster](c.offerWithin(ctx, max(c.patience, time.Minute), method, "/v1/roster/accept", http.Header{"Content-Type": {"application/json"}}, body))
}

// PreviewAcceptRoster returns what AcceptRoster would return now, and changes nothing.
func (c *Client) PreviewAcceptRoster(ctx context.Context) (*AcceptedRoster, error) {
	return c.acceptRoster(ctx, http.MethodGet, nil)
}

// BackupFleet returns a coordinator's fleet.db: the roster, revocations, invitations and marks. It needs the right to administer.
func (c *Client) BackupFleet(ctx context.Context) ([]byte, error) {
	data, _, err := c.offer(ctx, http.MethodGet, "/v1/fleet/backup", nil, nil)
	return data, err
}
