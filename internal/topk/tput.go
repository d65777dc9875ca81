package topk

import (
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// maxSurvivorBytes bounds the keys that TPUT's last round sends to each branch.
// On data without skew every key survives, and the question is over budget.
const maxSurvivorBytes = 8 << 20

// tput is the three-phase algorithm of Cao and Wang (2004), with whole keys
// and one threshold for all. It is the yardstick for every other plan.
//
//  1. Each branch sends its top k. τ is the k-th largest partial sum.
//  2. Each of the m branches sends every other value of at least ατ/m. An item
//     that none sends is below ατ, and so is not in the top k.
//  3. The items whose upper bound still reaches τ survive, and each branch
//     sends the values that it has not sent yet.
type tput struct {
	*Question
	alpha   float64
	leaders [][]entry
	// floor bounds a survivor's value at a present branch that has not sent it.
	floor uint64
	// listers is m, and dropped bounds the items that did not survive, over those m.
	listers   int
	dropped   uint64
	survivors []*tally
	// wanted lists, for each branch, the survivors that round 3 asked it about.
	wanted [][]*tally
}

// NewTPUT returns a question that follows classic TPUT, for 0 < alpha ≤ 1.
func NewTPUT(k int, secret item.Secret, branches []Branch, alpha float64) *Question {
	q := newQuestion(k, secret, branches)
	p := &tput{Question: q, alpha: alpha, leaders: make([][]entry, len(branches))}
	q.plan, q.list = p, newListing(len(branches), p.sift)
	return q
}

func (p *tput) next() *Round {
	switch p.rounds {
	case 0:
		ask := &wire.Ask{Leaders: uint32(p.k), WholeKeys: true}
		return p.askAll("leaders", func(int) *wire.Ask { return ask })
	case 1:
		return p.askAbove()
	case 2:
		return p.askSurvivors()
	}
	if p.wanted != nil {
		p.floor = 0
		p.raiseTau(p.survivors)
	}
	return nil
}

func (p *tput) askAbove() *Round {
	for b, entries := range p.leaders {
		for _, e := range entries {
			p.list.count(b, e)
		}
	}
	sums := make([]uint64, 0, len(p.list.open))
	for _, t := range p.list.open {
		sums = append(sums, t.value)
	}
	tau := kth(sums, p.k)
	p.standing = Standing{Tau: tau, Candidates: len(sums)}
	p.listers = max(1, p.present())
	p.floor = min((share(tau, p.alpha)-1)/uint64(p.listers), item.MaxValue)
	p.dropped = p.floor * uint64(p.listers)
	ask := &wire.Ask{WholeKeys: true, Paged: true, List: &wire.List{Above: p.floor, SkipLeaders: uint32(p.k)}}
	round := p.askAll("above threshold", func(b int) *wire.Ask {
		if p.branches[b].report.threshold <= p.floor {
			return nil
		}
		return ask
	})
	round.Paged, round.Alpha = true, p.alpha
	return round
}

// share returns about alpha × tau, from 1 to tau.
func share(tau uint64, alpha float64) uint64 {
	if part := alpha * float64(tau); part < float64(tau) {
		return min(tau, max(1, uint64(part)))
	}
	return tau
}

func (p *tput) raiseTau(tallies []*tally) {
	sums := make([]uint64, len(tallies))
	for i, t := range tallies {
		sums[i] = t.value
	}
	p.standing.Tau = max(p.standing.Tau, kth(sums, p.k))
}

// sift keeps the items whose upper bound reaches τ, the largest first if not all fit.
func (p *tput) sift(tallies []*tally) []*tally {
	p.raiseTau(tallies)
	slices.SortFunc(tallies, byTally)
	room := maxSurvivorBytes
	return slices.DeleteFunc(tallies, func(t *tally) bool {
		upper := t.value + p.floor*uint64(max(0, p.listers-len(t.holders)))
		if upper >= p.standing.Tau && room > 0 {
			room -= len(t.key)
			return false
		}
		p.dropped = max(p.dropped, upper)
		return true
	})
}

func byTally(a, b *tally) int {
	return byRank(Row{Key: a.key, Lower: a.value}, Row{Key: b.key, Lower: b.value})
}

func (p *tput) askSurvivors() *Round {
	p.survivors = p.list.close()
	p.standing.Survivors = len(p.survivors)
	if p.dropped >= p.standing.Tau {
		for i := range p.branches {
			p.branches[i].overBudget = true
		}
		return nil
	}
	if p.floor == 0 {
		return nil
	}
	p.wanted = make([][]*tally, len(p.branches))
	keys := make([][][]byte, len(p.branches))
	for _, t := range p.survivors {
		slices.Sort(t.holders)
		key, holders := []byte(t.key), t.holders
		for b := range p.branches {
			if len(holders) > 0 && int(holders[0]) == b {
				holders = holders[1:]
			} else if br := &p.branches[b]; !br.Absent && br.report.threshold > 0 {
				p.wanted[b], keys[b] = append(p.wanted[b], t), append(keys[b], key)
			}
		}
	}
	return p.askAll("survivors", func(b int) *wire.Ask {
		if keys[b] == nil {
			return nil
		}
		return &wire.Ask{ValuesOf: keys[b]}
	})
}

func (p *tput) receive(b int, tell *wire.Tell) (err error) {
	br := &p.branches[b]
	switch {
	case br.ask.Leaders > 0:
		if p.leaders[b], err = p.readLeaders(br.ask.Leaders, true, tell.Leaders); err == nil {
			br.report = leadersReport(p.leaders[b], tell.Leaders.Rest, item.FingerprintBits)
		}
		return err
	case br.ask.List != nil:
		entries, err := readEntries(tell.Listed, p.secret, true)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if _, leader := br.report.roll.index(e.id); leader || !br.report.allows(e) {
				return errContradiction
			}
		}
		return p.list.page(b, entries, tell.More)
	}
	if len(tell.Values) != len(p.wanted[b]) || slices.Max(tell.Values) > item.MaxValue {
		return errMalformed
	}
	p.list.mu.Lock()
	defer p.list.mu.Unlock()
	for i, t := range p.wanted[b] {
		t.value += tell.Values[i]
		t.holders = append(t.holders, uint16(b))
	}
	return nil
}

func (p *tput) findings() findings {
	f, absent, present := findings{rest: p.dropped}, p.absentees(), p.present()
	for _, t := range p.survivors {
		f.rows = append(f.rows, p.row(t, p.floor, absent, present))
	}
	for _, b := range absent {
		r := p.branches[b].report
		f.rest = saturate(f.rest, slices.Max(append([]uint64{r.threshold}, r.values...)))
	}
	return f
}
