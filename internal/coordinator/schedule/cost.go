package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
)

// A cost is the seconds that some work takes of each resource. A job's cost is
// reserved when it is admitted, by what such jobs have lately taken. It is revised as each
// round is planned, and returned as each ends. Costs order work and refuse questions. They never end a wait for a branch.
type cost struct {
	// links is the time on the slowest of its links, at Treetop's share. breadth is the part of the fleet that it reads, from 0 to 1.
	links, breadth float64
	// port is the time on the coordinator's port, and cores that on the cores which plan ordinary jobs.
	port, cores float64
}

// seconds returns the time that the work takes of the resource that is scarcest for it.
func (c cost) seconds() float64 { return max(c.links, c.port, c.cores) }

// common returns the time by which it holds up work on other branches.
func (c cost) common() float64 { return max(c.links*c.breadth, c.port, c.cores) }

func (c cost) plus(d cost) cost {
	return cost{c.links + d.links, c.breadth, c.port + d.port, c.cores + d.cores}
}

func (c cost) times(n float64) cost { return cost{n * c.links, c.breadth, n * c.port, n * c.cores} }

func (c cost) minus(d cost) cost {
	return cost{max(0, c.links-d.links), c.breadth, max(0, c.port-d.port), max(0, c.cores-d.cores)}
}

func (c cost) atLeast(d cost) cost {
	return cost{max(c.links, d.links), c.breadth, max(c.port, d.port), max(c.cores, d.cores)}
}

// linkSeconds returns the time for which an exchange takes up the busier way of a link's share.
// It leaves out copies and parity, which a link does not send while it has a queue.
func linkSeconds(l plan.Link, down, up float64) float64 {
	return max((down+headerBytes)/max(l.Down, 1), (up+headerBytes)/max(l.Up, 1)) / max(l.Share, 0.01)
}

// slowest returns the 98th percentile of some links' figures, so that a few bad links do not decide. It overwrites them.
func slowest(figures []float64) float64 {
	if len(figures) == 0 {
		return 0
	}
	highest := figures[:1+len(figures)/stragglers]
	slices.Sort(highest)
	for _, figure := range figures[len(highest):] {
		if cmp.Less(highest[0], figure) {
			at, _ := slices.BinarySearch(highest, figure)
			highest[copy(highest, highest[1:at])] = figure
		}
	}
	return highest[0]
}

// A kind has the questions that are expected to cost alike.
type kind struct {
	familiar bool
	tier     int
}

// A price is the usual cost of a kind of question. It has bytes on a slow link for
// each row, seconds of the port for each branch, and seconds of the cores for the whole fleet.
type price struct {
	bytes, port, cores float64
	// seen counts the jobs that it is learned from, each by the part of the fleet that it read.
	seen float64
}

const (
	// A question costs as much as if it had baseRows more than its k.
	baseRows = 50
	// A price is the mean of about the last priceJobs on the whole fleet. The first guess counts as guessJobs.
	priceJobs, guessJobs = 8, 2
	// firstTimeBytes is the first guess for a row of a first-time question, or cataloguedBytes once there is a catalogue.
	firstTimeBytes, cataloguedBytes = 25, 10
	// A large branch needs about simpleRead seconds for the simplest first-time question, and up to
	// three times usualRead for the dearest. That is as much as admission's budget has to spare.
	simpleRead, usualRead = 0.1, 0.3
)

// price returns what has been learned of a kind, or else a first guess.
func (s *Scheduler) price(k kind) price {
	first := price{bytes: firstTimeBytes, port: s.Port.seconds(packetBytes, packetBytes)}
	if k.familiar {
		first = price{bytes: 4, port: s.Port.seconds(0, 0)}
	} else if s.counters[0].catalogue != nil {
		first.bytes = cataloguedBytes
	}
	return cmp.Or(s.prices[k], first)
}

