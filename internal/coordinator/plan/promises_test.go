package plan

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The wait that an answer asks for must be enough, whatever the first try left behind.
func TestTheWaitThatIsQuotedSuffices(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		if rapid.Bool().Draw(t, "flat") {
			w.value = func(r *rand.Rand, _ int) uint64 { return 900 + r.Uint64N(200) }
		}
		branches := rapid.SampledFrom([]int{1, 3, 12}).Draw(t, "branches")
		rate := rapid.SampledFrom([]float64{30, 300, 3000}).Draw(t, "rate")
		askTwice(t, w, branches, rate, rapid.SampledFrom([]int{1, 10, 100}).Draw(t, "k"), rapid.Bool().Draw(t, "catalogue"))
	})
	// Few leaders among many keys say least about how many will survive.
	for seed := range uint64(8 * len(valueLaws)) {
		w := &world{rand: rand.New(rand.NewPCG(seed, 1)), keys: 1500, value: valueLaws[seed/8]}
		askTwice(t, w, []int{3, 12}[seed%2], 30, []int{1, 10}[seed/2%2], false)
	}
}

// In each of these a round is longer than it looks, or leaves the second try more to do.
func TestAnOverrunThatNoEstimateForesawQuotesAWaitThatSuffices(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seed                         uint64
		keys, private, law, branches int
		rate                         float64
		catalogue                    bool
	}{
		"the first round uses up the time": {0x43, 1500, 0, 5, 3, 300, true},
		"survivors lie below a threshold":  {2001318, 1500, 60, 0, 3, 300, true},
		"all of a plateau survives":        {11738, 300, 60, 5, 3, 30, false},
		"some are lost in the last round":  {1007836, 40, 700, 4, 12, 30, false},
		"most are lost in the last round":  {1021886, 1500, 700, 4, 3, 30, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{rand: rand.New(rand.NewPCG(c.seed, 1)), keys: c.keys, private: c.private, value: valueLaws[c.law]}
			askTwice(t, w, c.branches, c.rate, 1, c.catalogue)
		})
	}
}

// askTwice asks without a wait and then, if need be, with the one that was quoted.
func askTwice(t failer, w *world, branches int, rate float64, k int, catalogue bool) {
	d := newDesk(w.sites(branches), Link{RTT: .5, Up: rate, Down: rate, Share: 1})
	if catalogue {
		d.survey(t, 1)
	}
	budget, story := 20.0, ""
	for range 2 {
		result, run := d.ask(t, 0, k, budget)
		if result.Exact() {
			return
		}
		story += fmt.Sprintf("%s within %.0f s; ", run.story(), budget)
		budget = result.Needed
	}
	t.Fatalf("%sand now it asks for %.0f s", story, budget)
}

// Ceilings prove nothing here, so every fingerprint survives to the last round,
// and needs its key. That must not cost several times what listing the ids would have.
func TestFlatDataCostsLittleMoreThanItsList(t *testing.T) {
	t.Parallel()
	const items, rate = 10_000, 6000
	for _, branches := range []int{4, 12} {
		r := rand.New(rand.NewPCG(1, 2))
		sites := tabulate(branches, items, "/flat/%040d", func(int, int) uint64 { return 900 + r.Uint64N(200) })
		d := newDesk(sites, Link{RTT: .5, Up: rate, Down: rate, Share: 1})
		if result, run := d.ask(t, 0, 100, 2.5*items*report.EntryBytes/rate); !result.Exact() {
			t.Errorf("%d branches: %s is over budget, and asks for %.0f s", branches, run.story(), result.Needed)
		}
	}
}

