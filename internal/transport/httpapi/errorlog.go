package httpapi

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// An errorLog takes the complaints of net/http. Anyone can make a TLS handshake
// fail, so it logs one such failure a minute and counts the rest.
type errorLog struct {
	log       *slog.Logger
	sometimes rate.Sometimes
	failures  atomic.Int64
}

func newErrorLog(log *slog.Logger) *errorLog {
	return &errorLog{log: log, sometimes: rate.Sometimes{Interval: time.Minute}}
}

func (e *errorLog) Write(line []byte) (int, error) {
	text := strings.TrimSpace(string(line))
	failure, ok := strings.CutPrefix(text, "http: TLS handshake error ")
	if !ok {
		e.log.Warn(text)
		return len(line), nil
	}
	if strings.HasSuffix(failure, errStream.Error()) {
		return len(line), nil
	}
	e.failures.Add(1)
	e.sometimes.Do(func() {
		// The error may quote what the peer offered, at any length.
		e.log.Warn("TLS handshakes have failed", "since_last_warning", e.failures.Swap(0), "latest", failure[:min(len(failure), 200)])
	})
	return len(line), nil
}
