package sim

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// BenchmarkPolls measures what a familiar question costs the coordinator for each branch, with reports of
// full size: planning, reading the replies, summing and judging, and making the next guess. The 2,400 branches have
// links and reports of their own, but share the counts of 30. Each view is polled a few times, and then again on the same replies.
//
//	go test ./internal/lab/sim -run - -bench Polls/panel/100$ -cpuprofile cpu.out
//	go tool pprof -tagfocus view=panel/100 cpu.out
func BenchmarkPolls(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(15))
	w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 2, Branches: 30, Counters: 5_000_000, Age: 24 * time.Hour, Rate: 3000, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: 2400, Seed: 2, Links: launch.ReferenceLinks}.Sites()
	dirs, badDirs := newDirectories(nil)
	if err := cmp.Or(badTraffic, badSites, badDirs); err != nil {
		b.Fatal(err)
	}
	library := newLibrary(w, item.Secret{}, dirs)
	for _, v := range []polledView{
		{name: "all/10", k: 10, counter: 1},
		{name: "all/100", k: 100, counter: 1},
		{name: "all/100-away", k: 100, counter: 1, away: 24},
		{name: "all/1000", k: 1000, counter: 1},
		{name: "panel/10", k: 10, also: 1 << 2, window: 300},
		{name: "panel/100", k: 100, also: 1 << 2, window: 300},
		{name: "panel/100-away", k: 100, also: 1 << 2, window: 300, away: 24},
	} {
		b.Run(v.name, func(b *testing.B) {
			v.open(library, len(w.Branches), sites)
			v.measure(b)
		})
	}
}

// A polledView is one question, with a fleet that has no links or scheduler.
type polledView struct {
	name             string
	k, counter, away int
	also             item.CounterSet
	// window is how many live batches it has at first, or 0 for all time.
	window uint64

	counts    []*counts
	reporters []*report.Reporter
	branches  []plan.Branch
	options   plan.Options
	elapsed   uint64
}

// A poll is what a query started from, and the one page that each branch sent in each round.
type poll struct {
	branches []plan.Branch
	options  plan.Options
	pages    [][][]byte
}

// pollCost has the processor time of each part of a poll.
type pollCost struct{ plan, read, judge, guess time.Duration }

func timed(sum *time.Duration, do func()) {
	began := processorTime()
	do()
	*sum += processorTime() - began
}

func (v *polledView) open(l *library, real int, sites []launch.Site) {
	for i, site := range sites {
		rate := float64(site.NominalKbps) * 1000 / 8
		link := plan.Link{RTT: site.Shape.RTT.Seconds(), Up: rate, Down: rate, UpCredit: 5 * rate, DownCredit: 5 * rate, Share: 0.4}
		v.reporters = append(v.reporters, report.NewReporter(item.Secret{}, report.PageBytes))
		v.branches = append(v.branches, plan.Branch{Number: i, Epoch: 1, Link: link})
	}
	for i := range real {
		c := l.newCounts(i, 0)
		if v.window > 0 {
			c = l.newCounts(i, c.workload.Branches[i].LoadBatches)
		}
		v.counts = append(v.counts, c)
	}
	v.elapsed = v.window
	v.options = plan.Options{Selection: item.Selection{Counter: v.counter}, Also: v.also, View: 1, Budget: 60, GuessLater: true}
}

