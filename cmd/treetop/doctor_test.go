package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// expectDoctor repeats the doctor until it exits with code and has a line that matches each of wants. It returns that output.
func expectDoctor(t *testing.T, line string, code int, wants ...string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		got, stdout, stderr := runAsking(t.Context(), strings.Fields("doctor "+line)...)
		matches := got == code
		for _, want := range wants {
			matches = matches && regexp.MustCompile(strings.ReplaceAll(want, " ", " +")).MatchString(stdout+stderr)
		}
		if matches {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("treetop doctor %s: exit %d, want %d and %q\n%s%s", line, got, code, wants, stdout, stderr)
		}
	}
}

// spawn runs the real program until stop is called, or the test ends.
func spawn(t *testing.T, binary, line string, env ...string) (pid int, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, binary, strings.Fields(line)...)
	cmd.Env, cmd.Stderr = env, t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() { cancel(); _ = cmd.Wait() })
	t.Cleanup(stop)
	return cmd.Process.Pid, stop
}

func TestTheDoctor(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	binary := launchtest.Binary(t)
	t.Chdir(t.TempDir())
	write := func(name, text string) {
		if err := os.WriteFile(name, []byte(text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	runAsking(t.Context(), "pki", "init", "--dir", "pki")
	runAsking(t.Context(), "pki", "issue", "--dir", "pki", "b1", "stranger")
	write("roster.csv", "name,kbps\nb1,100000\n")
	hq, shop := unusedAddress(t), unusedAddress(t)
	coordinator := "coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen " + hq + " --listen-branches " + hq
	branchOf := func(name string) string {
		return fmt.Sprintf("branch --data %s --identity pki/%[1]s.pem --listen %s --coordinator %s", name, shop, hq)
	}
	branch, shipper := branchOf("b1"), "ship --data outbox --server http://"+shop+" access.log"

	expectDoctor(t, "top", exitUsage, "a branch, a coordinator or ship")
	expectDoctor(t, branch, exitFailure, "ok identity", "PROBLEM udp .* refuses UDP", "PROBLEM running")
	expectDoctor(t, branch+" --identity pki/coordinator.pem", exitFailure, "PROBLEM identity")
	bundle, _ := os.ReadFile("pki/coordinator.pem")
	earlyRelease, _, _ := strings.Cut(string(bundle), "-----BEGIN TREETOP ISSUER")
	write("early.pem", earlyRelease)
	expectDoctor(t, coordinator+" --identity early.pem", exitFailure, "WARNING identity no branch can join", "pki renew")
	expectDoctor(t, shipper, exitFailure, "PROBLEM branch", "PROBLEM log there is no file")

	// A socket that never replies is what a firewall that drops packets looks like.
	hole, err := net.ListenPacket("udp", hq)
	if err != nil {
		t.Fatal(err)
	}
	expectDoctor(t, branch, exitFailure, "PROBLEM udp .* got no reply", "a firewall is dropping UDP")
	hole.Close()

	spawn(t, binary, coordinator)
	_, stop := spawn(t, binary, branchOf("stranger"))
	expectDoctor(t, branchOf("stranger"), exitFailure, "ok udp", "PROBLEM connected", "off the roster")
	stop()
	_, stop = spawn(t, binary, branch+" --clock-offset 1h")
	expectDoctor(t, branch, exitFailure, "ok connected", "PROBLEM clock it is 1h0m0s off")
	stop()
	pid, _ := spawn(t, binary, "branch --data b1 --identity pki/b1.pem", "TREETOP_LISTEN="+shop, "TREETOP_COORDINATOR="+hq)
	expectDoctor(t, branch, 0, "ok clock it agrees", "WARNING fed no shipper")
	expectDoctor(t, coordinator, 0, "ok running", "buffers net.core.rmem_max", "WARNING udp .* only from this machine")

	const request = `::1 - - [04/Jan/2027:13:00:02 +0000] "GET %s/a HTTP/1.1" 200 512 "-" "curl"%s` + "\n"
	write("access.log", "")
	expectDoctor(t, shipper, 0, "WARNING format the log has no lines")
	write("access.log.1", fmt.Sprintf(request, "", ""))
	expectDoctor(t, shipper, 0, "WARNING format .* nothing of bytes_saved, misses", "WARNING format its keys have no host")
	write("access.log", strings.Repeat(fmt.Sprintf(request, "http://shop", " HIT"), 5000)+`::1 - - [04/Jan/2027:13:00:02 +0000] "GET /cut HTTP/1.1" 2`+"\n")
	expectDoctor(t, shipper, 0, "ok log", `ok format 99 of the last 100 lines are understood\n$`)
	expectDoctor(t, shipper+" --pattern ^other(?P<url>.*) --counters requests", exitFailure, "PROBLEM format 100 of the last 100")
	spawn(t, binary, shipper)
	expectDoctor(t, "--output json "+branch, exitFailure, `"the shipper access.log reported`, `"its logs have gaps`) // from the line that is cut

	// One of nginx's sites has a log of its own, and so bypasses the spool.
	here, _ := filepath.Abs(".")
	runAsking(t.Context(), "spool", "keep", "nginx.spool")
	keeper, _ := spawn(t, binary, "spool keep --every 1s nginx.spool")
	spooled := "--nginx-conf nginx.conf ship --data spooled --server http://" + shop + " nginx.spool"
	sites := "http { access_log " + here + "/nginx.spool; server {}\nserver { server_name blog; %s } }"
	write("nginx.conf", fmt.Sprintf(sites, "access_log /blog.log;"))
	expectDoctor(t, spooled, exitFailure, `PROBLEM nginx the block "server blog" at .*nginx.conf:2 does not write to the log`, "Add an access_log line")
	write("nginx.conf", "http { server {} }")
	expectDoctor(t, spooled, exitFailure, "PROBLEM nginx .* does not give the spool to Treetop's module", "spool setup nginx")
	write("nginx.conf", fmt.Sprintf(sites, ""))
	expectDoctor(t, spooled, 0, "ok nginx", "WARNING spool .* grows until a shipper frees it")

	// Alone, it takes the branch's settings from its process, and leaves out a unit that is only referred to.
	write("systemctl", fmt.Sprintf(`#!/bin/sh
printf 'MainPID=%d\nId=treetop-branch.service\nActiveState=active\nUnitFileState=enabled\n\n'
printf 'MainPID=%d\nId=treetop-spool@nginx.service\nActiveState=active\nUnitFileState=enabled\n\n'
printf 'MainPID=0\nId=treetop-ship@squid.service\nActiveState=activating\nUnitFileState=enabled\n\n'
printf 'MainPID=0\nId=treetop-coordinator.service\nActiveState=inactive\nUnitFileState=disabled\n'`, pid, keeper))
	write("journalctl", "#!/bin/sh\nprintf 'Started.\\ntreetop: the outbox is lost\\nFailed.\\n'")
	t.Setenv("PATH", here)
	expectDoctor(t, "", exitFailure, "^treetop-branch.service\n", "ok connected", "spool@nginx.service\n ok running", `squid.service\n.* last said: the outbox is lost\n.*\ntreetop: the doctor`)
}

func TestTheDoctorChecksWhatARunningNodeUses(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	binary := launchtest.Binary(t)
	t.Chdir(t.TempDir())
	for _, fleet := range []string{"pki", "other"} {
		runAsking(t.Context(), "pki", "init", "--dir", fleet)
		runAsking(t.Context(), "pki", "issue", "--dir", fleet, "b1")
	}
	if err := os.WriteFile("roster.csv", []byte("name,kbps\nb1,100000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	hq, shop, added := unusedAddress(t), unusedAddress(t), unusedAddress(t)
	nodes := map[string]string{
		"coordinator.pem": "coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen " + hq + " --listen-branches " + hq,
		"b1.pem":          "branch --data b1 --identity pki/b1.pem --listen " + shop + " --coordinator " + hq,
	}
	for _, line := range nodes {
		spawn(t, binary, line)
	}
	// Another fleet's file looks sound to the doctor, as one that only root may read does.
	for file, line := range nodes {
		swap := func() {
			if err := errors.Join(os.Rename("pki/"+file, file), os.Rename("other/"+file, "pki/"+file), os.Rename(file, "other/"+file)); err != nil {
				t.Fatal(err)
			}
		}
		expectDoctor(t, line, 0, "ok running")
		swap()
		expectDoctor(t, line, exitFailure, "PROBLEM identity the running node is not using what is in pki/"+file)
		swap()
		expectDoctor(t, line, 0, "ok running")
	}

	if code, _, stderr := runAsking(t.Context(), "settings", "--server", "http://"+hq, "coordinators="+hq+","+added); code != 0 {
		t.Fatal(stderr)
	}
	expectDoctor(t, nodes["b1.pem"], exitFailure, "PROBLEM udp "+added+" refuses UDP", "connected to 1 of 2")
}

// examineWithAlias checks the doctor's word on a branch that has a second address of its only coordinator, by a flag or from the settings.
func examineWithAlias(t *testing.T, byFlag bool) {
	binary := launchtest.Binary(t)
	t.Chdir(t.TempDir())
	runAsking(t.Context(), "pki", "init", "--dir", "pki")
	runAsking(t.Context(), "pki", "issue", "--dir", "pki", "b1")
	if err := os.WriteFile("roster.csv", []byte("name,kbps\nb1,100000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	hq := unusedAddress(t)
	alias := strings.Replace(hq, ":", ":0", 1) // the same port
	line := "branch --data b1 --identity pki/b1.pem --listen " + unusedAddress(t) + " --coordinator " + hq
	if byFlag {
		line += " --coordinator " + alias
	}
	coordinator := "coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen " + hq + " --listen-branches " + hq
	spawn(t, binary, coordinator)
	spawn(t, binary, line)
	if !byFlag {
		// A branch can connect before the coordinator has read its store.
		expectDoctor(t, coordinator, 0, "ok running")
		expectDoctor(t, line, 0, "ok connected")
		if code, _, stderr := runAsking(t.Context(), "settings", "--server", "http://"+hq, "coordinators="+alias); code != 0 {
			t.Fatal(stderr)
		}
	}
	expectDoctor(t, line, 0, "ok udp "+alias, "ok connected it is connected to 1 of 1")
}

func TestTheDoctorCountsNoCoordinatorAgainThatTheSettingsList(t *testing.T) {
	if !tier.Alone(t) {
		examineWithAlias(t, false)
	}
}

func TestTheDoctorCountsACoordinatorOnceThatTwoFlagsName(t *testing.T) {
	if !tier.Alone(t) {
		examineWithAlias(t, true)
	}
}

func TestTheDoctorLooksForNoLogAtAShipperThatReceivesLines(t *testing.T) {
	t.Parallel()
	args := []string{"ship", "--data", t.TempDir(), "--server", "http://" + unusedAddress(t), "--receive", "--listen", "127.0.0.1:0"}
	findings, err := checkCommand(t.Context(), args, "", func(string) string { return "" })
	if err != nil || len(findings) == 0 || strings.Contains(fmt.Sprint(findings), "there is no file") {
		t.Errorf("it finds %v, with %v", findings, err)
	}
}
