package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// A token that could not be added for want of room must leave the file usable. Otherwise no
// line that is deleted later withdraws its token, and the node does not start again.
func TestATokenThatDoesNotFitTheDiskLeavesTheFileUsable(t *testing.T) {
	if knownbug.Open(t, 45) {
		return
	}
	if os.Getenv("TOKEN_ON_FULL_DISK") != "" {
		// The disk has room for 20 more bytes, as when a file's last block is nearly used up.
		file, _ := os.Stat("tokens")
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(file.Size()) + 20, Max: uint64(file.Size()) + 20}); err != nil {
			t.Fatal(err)
		}
		code, _, stderr := runAsking(t.Context(), "token", "--tokens", "tokens", "--rights", "ask", "dashboards")
		os.Stdout.WriteString(stderr)
		os.Exit(code)
	}
	self, _ := os.Executable()
	t.Chdir(t.TempDir())
	t.Setenv("GOMAXPROCS", "keep")
	hq := unusedAddress(t)
	run := func(line string) (int, string) {
		code, stdout, stderr := runAsking(t.Context(), strings.Fields(line)...)
		if code != 0 {
			return code, stderr
		}
		return 0, strings.TrimSpace(stdout)
	}
	// serve starts the coordinator, and waits until it takes a token or has ended.
	serve := func(token string) (stop func()) {
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan string, 1)
		var running sync.WaitGroup
		running.Go(func() {
			_, _, stderr := runAsking(ctx, strings.Fields("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --tokens tokens --listen "+hq+" --listen-branches "+hq)...)
			ended <- stderr
		})
		stop = func() { cancel(); running.Wait() }
		t.Cleanup(stop)
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			select {
			case stderr := <-ended:
				t.Fatalf("the coordinator does not start: %s", stderr)
			default:
			}
			if code, _ := run("roster --server http://" + hq + " --token " + token); code == 0 {
				return stop
			}
		}
		t.Fatal("the coordinator does not answer")
		return nil
	}
	run("pki init --dir pki")
	if err := os.WriteFile("roster.csv", []byte("name,kbps\nb1,128\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, maria := run("token --tokens tokens --rights ask maria")
	_, leaver := run("token --tokens tokens --rights ask,admin leaver")
	stop := serve(leaver)

	full := exec.Command(self, "-test.run=^"+t.Name()+"$")
	full.Env = append(os.Environ(), "TOKEN_ON_FULL_DISK=1")
	if said, err := full.CombinedOutput(); err == nil {
		t.Fatalf("a token was added on a full disk: %s", said)
	}

	// "Delete a line and the token stops working within a second."
	text, _ := os.ReadFile("tokens")
	if err := os.WriteFile("tokens", regexp.MustCompile(`(?m)^leaver .*\n`).ReplaceAll(text, nil), 0o600); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	if code, _ := run("roster --server http://" + hq + " --token " + leaver); code == 0 {
		t.Error("an administrator's token still works after its line was deleted")
	}
	stop()
	serve(maria)
}
