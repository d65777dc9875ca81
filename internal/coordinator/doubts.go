package coordinator

// A coordinator that may lack a change waits for witnesses, and one that has heard such a witness refuses. A restart ends neither.

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/fernway/treetop/internal/roster"
)

// saveDoubtsEvery is how soon a change of the doubts is on the disk.
const saveDoubtsEvery = 250 * time.Millisecond

// savedDoubts is the value of roster.DoubtsKey. The ledger reads Stamps too, at a folder's first merge.
type savedDoubts struct {
	Stamps []roster.Evidence `json:"stamps,omitempty"`
}

// mayBeOld reports whether the folder may lack a change. etcd does not make up for that, since it may be empty or from a snapshot.
func (n *Node) mayBeOld() bool {
	return len(n.doubts) > 0 || n.hadEtcd && n.ledger.IsJustBegun()
}

// recallDoubts holds the stamps that the last process could not cover against a ledger that has been loaded.
func (n *Node) recallDoubts() {
	var saved savedDoubts
	if json.Unmarshal(n.doubts, &saved) == nil {
		for _, stamp := range saved.Stamps {
			n.ledger.Witness(stamp, "a witness from before the restart")
		}
	}
}

// followDoubts keeps the doubts on the disk up to date, and does so once more when ctx ends.
func (n *Node) followDoubts(ctx context.Context) {
	for saved := []byte("unknown"); ; {
		stopping := ctx.Err() != nil
		// A witness ends the wait only after it has raised a doubt, so this order misses neither.
		awaits, stamps := n.fleet.AwaitsWitnesses(), n.ledger.Doubts()
		var text []byte
		if awaits || len(stamps) > 0 {
			text, _ = json.Marshal(savedDoubts{stamps}) // strings and numbers cannot fail
		}
		// The ledger reports a disk that fails.
		if !bytes.Equal(text, saved) && n.local.Update(ctx, []string{roster.DoubtsKey}, func(string, []byte) ([]byte, error) { return text, nil }) == nil {
			saved = text
		}
		if stopping {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(saveDoubtsEvery):
		}
	}
}
