package plan

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
)

// alphas are tried for each plan. A low α costs ceilings; a high one costs names, or another round.
var alphas = []float64{0.3, 0.45, 0.6}

const (
	// overshoot is how far above its item a fresh ceiling can be.
	overshoot = 1.25
	// A stranger matches a short name at some branch once in 2^guessBits first
	// rounds, which costs a second, and once in 2^safeBits second rounds, which
	// costs the answer that branch.
	guessBits, safeBits = 9, 24
)

// maxNames bounds the items that are named for the top k.
func maxNames(k int) int { return min(4*k+6000, report.MaxNames/2) }

// nameBytes returns how long so many names must be among the fleet's items.
func (r *rounds) nameBytes(names int, items float64, safety int) int {
	bits := math.Log2(float64(names+1)*(items+1)) + float64(safety)
	if safety == guessBits && r.NameBytes != 0 {
		return r.NameBytes
	}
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
	// wait estimates the seconds to the answer.
	wait float64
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
}

func (c chooser) choose() choice {
	likely := max(float64(c.proven), kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.low }))
	tries, safety := alphas, guessBits
	if c.Alpha != 0 {
		tries = []float64{c.Alpha}
	}
	if c.proven != 0 {
		safety = safeBits
	}
	choices := make([]choice, len(tries))
	var wg sync.WaitGroup
	for i, alpha := range tries {
		wg.Go(func() {
			allowance := uint64(min(max(alpha*likely, 1), 1<<63)) - 1
			if c.proven != 0 {
				allowance = min(allowance, c.proven-1)
			}
			ch := choice{tau: likely, alpha: float64(allowance) / likely}
			closing := c.name(&ch)
			ch.nameBytes = c.nameBytes(len(ch.names), c.items, safety)
			ch.split = splitter{c.curves, float64(len(ch.names) * ch.nameBytes), float64(len(ch.names) * valueBytes)}.split(allowance)
			if ch.wait = ch.seconds + closing; c.Port > 0 {
				ch.wait += ch.bytes / c.Port
			}
			choices[i] = ch
		})
	}
	wg.Wait()
	best := slices.MinFunc(choices, func(a, b choice) int { return cmp.Compare(a.wait, b.wait) })
	best.fewest = choices[len(choices)-1].ceilings
	return best
}

// name fills in a choice's names: the best candidates, and all that might
// otherwise survive. It returns the seconds of a round to open those for which there is no room.
func (c chooser) name(ch *choice) (closing float64) {
	var survivors, held float64
	tied := 0
	for i, candidate := range c.candidates {
		// Each branch at which an item is small adds its threshold to the item's bound.
		risky := overshoot*candidate.high >= ch.tau*(1-ch.alpha*(1-candidate.spread))
		needed := i < c.depth+c.depth/8+8 || c.proven != 0 && (candidate.lower > c.proven || candidate.lower == c.proven && tied < c.depth)
		if candidate.lower == c.proven {
			tied++
		}
		if needed || risky && len(ch.names) < maxNames(c.depth) {
			ch.names = append(ch.names, candidate)
		} else if risky {
			survivors, held = survivors+1, held+candidate.spread
		}
	}
	if survivors == 0 {
		return 0
	}
	return c.slowest(func(l Link, _ int) float64 {
		return l.Seconds(ceilingBytes(survivors, c.bits()), report.EntryBytes*held)
	})
}

func (ch choice) ids() []item.ID {
	ids := make([]item.ID, len(ch.names))
	for i := range ids {
		ids[i] = ch.names[i].id
	}
	return ids
}
