package plan

import (
	"cmp"
	"math"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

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
	// names has the best candidate first, and tau is what the k-th largest total is likely to be.
	names []candidate
	tau   float64
	// proven is the chooser's.
	proven uint64
}

// A chooser makes a choice.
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
	// Thresholds are safer for a τ that is too low, but names are better chosen for the likeliest.
	low := max(float64(c.proven), kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.low }))
	likeliest := max(low, math.Sqrt(low*kthOf(c.candidates, c.depth, func(c candidate) float64 { return c.high })))
	s := c.split(c.curves, low, cmp.Or(c.proven, math.MaxUint64))
	names, _ := c.name(likeliest, float64(s.floor))
	return choice{s, names, low, c.proven}
}

// name returns the candidates to name, the best first, and how many others are likely to survive.
//
// A name goes down every link, while a survivor costs an entry only at the branches that hold its item. So an item
// that many hold is cheaper named. Any other is named only to save a round, which is worth only so many bytes.
func (c chooser) name(tau, allowance float64) (names []candidate, left int) {
	width := c.nameBytes(2*c.depth, c.items)
	named, tied := make([]bool, len(c.candidates)), 0
	var likely, possible []int
	c.proven = kthOf(c.candidates, c.depth, candidate.proven)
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

// guess returns a choice as a guess that has been offered that version of the newcomers.
func (c chooser) guess(ch choice, newcomers uint64) *Guess {
	g := c.newGuess(proof.NewNames(idsOf(ch.names)), newcomers)
	g.Tau, g.items, g.alpha = uint64(ch.tau), c.items, float64(ch.floor)/ch.tau
	g.setThresholds(c.members, ch.split)
	return g
}

func idsOf(candidates []candidate) []item.ID {
	ids := make([]item.ID, len(candidates))
	for i, c := range candidates {
		ids[i] = c.id
	}
	return ids
}
