package report

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// A later round pins nothing, so its replies take their age and their generation from the first.
func TestAReplySpeaksForWhatWasReallySent(t *testing.T) {
	branch, table := NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 1000))
	want := proof.Source{Branch: "b", Selection: item.Selection{Counter: 1, Prefix: "/"}, Snapshot: Snapshot{Epoch: 1, Seq: 7}, Asked: time.Unix(9, 0), Generation: 2}
	page := func(r *Request) Page {
		return Page{Branch: "b", Read: &wire.Read{Selection: wire.NewSelection(want.Selection), Ask: r.Ask}, Snapshot: want.Snapshot, Tell: tell(t, branch, table, r.Ask)[0]}
	}
	leaders := &Request{Ask: &wire.Ask{Leaders: 3}}
	pinning := page(leaders)
	pinning.Asked, pinning.Generation = want.Asked, want.Generation
	first, err := leaders.Read(secret, pinning)
	if err != nil || first.Report.Source != want || first.LeadersPage().Source != want || first.LeadersPage().Floor != 250 {
		t.Fatalf("got %+v, %v", first, err)
	}
	opening := proof.NewOpening([]item.Fingerprint{1, 2})
	for name, c := range map[string]struct {
		before func(*wire.Ask)
		after  func(*Page)
		want   error
	}{
		"nothing":               {},
		"another branch":        {after: func(p *Page) { p.Branch = "c" }, want: errRepinned},
		"another selection":     {after: func(p *Page) { p.Read.Selection.Counter = 0 }, want: errRepinned},
		"another ask":           {after: func(p *Page) { p.Read.Ask = &wire.Ask{} }, want: errUnasked},
		"one fingerprint fewer": {before: func(a *wire.Ask) { a.List.Under = PackFingerprints([]item.Fingerprint{1}) }, want: errUnasked},
		"a lookup beside":       {before: func(a *wire.Ask) { a.Lookup = []byte("/1") }, want: errUnasked},
		"other leaders skipped": {before: func(a *wire.Ask) { a.List = &wire.List{SkipLeaders: 4} }, want: errUnasked},
	} {
		r := &Request{Ask: &wire.Ask{}, Earlier: first}
		r.AskForList(NewListAsk(opening))
		if c.before != nil {
			c.before(r.Ask)
		}
		p := page(r)
		p.Number = 5
		if c.after != nil {
			c.after(&p)
		}
		reply, err := r.Read(secret, p)
		if !errors.Is(err, c.want) || err == nil && (reply.Page().Source != want || reply.Page().Opening != opening || reply.Page().Number != 5) {
			t.Errorf("%s: got %+v, %v", name, reply, err)
		}
	}
}

func TestValuesThatFallALittleCostLittle(t *testing.T) {
	counts, ids := harmonic(200, 1e9), []item.ID(nil)
	for key := range counts {
		ids = append(ids, idOf(key))
	}
	branch, renamer := NewReporter(secret, PageBytes), NewRenamer(proof.NewNames(ids))
	r := &Request{Ask: &wire.Ask{}}
	r.AskForReport(&wire.ReportAsk{View: 1}, nil, renamer.Whole(long))
	base := exchange(t, branch, reporttest.NewTable(counts), r)[0].Report
	for key := range counts {
		counts[key] -= 50
	}
	r = &Request{Ask: &wire.Ask{}}
	r.AskForReport(&wire.ReportAsk{View: 1}, base, renamer.From(base))
	page := tell(t, branch, reporttest.NewTable(counts), r.Ask)[0]
	if reply, err := read(r, Snapshot{}, page); err != nil || !reply.Reported || proto.Size(page) > 2*len(ids) {
		t.Errorf("it took %d bytes: %v", proto.Size(page), err)
	}
}
