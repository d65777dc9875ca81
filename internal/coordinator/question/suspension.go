package question

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// shortestSuspension is the most by which an age may be too low.
const shortestSuspension = 100 * time.Millisecond

// A suspensions notices when the host has been suspended. The scheduler dates its answers
// by Go's monotonic clock, which stops meanwhile, so it takes those from before for younger than they are.
type suspensions struct {
	mu sync.Mutex
	// noticed is when the last one was noticed, or the first look, and elapsed is the uptime just after that.
	noticed time.Time
	elapsed time.Duration
}

// look calls outdate if the host has been suspended. No other look returns until that is done.
func (s *suspensions) look(read func() uptime.Reading, outdate func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The uptime lies between two readings of the other clock, so that a busy host does not pass for a suspended one.
	before, elapsed, after := time.Now(), read().Elapsed, time.Now()
	switch {
	case s.noticed.IsZero():
	case elapsed-s.elapsed > after.Sub(s.noticed)+shortestSuspension:
		outdate()
	default:
		return
	}
	s.noticed, s.elapsed = before, elapsed
}
