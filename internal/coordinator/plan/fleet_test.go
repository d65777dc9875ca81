package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/mutation"
	"github.com/fernway/treetop/internal/lab/testkit/poison"
)

var plainFleet = Fleet{Secret: reporttest.Secret}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// A site is a simulated branch. It keeps every state that it has had, by seq.
type site struct {
	name     string
	history  []map[string]uint64
	tables   map[selection]reporttest.Table
	epoch    uint64
	reporter *report.Reporter
	// hot, unless it is 0, is how many of its items its histogram counts.
	hot int
	// byPath means that its histogram counts half of them.
	byPath bool
}

type spilled struct {
	reporttest.Table
	hot int
}

func (spilled) Spilled() bool { return true }

func (t spilled) Histogram() *item.Histogram {
	h := *t.Table.Histogram()
	clear(h[:h.Leaving(t.hot, 0)])
	return &h
}

type selection struct {
	seq     int
	prefix  string
	counter int
}

func newSite(name string, counts map[string]uint64) *site {
	s := &site{name: name, history: []map[string]uint64{counts}, tables: map[selection]reporttest.Table{}, epoch: 1}
	s.forget()
	return s
}

// forget loses the site's bases, and makes its pages tiny.
func (s *site) forget() { s.reporter = report.NewReporter(reporttest.Secret, 64) }

func (s *site) seq() int { return len(s.history) - 1 }

func (s *site) add(increments map[string]uint64) {
	counts := maps.Clone(s.history[s.seq()])
	for key, n := range increments {
		counts[key] = min(counts[key]+n, item.MaxValue)
	}
	s.history = append(s.history, counts)
}

// fall takes some share off every count, as a window does when it moves on.
func (s *site) fall(r *rand.Rand) {
	counts := map[string]uint64{}
	for _, e := range s.table(s.seq(), "") {
		counts[e.Key] = e.Value - r.Uint64N(e.Value+1)
	}
	s.history = append(s.history, counts)
}

func (s *site) table(seq int, prefix string) reporttest.Table {
	at := selection{seq, prefix, 0}
	if s.tables[at] == nil {
		counts := maps.Clone(s.history[seq])
		maps.DeleteFunc(counts, func(key string, _ uint64) bool { return !strings.HasPrefix(key, prefix) })
		s.tables[at] = reporttest.NewTable(counts)
	}
	return s.tables[at]
}

// other returns another counter, which has little to do with the first. It has half of the site's
// keys, and half of some that the site may lack and that others may lead with.
func (s *site) other(seq int, prefix string, counter int) reporttest.Table {
	at := selection{seq, prefix, counter}
	if s.tables[at] == nil {
		keys, counts := slices.Collect(maps.Keys(s.history[seq])), map[string]uint64{}
		for i := range 60 {
			keys = append(keys, fmt.Sprintf("/%d/%d/k/%d", i%3, i%2, i), fmt.Sprintf("/%d/%d/b1/%d", i%3, i%2, i))
		}
		for _, key := range keys {
			if h := xxh3.HashStringSeed(s.name+key, uint64(seq/2<<3|counter)); h%2 == 0 && strings.HasPrefix(key, prefix) {
				counts[key] = h >> 14 >> (h >> 1 % 50)
			}
		}
		s.tables[at] = reporttest.NewTable(counts)
	}
	return s.tables[at]
}

// answer returns the pages of the reply to ask.
func (s *site) answer(seq int, prefix string, ask *wire.Ask) (pages []*wire.Tell, err error) {
	var also []report.Table
	for _, counter := range item.CounterSet(ask.Also).All() {
		also = append(also, s.other(seq, prefix, counter))
	}
	var table report.Table = s.table(seq, prefix)
	if s.hot > 0 {
		table = spilled{s.table(seq, prefix), s.hot}
	} else if s.byPath {
		table = halved{s.table(seq, prefix)}
	}
	err = s.reporter.Answer(table, reporttest.Recode(ask), func(tell *wire.Tell) error {
		pages = append(pages, reporttest.Recode(tell))
		return nil
	}, also...)
	return pages, err
}

