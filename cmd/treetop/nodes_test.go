package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// TestAFleetFromTheCommandLine does what an operator would, from an empty folder.
func TestAFleetFromTheCommandLine(t *testing.T) {
	tier.Slow(t)
	t.Chdir(t.TempDir())
	// Branches set GOMAXPROCS unless this is set, and here they share the process.
	t.Setenv("GOMAXPROCS", "keep")
	hq, shop := unusedAddress(t), unusedAddress(t)
	t.Setenv("TREETOP_SERVER", "http://"+hq)
	// until repeats a command until it exits with code and says want.
	until := func(line string, code int, want string) string {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			got, stdout, stderr := runAsking(t.Context(), strings.Fields(line)...)
			if got == code && strings.Contains(stdout+stderr, want) {
				return strings.TrimSpace(stdout)
			} else if time.Now().After(deadline) {
				t.Fatalf("treetop %s: exit %d, want %d and %q\n%s%s", line, got, code, want, stdout, stderr)
			}
		}
	}
	daemon := func(line string) (stop func() (log string)) {
		ctx, cancel := context.WithCancel(context.Background())
		logs := make(chan string)
		go func() {
			code, _, stderr := runAsking(ctx, strings.Fields(line)...)
			if code != 0 {
				t.Errorf("treetop %s: exit %d\n%s", line, code, stderr)
			}
			logs <- stderr
		}()
		stop = sync.OnceValue(func() string { cancel(); return <-logs })
		t.Cleanup(func() { stop() })
		return stop
	}
	write := func(name, text string) {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}

	until("pki init --dir pki", 0, "")
	until("pki issue --dir pki b1", 0, "")
	t.Setenv("TREETOP_TOKEN", until("token --tokens tokens --rights ask,admin maria", 0, "treetop_"))
	write("roster.csv", "name,kbps\nb1,100000\n")
	defer func(real func() bool) { hasTerminal = real }(hasTerminal)
	hasTerminal = func() bool { return false } // as under systemd
	stopCoordinator := daemon("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --tokens tokens --counters hits --listen " + hq + " --listen-branches " + hq)
	runBranch := " --identity pki/b1.pem --counters hits --listen " + shop + " --coordinator " + hq
	stopBranch := daemon("branch --data first" + runBranch)
	until("branches --output json", 0, `"up"`)
	reply, err := http.Post("http://"+shop+"/v1/updates", "text/tab-separated-values", strings.NewReader("key\thits\n/logo.png\t3\n"))
	if err != nil {
		t.Fatal(err)
	}
	io.Copy(io.Discard, reply.Body)
	reply.Body.Close()
	until("top", 0, "/logo.png")

	stopBranch()
	stopBranch = daemon("branch --data second" + runBranch)
	until("top", exitIncomplete, "behind")
	until("accept-loss b1 --reason flooded", 0, "is accepted")
	until("top", 0, "")

	write("other.csv", "name,kbps\nb1,100000\nb2,128\n")
	until("roster other.csv", 0, "version 2 has 2 branches. Added: b2. Removed: none.")
	printed := until("roster", 0, "b2,128")
	write("one.csv", "name,kbps\nb1,100000\n")
	until("roster one.csv", exitFailure, "leaves out branches (b2)")
	write("mine.csv", strings.Replace(printed, "b2,128", "b2,256", 1))
	write("yours.csv", printed+"\nb4,128\n")
	until("roster mine.csv", 0, "Changed: b2.")
	until("roster yours.csv --overwrite", exitFailure, "from version 2 to 3")
	until("roster one.csv --remove", 0, "Removed: b2.")
	write("roster.csv", "name,kbps\nb1,100000\nb3,256\n")
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	until("roster", 0, "b3,256")
	until("revoke AB:CD", exitFailure, "nothing was revoked")
	until("revoke AB:CD --force", 0, "abcd is stored as revoked, but")
	serial := func(name string) string {
		return regexp.MustCompile(`(?m)^` + name + ` +(\S+).*replaced`).FindStringSubmatch(until("pki list --dir pki", 0, ""))[1]
	}
	until("pki issue --dir pki b9", 0, "")
	until("pki renew --dir pki b9 coordinator", 0, "has not been revoked")
	until("revoke --dir pki "+serial("b9"), 0, "of b9 is revoked")
	until("revoke --dir pki "+serial("coordinator"), exitFailure, "a coordinator's certificate")
	until("roster --token wrong", exitFailure, "valid token")

	if log := stopBranch(); !strings.Contains(log, "accepted this branch's loss") {
		t.Errorf("the branch did not log the loss:\n%s", log)
	}
	if log := stopCoordinator(); !strings.Contains(log, `by="maria at`) || !strings.Contains(log, "reason=flooded") {
		t.Errorf("the coordinator did not log who accepted the loss, and why:\n%s", log)
	}
}

// unusedAddress picks a loopback address of its own where it can, so that no other test takes the port.
func unusedAddress(t *testing.T) string {
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:7170", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
	if err != nil {
		l, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

func TestNodeFlagsAreChecked(t *testing.T) {
	const branch, coordinator = "branch --data d --identity i --coordinator hq:1 ", "coordinator --data d --identity i "
	for line, want := range map[string]string{
		"branch --data d --identity i":       "coordinator",
		branch + "--coordinator hq:1":        "given once",
		branch + "--coordinator http://hq":   "HOST:PORT",
		branch + "--counters a,b,a":          "given once",
		branch + "--counters key":            "--counters",
		branch + "--hour 1500ms":             "whole number of seconds",
		branch + "--retention 90m":           "whole number of hours",
		branch + "--log-level loud":          "--log-level",
		coordinator + "--plan fast":          "adaptive or tput",
		coordinator + "--alpha 0":            "--alpha",
		coordinator + "--memory 100":         "at least 256 MiB",
		coordinator + "--link-share 2":       "--link-share",
		"token --tokens t --rights root bob": "not a right",

		coordinator + "--etcd https://a:2379,http://b:2379 --etcd-ca ca":                     "http://b:2379 would be used without TLS",
		coordinator + "--etcd http://127.0.0.1:2379,http://b.invalid:2379":                   "b.invalid:2379 is off loopback",
		coordinator + "--etcd b.invalid:2379":                                                "--etcd-plain",
		coordinator + "--oidc-issuer http://login.example --oidc-client-id t --oidc-allow *": "must start with https://",
	} {
		if code, _, stderr := runAsking(t.Context(), strings.Fields(line)...); code != exitUsage || !strings.Contains(stderr, want) {
			t.Errorf("treetop %s: exit %d, %s", line, code, stderr)
		}
	}
}

func TestEtcdsMembersMayHaveSpacesBetweenThem(t *testing.T) {
	_, _, stderr := runAsking(t.Context(), "coordinator", "--data", t.TempDir(), "--identity", "none", "--etcd-ca", "ca", "--etcd", "https://a.invalid, http://b.invalid")
	if !strings.Contains(stderr, "--etcd http://b.invalid would be used without TLS") {
		t.Error(stderr)
	}
}

func TestATokenThatCannotBeSavedIsNotAdded(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, c := range []struct {
		out  string
		want int
	}{{"no/such/folder", exitFailure}, {"maria.token", 0}} {
		if code, _, stderr := runAsking(t.Context(), "token", "--tokens", "tokens", "--rights", "ask", "--out", c.out, "maria"); code != c.want {
			t.Errorf("with --out %s: exit %d, %s", c.out, code, stderr)
		}
	}
}
