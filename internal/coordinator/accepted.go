package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/internal/durable"
)

// acceptedFile has, for each branch with an accepted loss, the first generation whose reports hold. The marks say that too,
// but fleet.db may be put back from a backup while the saved views stay, and those may hold reports from before the loss.
const acceptedFile = "accepted.json"

// saveAccepted keeps a restart from using reports that an accepted loss has made void, whether or not the marks reach the store.
func (n *Node) saveAccepted() error {
	n.accepting.Lock()
	defer n.accepting.Unlock()
	since := n.ledger.Voided()
	text, _ := json.Marshal(since) // strings and numbers cannot fail
	if len(since) == 0 || string(text) == n.accepted {
		return nil
	}
	if err := durable.Replace(filepath.Join(n.config.Dir, acceptedFile), text); err != nil {
		return err
	}
	n.accepted = string(text)
	return nil
}

// followAccepted saves the acceptances that this coordinator hears of from etcd or a branch, each second and once more when ctx ends.
func (n *Node) followAccepted(ctx context.Context) {
	for failing := false; ; {
		stopping := ctx.Err() != nil
		err := n.saveAccepted()
		if err != nil && !failing {
			n.log.Error("cannot save an accepted loss", "error", err)
		}
		if stopping {
			return
		}
		failing = err != nil
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// dropVoidViews removes the saved views if the ledger has forgotten an accepted loss, and so cannot tell which of their reports hold.
func (n *Node) dropVoidViews() error {
	path := filepath.Join(n.config.Dir, acceptedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var since map[string]uint64
	void := err != nil || json.Unmarshal(text, &since) != nil
	for branch, generation := range since {
		void = void || n.ledger.Mark(branch).Since < generation
	}
	if !void {
		return nil
	}
	n.log.Warn("dropping the saved views, which may be from before an accepted loss that fleet.db does not have")
	if err := n.engine.DropSaved(); err != nil {
		return fmt.Errorf("drop saved views: %w", err)
	}
	return os.Remove(path)
}
