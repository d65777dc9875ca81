package plan

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
)

// alphas are tried for each plan. A low α costs ceilings; a high one costs names, or another round.
var alphas = []float64{0.3, 0.45, 0.6}

const (
	// lowestAlpha is tried as well if over manyHidden items that are not candidates would survive the others.
	lowestAlpha, manyHidden = 0.1, 1000
	// overshoot is about how far above its item a ceiling is.
	overshoot = 1.15
	// The odds that an item survives fall as this power of its estimated total.
	steepness = 8
	// A candidate is not worth a thought at a risk below negligible.
	negligible = 1e-4
	// A stranger matches a short name at some branch once in 2^guessBits first rounds, which costs a second.
	guessBits = 9
)

// maxNames bounds the items that are named for the top k.
func maxNames(k int) int { return min(4*k+6000, report.MaxNames/2) }

// nameBytes returns how long so many names must be among the fleet's items. After the first round they are whole
// ids. A match with a stranger could then not be mended, and a rogue can cause one by claiming an id that is almost another's.
func (r *rounds) nameBytes(names int, items float64) int {
	if r.count > 0 {
		return item.IDBytes
	}
	return r.shortNameBytes(names, items)
}

func (r *rounds) shortNameBytes(names int, items float64) int {
	if r.NameBytes != 0 {
		return r.NameBytes
	}
	bits := math.Log2(float64(names+1)*(items+1)) + guessBits
	return min(item.IDBytes, max(4, int(math.Ceil(bits/8))))
}

// A choice is names and thresholds for a round of reports.
type choice struct {
	split
	// names has the best candidate first.
	names     []candidate
	nameBytes int
	// tau is what the k-th largest total is likely to be, and alpha the thresholds' allowance as a share of it.
	tau, alpha float64
	// aim is the α that was tried. Alpha is lower if no more could be proven.
	aim float64
	// wait estimates the seconds to the answer, and opening those that survivors which are not candidates add.
	wait, opening float64
	// fewest is how many ceilings the highest α would take.
	fewest float64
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
	// likeliest is the best estimate of τ.
	likeliest float64
}

func (c chooser) choose() choice {
	likely := max(float64(c.proven), kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.low }))
	// Thresholds are safer for a τ that is too low, but names are better chosen for the likeliest.
	c.likeliest = max(likely, math.Sqrt(likely*kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.high })))
	tries := alphas
	if c.Alpha != 0 {
		tries = []float64{c.Alpha}
	} else if hidden, _ := c.hidden(likely * (1 - alphas[0])); hidden > manyHidden {
		tries = append([]float64{lowestAlpha}, tries...)
	}
	choices := make([]choice, len(tries))
	var wg sync.WaitGroup
	for i, alpha := range tries {
		wg.Go(func() {
			allowance := uint64(min(max(alpha*likely, 1), 1<<63)) - 1
			if c.proven != 0 {
				allowance = min(allowance, c.proven-1)
			}
			ch := choice{tau: likely, alpha: float64(allowance) / likely, aim: alpha}
			_, ch.opening = c.hidden(likely - float64(allowance))
			closing := c.name(&ch, c.nameBytes(2*c.depth, c.items))
			ch.nameBytes = c.nameBytes(len(ch.names), c.items)
			s := splitter{curves: c.curves}
			for _, name := range ch.names {
				down, up := name.bytes(ch.nameBytes)
				s.down, s.up = s.down+down, s.up+up
			}
			ch.split = s.split(allowance)
			if ch.wait = ch.seconds + closing; c.Port > 0 {
				ch.wait += ch.bytes / c.Port
			}
			choices[i] = ch
		})
	}
	wg.Wait()
	best := slices.MinFunc(choices, func(a, b choice) int { return cmp.Compare(a.wait+a.opening, b.wait+b.opening) })
	best.fewest = choices[len(choices)-1].ceilings
	return best
}

// hidden returns how many items survive some slack by their value at one branch and are
// not among the candidates, and the seconds to open them. The curves count them.
func (c chooser) hidden(slack float64) (n, seconds float64) {
	level := item.LevelOf(uint64(min(max(slack, 0)/overshoot, item.MaxValue)))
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
	if n = all - float64(known); n <= 0 {
		return 0, 0
	}
	return n, c.slowest(func(l Link, b int) float64 {
		return l.Seconds(ceilingBytes(n, c.bits()), report.EntryBytes*count(b)*n/all) - l.RTT
	})
}

// bytes estimates what it costs to name a candidate, each way.
func (c candidate) bytes(nameBytes int) (down, up float64) {
	if c.lent {
		return 0, incrementBytes
	}
	return float64(nameBytes), valueBytes * max(c.spread, 0.1)
}

// risk estimates the chance that a candidate survives unless it is named.
func (c candidate) risk(tau, alpha float64) float64 {
	// Each branch at which an item is small adds its threshold to the item's bound. Slow
	// links have high thresholds, so about half of the sum counts even for an item that all hold.
	surviving := tau * (1 - alpha*(1-c.spread/2)) / overshoot
	return 1 / (1 + math.Pow(surviving/max(c.high, 1), steepness))
}

// name fills in a choice's names: the best candidates, and then the riskiest, for as long as that
// shortens the expected wait. It returns the seconds that the others are expected to add to it.
//
// While a few survivors are expected anyway, a name saves only the bytes of one. Once none is,
// it can save a round trip. So a small question names all that has a slight chance, and a large one does not.
func (c chooser) name(ch *choice, nameBytes int) (closing float64) {
	down := c.slowest(func(l Link, _ int) float64 { return 1 / max(l.Down, 1) })
	up := c.slowest(func(l Link, _ int) float64 { return 1 / max(l.Up, 1) })
	type option struct {
		at                    int
		risk, spread, seconds float64
	}
	var options []option
	var survivors, entries float64
	named, count, tied := make([]bool, len(c.candidates)), 0, 0
	for i, candidate := range c.candidates {
		named[i] = i < c.depth+c.depth/8+8 || c.proven != 0 && (candidate.lower > c.proven || candidate.lower == c.proven && tied < c.depth)
		if candidate.lower == c.proven {
			tied++
		}
		if named[i] {
			count++
		} else if risk := candidate.risk(c.likeliest, ch.alpha*ch.tau/c.likeliest); risk > negligible {
			sent, received := candidate.bytes(nameBytes)
			options = append(options, option{i, risk, candidate.spread, sent*down + received*up})
			survivors, entries = survivors+risk, entries+risk*candidate.spread
		}
	}
	slices.SortStableFunc(options, func(a, b option) int { return cmp.Compare(b.risk*a.seconds, a.risk*b.seconds) })

	farthest := c.slowest(roundTrip)
	opening := func() float64 {
		return -farthest*math.Expm1(-survivors) + survivors*ceilingBytes(1, c.bits()-8)*down + entries*report.EntryBytes*up
	}
	closing = opening()
	taken, least, naming := 0, closing, 0.0
	for n, o := range options[:min(len(options), max(0, maxNames(c.depth)-count))] {
		survivors, entries = survivors-o.risk, entries-o.risk*o.spread
		naming += o.seconds
		if left := opening(); naming+left < least {
			taken, least, closing = n+1, naming+left, left
		}
	}
	for _, o := range options[:taken] {
		named[o.at] = true
	}
	for i, candidate := range c.candidates {
		if named[i] {
			ch.names = append(ch.names, candidate)
		}
	}
	return closing
}

func (ch choice) ids() []item.ID {
	ids := make([]item.ID, len(ch.names))
	for i := range ids {
		ids[i] = ch.names[i].id
	}
	return ids
}
