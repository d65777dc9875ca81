//go:build e2e

package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A history has each batch of a branch, as the requests and the bytes saved of each key.
type history []map[string][2]client.Count

// itemOf is the plain reading of the parameters: the item to which a key belongs, or "" if it is not selected.
func itemOf(q client.Question, key string) string {
	if q.ByPath {
		key, _, _ = strings.Cut(key, "?")
	}
	rest, selected := strings.CutPrefix(key, q.Prefix)
	for _, text := range q.Contains {
		selected = selected && strings.Contains(key, text)
	}
	for _, text := range q.Exclude {
		selected = selected && !strings.Contains(key, text)
	}
	if !selected || len(q.Suffix) > 0 && !slices.ContainsFunc(q.Suffix, func(text string) bool { return strings.HasSuffix(key, text) }) {
		return ""
	}
	if levels := strings.SplitAfter(rest, "/"); q.Depth > 0 && len(levels) > q.Depth {
		return q.Prefix + strings.Join(levels[:q.Depth], "")
	}
	return key
}

// checkSelection holds an answer by bytes_saved, with requests beside it, against the batches of its snapshots.
func checkSelection(q client.Question, a *client.Answer, histories map[string]history) error {
	requests, saved := map[string]client.Count{}, map[string]client.Count{}
	for name, s := range a.Snapshots {
		for _, batch := range histories[name][*cmp.Or(s.SinceSeq, new(uint64)):s.Seq] {
			for key, values := range batch {
				if it := itemOf(q, key); it != "" {
					requests[it] += values[0]
					saved[it] += values[1]
				}
			}
		}
	}
	ranked := slices.SortedFunc(maps.Keys(saved), func(a, b string) int { return cmp.Or(cmp.Compare(saved[b], saved[a]), cmp.Compare(a, b)) })
	top := ranked[:min(q.K, len(ranked))]
	within := func(n client.Count, b client.Bounds) bool { return b.Lower <= n && (b.Upper == nil || n <= *b.Upper) }
	var listed []string
	for _, it := range a.Items {
		listed = append(listed, it.Key)
		also, hasAlso := it.Also["requests"]
		switch {
		case saved[it.Key] == 0:
			return fmt.Errorf("%s is not selected", it.Key)
		case !within(saved[it.Key], client.Bounds{Lower: it.Lower, Upper: it.Upper}), hasAlso && !within(requests[it.Key], also):
			return fmt.Errorf("%+v has %d bytes and %d requests", it, saved[it.Key], requests[it.Key])
		case it.Certain && !slices.Contains(top, it.Key):
			return fmt.Errorf("%s is not in the top %d", it.Key, q.K)
		case a.Status == client.Exact && (*it.Total != saved[it.Key] || hasAlso && also.Lower != requests[it.Key]):
			return fmt.Errorf("%+v is not exact", it)
		}
	}
	for _, key := range ranked {
		if !slices.Contains(listed, key) && !within(saved[key], client.Bounds{Upper: a.UnlistedUpper}) {
			return fmt.Errorf("%s has %d, but is not listed", key, saved[key])
		}
	}
	if a.Status == client.Exact && (!slices.Equal(listed, top) || a.Rounds > 3) {
		return fmt.Errorf("got %q in %d rounds, want %q", listed, a.Rounds, top)
	}
	return nil
}

func randomSelection(random *rand.Rand) client.Question {
	some := func(texts ...string) []string {
		return slices.DeleteFunc(texts, func(string) bool { return random.IntN(5) > 0 })
	}
	q := client.Question{
		K: []int{1, 5, 40}[random.IntN(3)], Prefix: []string{"", "", "h0/", "h0/d1", "h1/d0/"}[random.IntN(5)], Depth: max(0, random.IntN(7)-2),
		Contains: some("d1", "7"), Exclude: some("h2", "/d0/"), Suffix: some(".js", ".mp4", "/"), Also: some("requests"), Wait: time.Minute,
	}
	q.ByPath = random.IntN(3) == 0
	if random.IntN(4) == 0 {
		q.Since = noon.Add(time.Hour)
	}
	return q
}

// Selections that differ in one parameter follow one another, so that each could wrongly borrow from the last.
func TestFiltersAndGroupsAgainstAPlainSum(t *testing.T) {
	names := []string{"a1", "a2", "b1", "b2"}
	r := newRig(t, 1, names...)
	r.setHour(0)
	seed := tier.Seed(t)
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c, branches, histories := r.coordinator(0), map[string]node{}, map[string]history{}
	feed := func() {
		for _, name := range names {
			batch, body := map[string][2]client.Count{}, "key\trequests\tbytes_saved\n"
			for range 400 {
				key := fmt.Sprintf("h%d/", random.IntN(3))
				for range random.IntN(4) {
					key += fmt.Sprintf("d%d/", random.IntN(4))
				}
				key += []string{"", fmt.Sprint(random.IntN(12), ".js"), fmt.Sprint(random.IntN(12), ".mp4")}[random.IntN(3)]
				key += []string{"", "", "?v=7", fmt.Sprint("?from=/d1/", random.IntN(9), ".js")}[random.IntN(4)]
				batch[key] = [2]client.Count{client.Count(1 + random.IntN(9)), client.Count(1 + random.IntN(1<<random.IntN(20)))}
			}
			for key, values := range batch {
				body += fmt.Sprintf("%s\t%d\t%d\n", key, values[0], values[1])
			}
			branches[name].post(body)
			histories[name] = append(histories[name], batch)
		}
	}
	ask := func(q client.Question, want client.Status) *client.Answer {
		t.Helper()
		a := must(c.api.Top(t.Context(), q))(t)
		if err := checkSelection(q, a, histories); err != nil || a.Status != want {
			t.Fatalf("%+v: %s, %v; missing: %+v", q, a.Status, err, a.Missing)
		}
		return a
	}
	for _, name := range names {
		branches[name] = r.branch(name)
		c.await(name, client.StateUp)
	}
	c.awaitReady()
	feed()
	r.setHour(1)
	feed()

	var asked []client.Question
	for range 50 {
		asked = append(asked, randomSelection(random))
		ask(asked[len(asked)-1], client.Exact)
	}
	feed()
	for _, q := range asked[:25] {
		ask(q, client.Exact)
		q.Also, q.Plan = nil, "tput"
		ask(q, client.Exact)
	}
	ask(client.Question{K: 5, Wait: time.Minute}, client.Exact)

	branches["b2"].stop()
	c.await("b2", client.StateDown)
	names = names[:3]
	feed()
	for i := range 80 {
		q, familiar := randomSelection(random), i < 30
		if familiar {
			q = asked[i]
		}
		// A branch that is away is bounded by its report on the same question, or by one on more keys.
		q.Wait = 0
		if a := ask(q, client.Incomplete); a.UnlistedUpper == nil && (familiar || q.Depth == 0 && !q.ByPath && q.Since.IsZero()) {
			t.Errorf("%+v is unbounded", q)
		}
	}
}

func TestAGroupThatIsTooLargeIsNoOutage(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("", 0, "/v/a", item.MaxValue)
	b.send("", 0, "/v/b", 1)
	c.await("b1", client.StateUp)
	c.want("depth=2", "incomplete b1:over_budget")
	c.want("depth=2&suffix=b", "exact /v/=1")
	c.await("b1", client.StateUp)
}
