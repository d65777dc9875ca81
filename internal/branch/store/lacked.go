package store

// Early shippers took a key out of a batch, without saying so, if one of its counters had no room.
// So their batches count as lacking keys wherever a counter is over half full.

import (
	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// judgeEarlyBatches decides, once for a folder that has just been recovered, whether its batches from before format 5 may lack keys.
func (s *Store) judgeEarlyBatches() {
	l := s.manifest
	_, last, _ := l.FindRun(lineage.Root)
	if last == 0 || l.EarlyJudged {
		return
	}
	l.EarlyJudged = true
	for producer, has := range l.Producers {
		if _, isShipper := client.ShipperOf(producer); isShipper && has.Undigested() > 0 && s.rows.Largest > item.MaxValue/2 {
			l.LackKeysUpTo(last, 1<<len(s.savedCounters)-1)
		}
	}
}
