package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// MaxK is the most items that a question may ask for.
const MaxK = 10_000

// Options shape a query. None of them can change its ranking.
type Options struct {
	// Selection is the question's, and Start when it began. Every read of the job is sent after that.
	Selection item.Selection
	Start     time.Time
	// Also has the other counters that each row is to have.
	Also item.CounterSet
	// View tells the branches which of their reports replace one another. With 0 they keep none.
	View uint32
	// Guess is what earlier queries on the view have left. Without one for at
	// least this k, the query makes its own from the Catalogue. Any of these may be nil.
	Guess     *Guess
	Catalogue *Catalogue
	Newcomers *Newcomers
	// Lender, if it has Reports, stands in for what the view itself lacks.
	Lender Lender
	// Depth is the k for which the view is to be kept ready, if that is more than the question's.
	Depth int
	// Budget is how many seconds the proof may be expected to take.
	Budget float64
	// Alpha, if not 0, replaces the planner's choice.
	Alpha float64
	// GuessLater lets a query that has taken one round end without a new Guess: see Result.NextGuess.
	GuessLater bool
}

// A Query finds the top k in at most three rounds:
//
//  1. Pin, and try a guess: each branch reports on the items that are expected
//     to matter. Without a good guess it sends its leaders instead.
//  2. If any report is lacking or too coarse: name the best candidates, split
//     less than τ into thresholds, and fetch reports.
//  3. Open the fingerprints that survive: fetch the exact values under them, and the keys.
//
// A step with nothing to ask is skipped. docs/proof.md shows why step 3 always ends the query.
type Query struct {
	rounds
	Options
	question *proof.Question
	k, depth int
	// from is the guess that it started from, or nil.
	from *Guess
	// expected is the τ of the first round's guess, or 0. Misled means that one branch's earlier claims had made it far too high.
	expected uint64
	misled   bool
	// names are the items that the newest reports were asked for.
	names *proof.Names
	// sizes has about how many items each branch has, by the catalogue. It may be nil.
	sizes []float64
	// narrow means that every branch can probably list them all at once.
	narrow bool
	// unscaled means that the guess is from the counts of all time, so its thresholds are far too high for the window.
	// Each branch is asked instead for as many ceilings as they would give, whatever threshold that takes.
	unscaled bool
	// spent estimates the seconds that the rounds so far have taken.
	spent float64
	// shortfall is set when a step was cut down to fit the budget.
	shortfall *shortfall
	// ventured is set when the last round has opened only the likeliest survivors, since all would not fit.
	ventured *shortfall
	// overBudget lists the branches whose share of the proof was too large to ask for.
	overBudget []int

	assessment
	list *proof.List
	// listing means that the present round has lists, and listedAll that they have had every item.
	listing, listedAll bool

	result Result
}

// NewQuery returns a job that finds the top k.
func NewQuery(fleet Fleet, k int, branches []Branch, options Options) *Query {
	q := &Query{rounds: newRounds(fleet, branches), Options: options, k: k, depth: max(k, options.Depth), names: proof.NoNames}
	q.also = options.Also
	q.question = q.newQuestion(options.Selection, options.Start)
	return q
}

// Next implements Job.
func (q *Query) Next() *Round {
	var round *Round
	switch {
	case q.count == 0:
		round = q.askFirst()
	case q.assess() == 0:
	case q.count == 1 && !q.nameTheListed() && q.needsReports():
		round = q.askForReports()
	case q.count < 3:
		round = q.askToClose()
	}
	if round == nil {
		q.conclude()
		return nil
	}
	if q.begin(round) == nil {
		return q.Next()
	}
	q.spent += q.seconds(round)
	return round
}

var errGarbled = errors.New("its report does not match its digest")

// Accept implements Job.
func (q *Query) Accept(b int, reply *report.Reply) error {
	if q.count > 1 && q.members[b].said.Report == nil && !reply.Reported || q.count > 1 && reply.Garbled {
		return errGarbled
	}
	for i := 0; reply.Leaders != nil && i < len(reply.Leaders.Entries); i++ {
		if e := reply.Leaders.Entries[i]; e.Key != "" {
			q.keys[e.ID] = e.Key
		}
	}
	if err := q.rounds.Accept(b, reply); err != nil || !q.listing {
		return err
	}
	return q.list.Page(b, reply.Page())
}

// Lose implements Job.
func (q *Query) Lose(b int) {
	if q.rounds.Lose(b); q.listing {
		q.list.Abandon(b)
	}
}

// Paused implements Job.
func (q *Query) Paused(b int) bool { return q.listing && q.list.Paused(b) }

