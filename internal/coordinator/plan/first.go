package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file is stage 1 of a query. Neither exactness nor the limit of three rounds
// depends on it: stages 2 and 3 can finish the proof after any first round.

const (
	// A round waits for the longest round trip anyway. A branch may fill that wait, plus spareSeconds, with more than
	// it must send. That is capped at politeSeconds, since other questions need its link too.
	spareSeconds, politeSeconds = 0.05, 0.15
	// A window's first report may take chanceSeconds for more ceilings than it is expected to need.
	chanceSeconds = 0.005
	// longestGuess is the most seconds that a guess may be expected to take, however large the budget.
	longestGuess = 20
	// Where every link could list all its items in listAllSeconds at its spare rate, that is cheaper
	// than names and a second round. The catalogue can overrate so few items by sizeDoubt times.
	listAllSeconds, sizeDoubt = 0.12, 3
	// fleetKeyBytes is how much the branches may together spend on keys that nobody has asked for.
	fleetKeyBytes = 2 << 20
	// A branch may send fewKeys keys unasked. One with at most listedItems items lists them all when it has an unnamed one.
	fewKeys, listedItems = 6, 200
	// Without a guess, the slower half send only ownKeys more than their part of the winners.
	ownKeys = 2
	// Without a guess even the slowest branch sends leastLeaders, and ownLeaders times its even share of k, for the winners that are its own.
	// Those only save a round, which is worth ownSeconds.
	leastLeaders, ownLeaders, ownSeconds = 8, 8, 0.4
	// With runners-up a list reaches ownRunners times that share, or mostOwn times k, and twice as far as its leaders.
	ownRunners, mostOwn = 10, 1.5
	// The fastest links list down to deepLeaders times k, if that takes at most rowSeconds for each of the k.
	deepLeaders, rowSeconds = 24, 0.0004
	// One link in deepestPart may have the longest of those lists.
	deepestPart = 50
	// The catalogue makes a guess only from deepEnough times k candidates. Its last are those that it underrates most.
	deepEnough = 3
	// Nor does it make one that is expected to miss over one part in missedParts of the winners.
	missedParts = 8
)

func (q *Query) guessSeconds() float64 { return min(q.Budget, longestGuess) }

// askFirst pins the snapshots, and asks for reports if there is a guess.
func (q *Query) askFirst() *Round {
	spare := q.spareBytes()
	familiar := q.Guess.Covers(q.k) && q.Guess.names.Len() > 0
	if familiar && !q.isTooDeep() {
		return q.askForDifferences(spare)
	}
	found := q.Catalogue.search(q.Selection, q.members, q.depth)
	guess := q.guessFrom(found)
	q.sizes = found.sizes
	switch {
	case guess != nil:
		return q.askAsGuessed(guess, spare)
	case familiar:
		return q.askForDifferences(spare)
	}
	q.Guess = nil
	if len(q.members) == 1 && q.also == 0 {
		return q.askAlone()
	}
	return q.askForLeaders(found, spare)
}

// askAlone is the first round of a question on one branch, whose leaders are the answer unless too many tie with the last.
func (q *Query) askAlone() *Round {
	n := q.k + q.k/32 + leastLeaders
	return q.askAll("leaders", func(int, *member) *Read {
		return newRead(&wire.Ask{Leaders: uint32(n), WholeKeys: true}, 0, histogramBytes+float64(n*squeezedKeyBytes))
	})
}

// isTooDeep reports whether the question is of the first tier, and its guess was made for a larger k whose many names
// over a tenth of the branches lack. A new, shorter guess is then cheaper.
func (q *Query) isTooDeep() bool {
	if q.depth > firstTierK || q.Guess.best == nil || q.Selection.Windowed() {
		return false
	}
	renamer, behind := report.NewRenamer(q.Guess.names), 0
	for _, m := range q.members {
		if !m.Last.IsBaseFor(m.Epoch) || renamer.From(m.Last).Added() > harmlessNames {
			behind++
		}
	}
	return behind > len(q.members)/10
}

// askAsGuessed is the first round of a first-time question that is within the catalogue's reach.
func (q *Query) askAsGuessed(g *Guess, spare []float64) *Round {
	q.startFrom(g)
	reads, depths := q.newReportReads(spare, q.guessSeconds()), q.leaderDepths(spare)
	reads.byCount = q.Selection.Windowed()
	if !reads.byCount {
		q.expected = q.Guess.Tau
	}
	round := q.askAll("guess", func(b int, _ *member) *Read { return withLeaders(reads.read(b), 0, depths[b]) })
	round.Alpha = q.Guess.alpha
	return round
}

// windowCeilings returns how many ceilings branch b is to send for a window, if its threshold left so many
// elsewhere. A listing's count includes the winners, which need none. Only a fast link sends as many all the same.
func (q *Query) windowCeilings(b int, planned float64) float64 {
	most := planned + chanceCeilings
	if q.Guess.since != q.Selection.Since {
		return most
	}
	return min(most, max(planned-float64(q.depth), planned/2)+q.ceilingsIn(chanceSeconds*q.spareRates()[b]))
}

