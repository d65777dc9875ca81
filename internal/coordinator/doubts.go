package coordinator

import (
	"context"
	"time"

	"github.com/fernway/treetop/internal/coordinator/roster"
)

// clearDoubtsEvery is how soon the folder says that the witnesses have had their time.
const clearDoubtsEvery = 250 * time.Millisecond

// mayBeOld reports whether to wait for witnesses after the start. The wait only makes it likelier that a lost change is noticed.
func (n *Node) mayBeOld() bool { return n.doubted }

// clearDoubts notes in the folder when the next start need not wait for witnesses. Until then, a restart begins the wait again.
func (n *Node) clearDoubts(ctx context.Context) {
	for {
		// The ledger reports a disk that fails.
		if !n.fleet.AwaitsWitnesses() && n.ledger.Outdated() == nil &&
			roster.Update(ctx, n.local, roster.DoubtsKey, func([]byte) ([]byte, error) { return nil, nil }) == nil {
			n.fleet.KeepNote(ctx)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(clearDoubtsEvery):
		}
	}
}
