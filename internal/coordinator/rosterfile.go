package coordinator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/roster"
)

// rosterFileKey, in the local store, holds the hash of the roster file as this coordinator last read it.
const rosterFileKey = "roster-file"

// ReloadRoster makes the roster file the fleet's roster.
//
// The stored roster is the one in force, and the file is one of two ways to change
// it. At start the file is applied only if no roster is stored, or the file was
// edited since this coordinator last read it. So a restart, or a new coordinator
// with a stale file, never undoes a change that was made over HTTP or elsewhere.
func (n *Node) ReloadRoster(ctx context.Context) error {
	switch {
	case n.config.RosterFile == "":
		return errors.New("the coordinator has no --roster file to read")
	case !n.caughtUp.Load():
		return errors.New("the coordinator has not caught up with its store yet")
	}
	return n.applyRosterFile(ctx, true)
}

func (n *Node) readRosterFile() (*roster.Roster, error) {
	text, err := os.ReadFile(n.config.RosterFile)
	if err != nil {
		return nil, fmt.Errorf("--roster: %w", err)
	}
	parsed, err := roster.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.config.RosterFile, err)
	}
	return parsed, nil
}

func (n *Node) applyRosterFile(ctx context.Context, always bool) error {
	if n.config.RosterFile == "" {
		return nil
	}
	file, err := n.readRosterFile()
	if err != nil {
		return err
	}
	records, err := n.local.Load(ctx)
	if err != nil {
		return err
	}
	hash, last, stored := sha256.Sum256(file.CSV()), records[rosterFileKey], n.ledger.Roster()
	if always || last != nil && !bytes.Equal(last, hash[:]) {
		// The file is configuration: it says what the roster is to be, whatever it was.
		if _, err := n.setRoster(ctx, file, client.RosterEdit{Remove: true, Overwrite: true}, n.config.RosterFile); err != nil {
			return err
		}
	} else if !bytes.Equal(file.CSV(), stored.CSV()) {
		n.log.Warn("the stored roster differs from the file and stays in force; send SIGHUP to apply the file",
			"file", n.config.RosterFile, "roster_version", stored.Version)
	}
	return n.local.Update(ctx, []string{rosterFileKey}, func(string, []byte) ([]byte, error) { return hash[:], nil })
}
