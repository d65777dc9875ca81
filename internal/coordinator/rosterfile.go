package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/sys/durable"
)

// matchFileEvery is how soon a new version of the roster is compared with the file.
const matchFileEvery = 250 * time.Millisecond

// ReloadRoster makes the roster file the fleet's roster.
//
// The stored roster is the one in force, and the file is one of two ways to change
// it. At start the file is applied only if no roster is stored, or the file was
// edited from the version that is still in force. So a restart, or a new coordinator
// with a stale file, never undoes a change that was made over HTTP or elsewhere.
func (n *Node) ReloadRoster(ctx context.Context) error { return n.reloadRoster(ctx, true) }

// ReloadEditedRoster applies the roster file only if a start would.
func (n *Node) ReloadEditedRoster(ctx context.Context) error { return n.reloadRoster(ctx, false) }

// RosterEdits is 0 until there is a roster. It rises with the version, and with each roster that is taken over HTTP, changed or not.
func (n *Node) RosterEdits() int64 {
	n.readBriefly()
	return n.ledger.Roster().Version + n.lastPut.Load() + n.ledger.ResentElsewhere()
}

// puts says how far the rosters that are sent over HTTP had got at some moment: those that had arrived here, and those that changed nothing elsewhere.
type puts struct{ here, elsewhere int64 }

func (n *Node) putsSoFar() *puts {
	here := n.tickets.Load()
	n.readBriefly()
	return &puts{here, n.ledger.ResentElsewhere()}
}

// readBriefly has the ledger see what other coordinators have confirmed. If that fails, a reload only gives way to more than it need.
func (n *Node) readBriefly() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if n.caughtUp.Load() {
		_ = n.ledger.Refresh(ctx)
	}
}

// NoteSignal has the reloads that follow give way to any roster that is sent from now on, and not just from their own beginning.
func (n *Node) NoteSignal() { n.signalled.Store(n.putsSoFar()) }

func (n *Node) reloadRoster(ctx context.Context, asked bool) error {
	switch {
	case n.config.RosterFile == "":
		return errors.New("the coordinator has no --roster file to read")
	case !n.caughtUp.Load():
		return errors.New("the coordinator has not caught up with its store yet")
	}
	// The file must not undo a change that is made during this wait.
	askedAt, earlier := int64(0), cmp.Or(n.signalled.Load(), n.putsSoFar())
	if asked {
		askedAt = n.ledger.Roster().Version
	}
	// Nobody sends a signal again, so this outlasts the longest wait for branches.
	if err := n.questions.AwaitReady(ctx, time.Minute); err != nil {
		return err
	}
	return n.applyRosterFile(ctx, askedAt, earlier)
}

// readRosterFile also returns the version that the file says it was edited from, or 0.
func (n *Node) readRosterFile() (_ *roster.Roster, from int64, _ error) {
	text, err := os.ReadFile(n.config.RosterFile)
	if err != nil {
		return nil, 0, fmt.Errorf("--roster: %w", err)
	}
	parsed, err := roster.Parse(text)
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", n.config.RosterFile, err)
	}
	_, from = roster.CutVersion(text)
	return parsed, from, nil
}

// loadRosterFile returns the file with what was last noted of it.
func (n *Node) loadRosterFile(ctx context.Context) (file roster.File, err error) {
	records, err := n.local.Read(ctx, roster.FileNoteKey)
	if err != nil {
		return file, err
	}
	if last := records[roster.FileNoteKey]; len(last) == sha256.Size+8 {
		file.Last, file.Matched = binary.LittleEndian.Uint64(last), int64(binary.LittleEndian.Uint64(last[sha256.Size:]))
	}
	file.Roster, file.From, err = n.readRosterFile()
	return file, err
}