// askForDifferences is the first round of a familiar question.
func (q *Query) askForDifferences(spare []float64) *Round {
	q.startFrom(q.Guess)
	reads, depths := q.newReportReads(spare, q.guessSeconds()), q.leaderDepths(spare)
	if !reads.byCount {
		q.expected = q.Guess.Tau
	}
	noThresholds := !slices.ContainsFunc(q.Guess.branches, func(t threshold) bool { return t.level > 0 })
	round := q.askAll("differences", func(b int, m *member) *Read {
		read, leaders := reads.read(b), 0
		switch {
		case noThresholds && m.Last != nil && m.Last.Complete() && reads.renamer.Keeps(m.Last):
			// All its items had names. If it has a new one, it lists them all, with the new keys.
			read.Ask.LeaderKeys, read.Ask.AllLeaders = fewKeys, uint32(min(2*m.Last.Held()+leastLeaders, listedItems))
		case reads.needsHistogram(b):
			leaders = 1 // for the histogram
		}
		return withLeaders(read, leaders, depths[b])
	})
	round.Alpha = q.Guess.alpha
	return round
}

// withLeaders adds n leaders to the read of a report. The branch sends the fallback number if the report is not as expected.
func withLeaders(read *Read, n, fallback int) *Read {
	read.Ask.Leaders, read.Ask.Report.FallbackLeaders = uint32(n), uint32(fallback)
	if n > 0 {
		read.Up += histogramBytes + float64(n*report.EntryBytes)
	}
	return read
}

// askForLeaders is a first round without a guess. Under a narrow selection the
// branches list all their items, with the keys of the largest, and that is often the last round too.
func (q *Query) askForLeaders(found search, spare []float64) *Round {
	depths, all, keys := q.leaderDepths(spare), make([]int, len(q.members)), make([]int, len(q.members))
	rates := q.spareRates()
	// Where a few branches have nearly all the items, their lists alone must hold k.
	for b, size := range found.sizes {
		depths[b] = max(depths[b], min(int(2*float64(q.depth)*size/(found.items+1)), report.MaxLeaders))
	}
	// A branch with few items lists them even if that was not expected: the catalogue knows nothing of groups, and overrates a few popular keys.
	likely := found.sizes != nil && q.listingSeconds(found.sizes) <= sizeDoubt*listAllSeconds
	if found.sizes != nil || q.Selection.Depth != 0 {
		// A key need come from only one of its holders, so in a large fleet only the faster links send many.
		fastest := q.byRate()
		for i, b := range fastest {
			room := listAllSeconds * rates[b] / report.EntryBytes
			all[b] = int(min(2*room, listedItems))
			if likely {
				all[b] = max(all[b], int(min(room, 4*found.sizes[b]+listedItems, report.MaxLeaders)))
			}
			part := max(listDepth(float64(q.k)*math.Sqrt(float64(len(fastest))), i), fleetKeyBytes/keyBytes/len(fastest))
			keys[b] = min(q.k+q.k/8, max(fewKeys, min(part, int(2*spare[b]/keyBytes))))
			if i > len(fastest)/2 {
				keys[b] = min(keys[b], ownKeys+ownLeaders*q.k/len(fastest))
			}
		}
	}
	return q.askAll("leaders", func(b int, m *member) *Read {
		leaders, runners := q.shorten(depths[b], m.Link, rates[b])
		expected, keyed, size := float64(leaders), 0.0, math.Inf(1)
		if likely {
			expected, keyed = float64(max(leaders, all[b])), float64(keys[b])
		}
		if found.sizes != nil {
			size = 1.5*found.sizes[b] + 8
		}
		expected = min(expected, size)
		up := histogramBytes + expected*report.EntryBytes + min(float64(runners), size-expected)*report.RunnerBytes + min(keyed, expected)*keyBytes
		return newRead(&wire.Ask{Leaders: uint32(leaders), Runners: uint32(runners), AllLeaders: uint32(all[b]), LeaderKeys: uint32(keys[b])}, 0, up)
	})
}

// shorten returns how many leaders and runners-up take the place of a list of some depth, on a link with some spare rate.
// What a slow link has in common with the others is on a fast link's list too, so its ids would be wasted.
func (q *Query) shorten(depth int, l Link, rate float64) (leaders, runners int) {
	k := float64(q.depth)
	bytes := min(float64(depth*report.EntryBytes)*rate/max(l.Up, 1), max(ownSeconds, k*rowSeconds)*rate)
	leaders = min(depth, max(leastLeaders, int(bytes/(report.EntryBytes+report.RunnerBytes))))
	depth = max(depth, int(min(mostOwn*k, ownRunners*k/float64(len(q.members)))), int(min(2*float64(leaders), deepLeaders*k)))
	return leaders, min(depth-leaders, report.MaxLeaders)
}

