//go:build e2e

package deploy

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// oldCommit is the release that the changelog says how to upgrade from.
const oldCommit = "bae4d86b"

// buildOld builds treetop as it was at oldCommit.
func buildOld(t *testing.T) string {
	archive, err := exec.Command(launchtest.Need(t, "git"), "-C", "..", "archive", oldCommit).Output()
	if err != nil && os.Getenv("TREETOP_TEST_ALL") != "1" {
		t.Skipf("this checkout lacks the commit %s", oldCommit)
	}
	if err != nil {
		t.Fatalf("reading %s: %v", oldCommit, err)
	}
	return buildArchive(t, archive, "tar -x")
}

// buildArchive unpacks some source with a shell command, and returns the path of the treetop that it builds there.
func buildArchive(t *testing.T, archive []byte, unpack string) string {
	dir := t.TempDir()
	// -trimpath lets Go's cache serve the next run, whose folder has another name.
	build := exec.Command("sh", "-c", unpack+" && go build -trimpath -buildvcs=false -o treetop ./cmd/treetop")
	build.Dir, build.Stdin = dir, bytes.NewReader(archive)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building an earlier treetop: %v\n%s", err, out)
	}
	return filepath.Join(dir, "treetop")
}

// An upgrade is a coordinator and two shops, each of whose processes can be restarted with another binary.
type upgrade struct {
	*testing.T
	dir   string
	addrs map[string]string
	stops map[string]func()
	hq    *client.Client
	// flags are for every node.
	flags string
	want  map[string]uint64 // the requests for each key
}

func newUpgrade(t *testing.T) *upgrade {
	u := &upgrade{T: t, dir: t.TempDir(), addrs: map[string]string{}, stops: map[string]func(){}, want: map[string]uint64{}}
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	for i, name := range []string{"hq", "leeds", "york"} {
		u.addrs[name] = fmt.Sprint(host, ":", 7170+i)
	}
	u.hq = u.client("hq")
	return u
}

func (u *upgrade) client(name string) *client.Client {
	c, err := client.New(client.Config{Servers: []string{"http://" + u.addrs[name]}})
	u.must(err)
	u.Cleanup(c.Close)
	return c
}

func (u *upgrade) must(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *upgrade) command(binary, line string) *exec.Cmd {
	cmd := exec.CommandContext(u.Context(), binary, strings.Fields(line)...)
	cmd.Dir = u.dir
	return cmd
}

// start replaces the process of this name, and its log.
func (u *upgrade) start(name, binary, line string) {
	u.stop(name)
	log, err := os.Create(filepath.Join(u.dir, name+".out"))
	u.must(err)
	defer log.Close()
	cmd := u.command(binary, line)
	cmd.Stderr = log
	u.must(cmd.Start())
	u.stops[name] = sync.OnceFunc(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
		u.Logf("%s:\n%s", name, read(u.T, log.Name()))
	})
	u.Cleanup(u.stops[name])
}

func (u *upgrade) stop(name string) {
	if stop := u.stops[name]; stop != nil {
		stop()
	}
}

func (u *upgrade) coordinator(binary string) {
	u.start("hq", binary, fmt.Sprintf("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen %s --listen-branches %[1]s %s", u.addrs["hq"], u.flags))
}

func (u *upgrade) branchLine(shop string) string {
	return fmt.Sprintf("branch --data %s --identity pki/%[1]s.pem --listen %s --coordinator %s %s", shop, u.addrs[shop], u.addrs["hq"], u.flags)
}