// applyRosterFile is given no earlier puts at a start.
func (n *Node) applyRosterFile(ctx context.Context, askedAt int64, earlier *puts) error {
	if n.config.RosterFile == "" {
		return nil
	}
	n.readingFile.Lock()
	defer n.readingFile.Unlock()
	before := n.ledger.Roster()
	file, err := n.loadRosterFile(ctx)
	if err != nil {
		return err
	}
	asked := askedAt != 0
	file.Asked, file.AskedAt = asked, askedAt
	change, err := n.applyUnlessPut(ctx, file, earlier)
	matched := int64(0)
	if before.Digest() == file.Roster.Digest() {
		matched = before.Version
	}
	switch stored := n.ledger.Roster(); {
	case err == nil:
		matched = change.Version
		n.recordRoster(change, n.config.RosterFile, "file")
		n.fleet.Enforce()
		n.fleet.Publish(ctx)
	case errors.Is(err, roster.ErrSentMeanwhile):
		// Otherwise the next start would take the file for an edit of the version in force.
		n.noteRosterFile(ctx, file.Roster, matched)
		return err
	case !asked && errors.Is(err, roster.ErrOutdated):
		if stored.Digest() != file.Roster.Digest() {
			n.log.Warn("the stored roster differs from the file and stays in force", "file", n.config.RosterFile, "roster_version", stored.Version, "why", err)
		}
		// The file is not noted, so an edit still counts as one at a later start.
		return nil
	case asked && errors.Is(err, roster.ErrStale):
		return fmt.Errorf("%w: take a new copy with 'treetop roster', or delete the file's version line to apply it as it stands", err)
	case asked || !errors.Is(err, roster.ErrNotEdited) && !errors.Is(err, roster.ErrMayUndo) && !errors.Is(err, roster.ErrStale):
		return err
	case stored.Digest() != file.Roster.Digest():
		n.log.Warn("the stored roster differs from the file and stays in force; send SIGHUP to apply the file",
			"file", n.config.RosterFile, "roster_version", stored.Version, "why", err)
	}
	n.noteRosterFile(ctx, file.Roster, matched)
	return nil
}

// applyUnlessPut applies the file unless a roster was taken that is not among the earlier. The version cannot show a roster that was sent and changed nothing.
func (n *Node) applyUnlessPut(ctx context.Context, file roster.File, earlier *puts) (client.RosterChange, error) {
	n.putting.Lock()
	defer n.putting.Unlock()
	if earlier != nil {
		if n.lastPut.Load() > earlier.here {
			return client.RosterChange{}, roster.ErrSentMeanwhile
		}
		file.Resent = &earlier.elsewhere
	}
	return n.ledger.ApplyFile(ctx, file)
}

// noteRosterFile reports no failure, as the ledger does that. An old note is what a kill would leave, and lets no start undo a change.
func (n *Node) noteRosterFile(ctx context.Context, file *roster.Roster, matched int64) {
	hash := sha256.Sum256(file.CSV())
	note := binary.LittleEndian.AppendUint64(hash[:], uint64(matched))
	_ = roster.Update(ctx, n.local, roster.FileNoteKey, func([]byte) ([]byte, error) { return note, nil })
}

// followRosterFile notes each new version that the file matches, as when another coordinator has applied the same
// file, or the roster was only given a higher number. The next edit of the file then applies at a start. It looks once more when ctx ends.
func (n *Node) followRosterFile(ctx context.Context) {
	var seen *roster.Roster
	for stopping := n.config.RosterFile == ""; !stopping; {
		select {
		case <-ctx.Done():
			stopping = true
		case <-time.After(matchFileEvery):
		}
		// The roster is read before the file, so any later edit of the file is later than that version.
		if stored := n.ledger.Roster(); stored != seen {
			seen = stored
			n.matchRosterFile(context.WithoutCancel(ctx), stored)
		}
	}
}

// matchRosterFile reports no failure, which only leaves the next edit to SIGHUP.
func (n *Node) matchRosterFile(ctx context.Context, stored *roster.Roster) {
	n.readingFile.Lock()
	defer n.readingFile.Unlock()
	file, err := n.loadRosterFile(ctx)
	id := stored.Digest()
	// An edit that was only sent over HTTP is not noted, so that putting the file back as it was does not undo it.
	if err == nil && file.Roster.Digest() == id && file.Matched < stored.Version && (file.Last == id || n.ledger.FromFile(stored)) {
		n.noteRosterFile(ctx, file.Roster, stored.Version)
	}
}

// setRosterAside saves a roster that only this coordinator's copy has, since 'treetop accept-roster' was run without it.
func (n *Node) setRosterAside(lost *roster.Roster) {
	path := filepath.Join(n.config.Dir, fmt.Sprintf("roster-written-off-%d.csv", lost.Version))
	err := durable.Replace(path, lost.CSV())
	n.log.Warn("this coordinator's copy has a roster that was written off while it was away; 'treetop roster FILE' puts it in force again", "file", path, "error", err)
}
