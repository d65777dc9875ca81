package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

// A view is kept so that its next proof closes in one round: whatever comes near
// the cut is named, and the thresholds sum to a steady share of τ.
const (
	// A name is idle when its item is below this share of τ, and if unnamed would be below this share of the slack.
	idleShare = 0.5
	// An item that has this share of the slack is named without waiting.
	pressingShare = 0.9
	// smallK is the largest k for which a larger guess is kept ready to be narrowed.
	smallK = 100
	// manyNames take a slow link about a twentieth of a second.
	manyNames = 64
	// keyShare of τ is where a named item's key is fetched ahead of need.
	keyShare = 0.6
	// A view rests at the α that its plan aimed at, or at highAlpha if that is lower. Its
	// thresholds are split anew when α has strayed from that by alphaDrift.
	highAlpha, alphaDrift = 0.45, 0.1
)

// spareNames bounds the opened items that a view names although they are no longer near the cut.
func spareNames(k int) int { return min(8*k+200, 2*k+1500) }

// A Guess is what a first round asks for: the names, and a threshold for each
// branch. It is a cache, and it never changes once made.
type Guess struct {
	// K is the largest k that it is meant to prove.
	K int
	// Tau is about the K-th largest total.
	Tau uint64
	// Unsettled means that a Refresh would make the next query more likely to take one round.
	Unsettled bool
	// Renamed means that it has so many new names that the branches should hear of them before the next question.
	Renamed bool

	names *proof.Names
	keys  map[item.ID]string
	// items is about how many the branches have together. The more there are, the longer a name must be.
	items float64
	alpha float64
	// branches is by the branch's number.
	branches []threshold
	// best has the largest items in order, if a far smaller question may start from the guess.
	best []item.ID
	// failure is set if the query that left it was over budget.
	failure *failure
	// highestTau is the largest Tau that it has had since it last led to a proof.
	highestTau uint64
	// waiting has the items that are to be named as a precaution, the nearest to the cut first. A Refresh of all
	// branches names them all. A query names only a few, or it could spend seconds to save a round trip.
	waiting []entry
	// newcomers is the version of the Newcomers whose items have been named.
	newcomers uint64
}

// A failure is a query that was over its budget, and the guess, or nil, that it started from. The
// wait that it quoted is for that start, so a query that is given that wait starts from there again.
type failure struct {
	quoted float64
	from   *Guess
}

// forBudget returns the guess to start from. Either may be nil.
func (g *Guess) forBudget(budget float64) *Guess {
	if g == nil || g.failure == nil {
		return g
	} else if budget >= g.failure.quoted {
		return g.failure.from
	}
	plain := *g
	plain.failure = nil
	return &plain
}

// collapsed reports whether the items that g names have lost most of their totals, as when a
// branch takes back what it had claimed. The next largest have no names, and only leaders show them.
func (g *Guess) collapsed() bool { return g != nil && g.Tau < g.highestTau/outsized }

// A threshold is a branch's level, and about how many ceilings that gives it.
type threshold struct {
	ceilings uint32
	level    item.Level
	set      bool
}

// Covers reports whether g is meant to prove the top k. It may be nil.
func (g *Guess) Covers(k int) bool { return g != nil && g.K >= k }

// Bytes is roughly the memory that g holds, with the forms of its names that reports share.
func (g *Guess) Bytes() int {
	size := item.IDBytes*(3*g.names.Len()+cap(g.names.IDs())+cap(g.best)) + 8*len(g.branches)
	for _, key := range g.keys {
		size += 80 + len(key)
	}
	for _, e := range g.waiting {
		size += 32 + len(e.key)
	}
	if g.failure != nil && g.failure.from != nil {
		size += g.failure.from.Bytes()
	}
	return size
}

func (g *Guess) key(id item.ID) string {
	if g == nil {
		return ""
	}
	return g.keys[id]
}

// forBranch returns a branch's threshold. One that the guess was made without
// gets a small share of τ, and raises that itself if it must.
func (g *Guess) forBranch(number int) threshold {
	if number < len(g.branches) && g.branches[number].set {
		return g.branches[number]
	}
	return threshold{ceilings: uint32(8 * g.K), level: item.LevelOf(min(g.Tau/uint64(4*len(g.branches)+8), item.MaxValue))}
}

// setThresholds takes a split's thresholds for the members that have curves.
func (g *Guess) setThresholds(members []member, curves []*curve, s split) {
	g.branches = slices.Clone(g.branches)
	for b, c := range curves {
		if c != nil {
			g.setThreshold(members[b].Number, threshold{uint32(c.count[s.levels[b]]), s.levels[b], true})
		}
	}
}

func (g *Guess) setThreshold(number int, t threshold) {
	g.branches = grown(g.branches, number)
	g.branches[number] = t
}

