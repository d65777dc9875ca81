package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

// A feed is what the shipper will next tell its branch of itself, so that headquarters can tell a
// shipper that has stopped or is stuck from a shop that is closed.
type feed struct {
	urgent chan struct{}
	// reporting is held during a report, so that an older one cannot undo it. It is taken before mu.
	reporting sync.Mutex
	// toldDoubted is the doubtedSince that the branch last took. reporting guards it.
	toldDoubted int64

	mu       sync.Mutex
	caughtUp time.Time // the branch has every line that the log had then; each report clears it
	told     bool      // the last report said so, and nothing has failed since
	problem  string
	// waitsFor is the text of the last needsFlag, met at waitedAt, until the shipper next catches up.
	waitsFor string
	waitedAt time.Time
	toldWait bool // the last report had it, and nothing has failed since
	// doubtedSince is the Unix time of the oldest line that has counted with an open doubt, or 0.
	doubtedSince int64
}

// A needsFlag is an error that lasts until a person gives the shipper a flag. Its text names that
// within client.MaxFeedText bytes.
//
// The shipper keeps running, so that it follows rotations, and its lines wait. It reports the text,
// and the branch then makes every answer that those lines could change incomplete. That ends when
// the shipper has caught up, or its feed is retired. A run with Once reports in the same way, and fails.
type needsFlag struct{ error }

// A doubted is the error in a needsFlag while lines from a Unix time on have counted with open doubts, or were passed over
// with no proof yet. The time may be 0, for none. Later lines can end such a wait, with no flag.
type doubted struct {
	error
	since int64
}

func isWait(err error) bool { return errors.As(err, new(needsFlag)) }

// firstLine returns as much of an error as answers show.
func firstLine(err error) string {
	text, _, _ := strings.Cut(err.Error(), "\n")
	return strings.TrimSuffix(text, ".")
}

// wait notes that the shipper needs a flag.
func (f *feed) wait(why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.caughtUp, f.told, f.waitsFor, f.waitedAt = time.Time{}, false, firstLine(why), time.Now()
	flag, _ := errors.AsType[needsFlag](why)
	if lines, ok := errors.AsType[doubted](flag.error); ok && lines.since != f.doubtedSince {
		f.doubtedSince, f.toldWait = lines.since, false
	}
	if !f.toldWait {
		nudge(f.urgent)
	}
}

// catchUp notes that the branch has every line that the log had at a time. Its windows wait for the first such report.
func (f *feed) catchUp(at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at.Before(f.waitedAt) {
		return // that reading did not reach the lines that wait
	}
	f.caughtUp, f.problem, f.waitsFor, f.doubtedSince = at, "", "", 0
	if !f.told {
		nudge(f.urgent)
	}
}

// hinder notes why the branch may lack some lines.
func (f *feed) hinder(problem string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.caughtUp, f.told, f.toldWait, f.problem = time.Time{}, false, false, problem
}

// report tells the branch once. It needs no retry, since the next report is soon.
func (s *shipper) report(ctx context.Context) {
	s.feed.reporting.Lock()
	defer s.feed.reporting.Unlock()
	_ = s.sendReport(ctx, 0)
}

// reportDoubts returns nil once the branch knows of the doubted lines in the batches that are yet to be sent.
// Call it before each of those, since the shipper may die just after one and never report again.
func (s *shipper) reportDoubts(ctx context.Context) error {
	st := s.outbox.current()
	if st.Offered >= st.LastDoubted {
		return nil
	}
	s.feed.reporting.Lock()
	defer s.feed.reporting.Unlock()
	s.feed.mu.Lock()
	stillWaits := s.feed.waitsFor != ""
	s.feed.mu.Unlock()
	if told := s.feed.toldDoubted; stillWaits && told != 0 && told <= st.DoubtedSince {
		return nil
	} else if err := s.sendReport(ctx, st.DoubtedSince); !client.Permanent(err) {
		return err
	}
	return nil // a branch of an earlier release keeps no doubts
}

