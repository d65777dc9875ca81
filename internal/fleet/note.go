package fleet

// A coordinator is its own first witness. It keeps the ledger's stamp in a note outside its data
// folder, so it notices a store that was lost or put back even if no branch has seen the last change.

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/fernway/treetop/internal/durable"
	"github.com/fernway/treetop/internal/fleetstate"
)

// HearNote holds the note's stamp against the ledger. Call it once that is loaded, and before any answer.
func (f *Fleet) HearNote() {
	_, _ = f.dueNote() // KeepNote reports a failure
}

// readNote returns the note's stamp. The file has the path of its writer's store, a zero byte and the seal.
// Any coordinator heeds it, but it is not this one's to change while that other store exists.
func (f *Fleet) readNote() (_ shownStamp, ours bool, _ error) {
	data, err := os.ReadFile(f.config.Note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return shownStamp{}, false, err
	}
	writer, sealed, _ := bytes.Cut(data, []byte{0})
	theirs, gone := os.Stat(string(writer))
	own, _ := os.Stat(f.config.Store) // one that is missing is the same as none
	return f.unseal(sealed), f.config.Note != "" && (string(writer) == f.config.Store || gone != nil || os.SameFile(theirs, own)), nil
}

// DropFalseStart deletes a note that has only a first roster. Call it if the store was not empty at the start:
// that roster is then the store's own, or a roster file's in a folder that has been given up.
func (f *Fleet) DropFalseStart() {
	noted, ours, _ := f.readNote()
	if e, _ := fleetstate.ParseEvidence([]byte(noted.stamp), "", false); ours && e.Number == 1 {
		_ = os.Remove(f.config.Note) // if it stays, it can only veto
	}
}

// dueNote returns the ledger's stamp if the note should get it.
func (f *Fleet) dueNote() ([]byte, error) {
	noted, ours, err := f.readNote()
	if due := f.replacement(noted, "the note "+f.config.Note); ours {
		return due, nil
	}
	return nil, err
}

// KeepNote brings the note up to date, and waits for that until ctx ends. A failure stops nothing: it only leaves one witness fewer.
func (f *Fleet) KeepNote(ctx context.Context) {
	select {
	case f.noting <- struct{}{}:
	case <-ctx.Done():
		return
	}
	ctx, done := context.WithCancel(ctx)
	go func() {
		defer done()
		defer func() { <-f.noting }()
		due, err := f.dueNote()
		if due != nil {
			err = durable.Replace(f.config.Note, append([]byte(f.config.Store+"\x00"), f.seal(due)...))
		}
		if err != nil && !f.noteFailed {
			f.log.Warn("cannot keep the coordinator's note, so only branches can show that its store has gone back: give --note a file that it may write, outside --data", "error", err)
		}
		f.noteFailed = err != nil
	}()
	<-ctx.Done()
}
