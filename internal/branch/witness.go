package branch

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/fernway/treetop/internal/core/wire"
)

const stampFile = "stamp"

// A witness keeps the stamp of the roster and revocations that a coordinator last left with the branch, and shows
// it to every coordinator. The branch cannot read it. A damaged one fails its signature, and is replaced.
type witness struct {
	path, receiptsPath string
	log                *slog.Logger
	scribe             scribe

	mu    sync.Mutex
	stamp []byte
	id    uint32
	// receipts is replaced, never changed.
	receipts map[string]*wire.Receipt
	// failing means that the last stamp could not be saved.
	failing bool
}

// openWitness starts with the folder's stamp or, if that has none, with that of the branch's join.
func openWitness(dir string, joined []byte, log *slog.Logger) *witness {
	w := &witness{path: filepath.Join(dir, stampFile), receiptsPath: filepath.Join(dir, receiptsFile), log: log, stamp: []byte{}}
	w.receipts = readReceipts(w.receiptsPath)
	if stamp, err := os.ReadFile(w.path); err == nil && len(stamp) <= wire.MaxStampBytes {
		w.stamp = stamp
	}
	w.id = wire.StampID(w.stamp)
	if len(w.stamp) == 0 {
		w.Replace(w.stamp, joined)
	}
	return w
}

// hear takes a request's stamp, but only in place of the one that its coordinator has seen: another may be newer.
// It returns the stamp that the branch now has, or nil if the coordinator knows that one.
func (w *witness) hear(request *wire.Request) []byte {
	w.replace(request.KnownStamp, request.Stamp)
	w.mu.Lock()
	defer w.mu.Unlock()
	if request.KnownStamp == w.id || request.KnownStamp == 0 && request.GetHello() == nil {
		return nil
	}
	return w.stamp
}

// replace takes a stamp in place of the one with an id, if it can be saved: a coordinator may confirm a change once it is shown.
func (w *witness) replace(id uint32, stamp []byte) {
	if n := len(stamp); n == 0 || n > wire.MaxStampBytes {
		return
	}
	stamp = bytes.Clone(stamp) // the write may outlast its request
	w.scribe.write(func() {
		if id != wire.StampID(w.Stamp()) {
			return
		}
		err := replaceSummed(w.path, stamp)
		w.mu.Lock()
		defer w.mu.Unlock()
		if err == nil {
			w.stamp, w.id = stamp, wire.StampID(stamp)
		} else if !w.failing {
			w.log.Warn("cannot save the coordinators' stamp, so this branch is no witness of their last change", "error", err)
		}
		w.failing = err != nil
	})
}

// Stamp implements link.Witness.
func (w *witness) Stamp() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stamp
}

// Replace implements link.Witness.
func (w *witness) Replace(old, newer []byte) {
	w.replace(wire.StampID(old), newer)
}
