package plan

import (
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// maxSurvivorBytes bounds the keys that TPUT's last round sends to each branch.
	// On data without skew every key survives, and the question is over budget.
	// If a few branches have most of the survivors, only those are listed, and the round does without their own keys.
	maxSurvivorBytes = 8 << 20
	// A key of over longKey bytes goes as its id, and counts as that long. So several times MaxK always fit.
	longKey = 256
)

// TPUT is the three-phase algorithm of Cao and Wang (2004), with whole keys
// and one threshold for all. It is the yardstick for every other plan.
//
//  1. Each branch sends its top k. τ is the k-th largest partial sum.
//  2. Each of the m branches sends every other value of at least ατ/m. An item
//     that none sends is below ατ, and so is not in the top k.
//  3. The items whose upper bound still reaches τ survive, and each branch
//     sends the values that it has not sent yet.
type TPUT struct {
	rounds
	question *proof.Question
	k        int
	alpha    float64
	list     *proof.List
	floors   []uint64
	// owed counts the leaders that each branch has still to list again.
	owed map[int]int
	// large has the largest value of each item that is still in the list, if that was over a quarter of τ when it came.
	large   map[item.ID]held
	interim Interim
	result  Result
}

// A held is one branch's value of an item.
type held struct {
	by    uint16
	value uint64
}

// NewTPUT returns a job that finds the top k by classic TPUT. Of the options it takes the Selection, the Start, and 0 < Alpha ≤ 1.
func NewTPUT(fleet Fleet, k int, branches []Branch, options Options) *TPUT {
	p := &TPUT{rounds: newRounds(fleet, branches), k: k, alpha: options.Alpha, large: map[item.ID]held{}, interim: Interim{Tau: 1}}
	p.question = p.newQuestion(options.Selection, options.Start)
	return p
}

// Next implements Job.
func (p *TPUT) Next() *Round {
	if round := p.follow(p.askLeaders, p.askAbove, p.askSurvivors); round != nil {
		return round
	}
	bounds, givenUp := make([]*proof.Bounds, len(p.members)), slices.Clone(p.result.OverBudget)
	p.result.Totals = make([]float32, len(p.members))
	for b, m := range p.members {
		if r := m.fresh(); r != nil {
			bounds[b], p.result.Totals[b] = &r.Bounds, float32(r.Total)
			p.result.Sampled = p.result.Sampled || r.Sampled
		}
		if m.Absent {
			givenUp = append(givenUp, b)
		}
	}
	p.result.Verdict = proof.Add(p.question, proof.NoNames, bounds).Judge(p.k, proof.Evidence{List: p.list, Key: func(item.ID) string { return "" }, GivenUp: givenUp})
	return nil
}

// leadersHaveKeys is false if k keys might not fit one message. The second round, which has pages, then lists the leaders again with theirs.
func (p *TPUT) leadersHaveKeys() bool { return p.k <= report.MaxKeyedLeaders }

func (p *TPUT) askLeaders() *Round {
	return p.askAll("leaders", func(int, *member) *Read {
		return newRead(&wire.Ask{Leaders: uint32(p.k), WholeKeys: p.leadersHaveKeys()}, 0, float64(p.k*keyBytes))
	})
}

func (p *TPUT) askAbove() *Round {
	sums := map[item.ID]uint64{}
	for _, b := range p.present() {
		for _, e := range p.members[b].leaders().Entries {
			sums[e.ID] += e.Value
		}
	}
	totals := make([]uint64, 0, len(sums))
	for _, sum := range sums {
		totals = append(totals, sum)
	}
	p.interim = Interim{Tau: kth(totals, p.k), Candidates: len(sums)}
	present := p.present()
	floor := min((fractionOf(p.interim.Tau, p.alpha)-1)/uint64(max(1, len(present))), item.MaxValue)
	p.floors, p.owed = make([]uint64, len(p.members)), map[int]int{}
	for _, b := range present {
		p.floors[b] = min(floor, p.members[b].leaders().Rest)
	}
	p.list = proof.NewList(p.question, p.floors, p.sift)
	p.list.Open(present, proof.Everything)
	round := p.askAll("above threshold", func(b int, m *member) *Read {
		if !p.leadersHaveKeys() {
			p.owed[b] = p.leadersAmong(b, m.leaders().Entries)
			return newRead(&wire.Ask{WholeKeys: true, List: &wire.List{Above: p.floors[b]}}, 0, report.PageBytes)
		}
		if m.leaders().Rest <= floor {
			_ = p.page(b, m.said.LeadersPage()) // if it is refused, the verdict has the branch missing
			return nil
		}
		return newRead(&wire.Ask{WholeKeys: true, List: &wire.List{Above: floor, SkipLeaders: uint32(len(m.leaders().Entries))}}, 0, report.PageBytes)
	})
	round.Paged, round.Alpha = true, p.alpha
	return round
}

// page adds a page of branch b to the list.
func (p *TPUT) page(b int, page proof.Page) error {
	for _, entries := range [][]proof.Entry{page.Skipped, page.Entries} {
		for _, e := range entries {
			if e.Value > p.interim.Tau/4 && e.Value > p.large[e.ID].value {
				p.large[e.ID] = held{uint16(b), e.Value}
			}
		}
	}
	return p.list.Page(b, page)
}

