package fleetstate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestARestoredStoresSettingsCanBeGivenAgain(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	set := func(s *State, version int64, drop ...string) *State {
		t.Helper()
		now = now.Add(time.Minute)
		next, err := s.SetSettings(client.Settings{Version: version, Params: client.Params{DropParams: drop}}, now, rand.Uint64)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	for _, backup := range []*State{{}, set(&State{}, 0, "token")} {
		from := backup.Settings
		lost := set(backup, from.Version, "sig")
		again := set(backup, from.Version, from.DropParams...)
		if again.Settings.Version <= lost.Settings.Version {
			t.Errorf("branches would keep %+v in place of %+v", lost.Settings, again.Settings)
		}
		if set(again, from.Version, from.DropParams...) != again {
			t.Error("a request that was sent twice made two changes")
		}
	}
}

func TestALongerRetentionBringsBackNoPersonalCounts(t *testing.T) {
	s := &State{}
	for _, step := range []struct{ now, seconds, since int64 }{
		{1000, 100, 0}, {1010, 500, 0}, {2000, 50, 1950}, {2100, 500, 2050}, {2110, 600, 2050}, {3000, 0, 3000}, {3300, 100, 3300},
	} {
		s, _ = s.SetSettings(client.Settings{Version: s.Settings.Version, PersonalSeconds: step.seconds, PersonalSince: 1}, time.Unix(step.now, 0), rand.Uint64)
		if s.Settings.PersonalSince != step.since {
			t.Errorf("after %+v it has %+v", step, s.Settings)
		}
	}
}
