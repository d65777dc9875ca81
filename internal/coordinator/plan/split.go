package plan

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// The thresholds sum to a fraction of τ, which is called α. A low α costs ceilings, and a high one costs names or survivors.
//
// A round waits for its slowest link, and so do the questions behind it. So every link gets
// the same time for its ceilings, at its spare rate, and takes the lowest threshold that this allows. The time is the
// shortest at which the thresholds are low enough. The longer it is, the higher α may be.
const (
	// α is lowAlpha if ceilings take no time, and nears highAlpha. At midSeconds it is half way.
	lowAlpha, highAlpha, midSeconds = 0.3, 0.5, 0.25
	// fleetCeilings bounds the ceilings of one query, at about 2 bytes each.
	fleetCeilings = 200e6
	// fleetRate is how many bytes of ceilings a second cost a coordinator little.
	fleetRate = 16e6
	// So many tenths of the links send fewer ceilings than they have time for.
	cappedTenths = 7
	// No branch is planned to send mostUneven times fewer ceilings than a mean one for its size, or so many times more for being late.
	mostUneven = 2.0
)

// A curve has the number of ceilings that each threshold would give one branch.
type curve struct {
	// count is by level, and never rises with it. No level below lowest may be chosen.
	count  [item.Levels]float32
	lowest item.Level
}

var spareCurves = sync.Pool{New: func() any { return new(curve) }}

// release gives up some curves, any of which may be nil.
func release(curves []*curve) {
	for _, c := range curves {
		if c != nil {
			spareCurves.Put(c)
		}
	}
}

// newCurve draws on a histogram, of which the selection is some part, on the
// report that the coordinator holds, or on both.
func newCurve(h *item.Histogram, part float64, held *report.Report) *curve {
	if held == nil && h != nil {
		return curveOf(h, part)
	}
	c, have, heldLevel := spareCurves.Get().(*curve), &item.Histogram{}, item.Level(item.Levels)
	most := math.Inf(1)
	if held != nil {
		have, heldLevel = held.Levels(), item.LevelOf(held.Threshold)
		if items, known := held.Items(); known {
			most = items
		}
	}
	var all, had float64
	for i := range item.Levels {
		level, count := item.Level(item.Levels-1-i), had
		if level < heldLevel && h != nil {
			count = max(all, had)
		} else if level < heldLevel && held != nil {
			// Nothing is known below a report's threshold. Suppose the least skew that is worth a plan.
			fall := float64(held.Threshold+1) / float64(level.Ceiling()+1)
			count = min((had+1)*fall*fall, most)
		}
		c.count[level] = float32(count)
		if count <= report.MaxCeilings/2 || level >= heldLevel || i == 0 {
			c.lowest = level
		}
		had += float64(have[level])
		if h != nil {
			all += part * float64(h[level])
		}
	}
	return c
}

// curveOf is newCurve for a histogram alone, which a first round needs for every branch.
func curveOf(h *item.Histogram, part float64) *curve {
	c, above := spareCurves.Get().(*curve), 0
	for level, n := range slices.Backward(h[:]) {
		c.count[level] = float32(part * float64(above))
		above += int(n)
	}
	c.lowest = 0
	c.lowest = c.leaving(report.MaxCeilings / 2)
	return c
}

// leaving returns the lowest threshold that gives at most so many ceilings.
func (c *curve) leaving(ceilings float64) item.Level {
	return max(c.lowest, item.Level(sort.Search(item.Levels-1, func(level int) bool { return float64(c.count[level]) <= ceilings })))
}

// A split is one threshold for each branch that has a curve.
type split struct {
	curves []*curve
	levels []item.Level
	// caps has the highest level at which each branch may give a ceiling for a whole cell.
	caps []item.Level
	// tau is what the thresholds are meant for.
	tau float64
	// thresholdSum is the sum of the thresholds, and ceilings what they leave at all branches together.
	thresholdSum uint64
	ceilings     float64
	// impossible means that no thresholds are low enough, unless they give more ceilings than there is room for.
	impossible bool
	// seconds is the time that each link gets.
	seconds float64
	lifting
}

// splitBeside returns thresholds for a proof of about tau. Their sum counts what is reserved for lifts, and is less than limit.
func (q *Query) splitBeside(reserved uint64, curves []*curve, tau float64, limit uint64) split {
	spare := q.spareRates()
	var rates []float64
	for b, c := range curves {
		if c != nil {
			rates = append(rates, spare[b])
		}
	}
	// All ceilings also reach the coordinator. So the faster links all count as the slowest of them, unless the fleet is small and there is memory.
	fastest := max(kth(rates, 1+len(rates)*cappedTenths/10), min(fleetRate/float64(len(rates)), q.replyRoom()))
	sizes := relativeSizes(curves, q.depth)
	within := func(seconds float64) (s split, low bool) {
		s = newSplit(curves, func(b int) item.Level {
			return curves[b].leaving(q.ceilingsIn(seconds * min(spare[b], fastest*sizes[b])))
		})
		s.seconds, s.thresholdSum = seconds, s.thresholdSum+reserved
		alpha := cmp.Or(q.Alpha, lowAlpha+(highAlpha-lowAlpha)*seconds/(seconds+midSeconds))
		return s, s.thresholdSum < limit && float64(s.thresholdSum) < alpha*tau
	}
	short, long := 1e-9, 1e9
	best, possible := within(long)
	for i := 0; possible && i < 12; i++ {
		seconds := math.Sqrt(short * long)
		if s, low := within(seconds); low {
			best, long = s, seconds
		} else {
			short = seconds
		}
	}
	best.tau, best.impossible = tau, !possible || best.ceilings > fleetCeilings
	q.setCaps(&best)
	return best
}

