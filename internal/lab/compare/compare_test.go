package compare

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"flag"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

// This tests the comparison against the real thing. It is off because 'make test' does not install ClickHouse. Turn it on after a change to
// this package. There is no gain to measure (journal 75).
var withClickHouse = flag.Bool("clickhouse", false, "also test against a real ClickHouse, which must be installed")

func TestRealClickHouse(t *testing.T) {
	if !*withClickHouse {
		t.Skip("needs -clickhouse")
	}
	err := ClickHouse(t.Context(), Contest{
		Fleet:   launch.Spec{Branches: 3, Seed: 7, Links: launch.NoLinks, Binary: launchtest.Binary(t)},
		Traffic: workload.Spec{Shape: "lopsided", Counters: 15_000, Age: time.Hour, Rate: 100, Interval: time.Second},
		By:      "requests", K: 50, Times: 1, Ways: append(Ways(), "hashes"),
		Load: operators.Mix{Operators: 400, Speed: 10, First: .5, Large: .1, Duration: 3 * time.Second}, Patience: time.Minute,
	}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
}

func TestAgree(t *testing.T) {
	list := []entry{{"a", 9}, {"b", 7}, {"c", 7}, {"d", 5}}
	for name, c := range map[string]struct {
		other []entry
		want  bool
	}{
		"ties in another order":  {[]entry{{"a", 9}, {"c", 7}, {"b", 7}, {"d", 5}}, true},
		"another key at the cut": {[]entry{{"a", 9}, {"b", 7}, {"c", 7}, {"e", 5}}, true},
		"another key above it":   {[]entry{{"a", 9}, {"b", 7}, {"e", 7}, {"d", 5}}, false},
		"swapped totals":         {[]entry{{"b", 9}, {"a", 7}, {"c", 7}, {"d", 5}}, false},
		"a low total":            {[]entry{{"a", 9}, {"b", 7}, {"c", 7}, {"d", 4}}, false},
		"a short list":           {list[:3], false},
	} {
		if err := agree(list, c.other); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCountMistakes(t *testing.T) {
	truth := []entry{{"a", 9}, {"b", 8}, {"c", 7}, {"d", 6}, {"e", 5}}
	got := countMistakes(truth, []entry{{"a", 9}, {"b", 6}, {"f", 5}, {"g", 4}, {"h", 3}})
	if want := (mistakes{missed: 2, short: 1}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestWireArithmetic(t *testing.T) {
	// A full packet takes 100 ms at 120 Kb/s.
	w := wire{shape: netmodel.Shape{Kbps: 120, RTT: 600 * time.Millisecond}}
	start := time.Now()
	for _, c := range []struct{ at, due time.Duration }{{0, 400}, {10, 500}, {1000, 1400}} {
		if due := w.enter(start.Add(c.at*time.Millisecond), segmentBytes).Sub(start); due != c.due*time.Millisecond {
			t.Errorf("a segment sent at %d ms is due at %v, want %d ms", c.at, due, c.due)
		}
	}
	if got := w.bytes.Load(); got != 3*netmodel.MTU {
		t.Errorf("counted %d bytes", got)
	}
}

func TestRelayCarriesAllAndThenCloses(t *testing.T) {
	tier.Slow(t)
	target, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	sent := make([]byte, 2*window*segmentBytes)
	rand.Read(sent)
	go func() {
		if conn, err := target.Accept(); err == nil {
			conn.Write(sent)
			conn.Close()
		}
	}()
	r, err := newRelay(netmodel.Shape{RTT: 20 * time.Millisecond}, "127.0.0.1:0", target.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer r.listener.Close()
	conn, err := net.Dial("tcp4", r.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(sent), err)
	}
	if got := r.bytes(); got[0] < 2*window*netmodel.MTU || got[1] != 0 {
		t.Errorf("counted %v", got)
	}
}

// plainScore is OneRound done the slow and obvious way.
func plainScore(w *workload.Workload, live uint64, view View, k int) Score {
	top := func(totals map[string]uint64, n int) []string {
		keys := slices.SortedFunc(maps.Keys(totals), func(a, b string) int {
			return cmp.Or(cmp.Compare(totals[b], totals[a]), strings.Compare(a, b))
		})
		return keys[:min(n, len(keys))]
	}
	truth, reported := map[string]uint64{}, map[string]uint64{}
	for i, b := range w.Branches {
		own := map[string]uint64{}
		for n := range b.LoadBatches + live {
			for _, u := range w.AppendBatch(nil, i, n+1) {
				if key := string(w.AppendKey(nil, u.Item)); strings.HasPrefix(key, view.Prefix) {
					own[key] += u.Values[view.Counter]
					truth[key] += u.Values[view.Counter]
				}
			}
		}
		for _, key := range top(own, int(1.5*float64(k))+10) {
			reported[key] += own[key]
		}
	}
	score, trueList := Score{View: view, K: k}, top(truth, k)
	for _, key := range top(reported, k) {
		if truth[key] < truth[trueList[len(trueList)-1]] {
			score.Intruders++
		}
		if reported[key] != truth[key] {
			score.Short++
			score.Shortfall = max(score.Shortfall, 1-float64(reported[key])/float64(truth[key]))
		}
	}
	return score
}

func TestOneRoundAgainstPlainSums(t *testing.T) {
	t.Parallel()
	const live = 3
	var all []Score
	for i, shape := range []string{"shared", "mixed", "buried", "disjoint", "lopsided", "drifting", "flat"} {
		// Over 48 branches, so that some regions have two and others one.
		w, err := workload.New(workload.Spec{Shape: shape, Seed: uint64(40 + i), Branches: 60, Counters: 300, Age: time.Minute, Rate: 50, Interval: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		scores, err := OneRound(t.Context(), w, live, []View{{0, ""}, {1, "/img/"}, {1, "/docs/3/"}}, []int{5, 30})
		if err != nil {
			t.Fatal(err)
		}
		for _, got := range scores {
			if want := plainScore(w, live, got.View, got.K); got != want {
				t.Errorf("%s: got %+v, want %+v", shape, got, want)
			}
		}
		all = append(all, scores...)
	}
	if s := Summarize(all, 30); s.WrongLists == 0 || s.WrongTotals == s.Asked {
		t.Errorf("the cases must include both right and wrong answers: %+v", s)
	}
}