// sponsors returns the branches that make an item survive: the one that gives most of its subtotal, or else all its holders.
func (p *TPUT) sponsors(t *proof.Subtotal) []uint16 {
	if most := p.large[t.Entry().ID]; most.value > t.Entry().Value/2 {
		return []uint16{most.by}
	}
	return t.Holders()
}

// sift keeps the items whose upper bound reaches τ, the largest first if not all fit.
func (p *TPUT) sift(subtotals []*proof.Subtotal) []*proof.Subtotal {
	slices.SortFunc(subtotals, bySubtotal)
	if len(subtotals) >= p.k {
		p.interim.Tau = max(p.interim.Tau, subtotals[p.k-1].Entry().Value)
	}
	keep, room := 0, maxSurvivorBytes
	for i, t := range subtotals {
		if p.list.Upper(t) >= p.interim.Tau && room > 0 {
			subtotals[i], subtotals[keep] = subtotals[keep], t
			keep, room = keep+1, room-min(len(t.Entry().Key), longKey)
		} else {
			delete(p.large, t.Entry().ID)
		}
	}
	return subtotals[:keep]
}

func (p *TPUT) askSurvivors() *Round {
	survivors := p.list.Subtotals()
	tooLarge := func() bool { return p.Replies > 0 && float64(len(survivors)*len(p.members)*valueBytes) > p.Replies }
	p.interim.Survivors = len(survivors)
	if tooLarge() || p.list.Dropped().Upper >= p.interim.Tau {
		crowding := p.crowding(survivors)
		survivors = slices.DeleteFunc(survivors, func(t *proof.Subtotal) bool {
			return !slices.ContainsFunc(p.sponsors(t), func(b uint16) bool { return !crowding[int(b)] })
		})
		if len(crowding) == 0 || tooLarge() {
			p.result.OverBudget = p.present()
			return nil
		}
		p.result.OverBudget = slices.DeleteFunc(p.present(), func(b int) bool { return !crowding[b] })
	}
	keys, ids, bytes := make([][][]byte, len(p.members)), make([][]byte, len(p.members)), make([]int, len(p.members))
	for _, t := range survivors {
		key, holders := []byte(t.Entry().Key), slices.Sorted(slices.Values(t.Holders()))
		for b := range p.members {
			switch {
			case len(holders) > 0 && int(holders[0]) == b:
				holders = holders[1:]
			case p.floors[b] == 0:
			case len(key) > longKey:
				ids[b] = t.Entry().ID.Append(ids[b])
			default:
				keys[b], bytes[b] = append(keys[b], key), bytes[b]+len(key)
			}
		}
	}
	return p.askAll("survivors", func(b int, _ *member) *Read {
		values := len(keys[b]) + len(ids[b])/item.IDBytes
		if values == 0 {
			return nil
		}
		read := newRead(&wire.Ask{ValuesOf: keys[b], ValuesOfIds: ids[b]}, float64(bytes[b]+len(ids[b])), float64(values*valueBytes))
		read.Values = values
		return read
	})
}

// crowding returns the fewest branches whose keys make up over three quarters of the survivors, where a key is divided
// among its sponsors. It returns none if that takes over half of the branches: the counts are then simply too even.
func (p *TPUT) crowding(survivors []*proof.Subtotal) map[int]bool {
	parts, all := make([]float64, len(p.members)), make([]int, len(p.members))
	for _, t := range survivors {
		sponsors := p.sponsors(t)
		for _, b := range sponsors {
			parts[b] += 1 / float64(len(sponsors))
		}
	}
	for b := range all {
		all[b] = b
	}
	crowding, sum := map[int]bool{}, 0.0
	for _, b := range sortedBy(all, func(b int) float64 { return -parts[b] })[:len(all)/2] {
		crowding[b], sum = true, sum+parts[b]
		if sum > 0.75*float64(len(survivors)) {
			return crowding
		}
	}
	return nil
}

// leadersAmong counts the entries that are leaders of branch b, and above its floor.
func (p *TPUT) leadersAmong(b int, entries []proof.Entry) (n int) {
	for _, e := range entries {
		if value, _ := p.members[b].fresh().Of(e.ID); value > p.floors[b] {
			n++
		}
	}
	return n
}

var errTakenBack = errors.New("it took back one of its leaders")

// Accept implements Job. The thresholds rest on the leaders, so a branch that took some back would leave the proof open.
func (p *TPUT) Accept(b int, reply *report.Reply) error {
	switch p.stage {
	case 1:
		return p.rounds.Accept(b, reply)
	case 2:
		if p.owed[b] > 0 {
			p.owed[b] -= p.leadersAmong(b, reply.Listed)
		}
		if p.owed[b] > 0 && !reply.More {
			return errTakenBack
		}
		return p.page(b, reply.Page())
	}
	given := reply.Given(p.Secret)
	for _, e := range given {
		if least, _ := p.members[b].fresh().Of(e.ID); e.Value < least {
			return errTakenBack
		}
	}
	return p.list.Supplement(b, reply.Source, given)
}

// Lose implements Job.
func (p *TPUT) Lose(b int) {
	p.rounds.Lose(b)
	if p.stage == 2 {
		p.list.Abandon(b)
	}
}

// Paused implements Job.
func (p *TPUT) Paused(b int) bool { return p.stage == 2 && p.list.Paused(b) }

// Interim returns the state of the proof as of the last call of Next.
func (p *TPUT) Interim() Interim { return p.interim }

// Result returns the outcome, once Next has returned nil.
func (p *TPUT) Result() Result { return p.result }