// A run drives one job over simulated sites, a round at a time.
type run struct {
	job       Job
	sites     []*site
	selection item.Selection
	// start is when the snapshots are asked for.
	start time.Time
	rand  *rand.Rand
	// lossRate is the chance that a branch is lost before any one page.
	lossRate float64
	// dead has branches that answer nothing from now on.
	dead []int
	// rogue, if set, may change the pages of branch 0, whose faults then go to refused instead of failing the test.
	rogue   func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell
	refused error

	// If it has links, a branch is lost when its reply to a later round would come after the deadline.
	links             []Link
	seconds, deadline float64

	pins map[int]int
	lost map[int]bool
	// lostLate means that some branch was lost after the first round.
	lostLate bool
	rounds   []*Round
	done     bool
}

func newRun(job Job, sites []*site, branches []Branch, seed uint64) *run {
	r := &run{job: job, sites: sites, rand: rand.New(rand.NewPCG(seed, 0)), pins: map[int]int{}, lost: map[int]bool{}}
	for b, branch := range branches {
		if branch.Absent {
			r.lost[b] = true
		}
	}
	return r
}

// limit gives the job its budget in real time, and half as much again, as the scheduler does.
func (r *run) limit(budget float64, links []Link) {
	r.links, r.deadline = links, 1.5*budget
}

// step runs one round, delivering pages in any order that the job allows.
// It returns false when there was none left.
func (r *run) step(t failer) bool {
	if r.done {
		return false
	}
	round := r.job.Next()
	r.done = round == nil
	if r.done {
		return false
	}
	r.rounds = append(r.rounds, round)
	if len(r.rounds) > 3 {
		t.Fatalf("a fourth round: %s", r.story())
	}
	var waiting []int
	began := r.seconds
	pages, given := map[int][]*wire.Tell{}, map[int]int{}
	for b, read := range round.Reads {
		if read == nil {
			continue
		}
		_, pinned := r.pins[b]
		// Only a Refresh may leave a branch out of its first round and still ask it later.
		if _, refresh := r.job.(keeper); r.lost[b] || !pinned && len(r.rounds) > 1 && !refresh {
			t.Fatalf("%s asks branch %d, which is lost or was never pinned", r.story(), b)
		} else if !pinned {
			r.pins[b] = r.sites[b].seq()
		}
		told, err := r.sites[b].answer(r.pins[b], r.selection.Prefix, read.Ask)
		if err != nil || len(told) > 1 && !round.Paged {
			t.Fatalf("%s: branch %d answers with %d pages: %v", r.story(), b, len(told), err)
		}
		for _, page := range told {
			if size := proto.Size(page); size > read.MostBytes() {
				t.Fatalf("%s: honest branch %d sends %d bytes, and may send %d", r.story(), b, size, read.MostBytes())
			}
		}
		if b == 0 && r.rogue != nil {
			for _, page := range told {
				_ = page.Unsqueeze(read.MostBytes()) // so that the rogue can get at the keys
			}
			told = r.rogue(read.Ask, told)
		}
		if r.links != nil {
			up := 0
			for _, page := range told {
				up += proto.Size(page)
			}
			end := began + r.links[b].Seconds(float64(proto.Size(read.Ask)), float64(up))
			r.seconds = max(r.seconds, min(end, r.deadline))
			if end > r.deadline && len(r.rounds) > 1 {
				told = nil
				round.Overran(b)
			}
		}
		if slices.Contains(r.dead, b) {
			told = nil
		}
		waiting, pages[b] = append(waiting, b), told
	}
	for len(waiting) > 0 {
		ready := slices.DeleteFunc(slices.Clone(waiting), r.job.Paused)
		if len(ready) == 0 {
			t.Fatalf("%s: every branch is paused", r.story())
		}
		b := ready[r.rand.IntN(len(ready))]
		if len(pages[b]) == 0 || r.rand.Float64() < r.lossRate || !r.deliver(t, b, round.Reads[b], pages[b][0], given[b]) {
			r.job.Lose(b)
			r.lost[b], r.lostLate = true, len(r.rounds) > 1
		} else if pages[b][0].More {
			pages[b], given[b] = pages[b][1:], given[b]+1
			continue
		}
		waiting = slices.DeleteFunc(waiting, func(other int) bool { return other == b })
	}
	return true
}

