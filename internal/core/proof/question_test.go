package proof_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// anonymous returns a question that admits any bounds and pages that have no source.
func anonymous(branches, bits int) *proof.Question {
	return &proof.Question{Branches: make([]string, branches), Secret: secret, Bits: bits}
}

func add(names *proof.Names, branches []*proof.Bounds, bits int) *proof.Sum {
	return proof.Add(anonymous(len(branches), bits), names, branches)
}

func open(fps ...item.Fingerprint) *proof.Opening { return proof.NewOpening(fps) }

func noKeys(item.ID) string { return "" }

// A hearing is honest evidence from two branches, which a test may spoil. The second has listed
// "/p/x" on two pages, and that is needed for the proof. "/p/a" is named, and both have the counter 1.
type hearing struct {
	q       *proof.Question
	opening *proof.Opening
	bounds  []*proof.Bounds
	pages   [][]proof.Page
	e       proof.Evidence
}

func newHearing() *hearing {
	start, a, x := time.Unix(1000, 0), idOf("/p/a"), idOf("/p/x")
	h := &hearing{opening: open(x.Fingerprint(24)), q: &proof.Question{
		Selection: item.Selection{Prefix: "/p/", Since: 300}, Also: 0b10, Branches: []string{"b0", "b1"}, Generations: []uint64{1, 1}, Start: start, Secret: secret, Bits: 24,
	}}
	h.e.Key = func(item.ID) string { return "/p/a" }
	for b, name := range h.q.Branches {
		source := proof.Source{Branch: name, Selection: h.q.Selection, Snapshot: proof.Snapshot{Epoch: 1, Seq: 5, TakenAtMillis: 1e6}, Asked: start, Generation: 1}
		h.bounds = append(h.bounds, &proof.Bounds{
			Source: source, Names: proof.NewNames([]item.ID{a}), Values: values(10), Also: []proof.Values{{}, values(1)}, Bits: 24,
			Cover: proof.Cover{Threshold: 1, Ceilings: packed(proof.NewCeiling(x.Fingerprint(24), item.LevelOf(50)))},
		})
		page := proof.Page{Source: source, Opening: h.opening, Bits: 24, Entries: []proof.Entry{{ID: x, Value: 50, Key: "/p/x"}}, Also: proof.Columns{nil, {3}}}
		h.pages = append(h.pages, []proof.Page{page})
		if b == 1 {
			h.pages[b][0].More = true
			h.pages[b] = append(h.pages[b], proof.Page{Source: source, Opening: h.opening, Bits: 24, Number: 1, Also: proof.Columns{nil, {}}})
		}
	}
	return h
}

func (h *hearing) judge() proof.Verdict {
	h.e.List = proof.NewList(h.q, nil, nil)
	h.e.List.Open([]int{0, 1}, h.opening)
	for b, pages := range h.pages {
		for _, page := range pages {
			_ = h.e.List.Page(b, page) // a careless caller goes on
		}
	}
	return proof.Add(h.q, h.bounds[0].Names, h.bounds).Judge(2, h.e)
}

func TestHonestEvidenceIsExactAndNamesItsSources(t *testing.T) {
	h := newHearing()
	h.bounds[1].Selection.Prefix = "/"
	v := h.judge()
	if want := []proof.Row{{Key: "/p/x", Lower: 100, Upper: 100}, {Key: "/p/a", Lower: 20, Upper: 20}}; !v.Exact() || !slices.Equal(v.Rows(), want) {
		t.Fatalf("got %v, and exact is %v", v.Rows(), v.Exact())
	}
	if x, a := v.Also(1, 0), v.Also(1, 1); x != (proof.Amount{Lower: 6, Upper: 6, Bounded: true}) || a != (proof.Amount{Lower: 2, Upper: 2, Bounded: true}) {
		t.Errorf("the other counter is %v and %v", x, a)
	}
	for b, p := range v.Parts() {
		if p.Missing || *p.Source != h.bounds[b].Source {
			t.Errorf("branch %d has the part %+v", b, p)
		}
	}
}