// sendReport adds that lines are doubted from a Unix time on, unless that is 0. The caller holds reporting.
func (s *shipper) sendReport(ctx context.Context, since int64) error {
	f := &s.feed
	f.mu.Lock()
	hasAdvice := f.waitsFor != ""
	if since != 0 {
		f.caughtUp, f.waitsFor, f.waitedAt = time.Time{}, cmp.Or(f.waitsFor, "some of its lines are in doubt"), time.Now()
		f.doubtedSince = min(since, cmp.Or(f.doubtedSince, since))
	}
	caughtUp, problem, waitsFor, doubtedSince := f.caughtUp, f.problem, f.waitsFor, f.doubtedSince
	f.caughtUp, f.told, f.toldWait = time.Time{}, !caughtUp.IsZero(), hasAdvice
	select {
	case <-f.urgent:
	default:
	}
	f.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, client.FeedEvery)
	defer cancel()
	var err error
	if sender := s.outbox.current().Sender; waitsFor != "" {
		err = s.Client.ReportDoubtingFeed(ctx, s.Name, sender, waitsFor, timeOf(doubtedSince))
	} else {
		_, err = s.Client.ReportLogFeed(ctx, s.Name, sender, caughtUp, problem)
	}
	if client.Permanent(err) {
		s.warn("the branch refuses the shipper's reports, so headquarters will not notice if it stops", "error", err)
	} else if err != nil {
		f.hinder(problem)
	}
	f.toldDoubted = 0
	if err == nil {
		f.toldDoubted = doubtedSince
	}
	return err
}

// reportRefusal has the branch await the log of a shipper that is ending for what only a person can
// mend, as it does while one waits for a flag. Nothing else would tell a branch that is down,
// so it keeps trying. It returns the shipper's error.
func reportRefusal(ctx context.Context, config Config, sender string, err error) error {
	if !isFinal(err) && !isWait(err) || errors.As(err, new(stray)) {
		return err
	}
	if known, ok := errors.AsType[misnamed](err); ok {
		config.Name = known.name
	}
	config.Inbox.Close()
	if errors.Is(err, errInUse) && !awaitLog(ctx, config, err) {
		return err
	}
	for isFirst := true; ; isFirst = false {
		attempt, cancel := context.WithTimeout(ctx, client.FeedEvery)
		failure := config.Client.ReportWaitingFeed(attempt, config.Name, sender, firstLine(err))
		if p, ok := errors.AsType[*client.Problem](failure); ok && (p.Status == http.StatusUnauthorized || p.Status == http.StatusForbidden) {
			failure = config.Client.ReportRefusedFeed(attempt, config.Name, sender, firstLine(err))
		}
		cancel()
		if failure == nil {
			break
		} else if client.Permanent(failure) || ctx.Err() != nil {
			return err
		} else if isFirst {
			config.Logger.Error("cannot ship the log, and will stop once the branch has been told", "why", err, "error", failure)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("%w. Answers list the branch until this log is shipped, or you run 'treetop retire-feed %s'", err, config.Name)
}

// awaitLog reports whether a refused shipper's log has a file, and waits for one unless the run is with Once.
// With none it has no lines to miss, and may be a misspelling of the log that is being shipped.
func awaitLog(ctx context.Context, config Config, why error) bool {
	for isFirst := true; ; isFirst = false {
		_, err := os.Stat(spool.Locate(config.Log))
		rotated, unlistable := names{config.Log, config.Rotated}.rotated()
		if config.Inbox != nil || !errors.Is(err, fs.ErrNotExist) || len(rotated) > 0 || unlistable != nil {
			return true
		} else if config.Once || ctx.Err() != nil {
			return false
		} else if isFirst {
			config.Logger.Error("cannot ship the log, which does not exist; if it comes, will tell the branch and stop", "log", config.Log, "why", why)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
}

// dropFormerNames ends the waits that refusals have left under them. Call it when the shipper has caught up.
func (s *shipper) dropFormerNames(ctx context.Context) error {
	st := s.outbox.current()
	if len(st.FormerNames) == 0 {
		return nil
	}
	for _, name := range st.FormerNames {
		if err := s.Client.RetireWaitingFeed(ctx, name, st.Sender); err != nil {
			return err
		}
	}
	return s.outbox.update(func(next *sending) { next.FormerNames = nil })
}

// keepReporting reports until stop is called.
func (s *shipper) keepReporting(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-time.After(client.FeedEvery):
			case <-s.feed.urgent:
			case <-running.Done():
				return
			}
			s.report(running)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
