package plan

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// MaxK is the most items that a question may ask for.
const MaxK = 10_000

// Options say what a query is about, and what it may start from.
type Options struct {
	// Selection is the question's, and Start when it began. Every read of the job is sent after that.
	Selection item.Selection
	Start     time.Time
	// Also has the other counters that each row is to have.
	Also item.CounterSet
	// Before is the window with which the question compares its own, if any.
	Before item.Window
	// Rises, for a selection by rise, is how many of the k items the answer is to list.
	Rises int
	// View tells the branches which of their reports replace one another. With 0 they keep none.
	View uint32
	// Guess is what earlier queries on the view have left, perhaps on an earlier window. Without
	// one for at least this k, the query makes its own from the Catalogue. Any of these may be nil.
	Guess     *Guess
	Catalogue *Catalogue
	Newcomers *Newcomers
	// Shelf has the outlines of missing branches. It may be nil.
	Shelf *outline.Shelf
	// Lender, if it has Reports, stands in for what the view itself lacks.
	Lender Lender
	// Depth is the k for which the view is to be kept ready, if that is more than the question's.
	Depth int
	// Budget is how many seconds the proof may take.
	Budget float64
	// Alpha, if not 0, replaces the planner's choice.
	Alpha float64
	// Salt is for the names of a second round. No branch must be able to foresee it.
	Salt uint64
	// GuessLater lets a query that has taken one round end without a new Guess: see Result.NextGuess.
	GuessLater bool
}

// A Query finds the top k in at most three rounds:
//
//  1. Pin, and try a guess (first.go): each branch reports on the items that are
//     expected to matter. Without a guess it sends its leaders instead.
//  2. If any report is lacking or too coarse (reports.go): name the best candidates,
//     split less than τ into thresholds, and fetch reports.
//  3. Open the fingerprints that survive (closing.go): fetch the exact values under them, and the keys.
//
// A stage with nothing to ask is skipped. docs/internals/proof.md shows why stage 3 always ends the query.
type Query struct {
	rounds
	Options
	question *proof.Question
	// given is the guess that the query started with, whose memory is its view's.
	given *Guess
	// mayHave says whether a key can be in the selection.
	mayHave  func(key string) bool
	k, depth int
	// names are the items that the newest reports were asked for.
	names *proof.Names
	// namesBeforeList are those that a list of everything has taken the place of.
	namesBeforeList *proof.Names
	// sampled has a few members' earlier reports, whose increments show the names' units.
	sampled map[int]*report.Report
	// expected is the τ of the first round's guess, or 0.
	expected uint64
	// sizes, unless it is nil, has how many selected items the catalogue expects at each branch.
	sizes []float64
	// spent estimates the seconds that the rounds so far have taken.
	spent float64
	// catalogued is about the part of the catalogue's keys that are under the prefix. It is 0 until it is needed.
	catalogued float64
	// shortfall is set once a stage has looked too long for the budget.
	shortfall *shortfall
	// round is the one under way. overran has the branches for which an earlier one, other than a trial, was too much.
	round   *Round
	overran []int

	assessment
	overlap
	list *proof.List
	// opened counts the fingerprints that the list has been asked for. A list of everything, without keys, may keep mostTies.
	opened, mostTies int
	// listing means that the present round has lists, and listedAll that they have had every item.
	listing, listedAll bool

	// settled means that a query by rise has ended before its own ranking was proven.
	settled bool
	// outlined counts the missing branches for which outlines have been looked for.
	outlined int

	result Result
}

// NewQuery returns a job that finds the top k.
func NewQuery(fleet Fleet, k int, branches []Branch, options Options) *Query {
	q := &Query{rounds: newRounds(fleet, branches), Options: options, given: options.Guess, k: k, depth: max(k, options.Depth), names: proof.NoNames}
	q.also, q.mayHave = options.Also, options.Selection.Sieve()
	q.before = options.Before
	q.question = q.newQuestion(options.Selection, options.Start)
	return q
}

// Next implements Job.
func (q *Query) Next() *Round {
	if len(q.late) > 0 {
		return q.nextWithoutTheLate()
	}
	if q.round != nil && !q.round.Trial {
		q.overran = append(q.overran, q.round.overran...)
	}
	round := q.begin(q.nextRound())
	if round == nil {
		q.round = nil
		q.conclude()
		return nil
	}
	q.account(round)
	return round
}

// account notes the time and the memory of a round that has begun.
func (q *Query) account(round *Round) {
	q.round = round
	q.spend(round)
	q.shed(round)
	round.State, round.Growth = q.stateBytes(round)
	if q.Guess != nil {
		round.Census = &CensusUse{q.Guess.hard, q.Guess.lift > 0}
	}
}

func (q *Query) nextRound() *Round {
	if q.count == 0 && len(q.present()) > 0 {
		return q.askFirst()
	}
	q.listing = false
	q.reviewShortfall()
	q.assess(q.bestReports())
	q.settled = q.hasSettledRises()
	if len(q.present()) == 0 || q.count == 3 || q.settled {
		return nil
	}
	if q.count == 1 && q.knowsEveryItem() {
		q.nameTheListed()
	} else if q.count == 1 && q.hasAloneDecided() {
		q.names = q.reports[0].Names
		q.Guess = q.newGuess(q.names, q.Newcomers.latest())
		q.assess(q.bestReports())
	} else if q.count == 1 && q.needsReports() {
		return q.askForReports()
	}
	return q.askToClose()
}

