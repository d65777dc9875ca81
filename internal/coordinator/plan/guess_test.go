package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var slowLink = Link{RTT: .6, Up: 16e3, Down: 16e3, Share: 1}

// tiedDesk has so many keys that are equally popular, and a tail. Taste is how branches differ. Half of all keys are under /0/.
func tiedDesk(branches, crowd int, taste float64, link Link) *desk {
	r := rand.New(rand.NewPCG(1, 2))
	sites := make([]*site, branches)
	for b := range sites {
		counts := map[string]uint64{}
		for i := range crowd + crowd/2 {
			popularity := math.Pow(min(1, float64(crowd)/float64(i+1)), 8)
			counts[fmt.Sprintf("/%d/%050d", i%2, i)] = 1 + uint64(1e6*popularity*math.Exp(taste*r.NormFloat64()))
		}
		sites[b] = newSite(fmt.Sprint("b", b), counts)
	}
	return newDesk(sites, link)
}

func mostDown(round *Round) (most float64) {
	for _, read := range round.Reads {
		if read != nil {
			most = max(most, read.Down)
		}
	}
	return most
}

// settle refreshes a view until its branches have all its names.
func (d *desk) settle(t *testing.T, v int) {
	for range 3 {
		d.refresh(t, v, 1)
	}
}

func TestAViewNamesAWholeCrowdAndLendsIt(t *testing.T) {
	t.Parallel()
	const crowd = 1500
	d := tiedDesk(12, crowd, .05, slowLink)
	d.survey(t, 1)
	d.ask(t, 0, 10, 20)
	d.settle(t, 0)
	d.wantOneRound(t, 0, 10)

	options := d.options(1, 20)
	options.Lender = d.lender(0, 1)
	result, run := d.askWith(t, 1, 100, d.branches(1), options)
	if names := result.Guess.names.Len(); len(run.rounds) != 1 || names < crowd/2 || mostDown(run.rounds[0]) > float64(2*names) {
		t.Errorf("%s sent %.0f bytes for %d names", run.story(), mostDown(run.rounds[0]), names)
	}

	// A branch that has forgotten the lender's base costs a round, and nothing else.
	d.sites[3].forget()
	clear(d.views[1].reports)
	if result, run := d.askWith(t, 1, 100, d.branches(1), options); !result.Exact() {
		t.Errorf("%s is not exact", run.story())
	}
}

// Each branch's leaders are its own, so the τ that they prove lets the whole crowd survive. Only its first 20 can win.
func TestAQueryThatCannotOpenACrowdOpensItsLikeliestMembers(t *testing.T) {
	t.Parallel()
	const level = 1 << 20
	for name, c := range map[string]struct {
		others func(b int) uint64
		exact  bool
	}{
		"the others are far below": {func(int) uint64 { return level * 3 / 4 }, true},
		// The winners' ceilings are a quarter too high, and suggest a τ that they do not reach.
		"they are only just below": {func(b int) uint64 { return level + uint64(1-min(b, 1)) }, false},
	} {
		sites := tabulate(12, 4000, "/%d", func(i, b int) uint64 {
			if i < 20 {
				return level + 1
			}
			return c.others(b)
		})
		for b, s := range sites {
			own := map[string]uint64{}
			for i := range 200 {
				own[fmt.Sprint("/", b, "/", i)] = 2*level + uint64(i)
			}
			s.add(own)
		}
		result, run := newDesk(sites, slowLink).ask(t, 0, 10, 4)
		if run.job.(*Query).shortfall == nil || result.Exact() != c.exact {
			t.Errorf("%s: %s, and exact is %v", name, run.story(), result.Exact())
		}
		if c.exact {
			continue
		}
		if again, _ := newDesk(sites, slowLink).ask(t, 0, 10, result.Needed); !again.Exact() {
			t.Errorf("%s: %v s were not enough", name, result.Needed)
		}
	}
}

