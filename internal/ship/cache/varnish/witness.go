package varnish

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/spool"
)

// workdirsNote is the spool's extended attribute in which its logger tells the keeper where Varnish runs.
const workdirsNote = "user.treetop.workdirs"

func (c Config) noteWorkdirs() {
	_ = unix.Lsetxattr(c.Spool, workdirsNote, []byte(strings.Join(c.workdirs(), "\n")), 0) // without it, the keeper notices only a long absence
}

// notedWorkdirs returns those of a spool's logger, or nil.
func notedWorkdirs(path string) []string {
	if note := attribute(path, workdirsNote); note != "" {
		return strings.Split(note, "\n")
	}
	return nil
}

// Witness is for a spool's keeper. Until ctx ends, it records a loss for each run of Varnish that
// begins and ends with no logger. That covers the runs that no unit notes (starts.go): those of a
// Varnish that is started by hand, and a worker's restarts.
func (varnishd) Witness(ctx context.Context, path string, _ time.Duration, _ *slog.Logger) {
	w := runWitness{spool: path}
	defer func() { w.runs.close() }()
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		w.look()
	}
}

type runWitness struct {
	spool string
	// runs has only those that no logger has been seen beside.
	runs   runCounter
	looked time.Time
}

func (w *runWitness) look() {
	if noted := notedWorkdirs(w.spool); noted != nil && !slices.Equal(noted, w.runs.workdirs) {
		w.runs.close()
		w.runs, _ = countRuns(noted) // the next look tries again
	}
	w.runs.looked(false)
	// A logger may have come and gone during a pause.
	wasPaused := time.Since(w.looked) > longestUnwatched
	w.looked = time.Now()
	if w.runs.unopened == 0 && !w.runs.missed {
		return
	}
	if state, err := spool.Look(w.spool); wasPaused || err == nil && !state.LoggerAbsent {
		w.runs.unopened, w.runs.missed = 0, false
	} else if w.runs.missed && err == nil {
		w.runs.missed = spool.RecordLoss(w.spool, spool.LoggerAbsent) != nil
	}
}
