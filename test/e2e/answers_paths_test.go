//go:build e2e

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// Every row by path must open its own total, branches and history, which are held against a plain sum.
func TestALookupByPathAddsUpItsKeysAndNoOthers(t *testing.T) {
	names := []string{"a1", "b1"}
	r := newRig(t, 1, names...)
	r.setHour(0)
	c, branches := r.coordinator(0), []node{r.branch("a1"), r.branch("b1")}
	c.await("a1", client.StateUp)
	c.await("b1", client.StateUp)

	// Some paths start like others, one has no bare key, and one has no query. A key that starts with ? is its own path.
	keysOf := map[string][]string{
		"h/":           {"h/", "h/?", "h/?next=h/app.js"},
		"h/app.js":     {"h/app.js", "h/app.js?v=1", "h/app.js?v=2?x"},
		"h/app.js.map": {"h/app.js.map"},
		"h/app.json":   {"h/app.json?v=1", "h/app.json?é"},
		"h/app.js/":    {"h/app.js/", "h/app.js/?a"},
		"?a":           {"?a"},
		"?a?b":         {"?a?b"},
	}
	long := "h/" + strings.Repeat("x", 2044)
	keysOf[long] = []string{long, long + "?1"}
	const hours = 3
	type cell struct {
		path         string
		branch, hour int
	}
	sent, random := map[cell]client.Count{}, rand.New(rand.NewPCG(1, 2))
	for hour := range hours {
		r.setHour(hour)
		for b, branch := range branches {
			body := allCounters
			for path, keys := range keysOf {
				for _, key := range keys {
					n := client.Count(1 + random.IntN(1000))
					body += fmt.Sprintf("%s\t%d\t%d\t0\t0\n", key, n, 7*n)
					sent[cell{path, b, hour}] += n
				}
			}
			branch.post(body)
		}
	}
	sum := func(keep func(cell) bool) (total client.Count) {
		for c, n := range sent {
			if keep(c) {
				total += n
			}
		}
		return total
	}

	for first, since := range []time.Time{{}, noon.Add(time.Hour)} {
		q := client.Question{ByPath: true, Since: since, Wait: time.Minute}
		rows := must(c.api.Top(t.Context(), q))(t).Items
		if len(rows) != len(keysOf) {
			t.Fatalf("there are %d rows for %d paths", len(rows), len(keysOf))
		}
		for _, row := range rows {
			want := sum(func(c cell) bool { return c.path == row.Key && c.hour >= first })
			// Any of a path's keys leads to the path.
			for _, key := range append(keysOf[row.Key], row.Key) {
				got := must(c.api.Item(t.Context(), key, q))(t)
				if got.Key != row.Key || !got.ByPath || got.Totals["requests"] != want || got.Totals["bytes_saved"] != 7*want || row.Lower != 7*want || len(got.Holders) != 2 {
					t.Fatalf("%.20s has %d requests, and the row %d bytes, but the lookup gives %+v", key, want, row.Lower, got)
				}
				for b, holder := range got.Holders {
					if want := sum(func(c cell) bool { return c.path == row.Key && c.hour >= first && c.branch == b }); holder.Values["requests"] != want {
						t.Errorf("%.20s has %d at %s, not %v", key, want, names[b], holder)
					}
				}
			}
		}
	}
	for path := range keysOf {
		history := must(c.api.History(t.Context(), client.HistoryQuestion{Key: path, ByPath: true, Points: hours, Wait: time.Minute}))(t)
		if history.Key != path || !history.ByPath || history.Prefix != "" || len(history.Points) != hours {
			t.Fatalf("the history of %.20s is %+v", path, history)
		}
		for hour, point := range history.Points {
			if want := sum(func(c cell) bool { return c.path == path && c.hour == hour }); point.Totals["requests"] != want {
				t.Errorf("%.20s has %d in hour %d, not %v", path, want, hour, point.Totals)
			}
		}
	}

	if got := must(c.api.Item(t.Context(), "h/app.json", client.Question{Wait: time.Minute}))(t); got.ByPath || len(got.Holders) > 0 {
		t.Errorf("without group=path, a key that nobody has counted is %+v", got)
	}
	c.wantReply("GET", "/v1/item?group=region&key="+url.QueryEscape("h/"), "", 400, "group must be path")
	c.wantReply("GET", "/v1/history?group=path&prefix=h", "", 400, "needs a key")

	branches[1].stop()
	c.await("b1", client.StateDown)
	got := must(c.api.Item(t.Context(), "h/app.js", client.Question{ByPath: true}))(t)
	if got.Status != client.Incomplete || got.Totals != nil || got.Lower["requests"] != sum(func(c cell) bool { return c.path == "h/app.js" && c.branch == 0 }) {
		t.Errorf("without b1, the path is %+v", got)
	}
}
