package outline

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// Several reads may share a snapshot, in one call or in several, and the coordinator may take the reply to any one alone.
func TestARoofHoldsWhicheverReplyOfASnapshotIsHeard(t *testing.T) {
	t.Parallel()
	const reads = 3
	for heard := range reads {
		l := newLife(t, 1)
		l.count()
		l.exchange(Want{})
		l.exchange(Want{}) // which confirms the recap
		l.apply(batch{l.millis / 1000, 1, map[string]uint64{"a/surge": 1 << 20}})
		l.read(Want{})
		for range reads - 1 {
			l.readAgain(Want{})
		}
		l.deliver(heard)
		if b := l.bound(item.Selection{}, Point{}); b == nil || b.Snapshot.Seq != 2 {
			t.Errorf("after reply %d alone the bounds are %+v", heard, b)
		}
	}
}