// answer has the branches reply to a round.
func (v *polledView) answer(b *testing.B, round *plan.Round) [][]byte {
	pages := make([][]byte, len(v.branches))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first, c := range v.counts {
		group.Go(func() (err error) {
			c.seek(c.workload.Branches[first].LoadBatches + v.elapsed)
			tables := c.tablesOf(time.Time{}, item.Selection{}, v.also.With(v.counter))
			var also []report.Table
			for _, counter := range v.also.All() {
				also = append(also, tables[counter])
			}
			for i := first; i < len(pages) && err == nil; i += len(v.counts) {
				if read := round.Reads[i]; read != nil {
					err = v.reporters[i].Borrowing(&read.Request).Answer(tables[v.counter], read.Ask, func(tell *wire.Tell) (err error) {
						pages[i], err = proto.Marshal(tell)
						return err
					}, also[:item.CounterSet(read.Ask.Also).Len()]...)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	return pages
}

// run does the coordinator's part in a job. For a round that is not yet on record, it asks the branches and keeps their reports.
func (v *polledView) run(b *testing.B, job plan.Job, p *poll, cost *pollCost) {
	var round *plan.Round
	timed(&cost.plan, func() { round = job.Next() })
	for n := 0; round != nil; n++ {
		isNew := n == len(p.pages)
		if isNew {
			p.pages = append(p.pages, v.answer(b, round))
		}
		tells, sent := make([]wire.Tell, 100), &wire.Read{Selection: &wire.Selection{Counter: uint32(v.counter)}}
		accept := func(i int, tell *wire.Tell) {
			sent.Ask = round.Reads[i].Ask
			reply, err := round.Reads[i].Read(item.Secret{}, report.Page{Read: sent, Snapshot: report.Snapshot{Epoch: 1}, Tell: tell})
			if err != nil {
				b.Fatal(err)
			} else if err := job.Accept(i, reply); err != nil {
				b.Fatal(err)
			} else if isNew && reply.Reported {
				v.branches[i].Last = reply.Report
			}
		}
		for first := 0; first < len(v.branches); first += len(tells) {
			for i := range tells {
				if err := proto.Unmarshal(p.pages[n][first+i], &tells[i]); err != nil {
					b.Fatal(err)
				}
			}
			timed(&cost.read, func() {
				for i := range tells {
					if round.Reads[first+i] != nil {
						accept(first+i, &tells[i])
					}
				}
			})
		}
		timed(&cost.judge, func() { round = job.Next() })
	}
}

func (v *polledView) ask(b *testing.B, p *poll, cost *pollCost) *plan.Guess {
	var query *plan.Query
	timed(&cost.plan, func() { query = plan.NewQuery(polledFleet, v.k, p.branches, p.options) })
	v.run(b, query, p, cost)
	result := query.Result()
	if !result.AnsweredIsProven() {
		b.Fatal("an answer is not proven")
	} else if result.NextGuess != nil {
		timed(&cost.guess, func() { result.Guess = result.NextGuess() })
	}
	return result.Guess
}

var polledFleet = plan.Fleet{Port: 50e6, Replies: 200e6}

func (v *polledView) measure(b *testing.B) {
	const warming, measured = 3, 6
	var polls []*poll
	for n := range warming + measured {
		for i := 0; n == warming && i < v.away; i++ {
			v.branches[i].Absent = true
		}
		p := &poll{branches: slices.Clone(v.branches), options: v.options}
		if n >= warming {
			polls = append(polls, p)
		}
		v.options.Guess = v.ask(b, p, new(pollCost))
		if v.options.Guess.Unsettled {
			refresh := plan.NewRefresh(polledFleet, v.branches, false, v.options)
			v.run(b, refresh, new(poll), new(pollCost))
			v.options.Guess = refresh.Guess()
		}
		v.elapsed += 10
	}
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("view", v.name)))
	b.ReportAllocs()
	runtime.GC()
	var cost pollCost
	var bytes, rounds int
	for n := 0; b.Loop(); n++ {
		p := polls[n%measured]
		v.ask(b, p, &cost)
		rounds += len(p.pages)
		for _, page := range p.pages[0] {
			bytes += len(page)
		}
	}
	each := func(sum float64, unit string) { b.ReportMetric(sum/float64(b.N*len(v.branches)), unit) }
	each(cost.plan.Seconds()*1e6, "plan-µs")
	each(cost.read.Seconds()*1e6, "read-µs")
	each(cost.judge.Seconds()*1e6, "judge-µs")
	each(cost.guess.Seconds()*1e6, "guess-µs")
	each(float64(bytes), "reply-B")
	ceilings := 0
	for _, branch := range v.branches {
		ceilings += b.N * branch.Last.Ceilings.Len()
	}
	each(float64(ceilings), "ceilings")
	b.ReportMetric(float64(v.branches[v.away].Last.Values.Len()), "names")
	b.ReportMetric(float64(rounds)/float64(b.N), "rounds")
}