// Each of these is a mistake that a planner or a scheduler could make about the second branch.
func TestEvidenceThatIsNotWhatItIsTakenForIsNotBelieved(t *testing.T) {
	const (
		missing = "missing"
		unknown = "unknown"
		nothing = "nothing is proven"
		inexact = "inexact"
	)
	pages := func(spoil func(*proof.Page)) func(*hearing) {
		return func(h *hearing) {
			for i := range h.pages[1] {
				spoil(&h.pages[1][i])
			}
		}
	}
	away := func(spoil func(*proof.Bounds)) func(*hearing) {
		return func(h *hearing) {
			h.pages[1] = nil
			spoil(h.bounds[1])
		}
	}
	for name, c := range map[string]struct {
		spoil func(*hearing)
		want  string
	}{
		"another branch's bounds":       {away(func(b *proof.Bounds) { b.Branch = "b0" }), unknown},
		"bounds on another counter":     {away(func(b *proof.Bounds) { b.Selection.Counter = 1 }), unknown},
		"bounds on the last window":     {away(func(b *proof.Bounds) { b.Selection.Since = 0 }), unknown},
		"bounds on a closed window":     {away(func(b *proof.Bounds) { b.Selection.Until = 600 }), unknown},
		"bounds on fewer keys":          {away(func(b *proof.Bounds) { b.Selection.Prefix = "/p/a" }), unknown},
		"bounds from before a loss":     {away(func(b *proof.Bounds) { b.Generation = 0 }), unknown},
		"bounds from before the window": {away(func(b *proof.Bounds) { b.Snapshot = proof.Snapshot{Epoch: 1, Seq: 5, SinceSeq: 5} }), unknown},
		"other fingerprints":            {away(func(b *proof.Bounds) { b.Bits = 23 }), unknown},
		"bounds from an earlier job":    {func(h *hearing) { h.bounds[1].Asked = h.q.Start.Add(-1) }, missing},
		"a branch that was given up":    {func(h *hearing) { h.e.GivenUp = []int{1} }, missing},
		"a list that was not asked for": {func(h *hearing) { h.pages[1] = nil }, missing},
		"a page that was lost":          {func(h *hearing) { h.pages[1] = h.pages[1][1:] }, missing},
		"a list of other fingerprints":  {pages(func(p *proof.Page) { p.Opening = open(1) }), missing},
		"a list of shorter ones":        {pages(func(p *proof.Page) { p.Bits = 23 }), missing},
		"a list above a floor":          {pages(func(p *proof.Page) { p.Floor = 1 }), missing},
		"another branch's list":         {pages(func(p *proof.Page) { p.Branch = "b0" }), missing},
		"a list of another selection":   {pages(func(p *proof.Page) { p.Selection.Counter = 1 }), missing},
		"a list that skips a stranger":  {pages(func(p *proof.Page) { p.Skipped = []proof.Entry{{Value: 1}} }), missing},
		"pages of two snapshots":        {func(h *hearing) { h.pages[1][1].Snapshot.Seq++ }, missing},
		"a list of another snapshot":    {pages(func(p *proof.Page) { p.Snapshot.Seq++ }), nothing},
		"a list without bounds":         {func(h *hearing) { h.bounds[1] = nil }, nothing},
		"a list without the counter":    {pages(func(p *proof.Page) { p.Also = nil }), inexact},
		"a report without the counter":  {func(h *hearing) { h.bounds[1].Also = nil }, inexact},
	} {
		h := newHearing()
		c.spoil(h)
		v, got := h.judge(), inexact
		_, bounded := v.Rest()
		switch {
		case v.Question() == nil:
			got = nothing
		case v.Exact():
			got = "exact"
		case v.Parts()[1].Source == nil && !bounded && !v.Also(1, 1).Bounded:
			got = unknown
		case v.Parts()[1].Missing && !v.Parts()[0].Missing && bounded:
			got = missing
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAListOfAnotherQuestionProvesNothing(t *testing.T) {
	h := newHearing()
	h.judge()
	if v := proof.Add(new(*h.q), proof.NoNames, h.bounds).Judge(2, h.e); v.Question() != nil {
		t.Errorf("got %v", v.Rows())
	}
}

// Bounds on more keys may name one that the question is not about.
func TestAKeyOutsideThePrefixIsNotListed(t *testing.T) {
	h := newHearing()
	for _, b := range h.bounds {
		b.Selection.Prefix, b.Names = "", proof.NewNames([]item.ID{idOf("/other")})
	}
	h.e.Key = func(item.ID) string { return "/other" }
	if rows := h.judge().Rows(); len(rows) != 1 {
		t.Errorf("got %v", rows)
	}
}

func TestTotalsOverTheBranchesThatAnswered(t *testing.T) {
	for name, c := range map[string]struct {
		lose func(*hearing)
		// want has both counters of "/p/x" and then of "/p/a", with 0 for one that is not known.
		want []uint64
	}{
		"none is missing":      {func(*hearing) {}, []uint64{0, 0, 0, 0}},
		"one never answered":   {func(h *hearing) { h.bounds[1], h.pages[1] = nil, nil }, []uint64{50, 3, 10, 1}},
		"one has not listed":   {func(h *hearing) { h.pages[1] = nil }, []uint64{50, 3, 10, 1}},
		"one listed, and left": {func(h *hearing) { h.e.GivenUp = []int{1} }, []uint64{0, 0, 10, 1}},
	} {
		h := newHearing()
		c.lose(h)
		v, got := h.judge(), []uint64{}
		for row := range v.Rows() {
			for counter := range 2 {
				total, _ := v.Answered(counter, row)
				got = append(got, total)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
