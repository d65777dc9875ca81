package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// A view is kept so that its next proof closes in one round: whatever comes near
// the cut is named, and the thresholds sum to a steady fraction of τ.
const (
	// A name is idle when its item is below this fraction of the slack.
	idleFraction = 0.4
	// A guess may keep harmlessNames idle names. They cost almost nothing, and save a round if one of those items jumps.
	harmlessNames = 256
	// A refresh names up to nearNames items that are only near the cut. The next question may have to send them.
	nearNames = 500
	// keyFraction of τ is where a named item's key is fetched ahead of need.
	keyFraction = 0.6
	// A view's thresholds are split anew when α has strayed by alphaDrift since the last time.
	alphaDrift = 0.1
	// A question for up to firstTierK items is of the first tier.
	firstTierK = 150
	// fewCeilings fit a packet with room to spare.
	fewCeilings = 200
)

// A Guess is what a first round asks for: the names, and a threshold for each
// branch. It is a cache, and it never changes once made.
type Guess struct {
	// K is the largest k that it is meant to prove.
	K int
	// Tau is about the K-th largest total.
	Tau uint64
	// Unsettled means that a Refresh would make the next query more likely to take one round.
	Unsettled bool

	names *proof.Names
	keys  map[item.ID]string
	// encoding and forecast may be nil, or on other names.
	encoding *report.Encoding
	forecast *forecast
	// best has the largest items with their totals if K is large, so that a question of the first tier can do without the other names.
	best []candidate
	// items is about how many the branches have together. The more there are, the longer a name must be.
	items float64
	alpha float64
	// branches is by the branch's number.
	branches []threshold
	lifting
	// Tau and the thresholds are for the window that starts at since.
	since int64
	// newcomers is the version of the Newcomers whose items have been named.
	newcomers uint64
}

// A threshold is a branch's level and the cap of its cells, and about how many ceilings that gives it.
type threshold struct {
	ceilings   uint32
	level, cap item.Level
	set        bool
}

// newGuess returns a guess with some names and the keys that the query has for them, but no thresholds yet.
func (q *Query) newGuess(names *proof.Names, newcomers uint64) *Guess {
	g := &Guess{K: q.depth, since: q.Selection.Since, names: names, keys: make(map[item.ID]string, names.Len()), newcomers: newcomers}
	for _, id := range names.IDs() {
		if key := q.key(id); key != "" {
			g.keys[id] = key
		}
	}
	return g
}

// startFrom makes g the query's guess. It adds the newcomers that might matter and have not been offered to g before.
func (q *Query) startFrom(g *Guess) {
	if n := q.Newcomers; n != nil && n.version != g.newcomers {
		rising := n.since(g.newcomers, q.Selection, g.Tau, 64+g.K/2)
		g = g.naming(rising)
		g.expecting(rising)
		g.newcomers = n.version
	}
	q.Guess, q.names = g, g.names
}

// Covers reports whether g is meant to prove the top k. It may be nil.
func (g *Guess) Covers(k int) bool { return g != nil && g.K >= k }

