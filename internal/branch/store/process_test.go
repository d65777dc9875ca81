package store

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

var kills = flag.Int("kills", 6, "how many times TestKill kills the branch")

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// post sends a batch to a branch. Its status is 0 if no reply came.
func post(url, body string) (status int) {
	return postWhole(url, "key\trequests\tbytes_saved\n"+body)
}

func postWhole(url, body string) (status int) {
	reply, err := httpClient.Post(url, "text/tab-separated-values", strings.NewReader(body))
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

// A producer's batch n adds n to each of some keys that all batches share, and
// 1 to as many that are new.
type producer struct {
	name         string
	acknowledged atomic.Uint64
}

const keysPerBatch = 100

func (p *producer) sendNext(url string) int {
	n := p.acknowledged.Load() + 1
	var body strings.Builder
	for i := range keysPerBatch {
		fmt.Fprintf(&body, "/%s/old/%d\t%d\t0\n/%[1]s/new/%[3]d/%0100[2]d\t1\t0\n", p.name, i, n)
	}
	status := post(fmt.Sprintf("%s/v1/updates?producer=%s&batch=%d", url, p.name, n), body.String())
	if status == http.StatusOK {
		p.acknowledged.Store(n)
	}
	return status
}

// checkFolder demands that a stopped branch holds each acknowledged batch once,
// at most one more of each producer, and no part of any other.
func checkFolder(t *testing.T, b *launch.Branch, dir string, producers []*producer) {
	t.Helper()
	identity, err := pki.Load(b.Identity)
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Options{Dir: dir, Branch: b.Name, Secret: identity.Secret()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, p := range producers {
		n, acknowledged := s.NextBatch(p.name)-1, p.acknowledged.Load()
		table, _ := s.Pin().Select(item.Selection{Prefix: "/" + p.name + "/"})
		if want := float64(keysPerBatch * (n*(n+1)/2 + n)); n-acknowledged > 1 || table.Total() != want {
			t.Fatalf("%s: %d batches of %d acknowledged add up to %.0f, want %.0f (%v)", p.name, n, acknowledged, table.Total(), want, table.Err())
		}
	}
}

// TestKill sends SIGKILL to a real branch while it takes batches and writes
// baselines and checkpoints. It ends with a backup, a restore and some damage.
func TestKill(t *testing.T) {
	t.Parallel()
	second := []string{"--hour", "1s"}
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, BranchArgs: second, CoordinatorArgs: second})
	b := fleet.Branches[0]
	producers := []*producer{{name: "a"}, {name: "b"}, {name: "c"}, {name: "d"}}
	for range *kills {
		var senders sync.WaitGroup
		for _, p := range producers {
			senders.Go(func() {
				status := http.StatusOK
				for status == http.StatusOK {
					status = p.sendNext(b.URL)
					time.Sleep(2 * time.Millisecond)
				}
				if status != 0 {
					t.Errorf("%s got status %d", p.name, status)
				}
			})
		}
		time.Sleep(rand.N(600 * time.Millisecond))
		b.Kill()
		senders.Wait()
		// On a copy, so that the branch itself recovers from what the kill left.
		dir := filepath.Join(t.TempDir(), "copy")
		if err := os.CopyFS(dir, os.DirFS(b.Dir)); err != nil {
			t.Fatal(err)
		}
		checkFolder(t, b, dir, producers)
		os.RemoveAll(dir)
		if err := errors.Join(b.Start(), b.WaitReady(t.Context())); err != nil {
			t.Fatal(err)
		}
	}

	run := func(args ...string) (string, error) {
		out, err := exec.Command(fleet.Binary, args...).CombinedOutput()
		return string(out), err
	}
	producers[0].sendNext(b.URL)
	backup, dir := filepath.Join(t.TempDir(), "b.tar"), filepath.Join(t.TempDir(), "restored")
	var report Report
	for _, args := range [][]string{{"backup", "--server", b.URL, backup}, {"restore", backup, "--data", dir}, {"verify", "--data", dir, "--output", "json"}} {
		out, err := run(args...)
		if err != nil {
			t.Fatalf("%s: %v: %s", args, err, out)
		}
		json.Unmarshal([]byte(out), &report)
	}
	t.Logf("%d batches, %d keys", report.Seq, report.Keys)
	if !report.Behind {
		t.Errorf("the restored folder is not behind: %+v", report)
	}
	checkFolder(t, b, dir, producers)
	if out, err := run("verify", "--data", b.Dir); err == nil || !strings.Contains(out, "in use") {
		t.Errorf("verifying a running branch: %v: %s", err, out)
	}
	state := filepath.Join(dir, "state")
	os.Truncate(state, 40)
	if out, err := run("verify", "--data", dir); err == nil || !strings.Contains(out, state+" is damaged at offset") {
		t.Errorf("verifying a damaged folder: %v: %s", err, out)
	}
}

