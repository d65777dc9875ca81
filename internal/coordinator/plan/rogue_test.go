package plan

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// buriedDesk has a winner that leads nowhere, so a first question takes all three rounds.
func buriedDesk() *desk {
	var sites []*site
	for b := range 3 {
		counts := map[string]uint64{"all": 600}
		for i := range 40 {
			counts[fmt.Sprint(b, "/", i)] = uint64(1000 - 5*i - b)
		}
		sites = append(sites, newSite(fmt.Sprint(b), counts))
	}
	d := newDesk(sites, Link{RTT: .3, Up: 1000, Down: 1000, Share: 1})
	d.Bits = 8
	return d
}

// Each rogue is refused, and what it said before still gives true bounds.
func TestARogueIsRefusedAndTheBoundsHold(t *testing.T) {
	for name, spoil := range map[string]func(ask *wire.Ask, page *wire.Tell){
		"it withholds every key": func(_ *wire.Ask, page *wire.Tell) { page.Keys = nil },
		"it withholds the keys beside its list": func(ask *wire.Ask, page *wire.Tell) {
			if ask.List != nil {
				page.Keys = nil
			}
		},
		"it lists more than its report allows": func(_ *wire.Ask, page *wire.Tell) {
			for i := range page.Listed.GetValues() {
				page.Listed.Values[i] += 1e6
			}
		},
		"it lists an item that was not asked for": func(ask *wire.Ask, page *wire.Tell) {
			if ask.List != nil {
				page.Listed = &wire.Entries{Ids: item.ID{}.Append(nil), Values: []uint64{1}}
			}
		},
		"its report fails its digest": func(_ *wire.Ask, page *wire.Tell) {
			if page.Report != nil {
				page.Report.Digest++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := buriedDesk()
			branches := d.branches(0)
			r := d.run(NewQuery(d.Fleet, 2, branches, d.options(0, math.Inf(1))), 0, branches)
			r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
				for _, page := range pages {
					spoil(ask, page)
				}
				return pages
			}
			r.finish(t, 2)
			if r.refused == nil {
				t.Errorf("%s: it was believed", r.story())
			}
		})
	}
}

func TestTPUTRefusesAnItemTwice(t *testing.T) {
	for name, rogue := range map[string]func(d *desk, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell{
		"a page again and again": func(_ *desk, _ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			return slices.Repeat(pages[:1], 1000)
		},
		"its leaders again": func(d *desk, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			ask = reporttest.Recode(ask)
			if ask.List != nil {
				ask.List.SkipLeaders = 0
				pages, _ = d.sites[0].answer(0, "", ask)
			}
			return pages
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := buriedDesk()
			branches := d.branches(0)
			r := d.run(d.tput(0, 2, branches, .5), 0, branches)
			r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell { return rogue(d, ask, pages) }
			r.finish(t, 2)
			if !errors.Is(r.refused, proof.ErrPage) {
				t.Errorf("%s: got %v", r.story(), r.refused)
			}
		})
	}
}

// converse runs every kind of job, and lets tamper replace each message from or to branch 0.
func converse(t failer, tamper func(proto.Message) proto.Message) {
	d := buriedDesk()
	play := func(job Job, branches []Branch) *run {
		r := d.run(job, 0, branches)
		r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			_, _ = d.sites[0].answer(0, "", tamper(ask).(*wire.Ask))
			for i, page := range pages {
				pages[i] = tamper(page).(*wire.Tell)
			}
			return pages
		}
		return r.toEnd(t)
	}
	all := d.branches(0)
	play(d.tput(0, 2, all, .5), all)
	play(NewLookup(d.Fleet, "all", 0, all), all)
	for n := range 3 {
		if n == 1 {
			survey := NewSurvey(d.Fleet, all, 0, []*Catalogue{nil}, nil)
			play(survey, all)
			d.catalogue, d.views[0].guess = survey.Catalogue(), nil
		}
		branches := d.branches(0)
		q := NewQuery(d.Fleet, 2, branches, d.options(0, math.Inf(1)))
		r := play(q, branches)
		d.views[0].learn(r, q.Result())
		d.sites[0].add(map[string]uint64{"crowd": 2000})
		watch := d.watcher.NewWatch(d.Fleet, all, 1, 1000)
		play(watch, all)
		d.newcomers = watch.Newcomers()
	}
	if branches := d.branches(0); d.views[0].guess != nil {
		play(keeper{NewRefresh(d.Fleet, branches, true, d.options(0, 20)), d.views[0]}, branches)
	}
}

