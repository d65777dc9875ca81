package ship

import (
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// A key is stored for good, with any secret token in its query. So no line with a query becomes a
// key before the fleet's rules for queries are known. It waits in the log, with the lines after it.

var errRulesUnknown = errors.New("lines with a query wait in the log until the branch has heard the fleet's settings from a coordinator")

// fleetRules is what the branch has said of how the fleet counts.
type fleetRules struct {
	// Fleet is that whose rules these are. It is empty if an earlier release heard or gave them.
	Fleet string `json:"fleet,omitzero"`
	// HourSeconds is the fleet's hour, as last heard.
	HourSeconds int64 `json:"hour_seconds,omitzero"`
	// Params are the fleet's too, from the highest SettingsVersion heard: a branch on a new or old disk may not have that yet.
	Params          client.Params `json:"params,omitzero"`
	SettingsVersion int64         `json:"settings_version,omitzero"`
	// PersonalSeconds and PersonalSince are from those settings too.
	PersonalSeconds int64 `json:"personal_seconds,omitzero"`
	PersonalSince   int64 `json:"personal_since,omitzero"`
	// Zones are of the same version.
	Zones client.Zones `json:"zones,omitzero"`
	// Unheard means that the branch has been reached, but has never yet known the fleet's settings.
	Unheard bool `json:"unheard,omitzero"`
}

// after returns the rules once a branch has replied.
func (r fleetRules) after(branch client.Namesakes) fleetRules {
	// Versions compare only within a fleet. Rules that may be this fleet's serve until the branch knows better.
	if branch.Fleet != "" && branch.Fleet != r.Fleet && (r.Fleet != "" || !branch.SettingsUnheard) {
		r = fleetRules{Fleet: branch.Fleet}
	}
	r.Unheard = branch.SettingsUnheard && !r.areKnown()
	r.HourSeconds = branch.HourSeconds
	if branch.SettingsVersion > r.SettingsVersion {
		r.Params, r.Zones, r.PersonalSeconds = branch.Params, branch.Zones, branch.PersonalSeconds
		r.SettingsVersion, r.PersonalSince = branch.SettingsVersion, branch.PersonalSince
	}
	return r
}

// hear saves the rules that a branch has given, if they are news.
func (o *outbox) hear(branch client.Namesakes) error {
	if had := o.current().fleetRules; reflect.DeepEqual(had, had.after(branch)) {
		return nil
	}
	return o.update(func(next *sending) { next.fleetRules = next.after(branch) })
}

func (r fleetRules) areKnown() bool { return r.HourSeconds != 0 && !r.Unheard }

// suffice reports whether the keys of some lines are settled, by these rules or by the shipper's own.
func (r fleetRules) suffice(lines []byte, own accesslog.Rules, parser *accesslog.Parser) bool {
	return r.areKnown() || own.SettlesQueries() || !parser.MayHaveQuery(lines)
}

// shunOthersCounters takes from a branch's counters those that became defaults after another producer had begun to count them.
func (s *sender) shunOthersCounters(branch *client.Namesakes) error {
	st := s.outbox.current()
	shunned := st.Shunned
	if _, theirs, ok := strings.Cut(branch.Bookmark, shunnedMark); ok { // an earlier outbox may have found that
		shunned = strings.Fields(theirs)
	} else if st.NewDefaults != nil {
		shunned = lacking(lacking(branch.Counted, st.NewDefaults), st.NewDefaults)
	}
	if !s.Optional {
		shunned = lacking(s.Rules.Counters, shunned)
	}
	if st.NewDefaults != nil || !slices.Equal(shunned, st.Shunned) {
		if err := s.outbox.update(func(next *sending) { next.Shunned, next.NewDefaults = shunned, nil }); err != nil {
			return err
		}
		if len(shunned) > 0 && s.Optional {
			s.Logger.Warn("leaving some counters to the producer that has them already; if that has stopped, name them in --counters", "counters", shunned)
		}
	}
	if s.Optional {
		branch.Counters = lacking(s.outbox.current().Shunned, branch.Counters)
	}
	return nil
}
