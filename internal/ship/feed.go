package ship

import (
	"context"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

// A feed is what the shipper will next tell its branch of itself, so that headquarters can tell a
// shipper that has stopped or is stuck from a shop that is closed.
type feed struct {
	urgent chan struct{}

	mu       sync.Mutex
	caughtUp time.Time // the branch has every line that the log had then; each report clears it
	told     bool      // the last report said so, and nothing has failed since
	problem  string
}

// catchUp notes that the branch has every line that the log had at a time. Its windows wait for the first such report.
func (f *feed) catchUp(at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.caughtUp, f.problem = at, ""
	if !f.told {
		nudge(f.urgent)
	}
}

// hinder notes why the branch may lack some lines.
func (f *feed) hinder(problem string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.caughtUp, f.told, f.problem = time.Time{}, false, problem
}

// report tells the branch once. It needs no retry, since the next report is soon.
func (s *shipper) report(ctx context.Context) {
	f := &s.feed
	f.mu.Lock()
	caughtUp, problem := f.caughtUp, f.problem
	f.caughtUp, f.told = time.Time{}, !caughtUp.IsZero()
	select {
	case <-f.urgent:
	default:
	}
	f.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, client.FeedEvery)
	defer cancel()
	_, err := s.Client.ReportLogFeed(ctx, s.Name, s.outbox.current().Sender, caughtUp, problem)
	if client.Permanent(err) {
		s.warn("the branch refuses the shipper's reports, so headquarters will not notice if it stops", "error", err)
	} else if err != nil {
		f.hinder(problem)
	}
}

// keepReporting reports until stop is called. If the shipper is stopping for an error, stop reports that.
func (s *shipper) keepReporting(ctx context.Context) (stop func(error)) {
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
	return func(why error) {
		cancel()
		group.Wait()
		if why != nil {
			s.feed.hinder(why.Error())
			s.report(ctx)
		}
	}
}