// Without skew no cheap proof exists. The query says so, and says what would be enough.
func TestFlatDataIsOverBudgetUntilGivenTheTimeThatItAsksFor(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]func(i, b int) uint64{
		"noisy": func(i, b int) uint64 { return uint64(1000 + (i*i+b*i)%37) },
		"tied":  func(int, int) uint64 { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			sites, link := tabulate(4, 20_000, "/k/%06d", value), Link{RTT: .6, Up: 16e3, Down: 16e3, Share: .5}
			result, run := newDesk(sites, link).ask(t, 0, 10, 20)
			if _, bounded := result.Rest(); len(result.OverBudget) == 0 || len(result.Rows()) != 10 || !bounded {
				t.Fatalf("%s within 20 s: %v, with %v over budget", run.story(), result.Rows(), result.OverBudget)
			}
			if again, _ := newDesk(sites, link).ask(t, 0, 10, result.Needed); !again.Exact() {
				t.Fatalf("%v s were not enough", result.Needed)
			}
		})
	}
}

// More items tie than a list keeps, and some that are named lie under the fingerprints that are opened.
func TestAVastTieIsDecidedByKey(t *testing.T) {
	t.Parallel()
	var sites []*site
	for b := range 2 {
		sites = append(sites, tabulate(1, maxNames(5), fmt.Sprint("/", b, "/%d"), func(int, int) uint64 { return 7 })...)
	}
	d := newDesk(sites, Link{RTT: .3, Up: 1e7, Down: 1e7, Share: 1})
	d.Bits = 8
	for range 3 {
		d.ask(t, 0, 5, math.Inf(1))
	}
}

// A branch whose first report is spoilt by a stranger has said nothing of its snapshot, and must still be counted.
func TestAStrangerInTheFirstRoundCostsNoBranch(t *testing.T) {
	for name, value := range map[string]func(i, b int) uint64{
		"skewed": func(i, _ int) uint64 { return uint64(1 + 100_000/(i+1)) },
		"flat":   func(i, b int) uint64 { return uint64(1000 + (i*i+b*i)%37) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(tabulate(3, 3000, "/k/%d", value), Link{RTT: .5, Up: 100, Down: 100, Share: 1})
			// Until now a few items have had the same total, so the first branch has no cause to send leaders.
			now := make([]map[string]uint64, len(d.sites))
			for b, s := range d.sites {
				total := uint64(reporttest.NewTable(s.history[0]).Total()) / uint64(1+4*b)
				now[b], s.history[0] = s.history[0], map[string]uint64{"/a": total / 2, "/b": total / 2}
			}
			d.Bits, d.NameBits = 8, 2
			d.ask(t, 0, 2, math.Inf(1))
			clear(d.views[0].reports)
			d.ask(t, 0, 2, math.Inf(1))
			for b, s := range d.sites {
				s.history = append(s.history, now[b])
			}
			branches := d.branches(0)
			q := NewQuery(d.Fleet, 2, branches, d.options(0, math.Inf(1)))
			r := d.run(q, 0, branches)
			// A branch that can tell that it has too many strangers sends leaders. One that is just unlucky does not.
			r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell { pages[0].Leaders = nil; return pages }
			r.step(t)
			r.rogue = nil
			if q.members[0].fresh() != nil || r.refused != nil {
				t.Fatal("no stranger matched")
			}
			r.finish(t, 2)
		})
	}
}

func skewedDesk() *desk {
	r := rand.New(rand.NewPCG(1, 2))
	sites := tabulate(12, 3000, "/0/%d", func(i, _ int) uint64 { return (1e6 + r.Uint64N(2e5)) / uint64(i+1) })
	for _, s := range sites {
		s.add(map[string]uint64{"/1/elsewhere": 1e9, "/0/1/a": 5000, "/0/1/b": 4000})
	}
	return newDesk(sites, plainLink)
}

func (d *desk) wantOneRound(t *testing.T, v, k int) (Result, *Round) {
	t.Helper()
	result, run := d.ask(t, v, k, 20)
	if len(run.rounds) != 1 || !result.Exact() {
		t.Fatalf("took %s, and exact is %v", run.story(), result.Exact())
	}
	return result, run.rounds[0]
}

func TestAQuestionAskedAgainTakesOneRound(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.ask(t, 0, 10, 20)
	d.wantOneRound(t, 0, 10)
	d.reload(t)
	d.wantOneRound(t, 0, 10)
	d.wantOneRound(t, 0, 3)
}

