package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

func TestClosingItsTerminalDoesNotApplyACoordinatorsRosterFile(t *testing.T) {
	t.Parallel()
	binary, dir, hq := launchtest.Binary(t), t.TempDir(), unusedAddress(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := pki.Init(filepath.Join(dir, "pki"))
	check(err)
	check(os.WriteFile(filepath.Join(dir, "roster.csv"), []byte("name,kbps\nleeds,128\n"), 0o600))
	window, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	check(err)
	defer window.Close()
	check(unix.IoctlSetPointerInt(int(window.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(window.Fd()), unix.TIOCGPTN)
	check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	check(err)
	defer terminal.Close()
	log, err := os.Create(filepath.Join(dir, "log"))
	check(err)
	defer log.Close()

	node := exec.Command(binary, strings.Fields("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen "+hq+" --listen-branches "+hq)...)
	node.Dir, node.Stdin, node.Stderr, node.SysProcAttr = dir, terminal, log, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	check(node.Start())
	defer func() { _ = node.Process.Kill(); _ = node.Wait() }()
	await := func(what string, done func() bool) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: not within two minutes", what)
			}
		}
	}
	addYork := func() bool {
		code, _, _ := runAsking(t.Context(), "roster", "--server", "http://"+hq, filepath.Join(dir, "more.csv"))
		return code == 0
	}
	lacksYork := func() bool {
		code, roster, _ := runAsking(t.Context(), "roster", "--server", "http://"+hq)
		return code == 0 && !strings.Contains(roster, "york")
	}

	// An edit of the roster in force is applied.
	await("the start", lacksYork)
	check(os.WriteFile(filepath.Join(dir, "roster.csv"), []byte("name,kbps\nleeds,256\n"), 0o600))
	check(node.Process.Signal(syscall.SIGHUP))
	await("the edited file", func() bool {
		_, roster, _ := runAsking(t.Context(), "roster", "--server", "http://"+hq)
		return strings.Contains(roster, "256")
	})

	check(os.WriteFile(filepath.Join(dir, "more.csv"), []byte("name,kbps\nleeds,256\nyork,128\n"), 0o600))
	await("the edit over HTTP", addYork)
	// sudo passes the signal on, and keeps its own terminal open.
	for i, hangUp := range []func() error{func() error { return node.Process.Signal(syscall.SIGHUP) }, window.Close} {
		check(hangUp())
		await("the hangup", func() bool {
			if lacksYork() {
				t.Fatalf("hangup %d removed a branch", i)
			}
			logged, _ := os.ReadFile(log.Name())
			return strings.Count(string(logged), "stays in force") > i
		})
	}
}