// FuzzPeer replaces one message of a real conversation. A peer that lies can make the
// answer wrong, but must not make either end panic, take a fourth round, or get another refused.
func FuzzPeer(f *testing.F) {
	n := 0
	converse(f, func(m proto.Message) proto.Message {
		data, _ := proto.Marshal(m)
		f.Add(n, data)
		n++
		return m
	})
	f.Fuzz(func(t *testing.T, target int, data []byte) {
		converse(t, func(m proto.Message) proto.Message {
			forged := m.ProtoReflect().New().Interface()
			target--
			if target == -1 && proto.Unmarshal(data, forged) == nil {
				return forged
			}
			return m
		})
	})
}

// crowdedDesk has twelve branches with a long tail, which their links could not list within the budget.
func crowdedDesk() *desk {
	sites := tabulate(12, 2000, "/%d", func(i, b int) uint64 { return uint64(1_000_000/(i+1) + (i*7+b*13)%50) })
	return newDesk(sites, Link{RTT: .3, Up: 1000, Down: 1000, Share: 1})
}

// Each lie is well formed, and makes the proof too dear. Only the liar may be listed for that.
func TestOneBranchCannotPutTheOthersOverBudget(t *testing.T) {
	t.Parallel()
	plateau := func(n int, value uint64) reporttest.Table {
		counts := map[string]uint64{}
		for i := range n {
			counts[fmt.Sprint("/false/", i)] = value
		}
		return reporttest.NewTable(counts)
	}
	// reportOn has the rogue's second round report a table that its first had hidden.
	reportOn := func(table reporttest.Table, mostCeilings uint32) func(*site, *wire.Ask, *wire.Tell) {
		return func(s *site, ask *wire.Ask, page *wire.Tell) {
			if page.Leaders != nil {
				page.Leaders.Entries, page.Leaders.Runners, page.Leaders.Rest, page.Leaders.Histogram = nil, nil, 1<<21, pack(1, 1<<20)
				if mostCeilings > 0 {
					page.Leaders.Histogram = pack(uint32(item.LevelOf(1<<21)), uint64(mostCeilings))
				}
			}
			ask = reporttest.Recode(ask)
			if ask.Report != nil {
				ask.Report.MostCeilings = mostCeilings
				_ = s.reporter.Answer(table, ask, func(tell *wire.Tell) error { page.Report, page.Listed = tell.Report, tell.Listed; return nil })
			}
		}
	}
	for name, lie := range map[string]func(*site, *wire.Ask, *wire.Tell){
		"a histogram of a billion large items": func(s *site, ask *wire.Ask, page *wire.Tell) {
			reportOn(plateau(10, 1<<21), 0)(s, ask, page)
			if page.Leaders != nil {
				page.Leaders.Histogram = pack(uint32(item.LevelOf(1<<21)), 1e9)
			}
		},
		"a threshold far above the one asked for": reportOn(plateau(10, 1<<21), 0),
		"ceilings that all survive":               reportOn(plateau(20_000, 1<<21), 20_000),
	} {
		t.Run(name, func(t *testing.T) {
			d := crowdedDesk()
			branches := d.branches(0)
			branches[0].Link.Up = 1e9
			q := NewQuery(d.Fleet, 10, branches, d.options(0, 20))
			r := d.run(q, 0, branches)
			r.limit(20, d.realLinks(branches))
			r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
				lie(d.sites[0], ask, pages[0])
				return pages
			}
			r.toEnd(t)
			if result := q.Result(); r.refused != nil || !slices.Equal(result.OverBudget, []int{0}) || result.Rows()[0].Key != "/0" {
				t.Errorf("%s: %v are over budget, and %v leads (%v)", r.story(), result.OverBudget, result.Rows()[0], r.refused)
			}
		})
	}
}

func pack(at uint32, n uint64) []byte { return wire.Pack([]wire.Pair{{At: at, N: n}}) }

