package topk

import (
	"flag"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/wire"
)

// The model runs both halves of the protocol on the lab's traffic, and times the
// real messages by arithmetic: no loss, no queues and no processor time. It shows
// what each idea in the plan is worth, apart from the network.
//
//	go test ./internal/topk -run '^$' -bench Model/mixed -benchtime 1x -model.branches 2400
var (
	modelBranches = flag.Int("model.branches", 100, "branches in BenchmarkModel; 2,400 take 12 GB")
	modelCounters = flag.Int("model.counters", 100_000, "counters at each")
	modelRate     = flag.Float64("model.rate", 100, "updates a second at each")
	modelAge      = flag.Duration("model.age", 24*time.Hour, "how long they have counted")
	modelSeed     = flag.Uint64("model.seed", 1, "seed of the traffic and the links")
)

// Each message costs its bytes, a tenth more for headers and parity, and one small packet.
func wireBytes(m proto.Message) float64 { return 1.1*float64(proto.Size(m)) + 100 }

type modelRow struct {
	id item.ID
	workload.Update
}

type modelBranch struct {
	rows     []modelRow // in id order
	link     Link
	reporter *Reporter
	batches  uint64
}

type model struct {
	*workload.Workload
	branches []*modelBranch
}

func newModel(b *testing.B, shape string) *model {
	w, err := workload.New(workload.Spec{
		Shape: shape, Seed: *modelSeed, Branches: *modelBranches, Counters: *modelCounters, Age: *modelAge, Rate: *modelRate, Interval: time.Second,
	})
	if err != nil {
		b.Fatal(err)
	}
	sites, err := launch.Spec{Branches: *modelBranches, Seed: *modelSeed}.Sites()
	if err != nil {
		b.Fatal(err)
	}
	m := &model{Workload: w}
	for _, site := range sites {
		rate := float64(site.Shape.Kbps) * 125
		link := Link{RTT: site.Shape.RTT.Seconds(), Up: rate, Down: rate, UpCredit: 10 * rate, DownCredit: 10 * rate, Share: .5}
		m.branches = append(m.branches, &modelBranch{link: link, reporter: NewReporter(testSecret)})
	}
	m.each(func(i int) { m.apply(i, w.Branches[i].LoadBatches) })
	return m
}

func (m *model) each(f func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range m.branches {
		group.Go(func() error { f(i); return nil })
	}
	_ = group.Wait()
}

// apply gives branch i its next batches.
func (m *model) apply(i int, batches uint64) {
	br := m.branches[i]
	var updates []workload.Update
	for range batches {
		br.batches++
		updates = m.AppendBatch(updates, i, br.batches)
	}
	var key []byte
	fresh := make([]modelRow, len(updates))
	for n, u := range updates {
		key = m.AppendKey(key[:0], u.Item)
		fresh[n] = modelRow{testSecret.ID(key), u}
	}
	slices.SortFunc(fresh, func(a, b modelRow) int { return a.id.Compare(b.id) })
	old, merged := br.rows, make([]modelRow, 0, max(len(br.rows)+len(fresh)/8, len(fresh)))
	for _, row := range fresh {
		for ; len(old) > 0 && old[0].id.Compare(row.id) <= 0; old = old[1:] {
			merged = append(merged, old[0])
		}
		if last := len(merged) - 1; last >= 0 && merged[last].id == row.id {
			merged[last].Values[0] += row.Values[0]
			merged[last].Values[1] += row.Values[1]
		} else {
			merged = append(merged, row)
		}
	}
	br.rows = append(merged, old...)
}

type modelTable struct {
	*workload.Workload
	rows    []modelRow
	counter int
}

func (t modelTable) from(id item.ID) []modelRow {
	return t.rows[sort.Search(len(t.rows), func(i int) bool { return t.rows[i].id.Compare(id) >= 0 }):]
}

func (t modelTable) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for i := range t.rows {
			if value := t.rows[i].Values[t.counter]; value > threshold && !yield(t.rows[i].id, value) {
				return
			}
		}
	}
}

func (t modelTable) Under(fp item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	t.rows = t.from(item.ID{Hi: uint64(fp) << (64 - bits)})
	t.rows = t.rows[:sort.Search(len(t.rows), func(i int) bool { return t.rows[i].id.Fingerprint(bits) > fp })]
	return t.Above(0)
}

func (t modelTable) Value(id item.ID) uint64 {
	if rows := t.from(id); len(rows) > 0 && rows[0].id == id {
		return rows[0].Values[t.counter]
	}
	return 0
}

func (t modelTable) Key(id item.ID) (string, bool) {
	return string(t.AppendKey(nil, t.from(id)[0].Item)), true
}

func (t modelTable) Total() (sum float64) {
	for _, value := range t.Above(0) {
		sum += float64(value)
	}
	return sum
}

func (t modelTable) Histogram() *item.Histogram {
	var h item.Histogram
	for _, value := range t.Above(0) {
		h[item.LevelOf(value)]++
	}
	return &h
}

// A bill is what a question cost.
type bill struct {
	seconds, rounds, slowKB, meanKB, ownMillis float64
	result                                     Result
}