var (
	errGarbled   = errors.New("its report does not match its digest")
	errOmitted   = errors.New("its list lacks an item that it has given a value")
	errUnfounded = errors.New("it has no item for one of its ceilings or runners-up")
)

// Accept implements Job.
func (q *Query) Accept(b int, reply *report.Reply) error {
	// Only a first round can be garbled through no fault of the branch, since later ones have longer names.
	first := q.count == 1 || q.members[b].late
	if !first && (reply.Garbled || q.members[b].fresh() == nil && !reply.Reported) {
		return errGarbled
	}
	if reply.Leaders != nil {
		for _, e := range reply.Leaders.Entries {
			if e.Key != "" {
				q.keys[e.ID] = e.Key
			}
		}
	}
	err := q.rounds.Accept(b, reply)
	if err != nil || first || !q.listing {
		return err
	}
	if !q.members[b].keeps(reply, q.bits()) {
		return errUnfounded
	}
	if q.members[b].omits(reply) {
		return errOmitted
	}
	return q.list.Page(b, reply.Page())
}

// Lose implements Job.
func (q *Query) Lose(b int) {
	q.rounds.Lose(b)
	q.members[b].late = false // so that an earlier report stands in for it
	if q.listing {
		q.list.Abandon(b)
	}
}

// Paused implements Job.
func (q *Query) Paused(b int) bool { return q.listing && q.list.Paused(b) }

// bestReports returns the report that speaks for each branch, or nil. An earlier one stands in only for a branch that is absent.
func (q *Query) bestReports() []*report.Report {
	reports := make([]*report.Report, len(q.members))
	for b := range q.members {
		m := &q.members[b]
		reports[b] = m.fresh()
		if reports[b] == nil && m.Absent && !m.late {
			if m.standIn == nil {
				m.standIn = q.standIn(b)
			}
			reports[b] = m.standIn
		}
	}
	return reports
}

// key returns the key of an item, or "". One that the selection rules out counts as unknown: a branch that
// claims the item is then asked for its key, and is refused whether it sends that or withholds it.
func (q *Query) key(id item.ID) string {
	key := cmp.Or(q.keys[id], q.Guess.key(id), q.Lender.Guess.key(id))
	if key == "" {
		key = q.Catalogue.key(id)
	}
	if key == "" || !q.mayHave(key) {
		return ""
	}
	return key
}

// An Interim is how far a proof has come.
type Interim struct {
	// Tau is the k-th largest lower bound, and at least 1.
	Tau                   uint64
	Candidates, Survivors int
}

// Interim returns the state of the proof as of the last call of Next.
func (q *Query) Interim() Interim {
	return Interim{q.tau, q.names.Len() + len(q.subtotals), q.survivors}
}

// A Result is the outcome of a query.
type Result struct {
	proof.Verdict
	// Totals has about the sum of each branch's selected values, or 0.
	Totals []float32
	// Sampled means that some of those are estimates.
	Sampled bool
	// OverBudget lists the branches whose part of the proof did not fit the budget. Some may have been
	// asked for it even so, and lost. Needed is a budget in seconds that would have been enough.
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
	// What the reports have proven still holds for a branch that has not finished its list.
	if q.listedAll && q.hasLostAny() {
		q.whole = proof.Add(q.question, q.namesBeforeList, boundsOf(q.reports))
	}
	evidence := proof.Evidence{List: q.list, Key: q.key, GivenUp: q.absent, Thorough: true}
	q.result = Result{Verdict: q.whole.Judge(q.k, evidence)}
	q.result.Totals, q.result.Sampled = q.totalsOf(q.reports)
	if !q.result.Exact() && !q.settled {
		q.result.OverBudget, q.result.Needed = q.overBudget()
	}
	if len(q.result.OverBudget) > 0 {
		evidence.GivenUp = slices.Concat(q.absent, q.result.OverBudget)
		sum := q.whole
		if spared := q.spared(); len(spared) > 0 {
			// A list of everything takes the place of the names, which are all that is left without it.
			sum, evidence.List = q.shortfall.before, nil
			evidence.GivenUp = slices.DeleteFunc(evidence.GivenUp, func(b int) bool { return slices.Contains(spared, b) })
		}
		q.result.Verdict = sum.Judge(q.k, evidence)
	}
	if q.GuessLater && q.count == 1 {
		q.result.NextGuess = q.leaveGuess
	} else {
		q.result.Guess = q.leaveGuess()
	}
}

// leaveGuess returns the Result's Guess. A query that is over budget has still found a better τ
// and names, and the next goes on from there, unless their thresholds would fill the links again.
func (q *Query) leaveGuess() *Guess {
	if q.listedAll || q.count < 2 && len(q.absent) == len(q.members) {
		return nil
	}
	g, seconds := q.nextGuess()
	if len(q.result.OverBudget) > 0 && seconds > q.guessSeconds() {
		return nil
	}
	return g
}
