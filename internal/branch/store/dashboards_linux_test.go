package store

// A full-size branch, as a real process, in real time:
//
//	go test ./internal/branch/store -run '^$' -bench 'Dashboards|Operators|ClosedShop' -benchtime 1x -timeout 0 -for 2h

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/transport/pki"
)

var (
	benchFor    = flag.Duration("for", 15*time.Minute, "how long the benchmarks in real time measure")
	benchBinary = flag.String("binary", "", "the treetop program that they run (default: built from this tree)")
)

const (
	dashboards, panels = 4, 16
	pollEvery          = 30 * time.Second
	// checkedRanks is how many of the most popular keys have their totals checked.
	checkedRanks = 200
)

// panel returns one question. Each dashboard ranks by every counter in each of four
// windows, under a prefix of its own, and half of its panels have all counters beside each row.
func panel(dashboard, i int) client.Question {
	q := client.Question{
		By: item.TrafficCounters()[i/4], K: 100, Wait: 20 * time.Second,
		Last:   []time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 2 * time.Hour}[i%4],
		Prefix: []string{"", "/assets/site-1", "/assets/site-2/v3", "/assets/site-4/va"}[dashboard],
	}
	if (i+i/4)%2 == 0 {
		q.Also = item.TrafficCounters()
	}
	return q
}

// polls returns the dashboards' questions. The dashboards take turns.
func polls() (schedule []operators.Ask) {
	for n := range int(*benchFor * dashboards / pollEvery) {
		for i := range panels {
			schedule = append(schedule, operators.Ask{At: time.Duration(n+1) * pollEvery / dashboards, Question: panel((n+1)%dashboards, i)})
		}
	}
	return schedule
}

// operatorsMix returns the questions of the reference mix without its dashboards. Of
// every ten views, three have a window, two have all counters, one has a depth and one a filter.
func operatorsMix() []operators.Ask {
	prefixes := []string{"/assets/"}
	for _, digits := range []string{"", "/v3", "/v7", "/va", "/v3c", "/v71", "/va0", "/v3c2", "/v71e", "/va0b", "/v3c2f1", "/v71e04", "/va0b9d"} {
		for site := range 5 {
			prefixes = append(prefixes, fmt.Sprintf("/assets/site-%d%s", site, digits))
		}
	}
	mix := operators.Reference
	mix.Dashboards, mix.Duration = 0, *benchFor
	schedule, views := operators.NewTeam(1, prefixes, []string{"any"}).Schedule(mix), map[string]int{}
	for i := range schedule {
		q := &schedule[i].Question
		q.Where = nil
		name := operators.ViewName(*q)
		if _, seen := views[name]; !seen {
			views[name] = len(views)
		}
		switch n := views[name]; n % 10 {
		case 2, 5, 8:
			q.Last = []time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 2 * time.Hour}[n%4]
		case 3, 6:
			q.Also = item.TrafficCounters()
		case 4:
			q.Depth = 1 + n/10%3
		case 7:
			q.Contains = []string{fmt.Sprintf("%02x", n/10)}
		}
		q.Wait = 20 * time.Second
	}
	return schedule
}

// writePast fills an empty folder with a day of traffic, and then with three hours of it step by step.
func writePast(b *testing.B, branch *launch.Branch, t traffic) {
	c, now := newClock(), time.Now().Unix()
	c.Store(now - 3*hour)
	secret := must(pki.Load(branch.Identity)).Secret()
	s := subject{must(openAgreed(Options{Dir: branch.Dir, Branch: branch.Name, Secret: secret, Now: c.now, Uptime: c.uptime}))}
	defer s.Close()
	t.pass(b, s.apply, 24, 1)
	for c.Add(step) <= now {
		s.HearTime(c.now(), nil)
		t.pass(b, s.apply, 1.0/12, 0)
		settle(s.Store)
	}
}

// A feed sends batches to a branch, and remembers how often each named the most popular keys.
type feed struct {
	traffic
	url   string
	ranks map[string]int

	mu sync.Mutex
	// firstSeq batches came before the feed's first.
	firstSeq uint64
	requests [][checkedRanks]uint16
}