// relativeSizes returns how many ceilings each branch should send for one of a mean branch's, if its link allows. A large
// branch's ceiling takes more off the sum of the thresholds. Under Zipf's law the fewest are needed if each sends by about the root of its traffic.
// But none sends more than a mean one. A large branch has the most values too, and with many questions at once its link would be the last.
func relativeSizes(curves []*curve, k int) []float64 {
	sizes, sum, n := make([]float64, len(curves)), 0.0, 0.0
	for b, c := range curves {
		if c != nil {
			sizes[b] = math.Sqrt(float64(c.leaving(float64(k)).Ceiling() + 1))
			sum, n = sum+sizes[b], n+1
		}
	}
	for b, size := range sizes {
		sizes[b] = min(max(size*n/max(sum, 1), 1/mostUneven), 1)
	}
	return sizes
}

func newSplit(curves []*curve, level func(b int) item.Level) split {
	s := split{curves: curves, levels: make([]item.Level, len(curves))}
	for b, c := range curves {
		if c != nil {
			s.levels[b] = level(b)
			s.thresholdSum, s.ceilings = s.thresholdSum+s.levels[b].Ceiling(), s.ceilings+s.count(b)
		}
	}
	return s
}

// fleetSeconds returns about how long the coordinator takes over the ceilings, at two bytes each.
func (s split) fleetSeconds() float64 { return 2 * s.ceilings / fleetRate }

// count returns about how many ceilings branch b has.
func (s split) count(b int) float64 {
	if c := s.curves[b]; c != nil {
		return float64(c.count[s.levels[b]])
	}
	return 0
}

// newCeilingBytes estimates the ceilings that a split gives branch b, beyond those that it has sent.
func (q *Query) newCeilingBytes(s split, b int) float64 {
	var held float64
	if r := q.members[b].fresh(); r != nil {
		held = float64(r.Ceilings.Len())
	}
	return q.celledBytes(max(s.count(b)-held, held/16), s.levels[b], s.caps[b])
}

// A cell's ceiling takes a third of the bytes of a fingerprint's. But an item that many hold is in the same cell at
// all of them, and must not make that whole cell survive. So the caps together add less to the thresholds than is near the cut.
const (
	capFraction = nearFraction - 0.05
	// Ceilings that take less than cellSeconds stay whole.
	cellSeconds = 0.01
	// One high cell can make an item survive, which costs a round. So a cap adds all of the slack only if the ceilings take slackSeconds.
	slackSeconds = 3
	// Few ceilings are over mostCellLevels above their threshold.
	mostCellLevels = 10
)

// setCaps shares capFraction of the slack among the branches. The slower a link, the more levels it gets.
func (q *Query) setCaps(s *split) {
	parts, sum := make([]float64, len(s.curves)), 0.0
	for b := range parts {
		if up := max(q.members[b].Link.Up, 1); s.count(b) > q.ceilingsIn(cellSeconds*up) {
			parts[b] = float64(s.levels[b].Ceiling()+1) / up
			sum += parts[b]
		}
	}
	s.caps = make([]item.Level, len(parts))
	if sum == 0 {
		return
	}
	slack := max(0, s.tau-float64(s.thresholdSum))
	// A cap is a whole level, and low levels are far apart. So the slowest links round theirs up, for as long as there is room.
	room := capFraction * slack
	for _, b := range slices.Backward(q.byRate()) {
		threshold := float64(s.levels[b].Ceiling())
		wanted, most := capFraction*slack*parts[b]/sum, min(room, slack*s.count(b)/q.ceilingsIn(slackSeconds*q.members[b].Link.Up))
		added := func(level item.Level) float64 { return float64(level.Ceiling()) - threshold }
		for next := s.levels[b] + 1; next < min(s.levels[b]+mostCellLevels, item.Levels) && added(next-1) < wanted && added(next) <= most; next++ {
			s.caps[b] = next
		}
		room -= max(0, added(s.caps[b]))
	}
}

// celledBytes estimates n ceilings, if those up to some level are for cells. Every three levels about halve the rest.
func (q *Query) celledBytes(n float64, threshold, highest item.Level) float64 {
	whole := n * math.Exp2(-float64(max(highest, threshold)-threshold)/3)
	return min(ceilingBytes(n, q.bits()), ceilingBytes(whole, q.bits())+(n-whole)*report.CellCeilingBytes)
}
