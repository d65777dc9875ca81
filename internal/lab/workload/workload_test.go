package workload

import (
	"math"
	"os"
	"path/filepath"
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
					if !slices.ContainsFunc(b.Shelves, func(s Shelf) bool { return s.Catalogue == u.Item.Catalogue() && u.Item.Rank() < s.Len }) {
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

func TestLoadIsZipf(t *testing.T) {
	w := mustNew(t, smallSpec("shared"))
	var near, far, all float64
	for branch, b := range w.Branches {
		for it, v := range requests(w, branch, 1, b.LoadBatches) {
			all += v
			if r := it.Rank() + 1; 50 <= r && r < 100 {
				near += v / 50
			} else if 5000 <= r && r < 10000 {
				far += v / 5000
			}
		}
	}
	if exponent := math.Log(near/far) / math.Log(100); math.Abs(exponent-.8) > .02 {
		t.Errorf("the exponent is %.3f, want 0.8", exponent)
	}
	if want := 60 * 100 * 86400.0; math.Abs(all/want-1) > .02 {
		t.Errorf("%.0f requests were loaded, want %.0f", all, want)
	}
}

func TestLiveTrafficFollowsTheLoad(t *testing.T) {
	w := mustNew(t, smallSpec("mixed"))
	const seconds = 3000
	loads := w.Branches[7].LoadBatches
	live := requests(w, 7, loads+1, loads+seconds)
	compared := 0
	for it, v := range requests(w, 7, 1, loads) {
		if want := v * seconds / 86400; want > 100 {
			compared++
			if math.Abs(live[it]-want) > 5*math.Sqrt(want)+.05*want {
				t.Errorf("item %x had %.0f live requests, want about %.0f", it, live[it], want)
			}
		}
	}
	if compared < 30 {
		t.Errorf("only %d items were compared", compared)
	}
}

func TestDriftingChangesTheLeaders(t *testing.T) {
	newcomers := func(shape string) (n int) {
		spec := smallSpec(shape)
		spec.Branches, spec.Counters = 4, 3000
		w := mustNew(t, spec)
		top := func(live uint64) []Item {
			sums := map[Item]float64{}
			var items []Item
			for branch, b := range w.Branches {
				for it, v := range requests(w, branch, 1, b.LoadBatches+live) {
					if sums[it] == 0 {
						items = append(items, it)
					}
					sums[it] += v
				}
			}
			slices.SortFunc(items, func(a, b Item) int { return int(sums[b] - sums[a]) })
			return items[:100]
		}
		before := top(0)
		for _, it := range top(600) {
			if !slices.Contains(before, it) {
				n++
			}
		}
		return n
	}
	if still, drifting := newcomers("mixed"), newcomers("drifting"); still > 2 || drifting < 6 {
		t.Errorf("in ten minutes %d items entered the top 100 of mixed, and %d that of drifting", still, drifting)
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
	for n, want := range []string{"Alan\t12\t48\n", strings.Repeat("Alan\t1\t4\n", 3)} {
		if got := string(w.AppendTSV(nil, w.AppendBatch(nil, 1, uint64(n+1)))); got != "key\trequests\tbytes_saved\n"+want {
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
