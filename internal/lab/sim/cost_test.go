package sim

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// BenchmarkJobs measures the coordinator's part in one job: planning, encoding the
// asks, decoding and checking the replies, and the proof. Each job runs once against
// the lab's traffic, and is then repeated on the replies that it got. Beside the
// time it gives the processor time for each branch, and the time from the last reply to the result.
//
//	go test ./internal/lab/sim -run - -bench Jobs/mixed/2400 -cpuprofile cpu.out
//	go tool pprof -tagfocus job=familiar/100 cpu.out
func BenchmarkJobs(b *testing.B) {
	// Nearly all of the heap is the branches' counts, and garbage is to be reused as it is in a coordinator.
	defer debug.SetGCPercent(debug.SetGCPercent(15))
	for _, shape := range []string{"mixed", "buried"} {
		for _, size := range [][2]int{{2400, 30_000}, {16_000, 5000}} {
			b.Run(fmt.Sprintf("%s/%d", shape, size[0]), func(b *testing.B) { newRecorder(b, shape, size[0], size[1]).measureJobs(b) })
		}
	}
}

// A recorder is a fleet without links or a scheduler, whose replies are kept.
type recorder struct {
	plan.Fleet
	counts    []*counts
	reporters []*report.Reporter
	// branches has each one's newest report as its Last.
	branches []plan.Branch
	// elapsed is how many live batches each branch has had.
	elapsed uint64
}

// A recording has the pages of each branch's reply in each round.
type recording [][][][]byte