// tsv returns the rows of a batch.
func tsv(fill func(adder)) string { return tsvOf(item.DefaultCounters(), withErrors(fill)) }

// tsvOf is tsv for the first few counters.
func tsvOf(counters []string, fill func(adder)) string {
	body := []byte("key\t" + strings.Join(counters, "\t") + "\n")
	fill(func(key []byte, values []uint64) error {
		body = append(body, key...)
		for _, v := range values[:len(counters)] {
			body = strconv.AppendUint(append(body, '\t'), v, 10)
		}
		body = append(body, '\n')
		return nil
	})
	return string(body)
}

// BenchmarkBranch measures a whole branch process, over HTTP and with a
// coordinator that asks it questions.
func BenchmarkBranch(b *testing.B) {
	fleet := launchtest.Start(b, launch.Spec{Branches: 1, Links: launch.NoLinks})
	branch, t := fleet.Branches[0], traffic{*benchKeys}
	apply := func(fill func(adder)) error {
		if status := postWhole(branch.URL+"/v1/updates", tsv(fill)); status != http.StatusOK {
			return fmt.Errorf("status %d", status)
		}
		return nil
	}
	resident := func() float64 { return residentMB(branch.PID()) }
	// measure returns how long do took, the branch's share of a core, and its most memory.
	measure := func(do func()) (seconds, percent, megabytes float64) {
		cpu := branch.Usage().CPU
		seconds = timed(func() { megabytes = highest(resident, do) }).Seconds()
		return seconds, 100 * (branch.Usage().CPU - cpu).Seconds() / seconds, megabytes
	}

	seconds, percent, megabytes := measure(func() { t.pass(b, apply, 24, 1) })
	report("loading new keys", "%.0f a second, %.0f ns of CPU each, %.0f MB", float64(t.keys)/seconds, percent*seconds*1e7/float64(t.keys), megabytes)
	seconds, _, megabytes = measure(func() { inParallel(b, 2000, func(int) error { return apply(t.requests(5000)) }) })
	report("peak ingest (≥ 500,000/s)", "%.0f a second, %.0f MB", 2000*5000/seconds, megabytes)

	branch.Kill()
	report("from a kill to ready (≤ 5 s)", "%.2f s", timed(func() { must(0, errors.Join(branch.Start(), branch.WaitReady(b.Context()))) }).Seconds())

	coordinator, asked := must(fleet.Client()), 0
	for len(must(coordinator.Top(b.Context(), client.Question{})).Missing) > 0 { // until the new process has connected
		time.Sleep(100 * time.Millisecond)
	}
	question := func() {
		sel := benchSelection(asked)
		asked++
		answer, err := coordinator.Top(context.Background(), client.Question{By: item.TrafficCounters()[sel.Counter], Prefix: sel.Prefix, Wait: time.Minute})
		if err != nil || len(answer.Missing) > 0 {
			b.Errorf("asking about %+v: %v, %+v", sel, err, answer)
		}
	}
	for range benchSelections {
		question()
	}
	steadily := func() { paced(b, 10, 15*time.Second, func() error { return apply(t.requests(300)) }) }
	_, percent, megabytes = measure(steadily)
	report("3,000/s in 10 batches (≤ 5% of a core)", "%.1f%%, %.0f MB", percent, megabytes)

	defer repeating(250*time.Millisecond, question)()
	_, percent, megabytes = measure(steadily)
	report("with 4 questions a second (≤ 400 MB)", "%.1f%%, %.0f MB", percent, megabytes)
	var acks []time.Duration
	seconds, percent, megabytes = measure(func() { acks = paced(b, 3000, 15*time.Second, func() error { return apply(t.requests(1)) }) })
	report("3,000 single updates a second", "%.0f a second, p99 %.1f ms, %.0f%%, %.0f MB", float64(len(acks))/seconds, p99(acks), percent, megabytes)
}
