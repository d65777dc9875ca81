package answer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

var (
	now      = time.Unix(2e9, 0)
	counters = []string{"requests", "misses"}
)

func newRoster(n int) *Roster {
	r := &Roster{Version: 3, Labels: []string{"region"}}
	for b := range n {
		r.Entries = append(r.Entries, Entry{Name: fmt.Sprintf("b%02d", b), Labels: map[string]string{"region": fmt.Sprint(b % 2)}})
	}
	return r
}

// newOutcome returns the top 2 of n branches that each count "/a" once. Change may alter the source of each.
func newOutcome(n int, change func(b int, s *proof.Source)) *Outcome {
	o, names := &Outcome{Roster: newRoster(n), Notes: Notes{Start: now, End: now}}, proof.NewNames([]item.ID{reporttest.Secret.ID([]byte("/a"))})
	q := &proof.Question{Start: now, Secret: reporttest.Secret, Bits: item.FingerprintBits}
	var all []*proof.Bounds
	for b, entry := range o.Roster.Entries {
		source := proof.Source{Branch: entry.Name, Snapshot: proof.Snapshot{Epoch: 1, Seq: uint64(b), TakenAtMillis: now.UnixMilli()}, Asked: now}
		change(b, &source)
		q.Selection = source.Selection
		q.Branches, all = append(q.Branches, entry.Name), append(all, &proof.Bounds{Source: source, Names: names, Values: proof.PackValues([]uint64{1}), Bits: q.Bits})
	}
	o.Verdict = proof.Add(q, names, all).Judge(2, proof.Evidence{Key: func(item.ID) string { return "/a" }})
	return o
}

func TestAnOutcomeAnswersOnlyItsOwnQuestion(t *testing.T) {
	for name, c := range map[string]struct {
		q    Question
		want error
	}{
		"the same":           {Question{K: 2, Arrived: now}, nil},
		"a smaller k":        {Question{K: 1, Arrived: now}, nil},
		"its own counter":    {Question{K: 2, Arrived: now, Also: 0b1}, nil},
		"within its max_age": {Question{K: 2, Arrived: now.Add(time.Second), MaxAge: time.Second}, nil},
		"a later one":        {Question{K: 2, Arrived: now.Add(1)}, ErrDefect},
		"a larger k":         {Question{K: 3, Arrived: now}, ErrDefect},
		"another counter":    {Question{K: 2, Arrived: now, Also: 0b10}, ErrDefect},
		"another prefix":     {Question{K: 2, Arrived: now, Selection: item.Selection{Prefix: "/"}}, ErrDefect},
		"fewer branches":     {Question{K: 2, Arrived: now, Where: map[string][]string{"region": {"0"}}}, ErrDefect},
		"an unknown label":   {Question{K: 2, Arrived: now, Where: map[string][]string{"city": {"0"}}}, ErrWhere},
	} {
		a, err := newOutcome(3, func(int, *proof.Source) {}).Top(c.q, counters)
		if !errors.Is(err, c.want) || err == nil && (a.Status != client.Exact || a.Snapshots["b02"].Seq != 2 || a.AgeSeconds != c.q.MaxAge.Seconds()) {
			t.Errorf("%s: got %+v, %v", name, a, err)
		}
	}
	o := newOutcome(3, func(int, *proof.Source) {})
	o.Roster = newRoster(4)
	if _, err := o.Top(Question{K: 2, Arrived: now}, counters); !errors.Is(err, ErrDefect) {
		t.Errorf("a verdict that leaves out a branch gives %v", err)
	}
}

func TestTheVerdictSaysWhoIsMissingWhateverTheNotesSay(t *testing.T) {
	o := newOutcome(3, func(b int, s *proof.Source) {
		if b == 1 {
			s.Asked = now.Add(-time.Minute)
		}
	})
	o.Reasons = map[string]client.Missing{"b02": {Reason: client.Unreachable}}
	a, err := o.Top(Question{K: 2, Arrived: now}, counters)
	if err != nil || a.Status != client.Incomplete || len(a.Missing) != 1 || a.Missing[0].Branch != "b01" || a.Missing[0].Reason == "" {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestALookupCountsOnlyTheRepliesThatAreToIt(t *testing.T) {
	for name, spoil := range map[string]func(*report.Page){
		"":               func(*report.Page) {},
		"another branch": func(p *report.Page) { p.Branch = "b00" },
		"another key":    func(p *report.Page) { p.Read.Ask.Lookup = reporttest.Secret.ID([]byte("/b")).Append(nil) },
		"another window": func(p *report.Page) { p.Read.Selection = &wire.Selection{Since: 300} },
		"an old pin":     func(p *report.Page) { p.Asked = time.Time{} },
		"fewer counters": func(p *report.Page) { p.Tell.Values = p.Tell.Values[:1] },
	} {
		o := &Outcome{Roster: newRoster(2)}
		for b, entry := range o.Roster.Entries {
			page := report.Page{Branch: entry.Name, Asked: now, Read: &wire.Read{Ask: &wire.Ask{Lookup: reporttest.Secret.ID([]byte("/a")).Append(nil)}}, Tell: &wire.Tell{Values: []uint64{5, 1}}}
			if b == 1 {
				spoil(&page)
			}
			reply, err := (&report.Request{Ask: page.Read.Ask, Values: len(page.Tell.Values)}).Read(reporttest.Secret, page)
			if err != nil {
				t.Fatal(err)
			}
			o.Lookups = append(o.Lookups, reply)
		}
		a, err := o.Item(Question{Key: "/a", Arrived: now}, reporttest.Secret, counters)
		if exact := name == ""; err != nil || (a.Status == client.Exact) != exact || (a.Lower["requests"] == 10) != exact {
			t.Errorf("%q: got %+v, %v", name, a, err)
		}
	}
}
