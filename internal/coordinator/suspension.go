package coordinator

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/uptime"
)

// shortestSuspension is far above the time between the readings of two clocks.
const shortestSuspension = 100 * time.Millisecond

// A suspensions notices when the host has been suspended. The scheduler dates its answers
// by Go's monotonic clock, which stops meanwhile, so it takes those from before for younger than they are.
type suspensions struct {
	mu sync.Mutex
	// noticed is when the last one was noticed, or the first look, and elapsed is the uptime just before that.
	noticed time.Time
	elapsed time.Duration
}

// awake returns a time for which the host has certainly been running without a break.
func (s *suspensions) awake(read func() uptime.Reading) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	elapsed, now := read().Elapsed, time.Now()
	if s.noticed.IsZero() || elapsed-s.elapsed > now.Sub(s.noticed)+shortestSuspension {
		s.noticed, s.elapsed = now, elapsed
	}
	return now.Sub(s.noticed)
}