func newRecorder(b *testing.B, shape string, branches, keys int) *recorder {
	w, badTraffic := workload.New(workload.Spec{Shape: shape, Seed: 1, Branches: branches, Counters: keys, Rate: 100, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: branches, Seed: 1, Links: launch.ReferenceLinks}.Sites()
	dirs, badDirs := newDirectories(nil)
	if err := cmp.Or(badTraffic, badSites, badDirs); err != nil {
		b.Fatal(err)
	}
	r := &recorder{Fleet: plan.Fleet{Port: 50e6, Replies: 200e6}, counts: make([]*counts, branches)}
	for i, site := range sites {
		rate := float64(site.NominalKbps) * 1000 / 8
		r.reporters = append(r.reporters, report.NewReporter(r.Secret, report.PageBytes))
		r.branches = append(r.branches, plan.Branch{Number: i, Region: site.Region, Epoch: 1, Link: plan.Link{RTT: site.Shape.RTT.Seconds(), Up: rate, Down: rate, UpCredit: 5 * rate, DownCredit: 5 * rate, Share: 0.4}})
	}
	library := newLibrary(w, r.Secret, dirs)
	r.eachBranch(func(i int) { r.counts[i] = library.newCounts(i, 0) })
	return r
}

func (r *recorder) eachBranch(do func(i int)) {
	var wg sync.WaitGroup
	for first, workers := 0, runtime.GOMAXPROCS(0); first < workers; first++ {
		wg.Go(func() {
			for i := first; i < len(r.branches); i += workers {
				do(i)
			}
		})
	}
	wg.Wait()
}

// answer returns the branches' replies to a round, by the counter of bytes.
func (r *recorder) answer(b *testing.B, round *plan.Round) [][][]byte {
	pages := make([][][]byte, len(r.branches))
	r.eachBranch(func(i int) {
		if round.Reads[i] == nil {
			return
		}
		c := r.counts[i]
		c.seek(c.workload.Branches[i].LoadBatches + r.elapsed)
		err := r.reporters[i].Answer(c.table(time.Time{}, item.Selection{}, 1), round.Reads[i].Ask, func(tell *wire.Tell) error {
			page, err := proto.Marshal(tell)
			pages[i] = append(pages[i], page)
			return err
		})
		if err != nil {
			b.Error(err)
		}
	})
	return pages
}

// run does the coordinator's part in a job, and asks the branches for the rounds that are not yet on record.
// It returns how long the last call of Next took.
func (r *recorder) run(b *testing.B, job plan.Job, replies *recording, heard func(i int, reply *report.Reply)) time.Duration {
	for n := 0; ; n++ {
		began := time.Now()
		round := job.Next()
		if round == nil {
			return time.Since(began)
		} else if n == len(*replies) {
			*replies = append(*replies, r.answer(b, round))
		}
		for _, read := range round.Reads {
			if read != nil {
				_, _ = proto.Marshal(read.Ask)
			}
		}
		// The branches take turns, since no list may run far ahead of the others.
		for next, more := make([]int, len(r.branches)), true; more; {
			more = false
			for i, pages := range (*replies)[n] {
				more = more || next[i] < len(pages)
				if next[i] == len(pages) || job.Paused(i) {
					continue
				}
				tell := &wire.Tell{}
				undecoded := wire.Decode(pages[next[i]], tell)
				next[i]++
				reply, unread := round.Reads[i].Read(r.Secret, report.Page{
					Read: &wire.Read{Ask: round.Reads[i].Ask}, Snapshot: report.Snapshot{Epoch: 1}, Number: next[i] - 1, Tell: tell,
				})
				if err := cmp.Or(undecoded, unread); err != nil {
					b.Fatal(err)
				} else if err := job.Accept(i, reply); err != nil {
					b.Fatal(err)
				}
				heard(i, reply)
			}
		}
	}
}

// record runs a job half a minute after the last, keeps its reports, and returns it. With a name, it also measures it.
func record[J plan.Job](b *testing.B, r *recorder, name string, newJob func([]plan.Branch) J) J {
	var replies recording
	before := append([]plan.Branch(nil), r.branches...)
	job := newJob(before)
	r.elapsed += 30
	r.run(b, job, &replies, func(i int, reply *report.Reply) {
		if reply.Reported {
			r.branches[i].Last = reply.Report
		}
	})
	if name == "" {
		return job
	}
	b.Run(name, func(b *testing.B) {
		pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("job", name)))
		b.ReportAllocs()
		runtime.GC()
		last, began := time.Duration(0), processorTime()
		for b.Loop() {
			last += r.run(b, newJob(before), &replies, func(int, *report.Reply) {})
		}
		b.ReportMetric((processorTime()-began).Seconds()*1e6/float64(b.N*len(before)), "cpu-µs/branch")
		b.ReportMetric(last.Seconds()*1e3/float64(b.N), "result-ms")
		b.ReportMetric(float64(len(replies)), "rounds")
		var names, ceilings float64
		for _, branch := range r.branches {
			if branch.Last != nil {
				names, ceilings = names+float64(branch.Last.Values.Len()), ceilings+float64(branch.Last.Ceilings.Len())
			}
		}
		b.ReportMetric(names/float64(len(before)), "names")
		b.ReportMetric(ceilings/float64(len(before)), "ceilings/branch")
	})
	return job
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *recorder) measureJobs(b *testing.B) {
	catalogue := record(b, r, "survey", func(branches []plan.Branch) *plan.Survey {
		return plan.NewSurvey(r.Fleet, branches, 0, []*plan.Catalogue{nil}, nil)
	}).Catalogue()
	record(b, r, "resurvey", func(branches []plan.Branch) *plan.Survey {
		return plan.NewSurvey(r.Fleet, branches, 0, []*plan.Catalogue{catalogue}, nil)
	})
	for _, name := range []string{"", "watch"} {
		record(b, r, name, func(branches []plan.Branch) *plan.Watch {
			return new(plan.Watcher).NewWatch(r.Fleet, branches, 1, item.MaxValue)
		})
	}
	for _, k := range []int{100, 1000} {
		var options plan.Options
		ask := func(name string) {
			from := options
			result := record(b, r, name, func(branches []plan.Branch) *plan.Query { return plan.NewQuery(r.Fleet, k, branches, from) }).Result()
			options.Guess = result.Guess
			if !result.Exact() {
				b.Fatal("an answer is not exact")
			}
		}
		// A question on a window has no catalogue.
		for i, name := range []string{"window", "first-time"} {
			for i := range r.branches {
				r.branches[i].Last = nil
			}
			options = plan.Options{View: uint32(k + i), Budget: 20, Catalogue: []*plan.Catalogue{nil, catalogue}[i]}
			ask(fmt.Sprint(name, "/", k))
		}
		for range 2 {
			options.Guess = record(b, r, "", func(branches []plan.Branch) *plan.Refresh {
				return plan.NewRefresh(r.Fleet, branches, false, options)
			}).Guess()
			ask("")
		}
		ask(fmt.Sprint("familiar/", k))
	}
}
