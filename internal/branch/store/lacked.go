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
	_, last, _ := l.findRun(lineage.Root)
	if last == 0 || l.EarlyJudged {
		return
	}
	l.EarlyJudged = true
	for producer, has := range l.Producers {
		if _, isShipper := client.ShipperOf(producer); isShipper && has.after() > 0 && s.rows.Largest > item.MaxValue/2 {
			l.lackKeysUpTo(last, 1<<len(s.savedCounters)-1)
		}
	}
}

// lackKeysUpTo records that any batch up to a seq may lack keys, and so may have left some counters out.
func (l *manifest) lackKeysUpTo(seq uint64, counters item.CounterSet) {
	all := item.Span{1, seq}
	l.LackedKeys = l.LackedKeys.Join(all)
	for _, counter := range counters.All() {
		c := &l.Counted[counter]
		if addedLater := c.LeftOut[0] == 1; l.unrecorded() > 0 && !addedLater {
			c.Named = c.Named.Join(item.Span{1, l.unrecorded()}) // as in counted, which will now take it for added later
		}
		c.LeftOut = c.LeftOut.Join(all)
		if c.Since.unix != 0 {
			c.Since = l.LastBatch
		}
	}
}
