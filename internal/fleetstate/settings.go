package fleetstate

import (
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// ErrStaleSettings means that a change was made from another version than the one in force.
var ErrStaleSettings = errors.New("someone else has changed the settings meanwhile")

// SetSettings returns s with other settings, or s itself if it has them.
// A branch keeps the highest version that it has heard. So a new one starts from the time, and is above any that a store has lost.
func (s *State) SetSettings(to client.Settings, now time.Time, random Random) (*State, error) {
	switch {
	case slices.Equal(to.Coordinators, s.Settings.Coordinators) && to.Params.Equal(s.Settings.Params):
		return s, nil
	case to.Version != s.Settings.Version:
		return nil, ErrStaleSettings
	}
	next := *s
	next.Settings = to
	next.Settings.Version = max(now.UnixMilli(), to.Version+1)
	return next.stamped(random), nil
}
