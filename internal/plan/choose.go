package plan

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// α is the sum of the thresholds as a share of τ. A low α costs ceilings; a high one costs names, or another round.
var alphas = []float64{0.1, 0.3, 0.45, 0.6}

const (
	// A candidate is likely to survive if its estimate is likelyReach of what that takes, and from possibleReach it might.
	likelyReach, possibleReach = 0.9, 0.6
	// To save a round, a query sends up to roundBytes of names that are likely to be needed, and precautionBytes of others.
	roundBytes, precautionBytes = 8000, 2000
	// spareNames leaves room for a crowd that ties near the cut.
	spareNames = 6000
	// A stranger matches a short name at some branch once in 2^guessBits first rounds, which costs a second.
	guessBits = 9
)

// maxNames bounds the items that are named for the top k.
func maxNames(k int) int { return min(4*k+spareNames, report.MaxNames/2) }

// nameBytes returns how long so many names must be among the fleet's items. After the first round they are whole
// ids. A match with a stranger could then not be mended, and a rogue can cause one by claiming an id that is almost another's.
func (r *rounds) nameBytes(names int, items float64) int {
	if r.count > 0 {
		return item.IDBytes
	}
	bits := math.Log2(float64(names+1)*(items+1)) + guessBits
	return cmp.Or(r.NameBytes, min(item.IDBytes, max(4, int(math.Ceil(bits/8)))))
}

// A choice is names and thresholds for a round of reports.
type choice struct {
	split
	// names has the best candidate first.
	names []candidate
	// tau is what the k-th largest total is likely to be, and alpha the thresholds' allowance as a share of it.
	tau, alpha float64
	// aim is the α that was tried. Alpha is lower if no more could be proven.
	aim float64
	// proven is the chooser's.
	proven uint64
	// wait estimates the seconds to the answer.
	wait float64
}

// A chooser picks the α, and with it the names, with which the answer comes soonest.
type chooser struct {
	*Query
	curves     []*curve
	candidates []candidate
	// items is about how many the branches have together.
	items float64
	// proven, if not 0, is the k-th largest lower bound among the candidates.
	// Those k are then named and the thresholds sum to less, whatever the estimates say.
	proven uint64
}

// chooseToProve returns a choice after which step 3 is sure to end the query.
func (c chooser) chooseToProve() choice {
	c.proven = kthOf(c.candidates, c.depth, candidate.proven)
	return c.choose()
}

func (c chooser) choose() choice {
	tries := alphas
	if off("alphas30") {
		tries = []float64{0.3}
	}
	if off("alphas45") {
		tries = []float64{0.45}
	}
	if c.Alpha != 0 {
		tries = []float64{c.Alpha}
	}
	choices := make([]choice, len(tries))
	var wg sync.WaitGroup
	for i, alpha := range tries {
		wg.Go(func() { choices[i] = c.try(alpha) })
	}
	wg.Wait()
	return slices.MinFunc(choices, func(a, b choice) int { return cmp.Compare(a.wait, b.wait) })
}

// try works out the choice for one α.
func (c chooser) try(alpha float64) choice {
	// Thresholds are safer for a τ that is too low, but names are better chosen for the likeliest.
	low := max(float64(c.proven), kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.low }))
	likeliest := max(low, math.Sqrt(low*kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.high })))
	allowance := uint64(min(max(alpha*low, 1), 1<<63)) - 1
	if c.proven != 0 {
		allowance = min(allowance, c.proven-1)
	}
	names, left := c.name(likeliest, float64(allowance))
	ch := choice{names: names, tau: low, alpha: float64(allowance) / low, aim: alpha, proven: c.proven}
	var down, up float64
	width := c.nameBytes(len(ch.names), c.items)
	for _, name := range ch.names {
		if name.lent {
			up += incrementBytes
		} else {
			down, up = down+float64(width), up+valueBytes*max(name.spread, 0.1)
		}
	}
	ch.split = splitAllowance(c.curves, allowance, down, up)
	ch.wait = ch.seconds + c.closingSeconds(low-float64(allowance), left)
	if c.Port > 0 && !off("port") {
		ch.wait += ch.bytes / c.Port
	}
	return ch
}

// name returns the candidates to name, the best first, and how many others are likely to survive.
//
// A name goes down every link, while a survivor costs an entry only at the branches that hold its item. So an item
// that many hold is cheaper named. Any other is named only to save a round, which is worth only so many bytes.
func (c chooser) name(tau, allowance float64) (names []candidate, left int) {
	width := c.nameBytes(2*c.depth, c.items)
	named, tied := make([]bool, len(c.candidates)), 0
	var likely, possible []int
	for i, candidate := range c.candidates {
		needed := c.proven != 0 && (candidate.lower > c.proven || candidate.lower == c.proven && tied < c.depth)
		if candidate.lower == c.proven {
			tied++
		}
		// Each branch at which an item is small adds its threshold to the item's bound. Slow
		// links have high thresholds, so about half of their sum counts even for an item that all hold.
		reach := candidate.high * usualLooseness / max(1, tau-allowance*(1-candidate.spread/2))
		switch {
		case needed || i < c.depth+c.depth/8+8:
			named[i] = true
		case i >= maxNames(c.depth) || reach < possibleReach:
		case candidate.lent || reach >= likelyReach && candidate.spread*report.EntryBytes > float64(width):
			named[i] = true
		case reach >= likelyReach:
			likely = append(likely, i)
		default:
			possible = append(possible, i)
		}
	}
	if off("precaution") {
		possible = nil
	}
	if len(likely)*width > roundBytes && !off("roundbytes") {
		likely, possible, left = nil, nil, len(likely)
	}
	for _, i := range append(likely, possible[:min(len(possible), precautionBytes/width)]...) {
		named[i] = true
	}
	for i, candidate := range c.candidates {
		if named[i] {
			names = append(names, candidate)
		}
	}
	return names, left
}

// closingSeconds estimates step 3, for so many candidates that are left to survive some slack. It adds
// the items that survive by their value at one branch and are not among the candidates. The curves count those.
func (c chooser) closingSeconds(slack float64, left int) float64 {
	level := item.LevelOf(uint64(min(max(slack, 0)/usualLooseness, item.MaxValue)))
	count := func(b int) float64 {
		if c.curves[b] == nil {
			return 0
		}
		return float64(c.curves[b].count[level])
	}
	var all float64
	for b := range c.curves {
		all += count(b)
	}
	known := sort.Search(len(c.candidates), func(i int) bool { return c.candidates[i].high <= float64(level.Ceiling()) })
	survivors := max(0, all-float64(known)) + float64(left)
	if survivors == 0 || off("closingcost") {
		return 0
	}
	return c.slowest(func(l Link, b int) float64 {
		return l.Seconds(ceilingBytes(survivors, c.bits()), (report.EntryBytes+keyBytes)*count(b)*min(1, survivors/max(all, 1)))
	})
}

// guess returns a choice as a guess that has been offered that version of the newcomers.
func (c chooser) guess(ch choice, newcomers uint64) *Guess {
	g := c.newGuess(proof.NewNames(idsOf(ch.names)), newcomers)
	g.Tau, g.items, g.alpha = uint64(ch.tau), c.items, ch.aim
	g.setThresholds(c.members, c.curves, ch.split)
	return g
}

func idsOf(candidates []candidate) []item.ID {
	ids := make([]item.ID, len(candidates))
	for i, c := range candidates {
		ids[i] = c.id
	}
	return ids
}