// naming returns g with more names. A key may be "".
func (g *Guess) naming(keys map[item.ID]string) *Guess {
	next, ids := *g, slices.Clip(g.names.IDs())
	for id := range keys {
		if _, named := g.names.Index(id); !named && len(ids) < 2*maxNames(g.K) {
			ids = append(ids, id)
		}
	}
	if len(ids) > g.names.Len() {
		next.names = proof.NewNames(ids)
	}
	shared := true
	for id, key := range keys {
		if _, named := next.names.Index(id); named && key != "" && g.keys[id] == "" {
			if shared {
				next.keys, shared = make(map[item.ID]string, len(g.keys)+1), false
				maps.Copy(next.keys, g.keys)
			}
			next.keys[id] = key
		}
	}
	return &next
}

// withWaiting returns g with the first n of the items that wait for a name.
func (g *Guess) withWaiting(n int) *Guess {
	keys := map[item.ID]string{}
	for _, e := range g.waiting[:min(n, len(g.waiting))] {
		keys[e.id] = e.key
	}
	next := g.naming(keys)
	next.waiting = g.waiting[min(n, len(g.waiting)):]
	return next
}

// unknown returns those of some peaks that no waiting item explains, and that g has room to name.
func (g *Guess) unknown(peaks []proof.Peak, bits int) []proof.Peak {
	waiting := map[item.Fingerprint]bool{}
	for _, e := range g.waiting {
		waiting[e.id.Fingerprint(bits)] = true
	}
	peaks = slices.DeleteFunc(peaks, func(p proof.Peak) bool { return waiting[p.Fingerprint] })
	return peaks[:min(len(peaks), max(0, maxNames(g.K)-g.names.Len()-len(g.waiting)))]
}

// withNewcomers returns the query's guess with the newcomers that might matter to it, and that it has not been offered before.
func (q *Query) withNewcomers() *Guess {
	g, n := q.Guess, q.Newcomers
	if n == nil || n.version == g.newcomers {
		return g
	}
	next := g.naming(n.since(g.newcomers, q.Selection.Prefix, q.members, g.Tau, 64+g.K/2))
	next.newcomers = n.version
	return next
}

// narrowed returns a guess for the query's depth in place of its own, which was
// made for a far larger k. The branches' last reports show what can go.
func (q *Query) narrowed() *Guess {
	if slices.ContainsFunc(q.members, func(m member) bool { return !m.Absent && m.Last == nil }) {
		g := q.guessFromCatalogue()
		if g == nil {
			return q.Guess
		}
		// Without the reports, the old guess still knows better than the catalogue which items lead.
		keys := map[item.ID]string{}
		for _, id := range q.Guess.best[:min(len(q.Guess.best), 3*q.depth)] {
			keys[id] = q.Guess.key(id)
		}
		return g.naming(keys)
	}
	old := &Query{rounds: newRounds(q.Fleet, nil), Options: q.Options, question: q.question, k: q.depth, depth: q.depth, names: q.Guess.names}
	for _, m := range q.members {
		old.members = append(old.members, member{Branch: m.Branch})
	}
	old.assess()
	g, _ := old.nextGuess()
	return g
}

// nextGuess returns the guess for the view's next query, and the seconds that any new ceilings will take.
func (q *Query) nextGuess() (g *Guess, seconds float64) {
	g = &Guess{names: proof.NoNames, keys: map[item.ID]string{}}
	if q.Guess != nil {
		*g = *q.Guess
	}
	g.K, g.Tau, g.highestTau = q.depth, q.deepTau, 0
	if q.from.Covers(q.depth) && q.expected > 0 {
		g.highestTau = max(q.from.highestTau, q.from.Tau)
	}
	if q.mostHaveLeaders() || g.items == 0 {
		g.items = q.items()
	}
	seconds = q.retune(g)
	// The largest item under each opened fingerprint that is still near the cut is named, or it would survive every time.
	learned, seen, near := map[item.ID]string{}, map[item.Fingerprint]bool{}, q.near()
	high := map[item.Fingerprint]bool{}
	for i := 0; len(q.subtotals) > 0 && i < len(q.allPeaks()) && q.peaks[i].Excess >= near; i++ {
		high[q.peaks[i].Fingerprint] = true
	}
	for rank, t := range slices.SortedFunc(slices.Values(q.subtotals), bySubtotal) {
		e := t.Entry()
		if fp := e.ID.Fingerprint(q.bits()); !seen[fp] && (high[fp] || rank < spareNames(q.depth) && e.Value >= share(g.Tau, idleShare)) || e.Value >= near {
			learned[e.ID], seen[fp] = cmp.Or(e.Key, q.key(e.ID)), true
		}
	}
	q.dropIdleNames(g)
	for _, id := range g.names.IDs() {
		if g.keys[id] == "" {
			learned[id] = q.key(id)
		}
	}
	if g = g.naming(learned); g.K > smallK && len(q.lacking) == 0 {
		g.best = q.bestItems(3 * smallK)
	}
	g.Renamed = g.names.Len()+len(g.waiting) > q.names.Len()+manyNames
	if len(q.lacking) == 0 {
		near, _ := q.peaksAbove(q.near())
		g.Unsettled = len(g.unknown(near, q.bits())) > 0 || len(q.keylessNames(share(q.deepTau, keyShare))) > 0
	}
	return g, seconds
}