func TestAQueryThatIsOverBudgetLeavesItsWorkToTheNext(t *testing.T) {
	t.Parallel()
	d := tiedDesk(40, 1500, .5, Link{RTT: .6, Up: 4e3, Down: 4e3, Share: 1})
	const budget = 3
	if result, run := d.ask(t, 0, 300, budget); result.Exact() || result.Guess == nil {
		t.Fatalf("%s: exact is %v, and the guess %v", run.story(), result.Exact(), result.Guess)
	}
	d.settle(t, 0)
	if result, run := d.ask(t, 0, 300, budget); !result.Exact() {
		t.Errorf("%s is over budget again", run.story())
	}
}

// Thresholds sum to less than τ, so here nearly all are 0, and a step up to 1 at each branch would leave no slack.
func TestAViewWhoseTauIsBelowItsBranchesStaysWithinBudgetAsItGrows(t *testing.T) {
	t.Parallel()
	const branches, keys = 40, 1000
	w := rand.New(rand.NewPCG(1, 2))
	hits := func(b, n int) map[string]uint64 {
		counts := map[string]uint64{}
		for range n {
			counts[fmt.Sprint("/", b, "/", int(math.Pow(w.Float64(), 2)*keys))]++
		}
		return counts
	}
	var sites []*site
	for b := range branches {
		sites = append(sites, newSite(fmt.Sprint("b", b), hits(b, 400)))
	}
	d := newDesk(sites, Link{RTT: .6, Up: 2e3, Down: 2e3, Share: 1})
	for range 3 {
		result, run := d.ask(t, 0, 5, 5)
		if !result.Exact() || result.Rows()[4].Lower >= branches || len(run.rounds) > 2 && run.rounds[0].Purpose != "leaders" {
			t.Fatalf("%s: exact is %v, with %v", run.story(), result.Exact(), result.Rows())
		}
		for b, s := range sites {
			s.add(hits(b, 200))
		}
	}
}

func TestNewKeysUnderANarrowPrefixTakeOneRound(t *testing.T) {
	d := skewedDesk()
	d.link = func() Link { return slowLink }
	d.survey(t, 1)
	// The first question has the branches list their items, and by the third they send differences.
	for i := range 4 {
		d.sites[i].add(map[string]uint64{fmt.Sprint("/0/1/new", i): 1})
		if result, _ := d.wantOneRound(t, 2, 10); len(result.Rows()) != 3+i {
			t.Fatalf("got %v", result.Rows())
		}
	}
}

func TestAFirstQuestionOnAWindowTakesOneRound(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	for _, s := range d.sites {
		window := map[string]uint64{}
		for key, n := range s.history[s.seq()] {
			window[key] = n / 50
		}
		s.history = append(s.history, window)
	}
	d.until = 2e9
	if _, run := d.ask(t, 1, 10, 20); len(run.rounds) != 1 {
		t.Errorf("took %s", run.story())
	}
	d.wantOneRound(t, 1, 10)
}

// The scheduler sets memory aside for what a read expects, and leaves out a branch for which there is none.
func TestAQueryExpectsNoMoreCeilingsThanThereAreItems(t *testing.T) {
	d := skewedDesk()
	first, _ := d.ask(t, 0, 10, 20)
	g := *first.Guess
	g.branches = slices.Repeat([]threshold{{ceilings: 1 << 20, set: true}}, len(d.sites))
	d.views[0].guess = &g
	var up float64
	for _, read := range NewQuery(d.Fleet, 10, d.branches(0), d.options(0, 600)).Next().Reads {
		up += read.Up
	}
	if up > g.items*report.EntryBytes {
		t.Errorf("of %.0f items, it expects %.0f bytes", g.items, up)
	}
}

