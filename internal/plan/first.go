package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// This file is step 1 of a query. Nothing in it is needed for exactness or for
// the three rounds: the later steps make up for any first round.

const (
	// Beyond what it must send, a branch may use its link until the farthest branch
	// has had spareSeconds, but for at most politeSeconds: other questions need it too.
	spareSeconds, politeSeconds = 0.05, 0.15
	// enoughWitnesses is on how many of the catalogue's lists an item at the cut must be for a guess to be made.
	enoughWitnesses = 4
	// A large question also guesses if the catalogue has plentyOfCandidates for each of its rows.
	plentyOfCandidates = 4
	// Without a guess, all items are listed if that takes the slowest link at most listAllSeconds. If it takes a third of that, no guess is made.
	listAllSeconds = 0.3
	// fleetKeyBytes is how much the branches may together spend on keys that nobody has asked for.
	fleetKeyBytes = 2 << 20
	// fewKeys is how many keys any branch may send unasked. One with up to listedItems lists them all when it has a new one.
	fewKeys, listedItems = 6, 200
	// leastLeaders is how many leaders even the slowest branch sends when there is no guess.
	leastLeaders = 32
)

// guessSeconds is the most that a guess may be expected to take. A longer
// wait was quoted for a proof without the guess, so the guess gets none of it.
func (q *Query) guessSeconds() float64 { return min(q.Budget, trialSeconds) / 2 }

// spareBytes returns what each present branch can send at almost no cost to the wait, or to the coordinator's memory.
func (q *Query) spareBytes() []float64 {
	farthest := q.slowest(roundTrip)
	spare := make([]float64, len(q.members))
	for b, m := range q.members {
		spare[b] = m.Link.Up * min(politeSeconds, max(0, farthest-m.Link.RTT)+spareSeconds)
		if q.Replies > 0 {
			spare[b] = min(spare[b], q.Replies/2/float64(len(q.members)))
		}
	}
	return spare
}

// byRate returns the present branches, the fastest first.
func (r *rounds) byRate() []int {
	return sortedBy(r.present(), func(b int) float64 { return -r.members[b].Link.Up })
}

// sortedBy puts branches in rising order of some figure, and then of their places.
func sortedBy(branches []int, figure func(b int) float64) []int {
	type figured struct {
		x float64
		b int
	}
	all := make([]figured, len(branches))
	for i, b := range branches {
		all[i] = figured{figure(b), b}
	}
	slices.SortFunc(all, func(p, q figured) int { return cmp.Or(cmp.Compare(p.x, q.x), p.b-q.b) })
	for i, f := range all {
		branches[i] = f.b
	}
	return branches
}

// leaderDepths returns how many leaders each branch sends so that the top k can be estimated.
func (q *Query) leaderDepths(spare []float64) []int {
	depths, fastest := make([]int, len(q.members)), q.byRate()
	depth := 4 * float64(q.depth) * math.Sqrt(float64(len(fastest)))
	var items float64
	for _, size := range q.sizes {
		items += size
	}
	for i, b := range fastest {
		// However long it takes, the lists together must hold some k items, and a few must reach well past k.
		needed := max(min(q.depth+1, leastLeaders), listDepth(2*float64(q.depth), i), 4*q.depth/len(fastest))
		if items > 0 {
			// Under a prefix, a few branches may have nearly all the items.
			needed = max(needed, int(float64(q.depth)*min(1.25, 4*q.sizes[b]/items)))
		}
		wanted, room := max(listDepth(depth, i), q.depth/2), int(spare[b]/report.EntryBytes)
		// A branch that can list all that it has need not be asked again.
		if q.sizes != nil && q.sizes[b] <= float64(room) {
			needed = max(needed, 2*room)
		}
		depths[b] = min(max(needed, min(wanted, room)), report.MaxLeaders)
	}
	return depths
}

// leadersBytes estimates the reply of a branch that is asked for n leaders, and may have far fewer items.
func (q *Query) leadersBytes(b, n int) float64 {
	expected := float64(n)
	if q.sizes != nil {
		expected = min(expected, 1.5*q.sizes[b]+8)
	}
	return histogramBytes + expected*report.EntryBytes
}

// listingSeconds estimates how long the slowest link would take to list so many items.
func (q *Query) listingSeconds(sizes []float64) float64 {
	return q.slowest(func(l Link, b int) float64 { return sizes[b] * report.EntryBytes / max(l.Up, 1) })
}

// askForLeaders is a first round without a guess. If the branches have few items
// they list them all, with the keys of the largest, and that is the last round too.
func (q *Query) askForLeaders(depths []int, spare []float64) *Round {
	keys, keySize := make([]int, len(q.members)), q.Catalogue.keySize()
	if q.narrow {
		// A key need come from only one of its holders, so in a large fleet only the faster links send many.
		fastest := q.byRate()
		for i, b := range fastest {
			depths[b] = max(depths[b], int(min(listAllSeconds*q.members[b].Link.Up/report.EntryBytes, 4*q.sizes[b]+listedItems, report.MaxLeaders)))
			shared := max(listDepth(float64(q.k)*math.Sqrt(float64(len(fastest))), i), int(fleetKeyBytes/keySize)/len(fastest))
			keys[b] = min(q.k+q.k/8, max(fewKeys, min(shared, int(2*spare[b]/keySize))))
		}
	}
	return q.askAll("leaders", func(b int, _ *member) *Read {
		up := q.leadersBytes(b, depths[b])
		return newRead(&wire.Ask{Leaders: uint32(depths[b]), LeaderKeys: uint32(keys[b])}, 0, up+min(float64(keys[b]), (up-histogramBytes)/report.EntryBytes)*keySize)
	})
}

