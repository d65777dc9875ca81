package oracle

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

// In these tests every branch acknowledged batch n at n minutes after start, up to lastBatch.
const lastBatch = 60

var start = time.Now().Add(-2 * time.Hour)

// after returns a moment between the acknowledgements of batch n and the next.
func after(n uint64) time.Time { return start.Add(time.Duration(n)*time.Minute + 30*time.Second) }

func newOracle(t testing.TB, shape string, seed uint64) Oracle {
	return newOracleOf(t, shape, seed, 50, 0)
}

func newOracleOf(t testing.TB, shape string, seed uint64, branches, models int) Oracle {
	w, err := workload.New(workload.Spec{Shape: shape, Seed: seed, Branches: branches, Models: models, Counters: 150, Age: time.Minute, Rate: 8, Interval: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	return New(w, func(t time.Time) []uint64 {
		return slices.Repeat([]uint64{uint64(min(max(0, t.Sub(start)/time.Minute), lastBatch))}, branches)
	})
}

// answer answers a case the slow and obvious way, from snapshots at or just
// after batch seq. It also returns the ranking's first row past k.
func answer(w *workload.Workload, c Case, since, seq uint64) (Case, client.Item) {
	a := &client.Answer{Status: client.Exact, Rounds: 3, Snapshots: map[string]client.Snapshot{}, UnlistedUpper: new(client.Count)}
	c.Answer, c.Fresh = a, after(seq)
	byItem := map[workload.Item]client.Count{}
	for _, b := range c.Branches {
		snapshot := client.Snapshot{Seq: seq + uint64(b%3)}
		if since > 0 {
			c.Since = after(since)
			a.Since, snapshot.SinceSeq = new(c.Since), &since
		}
		a.Snapshots[w.Branches[b].Name] = snapshot
		for n := since + 1; n <= snapshot.Seq; n++ {
			for _, u := range w.AppendBatch(nil, b, n) {
				byItem[u.Item] += client.Count(u.Values[slices.Index(workload.CounterNames[:], c.By)])
			}
		}
	}
	totals := map[string]client.Count{}
	for it, total := range byItem {
		if key := string(w.AppendKey(nil, it)); total > 0 && c.Keeps(key) {
			totals[cmp.Or(c.Group(key), key)] += total
		}
	}
	keys := slices.SortedFunc(maps.Keys(totals), func(x, y string) int { return cmp.Or(cmp.Compare(totals[y], totals[x]), cmp.Compare(x, y)) })
	for i, key := range keys {
		row := client.Item{Rank: i + 1, Key: key, Total: new(totals[key]), Lower: totals[key], Upper: new(totals[key]), Certain: true}
		if i == c.K {
			*a.UnlistedUpper = row.Lower
			return c, row
		}
		a.Items = append(a.Items, row)
	}
	return c, client.Item{}
}

func everyNth(n int) []int { return everyNthOf(n, 50) }

func everyNthOf(n, all int) (branches []int) {
	for b := 0; b < all; b += n {
		branches = append(branches, b)
	}
	return branches
}

// loosen turns an exact answer into a true but incomplete one.
func loosen(a *client.Answer) {
	a.Status, a.Missing = client.Incomplete, []client.Missing{{Branch: "b0000", Reason: client.Late}}
	for i := range a.Items {
		row := &a.Items[i]
		row.Total, row.Lower, row.Upper = nil, row.Lower-1, new(row.Lower+5)
		row.AmongAnswered, row.NeededToDisplace = &client.Bounds{Upper: row.Upper}, new(client.Count)
	}
	a.Answered = &client.Turnout{Branches: len(a.Snapshots) - 1, UnlistedUpper: *a.UnlistedUpper}
}

// Each random question is answered rightly, and then with a random row left out
// and the rest made to look consistent. Only replaying can tell the two apart.
func TestAgreesWithBruteForce(t *testing.T) {
	t.Parallel()
	seed := tier.Seed(t)
	t.Logf("seed %d", seed)
	r := rand.New(rand.NewPCG(seed, 0))
	// These have several branches in every region, or repeat a few models. The first sums its rivals over the envelopes.
	oracles := []Oracle{newOracleOf(t, "lopsided", seed, 150, 0), newOracleOf(t, "drifting", seed, 150, 0), newOracleOf(t, "mixed", seed, 50, 4)}
	oracles[0].mostSums = 0
	for _, shape := range []string{"shared", "mixed", "lopsided", "drifting", "buried", "disjoint", "flat", "shallow,crowd=40,churn=60"} {
		oracles = append(oracles, newOracle(t, shape, seed))
	}
	for _, o := range oracles {
		shape := o.Workload.Spec.Shape
		var cases []Case
		var wrong []bool
		for range 24 {
			c := Case{
				By: workload.CounterNames[r.IntN(len(workload.CounterNames))], K: []int{1, 20, 25, 10_000}[r.IntN(4)],
				Selection: Selection{Prefix: []string{"", "", "/img/", "/video/3/"}[r.IntN(4)]}, Branches: everyNthOf([]int{1, 1, 7}[r.IntN(3)], len(o.Workload.Branches)),
			}
			c, next := answer(o.Workload, c, []uint64{0, 0, 9}[r.IntN(3)], 10+r.Uint64N(40))
			cases, wrong = append(cases, c), append(wrong, false)
			if len(c.Answer.Items) == 0 {
				continue
			}
			a := *c.Answer
			gone := r.IntN(len(a.Items))
			a.Items = slices.Delete(slices.Clone(a.Items), gone, gone+1)
			if next.Key != "" {
				a.Items = append(a.Items, next)
			}
			for i := range a.Items {
				a.Items[i].Rank = i + 1
			}
			c.Answer = &a
			cases, wrong = append(cases, c), append(wrong, true)
		}
		verdicts, err := o.Check(t.Context(), cases)
		if err != nil {
			t.Fatal(err)
		}
		for i, v := range verdicts {
			if c := cases[i]; wrong[i] != (len(v.Faults) > 0) || v.ListedOnly {
				t.Errorf("%s by %s, k %d, prefix %q: planted an error: %t; verdict: %+v", shape, c.By, c.K, c.Prefix, wrong[i], v)
			}
		}
	}
}

func TestCatchesPlantedErrors(t *testing.T) {
	o := newOracle(t, "mixed", 5)
	setTotal := func(row *client.Item, total client.Count) { row.Lower, *row.Total, *row.Upper = total, total, total }
	setSnapshot := func(a *client.Answer, seq, since uint64) {
		a.Snapshots["b0003"] = client.Snapshot{Seq: seq, SinceSeq: &since}
	}
	for _, plant := range []struct {
		name, want string
		change     func(a *client.Answer, next client.Item)
	}{
		{"nothing", "", func(*client.Answer, client.Item) {}},
		{"true bounds", "", func(a *client.Answer, _ client.Item) { loosen(a) }},
		{"a total one too high", "outside its bounds", func(a *client.Answer, _ client.Item) { setTotal(&a.Items[0], a.Items[0].Lower+1) }},
		{"a total one too low", "outside its bounds", func(a *client.Answer, _ client.Item) { setTotal(&a.Items[39], a.Items[39].Lower-1) }},
		{"a tie the wrong way round", "belongs to", func(a *client.Answer, _ client.Item) {
			i := 1
			for a.Items[i].Lower != a.Items[i-1].Lower {
				i++
			}
			a.Items[i].Key, a.Items[i-1].Key = a.Items[i-1].Key, a.Items[i].Key
		}},
		{"an invented key", "outside its bounds", func(a *client.Answer, _ client.Item) { a.Items[5].Key = "/img/invented" }},
		{"a key outside the prefix", "does not start", func(a *client.Answer, _ client.Item) { a.Items[5].Key = "/api/x" }},
		{"a short list", "room for it", func(a *client.Answer, _ client.Item) {
			a.Items, *a.UnlistedUpper = a.Items[:39], a.Items[38].Lower
		}},
		{"a low unlisted_upper", "above unlisted_upper", func(a *client.Answer, _ client.Item) { *a.UnlistedUpper-- }},
		{"a fourth round", "4 rounds", func(a *client.Answer, _ client.Item) { a.Rounds = 4 }},
		{"another snapshot than was read", "outside its bounds", func(a *client.Answer, _ client.Item) { setSnapshot(a, 60, 4) }},
		{"a stale snapshot", "stale", func(a *client.Answer, _ client.Item) { setSnapshot(a, 29, 4) }},
		{"a snapshot from the future", "had been sent", func(a *client.Answer, _ client.Item) { setSnapshot(a, 1<<40, 4) }},
		{"a short window", "the hour struck", func(a *client.Answer, _ client.Item) { setSnapshot(a, 30, 6) }},
		{"another window", "not the one asked for", func(a *client.Answer, _ client.Item) { a.Since = nil }},
		{"a forgotten branch", "neither named nor missing", func(a *client.Answer, _ client.Item) { delete(a.Snapshots, "b0003") }},
		{"a branch too many", "not asked about", func(a *client.Answer, _ client.Item) { a.Snapshots["b9999"] = client.Snapshot{} }},
		{"exact with a branch missing", "the status", func(a *client.Answer, _ client.Item) { a.Missing = []client.Missing{{Branch: "b0003"}} }},
		{"a total when incomplete", "has a total", func(a *client.Answer, _ client.Item) {
			loosen(a)
			a.Items[0].Total = new(a.Items[0].Lower)
		}},
		{"a low upper bound", "outside its bounds", func(a *client.Answer, _ client.Item) {
			loosen(a)
			a.Items[7].Upper = new(a.Items[7].Lower)
		}},
		{"a false certainty", "called certain", func(a *client.Answer, next client.Item) {
			next.Rank, *a.UnlistedUpper = 40, a.Items[0].Lower
			a.Items[39] = next
			loosen(a)
		}},
		{"a total that has a missing branch in it", "among the branches that answered", func(a *client.Answer, _ client.Item) {
			loosen(a)
			a.Items[0].AmongAnswered = &client.Bounds{Lower: a.Items[0].Lower, Upper: a.Items[0].Upper}
		}},
		{"a false certainty among those that answered", "answered, \"/img/", func(a *client.Answer, _ client.Item) {
			*a.UnlistedUpper = a.Items[0].Lower
			loosen(a)
			a.Items[39].Certain, a.Items[39].Key, a.Items[39].Lower, a.Items[39].CertainAmongAnswered = false, "/img/invented", 0, true
		}},
		{"a low bound among those that answered", "answered, \"/img/", func(a *client.Answer, _ client.Item) {
			loosen(a)
			a.Answered.UnlistedUpper = a.Items[39].Lower / 2
		}},
		{"a lead that is not proven", "may need less", func(a *client.Answer, _ client.Item) {
			loosen(a)
			*a.Items[3].NeededToDisplace = 1
		}},
		{"a proven list without totals", "called proven", func(a *client.Answer, _ client.Item) {
			loosen(a)
			a.Answered.Proven, a.Items[0].AmongAnswered.Lower = true, 1
		}},
		{"bounds without a snapshot", "has no snapshot", func(a *client.Answer, _ client.Item) {
			loosen(a)
			delete(a.Snapshots, "b0000")
		}},
	} {
		c, next := answer(o.Workload, Case{By: "requests", K: 40, Selection: Selection{Prefix: "/img/"}, Branches: everyNth(1)}, 4, 30)
		plant.change(c.Answer, next)
		verdicts, err := o.Check(t.Context(), []Case{c})
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(verdicts[0].Faults, "; "); !strings.Contains(got, plant.want) || plant.want == "" && got != "" {
			t.Errorf("planted %s: found %q, want %q", plant.name, got, plant.want)
		}
	}
}

func TestChecksAlsoAndLast(t *testing.T) {
	o := newOracle(t, "mixed", 6)
	misses := map[string]client.Count{}
	all, _ := answer(o.Workload, Case{By: "misses", K: 1 << 20, Branches: everyNth(1)}, 4, 30)
	for _, row := range all.Answer.Items {
		misses[row.Key] = row.Lower
	}
	setMisses := func(c *Case, lower client.Count, upper *client.Count) {
		c.Answer.Items[0].Also["misses"] = client.Bounds{Lower: lower, Upper: upper}
	}
	for _, plant := range []struct {
		name, want string
		change     func(c *Case, truth client.Count)
	}{
		{"nothing", "", func(*Case, client.Count) {}},
		{"a step that strikes on the way", "", func(c *Case, _ client.Count) { c.Sliding.Sent = c.Sliding.Sent.Add(-time.Minute) }},
		{"one miss too many", "outside its bounds", func(c *Case, n client.Count) { setMisses(c, n+1, new(n+1)) }},
		{"one too few", "outside its bounds", func(c *Case, n client.Count) { setMisses(c, n-1, new(n-1)) }},
		{"loose bounds", "must be equal", func(c *Case, n client.Count) { setMisses(c, n, nil) }},
		{"no misses", "lacks its misses", func(c *Case, _ client.Count) { c.Answer.Items[3].Also = nil }},
		{"a window that has not moved", "not the one asked for", func(c *Case, _ client.Count) { c.Sliding.Last -= 20 * time.Second }},
		{"a window that is too short", "not the one asked for", func(c *Case, _ client.Count) { c.Sliding.Last += 20 * time.Second }},
		{"a start between steps", "not the one asked for", func(c *Case, _ client.Count) {
			c.Sliding.Answered, *c.Answer.Since = c.Sliding.Sent.Add(time.Minute), c.Answer.Since.Add(time.Second)
		}},
		{"no window", "not the one asked for", func(c *Case, _ client.Count) { c.Answer.Since = nil }},
	} {
		c, _ := answer(o.Workload, Case{By: "requests", K: 20, Also: []string{"misses"}, Branches: everyNth(1)}, 4, 30)
		for i, row := range c.Answer.Items {
			c.Answer.Items[i].Also = map[string]client.Bounds{"misses": {Lower: misses[row.Key], Upper: new(misses[row.Key])}}
		}
		*c.Answer.Since, c.Since = c.Since.Truncate(10*time.Second), time.Time{}
		sent := c.Answer.Since.Add(time.Hour + 5*time.Second)
		c.Sliding = &Sliding{Last: time.Hour, Step: 10 * time.Second, Sent: sent, Answered: sent}
		plant.change(&c, misses[c.Answer.Items[0].Key])
		verdicts, err := o.Check(t.Context(), []Case{c})
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(verdicts[0].Faults, "; "); !strings.Contains(got, plant.want) || plant.want == "" && got != "" {
			t.Errorf("planted %s: found %q, want %q", plant.name, got, plant.want)
		}
	}
}
