package coordinator

// A coordinator that may lack a change waits for witnesses, and one that has heard such a witness refuses. A restart ends neither.

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/fernway/treetop/internal/roster"
)

const (
	// doubtsKey, in the local store, is not empty while the coordinator waits for witnesses or is outdated. It holds savedDoubts.
	doubtsKey = "doubts"
	// A coordinator that has any branch writes fleet.db each minute. One that is older than staleAfter may be from a snapshot of the disk.
	staleAfter = 3 * time.Minute
	// saveDoubtsEvery is how soon a change of the doubts is on the disk.
	saveDoubtsEvery = 250 * time.Millisecond
)

type savedDoubts struct {
	Stamps []roster.Evidence `json:"stamps,omitempty"`
}

func isRecent(path string) bool {
	file, err := os.Stat(path)
	return err == nil && time.Since(file.ModTime()).Abs() < staleAfter
}

// loadDoubts reads what the last process doubted. Unless fleet.db is trusted it adds a doubt, and it must be the first to write that file.
func (n *Node) loadDoubts(trusted bool) {
	// If this fails, the file is as it was, and followDoubts tries again.
	_ = n.local.Update(context.Background(), []string{doubtsKey}, func(_ string, old []byte) ([]byte, error) {
		n.doubts = old
		if len(old) == 0 && !trusted {
			n.doubts = []byte("{}")
		}
		return n.doubts, nil
	})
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
		if !bytes.Equal(text, saved) && n.local.Update(ctx, []string{doubtsKey}, func(string, []byte) ([]byte, error) { return text, nil }) == nil {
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