// The view hears that the branch has grown, but only in a query that fails and leaves no guess.
func TestAGuessFromAnEmptyFleetDoesNotLast(t *testing.T) {
	t.Parallel()
	d := newDesk([]*site{newSite("a", map[string]uint64{})}, plainLink)
	d.ask(t, 0, 10, 1)
	counts := map[string]uint64{}
	for i := range uint64(100_000) {
		counts[fmt.Sprint("/", i)] = 1e9 / (i + 1)
	}
	d.sites[0].add(counts)
	failed := d.run(NewQuery(d.Fleet, 10, d.branches(0), d.options(0, 1)), 0, d.branches(0))
	failed.step(t)
	d.views[0].learn(failed, Result{})
	if result, run := d.ask(t, 0, 10, 1); !result.Exact() {
		t.Errorf("%s is not exact", run.story())
	}
}

// A report without names would give no lower bound.
func TestAViewThatWasEmptyBoundsAMissingBranchFromBelow(t *testing.T) {
	d := newDesk([]*site{newSite("a", map[string]uint64{}), newSite("b", map[string]uint64{})}, plainLink)
	d.ask(t, 0, 1, 20)
	d.ask(t, 0, 1, 20)
	for _, s := range d.sites {
		s.add(map[string]uint64{"/first": 100, "/second": 10})
	}
	d.ask(t, 0, 1, 20)
	if result, run := d.ask(t, 0, 1, 20, 1); len(result.Rows()) != 1 || result.Rows()[0].Lower != 200 {
		t.Errorf("%s gives %v", run.story(), result.Rows())
	}
}

func TestAFreshCatalogueMakesAFirstQuestionTakeOneRound(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	for v := range 3 {
		d.wantOneRound(t, v, 10)
	}
}

func TestAWatchedFlashCrowdTakesOneRound(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.ask(t, 1, 10, 20)
	d.watch(t, 1e5)
	for _, s := range d.sites {
		s.add(map[string]uint64{"/0/crowd": 3e6})
	}
	d.watch(t, 1e5)
	if result, _ := d.wantOneRound(t, 1, 10); result.Rows()[0].Key != "/0/crowd" {
		t.Errorf("got %v", result.Rows())
	}
}

func TestARefreshNamesWhatHasComeNearTheCut(t *testing.T) {
	d := skewedDesk()
	d.ask(t, 1, 10, 20)
	for _, s := range d.sites {
		s.add(map[string]uint64{"/0/climber": 3e5})
	}
	d.refresh(t, 1, 1)
	d.wantOneRound(t, 1, 10)
}

func TestALargeGuessIsNarrowedForASmallQuestion(t *testing.T) {
	d := skewedDesk()
	large, _ := d.ask(t, 0, 500, 20)
	if small, _ := d.wantOneRound(t, 0, 5); small.Guess.names.Len() > large.Guess.names.Len()/2 {
		t.Errorf("the top 5 names %d items, and the top 500 %d", small.Guess.names.Len(), large.Guess.names.Len())
	}
}

// The view has lost its reports, and the catalogue is from before the winner rose.
func TestALargeGuessIsNarrowedWithoutItsReports(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	for _, s := range d.sites {
		s.add(map[string]uint64{"/0/climber": 3e6})
	}
	d.ask(t, 0, 500, 20)
	clear(d.views[0].reports)
	d.wantOneRound(t, 0, 5)
}

// A view names its survivors even when it has all the names that it should, or it would open them in every query.
func TestAFullGuessStillTakesASurvivor(t *testing.T) {
	ids := make([]item.ID, maxNames(5))
	for i := range ids {
		ids[i].Hi = uint64(i)
	}
	survivor := item.ID{Hi: 1 << 63}
	g := (&Guess{K: 5, names: proof.NewNames(ids)}).naming(map[item.ID]string{survivor: "key"})
	if _, named := g.names.Index(survivor); !named {
		t.Error("the survivor was not named")
	}
}

