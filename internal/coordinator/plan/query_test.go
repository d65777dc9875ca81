package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// A view is what a coordinator remembers of one prefix.
type view struct {
	guess   *Guess
	reports []*report.Report
}

// learn keeps a query's guess, and the reports that it has fetched.
func (v *view) learn(r *run, result Result) {
	v.guess = cmp.Or(result.Guess, v.guess)
	for b, m := range r.job.(*Query).members {
		v.reports[b] = cmp.Or(m.fresh(), v.reports[b])
	}
}

// A desk is a coordinator without a scheduler: it has the caches, and makes jobs from them.
type desk struct {
	Fleet
	sites     []*site
	link      func() Link
	real      Link
	views     []*view
	catalogue *Catalogue
	watcher   Watcher
	newcomers *Newcomers
	lent      Lender
	rand      *rand.Rand
	lossRate  float64
	// rogue, if set, may change the pages of branch 0 in every job.
	rogue func(prefix string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell
	// totals has what the watches would know of some branches.
	totals map[int]float64
	// standings has their parts in a census.
	standings map[int]Standing
	// also has the other counters of its next jobs.
	also item.CounterSet
	// now is when its next job starts, and since and until are that job's window. The sites' counts are the same in any window.
	now          time.Time
	since, until int64
}

func newDesk(sites []*site, link Link) *desk {
	d := &desk{Fleet: plainFleet, sites: sites, link: func() Link { return link }, rand: rand.New(rand.NewPCG(1, 0)), totals: map[int]float64{}, now: time.Unix(1e9, 0)}
	for range prefixes {
		d.views = append(d.views, &view{reports: make([]*report.Report, len(sites))})
	}
	return d
}

var plainLink = Link{RTT: .3, Up: 1e5, Down: 1e5, Share: 1}

// anyLink gives the planner wild figures, and so wild thresholds.
func anyLink(r *rand.Rand) Link {
	rate := func() float64 { return math.Pow(10, 1+6*r.Float64()) }
	return Link{RTT: r.Float64(), Up: rate(), Down: rate(), UpCredit: rate(), DownCredit: rate(), Share: r.Float64()}
}

// branches returns the fleet as view v knows it.
func (d *desk) branches(v int) []Branch {
	branches := make([]Branch, len(d.sites))
	for b, s := range d.sites {
		branches[b] = Branch{Name: s.name, Number: b, Epoch: s.epoch, Last: d.views[v].reports[b], Link: d.link(), Absent: d.rand.Float64() < d.lossRate}
		branches[b].Total, branches[b].Standing = d.totals[b], d.standings[b]
		for _, wider := range d.views[:v] {
			if r := wider.reports[b]; r != nil && branches[b].Last == nil {
				branches[b].Other = r
			}
		}
	}
	return branches
}

func (d *desk) selection(v int) item.Selection {
	return item.Selection{Prefix: prefixes[v], Since: d.since, Until: d.until}
}

func (d *desk) options(v int, budget float64) Options {
	return Options{
		Selection: d.selection(v), Start: d.now, Also: d.also, View: uint32(v + 1), Guess: d.views[v].guess, Catalogue: d.catalogue, Newcomers: d.newcomers, Lender: d.lent, Budget: budget,
	}
}

// lender returns view w as a lender to view v, which is no wider.
func (d *desk) lender(w, v int) Lender {
	return Lender{Guess: d.views[w].guess, Reports: slices.Clone(d.views[w].reports)}
}

func (d *desk) run(job Job, v int, branches []Branch) *run {
	r := newRun(job, d.sites, branches, d.rand.Uint64())
	r.selection, r.start, r.lossRate = d.selection(v), d.now, d.lossRate
	d.now = d.now.Add(time.Second)
	if d.rogue != nil {
		r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell { return d.rogue(prefixes[v], ask, pages) }
	}
	return r
}

// ask runs and checks a query on view v, and learns from it.
func (d *desk) ask(t failer, v, k int, budget float64, absent ...int) (Result, *run) {
	t.Helper()
	branches := d.branches(v)
	for _, b := range absent {
		branches[b].Absent = true
	}
	return d.askWith(t, v, k, branches, d.options(v, budget))
}

func (d *desk) askWith(t failer, v, k int, branches []Branch, options Options) (Result, *run) {
	t.Helper()
	r := d.run(NewQuery(d.Fleet, k, branches, options), v, branches)
	r.limit(options.Budget, d.realLinks(branches))
	result := r.finish(t, k)
	d.views[v].learn(r, result)
	return result, r
}

func (d *desk) tput(v, k int, branches []Branch, alpha float64) *TPUT {
	return NewTPUT(d.Fleet, k, branches, Options{Selection: d.selection(v), Start: d.now, Alpha: alpha})
}

// realLinks returns the links as they are. Unless the desk has a real one, they are as the plan is told.
func (d *desk) realLinks(branches []Branch) (links []Link) {
	for _, b := range branches {
		links = append(links, cmp.Or(d.real, b.Link))
	}
	return links
}

// survey reaches about the given share of the branches.
func (d *desk) survey(t failer, share float64) {
	defer func(since, until int64) { d.since, d.until = since, until }(d.since, d.until)
	d.since, d.until = 0, 0
	branches := d.branches(0)
	for b := range branches {
		branches[b].Absent = d.rand.Float64() >= share
	}
	s := NewSurvey(d.Fleet, branches, 0, []*Catalogue{d.catalogue}, d.newcomers)
	for range branches {
		s.Full = append(s.Full, share == 1 || d.rand.IntN(2) == 0)
	}
	d.run(s, 0, branches).toEnd(t)
	d.catalogue = s.Catalogue()
	for b := range branches {
		_, d.totals[b], _ = d.catalogue.Surveyed(b)
	}
}

// watchTag is no view's.
const watchTag = 100

func (d *desk) watch(t failer, tau uint64) {
	branches := d.branches(0)
	w := d.watcher.NewWatch(d.Fleet, branches, watchTag, tau)
	d.run(w, 0, branches).toEnd(t)
	d.newcomers = w.Newcomers()
}

// A keeper is a job whose fresh reports go to a view, as the scheduler sends them.
type keeper struct {
	*Refresh
	view *view
}

func (k keeper) Accept(b int, reply *report.Reply) error {
	if reply.Reported {
		k.view.reports[b] = reply.Report
	}
	return k.Refresh.Accept(b, reply)
}

// refresh fetches reports from about the given share of the branches. The others are away, unless it fetches none.
func (d *desk) refresh(t failer, v int, share float64) {
	branches := d.branches(v)
	for b := range branches {
		away := d.rand.Float64() >= share
		branches[b].Absent = branches[b].Absent || away && share > 0
	}
	job := keeper{NewRefresh(d.Fleet, branches, share > 0, d.options(v, 20)), d.views[v]}
	d.run(job, v, branches).toEnd(t)
	d.views[v].guess = job.Guess()
}

// reload is a restart of the coordinator.
func (d *desk) reload(t failer) {
	numbers := make([]int, len(d.sites))
	for b := range numbers {
		numbers[b] = b
	}
	var file bytes.Buffer
	check := func(err error) {
		if err != nil {
			t.Fatalf("archive: %v", err)
		}
	}
	for _, v := range d.views {
		check(WriteView(&file, v.guess, v.reports))
		guess, reports, err := ReadView(&file, numbers)
		check(err)
		for b := range v.reports {
			v.guess, v.reports[b] = guess, reports[b]
		}
	}
	if d.catalogue != nil {
		check(WriteCatalogue(&file, d.catalogue))
		catalogue, err := ReadCatalogue(&file, d.Secret, numbers)
		check(err)
		d.catalogue = catalogue
	}
	d.watcher, d.newcomers = Watcher{}, nil
}

// mislead falsifies all of the catalogue that is a hint and no bound.
func (d *desk) mislead() {
	c := *d.catalogue
	c.listings = slices.Clone(c.listings)
	for b, old := range c.listings {
		if old != nil {
			l := *old
			l.Total, l.Rest, l.Histogram = float64(d.rand.Uint64N(1<<d.rand.IntN(60))), d.rand.Uint64N(1<<d.rand.IntN(50)), new(item.Histogram)
			l.Histogram[1+d.rand.IntN(item.Levels-1)] = uint32(d.rand.IntN(3000))
			c.listings[b] = &l
		}
	}
	d.catalogue = &c
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// disturb changes the counts, or what either end remembers. A branch restarts only if nothing is pinned.
func (d *desk) disturb(t failer, w *world, v int, pinned bool) {
	r := w.rand
	s, some := pick(r, d.sites...), d.sites
	if r.IntN(2) == 0 {
		some = []*site{s}
	}
	switch step := r.IntN(20); {
	case step < 4:
		for _, s := range some {
			s.add(w.counts(s.name))
		}
	case step == 4:
		crowd := map[string]uint64{fmt.Sprint("/0/1/crowd", r.IntN(5)): 2 * w.value(r, 0)}
		d.watch(t, 1)
		for _, s := range some {
			s.add(crowd)
		}
		d.watch(t, 1+w.value(r, 10))
	case step == 5:
		for _, s := range some {
			s.fall(r)
		}
	case step == 6: // a restore from a backup
		s.history = append(s.history, pick(r, s.history...))
	case step == 7: // nothing that was known is true any more
		other := world{r, w.keys, w.private, pick(r, valueLaws...)}
		for _, s := range some {
			s.history = append(s.history, other.counts(s.name+"'"))
		}
	case step == 8:
		s.forget()
	case step == 9 && !pinned:
		s.epoch++
		s.forget()
	case step == 10:
		d.views[v].reports[r.IntN(len(d.sites))] = nil
	case step == 11:
		d.views[v].guess = pick(r, nil, pick(r, d.views...).guess)
	case step == 12:
		d.reload(t)
	case step == 13 && d.catalogue != nil:
		d.mislead()
	case step < 17:
		d.survey(t, pick(r, 1, 1, .5))
	case d.views[v].guess != nil:
		d.refresh(t, v, pick(r, 0, .5, 1))
	}
}

// TestQueriesAgreeWithBruteForce asks many questions in a row, and overlapping ones,
// while counts rise and fall, branches are lost, and every cache is stale, partial, wrong or gone.
func TestQueriesAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, askAtRandom)
}

