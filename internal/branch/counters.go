package branch

// A release may add default counters where a coordinator already has some of the fleet's own. A branch with just
// the defaults then shows that coordinator only those that they share, as it did before its upgrade.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
)

// countersFor returns the first of a branch's counters, which it shows to a coordinator.
func countersFor(ours, theirs []string) []string {
	if slices.Equal(ours, item.DefaultCounters()) {
		for i := len(item.TrafficCounters()); i < min(len(ours), len(theirs)); i++ {
			if ours[i] != theirs[i] {
				return ours[:i]
			}
		}
	}
	return ours
}

// hides reports whether the branch has another counter than the coordinator under this number.
func (s *session) hides(counter int) bool {
	all := len(s.node.config.Counters)
	return all-int(s.hidden.Load()) <= counter && counter < all
}

// own returns a coordinator's selection as the store must read it.
func (s *session) own(selection item.Selection) item.Selection {
	if s.hides(selection.Counter) {
		selection.Counter = len(s.node.config.Counters) // which is 0 for every key
	}
	return selection
}

func (s *session) unnamed(snap *store.Snapshot, selection item.Selection) (item.Unnamed, error) {
	unnamed, err := snap.Unnamed(s.own(selection))
	return s.withoutHidden(unnamed), err
}

func (s *session) withoutHidden(unnamed item.Unnamed) item.Unnamed {
	for counter := range item.MaxCounters {
		if s.hides(counter) {
			unnamed.Set(counter, 0, 0)
		}
	}
	return unnamed
}

// withoutLast returns a coverage without its last counters.
func withoutLast(hidden int, c *item.Coverage) *item.Coverage {
	c.Counters -= hidden
	for i := range c.Gaps {
		c.Gaps[i].Counters &= 1<<c.Counters - 1
	}
	return c
}
