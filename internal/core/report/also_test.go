package report

import (
	"errors"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// tellAlso answers with the tables of the counters 1 and 3 beside the first.
func tellAlso(t *testing.T, branch *Reporter, r *Request, counts ...map[string]uint64) (page *wire.Tell) {
	t.Helper()
	r.Ask.Also = 0b1010
	send := func(told *wire.Tell) error { page = reporttest.Recode(told); return nil }
	if err := branch.Answer(reporttest.NewTable(counts[0]), reporttest.Recode(r.Ask), send, reporttest.NewTable(counts[1]), reporttest.NewTable(counts[2])); err != nil {
		t.Fatal(err)
	}
	return page
}

func TestOtherCountersTravelAsDifferences(t *testing.T) {
	branch, first, second, third := NewReporter(secret, PageBytes), harmonic(20, 100_000), harmonic(20, 7000), map[string]uint64{"/1": 5}
	var base *Report
	for i, want := range [][]int{{2, 1}, {0, 0}, {1, 0}} {
		if i == 2 {
			second["/0"]++
		}
		r := reportOn(base)
		page := tellAlso(t, branch, r, first, second, third)
		reply, err := read(r, Snapshot{}, page)
		if err != nil || !reply.Reported {
			t.Fatalf("got %+v, %v", reply, err)
		}
		base = reply.Report
		at, _ := base.Names.Index(secret.ID([]byte("/0")))
		if sent := []int{wire.Count(page.Report.Also[0]), wire.Count(page.Report.Also[1])}; !slices.Equal(sent, want) || base.Also[1].At(at) != second["/0"] {
			t.Errorf("report %d sends %v values, not %v, and makes %v", i, sent, want, base.Also)
		}
	}
}

func TestSpoiltOtherCountersAreNotBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(p *wire.Tell)
		want  error
	}{
		"nothing":                   {func(*wire.Tell) {}, nil},
		"a report without them":     {func(p *wire.Tell) { p.Report.Also = nil }, errMalformed},
		"a counter too many":        {func(p *wire.Tell) { p.Report.Also = append(p.Report.Also, nil) }, errMalformed},
		"a value for no name":       {func(p *wire.Tell) { p.Report.Also[1] = pack(2, 1) }, errMalformed},
		"another value":             {func(p *wire.Tell) { p.Report.Also[1] = pack(0, 1) }, errDigest},
		"two counters swapped":      {func(p *wire.Tell) { slices.Reverse(p.Report.Also) }, errDigest},
		"a list without them":       {func(p *wire.Tell) { p.Listed.Also = nil }, errMalformed},
		"a listed value too large":  {func(p *wire.Tell) { p.Listed.Also[0] = item.MaxValue + 1 }, errMalformed},
		"an entry that is 0 in all": {func(p *wire.Tell) { clear(p.Listed.Also) }, errMalformed},
		"a list unlike the report":  {func(p *wire.Tell) { p.Listed.Also[slices.Index(p.Listed.Also, 7000)]++ }, errContradiction},
	} {
		r := reportOn(nil)
		r.Ask.List = &wire.List{}
		page := tellAlso(t, NewReporter(secret, PageBytes), r, harmonic(20, 100_000), harmonic(30, 7000), map[string]uint64{"/only": 5})
		c.spoil(page)
		reply, err := read(r, Snapshot{}, page)
		if err == nil && reply.Garbled {
			err = errDigest
		}
		if !errors.Is(err, c.want) || err == nil && len(reply.Listed) != 31 {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
