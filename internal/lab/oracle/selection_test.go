package oracle

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

func TestWhatASelectionRanks(t *testing.T) {
	for _, c := range []struct {
		s         Selection
		key, want string
	}{
		{Selection{Depth: 1}, "/a/b", "/"},
		{Selection{Depth: 2}, "/a/b", "/a/"},
		{Selection{Depth: 2}, "/a/", "/a/"},
		{Selection{Depth: 3}, "/a/b", "/a/b"},
		{Selection{Prefix: "/a/", Depth: 1}, "/a/b/c/d", "/a/b/"},
		{Selection{Prefix: "/a", Depth: 1}, "/ab/c", "/ab/"},
		{Selection{Prefix: "/a/", Depth: 1}, "/b/c/d", ""},
		{Selection{Prefix: "/a/", Contains: []string{"a", "c"}}, "/a/c", "/a/c"},
		{Selection{Contains: []string{"a", "C"}}, "/a/c", ""},
		{Selection{Exclude: []string{"x", "c"}}, "/a/c", ""},
		{Selection{Suffix: []string{"x", "c"}, Depth: 2}, "/a/c", "/a/"},
		{Selection{Suffix: []string{"a/"}, Depth: 2}, "/a/c", ""},
	} {
		got := ""
		if c.s.Keeps(c.key) {
			got = cmp.Or(c.s.Group(c.key), c.key)
		}
		if got != c.want {
			t.Errorf("%v counts %q as %q, want %q", c.s, c.key, got, c.want)
		}
	}
}

func faultsOf(t *testing.T, o Oracle, cases ...Case) string {
	t.Helper()
	verdicts, err := o.Check(t.Context(), cases)
	if err != nil {
		t.Fatal(err)
	}
	var faults []string
	for _, v := range verdicts {
		faults = append(faults, v.Faults...)
	}
	return strings.Join(faults, "; ")
}

// The true answer to one selection must pass for that selection, and for no other.
func TestTellsSelectionsApart(t *testing.T) {
	o := newOracle(t, "mixed", 7)
	selections := []Selection{
		{}, {Contains: []string{"e"}, Exclude: []string{"/img/"}}, {Contains: []string{"/1/"}}, {Contains: []string{"/1/", "img"}},
		{Suffix: []string{".mp4"}}, {Suffix: []string{".mp4", ".js"}}, {Depth: 1}, {Depth: 3}, {Depth: 4}, {Depth: 3, Suffix: []string{".webp"}},
		{Prefix: "/img/0/", Depth: 1}, {Prefix: "/img/0/", Depth: 1, Exclude: []string{"s"}},
	}
	for i, answered := range selections {
		c, _ := answer(o.Workload, Case{By: "bytes_saved", K: 60, Selection: answered, Branches: everyNth(2)}, uint64(i%2*9), 20)
		var cases []Case
		for _, asked := range selections {
			c.Selection = asked
			cases = append(cases, c)
		}
		verdicts, err := o.Check(t.Context(), cases)
		if err != nil {
			t.Fatal(err)
		}
		for j, v := range verdicts {
			if (i == j) != (len(v.Faults) == 0) {
				t.Errorf("asked %v and answered %v: %+v", selections[j], answered, v)
			}
		}
	}
}

func TestChecksGroupsWithAlsoAndSources(t *testing.T) {
	o := newOracle(t, "mixed", 8)
	selection, parity := Selection{Prefix: "/img/", Depth: 1}, slices.Repeat([]string{"even", "odd"}, 25)
	truth := func(by string, s Selection, branches []int) map[string]client.Count {
		c, _ := answer(o.Workload, Case{By: by, K: 100, Selection: s, Branches: branches}, 4, 30)
		totals := map[string]client.Count{}
		for _, row := range c.Answer.Items {
			totals[row.Key] = row.Lower
			totals["all"] += row.Lower
		}
		return totals
	}
	misses, all, even := truth("misses", selection, everyNth(1)), truth("requests", selection, everyNth(1))["all"], truth("requests", selection, everyNth(2))["all"]
	for want, change := range map[string]func(*client.Answer){
		"":                  func(*client.Answer) {},
		"room for it":       func(a *client.Answer) { a.Items, *a.UnlistedUpper = a.Items[:4], a.Items[0].Lower },
		"misses, outside":   func(a *client.Answer) { a.Items[1].Also = a.Items[0].Also },
		"neither a group":   func(a *client.Answer) { a.Items[4].Key += "deeper/" },
		"a traffic of":      func(a *client.Answer) { a.Sources["parity"][0].Traffic++ },
		"2 sources":         func(a *client.Answer) { a.Sources = nil },
		"with the most":     func(a *client.Answer) { slices.Reverse(a.Sources["parity"]) },
		"0 of them missing": func(a *client.Answer) { a.Sources["parity"][1].Missing++ },
	} {
		c, _ := answer(o.Workload, Case{By: "requests", K: 5, Also: []string{"misses"}, Selection: selection, Branches: everyNth(1)}, 4, 30)
		for i, row := range c.Answer.Items {
			c.Answer.Items[i].Also = map[string]client.Bounds{"misses": {Lower: misses[row.Key], Upper: new(misses[row.Key])}}
		}
		sources := []client.Source{{Value: "even", Branches: 25, Traffic: float64(even)}, {Value: "odd", Branches: 25, Traffic: float64(all - even)}}
		slices.SortFunc(sources, func(a, b client.Source) int { return cmp.Compare(b.Traffic, a.Traffic) })
		c.Sources, c.Answer.Sources = map[string][]string{"parity": parity}, map[string][]client.Source{"parity": sources}
		change(c.Answer)
		if got := faultsOf(t, o, c); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}

func TestChecksAHistory(t *testing.T) {
	const period, points = 10 * time.Minute, 3
	o := newOracle(t, "shared", 9)
	it := workload.NewItem(o.Workload.Branches[0].Shelves[0].Pool, 0)
	for want, change := range map[string]func(*client.History){
		"":                func(*client.History) {},
		"requests, not":   func(h *client.History) { h.Points[1].Lower["requests"]++ },
		"not the one":     func(h *client.History) { h.Points[0].Since = h.Points[1].Since },
		"too few points":  func(h *client.History) { h.Points = h.Points[1:] },
		"is not theirs":   func(h *client.History) { h.Status = client.Incomplete },
		"has totals just": func(h *client.History) { h.Points[1].Totals = nil },
		"neither named":   func(h *client.History) { clear(h.Points[0].Snapshots) },
	} {
		h := History{Key: string(o.Workload.AppendKey(nil, it)), Period: period, Points: points, Branches: []int{3}, Sent: after(45), Answered: after(45)}
		h.Answer = &client.History{Status: client.Exact}
		for i := range points {
			since := h.Sent.Truncate(period).Add(time.Duration(i+1-points) * period)
			first, lower := uint64(since.Sub(start)/time.Minute), map[string]client.Count{}
			snapshot := client.Snapshot{SinceSeq: &first, Seq: min(first+10, 45)}
			for n := first + 1; n <= snapshot.Seq; n++ {
				for _, u := range o.Workload.AppendBatch(nil, 3, n) {
					for counter, name := range workload.CounterNames {
						if u.Item == it {
							lower[name] += client.Count(u.Values[counter])
						}
					}
				}
			}
			h.Answer.Points = append(h.Answer.Points, client.Point{
				Status: client.Exact, Since: since, Until: since.Add(period), Lower: lower, Totals: lower, Snapshots: map[string]client.Snapshot{"b0003": snapshot},
			})
		}
		change(h.Answer)
		if got := faultsOf(t, o, o.Cases(h)...); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}