// The missing branch's largest item is outside the prefix, and must not widen the bounds.
func TestTheCatalogueBoundsAMissingBranchUnderAnyPrefix(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	d.reload(t)
	d.sites[3].add(map[string]uint64{"/0/unseen": 1e12})
	result, _ := d.ask(t, 1, 3, 20, 3)
	for _, row := range result.Rows() {
		if !result.Certain(row) || row.Lower != row.Upper {
			t.Errorf("%v is not certain", row)
		}
	}
	if len(result.Rows()) != 3 {
		t.Errorf("got %v", result.Rows())
	}
}

// The keys under /0/1/ are far smaller than any that the slow branch 3 has room to list among all keys.
func TestAnOutlineBoundsAMissingBranchUnderANarrowPrefix(t *testing.T) {
	t.Parallel()
	sites := tabulate(4, 3000, "/0/0/%d", func(i, _ int) uint64 { return uint64(1e9 / (i + 1)) })
	for b, s := range sites {
		for i := range 12 {
			s.add(map[string]uint64{fmt.Sprint("/0/1/", b, "-", i): uint64(10_000>>i - b)})
		}
	}
	d := newDesk(sites, plainLink)
	links := 0
	d.link = func() Link {
		links++
		return map[bool]Link{false: {RTT: .3, Up: 1e6, Down: 1e6, Share: 1}, true: {RTT: .3, Up: 16e3, Down: 16e3, Share: 1}}[links%4 == 0]
	}
	sites[0].add(map[string]uint64{"/0/1/large": 1e9})
	// The first survey finds the directories. The missing branch's own keys could then push out only three rows.
	for _, want := range []int{1, 7} {
		d.survey(t, 1)
		d.reload(t)
		if result, _ := d.ask(t, 2, 10, 20, 3); certainRows(result.Verdict) != want {
			t.Errorf("%d of %v are certain, want %d", certainRows(result.Verdict), result.Rows(), want)
		}
	}
}

// The branch has a listing, a report on the question's keys and one on all keys, in every order of age.
func TestAMissingBranchCountsAtItsNewestReportOnTheSameKeysOrMore(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"low", "lwo", "olw", "owl", "wlo", "wol"} {
		d, want := skewedDesk(), 0
		for _, kind := range order {
			d.sites[3].add(map[string]uint64{"/0/late": 1})
			want = d.sites[3].seq()
			switch kind {
			case 'l':
				d.survey(t, 1)
			case 'o':
				d.ask(t, 1, 3, 20)
			case 'w':
				d.ask(t, 0, 3, 20)
			}
		}
		branches := d.branches(1)
		branches[3].Absent, branches[3].Other = true, d.views[0].reports[3]
		result, _ := d.askWith(t, 1, 3, branches, d.options(1, 20))
		if got := int(result.Parts()[3].Source.Snapshot.Seq); got != want {
			t.Errorf("after %s it counts at seq %d, want %d", order, got, want)
		}
	}
}

func TestAWiderReportReplacesAListingThatTheBranchHasOutgrown(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.survey(t, 1)
	d.sites[3].add(map[string]uint64{"/0/late": 1e14})
	d.ask(t, 0, 3, 20)
	branches := d.branches(1)
	branches[3].Absent, branches[3].Other = true, d.views[0].reports[3]
	result, _ := d.askWith(t, 1, 3, branches, d.options(1, 20))
	if got := *result.Parts()[3].Source; got != branches[3].Other.Source {
		t.Errorf("it counts at %+v", got)
	}
}

