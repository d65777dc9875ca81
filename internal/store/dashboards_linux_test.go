package store

// A full-size branch, as a real process, under dashboards that stay open:
//
//	go test ./internal/store -run '^$' -bench Dashboards -benchtime 1x -timeout 0 -for 2h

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
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/pki"
)

var (
	benchFor     = flag.Duration("for", 15*time.Minute, "how long BenchmarkDashboards measures")
	benchBatches = flag.Int("batches", 1, "how many batches it sends a second; a shipper sends one")
	benchBinary  = flag.String("binary", "", "the treetop program that it runs (default: built from this tree)")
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
		By: item.DefaultCounters()[i/4], K: 100, Wait: 20 * time.Second,
		Last:   []time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 2 * time.Hour}[i%4],
		Prefix: []string{"", "/assets/site-1", "/assets/site-2/v3", "/assets/site-4/va"}[dashboard],
	}
	if (i+i/4)%2 == 0 {
		q.Also = item.DefaultCounters()
	}
	return q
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
	if *snapshot.SinceSeq < f.firstSeq {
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
		for counter, name := range item.DefaultCounters() {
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

func BenchmarkDashboards(b *testing.B) {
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
			if inexact.Add(1) == 1 {
				report("the first answer that is not exact", "%v, %+v", err, answer)
			}
			return
		}
		n, err := f.check(q, answer, branch.Name)
		if err != nil {
			b.Error(err)
		}
		checked.Add(int64(n))
	}
	var polls atomic.Int64
	poll := func() {
		dashboard := int(polls.Add(1) % dashboards)
		var asking sync.WaitGroup
		for i := range panels {
			asking.Go(func() { ask(panel(dashboard, i)) })
		}
		asking.Wait()
	}

	process := must(procfs.NewProc(branch.PID()))
	began, cpu, io := time.Now(), branch.Usage().CPU, must(process.IO())
	summarize := func() {
		elapsed, now, status := time.Since(began), must(process.IO()), must(process.NewStatus())
		perDay := func(bytes uint64) float64 { return float64(bytes) / 1e9 * float64(24*time.Hour) / float64(elapsed) }
		mu.Lock()
		defer mu.Unlock()
		report(fmt.Sprint("after ", elapsed.Round(time.Second)), "%.0f MB at most (≤ 400), %.0f now; %.1f%% of a core (≤ 10); %.1f GB a day (≤ 8), or %.1f in whole pages; %.1f GB on disk",
			float64(status.VmHWM)/1e6, float64(status.VmRSS)/1e6, 100*float64(branch.Usage().CPU-cpu)/float64(elapsed),
			perDay(now.WChar-io.WChar), perDay(now.WriteBytes-io.WriteBytes), folderMB(branch.Dir, "")/1e3)
		report("  the panels since the last line", "%s; so far %d not exact, and %d rows checked", spread(slices.Clone(waits)), inexact.Load(), checked.Load())
		waits = nil
	}

	var work sync.WaitGroup
	defer work.Wait()
	batches, polling, lines := time.Tick(time.Second/time.Duration(*benchBatches)), time.Tick(pollEvery/dashboards), time.Tick(5*time.Minute)
	for end := time.After(*benchFor - time.Second); !b.Failed(); {
		select {
		case <-batches:
			work.Go(func() {
				if err := f.send(updatesPerSecond / *benchBatches); err != nil {
					b.Error(err)
				}
			})
		case <-polling:
			work.Go(poll)
		case <-lines:
			summarize()
		case <-end:
			summarize()
			return
		}
	}
}
