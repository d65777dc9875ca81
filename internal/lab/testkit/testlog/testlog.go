// Package testlog gives a test a logger that may outlive it.
package testlog

import (
	"io"
	"log/slog"
	"sync"
	"testing"
)

// New returns a logger that writes to t until t ends, and then drops its lines.
// The ledger never waits for its log, so a line may come after it has stopped, and t would panic at that.
func New(t testing.TB) *slog.Logger {
	o := &output{to: t.Output()}
	t.Cleanup(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.to = io.Discard
	})
	return slog.New(slog.NewTextHandler(o, nil))
}

type output struct {
	mu sync.Mutex
	to io.Writer
}

func (o *output) Write(line []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.to.Write(line)
}
