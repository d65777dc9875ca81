package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fernway/treetop/internal/roster"
)

// heardFile says which certificates the saved views may have come from. It is not in fleet.db, which may be put back while the views stay.
const heardFile = "heard.json"

// recallHeard goes on without a file that cannot be read, as in the folder of an earlier build.
func (n *Node) recallHeard() {
	var heard roster.Heard
	text, err := os.ReadFile(filepath.Join(n.config.Dir, heardFile))
	if err == nil {
		err = json.Unmarshal(text, &heard)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read which certificates the saved views came from", "error", err)
	}
	n.ledger.RecallHeard(heard)
	ours, err := os.Stat(filepath.Join(n.config.Dir, heardFile))
	ledgers, other := os.Stat(filepath.Join(n.config.Dir, roster.BoltFile))
	// A start that never reached etcd may have made the file.
	unmerged := n.shared != nil && !n.hadEtcd
	n.putIn = unmerged || !roster.IsOriginal(n.local) || err == nil && other == nil && ours.ModTime().After(ledgers.ModTime())
}

// dropRevokedViews removes the saved views if a fleet.db that may have been put in has revoked a machine that they were read from.
// To void its reports is not enough: that file does not know which generation the machine has claimed for them.
// It is enough if the file is only old, since a kill just after a revocation leaves the same.
func (n *Node) dropRevokedViews(ctx context.Context) error {
	if len(n.doubts) == 0 && !n.putIn || !n.ledger.VoidRevoked(ctx) || !n.putIn {
		return nil
	}
	if err := n.engine.DropSaved(); err != nil {
		return fmt.Errorf("drop saved views: %w", err)
	}
	return nil
}

// saveHeard is called only by followAccepted.
func (n *Node) saveHeard(ctx context.Context) error {
	changes := n.ledger.HeardChanges()
	if changes == n.heardSaved {
		return nil
	}
	text, _ := json.Marshal(n.ledger.Heard()) // strings cannot fail
	// A certificate may leave the file only once the mark that voids its reports is saved.
	if err := n.ledger.Save(ctx); err != nil {
		return err
	}
	if err := roster.ReplaceFile(filepath.Join(n.config.Dir, heardFile), text); err != nil {
		return err
	}
	n.heardSaved = changes
	return nil
}