func (r *run) deliver(t failer, b int, read *Read, tell *wire.Tell, number int) bool {
	tell = proto.CloneOf(tell)
	reply, err := read.Read(reporttest.Secret, report.Page{
		Branch: r.sites[b].name, Read: &wire.Read{Selection: wire.NewSelection(r.selection), Ask: read.Ask},
		Snapshot: report.Snapshot{Epoch: r.sites[b].epoch, Seq: uint64(r.pins[b]), TakenAtMillis: r.start.UnixMilli()}, Asked: r.start, Number: number, Tell: tell,
	})
	poison.Messages(tell.GetReport(), tell.GetOutline(), tell) // as a wire.Room does
	if err == nil {
		err = r.job.Accept(b, reply)
	}
	if err != nil && (b > 0 || r.rogue == nil) {
		t.Fatalf("%s: honest branch %d is refused: %v", r.story(), b, err)
	} else if err != nil {
		r.refused = err
	}
	return err == nil
}

func (r *run) story() string {
	var purposes []string
	for _, round := range r.rounds {
		purposes = append(purposes, round.Purpose)
	}
	return fmt.Sprintf("%T %q", r.job, purposes)
}

func (r *run) toEnd(t failer) *run {
	for r.step(t) {
	}
	return r
}

// finish runs the remaining rounds of a job for the top k, and holds its result against a brute-force sum.
func (r *run) finish(t failer, k int) Result {
	t.Helper()
	result := r.toEnd(t).job.(interface{ Result() Result }).Result()
	// Package answer would refuse these.
	q := result.Question()
	if q == nil || q.Selection != r.selection || result.K() < k || !slices.EqualFunc(q.Branches, r.sites, func(name string, s *site) bool { return name == s.name }) ||
		slices.ContainsFunc(result.Parts(), func(p proof.Part) bool { return !p.Missing && p.Source.Asked.Before(r.start) }) {
		t.Fatalf("%s: the verdict is on %+v", r.story(), q)
	}
	err := r.refute(result.Verdict, k)
	mutation.Judge(err)
	if err != nil {
		t.Fatalf("%s: %v", r.story(), err)
	}
	if want := len(r.lost) == 0 && len(result.OverBudget) == 0; result.Exact() != want {
		t.Fatalf("%s: exact is %v with branches %v lost and %v over budget", r.story(), result.Exact(), r.lost, result.OverBudget)
	}
	for b, part := range result.Parts() {
		if part.Missing != (r.lost[b] || slices.Contains(result.OverBudget, b)) || !r.lost[b] && int(part.Source.Snapshot.Seq) != r.pins[b] {
			t.Fatalf("%s: branch %d was pinned at %d, and has the part %+v", r.story(), b, r.pins[b], part)
		}
	}
	// Only a branch that is lost after the first round can keep the others from proving their own top k.
	if closed, _ := prooftest.CheckAnswered(result.Verdict, k, r.pinnedCounts); !closed && !r.lostLate && len(result.OverBudget) == 0 {
		t.Fatalf("%s: the top %d of the branches other than %v is not proven", r.story(), k, r.lost)
	}
	if query, ok := r.job.(*Query); ok && q.Also != query.Also {
		t.Fatalf("%s: the verdict has the counters %b", r.story(), q.Also)
	}
	return result
}

func (r *run) pinnedCounts(b int) map[string]uint64 {
	counts := map[string]uint64{}
	for _, e := range r.sites[b].table(r.pins[b], r.selection.Prefix) {
		counts[e.Key] = e.Value
	}
	return counts
}