// Each branch keeps to a few ceilings, so the thresholds sum to far more than τ. Only a histogram shows that lower ones are cheap.
func TestAViewWhoseThresholdsAreFarTooHighRecovers(t *testing.T) {
	t.Parallel()
	var sites []*site
	for b := range 400 {
		sites = append(sites, tabulate(1, 40, fmt.Sprint("/", b, "/%d"), func(i, _ int) uint64 { return uint64(1e6 + 1e7/(i+1) + b) })...)
	}
	d := newDesk(sites, slowLink)
	d.ask(t, 0, 10, 20)
	g := *d.views[0].guess
	g.branches = slices.Repeat([]threshold{{set: true}}, len(sites))
	for b, s := range sites {
		read := newRead(&wire.Ask{}, 0, 0)
		read.AskForReport(&wire.ReportAsk{View: 1, MostCeilings: 8}, nil, report.NewRenamer(g.names).Whole(report.Form{Prefix: 24, Hash: 24}))
		pages, _ := s.answer(0, "", read.Ask)
		reply, err := read.Read(d.Secret, report.Page{Branch: s.name, Read: &wire.Read{Ask: read.Ask}, Snapshot: report.Snapshot{Epoch: s.epoch}, Tell: pages[0]})
		if err != nil {
			t.Fatal(err)
		}
		d.views[0].reports[b] = reply.Report
	}
	d.views[0].guess, d.Replies = &g, 1
	if result, run := d.ask(t, 0, 10, 3); !result.Exact() || result.Guess == nil {
		t.Errorf("%s is over budget, or has listed everything", run.story())
	}
}

// Each branch has its own crowd, so a survivor's key must come from its one holder, however slow.
func TestOnlyTheWinnersKeysAreFetchedIfThereIsARoundToSpare(t *testing.T) {
	t.Parallel()
	var sites []*site
	for b := range 4 {
		sites = append(sites, tabulate(1, 1000, fmt.Sprint("/", b, "/%0100d"), func(i, _ int) uint64 { return uint64(1e6 + i) })...)
	}
	d := newDesk(sites, slowLink)
	first, _ := d.ask(t, 0, 10, 60)
	g := *first.Guess
	g.names, g.keys = proof.NewNames(slices.Clone(g.names.IDs()[:20])), nil
	d.views[0].guess = &g
	if _, run := d.ask(t, 0, 10, 60); run.story() != `*plan.Query ["differences" "survivors" "keys"]` {
		t.Errorf("took %s", run.story())
	}
}

func TestNamingManyItemsCopiesTheNamesOnlyAFewTimes(t *testing.T) {
	g, keys := &Guess{K: 100, names: proof.NoNames}, map[item.ID]string{}
	for i := range uint64(5000) {
		keys[item.ID{Hi: i}] = ""
	}
	if allocations := testing.AllocsPerRun(1, func() { g.naming(keys) }); allocations > 100 {
		t.Errorf("it made %.0f allocations", allocations)
	}
}

func TestManyNewNamesTravelShortThoughTheBaseHasWholeIDs(t *testing.T) {
	d := tiedDesk(4, 1000, .05, slowLink)
	first, _ := d.ask(t, 0, 10, 20)
	keys := map[item.ID]string{}
	for _, e := range d.sites[0].table(0, "") {
		keys[e.ID] = e.Key
	}
	d.views[0].guess = first.Guess.naming(keys)
	if _, round := d.wantOneRound(t, 0, 10); mostDown(round) > float64(len(keys)*item.IDBytes/2) {
		t.Errorf("it sent %.0f bytes for %d names", mostDown(round), len(keys))
	}
}

func TestLargeQueriesOnASlowWayDownAgreeWithBruteForce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(3 * len(valueLaws)) {
		r := rand.New(rand.NewPCG(seed, 1))
		w := &world{rand: r, keys: pick(r, 0, 40, 300), private: 1500, value: valueLaws[seed/3]}
		d := newDesk(w.sites(pick(r, 5, 12)), Link{RTT: .3, Up: 2e4, Down: 700, Share: 1})
		d.rand, d.lossRate = r, pick(r, 0, 0, .05)
		k := pick(r, 101, 150, 400)
		d.ask(t, 0, k, math.Inf(1))
		d.disturb(t, w, 0, false)
		d.ask(t, 0, k, math.Inf(1))
	}
}

