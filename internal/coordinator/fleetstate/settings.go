package fleetstate

import (
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// ErrStaleSettings means that a change was made from another version than the one in force.
var ErrStaleSettings = errors.New("someone else has changed the settings meanwhile")

// SetSettings returns s with other settings, or s itself if the change has been made already.
// A branch keeps the highest version that it has heard. So a new one starts from the time, and is above any that a store has lost.
// Settings that s has get a new version too, since the branches may have such lost ones.
func (s *State) SetSettings(to client.Settings, now time.Time, random Random) (*State, error) {
	if to.Version != s.Settings.Version {
		if SameSettings(to, s.Settings) {
			return s, nil
		}
		return nil, ErrStaleSettings
	}
	next := *s
	next.Settings = to
	next.Settings.Version = max(now.UnixMilli(), to.Version+1)
	next.Settings.PersonalSince = personalSince(s.Settings, to.PersonalSeconds, now.Unix())
	return next.stamped(random), nil
}

// personalSince returns PersonalSince once the retention has changed. It stays 0 until that is first shortened or taken away.
func personalSince(was client.Settings, seconds, now int64) int64 {
	if was.PersonalSince == 0 && seconds >= was.PersonalSeconds {
		return 0
	}
	return max(min(was.PersonalSince, now), now-min(was.PersonalSeconds, seconds))
}

// SameSettings reports whether two have the same value for each setting that an administrator can change.
func SameSettings(a, b client.Settings) bool {
	return slices.Equal(a.Coordinators, b.Coordinators) && a.Params.Equal(b.Params) &&
		a.MinCoverage == b.MinCoverage && a.Zone == b.Zone && a.PersonalSeconds == b.PersonalSeconds
}