func TestAFalseTotalBarelyMovesTheEstimates(t *testing.T) {
	estimate := func(total float64) float64 {
		lists := slices.Repeat([]list{{weight: 1000, rest: 1}}, 100)
		lists[0] = list{weight: total, rest: total}
		e, o := newEstimator(lists), observed{}
		for i := range 99 {
			e.observe(&o, 10, 1+i)
		}
		return e.candidate(&o, item.ID{}).high
	}
	if got, want := estimate(math.MaxFloat32), estimate(1000); got > 1.1*want {
		t.Errorf("an item is estimated at %.0f, and at %.0f without the lie", got, want)
	}
}

func TestOneBranchCannotCrowdOutTheNewcomers(t *testing.T) {
	d, tau := buriedDesk(), uint64(4000)
	d.Bits = 0
	all := d.branches(0)
	var newcomers *Newcomers
	for n := range 40 {
		if n == 1 {
			d.sites[1].add(map[string]uint64{"crowd": 2000})
		}
		keys, rising := [][]byte{}, []wire.Pair{}
		for i := range report.MostRising {
			keys = append(keys, fmt.Append(nil, "false/", n, "/", i))
			rising = append(rising, wire.Pair{At: uint32(d.Secret.ID(keys[i]).Fingerprint(item.FingerprintBits)), N: item.Levels - 1})
		}
		slices.SortFunc(rising, func(a, b wire.Pair) int { return int(a.At) - int(b.At) })
		watch := d.watcher.NewWatch(d.Fleet, all, 1, tau)
		r := d.run(watch, 0, all)
		r.rogue = func(*wire.Ask, []*wire.Tell) []*wire.Tell {
			return []*wire.Tell{{Rising: wire.Pack(rising), Keys: keys}}
		}
		r.toEnd(t)
		newcomers = watch.Newcomers()
	}
	if offered := newcomers.since(0, item.Selection{}, tau, 64); offered[d.Secret.ID([]byte("crowd"))] == "" || len(d.watcher.rises) > 64 {
		t.Errorf("%d newcomers are kept, and the true one is offered as %q", len(d.watcher.rises), offered[d.Secret.ID([]byte("crowd"))])
	}
}

func TestASurveyTakesNoMoreKeysThanItAskedForAndNoFewer(t *testing.T) {
	for name, c := range map[string]struct {
		keys    func([][]byte) [][]byte
		refused error
	}{
		"more": {func(keys [][]byte) [][]byte { return append(keys, []byte("unasked")) }, nil},
		"none": {func([][]byte) [][]byte { return nil }, errWithheld},
	} {
		d := buriedDesk()
		all := d.branches(0)
		survey := NewSurvey(d.Fleet, all, 0, []*Catalogue{nil}, nil)
		r := d.run(survey, 0, all)
		r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			pages[0].Keys = c.keys(pages[0].Keys)
			return pages
		}
		r.toEnd(t)
		if !errors.Is(r.refused, c.refused) || slices.Contains(survey.Catalogue().Keys(), "unasked") {
			t.Errorf("%s: got %v and the keys %q", name, r.refused, survey.Catalogue().Keys())
		}
	}
}

// A rogue's largest leader has the id of an item that the others hold a little of, but for its last bit.
func TestAForgedIDCostsNoOtherBranch(t *testing.T) {
	sites := tabulate(3, 3000, "/k/%d", func(i, _ int) uint64 { return uint64(1 + 100_000/(i+1)) })
	sites[0].add(map[string]uint64{"/k/2999": 1e6})
	d := newDesk(sites, plainLink)
	branches := d.branches(0)
	r := d.run(NewQuery(d.Fleet, 10, branches, d.options(0, math.Inf(1))), 0, branches)
	r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		entries := pages[0].GetLeaders().GetEntries()
		for i, value := range entries.GetValues() {
			if value > 1e6 {
				entries.Ids[(i+1)*item.IDBytes-1] ^= 1
			}
		}
		return pages
	}
	r.toEnd(t)
}