// bound returns the report that speaks for branch b: one on its pinned snapshot,
// or else the best that there is on an earlier one, or nil.
func (q *Query) bound(b int) *report.Report {
	m := &q.members[b]
	if m.fresh() != nil {
		return m.fresh()
	}
	if m.standIn == nil {
		m.standIn = q.standIn(b)
	}
	return m.standIn
}

// key returns the key of an item that the question is about, or "".
func (q *Query) key(id item.ID) string {
	key := cmp.Or(q.keys[id], q.Guess.key(id), q.Lender.Guess.key(id))
	if key == "" {
		key = q.Catalogue.key(id)
	}
	if !strings.HasPrefix(key, q.Selection.Prefix) {
		return ""
	}
	return key
}

// nearShare sets which fingerprints are near the cut: those whose excess is at
// least this share of the slack, which is τ less the sum of the thresholds.
// At the whole slack a fingerprint survives.
const nearShare = 0.75

// An assessment is what the replies so far add up to.
type assessment struct {
	reports   []*report.Report
	sum       *proof.Sum
	subtotals []*proof.Subtotal
	// tau is the k-th largest lower bound, and deepTau the depth-th. Both are at least 1.
	tau, deepTau uint64
	// totals has the lower bounds of the names and the subtotals, in no order.
	totals []uint64
	// floor is the sum of the present branches' thresholds.
	floor uint64
	// lacking are the present branches that have not given the value of every name.
	lacking []int
	absent  []int
	// peaks has the present branches' excess under the fingerprints near the cut, the
	// highest first, and below bounds it under all others. It is nil until it is needed.
	peaks []proof.Peak
	below uint64
	// survivors is how many fingerprints stood between the reports and the proof.
	survivors int
	// peaksHeld is about the part of those under which a branch may have an item.
	peaksHeld float64
}

// assess brings the assessment up to date, and returns how many branches are present.
func (q *Query) assess() (present int) {
	a := assessment{reports: make([]*report.Report, len(q.members)), sum: q.sum}
	for b := range q.members {
		m := &q.members[b]
		if a.reports[b] = q.bound(b); m.Absent {
			a.absent = append(a.absent, b)
			continue
		}
		if present++; m.fresh() != nil {
			a.floor += m.fresh().Threshold
		}
		if r := m.fresh(); r == nil || !r.Complete() && !(m.said.Reported && gives(r, q.names)) {
			a.lacking = append(a.lacking, b)
		}
	}
	if a.sum == nil || a.sum.Names() != q.names || !slices.Equal(a.reports, q.reports) {
		a.sum = proof.Add(q.question, q.names, boundsOf(a.reports))
	}
	totals := make([]uint64, q.names.Len())
	for i := range totals {
		totals[i], _ = a.sum.Named(i)
	}
	if q.listing = false; q.list != nil {
		a.subtotals = slices.DeleteFunc(q.list.Subtotals(), func(t *proof.Subtotal) bool { return t.Entry().Value == 0 })
	}
	for _, t := range a.subtotals {
		if i, named := q.names.Index(t.Entry().ID); named {
			totals[i] = max(totals[i], t.Entry().Value)
		} else {
			totals = append(totals, t.Entry().Value)
		}
	}
	a.totals, a.tau, a.deepTau = totals, kth(totals, q.k), kth(totals, q.depth)
	if q.assessment = a; len(a.lacking) == 0 && !q.listedAll && q.slack(q.tau) > 0 {
		survivors, _ := q.peaksAbove(q.slack(q.tau))
		q.survivors, q.peaksHeld = len(survivors), q.sampleHolders(survivors)
	}
	return present
}

// gives reports whether a report has the exact value of each name.
func gives(r *report.Report, names *proof.Names) bool {
	loose := func(id item.ID) bool { lower, upper := r.Of(id); return lower < upper }
	return r.Names == names || r.Threshold == 0 && !slices.ContainsFunc(names.IDs(), loose)
}

// likelyTau estimates what τ will be once the highest peaks have been opened.
// It takes each for one item, which is nearly always so, but proves nothing.
func (q *Query) likelyTau() uint64 {
	totals, present := slices.Clone(q.totals), q.present()
	peaks, _ := q.peaksAbove(q.slack(q.tau))
	for _, peak := range peaks[:min(len(peaks), 2*q.k)] {
		// The ceilings add up to the excess and the thresholds of their branches, which a sample shows.
		var under, sampled float64
		for i := 0; i < len(present); i += 1 + len(present)/64 {
			cover := q.sum.Cover(present[i])
			if sampled += float64(cover.Threshold); cover.Excess(peak.Fingerprint) > 0 {
				under += float64(cover.Threshold)
			}
		}
		totals = append(totals, uint64((float64(peak.Excess)+float64(q.floor)*under/max(sampled, 1))/overshoot))
	}
	return kth(totals, q.k)
}

