package branch

import (
	"fmt"
	"os"
	"testing"

	"github.com/fernway/treetop/internal/core/wire"
)

// The machine loses its folder and its note, and hears of that from its producer alone.
func TestAnOldMarkIsANewLossOnlyIfAnotherDiskHasAcceptedOne(t *testing.T) {
	t.Parallel()
	for losses, debt := range map[uint64]*wire.Debt{1: {}, 2: {Generation: 1, Forgiven: map[uint64]uint64{7: 1}}} {
		t.Run(fmt.Sprint(losses), func(t *testing.T) {
			m := newMachine(t)
			b := m.send()
			snap := b.store.Pin()
			seen := snap.Tip(0)
			snap.Close()
			b.stop()
			check(t, os.RemoveAll(m.Dir))
			check(t, os.Remove(m.ProgressFile))

			b = m.send()
			want(t, post(t, b.Node, "?producer=p&batch=4", oneUpdate), "409", "")
			want(t, post(t, b.Node, "?producer=q&batch=2", oneUpdate), "409", "")
			for producer, last := range map[string]int{"p": 4, "q": 2} {
				for n := range last {
					want(t, post(t, b.Node, fmt.Sprintf("?producer=%s&batch=%d", producer, n+1), oneUpdate), "200", "")
				}
			}

			debt.Tips = []*wire.Tip{wire.NewTip(seen)}
			check(t, b.losses.owe(debt))
			snap = b.store.Pin()
			defer snap.Close()
			if snap.Losses() != losses || !snap.Holds(seen) {
				t.Errorf("it has had %d losses, and is %+v", snap.Losses(), b.store.Health())
			}
		})
	}
}
