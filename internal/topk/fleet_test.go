package topk

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

var testSecret = item.Secret{1, 2, 3}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// A table is the slow, obvious Table: entries in id order.
type table []entry

func newTable(counts map[string]uint64) (t table) {
	for key, value := range counts {
		if value > 0 {
			t = append(t, entry{testSecret.ID([]byte(key)), value, key})
		}
	}
	slices.SortFunc(t, byID)
	return t
}

func (t table) where(keep func(entry) bool) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for _, e := range t {
			if keep(e) && !yield(e.id, e.value) {
				return
			}
		}
	}
}

func (t table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return t.where(func(e entry) bool { return e.value > threshold })
}

func (t table) Under(fp item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	from := sort.Search(len(t), func(i int) bool { return t[i].id.Fingerprint(bits) >= fp })
	to := sort.Search(len(t), func(i int) bool { return t[i].id.Fingerprint(bits) > fp })
	return t[from:to].Above(0)
}

func (t table) find(id item.ID) entry {
	if i, ok := slices.BinarySearchFunc(t, entry{id: id}, byID); ok {
		return t[i]
	}
	return entry{}
}

func (t table) Value(id item.ID) uint64 { return t.find(id).value }

func (t table) Key(id item.ID) (string, bool) { return t.find(id).key, t.find(id).key != "" }

func (t table) Total() (sum float64) {
	for _, e := range t {
		sum += float64(e.value)
	}
	return sum
}

func (t table) Histogram() *item.Histogram {
	var h item.Histogram
	for _, e := range t {
		h[item.LevelOf(e.value)]++
	}
	return &h
}

// A site is a simulated branch. It keeps every state that it has had, by seq.
type site struct {
	name     string
	history  []map[string]uint64
	tables   map[int]table
	epoch    uint64
	reporter *Reporter
}

func newSite(name string, counts map[string]uint64) *site {
	s := &site{name: name, history: []map[string]uint64{counts}, tables: map[int]table{}}
	s.restart()
	return s
}

func (s *site) restart() {
	s.epoch++
	s.reporter = NewReporter(testSecret)
	s.reporter.pageBytes = 64
}

func (s *site) seq() int { return len(s.history) - 1 }

func (s *site) add(increments map[string]uint64) {
	counts := maps.Clone(s.history[s.seq()])
	for key, n := range increments {
		counts[key] = min(counts[key]+n, item.MaxValue)
	}
	s.history = append(s.history, counts)
}

// answer returns the pages of the reply to ask at seq, passed through their encoding.
func (s *site) answer(t failer, seq int, ask *wire.Ask) (pages []*wire.Reply) {
	if s.tables[seq] == nil {
		s.tables[seq] = newTable(s.history[seq])
	}
	err := s.reporter.Answer(s.tables[seq], recode(t, ask), func(tell *wire.Tell) error {
		snapshot := &wire.Snapshot{Epoch: s.epoch, Seq: uint64(seq)}
		pages = append(pages, recode(t, &wire.Reply{Snapshot: snapshot, Body: &wire.Reply_Tell{Tell: tell}}))
		return nil
	})
	if err != nil {
		t.Fatalf("%s cannot answer %v: %v", s.name, ask, err)
	}
	return pages
}

func recode[M proto.Message](t failer, m M) M {
	data, err := proto.Marshal(m)
	out := m.ProtoReflect().New().Interface()
	if err != nil || proto.Unmarshal(data, out) != nil {
		t.Fatalf("cannot recode %v: %v", m, err)
	}
	return out.(M)
}

// A run drives one question over simulated sites, a round at a time.
type run struct {
	q     *Question
	sites []*site
	rand  *rand.Rand
	// lossRate is the chance that a branch is lost before any one page.
	lossRate float64
	pins     map[int]int
	lost     map[int]bool
	rounds   []*Round
	done     bool
}

func newRun(q *Question, sites []*site, seed uint64, lossRate float64) *run {
	r := &run{q: q, sites: sites, rand: rand.New(rand.NewPCG(seed, 0)), lossRate: lossRate, pins: map[int]int{}, lost: map[int]bool{}}
	for b := range q.branches {
		if q.branches[b].Absent {
			r.lost[b] = true
		}
	}
	return r
}

// step runs one round, delivering pages in any order that the question allows.
// It returns false when there was none left.
func (r *run) step(t failer) bool {
	if r.done {
		return false
	}
	round := r.q.Next()
	if r.done = round == nil; r.done {
		return false
	}
	r.rounds = append(r.rounds, round)
	var waiting []int
	pages := map[int][]*wire.Reply{}
	for b, ask := range round.Asks {
		if ask == nil {
			continue
		}
		if len(r.rounds) == 1 {
			r.pins[b] = r.sites[b].seq()
		}
		pin, pinned := r.pins[b]
		if !pinned || r.lost[b] {
			t.Fatalf("round %d asks branch %d, which is lost or was never pinned", len(r.rounds), b)
		}
		waiting, pages[b] = append(waiting, b), r.sites[b].answer(t, pin, ask)
		if len(pages[b]) > 1 && !round.Paged {
			t.Fatalf("round %q is not paged, but has %d pages", round.Purpose, len(pages[b]))
		}
	}
	for len(waiting) > 0 {
		ready := slices.DeleteFunc(slices.Clone(waiting), func(b int) bool { return r.q.Paused(b) != nil })
		if len(ready) == 0 {
			t.Fatalf("every branch is paused")
		}
		b := ready[r.rand.IntN(len(ready))]
		if r.rand.Float64() < r.lossRate {
			r.q.Lose(b)
			r.lost[b], pages[b] = true, nil
		} else if err := r.q.Receive(b, pages[b][0]); err != nil {
			t.Fatalf("reply of branch %d in round %q: %v", b, round.Purpose, err)
		} else {
			pages[b] = pages[b][1:]
		}
		waiting = slices.DeleteFunc(waiting, func(b int) bool { return len(pages[b]) == 0 })
	}
	return true
}