func (f *feed) send(updates int) error {
	var requests [checkedRanks]uint16
	body := tsv(func(add adder) {
		for range updates {
			rank := f.draw()
			key, values := f.update(nil, rank, 1)
			add(key, values[:])
			if rank < checkedRanks {
				requests[rank]++
			}
		}
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.requests = append(f.requests, requests)
	if status := postWhole(f.url+"/v1/updates", body); status != 200 {
		return fmt.Errorf("a batch got status %d", status)
	}
	return nil
}

// check compares an answer's popular keys with what was sent, if its window has only the feed's batches. It returns how many it compared.
func (f *feed) check(q client.Question, answer *client.Answer, branch string) (checked int, _ error) {
	snapshot := answer.Snapshots[branch]
	if snapshot.SinceSeq == nil || *snapshot.SinceSeq < f.firstSeq {
		return 0, nil
	}
	f.mu.Lock()
	batches := f.requests[*snapshot.SinceSeq-f.firstSeq : snapshot.Seq-f.firstSeq]
	f.mu.Unlock()
	for _, it := range answer.Items {
		rank, popular := f.ranks[it.Key]
		if !popular {
			continue
		}
		var requests uint64
		for i := range batches {
			requests += uint64(batches[i][rank])
		}
		_, each := f.update(nil, rank, 1)
		for counter, name := range item.TrafficCounters() {
			got, given := it.Also[name]
			if name == q.By {
				got.Lower, given = it.Lower, true
			}
			if given && uint64(got.Lower) != requests*each[counter] {
				return 0, fmt.Errorf("%+v: %s has %d %s, want %d", q, it.Key, got.Lower, name, requests*each[counter])
			}
		}
		checked++
	}
	return checked, nil
}

// BenchmarkDashboards has these targets: 400 MB, 10% of a core, and 8 GB written a day.
func BenchmarkDashboards(b *testing.B) { inRealTime(b, polls(), updatesPerSecond, time.Second) }

// BenchmarkOperators has these: 400 MB, and 5% of a core.
func BenchmarkOperators(b *testing.B) { inRealTime(b, operatorsMix(), updatesPerSecond, time.Second) }

// BenchmarkClosedShop should write next to nothing. The dashboards stay open, and something fetches one object a minute.
func BenchmarkClosedShop(b *testing.B) { inRealTime(b, polls(), 1, time.Minute) }

// inRealTime asks a branch the questions of a schedule, while it takes a batch of so many updates every so often.
func inRealTime(b *testing.B, schedule []operators.Ask, updates int, every time.Duration) {
	fleet := launchtest.Start(b, launch.Spec{Branches: 1, Links: launch.NoLinks, Binary: *benchBinary, Env: []string{"GOMAXPROCS=2"}})
	branch, coordinator := gauged{fleet.Branches[0]}, must(fleet.Client())
	f := &feed{traffic: traffic{*benchKeys}, url: branch.URL, ranks: map[string]int{}}
	for rank := range checkedRanks {
		key, _ := f.update(nil, rank, 1)
		f.ranks[string(key)] = rank
	}
	branch.Kill()
	must(0, os.RemoveAll(branch.Dir))
	writePast(b, branch.Branch, f.traffic)
	must(0, errors.Join(branch.Start(), branch.WaitReady(b.Context())))
	for f.firstSeq == 0 {
		time.Sleep(100 * time.Millisecond)
		f.firstSeq = must(coordinator.Top(b.Context(), client.Question{})).Snapshots[branch.Name].Seq
	}

	var mu sync.Mutex
	var waits []time.Duration
	var inexact, checked atomic.Int64
	ask := func(q client.Question) {
		began := time.Now()
		answer, err := coordinator.Top(b.Context(), q)
		mu.Lock()
		waits = append(waits, time.Since(began))
		mu.Unlock()
		if err != nil || answer.Status != client.Exact {
			inexact.Add(1)
			if answer != nil {
				err = fmt.Errorf("%d rounds, without %+v", answer.Rounds, answer.Missing)
			}
			report("an answer that is not exact", "%+v: %v", q, err)
			return
		}
		n, err := f.check(q, answer, branch.Name)
		if err != nil {
			b.Error(err)
		}
		checked.Add(int64(n))
	}

	process := must(procfs.NewProc(branch.PID()))
	began, cpu, io := time.Now(), branch.Usage().CPU, must(process.IO())
	written := io.WChar
	summarize := func() {
		elapsed, now, status := time.Since(began), must(process.IO()), must(process.NewStatus())
		perDay := func(bytes uint64) float64 { return float64(bytes) / 1e9 * float64(24*time.Hour) / float64(elapsed) }
		mu.Lock()
		defer mu.Unlock()
		report(fmt.Sprint("after ", elapsed.Round(time.Second)), "%.0f MB at most, %.0f now; %.1f%% of a core; %.2f GB a day, or %.2f in whole pages; %.1f GB on disk",
			float64(status.VmHWM)/1e6, float64(status.VmRSS)/1e6, 100*float64(branch.Usage().CPU-cpu)/float64(elapsed),
			perDay(now.WChar-io.WChar), perDay(now.WriteBytes-io.WriteBytes), folderMB(branch.Dir, "")/1e3)
		report("  since the last line", "%.2f MB written; waits: %s; so far %d not exact, and %d rows checked",
			float64(now.WChar-written)/1e6, spread(slices.Clone(waits)), inexact.Load(), checked.Load())
		waits, written = nil, now.WChar
	}

	var work sync.WaitGroup
	defer work.Wait()
	batches, lines := time.Tick(every), time.Tick(5*time.Minute)
	for end := time.After(*benchFor - time.Second); !b.Failed(); {
		var due <-chan time.Time
		if len(schedule) > 0 {
			due = time.After(schedule[0].At - time.Since(began))
		}
		select {
		case <-batches:
			work.Go(func() {
				if err := f.send(updates); err != nil {
					b.Error(err)
				}
			})
		case <-due:
			q := schedule[0].Question
			schedule = schedule[1:]
			work.Go(func() { ask(q) })
		case <-lines:
			summarize()
		case <-end:
			summarize()
			return
		}
	}
}
