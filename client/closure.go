package client

import (
	"context"
	"time"
)

// OpenNow, in a question's Where, leaves out the branches that are closed now, with all their counts.
const OpenNow = "open=now"

// A Closure is a time in which a branch is closed. A zero time is an open end.
type Closure struct {
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// A ClosedBranch is one that an answer leaves out.
type ClosedBranch struct {
	Branch string `json:"branch"`
	Closure
	// Connected means that it may be counting. Only OpenNow leaves out such a branch.
	Connected bool `json:"connected,omitempty"`
}

// A ClosureChange adds a time to the closures of some branches, or with Reopen takes it from them.
type ClosureChange struct {
	Branches []string `json:"branches"`
	Closure
	Reopen bool `json:"reopen,omitempty"`
}

// ChangeClosures makes a change to the roster, which is safe to repeat. It needs the right to administer.
func (c *Client) ChangeClosures(ctx context.Context, change ClosureChange) (*RosterChange, error) {
	for _, t := range []time.Time{change.Since, change.Until} {
		if _, err := t.MarshalJSON(); err != nil {
			return nil, err
		}
	}
	return decode[RosterChange](c.postJSON(ctx, "/v1/closures", change))
}