// wantOnlyTheRogueListed asks with a rogue as branch 0. Either the answer is exact, or the rogue alone is to blame.
func (d *desk) wantOnlyTheRogueListed(t *testing.T, k int, lie func(ask *wire.Ask, page *wire.Tell)) {
	t.Helper()
	branches := d.branches(0)
	q := NewQuery(d.Fleet, k, branches, d.options(0, 20))
	r := d.run(q, 0, branches)
	r.limit(20, d.realLinks(branches))
	r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		lie(ask, pages[0])
		return pages
	}
	r.toEnd(t)
	result := q.Result()
	if over := result.OverBudget; slices.Max(append(over, 0)) > 0 || !result.Exact() && len(over) == 0 && r.refused == nil {
		t.Errorf("%s: exact is %v, with %v over budget (%v)", r.story(), result.Exact(), over, r.refused)
	}
	d.views[0].learn(r, result)
}

// ownCounts returns n items that no other branch has.
func ownCounts(n int, value uint64) map[string]uint64 {
	counts := map[string]uint64{}
	for i := range n {
		counts[fmt.Sprint("/own/", i)] = value
	}
	return counts
}

// A branch that is sent all the names has no excuse for sending leaders in place of its report.
func TestASecondRoundCannotBeAnsweredWithLeaders(t *testing.T) {
	t.Parallel()
	for _, rest := range []uint64{0, 1} {
		d := crowdedDesk()
		d.sites[0].add(ownCounts(20, 1e9))
		d.wantOnlyTheRogueListed(t, 10, func(ask *wire.Ask, page *wire.Tell) {
			if ask.Report != nil {
				page.Report, page.Leaders = nil, &wire.Leaders{Rest: rest}
			}
		})
	}
}

// The report raises τ, and the leaders, which would take its place, say that the branch has nothing.
func TestLeadersCannotTakeBackTheReportBesideThem(t *testing.T) {
	d := crowdedDesk()
	d.sites[0].add(ownCounts(20, 1e9))
	d.ask(t, 0, 10, 20)
	for _, s := range d.sites[1:4] {
		s.forget()
	}
	d.wantOnlyTheRogueListed(t, 10, func(_ *wire.Ask, page *wire.Tell) { page.Leaders = &wire.Leaders{} })
}

// The view names only the rogue's items, and has thresholds to match. Then they are gone.
func TestABranchThatTakesBackTheWinnersCostsNoOtherBranch(t *testing.T) {
	t.Parallel()
	const k = 100
	honest := func(*wire.Ask, *wire.Tell) {}
	for _, surveyed := range []bool{false, true} {
		for _, noticedBy := range []string{"a query", "a refresh"} {
			for _, left := range []uint64{0, 2} {
				t.Run(fmt.Sprintf("surveyed %v, noticed by %s, %d left", surveyed, noticedBy, left), func(t *testing.T) {
					d := crowdedDesk()
					d.ask(t, 0, k, 20)
					rogue := d.sites[0]
					rogue.add(ownCounts(2*k, 1e12))
					for range 3 {
						d.wantOnlyTheRogueListed(t, k, honest)
						d.settle(t, 0)
					}
					if surveyed {
						d.survey(t, 1)
					}
					rogue.history = append(rogue.history, rogue.history[0])
					rogue.add(ownCounts(2*k, left))
					if noticedBy == "a query" {
						d.wantOnlyTheRogueListed(t, k, honest)
					}
					d.settle(t, 0)
					if result, run := d.ask(t, 0, k, 20); !result.Exact() {
						t.Errorf("%s has %v over budget", run.story(), result.OverBudget)
					}
				})
			}
		}
	}
}

// The rogue takes back the winners, and its ceilings promise others as large. It then has none to list.
func TestFalseCeilingsInPlaceOfTheWinnersCostNoOtherBranch(t *testing.T) {
	const k = 10
	d := crowdedDesk()
	rogue := d.sites[0]
	rogue.add(ownCounts(2*k, 1e12))
	d.ask(t, 0, k, 20)
	d.settle(t, 0)
	d.views[0].guess.branches = slices.Repeat([]threshold{{level: item.LevelOf(200_000), set: true}}, len(d.sites))
	promised := map[string]uint64{}
	for key, value := range ownCounts(2*k, 1e12) {
		promised[key+"/false"] = value
	}
	rogue.history = append(rogue.history, rogue.history[0])
	rogue.add(promised)
	lied := false
	d.link = func() Link { return Link{RTT: .3, Up: 300, Down: 300, Share: 1} }
	d.wantOnlyTheRogueListed(t, k, func(ask *wire.Ask, page *wire.Tell) {
		if len(ask.List.GetUnder()) > 0 {
			page.Listed, page.Keys, lied = nil, nil, true
			rogue.tables[selection{seq: rogue.seq()}] = rogue.table(0, "")
		}
	})
	if !lied {
		t.Error("the rogue had no chance to lie")
	}
}

