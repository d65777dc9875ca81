//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// TestTheCostOfALargeFleet tells what each kind of question takes of a real coordinator with two cores, and checks every exact answer.
//
//	go test -tags e2e ./test/e2e -v -run CostOfALargeFleet -fleet 2400 -fleet-cores 30,31 -profiles /tmp
func TestTheCostOfALargeFleet(t *testing.T) {
	r := startLargeFleet(t, 2)
	counts, random := newRegionalCounts(t, r.secret), rand.New(rand.NewPCG(*fleetSeed, 0))
	var unasked, asked []client.Question
	for _, prefix := range counts.Prefixes() {
		unasked = append(unasked, client.Question{By: workload.CounterNames[random.IntN(2)], Prefix: prefix, Explain: true})
	}
	random.Shuffle(len(unasked), func(i, j int) { unasked[i], unasked[j] = unasked[j], unasked[i] })
	firstTime := func(k int) client.Question {
		q := unasked[len(asked)%len(unasked)]
		q.K = k
		asked = append(asked, q)
		return q
	}
	least, usual := firstTime(1), client.Question{By: "bytes_saved", K: 100, Explain: true}
	large := client.Question{By: "requests", K: 1000, Explain: true}
	asked = append(asked, usual)
	// The links' tests and the first surveys end meanwhile.
	r.load(counts, "start", 8, 40, func(i int) client.Question { return asked[i%2] })
	r.load(counts, "idle", 0, 10, nil)
	r.load(counts, "least", 40, 10, func(int) client.Question { return least })
	r.load(counts, "familiar-100", 20, 10, func(int) client.Question { return usual })
	r.load(counts, "first-100", 10, 10, func(int) client.Question { return firstTime(100) })
	r.load(counts, "first-1000", 4, 10, func(i int) client.Question { return []client.Question{large, firstTime(1000)}[min(i, 1)] })
	r.load(counts, "familiar-1000", 5, 5, func(int) client.Question { return large })
	rush := func(int) client.Question {
		switch n := random.IntN(40); {
		case n == 0:
			return firstTime(200 + random.IntN(801))
		case n < 10:
			return firstTime([]int{10, 20, 50, 100}[random.IntN(4)])
		}
		return asked[random.IntN(len(asked))]
	}
	r.load(counts, "rush", 200, 15, rush)
	must(io.MultiWriter(r.inputs...).Write([]byte{0}))(t)
	r.load(counts, "away", 200, 15, rush)
}

// load asks n questions at an even pace, over so many seconds.
func (r largeRig) load(counts *regionalCounts, name string, n, seconds int, next func(i int) client.Question) {
	if name != "start" && !regexp.MustCompile(*fleetLoads).MatchString(name) {
		return
	}
	questions, answers, waits := make([]client.Question, n), make([]*client.Answer, n), make([]time.Duration, max(n, 1))
	began, before, calls := time.Now(), r.node.Usage(), r.count("treetop_calls_total")
	var all sync.WaitGroup
	all.Go(func() {
		if *profileDir != "" {
			r.profile(name, seconds)
		}
		time.Sleep(time.Duration(seconds)*time.Second - time.Since(began))
	})
	for i := range n {
		questions[i] = next(i)
		all.Go(func() {
			due := began.Add(time.Duration(seconds*i) * time.Second / time.Duration(n))
			time.Sleep(time.Until(due))
			ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
			defer cancel()
			answers[i], _ = r.api.Top(ctx, questions[i]) // one that fails is not counted as exact
			waits[i] = time.Since(due)
		})
	}
	all.Wait()
	took, after := time.Since(began), r.node.Usage()
	calls = r.count("treetop_calls_total") - calls
	if *profileDir != "" {
		must(0, os.WriteFile(filepath.Join(*profileDir, name+".heap"), r.get("/debug/pprof/heap"), 0o644))(r)
	}
	exact, rounds, missing := 0, 0, map[string]int{}
	for i, answer := range answers {
		if answer == nil {
			missing["no answer"]++
			continue
		}
		for _, m := range answer.Missing {
			missing[m.Why()]++
		}
		if answer.Status == client.Exact {
			exact, rounds = exact+1, rounds+answer.Rounds
			if err := counts.check(questions[i], answer); err != nil {
				r.Errorf("the top %d by %s under %q are wrong: %v", answer.K, answer.By, questions[i].Prefix, err)
			}
		}
	}
	slices.Sort(waits)
	cpu := after.CPU - before.CPU
	r.Logf("%-13s %3d of %3d exact in %3d rounds; p50 %.2f s, p99 %.2f s; %.2f cores for %.0f s; %4.0f ms a question; %6.0f calls; at most %d MB; missing: %v", name, exact, n, rounds,
		waits[n/2].Seconds(), waits[n*99/100].Seconds(), float64(cpu)/float64(took), took.Seconds(), cpu.Seconds()*1e3/float64(max(n, 1)), calls, after.PeakRSS>>20, missing)
}

// count returns one of the coordinator's metrics.
func (r largeRig) count(metric string) (n float64) {
	_, _ = fmt.Sscanf(string(regexp.MustCompile(`(?m)^`+metric+` .*`).Find(r.get("/metrics"))), metric+" %g", &n)
	return n
}