// bestItems returns the n largest of the names and the subtotals, in order.
func (q *Query) bestItems(n int) []item.ID {
	var all []candidate
	for i, id := range q.names.IDs() {
		lower, _ := q.sum.Named(i)
		all = append(all, candidate{id: id, high: float64(lower)})
	}
	for _, t := range q.subtotals {
		all = append(all, candidate{id: t.Entry().ID, high: float64(t.Entry().Value)})
	}
	return choice{names: bestCandidates(all, n)}.ids()
}

// retune splits the thresholds anew if they have strayed from the view's α, and returns how long they would take.
func (q *Query) retune(g *Guess) (seconds float64) {
	var known []int
	var planned float64
	most := 0
	for b, m := range q.members {
		if r := cmp.Or(m.fresh(), m.Last); r != nil {
			known, planned = append(known, b), planned+float64(g.forBranch(m.Number).level.Ceiling())
			most = max(most, len(r.Ceilings))
		}
	}
	alpha, now := min(max(cmp.Or(g.alpha, alphas[0]), lowestAlpha), highAlpha), planned/float64(g.Tau)
	if !q.unscaled && math.Abs(now-alpha) < alphaDrift && float64(q.floor)/float64(g.Tau) < alpha+2*alphaDrift || planned == 0 && (g.Tau == 1 || q.floor == 0 && most <= fewCeilings) {
		return 0
	}
	// A rise is limited, so that nothing that was short of near can survive it.
	if g.alpha = alpha; q.count > 0 {
		alpha = min(alpha, 1-(1+nearShare)/2*float64(q.slack(g.Tau))/float64(g.Tau))
	}
	curves := q.curves(known)
	s := splitter{curves: curves}.split(share(g.Tau, alpha) - 1)
	if s.ceilings > fleetCeilings || math.IsInf(s.seconds, 1) {
		return math.Inf(1)
	}
	g.setThresholds(q.members, curves, s)
	return s.seconds
}

// dropIdleNames takes from g the names that are far from the cut, once they are worth a change.
func (q *Query) dropIdleNames(g *Guess) {
	var small []int
	for i := range q.names.Len() {
		if _, upper := q.sum.Named(i); upper < share(g.Tau, idleShare) {
			small = append(small, i)
		}
	}
	worthAChange := func(idle int) bool { return idle > (q.names.Len()-idle)/4+8 }
	if !worthAChange(len(small)) {
		return
	}
	// excess has by how much each small item's bound would be above the thresholds if it were not named.
	excess, floor := make([]uint64, len(small)), uint64(0)
	// Most branches share their names, so those are compared with the query's only when they change.
	from, match, values := q.names, proof.NewMatch(q.names, q.names), make([]uint64, q.names.Len())
	for b, r := range q.reports {
		if r == nil {
			continue
		}
		threshold := g.forBranch(q.members[b].Number).level.Ceiling()
		floor += threshold
		if r.Names != from {
			from, match = r.Names, proof.NewMatch(r.Names, q.names)
			clear(values)
		}
		match.CopyValues(values, r.Values)
		for n, i := range small {
			if value := values[i]; value > threshold {
				excess[n] += item.LevelOf(value).Ceiling() - threshold
			}
		}
	}
	cut, idle := share(max(1, g.Tau-min(g.Tau, floor)), idleShare), map[item.ID]bool{}
	for n, i := range small {
		if excess[n] < cut {
			idle[q.names.IDs()[i]] = true
		}
	}
	// An item may be named only because others share its fingerprint.
	if worthAChange(len(idle)) && q.count > 0 {
		peaks, _ := q.sum.Peaks(max(1, cut/2))
		crowded := map[item.Fingerprint]bool{}
		for _, peak := range peaks {
			crowded[peak.Fingerprint] = peak.Excess >= cut/2
		}
		maps.DeleteFunc(idle, func(id item.ID, _ bool) bool { return crowded[id.Fingerprint(q.bits())] })
	}
	if worthAChange(len(idle)) {
		g.names = proof.NewNames(slices.DeleteFunc(slices.Clone(q.names.IDs()), func(id item.ID) bool { return idle[id] }))
		g.keys = maps.Clone(g.keys)
	}
	if g.names != q.names {
		maps.DeleteFunc(g.keys, func(id item.ID, _ string) bool { _, named := g.names.Index(id); return !named })
	}
}