func askAtRandom(t *rapid.T) { askWithLateBranches(t, 0) }

// askWithLateBranches gives each branch some chance that a second round is planned without its first reply.
func askWithLateBranches(t *rapid.T, lateRate float64) {
	w := drawWorld(t)
	r := w.rand
	d := newDesk(w.sites(rapid.SampledFrom([]int{1, 2, 5, 12, 24}).Draw(t, "branches")), plainLink)
	d.rand, d.Port = r, pick(r, 0, 1e3, 1e8)
	d.Bits = rapid.SampledFrom([]int{1, 3, 6, 8, 10, 16, 24, 24}).Draw(t, "bits")
	// A short name is never shorter than a fingerprint.
	d.NameBits = rapid.SampledFrom([]int{0, 0, 2, 8, 12, 16, 24}).Draw(t, "name bits")
	d.lossRate = rapid.SampledFrom([]float64{0, 0, .01, .2}).Draw(t, "loss")
	inUse := rapid.SampledFrom([][]int{{0}, {0}, {1}, {0, 1, 2}, {0, 1, 2, 3}}).Draw(t, "views")
	others := rapid.SampledFrom([][]item.CounterSet{{0}, {0}, {0b1110}, {0, 0b10, 0b1000_0110}}).Draw(t, "also")
	type pending struct {
		*run
		finish func()
	}
	var underway []pending
	var lessons []func()
	for range rapid.IntRange(1, 50).Draw(t, "steps") {
		v := pick(r, inUse...)
		d.also = others[0]
		if len(others) > 1 {
			d.also = pick(r, others...)
		}
		if r.IntN(8) == 0 {
			d.since, d.until = pick(r, 0, 0, d.now.Unix()-r.Int64N(100)), pick[int64](r, 0, 0, 0, 2e9)
		}
		d.link = func() Link { return anyLink(r) }
		if r.IntN(3) == 0 {
			d.link = func() Link { return plainLink }
		}
		switch step := r.IntN(24); {
		case step < 7:
			k, options := pick(r, 1, 2, 5, 5, 5, 20, 400), d.options(v, pick(r, math.Inf(1), math.Inf(1), 2000, 20, 2))
			options.Alpha, options.Depth = pick(r, 0, 0, 0, 1e-6, .99, 1, 5), pick(r, 0, 0, 10, 100)
			if r.IntN(2) == 0 {
				options.Lender = d.lender(r.IntN(v+1), v)
			}
			branches := d.branches(v)
			p := pending{run: d.run(NewQuery(d.Fleet, k, branches, options), v, branches)}
			if lateRate > 0 {
				p.overlap(slices.DeleteFunc(r.Perm(len(branches)), func(int) bool { return r.Float64() > lateRate })...)
			}
			p.finish = func() {
				result := p.run.finish(t, k)
				if len(result.OverBudget) > 0 && result.Needed <= options.Budget {
					t.Fatalf("%s: over a budget of %v s, and %v s are needed", p.story(), options.Budget, result.Needed)
				}
				d.views[v].learn(p.run, result)
				lessons = append(lessons, func() { d.views[v].learn(p.run, result) })
			}
			if r.IntN(3) > 0 {
				p.finish()
			} else {
				underway = append(underway, p)
			}
		case step < 12 && len(underway) > 0:
			if i := r.IntN(len(underway)); !underway[i].step(t) {
				underway[i].finish()
				underway = slices.Delete(underway, i, i+1)
			}
		case step == 12 && len(lessons) > 0:
			pick(r, lessons...)() // late, or repeated
		default:
			d.disturb(t, w, v, len(underway) > 0)
		}
	}
	for _, p := range underway {
		p.finish()
	}
}

func TestTPUTAgreesWithBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, askByTPUT)
}

func askByTPUT(t *rapid.T) {
	w := drawWorld(t)
	d := newDesk(w.sites(rapid.IntRange(1, 20).Draw(t, "branches")), plainLink)
	d.rand, d.lossRate = w.rand, rapid.SampledFrom([]float64{0, 0, .02, .3}).Draw(t, "loss")
	k, v := rapid.IntRange(1, 50).Draw(t, "k"), pick(w.rand, 0, 0, 1)
	branches := d.branches(v)
	r := d.run(d.tput(v, k, branches, rapid.Float64Range(1e-9, 1).Draw(t, "alpha")), v, branches)
	for r.step(t) {
		for _, s := range d.sites {
			s.add(w.counts(s.name))
		}
	}
	if result := r.finish(t, k); len(result.OverBudget) > 0 {
		t.Fatalf("a small question is over budget")
	}
}
