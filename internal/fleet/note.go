package fleet

// A coordinator is its own first witness. It keeps the ledger's stamp in a note outside its data
// folder, so it notices a store that was lost or put back even if no branch has seen the last change.

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/fernway/treetop/internal/durable"
)

// HearNote holds the note's stamp against the ledger. Call it once that is loaded, and before any answer.
func (f *Fleet) HearNote() {
	_, _ = f.dueNote() // keepNote reports a failure
}

// dueNote returns the ledger's stamp if the note should get it. It reads the file each time, since coordinators on one machine may share it.
func (f *Fleet) dueNote() ([]byte, error) {
	if f.config.Note == "" {
		return nil, nil
	}
	sealed, err := os.ReadFile(f.config.Note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return f.replacement(f.unseal(sealed), "the note "+f.config.Note), nil
}

// keepNote brings the note up to date, and waits for that until ctx ends. A failure stops nothing: it only leaves one witness fewer.
func (f *Fleet) keepNote(ctx context.Context) {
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
			err = durable.Replace(f.config.Note, f.seal(due))
		}
		if err != nil && !f.noteFailed {
			f.log.Warn("cannot keep the coordinator's note, so only branches can show that its store has gone back: give --note a file that it may write, outside --data", "error", err)
		}
		f.noteFailed = err != nil
	}()
	<-ctx.Done()
}

// BeginNote gives the note a stamp unless it has one. Call it once no witness is awaited.
// Only a confirmed change replaces a stamp there, so the rehearsal of a restore on the same machine stops nobody.
func (f *Fleet) BeginNote(ctx context.Context) {
	if sealed, _ := os.ReadFile(f.config.Note); f.unseal(sealed).stamp == "" {
		f.keepNote(ctx)
	}
}
