package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/fernway/treetop/client"
)

// zonePatience is how long a change of zone waits for the branches of a new fleet to say that they have counted nothing.
const zonePatience = 5 * time.Second

// zonesAfter returns the fleet's zones once one has been chosen. If nothing has been counted it holds for the past too, as an import needs.
func (n *Node) zonesAfter(ctx context.Context, zone string) client.Zones {
	before := n.ledger.Settings().Zones
	if cmp.Or(zone, "UTC") != cmp.Or(before.Zone, "UTC") {
		if lost, found := n.fleet.LostZones(zone); found {
			return client.Zones{Zone: zone, EarlierZones: lost.EarlierZones}
		} else if n.hasCountedNothing(ctx) {
			return client.Zones{Zone: zone}
		}
	}
	return before.Changed(zone, n.config.Now().Unix(), n.hourSeconds())
}

// hasCountedNothing needs the word of every branch that has ever connected, since one that is away may have imported its logs.
func (n *Node) hasCountedNothing(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, zonePatience)
	defer cancel()
	marksAreEmpty := func() bool {
		for _, mark := range n.ledger.Marks() {
			if mark.HasCounted() {
				return false
			}
		}
		return true
	}
	return marksAreEmpty() && n.awaitStoredTotals(ctx) == nil && !n.totals.HasCounts() && n.fleet.HearFromKnown(ctx) && marksAreEmpty()
}
