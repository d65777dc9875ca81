package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// bend changes or drops one number or key of a page, and mostly leaves it well formed.
func bend(r *rand.Rand, page *wire.Tell) {
	number := func(n uint64) uint64 { return pick(r, 0, 1, n/2, n+1, 2*n, item.MaxValue) }
	one := func(values []uint64) {
		if len(values) > 0 {
			i := r.IntN(len(values))
			values[i] = number(values[i])
		}
	}
	switch step := r.IntN(9); {
	case step == 0:
		one(page.Values)
	case step == 1:
		one(page.Listed.GetValues())
	case step == 2:
		one(page.Listed.GetAlso())
	case step == 3:
		one(page.Leaders.GetEntries().GetValues())
	case step == 4 && page.Leaders != nil:
		page.Leaders.Rest = number(page.Leaders.Rest)
	case step == 5:
		page.Listed, page.More = nil, false
	case step == 6 && len(page.Keys) > 0:
		page.Keys = page.Keys[1:]
	case step == 7:
		page.More = false
	case step == 8:
		page.Unnamed = []byte{byte(r.IntN(256)), byte(r.IntN(item.Levels))}
	}
}

// Branch 0 answers from any of its books and bends what it sends, by both plans and with other counters. It can add to any
// total. But it cannot hide what the others have counted, leave a proof open with nobody listed, or, given time, get one of them listed.
func TestALiarHidesNothingThatTheOthersHaveCounted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		w.keys, w.private = min(w.keys, 300), min(w.private, 60)
		r := w.rand
		d := newDesk(w.sites(rapid.SampledFrom([]int{2, 3, 8}).Draw(t, "branches")), plainLink)
		d.rand, d.Bits = r, pick(r, 6, 10, 24, 24)
		if r.IntN(2) == 0 {
			d.link = func() Link { return anyLink(r) }
		}
		books := newSite("books", map[string]uint64{})
		for range 3 {
			other := world{r, w.keys, w.private, pick(r, valueLaws...)}
			books.history = append(books.history, other.counts("b0"))
		}
		books.reporter = report.NewReporter(reporttest.Secret, pick(r, 64, report.PageBytes))
		rate := pick(r, .1, .3, .7)
		d.rogue = func(prefix string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			if r.Float64() < rate {
				pages, _ = books.answer(r.IntN(len(books.history)), prefix, proto.CloneOf(ask))
			}
			for len(pages) > 0 && r.Float64() < rate {
				bend(r, pick(r, pages...))
			}
			return pages
		}
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			v, k, budget := r.IntN(3), pick(r, 1, 5, 20, 400), math.Inf(1)
			d.sites[0].reporter, d.also = books.reporter, pick[item.CounterSet](r, 0, 0b110)
			branches := d.branches(v)
			var job interface {
				Job
				Result() Result
			}
			switch r.IntN(4) {
			case 0:
				d.disturb(t, w, v, false)
				continue
			case 1:
				job = d.tput(v, k, branches, pick(r, .01, .5, 1))
			default:
				budget = pick(r, budget, budget, 20, 2)
				job = NewQuery(d.Fleet, k, branches, d.options(v, budget))
			}
			run := d.run(job, v, branches)
			run.limit(budget, d.realLinks(branches))
			run.toEnd(t)
			result := job.Result()
			parts, missing := result.Parts(), func(p proof.Part) bool { return p.Missing }
			if len(parts) == 0 || result.Exact() == slices.ContainsFunc(parts, missing) || math.IsInf(budget, 1) && slices.ContainsFunc(parts[1:], missing) {
				t.Fatalf("%s: exact is %v with %v lost and %v over budget (%v)", run.story(), result.Exact(), run.lost, result.OverBudget, run.refused)
			}
			run.wantNothingHidden(t, result)
			if _, learns := job.(*Query); learns {
				d.views[v].learn(run, result)
			}
		}
	})
}

// wantNothingHidden holds the upper bounds against what all branches but the first have counted.
func (r *run) wantNothingHidden(t failer, result Result) {
	honest := map[string]uint64{}
	for b, s := range r.sites[1:] {
		for _, e := range s.table(r.pins[1+b], r.selection.Prefix) {
			honest[e.Key] += e.Value
		}
	}
	verdict := result.WithUnnamed()
	rest, bounded := verdict.Rest()
	for _, row := range verdict.Rows() {
		if bounded && row.Upper < honest[row.Key] {
			t.Fatalf("%s: the others have %d of %+v", r.story(), honest[row.Key], row)
		}
		delete(honest, row.Key)
	}
	for key, total := range honest {
		if bounded && total > rest {
			t.Fatalf("%s: the others have %d of %s, and the rest is at most %d", r.story(), total, key, rest)
		}
	}
}
