package coordinator

import (
	"context"
	"encoding/json"
	"errors"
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
