package schedule

import (
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// A first-time question for many items would send thousands of names down every link, and their values
// up. But the wide ones mostly name the same items. So upkeep keeps one view of the top lenderK of all
// keys, whose reports they take as bases: they send only which of its names they want, and get increments.
// It is made anew when it has had a view's life, and gives way to questions like any other.
const (
	lenderK = 1000
	// It is worth as much as a view that has had lenderAsks questions.
	lenderAsks = 4
	// It is made only if it looks like taking at most lenderSeconds of a slow link, and one part in lenderPart of the memory.
	lenderSeconds, lenderPart = 4, 12
)

// keepLender has upkeep make a counter's lender, if the standing view shows that to be cheap.
func (s *Scheduler) keepLender(now time.Time, counter int) {
	key := viewKey{Keys: item.Selection{Counter: counter}, Tier: tierOf(lenderK)}
	if v := s.all[key]; v != nil && v.lends || !s.affordsLender(counter) {
		return
	}
	v := s.view(key)
	v.lends, v.k, v.asked = true, max(v.k, lenderK), now
}

func (s *Scheduler) affordsLender(counter int) bool {
	const times = lenderK / standingK
	v, c := s.standingView(counter), s.counters[counter].catalogue
	// With few keys, every question is cheap.
	if !v.hasReports() || v.hard || c == nil || c.Len() < 4*lenderK || times*v.bytes > s.memory()/lenderPart {
		return false
	}
	var seconds []float64
	for _, b := range s.roster {
		if v.report(b.number) != nil {
			seconds = append(seconds, float64(times*v.reports[b.number].bytes)/max(b.Link.Up, 1))
		}
	}
	return slowest(seconds) <= lenderSeconds
}
