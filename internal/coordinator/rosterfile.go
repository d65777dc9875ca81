package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/fernway/treetop/internal/roster"
)

// rosterFileKey, in the local store, holds the hash of the roster file as this coordinator last read it. It starts with the roster's Digest.
const rosterFileKey = "roster-file"

// ReloadRoster makes the roster file the fleet's roster.
//
// The stored roster is the one in force, and the file is one of two ways to change
// it. At start the file is applied only if no roster is stored, or the file was
// edited since this coordinator last read it and no coordinator has applied it since. So a restart, or a new coordinator
// with a stale file, never undoes a change that was made over HTTP or elsewhere.
func (n *Node) ReloadRoster(ctx context.Context) error {
	switch {
	case n.config.RosterFile == "":
		return errors.New("the coordinator has no --roster file to read")
	case !n.caughtUp.Load():
		return errors.New("the coordinator has not caught up with its store yet")
	}
	// Nobody sends a signal again, so this outlasts the longest wait for branches.
	if err := n.awaitReady(ctx, time.Minute); err != nil {
		return err
	}
	return n.applyRosterFile(ctx, true)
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

func (n *Node) applyRosterFile(ctx context.Context, asked bool) error {
	if n.config.RosterFile == "" {
		return nil
	}
	records, err := n.local.Load(ctx)
	if err != nil {
		return err
	}
	file := roster.File{Asked: asked}
	file.Roster, file.From, err = n.readRosterFile()
	if err != nil {
		return err
	}
	if last := records[rosterFileKey]; len(last) == sha256.Size {
		file.Last = binary.LittleEndian.Uint64(last)
	}
	if file.Last != 0 && n.shared == nil && n.ledger.Roster().Version == 0 {
		return fmt.Errorf("%s was last used with etcd, by a build that kept no copy of the fleet's state: start once with --etcd", n.config.Dir)
	}
	change, err := n.ledger.ApplyFile(ctx, file)
	switch stored := n.ledger.Roster(); {
	case err == nil:
		n.recordRoster(change, n.config.RosterFile)
		if asked {
			_, _ = n.confirm(ctx) // it logs a failure, and a signal has no other reply
		} else {
			n.publish(ctx)
		}
	case asked && errors.Is(err, roster.ErrStale):
		return fmt.Errorf("%w: take a new copy with 'treetop roster', or delete the file's version line to apply it as it stands", err)
	case asked || !errors.Is(err, roster.ErrNotEdited) && !errors.Is(err, roster.ErrStale) && !errors.Is(err, roster.ErrOutdated):
		return err
	case stored.Digest() != file.Roster.Digest():
		n.log.Warn("the stored roster differs from the file and stays in force; send SIGHUP to apply the file",
			"file", n.config.RosterFile, "roster_version", stored.Version, "why", err)
	}
	hash := sha256.Sum256(file.Roster.CSV())
	return n.local.Update(ctx, []string{rosterFileKey}, func(string, []byte) ([]byte, error) { return hash[:], nil })
}