// reserve sets the cost of a job that has not been planned.
func (s *Scheduler) reserve(j *job) {
	j.slowest = slices.MaxFunc(j.members, func(a, b *branch) int { return cmp.Compare(a.byteSeconds, b.byteSeconds) })
	j.byteSeconds = min(j.slowest.byteSeconds, s.byteSeconds)
	p := s.price(kind{j.familiar, tierOf(j.k)})
	if !j.familiar {
		p.bytes = max(p.bytes, s.leastBytes(j.questions[0]))
	}
	n := float64(len(j.members))
	j.rows = s.rowsOf(j)
	// Only its plan can tell whether it is too large for its budget. So it reserves at most half, and can be admitted beside others.
	links := min(p.bytes*j.rows*j.byteSeconds, j.budget.Seconds()/2)
	breadth := n / float64(len(s.roster))
	j.reserved = cost{links, breadth, p.port * n, p.cores * breadth}.atLeast(j.searching(simpleRead))
	j.cost = j.reserved.atLeast(j.searching(usualRead))
}

// rowsOf returns how many rows a job is priced for. A large k costs no more than a small one under a prefix with few keys.
func (s *Scheduler) rowsOf(j *job) float64 {
	k := j.k
	if c := s.counterOf(j.selection).catalogue; c != nil && j.selection.Prefix != "" && j.questions[0].learns() {
		from, to := c.Under(j.selection.Prefix)
		k = min(k, max(tiers[0], int(to-from)))
	}
	return float64(k + baseRows)
}

// searching returns a cost of so many seconds if the job is a first-time question. However few its bytes, each branch must
// search its counters for it, and nothing tells beforehand how long that takes. Until the job starts it counts
// as usualRead, which bounds what a burst can queue. From then on it counts as simpleRead, which bounds what is under way.
func (j *job) searching(seconds float64) cost {
	if j.familiar || j.isUpkeep() {
		return cost{}
	}
	return cost{links: seconds}
}

// learnPrice moves the price of a job's kind towards what the job has cost. A job on few branches moves it less.
func (s *Scheduler) learnPrice(j *job) {
	if j.priority > Ordinary || j.k == 0 || j.byteSeconds == 0 {
		return
	}
	k := kind{j.familiar, tierOf(j.k)}
	n := float64(len(j.members))
	p := s.price(k)
	p.seen += j.spent.breadth
	gain := j.spent.breadth / min(guessJobs+p.seen, priceJobs)
	// In a job on few branches the one slowest link decides what was spent, and its branch could claim any rate.
	if len(j.members) >= min(stragglers, len(s.roster)) {
		p.bytes += gain * (j.spent.links/j.byteSeconds/j.rows - p.bytes)
	}
	p.port += gain * (j.spent.port/n - p.port)
	// There is no first guess at a machine's speed, so the first job sets the price.
	p.cores = cmp.Or(p.cores, j.spent.cores)
	p.cores += gain * (j.spent.cores - p.cores)
	s.setPrice(k, p)
}

// learnFromWarming notes what upkeep has paid to warm a counter's view of all keys.
// So prices fit the fleet's traffic before the first question comes, which may be with many others.
func (s *Scheduler) learnFromWarming(j *job) {
	if j.view.standing && s.byteSeconds > 0 {
		s.counters[j.selection.Counter].warmingBytes = j.spent.links / s.byteSeconds / float64(j.k+baseRows)
	}
}

// leastBytes returns the least that a row of a first-time question is priced at. Such questions differ widely,
// so a run of cheap ones must not let in a burst of dear ones. The usual one costs half as much as the view of
// all keys did, and one that may not use the catalogue twice as much.
func (s *Scheduler) leastBytes(q *Question) float64 {
	warming := 0.0
	for _, c := range s.counters {
		warming = max(warming, c.warmingBytes)
	}
	if q.learns() {
		return warming / 2
	}
	return max(firstTimeBytes, 2*warming)
}

// setPrice also revises the costs of the jobs that are waiting.
func (s *Scheduler) setPrice(k kind, p price) {
	s.prices[k] = p
	for _, j := range s.jobs {
		if !j.started && k == (kind{j.familiar, tierOf(j.k)}) {
			s.reserve(j)
		}
	}
}

// spend charges a job and its asker for work that has been done, and returns that much of what was reserved.
func (s *Scheduler) spend(now time.Time, j *job, used cost) {
	before := j.spent.seconds()
	j.spent = j.spent.plus(used)
	j.cost, s.reordered = j.reserved.minus(j.spent).atLeast(j.searching(simpleRead)), true
	if j.priority <= Ordinary {
		j.asker.load[j.priority].add(now, j.spent.seconds()-before)
	}
}