// askFirst pins the snapshots, and asks for reports if there is a guess.
func (q *Query) askFirst() *Round {
	q.from = q.Guess.forBudget(q.Budget)
	// What has misled the view may be in the catalogue too.
	afresh := q.from.collapsed()
	if q.Guess = q.from; afresh {
		q.Guess = nil
	}
	spare, familiar := q.spareBytes(), q.Guess.Covers(q.k)
	if familiar && q.Guess.K >= 2*q.depth {
		q.Guess = q.narrowed()
	} else if !familiar && !afresh {
		q.Guess = q.guessFromCatalogue()
	}
	if familiar {
		q.depth = q.Guess.K
	}
	depths := q.leaderDepths(spare)
	if q.Guess == nil {
		return q.askForLeaders(depths, spare)
	}
	q.Guess = q.withNewcomers().withWaiting(manyNames)
	q.names, q.expected = q.Guess.names, q.Guess.Tau
	reports := q.newReportReads(spare, q.guessSeconds())
	noThresholds := !slices.ContainsFunc(q.Guess.branches, func(t threshold) bool { return t.level > 0 })
	round := q.askAll("differences", func(b int, m *member) *Read {
		read, leaders := reports.read(b, m), 0
		// A branch that has had only named items may have a new one, and if so that is all that the proof lacks.
		if m.Last != nil && m.Last.Complete() && (read.Ask.Report != nil && noThresholds || q.Guess.Tau == 1) {
			read.Ask.LeaderKeys, depths[b] = fewKeys, max(depths[b], min(2*m.Last.Held(), listedItems))
		}
		switch {
		case read.Ask.Report == nil:
			return read
		case q.Guess.Tau == 1 && m.Last != nil && !m.Last.Complete():
			// The guess knows of fewer than k items, and the branch has more than it has shown.
			leaders = depths[b]
		case !familiar:
			leaders = 1 + depths[b]/16
		case reports.isBehind(m):
			leaders = 1 // for the histogram, without which nothing tells what a lower threshold would cost
		}
		if read.Ask.Leaders, read.Ask.Report.FallbackLeaders = uint32(leaders), uint32(depths[b]); leaders > 0 {
			read.Up += q.leadersBytes(b, leaders)
		}
		return read
	})
	if round.Alpha = q.Guess.alpha; !familiar {
		round.Purpose = "guess"
	}
	return round
}

// guessFromCatalogue plans a round of reports from the lists that the catalogue
// holds. It returns nil unless those are deep enough to show every item at the cut.
func (q *Query) guessFromCatalogue() *Guess {
	catalogue := q.Catalogue
	if catalogue == nil {
		return nil
	}
	found := catalogue.search(q.Selection.Prefix, q.members, 2*maxNames(q.depth))
	if found.estimator == nil {
		return nil
	}
	c := chooser{Query: q, curves: make([]*curve, len(q.members)), candidates: found.candidates}
	if !q.Selection.Windowed() {
		c.candidates = q.withLentTotals(c.candidates, 2*maxNames(q.depth))
	}
	// One popular key on a short list inflates a branch's size, and it costs little to hope that it has no more than its share.
	shares := make([]float64, len(q.members))
	q.sizes = make([]float64, len(q.members))
	for b, m := range q.members {
		if l := catalogue.listing(m.Number); l != nil && !m.Absent {
			held := q.borrowed(b)
			if held != nil && held.Selection != q.Selection {
				held = nil
			}
			c.curves[b], q.sizes[b] = newCurve(m.Link, l.Histogram, found.parts[b], held, q.bits()), found.parts[b]*float64(l.Histogram.Above(0))
			c.items, shares[b] = c.items+q.sizes[b], min(found.part, found.parts[b])*float64(l.Histogram.Above(0))
		}
	}
	q.narrow = q.listingSeconds(shares) <= listAllSeconds
	if len(c.candidates) == 0 || q.listingSeconds(q.sizes) <= listAllSeconds/3 && !found.complete {
		return nil
	}
	choice := c.choose()
	witnessed := found.witnesses(choice.tau) >= min(enoughWitnesses, len(q.members)/2+1) || lentTau(c.candidates, q.depth) > max(1, choice.tau/2)
	// Leaders cost a large question a round and many entries, so it makes do with a wide choice of candidates.
	plenty := q.depth > smallK && len(c.candidates) >= plentyOfCandidates*q.depth
	trusted := found.complete || len(c.candidates) >= q.depth && (witnessed || plenty || found.shared < 1)
	if !trusted || choice.wait > q.guessSeconds() || choice.ceilings > fleetCeilings {
		return nil
	}
	g := &Guess{K: q.depth, Tau: uint64(choice.tau), names: proof.NewNames(choice.ids()), items: c.items, alpha: choice.aim}
	g.keys = make(map[item.ID]string, len(choice.names))
	for _, c := range choice.names {
		g.keys[c.id] = q.key(c.id)
	}
	g.setThresholds(q.members, c.curves, choice.split)
	g.newcomers, q.unscaled = catalogue.newcomers, q.Selection.Windowed()
	return g
}
