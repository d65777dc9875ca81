package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/plan"
)

// A cost is the seconds that some work takes of each resource. A job's cost is
// reserved when it is admitted, by what such jobs have lately taken. It is revised as each
// round is planned, and returned as each ends. Costs order work and refuse questions. They never end a wait for a branch.
type cost struct {
	// links is for the slowest of its links, at the share of them that can be kept up. They are the part breadth of the fleet.
	links, breadth float64
	port           float64
}

// seconds returns the time that the work takes of the resource that is scarcest for it.
func (c cost) seconds() float64 { return max(c.links, c.port) }

// common returns the time by which it holds up work on other branches.
func (c cost) common() float64 { return max(c.links*c.breadth, c.port) }

func (c cost) plus(d cost) cost {
	return cost{c.links + d.links, c.breadth, c.port + d.port}
}

func (c cost) minus(d cost) cost {
	return cost{max(0, c.links-d.links), c.breadth, max(0, c.port-d.port)}
}

func (c cost) atLeast(d cost) cost {
	return cost{max(c.links, d.links), c.breadth, max(c.port, d.port)}
}

// wireBytes estimates a message with its headers, and its copies or parity.
func wireBytes(message float64) float64 { return message + min(message, packetBytes/2) + headerBytes }

// linkSeconds returns the time for which an exchange takes up the busier way of a link's share.
func linkSeconds(l plan.Link, down, up float64) float64 {
	return max(wireBytes(down)/max(l.Down, 1), wireBytes(up)/max(l.Up, 1)) / max(l.Share, 0.01)
}

// slowest returns the largest of some links' figures, but for the stragglers'. It sorts them.
func slowest(figures []float64) float64 {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[len(figures)-1-len(figures)/stragglers]
}

// A kind has the questions that are expected to cost alike.
type kind struct {
	familiar bool
	tier     int
}

// A price is the usual cost of a kind of question. It has bytes on a slow link for
// each row, and seconds of the port for each branch.
type price struct{ bytes, port float64 }

const (
	// A question costs as much as if it had baseRows more than its k.
	baseRows = 50
	// Each job on the whole fleet moves the price of its kind by priceGain of the difference.
	priceGain = 0.125
)

// price returns what has been learned of a kind, or else a first guess.
func (s *Scheduler) price(k kind) price {
	first := price{bytes: 25, port: s.Port.seconds(packetBytes, packetBytes)}
	if k.familiar {
		first = price{bytes: 4, port: s.Port.seconds(0, 0)}
	}
	return cmp.Or(s.prices[k], first)
}

// reserve sets the cost of a job that has not been planned.
func (s *Scheduler) reserve(j *job) {
	j.slowest = slices.MaxFunc(j.members, func(a, b *branch) int { return cmp.Compare(a.byteSeconds, b.byteSeconds) })
	j.byteSeconds = min(j.slowest.byteSeconds, s.byteSeconds)
	p, n := s.price(kind{j.familiar, tierOf(j.k)}), float64(len(j.members))
	j.reserved = cost{p.bytes * float64(j.k+baseRows) * j.byteSeconds, n / float64(len(s.roster)), p.port * n}
	j.cost = j.reserved
}

// learnPrice follows a question's job that has ended. A job on few branches says little about the cost for each.
func (s *Scheduler) learnPrice(j *job) {
	if j.class > Ordinary || j.k == 0 || j.byteSeconds == 0 {
		return
	}
	k, n, gain := kind{j.familiar, tierOf(j.k)}, float64(len(j.members)), priceGain*j.spent.breadth
	p := s.price(k)
	p.bytes += gain * (j.spent.links/j.byteSeconds/float64(j.k+baseRows) - p.bytes)
	p.port += gain * (j.spent.port/n - p.port)
	s.prices[k] = p
}

// spend charges a job and its asker for work that has been done, and returns that much of what was reserved.
func (s *Scheduler) spend(now time.Time, j *job, used cost) {
	before := j.spent.seconds()
	j.spent = j.spent.plus(used)
	j.cost, s.reordered = j.reserved.minus(j.spent), true
	if j.class <= Ordinary {
		j.asker.load[j.class].add(now, j.spent.seconds()-before)
	}
}
