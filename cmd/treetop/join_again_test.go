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

// A branch forgets by any retention that it shares with a coordinator.
func TestJoiningAgainDoesNotCopyAMistypedRetention(t *testing.T) {
	tier.Slow(t)
	dir := t.TempDir()
	t.Chdir(dir)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile("systemctl", []byte("#!/bin/sh\n"), 0o700))
	t.Setenv("PATH", dir)
	check(os.WriteFile("roster.csv", []byte("name,kbps\nleeds,128\nyork,128\n"), 0o600))
	_, err := pki.Init("pki")
	check(err)
	me, err := user.Current()
	check(err)
	service := branchService{user: me.Username, identity: filepath.Join(dir, "state/identity/branch.pem"), settings: "branch.env"}

	invitations := map[string]string{}
	for _, settings := range []string{"--retention 840h", "--retention 84h --counters hits"} {
		hq := unusedAddress(t)
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		t.Cleanup(func() { stop(); <-stopped })
		go func() {
			defer close(stopped)
			runAsking(ctx, strings.Fields("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen "+hq+" --listen-branches "+hq+" "+settings)...)
		}()
		for _, name := range []string{"leeds", "york"} {
			for deadline := time.Now().Add(time.Minute); invitations[name] == "" && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				if _, stdout, _ := runAsking(ctx, "invite", "--server", "http://"+hq, name); stdout != "" {
					invitations[name] = strings.Fields(stdout)[4]
				}
			}
		}
		code, printed, notes := runAsking(ctx, "join", "--coordinator", hq, "--identity", "york.pem", invitations["york"])
		if code != 0 {
			t.Fatalf("with %s, join failed: %s", settings, notes)
		}
		if told, mistyped := strings.Contains(notes, "84h"), strings.Contains(settings, "84h"); told != mistyped {
			t.Errorf("with %s, join said: %s", settings, notes)
		}
		invitation, err := enrol.ParseInvitation(invitations["leeds"])
		check(err)
		check(service.join(ctx, invitation, []string{hq}, nil))
		written, err := os.ReadFile("branch.env")
		check(err)
		for _, got := range []string{printed, string(written)} {
			if !strings.Contains(got, "TREETOP_RETENTION=840h0m0s\n") || strings.Contains(got, "hits") || !strings.Contains(got, hq) {
				t.Errorf("after joining a coordinator at %s with %s, the settings are:\n%s", hq, settings, got)
			}
		}
		stop()
		<-stopped
	}
}
