package main

import (
	"net/http"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/enrol"
)

// A request without a token is just what any relay would pass on for a stranger.
func TestABranchThatJoinsByTheGuideGivesARelayNoRight(t *testing.T) {
	binary, dir := launchtest.Binary(t), t.TempDir()
	t.Chdir(dir)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	until := func(line string) string {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			if code, stdout, stderr := runAsking(t.Context(), strings.Fields(line)...); code == 0 {
				return stdout
			} else if time.Now().After(deadline) {
				t.Fatalf("treetop %s: %s", line, stderr)
			}
		}
	}
	read := func(name string) []string {
		t.Helper()
		text, err := os.ReadFile(name)
		check(err)
		return strings.Fields(string(text))
	}
	check(os.WriteFile("systemctl", []byte("#!/bin/sh\n"), 0o700))
	t.Setenv("PATH", dir)
	check(os.WriteFile("roster.csv", []byte("name,kbps\nleeds,100000\n"), 0o600))
	check(os.WriteFile("access.log", []byte(`::1 - - [04/Jan/2027:13:00:02 +0000] "GET http://shop/a HTTP/1.1" 200 512 "-" "curl" cache=HIT`+"\n"), 0o600))
	until("pki init --dir pki")
	hq, shop := unusedAddress(t), unusedAddress(t)
	spawn(t, binary, "coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen "+hq+" --listen-branches "+hq)
	invitation, err := enrol.ParseInvitation(strings.Fields(until("invite --server http://" + hq + " leeds"))[4])
	check(err)
	me, err := user.Current()
	check(err)
	service := branchService{user: me.Username, identity: filepath.Join(dir, "identity/branch.pem"), settings: filepath.Join(dir, "branch.env")}
	check(service.join(t.Context(), invitation, []string{hq}, []string{"haproxy"}))
	shippers := read("ship.env")
	check(service.join(t.Context(), invitation, []string{hq}, []string{"haproxy"}))

	spawn(t, binary, "branch --data leeds --listen "+shop, read("branch.env")...)
	until("backup --server http://" + shop + " --token " + service.tokenFor(defaultBranch) + " leeds.tar")
	for _, route := range []string{"GET /v1/backup", "POST /v1/updates", "GET /metrics"} {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequest(method, "http://"+shop+path, nil)
		check(err)
		reply, err := http.DefaultClient.Do(request)
		check(err)
		check(reply.Body.Close())
		if reply.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s without a token: %s", route, reply.Status)
		}
	}
	spawn(t, binary, "ship --data outbox --server http://"+shop+" access.log", shippers...)
	for deadline := time.Now().Add(time.Minute); !strings.Contains(until("top --server http://"+hq), "shop/a"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the shipper's line was not counted")
		}
	}
	_, secret, _ := strings.Cut(shippers[0], "=")
	if code, _, _ := runAsking(t.Context(), "backup", "--server", "http://"+shop, "--token", secret, "other.tar"); code == 0 {
		t.Error("the shippers' token gives a backup")
	}
	for name, want := range map[string]os.FileMode{"ship.env": 0o600, "branch.token": 0o600, "branch.tokens": 0o640} {
		info, err := os.Stat(name)
		check(err)
		if info.Mode() != want {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
	if service.tokenFor("http://"+hq) != "" {
		t.Error("root's token would be shown to another node")
	}
}