// Bytes is roughly the memory that g holds, with the forms of its names that reports share.
func (g *Guess) Bytes() int {
	size := item.IDBytes*(3*g.names.Len()+cap(g.names.IDs())) + 8*len(g.branches) + 64*cap(g.best) + g.encoding.Bytes() + g.forecast.bytes()
	for _, key := range g.keys {
		size += 80 + len(key)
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
// gets a small fraction of τ, and raises that itself if it must.
func (g *Guess) forBranch(number int) threshold {
	if number < len(g.branches) && g.branches[number].set {
		return g.branches[number]
	}
	return threshold{ceilings: uint32(8 * g.K), level: item.LevelOf(min(g.Tau/uint64(4*len(g.branches)+8), item.MaxValue))}
}

// setThresholds takes a split's thresholds for the members that have curves.
func (g *Guess) setThresholds(members []member, s split) {
	g.branches, g.alpha = slices.Clone(g.branches), float64(s.thresholdSum)/float64(g.Tau)
	g.lifting = s.lifting
	for b, c := range s.curves {
		if c != nil {
			g.setThreshold(members[b].Number, threshold{uint32(s.count(b)), s.levels[b], s.caps[b], true})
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
	for _, id := range slices.SortedFunc(maps.Keys(keys), item.ID.Compare) {
		if _, named := g.names.Index(id); !named && len(ids) < mostGuessNames(g.K) {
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

// nextGuess returns the guess for the view's next query, and the seconds that any new ceilings will take.
func (q *Query) nextGuess() (g *Guess, seconds float64) {
	g = q.newGuess(proof.NoNames, q.Newcomers.latest())
	if q.Guess != nil {
		*g = *q.Guess
	}
	g.K, g.Tau, g.since = q.depth, q.deepTau, q.Selection.Since
	if g.items == 0 {
		g.items = q.items()
	}
	if g.K > firstTierK {
		g.best = merged(nil, q.known, 2*firstTierK)
		for i := range g.best {
			g.best[i].lent = true
		}
	}
	// A branch that has overrun will be back with its threshold, so the others must not be given its part of τ.
	if len(q.overran) == 0 {
		seconds = q.retune(g)
	}
	idle := fractionOf(max(1, g.Tau-min(g.Tau, q.plannedThresholdSum(g))), idleFraction)
	q.dropIdleNames(g, idle)
	learned := q.openedWorthNaming(max(idle, fractionOf(g.Tau, 0.5)))
	for _, id := range g.names.IDs() {
		if g.keys[id] == "" {
			learned[id] = q.key(id)
		}
	}
	g = g.naming(learned)
	q.encode(g)
	// One branch's leaders have left it no base, and the guess no names near the cut.
	alone := q.count == 1 && q.hasAloneDecided() && !q.members[0].listedAll()
	g.Unsettled = len(q.lacking) == 0 && (alone || len(q.unnamedNear(g)) > 0 || len(q.keylessNames(fractionOf(q.deepTau, keyFraction))) > 0)
	return g, seconds
}

// openedWorthNaming returns, with their keys, the opened items that reach some total. It adds the
// largest item under each opened fingerprint that is still near the cut, or that would survive every time.
func (q *Query) openedWorthNaming(least uint64) map[item.ID]string {
	keys, near := map[item.ID]string{}, map[item.Fingerprint]bool{}
	if len(q.subtotals) == 0 {
		return keys
	}
	for _, peak := range q.nearPeaks() {
		near[peak.Fingerprint] = peak.Excess >= q.near()
	}
	for _, t := range slices.SortedFunc(slices.Values(q.subtotals), bySubtotal) {
		e := t.Entry()
		if fp := e.ID.Fingerprint(q.bits()); len(keys) < maxNames(q.depth) && (e.Value >= least || near[fp]) {
			keys[e.ID], near[fp] = cmp.Or(e.Key, q.key(e.ID)), false
		}
	}
	return keys
}

// unnamedNear returns the unopened peaks near the cut that g has room to name, the highest first.
func (q *Query) unnamedNear(g *Guess) []proof.Peak {
	near, _ := q.peaksAbove(q.near())
	return near[:min(len(near), max(g.K, nearNames), max(0, maxNames(g.K)-g.names.Len()))]
}

// plannedThresholdSum returns the sum of the thresholds that g gives to the branches that have reported.
func (q *Query) plannedThresholdSum(g *Guess) (sum uint64) {
	for _, b := range q.reported() {
		sum += g.forBranch(q.members[b].Number).level.Ceiling()
	}
	return sum + g.reserved
}

// reported returns the present branches that some report speaks for.
func (q *Query) reported() (branches []int) {
	for b, r := range q.reports {
		if r != nil && !q.members[b].Absent {
			branches = append(branches, b)
		}
	}
	return branches
}

// retune splits the thresholds anew if α has strayed since the last time, and returns how long the new ceilings would take.
func (q *Query) retune(g *Guess) (seconds float64) {
	// The thresholds that the branches have used may be higher than those that were planned.
	planned, used := float64(q.plannedThresholdSum(g))/float64(g.Tau), float64(q.thresholdSum)/float64(g.Tau)
	steady := math.Abs(planned-g.alpha) < alphaDrift && used < g.alpha+alphaDrift && planned > g.alpha/2 && !q.isOutdated(g.lifting)
	// With few items there need be no thresholds at all.
	few := used == 0 && !slices.ContainsFunc(q.reports, func(r *report.Report) bool { return r != nil && r.Ceilings.Len() > fewCeilings })
	if steady || planned == 0 && (few || g.Tau == 1) {
		return 0
	}
	curves := q.curves(q.reported())
	defer release(curves)
	// If the sum is to rise, no threshold need fall, which would cost its branch new ceilings.
	for b, c := range curves {
		if c != nil && used < g.alpha {
			c.lowest = item.LevelOf(q.reports[b].Told().Threshold)
		}
	}
	s := q.split(curves, float64(g.Tau), g.Tau)
	if !s.impossible {
		g.setThresholds(q.members, s)
	}
	return q.slowest(q.reporting(choice{split: s}))
}

// dropIdleNames takes from g the names whose totals are below some figure, once they are so many as to be worth a change.
func (q *Query) dropIdleNames(g *Guess, idle uint64) {
	var busy []item.ID
	for i, id := range q.names.IDs() {
		if _, upper := q.whole.Named(i); upper >= idle {
			busy = append(busy, id)
		}
	}
	if q.names.Len()-len(busy) > len(busy)/4+harmlessNames {
		fewer := q.newGuess(proof.NewNames(busy), 0)
		g.names, g.keys = fewer.names, fewer.keys
	}
}
