package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// A gauged branch is a real process, whose peak of resident memory the kernel keeps.
type gauged struct{ *launch.Branch }

// measure reports the peak since the last call.
func (g gauged) measure(what string, do func()) {
	took := timed(do)
	status := must(must(procfs.NewProc(g.PID())).NewStatus())
	report(what, "%.0f MB at most, then %.0f; %.1f s", float64(status.VmHWM)/1e6, float64(status.VmRSS)/1e6, took.Seconds())
	must(0, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", g.PID()), []byte("5"), 0))
}

// apply sends a batch until the branch has room for it.
func (g gauged) apply(fill func(adder)) error { return g.post(tsv(fill)) }

func (g gauged) post(body string) error {
	status := postWhole(g.URL+"/v1/updates", body)
	for ; status == http.StatusTooManyRequests; status = postWhole(g.URL+"/v1/updates", body) {
		time.Sleep(50 * time.Millisecond)
	}
	if status != http.StatusOK {
		return fmt.Errorf("status %d", status)
	}
	return nil
}

func (g gauged) restart(b *testing.B) {
	g.Kill()
	must(0, errors.Join(g.Start(), g.WaitReady(b.Context())))
}

// fullBody is how many of a traffic's updates nearly fill the largest body.
const fullBody = 320_000

// BenchmarkMemory measures the peak memory of a full-size branch's process, whose target is 400 MB.
func BenchmarkMemory(b *testing.B) {
	t := traffic{*benchKeys}
	start := func(b *testing.B, args ...string) (gauged, *launch.Fleet) {
		fleet := launchtest.Start(b, launch.Spec{
			Branches: 1, Coordinators: 2, Links: launch.NoLinks, Binary: *benchBinary, BranchArgs: args, CoordinatorArgs: args,
			Env: []string{"GOMAXPROCS=2"}, // as a branch chooses for itself, where the launcher would give it every core
		})
		return gauged{fleet.Branches[0]}, fleet
	}

	service := func(b *testing.B, shortHour, retention time.Duration) {
		g, fleet := start(b, "--hour", shortHour.String(), "--retention", retention.String())
		coordinators := []*client.Client{must(fleet.Client(fleet.CoordinatorURLs[0])), must(fleet.Client(fleet.CoordinatorURLs[1]))}
		var missing atomic.Int64
		ask := func(coordinator int, q client.Question) {
			// The second coordinator wants every counter beside each row, and ranks by misses in place of requests.
			q.Wait = time.Minute
			if coordinator%2 == 1 {
				q.By, q.Also = strings.Replace(q.By, "requests", "misses", 1), item.TrafficCounters()
			}
			answer, err := coordinators[coordinator%2].Top(b.Context(), q)
			if err != nil {
				b.Error(err)
			} else if len(answer.Missing) > 0 && missing.Add(1) == 1 {
				report("  the branch was missing", "%+v: %s", q, answer.Missing[0].Detail)
			}
		}
		g.measure("a bulk load, 10,000 keys a batch", func() { t.pass(b, g.apply, 24, 1) })
		stopUpdates := repeating(100*time.Millisecond, func() { must(0, g.apply(t.requests(updatesPerSecond/10))) })
		g.measure("3,000 updates a second", func() { time.Sleep(max(4*time.Second, retention)) })
		views := func() {
			inParallel(b, 1600, func(n int) error {
				i := n % 400
				ask(n/400, client.Question{By: item.TrafficCounters()[i%2], K: 100 + 900*(i%10/9), Prefix: fmt.Sprintf("/assets/site-%d/v%x", i/2%5, i/10)})
				return nil
			})
		}
		g.measure("and 400 views, twice at each of 2 coordinators", views)
		var now time.Time
		windows := func(n int) {
			inParallel(b, n, func(i int) error {
				q := client.Question{By: item.TrafficCounters()[i%2], Since: now.Add(-time.Duration(1+i/2%4) * shortHour)}
				if i%3 == 0 {
					q.Until = now
				}
				ask(i/8, q)
				return nil
			})
		}
		g.measure("and 16 windows, four at a time", func() { now = time.Now().Truncate(shortHour); windows(48) })
		g.measure("and the views again", views)
		g.measure("a producer's replay, at full speed", func() { inParallel(b, 1000, func(int) error { return g.apply(t.requests(5000)) }) })
		now = time.Now().Truncate(shortHour)
		windows(24)
		if missing.Load() > 0 { // only a replay that is under way may outrun the undo log
			b.Errorf("%d answers lack the branch", missing.Load())
		}
		stop := repeating(100*time.Millisecond, func() { windows(4) })
		g.measure("a replay in large bodies, beside windows", func() {
			inParallel(b, 12, func(i int) error { return g.apply(t.requests(fullBody / (1 + i%2))) })
		})
		stop()
		report("  answers that lost their snapshot to it", "%d", missing.Load())
		g.measure("a restart", func() { stopUpdates(); g.restart(b) })
	}
	b.Run("service", func(b *testing.B) { service(b, 2*time.Second, 0) })
	b.Run("retention", func(b *testing.B) { service(b, 5*time.Second, 90*time.Second) })

	b.Run("backlog", func(b *testing.B) {
		fleet := launchtest.Start(b, launch.Spec{Branches: 1, Coordinators: 1, Links: launch.NoLinks, Binary: *benchBinary, Env: []string{"GOMAXPROCS=1"}})
		g := gauged{fleet.Branches[0]}
		g.measure("a bulk load, 10,000 keys a batch", func() { t.pass(b, g.apply, 24, 1) })
		process, coordinator := must(procfs.NewProc(g.PID())), must(fleet.Client(fleet.CoordinatorURLs[0]))
		for _, evenShare := range []int{0, 100} {
			bodies := make([]string, 15*60)
			for i := range bodies {
				bodies[i] = tsv(func(add adder) {
					even := updatesPerSecond * evenShare / 100
					t.requests(updatesPerSecond - even)(add)
					for range even {
						key, values := t.update(nil, rand.IntN(t.keys), 1)
						add(key, values[:])
					}
				})
			}
			g.measure("a rest", func() { time.Sleep(15 * time.Second) })
			// The question's snapshot stays until the next read, which in a large fleet may be a minute later.
			must(coordinator.Top(b.Context(), client.Question{By: "requests", K: 1 + evenShare, Wait: time.Minute}))
			fleet.Coordinators[0].Pause()
			cpu := must(process.Stat()).CPUTime()
			g.measure(fmt.Sprintf("15 minutes at full speed, %d%% spread evenly", evenShare), func() {
				inParallel(b, len(bodies), func(i int) error { return g.post(bodies[i]) })
			})
			report("  the processor's time", "%.2f s", must(process.Stat()).CPUTime()-cpu)
			fleet.Coordinators[0].Resume()
		}
	})

	b.Run("bodies", func(b *testing.B) {
		g, _ := start(b)
		g.measure("a bulk load in full bodies", func() {
			inParallel(b, blocksFor(t.keys, fullBody), func(n int) error {
				return g.apply(func(add adder) {
					for rank := n * fullBody; rank < min((n+1)*fullBody, t.keys); rank++ {
						key, values := t.update(nil, rank, 1)
						add(key, values[:])
					}
				})
			})
		})
		g.measure("a restart", func() { g.restart(b) })
	})

	b.Run("tiny", func(b *testing.B) {
		g, _ := start(b)
		body := []byte("key\trequests\n")
		for i := 0; len(body) < 32<<20-7; i++ {
			body = append(body, byte('0'+i>>18), byte('0'+i>>12&63), byte('0'+i>>6&63), byte('0'+i&63), '\t', '1', '\n')
		}
		g.measure("one body of 4.8M new keys", func() {
			if status := postWhole(g.URL+"/v1/updates", string(body)); status != http.StatusOK {
				b.Errorf("status %d", status)
			}
		})
		g.measure("a restart, which replays it", func() { g.restart(b) })
		g.measure("its checkpoint", func() {
			must(0, g.apply(t.requests(1)))
			time.Sleep(5 * time.Second)
		})
	})
}