// The same happens to an honest branch when a window moves on. Its difference may leave a ceiling one level too high.
func TestCeilingsThatADifferenceLeftLooseAreNoLie(t *testing.T) {
	const k = 10
	d := crowdedDesk()
	s, level := d.sites[0], item.LevelOf(1e9)
	rivalsAt := func(level item.Level) map[string]uint64 {
		rivals := map[string]uint64{}
		for key := range ownCounts(2*k, 1) {
			rivals[key+"/rival"] = level.Ceiling()
		}
		return rivals
	}
	s.add(ownCounts(2*k, 1e12))
	d.ask(t, 0, k, 20)
	d.settle(t, 0)
	d.views[0].guess.branches = slices.Repeat([]threshold{{level: item.LevelOf(200_000), set: true}}, len(d.sites))
	guess := d.views[0].guess
	s.add(rivalsAt(level))
	d.ask(t, 0, k, 20)

	d.views[0].guess, s.history = guess, append(s.history, s.history[0])
	s.add(rivalsAt(level - 1))
	d.link = func() Link { return Link{RTT: .3, Up: 300, Down: 300, Share: 1} }
	d.ask(t, 0, k, 20)
}

// The rogue's items lead in a survey, or in a wider view, and are gone when a question comes.
func TestAFalseCatalogueOrLenderCostsNoOtherBranch(t *testing.T) {
	t.Parallel()
	for _, lent := range []bool{false, true} {
		d := newDesk(tabulate(12, 12_000, "/%d", func(i, b int) uint64 { return uint64(10_000_000/(i+1) + (i*7+b*13)%50) }), plainLink)
		rogue := d.sites[0]
		if lent {
			d.survey(t, 1)
		}
		rogue.add(ownCounts(300, 1e12))
		if lent {
			d.ask(t, 0, 200, 20)
			d.settle(t, 0)
			d.ask(t, 0, 200, 20)
			d.lent, d.views[0] = d.lender(0, 0), &view{reports: make([]*report.Report, len(d.sites))}
		} else {
			d.survey(t, 1)
		}
		rogue.history = append(rogue.history, map[string]uint64{})
		d.link = func() Link { return Link{RTT: .3, Up: 1000, Down: 1000, Share: 1} }
		d.wantOnlyTheRogueListed(t, 100, func(*wire.Ask, *wire.Tell) {})
		if result, run := d.ask(t, 0, 100, 20); !result.Exact() {
			t.Errorf("lent %v: %s has %v over budget", lent, run.story(), result.OverBudget)
		}
	}
}

// The rogue has thousands of survivors, whose keys are left for the last round. It lists four tied items under each.
func TestAFloodOfTiesCostsNoOtherBranch(t *testing.T) {
	t.Parallel()
	sites := tabulate(4, 5000, "/%01000d", func(i, _ int) uint64 { return uint64(1_000_000 / (i + 1)) })
	d := newDesk(sites, Link{RTT: .3, Up: 2e5, Down: 1e6, Share: 1})
	d.survey(t, 1)
	d.ask(t, 0, 10, 20)
	d.sites[0].add(ownCounts(3000, 1<<30))
	flooded := false
	d.wantOnlyTheRogueListed(t, 10, func(ask *wire.Ask, page *wire.Tell) {
		if len(ask.List.GetUnder()) == 0 || ask.Keys != nil {
			return
		}
		ties := &wire.Entries{}
		_ = wire.Unpack(ask.List.Under, 1<<item.FingerprintBits, func(p wire.Pair) {
			for i := range uint64(4) {
				ties.Ids, ties.Values = item.ID{Hi: uint64(p.At) << (64 - item.FingerprintBits), Lo: i}.Append(ties.Ids), append(ties.Values, 1<<30)
			}
		})
		page.Listed, flooded = ties, len(ties.Values) > 10_000
	})
	if !flooded {
		t.Error("the rogue had no chance to lie")
	}
}

