package client

import (
	"context"
	"net/http"
	"time"
)

// An Invitation lets one machine join the fleet as a branch, once.
type Invitation struct {
	Branch string `json:"branch"`
	// State is "open", "used" or "expired".
	State    string    `json:"state"`
	Expires  time.Time `json:"expires"`
	OnRoster bool      `json:"on_roster"`
	// Serial is that of the identity that last joined under this name, if any has.
	Serial string `json:"serial,omitempty"`
	// Text is the secret to give to 'treetop join', and Port the coordinator's UDP port. Only Invite returns them.
	Text string `json:"text,omitempty"`
	Port string `json:"port,omitempty"`
	// Unwitnessed is as in a RosterChange. Only Invite sets it, if it has withdrawn an open invitation.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

// Invitations is the reply to GET /v1/invitations.
type Invitations struct {
	Invitations []Invitation `json:"invitations"`
}

// Invite makes an invitation for a branch, in place of any that has not been used. It needs the right to administer.
func (c *Client) Invite(ctx context.Context, branch string, expiresIn time.Duration) (*Invitation, error) {
	return decode[Invitation](c.postJSON(ctx, "/v1/invitations", map[string]string{"branch": branch, "expires_in": expiresIn.String()}))
}

// Invitations lists the latest invitation of each branch. It needs the right to administer.
func (c *Client) Invitations(ctx context.Context) (*Invitations, error) {
	return decode[Invitations](c.offer(ctx, http.MethodGet, "/v1/invitations", nil, nil))
}