// finish runs the remaining rounds, and holds the result against a brute-force sum.
func (r *run) finish(t failer) Result {
	t.Helper()
	for r.step(t) {
	}
	result, err := r.q.Result()
	if err != nil {
		t.Fatalf("result: %v", err)
	}
	if len(r.rounds) > 3 {
		t.Fatalf("%d rounds", len(r.rounds))
	}
	if want := len(r.lost) == 0 && len(result.OverBudget) == 0; result.Exact != want {
		t.Fatalf("exact is %v with branches %v lost and %v over budget", result.Exact, r.lost, result.OverBudget)
	}
	totals := map[string]uint64{}
	for b, report := range result.Reports {
		if !r.lost[b] && int(report.Snapshot.Seq) != r.pins[b] {
			t.Fatalf("branch %d was pinned at %d, but is named at %d", b, r.pins[b], report.Snapshot.Seq)
		}
		if report == nil {
			if !result.Unbounded {
				t.Fatalf("nothing is known of branch %d, yet the result is bounded", b)
			}
			continue
		}
		for key, value := range r.sites[b].history[report.Snapshot.Seq] {
			totals[key] += value
		}
	}
	for _, k := range []int{r.q.k, 1 + r.rand.IntN(r.q.k)} {
		checkResult(t, result.Top(k), totals, k)
	}
	return result
}

func checkResult(t failer, result Result, totals map[string]uint64, k int) {
	t.Helper()
	var truth []Row
	for key, total := range totals {
		if total > 0 {
			truth = append(truth, Row{key, total, total})
		}
	}
	slices.SortFunc(truth, func(a, b Row) int {
		if a.Lower == b.Lower {
			return strings.Compare(a.Key, b.Key)
		} else if a.Lower > b.Lower {
			return -1
		}
		return 1
	})
	top := truth[:min(k, len(truth))]
	if result.Exact && !slices.Equal(result.Rows, top) {
		t.Fatalf("exact result\n%v, want\n%v", result.Rows, top)
	}
	listed := map[string]bool{}
	for i, row := range result.Rows {
		total := totals[row.Key]
		if i >= k || listed[row.Key] || i > 0 && row.Lower > result.Rows[i-1].Lower {
			t.Fatalf("rows are too many, repeated or out of order: %v", result.Rows)
		}
		if row.Lower == 0 || total < row.Lower || total > row.Upper {
			t.Fatalf("%v has the total %d", row, total)
		}
		if result.Certain(row) && !slices.Contains(top, Row{row.Key, total, total}) {
			t.Fatalf("%v is called certain, but the top is %v", row, top)
		}
		listed[row.Key] = true
	}
	for _, row := range truth {
		if !listed[row.Key] && row.Lower > result.Rest {
			t.Fatalf("%v is unlisted, and above the bound %d", row, result.Rest)
		}
	}
}

// A world draws counts that are rich in ties, zeros, empty branches and huge totals.
type world struct {
	rand          *rand.Rand
	keys, private int
	value         func(r *rand.Rand, rank int) uint64
}

var valueLaws = []func(r *rand.Rand, rank int) uint64{
	func(r *rand.Rand, _ int) uint64 { return r.Uint64N(3) },
	func(*rand.Rand, int) uint64 { return 7 },
	func(r *rand.Rand, _ int) uint64 { return 1000 + r.Uint64N(100) },
	func(r *rand.Rand, rank int) uint64 { return r.Uint64N(2 + 100_000/uint64(rank+1)) },
	func(r *rand.Rand, _ int) uint64 { return r.Uint64N(1 << r.IntN(50)) },
	func(r *rand.Rand, _ int) uint64 { return item.MaxValue - r.Uint64N(3) },
	// A few leaders over a plateau, and winners that lead nowhere.
	func(r *rand.Rand, rank int) uint64 { return 50 + r.Uint64N(2)*1000/uint64(1+rank*rank) },
	func(r *rand.Rand, _ int) uint64 { return 100 + r.Uint64N(200)/199*1000 },
}

func drawWorld(t *rapid.T) *world {
	return &world{
		rand:    rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1)),
		keys:    rapid.SampledFrom([]int{0, 1, 3, 10, 40, 300, 1500}).Draw(t, "shared keys"),
		private: rapid.SampledFrom([]int{0, 2, 60, 700}).Draw(t, "private keys"),
		value:   valueLaws[rapid.IntRange(0, len(valueLaws)-1).Draw(t, "law")],
	}
}

func (w *world) counts(name string) map[string]uint64 {
	counts, held := map[string]uint64{}, []float64{0, .1, .7, 1, 1}[w.rand.IntN(5)]
	for i := range w.keys + w.private {
		key, rank := fmt.Sprintf("/k%d", i), i
		if i >= w.keys {
			key, rank = fmt.Sprintf("/%s/%d", name, i), i-w.keys
		}
		if w.rand.Float64() < held {
			counts[key] = w.value(w.rand, rank)
		}
	}
	return counts
}

func (w *world) sites(n int) (sites []*site) {
	for i := range n {
		name := fmt.Sprint("b", i)
		sites = append(sites, newSite(name, w.counts(name)))
	}
	return sites
}
