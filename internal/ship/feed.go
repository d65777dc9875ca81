package ship

import (
	"context"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

// A feed is what the shipper will next tell its branch of itself, so that headquarters can tell a shipper
// that has stopped or is stuck from a shop that is closed. It reports from its own goroutine, since a poll can take hours.
type feed struct {
	mu       sync.Mutex
	caughtUp bool // a poll has shipped everything since the last report
	problem  string
}

// note records how a poll ended, or a failure within one.
func (f *feed) note(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.caughtUp, f.problem = true, ""
	} else {
		f.problem = err.Error()
	}
}

// report tells the branch once. It needs no retry: the next report is soon, and a branch that is down stops the batches too.
func (s *shipper) report(ctx context.Context) error {
	s.feed.mu.Lock()
	caughtUp, problem := s.feed.caughtUp, s.feed.problem
	s.feed.caughtUp = false
	s.feed.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, client.FeedEvery)
	defer cancel()
	return s.Client.ReportFeedAs(ctx, s.Name, s.outbox.Sender, caughtUp, problem)
}

// keepReporting reports until stop is called. If the shipper is stopping for an error, stop reports that too.
func (s *shipper) keepReporting(ctx context.Context) (stop func(error)) {
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for warned := false; running.Err() == nil; {
			if err := s.report(running); client.Permanent(err) && !warned {
				warned = true
				s.Logger.Warn("the branch refuses the shipper's reports, so headquarters will not notice if it stops", "error", err)
			}
			select {
			case <-time.After(client.FeedEvery):
			case <-running.Done():
			}
		}
	})
	return func(why error) {
		cancel()
		group.Wait()
		if why != nil {
			s.feed.note(why)
			_ = s.report(ctx)
		}
	}
}
