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
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/durable"
)

// acceptedFile holds acceptances. The marks know of accepted losses too, but fleet.db may be put
// back from a backup while the saved views stay, and those may hold reports from before a loss.
// The whole folder may go back too, so a lone coordinator keeps a copy beside its note, with acceptedSuffix.
const acceptedFile, acceptedSuffix = "accepted.json", ".accepted"

type acceptances struct {
	// Fleet tells the copy beside the note from that of an earlier fleet.
	Fleet string `json:"fleet,omitempty"`
	// Since has, for each branch with an accepted loss, the first generation whose reports hold.
	Since map[string]uint64 `json:"since"`
	// Rollbacks counts the starts at which a branch's mark was older than that.
	Rollbacks map[string]uint64 `json:"rollbacks,omitempty"`
	// WrittenOff has that field of each mark.
	WrittenOff map[string][]window.Period `json:"written_off,omitempty"`
}

// acceptedCopy returns the path of the copy beside the note, or "" if there is none.
func (n *Node) acceptedCopy() string {
	if n.shared != nil || n.config.Note == "" {
		return ""
	}
	return n.config.Note + acceptedSuffix
}

// saveAccepted keeps a restart from using reports that an accepted loss has made void, whether or not the marks reach the store.
func (n *Node) saveAccepted() error {
	n.accepting.Lock()
	defer n.accepting.Unlock()
	n.fleet.NoteAcceptances()
	now := acceptances{n.fleetID(), n.ledger.Voided(), n.rollbacks, n.ledger.WrittenOff()}
	text, _ := json.Marshal(now) // strings and numbers cannot fail
	if len(now.Since)+len(now.Rollbacks)+len(now.WrittenOff) == 0 || string(text) == n.accepted {
		return nil
	}
	if err := durable.Replace(filepath.Join(n.config.Dir, acceptedFile), text); err != nil {
		return err
	}
	n.accepted = string(text)
	if path := n.acceptedCopy(); path != "" {
		if err := durable.Replace(path, text); err != nil {
			n.log.Warn("cannot keep the accepted losses beside the note, so an old data folder would forget them", "error", err)
		}
	}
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
// forgotten, and gives its mark back the periods that were written off. If the file cannot be read
// or saved, it removes all the saved views instead.
func (n *Node) voidForgottenReports() error {
	path := filepath.Join(n.config.Dir, acceptedFile)
	saved, err := readAcceptances(path)
	copied, bad := readAcceptances(n.acceptedCopy())
	if bad != nil || copied.Fleet != n.fleetID() {
		copied = acceptances{}
	}
	n.restoreWrittenOff(saved)
	n.restoreWrittenOff(copied)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = n.countRollbacks(acceptances{Since: highest(saved.Since, copied.Since), Rollbacks: highest(saved.Rollbacks, copied.Rollbacks)})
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
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (n *Node) restoreWrittenOff(saved acceptances) {
	for branch, periods := range saved.WrittenOff {
		if mark := n.ledger.Mark(branch); !slices.Equal(mark.WrittenOff, periods) {
			mark.WrittenOff = periods // the merge unites them
			n.ledger.Raise(branch, mark)
		}
	}
}

// highest returns the greater value of each key.
func highest(a, b map[string]uint64) map[string]uint64 {
	both := map[string]uint64{}
	maps.Copy(both, a)
	for key, value := range b {
		both[key] = max(both[key], value)
	}
	return both
}

func (n *Node) countRollbacks(saved acceptances) error {
	n.rollbacks = maps.Clone(saved.Rollbacks)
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
