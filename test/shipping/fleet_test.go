//go:build e2e

package shipping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// The fleet's hour is short, so that a run has many edges.
const hour, step = time.Minute, 5 * time.Second

type fleet struct {
	t           *testing.T
	binary, dir string
	// ip is a loopback address of the fleet's own, so that nobody takes the port of a node that is down.
	ip          string
	client      http.Client
	record      record
	coordinator *process
	sites       []*site
	logs        []*accessLog
}

// A site is a branch and its logs.
type site struct {
	name  string
	files []string
	// restored says that the branch is now and then put back from a backup.
	restored bool
	// careless says that its log is also rotated and deleted while the shipper is stopped.
	careless bool
	// spills says that the branch keeps most of its keys on disk.
	spills bool

	branch  *process
	logs    []*accessLog
	backups []string
	// flaggedAt is the time of the last restore with --no-new-producers, and wholeAt that of the
	// start of a question that has counted the branch. Both are in Unix nanoseconds.
	flaggedAt int64
	wholeAt   atomic.Int64
}

type process struct {
	name, url string
	args      []string
	cmd       *exec.Cmd
}

// check fails the test but goes on, so any goroutine may call it.
func (f *fleet) check(err error) {
	if err != nil {
		f.t.Helper()
		f.t.Error(err)
	}
}

func (f *fleet) path(parts ...string) string { return filepath.Join(f.dir, filepath.Join(parts...)) }

func random(actor string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(actor))
	return rand.New(rand.NewPCG(*seed, h.Sum64()))
}

func newFleet(t *testing.T, binary, dir string, sites []*site) *fleet {
	f := &fleet{t: t, binary: binary, dir: dir, sites: sites, ip: fmt.Sprintf("127.%d.%d.1", 1+rand.N(250), rand.N(250))}
	f.client.Timeout = 2 * time.Minute
	f.check(os.MkdirAll(f.path("logs"), 0o755))
	f.run("pki", "init", "--dir", f.path("pki"))
	addrs, roster := f.freeAddrs(1+len(sites)), "name,kbps\n"
	f.coordinator = f.newProcess("coordinator", addrs[0], "coordinator", "--identity", f.path("pki", "coordinator.pem"),
		"--roster", f.path("roster.csv"), "--listen", addrs[0], "--listen-branches", addrs[0], "--hour", hour.String())
	for i, s := range sites {
		roster += s.name + ",20000\n"
		f.run("pki", "issue", "--dir", f.path("pki"), s.name)
		s.branch = f.newProcess(s.name, addrs[1+i], "branch", "--identity", f.path("pki", s.name+".pem"),
			"--listen", addrs[1+i], "--coordinator", addrs[0], "--hour", hour.String())
		if s.spills {
			s.branch.args = append(s.branch.args, fmt.Sprint("--memory-keys=", keysPerLog/4))
		}
		for _, file := range s.files {
			l := &accessLog{name: s.name + "-" + file, path: f.path("caches", s.name, file), site: s}
			l.keys = rand.NewZipf(random(l.name), 1.2, 2, keysPerLog-1)
			l.shipper = f.newProcess(l.name, "", "ship", "--server", s.branch.url, l.path)
			if len(s.files) > 1 { // each has a cache of its own
				l.shipper.args = append(l.shipper.args, "--apart-from", strings.Join(s.files, ","))
			}
			f.check(os.MkdirAll(filepath.Dir(l.path), 0o755))
			if l.isSpool() {
				f.run("spool", "keep", l.path)
			}
			f.check(l.open())
			t.Cleanup(func() { l.file.Close() })
			s.logs, f.logs = append(s.logs, l), append(f.logs, l)
		}
	}
	f.check(os.WriteFile(f.path("roster.csv"), []byte(roster), 0o644))
	if t.Failed() {
		t.FailNow()
	}
	return f
}

// freeAddrs returns ports that the kernel never hands out. Any other could be taken by some
// branch's socket before its node starts, or while that is down.
func (f *fleet) freeAddrs(n int) (addrs []string) {
	for i := range n {
		addrs = append(addrs, fmt.Sprintf("%s:%d", f.ip, 7170+i))
	}
	return addrs
}

func (f *fleet) newProcess(name, addr string, args ...string) *process {
	p := &process{name: name, url: "http://" + addr, args: append(args, "--data", f.path(name))}
	f.t.Cleanup(func() {
		f.stop(p, syscall.SIGKILL)
		if log, _ := os.ReadFile(f.path("logs", name)); bytes.Contains(log, []byte("panic")) {
			f.t.Errorf("%s panicked:\n%s", name, log)
		}
	})
	return p
}

func (f *fleet) run(args ...string) {
	if out, err := exec.Command(f.binary, args...).CombinedOutput(); err != nil {
		f.t.Errorf("treetop %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func (f *fleet) start(p *process) {
	log, err := os.OpenFile(f.path("logs", p.name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	f.check(err)
	defer log.Close()
	cmd := exec.Command(f.binary, p.args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.check(cmd.Start())
	if cmd.Process != nil {
		p.cmd = cmd
	}
}

func (f *fleet) signal(p *process, signal syscall.Signal) {
	if p.cmd != nil {
		f.check(p.cmd.Process.Signal(signal))
	}
}

// stop also fails the test if the process had died of itself.
func (f *fleet) stop(p *process, signal syscall.Signal) {
	if p.cmd == nil {
		return
	}
	f.signal(p, signal)
	err := p.cmd.Wait()
	if p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != signal && (err != nil || signal == syscall.SIGKILL) {
		log, _ := os.ReadFile(f.path("logs", p.name))
		f.t.Errorf("%s ended with %v:\n%s", p.name, p.cmd.ProcessState, log[max(0, len(log)-2000):])
	}
	p.cmd = nil
}

func (f *fleet) get(url string) (status int, body []byte, err error) {
	reply, err := f.client.Get(url)
	if err != nil {
		return 0, nil, err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = errors.New(string(body))
	}
	return reply.StatusCode, body, err
}

// eventually allows the two minutes in which a fleet promises to recover.
func (f *fleet) eventually(what string, try func() error) {
	err := try()
	for end := time.Now().Add(2 * time.Minute); err != nil && time.Now().Before(end); err = try() {
		time.Sleep(200 * time.Millisecond)
	}
	if err != nil {
		f.t.Errorf("waiting for %s: %v", what, err)
	}
}

func (f *fleet) awaitReady(p *process) {
	f.eventually(p.name+" to be ready", func() error {
		_, _, err := f.get(p.url + "/readyz")
		return err
	})
}

func (f *fleet) ask(query string) event {
	e := event{Kind: "ask", Began: time.Now(), Subject: query}
	status, body, err := f.get(f.coordinator.url + "/v1/top?by=requests&also=bytes_saved&" + query)
	e.Status = status
	if err != nil {
		e.Error = err.Error()
		return f.record.add(e)
	}
	e.Answer = new(answer)
	f.check(json.Unmarshal(body, e.Answer))
	for _, s := range f.sites {
		if began := e.Began.UnixNano(); e.Answer.counts(s.name) && began > s.wholeAt.Load() {
			s.wholeAt.Store(began)
		}
	}
	for _, l := range f.logs {
		if lines, _ := e.Answer.sum(l.name); int64(lines) > l.counted.Load() {
			l.counted.Store(int64(lines))
		}
	}
	return f.record.add(e)
}
