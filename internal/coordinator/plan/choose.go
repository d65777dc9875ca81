package plan

import (
	"math"
	"math/bits"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

const (
	// A candidate's reach is its estimate, as a fraction of what it takes to survive. From likelyReach it may well do so.
	// carefulReach is for a small k, whose names cost little, for a window, whose counts stray
	// from those of all time, and for a round that only the third can follow.
	likelyReach, carefulReach = 0.87, 0.78
	// An item that all branches hold may survive from about sharedCut of τ. Their tastes alone put it under leastAbove of the thresholds' sum.
	sharedCut, leastAbove = 0.6, 0.2
	// Thresholds are lowered by this factor, up to so many times.
	lowering, lowerings = 0.75, 2
	// To save a round, a query sends up to roundBytes of names.
	roundBytes = 8000
	// spareNames leaves room for a crowd that ties near the cut.
	spareNames = 6000
	// mostItems is taken for a branch that has not said how many it has, where a garbled report would cost an exact answer.
	mostItems = 1 << 27
	// usualItems is taken where only the cost of names is wanted.
	usualItems = 1 << 20
)

// maxNames bounds the items that are named for the top k.
func maxNames(k int) int { return min(4*k+spareNames, report.MaxNames/2) }

// mostGuessNames bounds the names that a guess gathers over time. A branch refuses more than report.MaxNames.
func mostGuessNames(k int) int { return 2 * maxNames(k) }

// nameForm returns the form for so many names at a branch with so many selected items. Those of a second
// round come from the branches' leaders, and a rogue could claim an id that is almost another's. So they are salted.
func (q *Query) nameForm(names int, items float64) report.Form {
	sure := q.count > 0
	if !sure && q.NameBits > 0 {
		return report.Form{Prefix: (q.NameBits + 1) / 2, Hash: q.NameBits / 2}
	}
	form := report.NewForm(names, items, q.also != 0, sure)
	if sure {
		form.Salt = uint32(q.Salt)
	}
	return form
}

// nameForms returns nameForm for the query's names. Branches of about one size get the same, so that they can share their names.
func (q *Query) nameForms() func(items float64) report.Form {
	forms := map[int]report.Form{}
	return func(items float64) report.Form {
		size := bits.Len64(uint64(min(items, math.MaxUint32)))
		if _, known := forms[size]; !known {
			forms[size] = q.nameForm(q.names.Len(), math.Ldexp(1, size)-1)
		}
		return forms[size]
	}
}

// nameBytes estimates each of so many names.
func (q *Query) nameBytes(names int) float64 {
	return report.NewForm(names, usualItems, q.also != 0, q.count > 0).Bytes(names) / float64(max(names, 1))
}

// A choice is names and thresholds for a round of reports.
type choice struct {
	split
	// names has the best candidate first.
	names []item.ID
	// candidates are those that they were chosen from.
	candidates []candidate
	// nameless has the candidates that are to be opened, since they cannot be named. So many more are left to survive.
	nameless []candidate
	left     int
	// lent counts the names that the branches have already, in the lender's reports.
	lent int
}

// choose makes a choice from some candidates, which have the best first. It always takes the k with the largest
// lower bounds. If it must be sure, the thresholds sum to less than the k-th of those, whatever the estimates say.
// It lowers the thresholds for as long as the names that this saves take longer than the ceilings that it adds.
func (q *Query) choose(curves []*curve, candidates []candidate, sure bool) choice {
	proven, limit := kthOf(candidates, q.depth, candidate.proven), uint64(math.MaxUint64)
	if sure {
		limit = proven - q.reserveForTheLate(proven)
	}
	// Thresholds are safer for a τ that is too low, but names are better chosen for the likeliest.
	low := kthOf(candidates, q.depth, func(c candidate) float64 { return c.low })
	likeliest := likeliestTau(candidates, q.depth)
	seconds := func(c choice) float64 {
		reporting, rates := q.reporting(c), q.spareRates()
		return c.fleetSeconds() + q.slowest(func(l Link, b int) float64 {
			l.Up = rates[b]
			return reporting(l, b)
		})
	}
	best := q.take(q.split(curves, low, limit), candidates, proven, likeliest)
	for step := 0; step < lowerings && q.Alpha == 0 && len(best.names)+len(best.nameless) > harmlessNames && best.fleetSeconds() < midSeconds; step++ {
		lower := q.take(q.split(curves, low, fractionOf(best.thresholdSum, lowering)), candidates, proven, likeliest)
		if seconds(lower) >= seconds(best) {
			break
		}
		best = lower
	}
	return best
}

// take chooses the candidates to ask about beside some thresholds.
//
// A name goes down every link, while a survivor costs an entry only at the branches that hold its item, and a key at one. So a likely
// survivor that many hold is cheaper named. Any other is named only to save a round, which is worth only so many bytes.
func (q *Query) take(s split, candidates []candidate, proven uint64, likeliest float64) choice {
	ch, width, tied := choice{split: s, candidates: candidates}, q.nameBytes(2*q.depth), 0
	least, above := likelyReach, s.partAbove(sharedCut*likeliest, q.depth)
	if q.depth <= firstTierK || q.Selection.Windowed() || q.count > 0 {
		least = carefulReach
	}
	var savingARound []item.ID
	var doubtful []candidate
	for i, c := range candidates {
		if c.lower == proven {
			tied++
		}
		needed := c.lower > proven || c.lower == proven && tied <= q.depth || i < q.depth+q.depth/8+8
		// Each branch at which an item is small adds its threshold to the item's bound.
		reach := (c.high + float64(c.beside)) * usualLooseness / max(1, likeliest-float64(ch.thresholdSum)*(1-c.spread*(1-above)))
		switch {
		case !needed && reach*c.margin() < least:
			// Its ceilings will do.
		case c.nameless && needed:
			ch.nameless = append(ch.nameless, c)
		case c.nameless:
			if reach >= likelyReach {
				doubtful = append(doubtful, c)
			}
		case c.lent:
			ch.names, ch.lent = append(ch.names, c.id), ch.lent+1
		case needed || reach >= likelyReach && c.spread*report.EntryBytes+squeezedKeyBytes/float64(len(q.members)) > width:
			ch.names = append(ch.names, c.id)
		default:
			savingARound = append(savingARound, c.id)
		}
	}
	if float64(len(savingARound))*width <= roundBytes {
		ch.names = append(ch.names, savingARound...)
	} else {
		ch.left = len(savingARound) / 2
	}
	if len(doubtful)*report.EntryBytes <= roundBytes {
		ch.nameless = append(ch.nameless, doubtful...)
	} else {
		ch.left += len(doubtful)
	}
	return ch
}

// partAbove estimates what part of the thresholds' sum lies above the values of an item
// that has some total, if each branch holds it in proportion to its own k-th largest.
func (s split) partAbove(total float64, k int) float64 {
	sizes, sum, above := make([]float64, len(s.curves)), 1.0, 0.0
	for b, c := range s.curves {
		if c != nil {
			sizes[b] = float64(c.leaving(float64(k)).Ceiling())
			sum += sizes[b]
		}
	}
	for b, size := range sizes {
		above += max(0, float64(s.levels[b].Ceiling())-total*size/sum)
	}
	return min(1, leastAbove+above/float64(s.thresholdSum+1))
}

// likeliestTau estimates the k-th largest total of some candidates.
func likeliestTau(candidates []candidate, k int) float64 {
	return math.Sqrt(kthOf(candidates, k, func(c candidate) float64 { return c.low }) * kthOf(candidates, k, func(c candidate) float64 { return c.high }))
}

// reporting returns the cost of a round that asks for a choice.
func (q *Query) reporting(c choice) cost {
	down := float64(len(c.names)-c.lent)*q.nameBytes(len(c.names)) + ceilingBytes(float64(len(c.nameless)+c.left), q.bits())
	up := float64(len(c.names)*valueBytes + (len(c.nameless)+c.left)*report.EntryBytes/len(q.members))
	return func(l Link, b int) float64 {
		if c.impossible {
			return math.Inf(1)
		}
		return l.Seconds(down, up+q.newCeilingBytes(c.split, b))
	}
}

// guessOf returns a choice as a guess for branches with so many items, which has been offered that version of the newcomers.
func (q *Query) guessOf(c choice, items float64, newcomers uint64) *Guess {
	g := q.newGuess(proof.NewNames(c.names), newcomers)
	g.Tau, g.items = uint64(c.tau), items
	g.encoding = q.firstUnits(g.names, c.candidates)
	g.setThresholds(q.members, c.split)
	return g
}

func idsOf(candidates []candidate) []item.ID {
	ids := make([]item.ID, len(candidates))
	for i, c := range candidates {
		ids[i] = c.id
	}
	return ids
}
