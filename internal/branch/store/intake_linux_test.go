package store

import (
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// BenchmarkIntake measures how many updates a second a full-size branch's process takes over HTTP, from four
// senders whose bodies are ready. It uses only the program's commands, so -binary may name that of any release.
func BenchmarkIntake(b *testing.B) {
	program := *benchBinary
	if program == "" {
		program = launchtest.Binary(b)
	}
	for _, counters := range [][]string{item.TrafficCounters()[:2], item.TrafficCounters()} {
		b.Run(fmt.Sprint(len(counters), "counters"), func(b *testing.B) { measureIntake(b, program, counters) })
	}
}

func measureIntake(b *testing.B, program string, counters []string) {
	dir, t := b.TempDir(), traffic{*benchKeys}
	must(exec.Command(program, "pki", "init", "--dir", dir+"/pki").Output())
	must(exec.Command(program, "pki", "issue", "--dir", dir+"/pki", "shop").Output())
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	addr := listener.Addr().String()
	listener.Close()
	branch := exec.Command(program, "branch", "--data", dir+"/shop", "--identity", dir+"/pki/shop.pem",
		"--listen", addr, "--coordinator", "127.0.0.1:9", "--counters", strings.Join(counters, ","))
	branch.Env = append(branch.Environ(), "GOMAXPROCS=2")
	must(0, branch.Start())
	defer branch.Wait()
	defer branch.Process.Kill()
	send := func(body string) error {
		status := postWhole("http://"+addr+"/v1/updates", body)
		if status != http.StatusOK {
			return fmt.Errorf("status %d", status)
		}
		return nil
	}
	for send(tsvOf(counters, t.requests(1))) != nil {
		time.Sleep(50 * time.Millisecond)
	}
	t.pass(b, func(fill func(adder)) error { return send(tsvOf(counters, fill)) }, 24, 1)

	process := must(procfs.NewProc(branch.Process.Pid))
	for _, size := range []int{5000, 500} {
		bodies := make([]string, 2_000_000/size)
		for i := range bodies {
			bodies[i] = tsvOf(counters, t.requests(size))
		}
		const updates = 10_000_000
		cpu := must(process.Stat()).CPUTime()
		took := timed(func() { inParallel(b, updates/size, func(n int) error { return send(bodies[n%len(bodies)]) }) })
		report(fmt.Sprintf("%d counters, batches of %d", len(counters), size), "%.0f a second; %.0f ns of CPU each; %.0f MB at most",
			updates/took.Seconds(), (must(process.Stat()).CPUTime()-cpu)*1e9/updates, float64(must(process.NewStatus()).VmHWM)/1e6)
	}
}