// refute returns the first claim of a verdict that is false at the snapshots that it names, or nil.
func (r *run) refute(v proof.Verdict, k int) error {
	totals, unknown := map[string]uint64{}, false
	for b, part := range v.Parts() {
		if pin, pinned := r.pins[b]; !part.Missing && (!pinned || int(part.Source.Snapshot.Seq) != pin) || part.Missing && v.Exact() {
			return fmt.Errorf("branch %d has the part %+v, and exact is %v", b, part, v.Exact())
		}
		unknown = unknown || part.Source == nil
		if part.Source != nil {
			for _, e := range r.sites[b].table(int(part.Source.Snapshot.Seq), r.selection.Prefix) {
				totals[e.Key] += e.Value
			}
		}
	}
	if _, bounded := v.Rest(); bounded == unknown {
		return fmt.Errorf("bounded is %v with the parts %v", bounded, v.Parts())
	}
	for _, k := range []int{k, 1 + r.rand.IntN(k)} {
		top := v.Top(k)
		if err := prooftest.Check(top, k, totals); err != nil || v.Exact() && !top.Exact() {
			return fmt.Errorf("top %d: %v", k, err)
		}
		if _, err := prooftest.CheckAnswered(top, k, r.pinnedCounts); err != nil {
			return fmt.Errorf("top %d: %v", k, err)
		}
	}
	for _, counter := range v.Question().Also.All() {
		for i, row := range v.Rows() {
			var total uint64
			for b, part := range v.Parts() {
				if part.Source != nil {
					total += r.sites[b].other(int(part.Source.Snapshot.Seq), r.selection.Prefix, counter).Value(reporttest.Secret.ID([]byte(row.Key)))
				}
			}
			if got := v.Also(counter, i); got.Lower > total || got.Bounded && (got.Upper < total || unknown) || v.Exact() && !got.Exact() {
				return fmt.Errorf("counter %d of %s is %d, not %+v", counter, row.Key, total, got)
			}
		}
	}
	for _, counter := range v.Question().Also.With(r.selection.Counter).All() {
		for i, row := range v.Rows() {
			var total uint64
			for b, part := range v.Parts() {
				switch id := reporttest.Secret.ID([]byte(row.Key)); {
				case part.Missing:
				case counter == r.selection.Counter:
					total += r.sites[b].table(int(part.Source.Snapshot.Seq), r.selection.Prefix).Value(id)
				default:
					total += r.sites[b].other(int(part.Source.Snapshot.Seq), r.selection.Prefix, counter).Value(id)
				}
			}
			if got, known := v.Answered(counter, i); known && got != total {
				return fmt.Errorf("counter %d of %s is %d at the branches that answered, not %d", counter, row.Key, total, got)
			}
		}
	}
	return nil
}

// A world draws counts that are rich in ties, zeros, empty branches and huge totals.
type world struct {
	rand          *rand.Rand
	keys, private int
	value         func(r *rand.Rand, rank int) uint64
}

func zipf(r *rand.Rand, rank int) uint64 { return r.Uint64N(2 + 100_000/uint64(rank+1)) }

var valueLaws = []func(r *rand.Rand, rank int) uint64{
	func(r *rand.Rand, _ int) uint64 { return r.Uint64N(3) },
	func(*rand.Rand, int) uint64 { return 7 },
	func(r *rand.Rand, _ int) uint64 { return 1000 + r.Uint64N(100) },
	zipf,
	func(r *rand.Rand, _ int) uint64 { return r.Uint64N(1 << r.IntN(50)) },
	func(r *rand.Rand, _ int) uint64 { return item.MaxValue - r.Uint64N(3) },
	// A few leaders over a plateau, and winners that lead nowhere.
	func(r *rand.Rand, rank int) uint64 { return 50 + r.Uint64N(2)*1000/uint64(1+rank*rank) },
	func(r *rand.Rand, _ int) uint64 { return 100 + r.Uint64N(200)/199*1000 },
}

// prefixes each narrow the one before.
var prefixes = []string{"", "/0/", "/0/1/", "/0/1/none"}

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
		owner, rank := "k", i
		if i >= w.keys {
			owner, rank = name, i-w.keys
		}
		if w.rand.Float64() < held {
			counts[fmt.Sprintf("/%d/%d/%s/%d", i%3, i%2, owner, i)] = w.value(w.rand, rank)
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

// tabulate returns n sites with the same keys, and value(i, b) for the i-th key at site b.
func tabulate(n, keys int, format string, value func(i, b int) uint64) (sites []*site) {
	for b := range n {
		counts := map[string]uint64{}
		for i := range keys {
			counts[fmt.Sprintf(format, i)] = value(i, b)
		}
		sites = append(sites, newSite(fmt.Sprint("b", b), counts))
		sites[b].reporter = report.NewReporter(reporttest.Secret, 4096)
	}
	return sites
}
