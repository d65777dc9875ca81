package coordinator

// An empty etcd looks the same whether the fleet is new, or has its marks in the folder of a stopped
// coordinator. So a roster file begins one only if the coordinator's identity shows that the fleet is new.

import (
	"context"
	"os"
	"time"

	"github.com/fernway/treetop/internal/durable"
)

const (
	// setUpWithin is how long after 'treetop pki init' a fleet may be new.
	setUpWithin = 24 * time.Hour
	// noteProgressEvery is how soon after the fleet's first batch the identity has its note.
	noteProgressEvery = time.Second
)

// notePath is named as a branch's note is, since whoever begins another fleet with the same identities deletes both.
func (n *Node) notePath() string { return n.config.Identity.Path() + ".progress" }

func (n *Node) mayHaveHadAStore() bool {
	_, err := os.Stat(n.notePath())
	return err == nil || time.Since(n.config.Identity.Founded()) > setUpWithin
}

// noteFirstProgress leaves a note beside the identity once some mark has a batch.
func (n *Node) noteFirstProgress(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(noteProgressEvery):
		}
		if _, err := os.Stat(n.notePath()); err == nil {
			return
		}
		for _, mark := range n.ledger.Marks() {
			if len(mark.Progress) > 0 {
				// The folder may well be read-only, and then the identity's age must do.
				_ = durable.Replace(n.notePath(), []byte("A coordinator with this identity has seen batches, so an empty etcd is not a new fleet's.\n"))
				return
			}
		}
	}
}
