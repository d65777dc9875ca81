package client

import "context"

// AnsweredByHeader is on a reply that another coordinator has given than the one that was asked. It has that one's URL.
const AnsweredByHeader = "Treetop-Answered-By"

// A Role is a coordinator's part among those that share etcd.
type Role string

// The active coordinator asks the branches. A standby mirrors its views, and forwards questions to it.
const (
	RoleActive      Role = "active"
	RoleStandby     Role = "standby"
	RoleUnreachable Role = "unreachable"
)

// Coordinators is the reply to GET /v1/coordinators. The one that was asked is first.
type Coordinators struct {
	Coordinators []Coordinator `json:"coordinators"`
}

// A Coordinator is what one coordinator knows of itself or of another.
type Coordinator struct {
	// URL is where it listens for questions.
	URL  string `json:"url"`
	Role Role   `json:"role"`
	// Self marks the one that was asked.
	Self bool `json:"self,omitempty"`
	// Reached is how many branches it can ask.
	Reached int `json:"branches_reached"`
	// MirrorAgeSeconds is how long ago the one that was asked had all of this one's views. It is nil if it never had.
	MirrorAgeSeconds *float64 `json:"mirror_age_seconds,omitempty"`
}

// Coordinators says which coordinator is active, and how recent the mirror is.
func (c *Client) Coordinators(ctx context.Context) (*Coordinators, error) {
	return get[Coordinators](ctx, c, "/v1/coordinators", nil)
}