// log logs some requests at a shop, which ended at a time.
func (u *upgrade) log(shop string, ended time.Time) (requests uint64) {
	u.Helper()
	log, err := os.OpenFile(filepath.Join(u.dir, shop+".log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	u.must(err)
	defer log.Close()
	requests = 20 + rand.Uint64N(20)
	for range requests {
		_, err := fmt.Fprintf(log, `::1 - - [%s] "GET http://shop.example/%s HTTP/1.1" 200 10 "-" "curl" cache=HIT`+"\n",
			ended.Format("02/Jan/2006:15:04:05 -0700"), shop)
		u.must(err)
	}
	u.want["shop.example/"+shop] += requests
	return requests
}

func (u *upgrade) shipLine(shop, flags string) string {
	return fmt.Sprintf("ship %s --data %s.ledger --server http://%s %[2]s.log", flags, shop, u.addrs[shop])
}

// serve logs some requests at a shop, which a shipper of the given binary ships.
func (u *upgrade) serve(shop, binary string) (requests uint64) {
	u.Helper()
	requests = u.log(shop, time.Now())
	if out, err := u.command(binary, u.shipLine(shop, "--once")).CombinedOutput(); err != nil {
		u.Fatalf("shipping at %s: %v\n%s", shop, err, out)
	}
	return requests
}

// expectRefused runs a shipper that is too old for its branch.
func (u *upgrade) expectRefused(shop, binary, flags string) {
	u.Helper()
	u.start("shipper", binary, u.shipLine(shop, flags))
	u.expectLogged("shipper", "treetop: ")
	u.expectLogged("shipper", "upgrade the shipper")
	u.stop("shipper")
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	err := check()
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(50 * time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (u *upgrade) expectLogged(name, text string) {
	u.Helper()
	eventually(u.T, func() error {
		if !strings.Contains(read(u.T, filepath.Join(u.dir, name+".out")), text) {
			return fmt.Errorf("%s does not say %q", name, text)
		}
		return nil
	})
}

// expectAnswer waits for an answer that lacks just one branch, or none. Every exact answer on the way must have every line.
func (u *upgrade) expectAnswer(missing ...string) {
	u.Helper()
	eventually(u.T, func() error {
		answer, err := u.hq.Top(u.Context(), client.Question{By: "requests"})
		if err != nil {
			return err
		}
		got := map[string]uint64{}
		for _, item := range answer.Items {
			got[item.Key] = uint64(item.Lower)
		}
		if answer.Status == client.Exact && !maps.Equal(got, u.want) {
			u.Fatalf("an exact answer has %v, want %v", got, u.want)
		}
		if !slices.EqualFunc(answer.Missing, missing, func(m client.Missing, name string) bool { return m.Branch == name }) {
			return fmt.Errorf("the answer lacks %+v, want %v", answer.Missing, missing)
		}
		return nil
	})
}

// TestAnUpgradeLosesNothing takes a fleet from oldCommit to this source, through each mix of old and new.
func TestAnUpgradeLosesNothing(t *testing.T) {
	t.Parallel()
	old, present := buildOld(t), launchtest.Binary(t)
	u := newUpgrade(t)
	startBranch := func(shop, binary string) {
		u.start(shop, binary, u.branchLine(shop))
		u.expectLogged(shop, "the branch is ready")
	}

	t.Log("All is old.")
	u.must(os.WriteFile(filepath.Join(u.dir, "roster.csv"), []byte("name,kbps\nleeds,100000\nyork,100000\n"), 0o600))
	u.must(u.command(old, "pki init --dir pki").Run())
	u.must(u.command(old, "pki issue --dir pki leeds york").Run())
	u.coordinator(old)
	startBranch("leeds", old)
	startBranch("york", old)
	u.serve("leeds", old)
	u.serve("york", old)
	u.expectAnswer()

	t.Log("One branch is upgraded too soon, and goes on counting once its shipper is upgraded too.")
	startBranch("leeds", present)
	u.expectLogged("leeds", "upgrade the coordinator")
	u.log("leeds", time.Now())
	u.expectRefused("leeds", old, "--once")
	u.serve("leeds", present)
	u.expectAnswer("leeds")

	t.Log("The coordinator is upgraded, and still knows how far each branch had got.")
	u.stop("york")
	u.coordinator(present)
	u.must(os.RemoveAll(filepath.Join(u.dir, "york")))
	notes, err := filepath.Glob(filepath.Join(u.dir, "pki/york.pem.*"))
	u.must(err)
	for _, note := range notes {
		u.must(os.Remove(note))
	}
	startBranch("york", old)

	t.Log("The old branch is missing from answers, and both ends say which to upgrade.")
	u.expectLogged("york", "upgrade the branch")
	u.expectAnswer("york")
	eventually(t, func() error {
		list, err := u.hq.Branches(t.Context())
		if err == nil && !strings.Contains(fmt.Sprint(list.Branches[1].Warnings), "upgrade the branch") {
			err = fmt.Errorf("york has the warnings %v", list.Branches[1].Warnings)
		}
		return err
	})

	t.Log("It is upgraded, and is behind until its shipper has replayed what the old disk had.")
	startBranch("york", present)
	u.expectLogged("york", "connected")
	u.expectAnswer("york")
	u.serve("york", present)
	u.expectAnswer()

	t.Log("The old build refuses the upgraded folder, and does it no harm.")
	u.start("york", old, u.branchLine("york"))
	u.expectLogged("york", "treetop: ")
	startBranch("york", present)
	u.expectAnswer()

	t.Log("A disk is replaced, and the old shipper's batches are sent again.")
	u.stop("leeds")
	u.must(os.RemoveAll(filepath.Join(u.dir, "leeds")))
	startBranch("leeds", present)
	u.expectAnswer("leeds")
	u.serve("leeds", present)
	u.expectAnswer()
}