// Nothing has been counted since the view's own report, so the later one, which was made for the top 2, is no newer.
func TestOfTwoReportsOnOneSnapshotTheCloserBoundsAMissingBranch(t *testing.T) {
	d := newDesk(tabulate(4, 200, "/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) }), plainLink)
	d.ask(t, 0, 100, 20)
	own := *d.views[0]
	d.views[0] = &view{reports: make([]*report.Report, len(d.sites))}
	d.ask(t, 0, 2, 20)
	later := d.views[0].reports[3]
	d.views[0] = &own
	branches := d.branches(0)
	branches[3].Absent, branches[3].Other = true, later
	result, _ := d.askWith(t, 0, 100, branches, d.options(0, 20))
	if certainRows(result.Verdict) < 100 {
		t.Errorf("%d rows are certain", certainRows(result.Verdict))
	}
}

// The item has come since the view's names were chosen, so the branch's last report has only a ceiling for it.
func TestAMissingBranchsUnknownWinnerCostsOneRow(t *testing.T) {
	d := newDesk(tabulate(4, 200, "/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) }), plainLink)
	d.ask(t, 0, 10, 20)
	guess := d.views[0].guess
	d.sites[3].add(map[string]uint64{"/own": 1e7})
	d.ask(t, 0, 10, 20)
	d.views[0].guess = guess
	result, _ := d.ask(t, 0, 10, 20, 3)
	if certainRows(result.Verdict) != 9 {
		t.Errorf("%d of %v are certain", certainRows(result.Verdict), result.Rows())
	}
}

func certainRows(v proof.Verdict) int {
	return len(slices.DeleteFunc(v.Rows(), func(row proof.Row) bool { return !v.Certain(row) }))
}

func TestAWiderViewBoundsAMissingBranch(t *testing.T) {
	d := skewedDesk()
	d.ask(t, 0, 10, 20)
	result, _ := d.ask(t, 2, 2, 20, 3)
	if _, bounded := result.Rest(); !bounded || len(result.Rows()) != 2 {
		t.Errorf("got %v, and bounded is %v", result.Rows(), bounded)
	}
}

func TestArchivedReportsStillBoundTheirBranches(t *testing.T) {
	d := newDesk(tabulate(2, 4*report.ArchivedCeilings, "/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) }), plainLink)
	branches, options := d.branches(0), d.options(0, math.Inf(1))
	options.Alpha = 1e-6
	r := d.run(NewQuery(d.Fleet, 9, branches, options), 0, branches)
	d.views[0].learn(r, r.finish(t, 9))
	before := d.views[0].reports[0]
	d.reload(t)
	after := d.views[0].reports[0]
	if before.Ceilings.Len() <= report.ArchivedCeilings || after.Ceilings.Len() > report.ArchivedCeilings || after.IsBaseFor(d.sites[0].epoch) {
		t.Fatalf("%d ceilings became %d, or the report is still a base", before.Ceilings.Len(), after.Ceilings.Len())
	}
	for _, e := range reporttest.NewTable(d.sites[0].history[0]) {
		if lower, upper := after.Of(e.ID); lower > e.Value || upper < e.Value || e.Value >= 1_000_000/9 && lower != upper {
			t.Fatalf("%v is bounded by %d and %d", e, lower, upper)
		}
	}
}

// On fast links a branch could send far more than it has, and than the coordinator can hold.
func TestAFirstRoundOnFastLinksIsSizedByItemsAndMemory(t *testing.T) {
	const branches, keys = 8, 2000
	d := newDesk(tabulate(branches, keys, "/%d", func(i, _ int) uint64 { return uint64(1e6 / (i + 1)) }), Link{RTT: .01, Up: 1e9, Down: 1e9, Share: 1})
	d.survey(t, 1)
	expected := func() (bytes float64) {
		for _, read := range NewQuery(d.Fleet, 10, d.branches(0), d.options(0, 20)).Next().Reads {
			bytes += read.Up
		}
		return bytes
	}
	if got, all := expected(), float64(branches*keys*report.EntryBytes); got > 2*all {
		t.Errorf("%.0f bytes are expected of branches that have %.0f in all", got, all)
	}
	d.Replies = 50e3
	if got := expected(); got > d.Replies {
		t.Errorf("%.0f bytes are expected, where there is memory for %.0f", got, d.Replies)
	}
}

func TestTPUTIsOverBudgetIfItsLastRoundWouldNotFitInMemory(t *testing.T) {
	for _, memory := range []float64{0, 10} {
		d := buriedDesk()
		d.Replies = memory
		branches := d.branches(0)
		if result := d.run(d.tput(0, 2, branches, .5), 0, branches).finish(t, 2); result.Exact() != (memory == 0) {
			t.Errorf("with room for %v bytes of replies, %v are over budget", memory, result.OverBudget)
		}
	}
}

func TestTheWaitThatIsNamedCuresALackOfMemory(t *testing.T) {
	if knownbug.Open(t, 1504, "were not enough") {
		return
	}
	ask := func(budget float64) Result {
		d := buriedDesk()
		d.Replies = 10
		branches := d.branches(0)
		return d.run(NewTPUT(d.Fleet, 2, branches, Options{Selection: d.selection(0), Start: d.now, Alpha: .5, Budget: budget}), 0, branches).finish(t, 2)
	}
	if first := ask(30); !first.Exact() && !ask(max(first.Needed, 3600)).Exact() {
		t.Errorf("it names %v s, and even 3600 were not enough", first.Needed)
	}
}

// A question whose proof takes a quarter of its budget must stay exact when the links, and the
// catalogue's counts of items, are thought to be up to ten times what they are, or a tenth.
func TestWrongEstimatesCostTimeAndNoAnswer(t *testing.T) {
	t.Parallel()
	const budget = 20
	tried, slow := 0, 0
	// With that seed, a low estimate of the links meets listings that are far too small.
	seeds := []uint64{247}
	for seed := range uint64(*estimateTrials) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		ask := func(off float64) (Result, *run) {
			r := rand.New(rand.NewPCG(seed, 1))
			w := &world{rand: r, keys: pick(r, 300, 1500), private: pick(r, 0, 700), value: valueLaws[seed%uint64(len(valueLaws))]}
			real := Link{RTT: .5, Up: pick(r, 4e3, 16e3), Down: 16e3, Share: 1}
			d, k, surveyed := newDesk(w.sites(pick(r, 3, 12)), real), pick(r, 1, 10, 100), r.IntN(2) == 0
			if surveyed {
				d.survey(t, 1)
			}
			// All links may be misjudged alike, or each in its own way.
			alike, common := r.IntN(2) == 0, math.Pow(off, pick(r, -1.0, 1))
			factor := func() float64 { return map[bool]float64{true: common, false: math.Pow(off, 2*r.Float64()-1)}[alike] }
			d.real, d.link = real, func() Link { return Link{RTT: real.RTT, Up: real.Up * factor(), Down: real.Down * factor(), Share: 1} }
			for b := 0; surveyed && b < len(d.sites); b++ {
				h, by := d.catalogue.listings[b].Histogram, math.Pow(off, 2*r.Float64()-1)
				for level, n := range h {
					h[level] = uint32(math.Ceil(float64(n) * by))
				}
			}
			return d.ask(t, 0, k, budget)
		}
		if result, right := ask(1); result.Exact() && right.seconds <= budget/4 {
			result, wrong := ask(10)
			tried++
			if !result.Exact() {
				t.Errorf("seed %d: %s takes %.1f s, but with wrong estimates %s is inexact after %.1f s", seed, right.story(), right.seconds, wrong.story(), wrong.seconds)
			} else if wrong.job.(*Query).spent > budget {
				slow++
			}
		}
	}
	if slow < tried/20 {
		t.Errorf("only %d of %d questions looked too long, so little was tested", slow, tried)
	}
}

var estimateTrials = flag.Int("estimate-trials", tier.Size(16, 64), "how many questions to ask with wrong estimates")

func TestAListThatLacksALeaderIsRefused(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(2, 20_000, "/%d", func(i, _ int) uint64 { return 1 + 1000*uint64(max(0, 5-i)) }), Link{RTT: .1, Up: 1000, Down: 1000, Share: 1})
	branches := d.branches(0)
	r := d.run(NewQuery(d.Fleet, 10, branches, d.options(0, 3600)), 0, branches)
	r.step(t)
	delete(d.sites[0].history[0], "/1")
	clear(d.sites[0].tables)
	r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell { return pages }
	if r.toEnd(t).job.(*Query).Result().Exact() || r.refused == nil {
		t.Errorf("%s: the branch is refused for %v", r.story(), r.refused)
	}
}
