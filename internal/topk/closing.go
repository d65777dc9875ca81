package topk

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// This file is step 3 of an adaptive question, and the way out for data without
// skew: to list every item.

const (
	// tiedTallies is how many items beyond k a list without keys keeps, in case they tie with the k-th.
	tiedTallies = 100_000
	// unpagedEntries is the most entries that a branch is expected to list in one message.
	unpagedEntries = 50_000
)

// A cost estimates the seconds that a round would take one branch.
type cost func(l Link, b int) float64

// A shortfall is a step that did not fit the budget.
type shortfall struct {
	// seconds is a budget that would have been enough.
	seconds float64
	// blamed are the branches whose part did not fit.
	blamed []int
}

// fallShort describes a step of the given cost, after which another would take then seconds.
func (p *Adaptive) fallShort(c cost, then float64) *shortfall {
	most := p.slowest(c)
	s := &shortfall{seconds: 1.5*(p.spent+most+then) + 5}
	for b := range p.branches {
		if br := &p.branches[b]; !br.Absent && c(br.Link, b) >= min(most, p.Budget-p.spent) {
			s.blamed = append(s.blamed, b)
		}
	}
	return s
}

// Needed returns a budget in seconds with which a question that was over budget would be exact, or 0.
func (p *Adaptive) Needed() float64 {
	if !slices.ContainsFunc(p.branches, func(b branch) bool { return b.overBudget }) {
		return 0
	}
	return p.shortfall.seconds
}

// giveUp ends the question over budget.
func (p *Adaptive) giveUp(c cost) *Round {
	if s := p.fallShort(c, 0); p.shortfall == nil {
		p.shortfall = s
	} else if !slices.ContainsFunc(p.shortfall.blamed, func(b int) bool { return !p.branches[b].Absent }) {
		p.shortfall.blamed = s.blamed
	}
	for _, b := range p.shortfall.blamed {
		p.branches[b].overBudget = true
	}
	return nil
}

// askToClose fetches whatever still stands between the reports and the proof.
func (p *Adaptive) askToClose() *Round {
	if p.present() == 0 {
		return nil
	}
	slack, last := p.slack(p.tau), p.rounds == 2
	var survivors []peak
	// If hopeless, no set of fingerprints that could be opened would close the proof.
	hopeless := p.dropped >= p.tau
	if !p.listedAll {
		survivors, hopeless = p.peaksAbove(slack), hopeless || p.below >= slack
	}
	// Short of the last round, the best few will raise τ and leave fewer to open. And
	// if lost branches took τ down with them, the answer is incomplete anyway.
	best := min(len(survivors), 4*p.k+64)
	partial := !last && (hopeless || len(survivors) > 2*best) || hopeless && p.shortfall == nil && p.present() < len(p.branches)
	if partial || hopeless {
		survivors = survivors[:best]
	}
	keys := p.survivorKeys(survivors, slack)
	opening, listing := p.openingCost(len(survivors), keys), p.listingCost(true)
	switch {
	case partial:
	case hopeless || len(survivors) > unpagedEntries && p.slowest(listing) < p.slowest(opening):
		if p.spent+p.slowest(listing) > p.Budget {
			return p.giveUp(listing)
		}
		return p.askToListAll(true)
	case len(survivors) > best && p.spent+p.slowest(opening) > p.Budget:
		return p.giveUp(opening)
	}

	keys.fromHolders(p.keylessNames(), math.MaxInt)
	keys.fromListers()
	if p.Thorough && !last && !hopeless && !p.listedAll {
		near := p.peaksAbove(p.near())
		survivors = append(survivors, near[:min(len(near), max(0, maxNames(p.depth)-len(p.roll.ids)))]...)
	}
	return p.askToOpen(survivors, keys)
}

