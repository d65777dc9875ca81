package varnish

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/spool"
)

// workdirsNote is the spool's extended attribute in which its logger tells the keeper where Varnish runs.
const workdirsNote = "user.treetop.workdirs"

func (c Config) noteWorkdirs() {
	_ = unix.Lsetxattr(c.Spool, workdirsNote, []byte(strings.Join(c.workdirs(), "\n")), 0) // without it, the keeper notices only a long absence
}

// notedWorkdirs returns those of a spool's logger, or nil.
func notedWorkdirs(path string) []string {
	note := make([]byte, 2*unix.PathMax)
	n, err := unix.Lgetxattr(path, workdirsNote, note)
	if err != nil {
		return nil
	}
	return strings.Split(string(note[:n]), "\n")
}

// MayBeRead is false if the spool's logger is known to read another folder than that of this Name.
func (c Config) MayBeRead() bool {
	noted, own := notedWorkdirs(c.Spool), c.workdirs()
	folder, _ := os.Stat(own[0]) // one that is hidden goes by its name
	return noted == nil || slices.ContainsFunc(noted, func(dir string) bool {
		read, _ := os.Stat(dir)
		return slices.Contains(own, dir) || os.SameFile(read, folder)
	})
}

// Witness is for a spool's keeper. Until ctx ends, it records a loss for each run of Varnish that
// begins and ends with no logger. Such a run leaves nothing for the next logger to find.
func Witness(ctx context.Context, path string) {
	w := witness{spool: path}
	defer func() { w.runs.close() }()
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		w.look()
	}
}

type witness struct {
	spool string
	// runs has only those that no logger has been seen beside.
	runs   runCounter
	looked time.Time
}

func (w *witness) look() {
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