// Each survivor is held by one branch, so no branch has much to list, however many another has.
func TestSurvivorsThatOneBranchHoldsCostTheOthersNoEntries(t *testing.T) {
	t.Parallel()
	sites := tabulate(8, 20_000, "/k/%d", func(i, b int) uint64 {
		switch {
		case b == 0 && i < 3000:
			return uint64(1_000_000 - i)
		case b > 0 && i >= 3000:
			return uint64(1 + 1000/(i-2999))
		}
		return 0
	})
	d := newDesk(sites, slowLink)
	_, run := d.ask(t, 0, 10, 60)
	if last := run.rounds[len(run.rounds)-1]; last.Purpose != "survivors" || last.Reads[1].Up > last.Reads[0].Up/10 {
		t.Errorf("%s expects %.0f bytes of the holder, and %.0f of another", run.story(), last.Reads[0].Up, last.Reads[1].Up)
	}
}

// The window loses half of its length, and every count about half of its value.
func TestAWindowThatMovesStaysFamiliar(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.since = d.now.Unix() - 600
	d.ask(t, 1, 10, 20)
	d.settle(t, 1)
	r := rand.New(rand.NewPCG(1, 2))
	for _, s := range d.sites {
		window := map[string]uint64{}
		for _, e := range s.table(s.seq(), "") {
			window[e.Key] = uint64(float64(e.Value) * (0.45 + 0.1*r.Float64()))
		}
		s.history = append(s.history, window)
	}
	before, reports := d.views[1].guess, slices.Clone(d.views[1].reports)
	d.since += 300
	if _, round := d.wantOneRound(t, 1, 10); round.Purpose != "differences" || mostDown(round) > 2*readBytes {
		t.Errorf("its round of %s sent %.0f bytes", round.Purpose, mostDown(round))
	}
	// A report on the last window is a base, but bounds nothing.
	d.views[1].guess, d.views[1].reports = before, reports
	if result, _ := d.ask(t, 1, 10, 20, 3); result.Parts()[3].Source != nil {
		t.Errorf("the missing branch is bounded by %+v", result.Parts()[3].Source)
	}
}

// The branch can make no report, so its leaders are all that the second round has to choose names from.
func TestAWindowThatMovesAfterItsBaseWasForgottenIsNoWorseThanANewOne(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(1, 60_000, "/0/%d", func(i, _ int) uint64 { return uint64(1e7 / (i + 1)) }), slowLink)
	d.since = d.now.Unix() - 600
	d.ask(t, 1, 100, 20)
	d.settle(t, 1)
	d.sites[0].forget()
	d.since += 300
	if result, run := d.ask(t, 1, 100, 20); !result.Exact() || run.seconds > 4 {
		t.Errorf("%s would take %.0f s, and exact is %v", run.story(), run.seconds, result.Exact())
	}
}

func TestAQuestionThatAddsCountersOrLowersKStartsFromItsView(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.ask(t, 0, 100, 20)
	d.settle(t, 0)
	d.also = 0b110
	for _, k := range []int{100, 10} {
		if _, round := d.wantOneRound(t, 0, k); round.Purpose != "differences" || mostDown(round) > 2*readBytes {
			t.Errorf("for the top %d, its round of %s sent %.0f bytes", k, round.Purpose, mostDown(round))
		}
	}
}

// The guess for the top 1,000 has outlived its reports.
func TestASmallQuestionIsNotSentTheNamesOfALargeGuess(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	large, _ := d.ask(t, 0, 1000, 20)
	clear(d.views[0].reports)
	if _, round := d.wantOneRound(t, 0, 10); mostDown(round) > float64(large.Guess.names.Len()) {
		t.Errorf("it sent %.0f bytes", mostDown(round))
	}
}

