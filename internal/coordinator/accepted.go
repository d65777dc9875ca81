package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/internal/sys/durable"
)

// acceptedFile holds acceptances. The marks know of accepted losses too, but fleet.db may be put
// back from a backup while the saved views stay, and those may hold reports from before a loss.
const acceptedFile = "accepted.json"

type acceptances struct {
	// Since has, for each branch with an accepted loss, the first generation whose reports hold.
	Since map[string]uint64 `json:"since"`
	// Rollbacks counts the starts at which a branch's mark was older than that.
	Rollbacks map[string]uint64 `json:"rollbacks,omitempty"`
}

// saveAccepted keeps a restart from using reports that an accepted loss has made void, whether or not the marks reach the store.
func (n *Node) saveAccepted() error {
	n.accepting.Lock()
	defer n.accepting.Unlock()
	now := acceptances{n.ledger.Voided(), n.rollbacks}
	text, _ := json.Marshal(now) // strings and numbers cannot fail
	if len(now.Since)+len(now.Rollbacks) == 0 || string(text) == n.accepted {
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

// voidForgottenReports voids the saved reports of each branch whose accepted loss the ledger has
// forgotten. If that cannot be read or saved, it removes all the saved views instead.
func (n *Node) voidForgottenReports() error {
	path := filepath.Join(n.config.Dir, acceptedFile)
	saved, err := readAcceptances(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = n.countRollbacks(saved)
	}
	if err == nil {
		n.fleet.SetRollbacks(n.rollbacks)
		return nil
	}
	n.rollbacks = nil
	n.log.Warn("dropping the saved views, which may be from before an accepted loss", "error", err)
	if err := n.engine.DropSaved(); err != nil {
		return fmt.Errorf("drop saved views: %w", err)
	}
	return os.Remove(path)
}

func (n *Node) countRollbacks(saved acceptances) error {
	n.rollbacks = map[string]uint64{}
	maps.Copy(n.rollbacks, saved.Rollbacks)
	for branch, generation := range saved.Since {
		if n.ledger.Mark(branch).Since < generation {
			n.rollbacks[branch]++
		}
	}
	if maps.Equal(n.rollbacks, saved.Rollbacks) {
		return nil
	}
	return n.saveAccepted()
}

func readAcceptances(path string) (saved acceptances, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return saved, err
	}
	// Up to e805e1da the file had only Since.
	if since := map[string]uint64{}; json.Unmarshal(text, &since) == nil {
		return acceptances{Since: since}, nil
	}
	err = json.Unmarshal(text, &saved)
	if err == nil && saved.Since == nil {
		err = fmt.Errorf("%s is damaged", path)
	}
	return saved, err
}