func (m *model) ask(b *testing.B, q *Question, counter int) (cost bill) {
	moved, story := make([]float64, len(m.branches)), ""
	next := func() *Round {
		defer func(start time.Time) { cost.ownMillis += time.Since(start).Seconds() * 1000 }(time.Now())
		return q.Next()
	}
	for round := next(); round != nil; {
		seconds := make([]float64, len(m.branches))
		var branches sync.WaitGroup
		for i, ask := range round.Asks {
			if ask == nil {
				continue
			}
			branches.Go(func() {
				br, down, up := m.branches[i], wireBytes(ask), 0.0
				err := br.reporter.Answer(modelTable{m.Workload, br.rows, counter}, ask, func(tell *wire.Tell) error {
					for paused := q.Paused(i); paused != nil; paused = q.Paused(i) {
						<-paused
					}
					up += wireBytes(tell)
					return q.Receive(i, &wire.Reply{Snapshot: &wire.Snapshot{Seq: br.batches}, Body: &wire.Reply_Tell{Tell: tell}})
				})
				if err != nil {
					b.Error(err)
					q.Lose(i)
				}
				seconds[i] = br.link.RTT + (down+up)/br.link.Up
				moved[i] += down + up
			})
		}
		branches.Wait()
		cost.seconds, cost.rounds = cost.seconds+slices.Max(seconds), cost.rounds+1
		story += fmt.Sprintf("%s α=%.2f %.2f s", round.Purpose, round.Alpha, slices.Max(seconds))
		round = next()
		story += fmt.Sprintf(" %+v; ", q.Standing())
	}
	for i, br := range m.branches {
		if cost.meanKB += moved[i] / 1000 / float64(len(moved)); br.link.Up <= 16_000 {
			cost.slowKB = max(cost.slowKB, moved[i]/1000)
		}
	}
	var err error
	if cost.result, err = q.Result(); err != nil {
		b.Fatal(err)
	} else if !cost.result.Exact {
		cost.seconds = math.Inf(1)
	}
	if testing.Verbose() {
		b.Log(story)
	}
	return cost
}

func (c bill) report(b *testing.B) {
	for unit, n := range map[string]float64{"ns/op": 0, "s": c.seconds, "rounds": c.rounds, "slow-KB": c.slowKB, "mean-KB": c.meanKB, "own-ms": c.ownMillis} {
		b.ReportMetric(n, unit)
	}
}

func (m *model) members(v *view) []Branch {
	members := make([]Branch, len(m.branches))
	for i, br := range m.branches {
		members[i] = Branch{Name: fmt.Sprint(i), Link: br.link}
		if v != nil {
			members[i].Last = v.reports[i]
		}
	}
	return members
}

func BenchmarkModel(b *testing.B) {
	for _, shape := range slices.DeleteFunc(workload.Shapes(), func(s string) bool { return s == "flat" }) {
		b.Run(shape, func(b *testing.B) {
			m := newModel(b, shape)
			for counter, name := range workload.CounterNames {
				b.Run(name, func(b *testing.B) { m.firstTime(b, counter) })
			}
			for counter, name := range workload.CounterNames {
				b.Run(name+"/familiar", func(b *testing.B) { m.familiar(b, counter) })
			}
		})
	}
}

// firstTime compares the plan with others that each lack one of its ideas. All must agree.
func (m *model) firstTime(b *testing.B, counter int) {
	adaptive := func(k int, members []Branch, alpha float64) *Question {
		return NewAdaptive(k, testSecret, members, Options{Budget: math.Inf(1), Alpha: alpha}).Question
	}
	alike := m.members(nil)
	for i := range alike {
		alike[i].Link = alike[0].Link
	}
	var first []Row
	for _, plan := range []struct {
		name     string
		question *Question
	}{
		{"plan", adaptive(100, m.members(nil), 0)},
		{"links-alike", adaptive(100, alike, 0)},
		{"alpha-0.25", adaptive(100, m.members(nil), .25)},
		{"alpha-0.5", adaptive(100, m.members(nil), .5)},
		{"alpha-0.8", adaptive(100, m.members(nil), .8)},
		{"tput", NewTPUT(100, testSecret, m.members(nil), .5)},
		{"k-1000", adaptive(1000, m.members(nil), 0)},
	} {
		b.Run(plan.name, func(b *testing.B) {
			cost := m.ask(b, plan.question, counter)
			if rows := cost.result.Top(100).Rows; first == nil {
				first = rows
			} else if cost.result.Exact && !slices.Equal(rows, first) {
				b.Error("the plans disagree")
			}
			cost.report(b)
		})
	}
}

// familiar asks every 30 s, tends the view as the engine would, and reports the means.
func (m *model) familiar(b *testing.B, counter int) {
	const times = 20
	v := &view{reports: make([]*Report, len(m.branches))}
	ask := func(thorough bool) (bill, bool) {
		q := NewAdaptive(100, testSecret, m.members(v), Options{View: uint32(1 + counter), Memory: v.memory, Budget: 20, Thorough: thorough})
		cost, lesson := m.ask(b, q.Question, counter), q.Lesson()
		v.learn(lesson)
		return cost, lesson.Unsettled
	}
	var sum bill
	var upkeepKB, worst float64
	for i := range times + 1 {
		cost, unsettled := ask(false)
		for try := 0; try < 4 && (unsettled || try == 0 && i%10 == 0); try++ {
			var upkeep bill
			upkeep, unsettled = ask(true)
			upkeepKB += upkeep.slowKB
		}
		if i > 0 {
			worst = max(worst, cost.seconds)
			sum = bill{seconds: sum.seconds + cost.seconds/times, rounds: sum.rounds + cost.rounds/times, slowKB: sum.slowKB + cost.slowKB/times,
				meanKB: sum.meanKB + cost.meanKB/times, ownMillis: sum.ownMillis + cost.ownMillis/times}
		}
		m.each(func(i int) { m.apply(i, 30) })
	}
	sum.report(b)
	ceilings := 0
	for _, r := range v.reports {
		ceilings += len(r.ceilings)
	}
	b.ReportMetric(worst, "worst-s")
	b.ReportMetric(upkeepKB, "upkeep-KB")
	b.ReportMetric(float64(len(v.memory.roll.ids)), "names")
	b.ReportMetric(float64(ceilings)/1e6, "M-ceilings")
}
