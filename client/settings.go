package client

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// Settings are made once at headquarters, and reach every branch over its link.
type Settings struct {
	// Version rises with each change, and is 0 before the first. A change must name the version that it was made from.
	Version int64 `json:"version"`
	// Coordinators are dialled by every branch, besides those of its own flags. Each is HOST:PORT.
	Coordinators []string `json:"coordinators,omitempty"`
	Params
	// Zones has the time zone of the fleet's days and months.
	Zones
	// MinCoverage is what commands take for good enough unless told otherwise, and the console too.
	MinCoverage MinCoverage `json:"min_coverage,omitempty"`
	// PersonalSeconds is how long branches keep their counts by client and by agent. With 0 they keep none, and delete any that they have.
	// They show who fills a link. They are off because they are personal data. Turn them on where you may keep that (journal 3520).
	PersonalSeconds int64 `json:"personal_seconds,omitempty"`
	// PersonalSince is a Unix time before which no such counts may be kept, whatever PersonalSeconds is now. So a branch that
	// has missed a shorter setting still deletes what that would have. Only coordinators set it.
	PersonalSince int64 `json:"personal_since,omitempty"`
	// Unwitnessed is as in a RosterChange. Only SetSettings sets it.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

// Zones say which time zone a fleet's days and months go by. A day stays in the zone that the fleet had when it began.
type Zones = window.Zones

// Params trim the query of each key that a log gives, unless its shipper has such a flag of its own.
// A name that ends in * is the start of one. At most one list may have entries.
type Params struct {
	DropParams []string `json:"drop_params,omitempty"`
	KeepParams []string `json:"keep_params,omitempty"`
}

// Equal reports whether both have the same names, in the same order.
func (p Params) Equal(other Params) bool {
	return slices.Equal(p.DropParams, other.DropParams) && slices.Equal(p.KeepParams, other.KeepParams)
}

// Settings returns those in force.
func (c *Client) Settings(ctx context.Context) (*Settings, error) {
	return decode[Settings](c.offer(ctx, http.MethodGet, "/v1/settings", nil, nil))
}

// SetSettings replaces them all, and returns them with their new version. It needs the right to administer.
func (c *Client) SetSettings(ctx context.Context, settings Settings) (*Settings, error) {
	// Each is named even if it is empty, since one that is left out stays as it is.
	body, _ := json.Marshal(map[string]any{ // strings cannot fail
		"version": settings.Version, "coordinators": append([]string{}, settings.Coordinators...),
		"drop_params": append([]string{}, settings.DropParams...), "keep_params": append([]string{}, settings.KeepParams...),
		"zone": settings.Zone, "min_coverage": settings.MinCoverage, "personal_seconds": settings.PersonalSeconds,
	})
	return decode[Settings](c.offer(ctx, http.MethodPut, "/v1/settings", http.Header{"Content-Type": {"application/json"}}, body))
}