// keylessNames returns the named items that may be listed, now or soon, and lack a key.
func (p *Adaptive) keylessNames() (ids []item.ID) {
	cut := p.tau
	if p.Thorough {
		cut = share(p.deepTau, 0.6)
	}
	for i, id := range p.roll.ids {
		if p.lower[i] >= cut && p.key(id) == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *Adaptive) askToOpen(peaks []peak, keys *keyOrders) *Round {
	if len(peaks) == 0 && keys.most() == 0 {
		return nil
	}
	p.opening = map[item.Fingerprint]bool{}
	fps := make([]item.Fingerprint, len(peaks))
	for i, peak := range peaks {
		fps[i], p.opened[peak.fp], p.opening[peak.fp] = peak.fp, true, true
	}
	round := &Round{Purpose: "keys", Asks: make([]*wire.Ask, len(p.branches))}
	if list := (&wire.List{Under: packFingerprints(fps)}); len(peaks) > 0 {
		round = p.askAll("survivors", func(int) *wire.Ask { return &wire.Ask{List: list} })
	}
	keys.attach(round)
	round.Paged = len(p.opening) > unpagedEntries || keys.most() > unpagedKeys || p.Bits < item.FingerprintBits
	p.spent += p.slowest(p.openingCost(len(p.opening), keys))
	return round
}

// askToListAll has every branch list all that it has, which always decides the question.
func (p *Adaptive) askToListAll(wholeKeys bool) *Round {
	p.listedAll, p.roll, p.outranked, p.dropped = true, emptyRoll, 0, 0
	p.list, p.keep = newListing(len(p.branches), p.sift), p.k
	if !wholeKeys {
		p.keep += tiedTallies
	}
	p.spent += p.slowest(p.listingCost(wholeKeys))
	ask := &wire.Ask{List: &wire.List{}, WholeKeys: wholeKeys}
	round := p.askAll("everything", func(int) *wire.Ask { return ask })
	round.Paged = true
	return round
}

// size returns about how many items branch b has.
func (p *Adaptive) size(b int) float64 {
	r := p.branches[b].report
	size := len(r.values) + len(r.ceilings)
	if h := p.parts[b].histogram; h != nil {
		size = max(size, h.Above(0))
	}
	return float64(size)
}

// counters returns about how many items the present branches have in all.
func (p *Adaptive) counters() (sum float64) {
	for b := range p.branches {
		if !p.branches[b].Absent {
			sum += p.size(b)
		}
	}
	return sum
}

func (p *Adaptive) listingCost(wholeKeys bool) cost {
	each := float64(entryBytes)
	if wholeKeys {
		each = p.keySize()
	}
	return func(l Link, b int) float64 { return l.seconds(0, each*p.size(b)) }
}

// dearestOpening is about the most that step 3 could cost after a step 2 that has not been
// run. Each survivor takes a whole slack out of what the unnamed items exceed
// their thresholds by, and the histograms tell how much that is in all.
func (p *Adaptive) dearestOpening(curves []*curve, choice choice) cost {
	named := map[item.ID]bool{}
	for _, c := range choice.names {
		named[c.id] = true
	}
	excess, slack := 0.0, float64(choice.tau)
	for b, c := range curves {
		if c == nil {
			continue
		}
		threshold := choice.levels[b].Ceiling()
		slack -= float64(threshold)
		for level := choice.levels[b]; level < c.highest; level++ {
			excess += float64(c.count[level]) * float64((level+1).Ceiling()-level.Ceiling())
		}
		for _, e := range p.parts[b].leaders {
			// A report's ceilings leave the named items out already.
			if named[e.id] && e.value > threshold && !p.parts[b].reported {
				excess -= float64(item.LevelOf(e.value).Ceiling() - threshold)
			}
		}
	}
	n, keySize := min(max(excess, 0)/max(slack, 1), choice.ceilings), p.keySize()
	// A survivor with m slacks of excess needs its key from (m-1)/m of its holders, and one more.
	keys := n/4 + n/float64(p.present())
	return func(l Link, b int) float64 {
		entries := min(n+n*p.size(b)/float64(int(1)<<p.Bits), p.size(b))
		return l.seconds(setBytes(n, p.Bits), entryBytes*entries+keySize*min(keys, float64(curves[b].count[choice.levels[b]])))
	}
}

// openingCost supposes that a branch holds as large a part of the survivors as
// of the named items, and as many strangers under them as chance gives.
func (p *Adaptive) openingCost(survivors int, keys *keyOrders) cost {
	n, keySize := float64(survivors), p.keySize()
	return func(l Link, b int) float64 {
		values, held := p.branches[b].report.values, 0
		sample := values[:min(len(values), 64)]
		for _, value := range sample {
			if value > 0 {
				held++
			}
		}
		entries := n*float64(held)/float64(max(1, len(sample))) + n*p.size(b)/float64(int(1)<<p.Bits)
		return l.seconds(setBytes(n, p.Bits), entryBytes*min(entries, p.size(b))+keySize*float64(len(keys.fps[b])))
	}
}
