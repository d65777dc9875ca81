package topk

import (
	"cmp"
	"math"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// Options shape an adaptive question. None of them can change its answer.
type Options struct {
	// View tells the branches which of their reports replace one another.
	View uint32
	// Memory is what earlier questions on the view have left, or nil.
	Memory *Memory
	// Budget is how many seconds the proof may be expected to take.
	Budget float64
	// Thorough makes a question also learn what would keep the next ones to one round.
	Thorough bool
	// ReportsOnly ends the question after its first round, with a Lesson but no Result worth reading.
	ReportsOnly bool
	// Alpha, if not 0, replaces the planner's choice.
	Alpha float64
	// Bits, if not 0, replaces item.FingerprintBits.
	Bits int
}

// An Adaptive is a question that follows the default plan:
//
//  1. Pin. A branch sends its report as a difference from its last, or else its leaders.
//  2. If any report is lacking or too coarse: name the best candidates, split ατ
//     into thresholds, and fetch reports.
//  3. Open the fingerprints that survive: fetch the exact values under them, and the keys.
//
// A step with nothing to ask is skipped. docs/proof.md shows why the result is
// exact and why step 3 always ends the question.
type Adaptive struct {
	*Question
	Options
	// depth is the k for which the view is kept ready: k or more.
	depth int
	parts []part
	// roll is the named items: those that the newest reports were asked for.
	roll *roll
	// rethresholded means that step 2 has chosen some thresholds anew.
	rethresholded bool
	// spent estimates the seconds that the rounds so far have taken.
	spent float64
	// shortfall is set when a step was cut down to fit the budget.
	shortfall *shortfall

	proof
	opened map[item.Fingerprint]bool
	// listedAll means that the branches listed every item, so the roll and the ceilings play no part.
	listedAll bool
	tallies   []*tally
	// keep is how many tallies are kept. Of the rest, outranked bounds those
	// with a key and dropped those without.
	keep               int
	outranked, dropped uint64

	keysMu sync.Mutex
	// keys has those that this question has fetched, and "" for those that it has asked for.
	keys map[item.ID]string
}

// A part is one branch's part in an adaptive question.
type part struct {
	// base is the report that the pending difference refers to.
	base *Report
	// reported means that the branch's report is a full one at the pinned snapshot.
	reported bool
	// leaders is nil unless the branch sent them, and depth is how many it would send.
	depth     int
	leaders   []entry
	histogram *item.Histogram
	// The branch owes the keys of these items, which it is known to hold, and of what it lists under keyed.
	owedKeys []item.ID
	keyed    []item.Fingerprint
}

// NewAdaptive returns a question for the top k.
func NewAdaptive(k int, secret item.Secret, branches []Branch, options Options) *Adaptive {
	options.Bits, options.Memory = cmp.Or(options.Bits, item.FingerprintBits), cmp.Or(options.Memory, &Memory{roll: emptyRoll})
	p := &Adaptive{
		Question: newQuestion(k, secret, branches), Options: options, depth: max(k, options.Memory.K), roll: options.Memory.roll,
		parts: make([]part, len(branches)), opened: map[item.Fingerprint]bool{}, keys: map[item.ID]string{},
	}
	for b, branch := range branches {
		p.branches[b].report = cmp.Or(branch.Last, branch.Wider)
		if branch.Last != nil {
			p.parts[b].histogram = branch.Last.histogram
		}
	}
	p.keep = maxNames(p.depth)
	p.plan, p.list = p, newListing(len(branches), p.sift)
	return p
}

// maxNames bounds the names that a view takes on as a precaution; survivors may
// double it. Each name costs every link 16 bytes once.
func maxNames(k int) int { return min(12*k+200, 3*k+2000) }

// FewRestarted is how many of so many branches can lose their bases and still
// rejoin in the first round, with higher thresholds.
func FewRestarted(branches int) int { return max(1, branches/16) }

// Familiar reports whether the question expects to need one round only.
func (p *Adaptive) Familiar() bool { return p.Memory.K >= p.k }

func (p *Adaptive) next() (round *Round) {
	if p.rounds > 0 && p.ReportsOnly {
		return nil
	} else if p.rounds > 0 {
		p.assess()
	}
	switch {
	case p.rounds == 0:
		round = p.askToPin()
	case p.rounds == 1 && p.needsReports():
		round = p.askForReports()
	case p.rounds < 3:
		round = p.askToClose()
	}
	if round != nil {
		for _, ask := range round.Asks {
			if ask != nil {
				ask.SpareBits, ask.Paged = uint32(item.FingerprintBits-p.Bits), round.Paged
			}
		}
	}
	return round
}

// askToPin is step 1.
func (p *Adaptive) askToPin() *Round {
	restarted := 0
	for b := range p.branches {
		if br := &p.branches[b]; !br.Absent && !br.HasBase() {
			restarted++
		}
	}
	// The roll of a view with few items or for a smaller k may lack the winners.
	needLeaders := !p.Familiar() || len(p.roll.ids) < p.depth
	p.spent = p.allotLeaders()
	amendments, whole := map[*roll]amendment{}, packIDs(p.roll.ids)
	round := p.askAll("differences", func(b int) *wire.Ask {
		br, part, leaders := &p.branches[b], &p.parts[b], &wire.Ask{Leaders: uint32(p.parts[b].depth)}
		ask := &wire.ReportAsk{View: p.View, FallbackLeaders: leaders.Leaders, Limit: uint32(min(1.5*br.Link.Up, 1<<20) + float64(40*p.depth))}
		switch {
		case br.Last == nil || p.Memory.Tau == 0:
			return leaders
		case br.HasBase():
			a, known := amendments[br.Last.roll]
			if !known {
				a = amend(br.Last.roll, p.roll)
				amendments[br.Last.roll] = a
			}
			part.base = br.Last
			ask.Base, ask.Drop, ask.Add, ask.Threshold = br.Last.digest, a.drop, a.add, uint32(p.Memory.threshold(br.Branch))
		case restarted <= FewRestarted(len(p.branches)):
			ask.WholeRoll, ask.Add, ask.Threshold = true, whole, uint32(p.Memory.rejoinThreshold(br.Last))
		default:
			return leaders
		}
		if needLeaders {
			return &wire.Ask{Report: ask, Leaders: leaders.Leaders}
		}
		return &wire.Ask{Report: ask}
	})
	if !p.Familiar() {
		round.Purpose = "leaders"
	}
	return round
}

// slowest returns the largest of an estimate over the present branches.
func (p *Adaptive) slowest(seconds func(l Link, b int) float64) (most float64) {
	for b := range p.branches {
		if br := &p.branches[b]; !br.Absent {
			most = max(most, seconds(br.Link, b))
		}
	}
	return most
}

func (p *Adaptive) receive(b int, tell *wire.Tell) error {
	br, part := &p.branches[b], &p.parts[b]
	ask, report := br.ask, br.report
	reported := ask.Report != nil && tell.Report != nil
	if wanted := max(ask.Leaders, ask.Report.GetFallbackLeaders()); ask.Leaders > 0 || wanted > 0 && (!reported || tell.Leaders != nil) {
		leaders, err := p.readLeaders(wanted, false, tell.Leaders)
		if err != nil {
			return err
		}
		h := new(item.Histogram)
		if wire.Unpack(tell.Leaders.Histogram, item.Levels, func(c wire.Pair) { h[c.At] = uint32(min(c.N, math.MaxUint32)) }) != nil {
			return errMalformed
		}
		part.leaders, part.histogram, report = leaders, h, leadersReport(leaders, tell.Leaders.Rest, p.Bits)
	} else if ask.Report != nil && !reported {
		return errMalformed
	}
	if reported {
		var err error
		if report, err = applyDifference(part.base, tell.Report, p.roll, item.Level(ask.Report.Threshold), p.Bits); err != nil {
			return err
		}
		for _, e := range part.leaders {
			if !report.allows(e) {
				return errContradiction
			}
		}
		report.histogram = part.histogram
	}
	if err := p.receiveListed(b, tell); err != nil {
		return err
	}
	br.report, part.reported = report, part.reported || reported
	return nil
}

// receiveListed takes the entries and keys of one page.
func (p *Adaptive) receiveListed(b int, tell *wire.Tell) error {
	ask := p.branches[b].ask
	entries, err := readEntries(tell.Listed, p.secret, ask.WholeKeys)
	if err != nil {
		return err
	}
	keys := make(map[item.ID]string, len(tell.Keys))
	for _, key := range tell.Keys {
		if item.CheckKey(key) != nil {
			return errMalformed
		}
		keys[p.secret.ID(key)] = string(key)
	}
	p.learn(keys)
	if err := p.checkKeys(b, tell.More, entries, keys); err != nil || ask.List == nil {
		return err
	}
	unnamed := entries[:0]
	for _, e := range entries {
		if !p.listedAll && !p.opening[e.id.Fingerprint(p.Bits)] {
			return errMalformed
		} else if !p.branches[b].report.allows(e) {
			return errContradiction
		}
		if _, named := p.roll.index(e.id); !named {
			e.key = cmp.Or(e.key, keys[e.id])
			unnamed = append(unnamed, e)
		}
	}
	return p.list.page(b, unnamed, tell.More)
}