// spareBytes returns what each branch can send at almost no cost to the wait, or to the coordinator's memory.
func (q *Query) spareBytes() []float64 {
	farthest, rates := q.slowest(roundTrip), q.spareRates()
	spare := make([]float64, len(q.members))
	for b := range q.members {
		spare[b] = rates[b] * min(politeSeconds, max(0, farthest-q.members[b].Link.RTT)+spareSeconds)
		spare[b] = min(spare[b], q.replyRoom())
	}
	return spare
}

// replyRoom returns how many bytes of each branch's reply the coordinator's memory can easily spare.
func (r *rounds) replyRoom() float64 {
	return cmp.Or(r.Replies, math.Inf(1)) / 2 / float64(len(r.members))
}

// leaderDepths returns how many leaders each branch sends so that the top k can be estimated.
func (q *Query) leaderDepths(spare []float64) []int {
	depths, rates, farthest := make([]int, len(q.members)), q.spareRates(), q.slowest(roundTrip)
	// The longest lists are for the links that can send most while the round waits anyway.
	fastest := sortedBy(q.present(), func(b int) float64 { return -rates[b] * (farthest - q.members[b].Link.RTT + politeSeconds) })
	// A dashboard's panels come together, so views differ in which of the fastest links has the longest list.
	if few := len(fastest) / deepestPart; few > 1 {
		turn := int(q.View % uint32(few))
		fastest = slices.Concat(fastest[turn:few], fastest[:turn], fastest[few:])
	}
	// The last of k winners can be far down every list. The larger k is, the longer a second round takes if they are missed.
	deepest := min(deepLeaders*float64(q.depth), max(2*float64(q.depth), cmp.Or(q.Replies, math.Inf(1))/32/report.EntryBytes))
	for i, b := range fastest {
		// However long it takes, the lists together must hold some k items, and a few must reach well past k.
		own := min(q.depth+1, leastLeaders+ownLeaders*q.depth/len(fastest), int(ownSeconds*rates[b]/report.EntryBytes)+leastLeaders)
		// In a small fleet any one branch may have all the winners. If it lists fewer than k, τ comes from the others, and all its items survive.
		needed := max(own, listDepth(1.25*float64(q.depth+1), i), min(q.depth+1, 4*(q.depth+1)/len(fastest)))
		wanted := listDepth(4*float64(q.depth)*math.Sqrt(float64(len(fastest))), i)
		deep := min(listDepth(deepest, i), int(float64(q.depth)*rowSeconds*rates[b]/report.EntryBytes))
		depths[b] = min(max(needed, deep, min(wanted, int(spare[b]/report.EntryBytes))), report.MaxLeaders)
	}
	return depths
}

// listingSeconds estimates how long the slowest link would take to list so many items, at its spare rate.
func (q *Query) listingSeconds(sizes []float64) float64 {
	rates := q.spareRates()
	return q.slowest(func(_ Link, b int) float64 { return sizes[b] * report.EntryBytes / rates[b] })
}

// guessFrom plans a round of reports from the catalogue's candidates and the lender's names.
// It returns nil if there are too few of those, or if listing all items would be quicker.
func (q *Query) guessFrom(found search) *Guess {
	if found.sizes == nil || !found.complete && q.listingSeconds(found.sizes) <= listAllSeconds {
		return nil
	}
	candidates := found.candidates
	// The catalogue counts all time, so its estimates cannot be ranked beside a window's totals.
	if !q.Selection.Windowed() {
		lent := q.lentCandidates()
		calibrate(candidates, lent)
		candidates = merged(candidates, lent, maxNames(q.depth))
	}
	if q.Guess.Covers(q.k) {
		candidates = merged(candidates, q.Guess.best, maxNames(q.depth))
	}
	// Another view's totals are no estimates.
	lent := len(candidates) >= q.depth && !slices.ContainsFunc(candidates[:q.depth], func(c candidate) bool { return !c.lent })
	if len(candidates) == 0 || len(candidates) < deepEnough*q.depth && !found.complete && !lent {
		return nil
	}
	// Each winner that is missed lowers the thresholds, and then costs every branch an entry. Leaders take no more rounds than that.
	if !lent && found.missed(likeliestTau(candidates, q.depth)) > float64(leastLeaders+q.depth/missedParts) {
		return nil
	}
	curves := make([]*curve, len(q.members))
	for _, b := range q.present() {
		if l := q.Catalogue.listing(q.members[b].Number); l != nil {
			curves[b] = newCurve(l.Histogram, found.parts[b], nil)
		}
	}
	defer release(curves)
	choice := q.choose(curves, candidates, false)
	if q.slowest(q.reporting(choice)) > q.guessSeconds() {
		return nil
	}
	return q.guessOf(choice, found.items, q.Catalogue.newcomers)
}
