package schedule

import (
	"math"
	"slices"
	"time"
)

// Nearly all of a question's processor time goes on its replies, which are read in the order in which they come. If more
// are on their way than the cores can read in a round trip, they only queue. Every round then takes as long as
// that queue, and a question with two rounds and their plans pays for it four times.
//
// So jobs wait here, once, while too many reads are open for cores that have lately been full. They go on in order of arrival, since all
// cost the cores about alike, and any other order would put the whole delay on a few. The port's rate follows the cores, and so measures both.
const (
	// The open reads may take mostOpen seconds of the port, if each had a call of its own.
	// That halves once replies wait halvingWait for a core, and falls to a third at most.
	mostOpen, halvingWait = 0.6, 500 * time.Millisecond
	// The cores count as full if replies have lately waited fullWait. With half that wait twice as many reads may be
	// open, and with none any number. The limit itself shortens the waits, so a past one counts for half after each waitHalfLife.
	fullWait, waitHalfLife = 100 * time.Millisecond, 5 * time.Second
	// A first-time or large question goes headStart earlier, which its second round or its length takes. One that is both goes longHeadStart earlier.
	headStart, longHeadStart = 700 * time.Millisecond, 2 * time.Second
)

// A peakWait is the longest that work has lately waited for a core.
type peakWait struct {
	wait time.Duration
	at   time.Time
}

// note takes the present wait. The first counts as a long one, since a coordinator that takes over gets all its predecessor's questions at once.
func (p *peakWait) note(now time.Time, wait time.Duration) {
	if p.at.IsZero() {
		p.wait, p.at = halvingWait, now
	}
	faded := time.Duration(float64(p.wait) * math.Exp2(-float64(now.Sub(p.at).Abs())/float64(waitHalfLife)))
	p.wait, p.at = max(faded, min(wait, halvingWait)), now
}

// fullness is 0 for cores that nothing has lately waited for, and 1 for full ones.
func (p *peakWait) fullness() float64 { return min(float64(p.wait)/float64(fullWait), 1) }

// openReads returns how many replies a job that has started is about to bring. Those of a long transfer come too slowly to count.
// Nor do those of an overdue round that hears nothing, for longer than a wait for a core explains.
func (j *job) openReads(now time.Time, coreWait time.Duration) int {
	r := j.round
	switch {
	case j.priority > Ordinary || j.isUpkeep() || j.planned != nil:
		return 0
	case r == nil:
		return len(j.members)
	case r.paged || j.isLong() || len(r.unsent) == 0 && now.Sub(later(r.due, r.heard)) > coreWait+leastGrace:
		return 0
	}
	return r.open
}

// coresTurn gives the order in which jobs get the cores: that in which their questions came to any coordinator. A request of many parts lets smaller ones pass.
func (s *Scheduler) coresTurn(j *job) time.Time {
	turn := j.arrived.Add(seconds(costWeight*s.wave((j.pins()-1)*len(j.members))) - j.questions[0].Waited)
	switch large := j.k > tiers[0]; {
	case large && !j.familiar:
		return turn.Add(-longHeadStart)
	case large || !j.familiar:
		return turn.Add(-headStart)
	}
	return turn
}

// sortForCores puts jobs in that order, but an asker with many waits mostly for its own.
func (s *Scheduler) sortForCores(jobs []*job) {
	slices.SortStableFunc(jobs, func(a, b *job) int { return s.coresTurn(a).Compare(s.coresTurn(b)) })
	turns, reads := map[*job]time.Time{}, map[*asker]int{}
	for _, j := range jobs {
		turns[j] = s.coresTurn(j).Add(seconds(costWeight * s.wave(reads[j.asker])))
		reads[j.asker] += len(j.members)
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return turns[a].Compare(turns[b]) })
}

// shareOutCores decides which of the jobs that have not started must wait for the cores.
func (s *Scheduler) shareOutCores(now time.Time) {
	open := 0
	var waiting []*job
	for _, j := range s.jobs {
		j.awaitsCores = false
		if j.started {
			open += j.openReads(now, s.coreWait)
		} else if !j.isHeld() && !j.follows() {
			waiting = append(waiting, j)
		}
	}
	s.sortForCores(waiting)
	if len(waiting) > 0 {
		s.peakWait.note(now, 0)
	}
	room := mostOpen / (1 + min(float64(s.coreWait)/float64(halvingWait), 2))
	for _, j := range waiting {
		j.awaitsCores = s.peakWait.fullness()*s.wave(open) >= room && j.cost.breadth > narrow
		if !j.awaitsLinks && !now.Before(j.notBefore) {
			open += len(j.members)
		}
	}
}

// lacksCores reports whether a question waits to start because the cores are full. All upkeep then waits too.
func (s *Scheduler) lacksCores(now time.Time) bool {
	return s.isPressed(now) && slices.ContainsFunc(s.jobs, func(j *job) bool { return j.awaitsCores })
}
