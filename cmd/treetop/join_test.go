package main

import (
	"context"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/pki"
)

func TestJoiningSetsUpTheServices(t *testing.T) {
	tier.Slow(t)
	dir := t.TempDir()
	t.Chdir(dir)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// This systemctl fails once, and then notes what it is asked.
	check(os.WriteFile("systemctl", []byte("#!/bin/sh\n[ -e asked ] || { : >asked; exit 1; }\necho \"$@\" >>asked\n"), 0o700))
	t.Setenv("PATH", dir)
	t.Setenv("HTTPS_PROXY", "http://shop:secret@proxy.example:3128")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", ".example")
	check(os.WriteFile("roster.csv", []byte("name,kbps\nleeds,128\n"), 0o600))
	check(os.WriteFile("branch.env", []byte("TREETOP_COORDINATOR=old:1\nTREETOP_HOUR=1m\nTREETOP_LOG_LEVEL=warn"), 0o600))
	_, err := pki.Init("pki")
	check(err)
	hq := unusedAddress(t)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	defer func() { stop(); <-stopped }()
	go func() {
		defer close(stopped)
		runAsking(ctx, strings.Fields("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --counters hits --retention 48h --listen "+hq+" --listen-branches "+hq)...)
	}()
	var printed []string
	for deadline := time.Now().Add(time.Minute); len(printed) == 0 && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		_, stdout, _ := runAsking(ctx, "invite", "--server", "http://"+hq, "leeds")
		printed = strings.Fields(stdout)
	}
	if len(printed) != 5 || printed[3] != hq {
		t.Fatalf("invite printed %q", printed)
	}
	invitation, err := enrol.ParseInvitation(printed[4])
	check(err)
	me, err := user.Current()
	check(err)

	service := branchService{user: me.Username, identity: filepath.Join(dir, "state/identity/branch.pem"), settings: "branch.env"}
	if err := service.join(ctx, invitation, []string{hq}, []string{"haproxy"}); err == nil || !strings.Contains(err.Error(), "run this again") {
		t.Fatalf("with a failing systemctl: %v", err)
	}
	check(service.join(ctx, invitation, []string{hq}, []string{"haproxy"}))
	for name, want := range map[string]string{
		"asked":      "enable treetop-branch\nrestart treetop-branch\nenable treetop-ship@haproxy\nrestart treetop-ship@haproxy\n",
		"branch.env": "TREETOP_LOG_LEVEL=warn\nHTTPS_PROXY=http://shop:secret@proxy.example:3128\nNO_PROXY=.example\nTREETOP_COORDINATOR=" + hq + "\nTREETOP_COUNTERS=hits\nTREETOP_IDENTITY=" + service.identity + "\nTREETOP_RETENTION=48h0m0s\n",
	} {
		if got, _ := os.ReadFile(name); string(got) != want {
			t.Errorf("%s holds:\n%swant:\n%s", name, got, want)
		}
	}
	files, err := os.ReadDir(filepath.Dir(service.identity))
	check(err)
	info, err := os.Stat(service.identity)
	check(err)
	if len(files) != 1 || info.Mode() != 0o600 {
		t.Errorf("the folder holds %v, and the identity has mode %v", files, info.Mode())
	}
	if _, list, _ := runAsking(ctx, "invite", "--server", "http://"+hq); !strings.Contains(list, "leeds  used") {
		t.Errorf("the list is:\n%s", list)
	}
}