// The rogue keeps several sets of books, and takes each part of each reply from any of them. So most of its lies are well formed.
// Whatever it has left in the caches, a query ends exact unless some branch is listed, and no other branch is refused.
func TestARogueWithSeveralSetsOfBooksIsListedOrBelieved(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		r := w.rand
		d := newDesk(w.sites(rapid.SampledFrom([]int{2, 3, 12}).Draw(t, "branches")), plainLink)
		d.rand, d.Bits = r, pick(r, 6, 10, 24, 24)
		books := newSite("books", map[string]uint64{})
		for range 3 {
			other := world{r, w.keys, w.private, pick(r, valueLaws...)}
			books.history = append(books.history, other.counts("b0"))
		}
		books.reporter = report.NewReporter(reporttest.Secret, report.PageBytes)
		d.sites[0].reporter = books.reporter
		rate := pick(r, .02, .1, .4)
		d.rogue = func(prefix string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			other := func() *wire.Tell {
				ask := reporttest.Recode(ask)
				if r.IntN(2) == 0 {
					ask.Leaders = max(ask.Leaders, ask.Report.GetFallbackLeaders(), 1)
				}
				told, _ := books.answer(r.IntN(len(books.history)), prefix, ask)
				page := append(told, &wire.Tell{})[0]
				_ = page.Unsqueeze(math.MaxInt32)
				return page
			}
			for _, swap := range []func(page, other *wire.Tell){
				func(page, other *wire.Tell) { page.Report = other.Report },
				func(page, other *wire.Tell) { page.Leaders = other.Leaders },
				func(page, other *wire.Tell) { page.Report, page.Leaders = nil, other.Leaders },
				func(page, _ *wire.Tell) {
					page.Report, page.Leaders = pick(r, nil, page.Report), &wire.Leaders{Rest: r.Uint64N(3)}
				},
				func(page, other *wire.Tell) { page.Listed, page.Keys = other.Listed, other.Keys },
				func(page, other *wire.Tell) { page.Outline, page.Total = other.Outline, other.Total },
				func(page, other *wire.Tell) { proto.Reset(page); proto.Merge(page, other) },
			} {
				if r.Float64() < rate {
					swap(pages[0], other())
				}
			}
			return pages
		}
		for range rapid.IntRange(1, 20).Draw(t, "steps") {
			v := r.IntN(3)
			if r.IntN(2) == 0 {
				d.disturb(t, w, v, false)
				d.sites[0].reporter = books.reporter
				continue
			}
			d.until = pick[int64](r, 0, 0, 0, 2e9)
			options, branches := d.options(v, pick(r, math.Inf(1), 20, 1)), d.branches(v)
			options.Lender = d.lender(r.IntN(v+1), v)
			q := NewQuery(d.Fleet, pick(r, 1, 5, 20, 400), branches, options)
			run := d.run(q, v, branches).toEnd(t)
			if result := q.Result(); result.Exact() != (len(run.lost) == 0 && len(result.OverBudget) == 0) {
				t.Fatalf("%s: exact is %v with %v lost and %v over budget", run.story(), result.Exact(), run.lost, result.OverBudget)
			}
			d.views[v].learn(run, q.Result())
		}
	})
}

// The rogue has the fastest link, so every survey asks it first for the keys that all branches have.
func TestABranchThatWithholdsKeysCannotKeepThemOutOfTheCatalogue(t *testing.T) {
	d := buriedDesk()
	for _, s := range d.sites {
		s.add(map[string]uint64{"all": 1e6})
	}
	all := d.branches(0)
	all[0].Link.Up *= 10
	survey := NewSurvey(d.Fleet, all, 0, []*Catalogue{nil}, nil)
	r := d.run(survey, 0, all)
	r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		pages[0].Keys = nil
		return pages
	}
	r.toEnd(t)
	if !slices.Contains(survey.Catalogue().Keys(), "all") {
		t.Errorf("%s has the keys %q", r.story(), survey.Catalogue().Keys())
	}
}

func TestALookupIsShortWhateverItsKey(t *testing.T) {
	round := NewLookup(Fleet{}, strings.Repeat("/a", item.MaxKeyBytes/2), 4, []Branch{{Name: "b0"}}).Next()
	if size := proto.Size(round.Reads[0].Ask); size > 2*item.IDBytes {
		t.Errorf("it takes %d bytes", size)
	}
}
