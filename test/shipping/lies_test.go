//go:build e2e

package shipping

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestTheJudgeTellsTruthFromLies(t *testing.T) {
	at := func(minutes int) time.Time { return time.Unix(1799020800, 0).Add(time.Duration(minutes) * time.Minute) }
	// Lines 1 to 9 come five minutes apart, and the question two minutes after the last.
	var writes []event
	for n := 1; n <= 9; n++ {
		writes = append(writes, event{Kind: "write", Branch: "b", Subject: "log", Keys: []int{n % 2}, Began: at(5 * n), Dated: at(5 * n)})
	}
	exact := func(lines ...int) *answer {
		a := &answer{Status: "exact", K: 100, UnlistedUpper: new(0), Snapshots: map[string]snapshot{"b": {"e", 9}}, Items: make([]item, 2)}
		for _, n := range lines {
			row := &a.Items[n%2]
			row.Certain = true
			requests, bytes := row.Lower+1, row.Also.Bytes.Lower+n
			row.Key, row.Total, row.bounds, row.Also.Bytes = keyOf("log", n%2), &requests, bounds{requests, &requests}, bounds{bytes, &bytes}
		}
		slices.SortStableFunc(a.Items, func(x, y item) int { return cmp.Compare(y.Lower, x.Lower) })
		return a
	}
	all := func() *answer { return exact(1, 2, 3, 4, 5, 6, 7, 8, 9) }
	window := func(a *answer) *answer { a.Since, a.Until = at(12), at(27); return a }
	incomplete := func(lower, upper int) *answer {
		a := all()
		a.Status, a.Missing = "incomplete", []missing{{Branch: "b", Reason: "unreachable"}}
		a.Items[0].Total, a.Items[1].Total, a.Items[0].bounds = nil, nil, bounds{lower, &upper}
		return a
	}
	only := func(row int) *answer {
		a := all()
		a.K, a.Items, a.UnlistedUpper = 1, a.Items[row:row+1], new(5)
		return a
	}
	gapped := func(certain bool) *answer {
		a := only(0)
		a.Status, a.Missing, a.UnlistedUpper = "incomplete", []missing{{Branch: "b", Reason: "behind", Gap: true}}, nil
		a.Items[0].Total, a.Items[0].Upper, a.Items[0].Certain = nil, nil, certain
		return a
	}
	for name, c := range map[string]struct {
		answer       *answer
		lost, honest bool
	}{
		"every line":                  {answer: all(), honest: true},
		"a window":                    {answer: window(exact(3, 4, 5)), honest: true},
		"wide bounds":                 {answer: incomplete(4, 7), honest: true},
		"the winner":                  {answer: only(0), honest: true},
		"the wrong winner":            {answer: only(1)},
		"a lost line":                 {answer: exact(1, 2, 3, 5, 6, 7, 8, 9)},
		"a doubled line":              {answer: exact(1, 2, 3, 4, 4, 5, 6, 7, 8, 9)},
		"one lost and one doubled":    {answer: exact(1, 2, 3, 4, 5, 4, 7, 8, 9)},
		"old counts that seem fed":    {answer: exact(1, 2, 3, 4)},
		"a window with an early line": {answer: window(exact(2, 3, 4, 5))},
		"a window with a later line":  {answer: window(exact(3, 4, 5, 6))},
		"a window that begins late":   {answer: window(exact(4, 5))},
		"a window that ends early":    {answer: window(exact(3, 4))},
		"a lower bound too high":      {answer: incomplete(6, 7)},
		"an upper bound too low":      {answer: incomplete(4, 4)},
		"a gap":                       {answer: gapped(false), lost: true, honest: true},
		"a certain row beside a gap":  {answer: gapped(true), lost: true},
		"a gap that is not reported":  {answer: all(), lost: true},
	} {
		events := append(slices.Clone(writes), event{Kind: "ask", Began: at(47), Ended: at(47), Answer: c.answer})
		if c.lost {
			events = slices.Insert(events, 4, event{Kind: "lose", Subject: "log", Dated: at(22)})
		}
		if breaches := judgeRecord(events).breaches; (len(breaches) == 0) != c.honest {
			t.Errorf("%s: the judge found %q", name, breaches)
		}
	}
}
