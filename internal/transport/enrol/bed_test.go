package enrol_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/etcdtest"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A bed is a fleet of real processes, with two coordinators on an etcd that speaks only TLS.
type bed struct {
	*testing.T
	dir, binary string
	etcd        *etcdtest.Server
	hq          []*node
	api         []*client.Client
}

// A node is a daemon through all of its restarts. Its one address serves for both HTTP and UDP.
type node struct {
	bed              *bed
	name, addr, line string
	process          *exec.Cmd
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (b *bed) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newBed(t *testing.T, lifetime time.Duration, branches ...string) *bed {
	t.Parallel()
	return newBedOf(t, launchtest.Binary(t), lifetime, branches...)
}

func newBedOf(t *testing.T, binary string, lifetime time.Duration, branches ...string) *bed {
	b := &bed{T: t, etcd: etcdtest.StartSecure(t), dir: t.TempDir(), binary: binary}
	b.run("pki init --dir pki")
	b.check(os.WriteFile(b.path("roster.csv"), []byte("name,kbps\n"+strings.Join(branches, ",100000\n")+",100000\n"), 0o600))
	for i := range 2 {
		name := fmt.Sprint("hq", i)
		b.copy(name+".pem", "pki/coordinator.pem")
		b.hq = append(b.hq, b.coordinator(name, fmt.Sprintf("--certificate-lifetime %v --etcd %s --etcd-ca %s --etcd-cert %[3]s --etcd-key %s", lifetime, b.etcd.URL, b.etcd.CertFile, b.etcd.KeyFile)))
		b.api = append(b.api, must(client.New(client.Config{Servers: []string{"http://" + b.hq[i].addr}})))
		t.Cleanup(b.api[i].Close)
	}
	for _, api := range b.api {
		b.eventually(func() error { _, err := api.Invitations(t.Context()); return err })
	}
	return b
}

func (b *bed) path(name string) string { return filepath.Join(b.dir, name) }

// copy replaces a file in one step, as install(1) does.
func (b *bed) copy(to, from string) {
	b.check(errors.Join(os.WriteFile(b.path("copying"), must(os.ReadFile(b.path(from))), 0o600), os.Rename(b.path("copying"), b.path(to))))
}

func (b *bed) read(name string) string {
	text, _ := os.ReadFile(b.path(name))
	return string(text)
}

func (b *bed) identity(name string) *pki.Identity { return must(pki.Load(b.path(name + ".pem"))) }

func (b *bed) command(line string) *exec.Cmd {
	cmd := exec.Command(b.binary, strings.Fields(line)...)
	cmd.Dir, cmd.Env = b.dir, append(os.Environ(), "GOMAXPROCS=2")
	return cmd
}

func (b *bed) try(line string) error {
	out, err := b.command(line).CombinedOutput()
	if err != nil {
		return fmt.Errorf("treetop %s: %w: %s", line, err, out)
	}
	return nil
}

func (b *bed) run(line string) {
	b.Helper()
	b.check(b.try(line))
}

func (b *bed) wantFailure(line, want string) {
	b.Helper()
	if err := b.try(line); err == nil || !strings.Contains(err.Error(), want) {
		b.Errorf("treetop %s: got %v, want %q", line, err, want)
	}
}

// interrupt runs a command, and kills it after a delay unless it has ended. It reports whether the command succeeded.
func (b *bed) interrupt(line string, after time.Duration) bool {
	cmd := b.command(line)
	b.check(cmd.Start())
	defer time.AfterFunc(after, func() { _ = cmd.Process.Kill() }).Stop()
	return cmd.Wait() == nil
}

// start runs a daemon at an address of its own, with a port that the kernel never hands out.
func (b *bed) start(name, line string) *node {
	addr := fmt.Sprintf("127.%d.%d.%d:7170", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	n := &node{bed: b, name: name, addr: addr, line: fmt.Sprintf("%s --data %s --identity %[2]s.pem --listen %s", strings.ReplaceAll(line, "ADDR", addr), name, addr)}
	n.start()
	b.Cleanup(func() {
		n.kill()
		if log := b.read(name + ".log"); b.Failed() {
			b.Logf("the log of %s ends:\n%s", name, log[max(0, len(log)-4000):])
		}
	})
	return n
}

func (b *bed) coordinator(name, flags string) *node {
	return b.start(name, "coordinator --roster roster.csv --listen-branches ADDR --audit-log audit.log "+flags)
}

func (b *bed) branch(name string, others ...*node) *node {
	return b.start(name, "branch --coordinator "+addrs(append(others, b.hq...)...))
}

func addrs(nodes ...*node) string {
	var all []string
	for _, n := range nodes {
		all = append(all, n.addr)
	}
	return strings.Join(all, ",")
}

func (n *node) start() {
	log := must(os.OpenFile(n.bed.path(n.name+".log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer log.Close()
	n.process = n.bed.command(n.line)
	n.process.Stderr = log
	n.bed.check(n.process.Start())
}

func (n *node) kill() {
	_ = n.process.Process.Kill()
	_ = n.process.Wait()
}

func (n *node) crash() {
	n.kill()
	n.start()
}

func (n *node) awaitLog(want string) {
	n.bed.Helper()
	n.bed.eventually(func() error {
		if !strings.Contains(n.bed.read(n.name+".log"), want) {
			return fmt.Errorf("%s has not logged %q", n.name, want)
		}
		return nil
	})
}

// invite returns the command that the first coordinator prints, without "treetop".
func (b *bed) invite(args string) string {
	out := must(b.command("invite --server http://" + b.hq[0].addr + " --coordinator " + addrs(b.hq...) + " " + args).Output())
	return strings.TrimSpace(strings.TrimPrefix(string(out), "treetop "))
}

func (b *bed) join(name string) { b.run(b.invite(name) + " --identity " + name + ".pem") }

// eventually waits until holds returns nil. Its limit is for a hang, and is no test of speed.
func (b *bed) eventually(holds func() error) {
	b.Helper()
	deadline := time.Now().Add(90 * time.Second)
	for err := holds(); err != nil; err = holds() {
		if time.Now().After(deadline) {
			b.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// A load sends each branch numbered batches of one request, with the branch's name as the key, and keeps
// asking both coordinators. Each exact answer must hold all that was acknowledged before it was asked for.
type load struct {
	bed  *bed
	stop func()

	mu           sync.Mutex
	acknowledged map[string]uint64
	exact        int
}

func (b *bed) startLoad(branches ...*node) *load {
	l, done := &load{bed: b, acknowledged: map[string]uint64{}}, make(chan struct{})
	var running sync.WaitGroup
	repeat := func(step func()) {
		running.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(25 * time.Millisecond):
					step()
				}
			}
		})
	}
	for _, n := range branches {
		l.acknowledged[n.name] = 0
	}
	for _, n := range branches {
		repeat(func() { l.send(n) })
	}
	for _, api := range b.api {
		repeat(func() { _ = l.ask(api) })
	}
	l.stop = sync.OnceFunc(func() {
		close(done)
		running.Wait()
	})
	b.Cleanup(l.stop)
	return l
}

func (l *load) counts() map[string]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.acknowledged)
}

func (l *load) send(n *node) {
	batch := l.counts()[n.name] + 1
	url := fmt.Sprintf("http://%s/v1/updates?producer=p&batch=%d", n.addr, batch)
	reply, err := http.Post(url, "text/tab-separated-values", strings.NewReader("key\trequests\n"+n.name+"\t1\n"))
	if err != nil {
		return
	}
	reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.acknowledged[n.name] = batch
	}
}

// ask returns nil if the answer is exact, and fails the test if that one is wrong.
func (l *load) ask(api *client.Client) error {
	before := l.counts()
	answer, err := api.Top(l.bed.Context(), client.Question{By: "requests"})
	if err != nil {
		return err
	}
	if answer.Status != client.Exact {
		return fmt.Errorf("the answer is not exact: %+v", answer.Missing)
	}
	totals := map[string]uint64{}
	for _, item := range answer.Items {
		totals[item.Key] = uint64(item.Lower)
	}
	for name, least := range before {
		if totals[name] < least || totals[name] != answer.Snapshots[name].Seq {
			l.bed.Errorf("an exact answer has %d for %s at batch %d, after %d were acknowledged", totals[name], name, answer.Snapshots[name].Seq, least)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.exact++
	return nil
}

// awaitExact waits until each branch has taken more batches, and then for an exact answer from each coordinator.
func (l *load) awaitExact() {
	l.bed.Helper()
	for name, before := range l.counts() {
		l.bed.eventually(func() error {
			if l.counts()[name] < before+10 {
				return errors.New(name + " takes no updates")
			}
			return nil
		})
	}
	for _, api := range l.bed.api {
		l.bed.eventually(func() error { return l.ask(api) })
	}
}

func (l *load) finish() {
	l.bed.Helper()
	l.awaitExact()
	l.stop()
	l.bed.Logf("%d exact answers were checked, and the branches acknowledged %v", l.exact, l.acknowledged)
}