// None of the winners of all time has been asked for in the window, so the guess proves no τ at all.
func TestAGuessThatNamesNoWinnerIsMendedFromTheCeilings(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(1, 60_000, "/0/old/%d", func(i, _ int) uint64 { return uint64(1e9 / (i + 1)) }), slowLink)
	d.survey(t, 1)
	window := tabulate(1, 60_000, "/0/new/%d", func(i, _ int) uint64 { return uint64(1e7 / (i + 1)) })[0].history[0]
	d.sites[0].history, d.until = append(d.sites[0].history, window), 2e9
	if result, run := d.ask(t, 1, 100, 20); !result.Exact() || run.seconds > 4 {
		t.Errorf("%s would take %.0f s, and exact is %v", run.story(), run.seconds, result.Exact())
	}
}

func TestAQuestionThatMatchesNothingTakesOneRoundWithOtherCountersToo(t *testing.T) {
	d := skewedDesk()
	d.also = 0b110
	for range 2 {
		d.wantOneRound(t, 3, 10)
	}
}

// The winners are gone, so the branch is held to its ceilings. Some of those are now a level too high.
func TestABranchIsNotRefusedForCeilingsThatADifferenceLeftLoose(t *testing.T) {
	d := newDesk(tabulate(1, 3000, "/%d", func(i, _ int) uint64 { return uint64(1e9 / (i + 100)) }), plainLink)
	first, _ := d.ask(t, 0, 10, 20)
	d.ask(t, 0, 10, 20)
	fallen := map[string]uint64{}
	for i, e := range d.sites[0].table(0, "") {
		if _, named := first.Guess.names.Index(e.ID); !named {
			fallen[e.Key] = e.Value - e.Value/8*uint64(i%2)
		}
	}
	d.sites[0].history = append(d.sites[0].history, fallen)
	if result, run := d.ask(t, 0, 10, 20); !result.Exact() || run.rounds[1].Purpose != "survivors" {
		t.Errorf("%s, and exact is %v", run.story(), result.Exact())
	}
}

// One slow branch has all the keys under /0/, and has listed far fewer than k of them in the catalogue.
func TestTheOnlyHolderOfAPrefixListsEnoughLeaders(t *testing.T) {
	t.Parallel()
	const k = 500
	sites := tabulate(20, 100, "/1/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) })
	own := map[string]uint64{}
	for i := range 20_000 {
		own[fmt.Sprint("/0/", i)] = uint64(1e7 / (i + 1))
	}
	sites[19].add(own)
	d := newDesk(sites, slowLink)
	d.survey(t, 1)
	result, r := d.ask(t, 1, k, 20)
	if !result.Exact() || r.seconds > 5 {
		t.Errorf("%s took %.1f s of the links, and exact is %v", r.story(), r.seconds, result.Exact())
	}
}

// The lender has named the winners of all branches, of which the question's one branch has none.
func TestNamesThatNoBranchHoldsAreNotBorrowed(t *testing.T) {
	d := tiedDesk(2, 100, .05, plainLink)
	d.sites[1] = newSite("b1", ownCounts(5, 1))
	d.ask(t, 0, 10, 20)
	options := d.options(0, 20)
	options.Lender = Lender{Guess: d.views[0].guess, Reports: d.views[0].reports[1:]}
	lent := NewQuery(d.Fleet, 10, d.branches(0)[1:], options).lentCandidates()
	if slices.ContainsFunc(lent, func(c candidate) bool { return c.lower == 0 }) {
		t.Errorf("the candidates are %v", lent)
	}
}

// The survey came while the branches were being loaded, so its histograms have a sixth of their items.
func TestAWindowAsksMoreCeilingsOfBranchesThatHaveOutgrownTheirListings(t *testing.T) {
	d := newDesk(tabulate(4, 3000, "/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) }), plainLink)
	d.survey(t, 1)
	d.since = 1
	asked := func(growth float64) uint32 {
		branches := d.branches(0)
		for b := range branches {
			_, total, _ := d.catalogue.Surveyed(b)
			branches[b].Total = growth * total
		}
		return NewQuery(d.Fleet, 100, branches, d.options(0, 20)).Next().Reads[0].Ask.Report.MostCeilings
	}
	if before, after := asked(1), asked(6); after < 3*before {
		t.Errorf("it asks for %d ceilings, and for %d once the branch has six times as much", before, after)
	}
}
