//go:build e2e

package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/lab/testkit/testlog"
	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A rig is a small fleet of real nodes in this process, on loopback.
type rig struct {
	*testing.T
	dir       string
	authority *pki.Authority
	// addrs are those that branches dial, one for each coordinator.
	addrs []string
	// clock is the time at every node, in Unix seconds, or 0 for the real time.
	clock atomic.Int64
	// retention and etcd are for the nodes started from now on.
	retention time.Duration
	etcd      []string
	// note, if set, is shared by the coordinators started from now on. Otherwise each has its own, unless noNotes is set.
	note    string
	noNotes bool
	// prometheus is the address of the one that was started last.
	prometheus string
}

// newRig makes a roster of the named branches, and starts nothing.
func newRig(t *testing.T, coordinators int, names ...string) *rig {
	t.Parallel()
	return newSerialRig(t, coordinators, names...)
}

// newSerialRig is for a test beside which no other may run.
func newSerialRig(t *testing.T, coordinators int, names ...string) *rig {
	r := &rig{T: t, dir: t.TempDir()}
	r.authority = must(pki.Init(r.path("pki")))(t)
	for _, name := range names {
		must(r.authority.Issue(name, pki.DefaultLifetime))(t)
	}
	r.writeRoster(names...)
	for range coordinators {
		// With an address of its own, and a port that the kernel never hands out,
		// no other test's socket can take its place during a restart.
		socket, err := net.ListenPacket("udp", fmt.Sprintf("127.%d.%d.%d:7170", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
		if err != nil {
			socket = must(net.ListenPacket("udp", "127.0.0.1:0"))(t)
		}
		defer socket.Close()
		r.addrs = append(r.addrs, socket.LocalAddr().String())
	}
	return r
}

// withoutNotes is for a test in which a coordinator's note is lost with its store, so that only branches are witnesses.
func (r *rig) withoutNotes() *rig {
	r.noNotes = true
	return r
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (r *rig) check(err error) {
	r.Helper()
	must(0, err)(r)
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) now() time.Time {
	if unix := r.clock.Load(); unix != 0 {
		return time.Unix(unix, 0)
	}
	return time.Now()
}

// uptime runs with the rig's clock, so setting that lets time pass. A wrong clock is a node's own Now.
func (r *rig) uptime() uptime.Reading {
	if unix := r.clock.Load(); unix != 0 {
		return uptime.Reading{Boot: "rig", Elapsed: time.Duration(unix) * time.Second, Steady: true}
	}
	return uptime.Now()
}

// rosterOf puts each branch in the region named by its first letter.
func rosterOf(names ...string) []byte {
	text := "name,kbps,region\n"
	for _, name := range names {
		text += fmt.Sprintf("%s,100000,%s\n", name, name[:1])
	}
	return []byte(text)
}

func (r *rig) writeRoster(names ...string) {
	r.check(os.WriteFile(r.path("roster.csv"), rosterOf(names...), 0o600))
}

// copyDir replaces one folder with a copy of another. As after a snapshot of a whole disk, a branch cannot tell that it is a copy.
func (r *rig) copyDir(to, from string) {
	r.wipe(to)
	r.check(os.CopyFS(r.path(to), os.DirFS(r.path(from))))
	r.wipe(filepath.Join(to, branch.BirthmarkFile))
}

func (r *rig) wipe(dir string) { r.check(os.RemoveAll(r.path(dir))) }

// eventually waits until holds returns nil. Its limit is for a hang, and is no test of speed.
func (r *rig) eventually(holds func() error) {
	r.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := holds(); err != nil; err = holds() {
		if time.Now().After(deadline) {
			r.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// A node is a running branch or coordinator.
type node struct {
	*rig
	url, token string
	api        *client.Client
	stop       func()
}

func (r *rig) run(url string, run func(context.Context) error) node {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- run(ctx) }()
	n := node{rig: r, url: url, api: must(client.New(client.Config{Servers: []string{url}}))(r)}
	n.stop = sync.OnceFunc(func() {
		n.api.Close()
		cancel()
		if err := <-done; err != nil {
			r.Error(err)
		}
	})
	r.Cleanup(n.stop)
	return n
}

func (r *rig) logger(name string) *slog.Logger {
	return testlog.New(r).With("node", name)
}

func (r *rig) branchConfig(name string) branch.Config {
	return branch.Config{
		Dir: r.path(name), Identity: must(pki.Load(r.authority.Path(name)))(r), HTTP: httpapi.Config{Addr: "127.0.0.1:0"},
		Coordinators: r.addrs, Retention: r.retention, Build: "test", Now: r.now, Uptime: r.uptime, Logger: r.logger(name),
	}
}

// branch starts a branch on the folder of its name.
func (r *rig) branch(name string, changes ...func(*branch.Config)) node {
	config := r.branchConfig(name)
	for _, change := range changes {
		change(&config)
	}
	b := must(branch.Open(config))(r)
	return r.run(b.URL(), b.Run)
}

func (r *rig) coordinatorConfig(i int) coordinator.Config {
	name := fmt.Sprint("coordinator", i)
	note := cmp.Or(r.note, r.path(name+".note"))
	if r.noNotes {
		note = ""
	}
	return coordinator.Config{
		Dir: r.path(name), Identity: must(pki.Load(r.authority.Path(pki.Coordinator)))(r), HTTP: httpapi.Config{Addr: "127.0.0.1:0"},
		Note: note, BranchAddr: r.addrs[i], RosterFile: r.path("roster.csv"), Etcd: r.etcd, Retention: r.retention, Now: r.now, Logger: r.logger(name),
	}
}

// coordinator starts coordinator i on the folder coordinatorI.
func (r *rig) coordinator(i int, changes ...func(*coordinator.Config)) node {
	config := r.coordinatorConfig(i)
	for _, change := range changes {
		change(&config)
	}
	c := r.openCoordinator(config)
	return r.run(c.URL(), c.Run)
}

// openCoordinator bears with a busy address: while another test starts etcd, the
// child briefly holds a copy of every socket, also of one that has just been closed.
func (r *rig) openCoordinator(config coordinator.Config) (c *coordinator.Node) {
	r.eventually(func() (err error) {
		c, err = coordinator.Open(config)
		if !errors.Is(err, syscall.EADDRINUSE) {
			r.check(err)
		}
		return err
	})
	return c
}

// localAdmin is the HTTP client of an administrator on the nodes' machine.
var localAdmin = &http.Client{Transport: adminsocket.Follow(http.DefaultTransport)}

// do makes one request, with no retries.
func (n node) do(method, path, body string, header ...string) (int, string) {
	n.Helper()
	request := must(http.NewRequest(method, n.url+path, strings.NewReader(body)))(n)
	request.Header.Set("Content-Type", "text/tab-separated-values")
	request.Header.Set("Authorization", "Bearer "+n.token)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	request.Close = true
	reply := must(localAdmin.Do(request))(n)
	defer reply.Body.Close()
	return reply.StatusCode, string(must(io.ReadAll(reply.Body))(n))
}

func (n node) wantReply(method, path, body string, status int, part string, header ...string) {
	n.Helper()
	if got, text := n.do(method, path, body, header...); got != status || !strings.Contains(text, part) {
		n.Fatalf("%s %s: got %d %s, want %d with %q", method, path, got, text, status, part)
	}
}

// send adds to one key's bytes_saved, in a batch that its producer calls its newest. The producer "" is anonymous.
func (n node) send(producer string, batch int, key string, value uint64) {
	n.Helper()
	path := "/v1/updates"
	if producer != "" {
		path += fmt.Sprintf("?producer=%s&batch=%d", producer, batch)
	}
	n.wantReply("POST", path, fmt.Sprintf("key\trequests\tbytes_saved\n%s\t1\t%d\n", key, value), 200, `"duplicate":false`,
		client.NumberingHeader, client.NumberRemembered)
}

func (n node) awaitReady() {
	n.Helper()
	n.eventually(func() error {
		if status, text := n.do("GET", "/readyz", ""); status != 200 {
			return errors.New(text)
		}
		return nil
	})
}

// await waits until a branch is in a state and has exactly the given warnings.
func (n node) await(name string, state client.State, warnings ...string) (found client.Branch) {
	n.Helper()
	n.eventually(func() error {
		all, err := n.api.Branches(n.Context())
		if err != nil {
			return err
		}
		i := slices.IndexFunc(all.Branches, func(b client.Branch) bool { return b.Name == name })
		if i < 0 {
			return fmt.Errorf("%s is not on the roster", name)
		}
		found = all.Branches[i]
		if found.State != state || !slices.EqualFunc(found.Warnings, warnings, func(w client.Warning, code string) bool { return w.Code == code }) {
			return fmt.Errorf("%s is %s with %v, want %s with %v", name, found.State, found.Warnings, state, warnings)
		}
		return nil
	})
	return found
}

// top asks once the coordinator is ready. The long wait keeps a busy machine from making a branch late.
func (n node) top(query string) *client.Answer {
	n.Helper()
	n.awaitReady()
	status, text := n.do("GET", "/v1/top?wait=1m&"+query, "")
	answer := &client.Answer{}
	if status != 200 || json.Unmarshal([]byte(text), answer) != nil {
		n.Fatalf("%s: got %d %s", query, status, text)
	}
	return answer
}

// want checks an answer against "exact /a=3 /b=2", or "incomplete" and each "branch:reason".
func (n node) want(query, want string) *client.Answer {
	n.Helper()
	answer := n.top(query)
	if got := summary(answer); got != want {
		n.Fatalf("%q: got %q, want %q; missing: %+v", query, got, want, answer.Missing)
	}
	return answer
}

func summary(answer *client.Answer) string {
	text := string(answer.Status)
	for _, missing := range answer.Missing {
		text += fmt.Sprintf(" %s:%s", missing.Branch, missing.Reason)
	}
	for _, item := range answer.Items {
		if item.Total != nil {
			text += fmt.Sprintf(" %s=%d", item.Key, *item.Total)
		}
	}
	return text
}
