package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func mustNew(t testing.TB, spec Spec) *Workload {
	t.Helper()
	w, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func smallSpec(shape string) Spec {
	return Spec{Shape: shape, Seed: 11, Branches: 60, Counters: 12_000, Age: 24 * time.Hour, Rate: 100, Interval: time.Second}
}

// requests sums a branch's batches from..to.
func requests(w *Workload, branch int, from, to uint64) map[Item]float64 {
	sums := map[Item]float64{}
	for n := from; n <= to; n++ {
		for _, u := range w.AppendBatch(nil, branch, n) {
			sums[u.Item] += float64(u.Values[0])
		}
	}
	return sums
}

func TestBatchesArePureAndStayOnTheirShelves(t *testing.T) {
	t.Parallel()
	for _, shape := range Shapes() {
		spec := smallSpec(shape)
		w, twin := mustNew(t, spec), mustNew(t, spec)
		spec.Seed++
		other := mustNew(t, spec)
		for _, branch := range []int{59, 3} {
			b := w.Branches[branch]
			for _, n := range []uint64{b.LoadBatches + 500, 1, b.LoadBatches, b.LoadBatches + 1} {
				rows := w.AppendBatch(nil, branch, n)
				if len(rows) == 0 || !slices.Equal(rows, twin.AppendBatch(nil, branch, n)) || slices.Equal(rows, other.AppendBatch(nil, branch, n)) {
					t.Fatalf("%s: batch %d of %s is empty, or does not follow from the seed", shape, n, b.Name)
				}
				for _, u := range rows {
					if !slices.ContainsFunc(b.Shelves, func(s Shelf) bool { return s.Pool == u.Item.Pool() && u.Item.Rank() < s.Len }) {
						t.Fatalf("%s: item %x is on no shelf of %s", shape, u.Item, b.Name)
					}
				}
			}
		}
	}
}

func TestKeys(t *testing.T) {
	w := mustNew(t, smallSpec("mixed"))
	rows := w.AppendBatch(nil, 0, 1)
	videos := 0
	for _, u := range rows {
		key := string(w.AppendKey(nil, u.Item))
		if it, ok := w.Item(key); len(key) != keyBytes || !ok || it != u.Item {
			t.Fatalf("%q does not lead back to item %x", key, u.Item)
		}
		if _, ok := w.Item(key[:keyBytes-1] + "!"); ok {
			t.Fatalf("a changed %q passes for a key", key)
		}
		if strings.HasPrefix(key, "/video/") {
			videos++
		}
	}
	if share := float64(videos) / float64(len(rows)); math.Abs(share-.2) > .02 {
		t.Errorf("%.3f of the keys are videos, want 0.2", share)
	}
}

func TestDirectoriesAreUnevenAndSomeAreSparse(t *testing.T) {
	for _, shape := range []string{"mixed", "disjoint,depth=6"} {
		w := mustNew(t, smallSpec(shape))
		prefixes, held, deepest := w.Prefixes(), map[string]int{}, 0
		for _, u := range w.AppendLoad(nil, 0) {
			key := string(w.AppendKey(nil, u.Item))
			if it, ok := w.Item(key); !ok || it != u.Item || len(key) != keyBytes {
				t.Fatalf("%q does not lead back to item %x", key, u.Item)
			}
			deepest = max(deepest, strings.Count(key, "/")-1)
			for i := range key {
				if key[i] == '/' {
					held[key[:i+1]]++
				}
			}
		}
		if deepest != int(w.Shape.Depth) || held["/img/0/"] < 10*held["/img/f/"] || held["/img/0/autumn/"] < 10*held["/img/0/winter/"] {
			t.Errorf("%s: keys are %d deep, and /img/0/ has %d where /img/f/ has %d", shape, deepest, held["/img/0/"], held["/img/f/"])
		}
		if n := held[sparse.path]; n == 0 || n > 80 || !strings.HasPrefix(prefixes[len(prefixes)-1], sparse.path) {
			t.Errorf("%s: %s has %d keys, and the last prefix is %s", shape, sparse.path, n, prefixes[len(prefixes)-1])
		}
		if a, b, c := held[prefixes[0]], held[prefixes[20]], held[prefixes[400]]; a < 5*b || b < 5*c {
			t.Errorf("%s: prefixes 0, 20 and 400 hold %d, %d and %d keys", shape, a, b, c)
		}
	}
}

// totals sums the first batches of all branches: the load and so many live ones.
func totals(w *Workload, live uint64) map[Item]float64 {
	sums := map[Item]float64{}
	for branch, b := range w.Branches {
		for it, v := range requests(w, branch, 1, b.LoadBatches+live) {
			sums[it] += v
		}
	}
	return sums
}

func TestLoadIsZipf(t *testing.T) {
	t.Parallel()
	for _, skew := range []float64{.5, .8, 1} {
		spec := smallSpec(fmt.Sprint("shared,skew=", skew))
		var near, far, all float64
		for it, v := range totals(mustNew(t, spec), 0) {
			all += v
			if r := it.Rank() + 1; 50 <= r && r < 100 {
				near += v / 50
			} else if 5000 <= r && r < 10000 {
				far += v / 5000
			}
		}
		if exponent := math.Log(near/far) / math.Log(100); math.Abs(exponent-skew) > .02 {
			t.Errorf("the exponent is %.3f, want %g", exponent, skew)
		}
		if want := 60 * 100 * 86400.0; math.Abs(all/want-1) > .02 {
			t.Errorf("skew %g: %.0f requests were loaded, want %.0f", skew, all, want)
		}
	}
}

func TestLiveTrafficFollowsTheLoad(t *testing.T) {
	t.Parallel()
	for _, shape := range []string{"mixed", "steep", "mixed,skew=0.6", "mixed,crowd=40"} {
		w := mustNew(t, smallSpec(shape))
		const seconds = 3000
		loads := w.Branches[7].LoadBatches
		live := requests(w, 7, loads+1, loads+seconds)
		compared := 0
		for it, v := range requests(w, 7, 1, loads) {
			if want := v * seconds / 86400; want > 100 {
				compared++
				if math.Abs(live[it]-want) > 5*math.Sqrt(want)+.05*want {
					t.Errorf("%s: item %x had %.0f live requests, want about %.0f", shape, it, live[it], want)
				}
			}
		}
		if compared < 30 {
			t.Errorf("%s: only %d items were compared", shape, compared)
		}
	}
}

func top(sums map[Item]float64, k int) []Item {
	return slices.SortedFunc(maps.Keys(sums), func(a, b Item) int { return cmp.Or(cmp.Compare(sums[b], sums[a]), cmp.Compare(a, b)) })[:k]
}

func TestChurnReplacesTheLeaders(t *testing.T) {
	t.Parallel()
	for shape, want := range map[string][2]int{"mixed": {0, 2}, "drifting": {6, 30}, "churning": {50, 100}, "disjoint,churn=30": {50, 100}} {
		spec := smallSpec(shape)
		spec.Branches, spec.Counters, spec.Age = 4, 3000, 0
		w := mustNew(t, spec)
		before := top(totals(w, 0), 100)
		newcomers := slices.DeleteFunc(top(totals(w, 600), 100), func(it Item) bool { return slices.Contains(before, it) })
		if n := len(newcomers); n < want[0] || n > want[1] {
			t.Errorf("%s: in ten minutes %d items entered the top 100, want %d to %d", shape, n, want[0], want[1])
		}
	}
}

func TestACrowdIsCloseAtTheCut(t *testing.T) {
	t.Parallel()
	within := func(shape string) (n int) {
		sums := totals(mustNew(t, smallSpec(shape)), 0)
		cut := sums[top(sums, 100)[99]]
		for _, v := range sums {
			if math.Abs(v/cut-1) < .1 {
				n++
			}
		}
		return n
	}
	if usual, crowded := within("shared"), within("shared,crowd=3000"); usual > 50 || crowded < 500 {
		t.Errorf("%d keys are within a tenth of the 100th, and %d with a crowd", usual, crowded)
	}
}

func isOrdinary(s Shape) bool {
	return s.Overlap >= .3 && .7 <= s.Skew && s.Skew <= 1 && s.Age >= time.Hour && s.Churn <= 4 && s.Crowd == 0
}

func TestShapesAreOfTheirKind(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []string{Ordinary, Hard} {
		texts := Shapes(kind)
		for range 500 {
			texts = append(texts, DrawShape(r, kind))
		}
		for _, text := range texts {
			if s, err := ParseShape(text); err != nil || isOrdinary(s) != (kind == Ordinary) || s.Skew < .5 || s.Age < 5*time.Minute {
				t.Errorf("%s is not %s traffic: %+v, %v", text, kind, s, err)
			}
		}
	}
	for _, text := range []string{"round", "mixed,skew", "mixed,skew=NaN", "mixed,tilt=1", "shared,regional=0.1", "mixed,age=-1m"} {
		if _, err := ParseShape(text); err == nil {
			t.Errorf("%s passes for a shape", text)
		}
	}
}

func TestMissesArePlausible(t *testing.T) {
	w := mustNew(t, Spec{Shape: "mixed", Branches: 4, Counters: 20_000, Rate: 100, Interval: time.Second})
	var popular, rare Values
	for n := range w.Branches[0].LoadBatches + 100 {
		for _, u := range w.AppendBatch(nil, 0, n+1) {
			if v := u.Values; v[2] > v[0] || (v[2] == 0) != (v[3] == 0) {
				t.Fatalf("a row counts %v", v)
			}
			sum := &rare
			if u.Item.Rank() < 1000 {
				sum = &popular
			}
			for counter, value := range u.Values {
				sum[counter] += value
			}
		}
	}
	missed := func(v Values) float64 { return float64(v[2]) / float64(v[0]) }
	bytesMissed := float64(rare[3]) / float64(rare[1]+rare[3])
	if missed(popular) < 0.05 || missed(popular) > missed(rare) || missed(rare) > 0.5 || math.Abs(bytesMissed-missed(rare)) > 0.15 {
		t.Errorf("popular items miss %.2f of their requests, and rare ones %.2f, with %.2f of their bytes", missed(popular), missed(rare), bytesMissed)
	}
}

func TestRealCounts(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("north.tsv", "Ada\t3\t9\nNobody\t0\t0\nAlan\t1\t4\n")
	write("south.tsv", "Alan\t12\t48\n")
	spec := Spec{Data: dir, Rate: 2, Interval: time.Second}
	w := mustNew(t, spec)
	if !slices.Equal(w.Names(), []string{"north", "south"}) || w.Prefixes()[0] != "A" {
		t.Errorf("names %q, prefixes %q", w.Names(), w.Prefixes())
	}
	for n, want := range []string{`Alan\t12\t48\t\d+\t\d+\n`, `(Alan\t1\t4\t[01]\t\d+\n){3}`} {
		body := regexp.MustCompile(`^key\trequests\tbytes_saved\tmisses\tbytes_missed\n` + want + `$`)
		if got := w.AppendTSV(nil, w.AppendBatch(nil, 1, uint64(n+1))); !body.Match(got) {
			t.Errorf("batch %d is %q", n+1, got)
		}
	}
	write("west.tsv", "Ada\t1\t3\nGrace\tmany\t5\n")
	if _, err := New(spec); err == nil || !strings.Contains(err.Error(), "west.tsv:2") {
		t.Errorf("a bad row gave %v", err)
	}
}

// BenchmarkBatch makes the bodies of a full-size branch's batches.
func BenchmarkBatch(b *testing.B) {
	w := mustNew(b, Spec{Shape: "mixed", Branches: 2400, Counters: 5e6, Age: 24 * time.Hour, Rate: 3000, Interval: time.Second / 10})
	loads := w.Branches[0].LoadBatches
	for name, first := range map[string]uint64{"load": 1, "live": loads + 1} {
		b.Run(name, func(b *testing.B) {
			var buf buffer
			var n, rows uint64
			for ; b.Loop(); n++ {
				buf.rows = w.AppendBatch(buf.rows[:0], 0, first+n%loads)
				buf.body = w.AppendTSV(buf.body[:0], buf.rows)
				rows += uint64(len(buf.rows))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(rows), "ns/row")
		})
	}
}
