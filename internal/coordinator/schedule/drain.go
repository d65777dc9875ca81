package schedule

import (
	"math"
	"slices"
	"time"
)

// Costs leave out much: the branches' processors, parity, links that are slower than they say, and the urgent jobs
// that will pass. So the scheduler measures how fast each branch really works off ordinary reads while they queue for it.
// A job's drag is the seconds that its branches have lately needed for each second of cost.
//
// Only a queue is measured. A read with none behind it takes a round trip and a branch's time for one read, which tells
// nothing of how fast many would go. And a branch counts only against the questions that include it, since a rogue can take as long as it likes.
const (
	// A branch has a queue if it has yet to answer queuedReads.
	queuedReads = 4
	// A measurement is half believed once it covers halfBelieved seconds.
	halfBelieved = 4.0
)

// A drain is how fast one branch has been answering ordinary reads.
type drain struct {
	// open counts the reads that it has yet to answer. It last answered one at answered.
	open     int
	answered time.Time
	// With a queue it has taken so many seconds over rounds of so much cost.
	seconds, cost average
	// drag is as of the last reviseDrags.
	drag float64
}

// A service is the time that a branch took over one read: from when its reply could first have come, or from the reply before.
type service struct {
	branch  *branch
	seconds float64
}

// noteService notes that a member's part in a round is over. Time for which the coordinator stood still, or had no core, is not the branch's.
func (s *Scheduler) noteService(now time.Time, r *round, member int, answered bool) {
	b := r.job.members[member]
	d := &b.drain
	d.open--
	if !answered {
		return
	}
	now = now.Add(-s.coreWait)
	from := later(later(d.answered, s.resumed), r.calls[member].sent.Add(seconds(b.Link.RTT)))
	if d.open+1 >= queuedReads {
		// Only a wait allows longer than a budget, and then the branch has been away.
		r.services = append(r.services, service{b, min(max(0, now.Sub(from)), defaultBudget).Seconds()})
	}
	d.answered = later(d.answered, now)
}

// learnDrains holds the services of a round that has ended against its cost.
func (r *round) learnDrains(now time.Time, cost float64) {
	for _, done := range r.services {
		done.branch.drain.seconds.add(now, done.seconds)
		done.branch.drain.cost.add(now, cost)
	}
	r.services = nil
}

// reviseDrags works out each branch's drag. A drag is at least 1, and returns to that while nothing queues.
func (s *Scheduler) reviseDrags(now time.Time) {
	for _, b := range s.roster {
		d := &b.drain
		d.drag = 1
		if d.seconds.rate <= d.cost.rate || b.Absence != nil || b.Slowed {
			continue
		}
		measured := d.seconds.read(now) * loadHalfLife.Seconds() / math.Ln2
		d.drag += (d.seconds.rate/d.cost.rate - 1) * measured / (measured + halfBelieved)
	}
}

// dragOn returns the drag of a job on some branches. A few bad ones among many do not decide.
func dragOn(members []*branch) float64 {
	var drags []float64
	for _, b := range members {
		if b.drain.drag > 1 {
			drags = append(drags, b.drain.drag)
		}
	}
	spared := len(members) / stragglers
	if len(drags) <= spared {
		return 1
	}
	slices.Sort(drags)
	return drags[len(drags)-1-spared]
}