// slack returns the excess at which a fingerprint's upper bound reaches tau.
// It is 0 if the thresholds alone reach it.
func (q *Query) slack(tau uint64) uint64 { return tau - min(tau, q.floor) }

// near returns the excess from which a fingerprint is worth knowing about.
func (q *Query) near() uint64 {
	return share(max(1, cmp.Or(q.slack(q.deepTau), q.slack(q.tau), q.floor/4)), nearShare)
}

// peaksAbove returns the unopened peaks whose excess over the present branches
// is at least cut, the highest first, and whether those are all. No round can learn
// more from an absent branch, so its ceilings widen bounds but make nothing survive.
func (q *Query) peaksAbove(cut uint64) (found []proof.Peak, all bool) {
	for _, peak := range q.allPeaks() {
		if peak.Excess < max(1, cut) {
			break
		} else if q.list == nil || !q.list.Opened(peak.Fingerprint) {
			found = append(found, peak)
		}
	}
	return found, q.below < cut
}

// allPeaks returns the peaks near the cut, opened or not.
func (q *Query) allPeaks() []proof.Peak {
	if q.peaks != nil {
		return q.peaks
	}
	peaks, below := q.sum.Peaks(q.near())
	slices.SortFunc(peaks, func(a, b proof.Peak) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	for _, b := range q.absent {
		cover, rest := q.sum.Cover(b), peaks
		for _, c := range cover.Ceilings {
			if len(rest) == 0 {
				break
			} else if rest[0].Fingerprint > c.Fingerprint() {
				continue
			}
			i, found := slices.BinarySearchFunc(rest, c.Fingerprint(), func(p proof.Peak, fp item.Fingerprint) int { return cmp.Compare(p.Fingerprint, fp) })
			if rest = rest[i:]; found {
				rest[0].Excess -= c.Level().Ceiling() - cover.Threshold
			}
		}
	}
	slices.SortStableFunc(peaks, func(a, b proof.Peak) int { return cmp.Compare(b.Excess, a.Excess) })
	q.peaks, q.below = append([]proof.Peak{}, peaks...), below
	return q.peaks
}

// A Standing is how far a proof has come.
type Standing struct {
	// Tau is the k-th largest lower bound, and at least 1.
	Tau                   uint64
	Candidates, Survivors int
}

// Standing returns the state of the proof as of the last call of Next.
func (q *Query) Standing() Standing {
	return Standing{q.tau, q.names.Len() + len(q.subtotals), q.survivors}
}

// A Result is the outcome of a query.
type Result struct {
	proof.Verdict
	// Totals has about the sum of each branch's selected values, or 0.
	Totals []float32
	// OverBudget lists the branches whose share of the proof was too large to ask
	// for, and Needed is a budget in seconds that would have been enough.
	OverBudget []int
	Needed     float64
	// Guess is for the view's next query. It is nil if no cheap proof was found.
	Guess *Guess
	// NextGuess is nil unless the Guess has been left for later. It makes that, which may take long.
	NextGuess func() *Guess
}

// Result returns the outcome, once Next has returned nil.
func (q *Query) Result() Result { return q.result }

func (q *Query) conclude() {
	evidence := proof.Evidence{List: q.list, Key: q.key, GivenUp: slices.Concat(q.absent, q.overBudget)}
	verdict := q.sum.Judge(q.k, evidence)
	if q.ventured != nil && !verdict.Exact() && len(q.absent) == 0 {
		q.giveUp(q.ventured)
		evidence.GivenUp = q.overBudget
		verdict = q.sum.Judge(q.k, evidence)
	}
	q.result = Result{Verdict: verdict, Totals: q.totalsOf(q.reports), OverBudget: q.overBudget}
	if len(evidence.GivenUp) > 0 {
		q.judgeAgain(evidence)
	}
	if len(q.overBudget) > 0 {
		q.result.Needed = min(q.shortfall.seconds, math.MaxFloat32)
	}
	if q.GuessLater && q.count == 1 {
		q.result.NextGuess = q.leaveGuess
	} else {
		q.result.Guess = q.leaveGuess()
	}
}

// leaveGuess returns the Result's Guess. A query that is over budget has still
// found a better τ and names, and the next goes on from there.
func (q *Query) leaveGuess() *Guess {
	if q.listedAll || len(q.absent) == len(q.members) {
		return nil
	}
	g, seconds := q.nextGuess()
	if q.misled {
		g.highestTau = q.expected
	}
	if len(q.overBudget) == 0 {
		g.highestTau = 0
	} else if seconds <= q.guessSeconds() || g.collapsed() {
		g.failure = &failure{q.result.Needed, q.from}
	} else {
		return nil
	}
	return g
}
