package launch_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// count sends one anonymous update, and checks the seq that it is given.
func count(t *testing.T, b *launch.Branch, wantSeq int) {
	t.Helper()
	request, err := http.NewRequest(http.MethodPost, b.URL+"/v1/updates", strings.NewReader("key\trequests\tbytes_saved\n/a\t1\t10\n"))
	must(t, err)
	request.Header.Set("Content-Type", "text/tab-separated-values")
	request.Close = true
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer reply.Body.Close()
	var receipt struct{ Seq int }
	if err := json.NewDecoder(reply.Body).Decode(&receipt); err != nil || receipt.Seq != wantSeq {
		t.Fatalf("%s: %s with seq %d (%v), want seq %d", b.Name, reply.Status, receipt.Seq, err, wantSeq)
	}
}

func wantTotal(t *testing.T, fleet *launch.Fleet, url string, want int) {
	t.Helper()
	c, err := fleet.Client(url)
	must(t, err)
	defer c.Close()
	answer, err := c.Top(t.Context(), client.Question{K: 1, Wait: time.Minute})
	must(t, err)
	if answer.Status != client.Exact || len(answer.Items) != 1 || int(answer.Items[0].Lower) != want {
		t.Fatalf("%s answered %+v, want an exact total of %d", url, answer, want)
	}
}

func restart(t *testing.T, p *launch.Process) {
	t.Helper()
	must(t, p.Start())
	must(t, p.WaitReady(t.Context()))
}

// state returns the kernel's letter for a process: "" if it is gone.
func state(pid int) string {
	proc, _ := procfs.NewProc(pid)
	stat, _ := proc.Stat()
	return stat.State
}

func TestFaultsOfABranch(t *testing.T) {
	t.Parallel()
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: "2000kbps/20ms"})
	b, saved := fleet.Branches[0], t.TempDir()
	count(t, b, 1)
	count(t, fleet.Branches[1], 1)
	wantTotal(t, fleet, fleet.CoordinatorURLs[0], 20)
	if counts, usage := b.Link.Counts(), b.Usage(); counts.Up.Bytes == 0 || counts.Down.Bytes == 0 || usage.Private == 0 || usage.Threads == 0 {
		t.Errorf("counted %+v and %+v", counts, usage)
	}
	if b.Start() == nil || b.Wipe() == nil || b.SaveData(saved) == nil {
		t.Error("a running branch was started again, or its data touched")
	}

	b.Pause()
	if got := state(b.PID()); got != "T" {
		t.Errorf("a paused branch is in state %q", got)
	}
	must(t, b.SaveData(saved))
	b.Resume()
	count(t, b, 2)

	pid := b.PID()
	b.Kill()
	if state(pid) != "" || b.Running() || b.Err() != nil || b.Usage().CPU == 0 {
		t.Errorf("after Kill: state %q, %v, %+v", state(pid), b.Err(), b.Usage())
	}
	restart(t, b.Process)
	count(t, b, 3)

	must(t, b.Terminate(t.Context()))
	must(t, b.RestoreData(saved))
	restart(t, b.Process)
	count(t, b, 2)

	twin, err := b.Twin()
	must(t, err)
	must(t, twin.RestoreData(saved))
	restart(t, twin.Process)
	count(t, twin, 2)

	b.Kill()
	must(t, b.Wipe())
	restart(t, b.Process)
	count(t, b, 1)

	pid = twin.PID()
	fleet.Stop()
	if _, err := os.Stat(fleet.Dir); state(pid) != "" || err == nil || b.Start() == nil {
		t.Error("Stop left a process or the folder behind, or a branch started after it")
	}
}

func TestANodeThatCannotStartSaysWhy(t *testing.T) {
	t.Parallel()
	_, err := launch.Start(t.Context(), launch.Spec{Binary: launchtest.Binary(t), Branches: 1, BranchArgs: []string{"--nonsense"}})
	if err == nil || !strings.Contains(err.Error(), "unknown flag: --nonsense") {
		t.Errorf("got %v, want the branch's complaint", err)
	}
}

// freeAddress returns an address at which no other test will listen.
func freeAddress(host int) string {
	pid := os.Getpid()
	return fmt.Sprintf("127.255.%d.%d:%d", pid>>8&255, pid&255, 7070+host)
}

func TestAFleetOnManyHosts(t *testing.T) {
	t.Parallel()
	launchtest.Need(t, "etcd")
	common := launch.Spec{
		Branches: 3, Seed: 5, Links: "2000kbps/20ms", PKI: t.TempDir(),
		CoordinatorsAt: []string{freeAddress(0), freeAddress(1)}, EtcdAt: []string{freeAddress(2)},
	}
	_, err := pki.Init(common.PKI)
	must(t, err)
	host := func(dir string, run ...string) *launch.Fleet {
		spec := common
		spec.Dir, spec.Run = dir, run
		return launchtest.Start(t, spec)
	}
	head := host("", "etcd:0", "coordinator:0")
	host("", "coordinator:1")
	dir := t.TempDir()
	first, second := host("", "branches:0-1"), host(dir, "branches:2")
	for _, b := range append(first.Branches, second.Branches...) {
		count(t, b, 1)
	}
	for _, url := range first.CoordinatorURLs {
		wantTotal(t, first, url, 30)
	}

	spec := common
	spec.Dir, spec.Binary = dir, first.Binary
	if _, err := launch.Start(t.Context(), spec); err == nil || !strings.Contains(err.Error(), "another fleet") {
		t.Errorf("a second launcher in one folder: %v", err)
	}
	second.Stop()
	count(t, host(dir, "branches:2").Branches[0], 2)

	head.Etcd.Kill()
	restart(t, head.Etcd.Process)
}

// freePort returns a port that is free for both TCP and UDP. It is below those that the kernel hands out, so it stays free.
func freePort(t *testing.T) int {
	for port := 8000 + os.Getpid()%2000; port < 32768; port++ {
		addr := fmt.Sprint("localhost:", port)
		stream, err := net.Listen("tcp", addr)
		if err != nil {
			continue
		}
		must(t, stream.Close())
		packets, err := net.ListenPacket("udp", addr)
		if err == nil {
			must(t, packets.Close())
			return port
		}
	}
	t.Fatal("no port is free")
	return 0
}

func TestACoordinatorOffLoopbackIsGuarded(t *testing.T) {
	t.Parallel()
	// This name leads to loopback, but the launcher takes it for another host's.
	addr := fmt.Sprint("LOCALHOST:", freePort(t))
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, CoordinatorsAt: []string{addr}})
	count(t, fleet.Branches[0], 1)
	wantTotal(t, fleet, "https://"+addr, 10)

	stranger, err := client.New(client.Config{Servers: fleet.CoordinatorURLs, RootCAs: fleet.Access.RootCAs})
	must(t, err)
	defer stranger.Close()
	var problem *client.Problem
	if _, err := stranger.Branches(t.Context()); !errors.As(err, &problem) || problem.Status != http.StatusUnauthorized {
		t.Errorf("without the token: %v", err)
	}
}

func TestNoNodeOutlivesTheLauncher(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		launcher := exec.CommandContext(ctx, launchtest.Binary(t), "lab", "up", "--branches=3", "--counters=500", "--links=none", "--dir", t.TempDir())
		launcher.Stderr = os.Stderr
		out, err := launcher.StdoutPipe()
		must(t, err)
		must(t, launcher.Start())
		var printed string
		for lines := bufio.NewScanner(out); !strings.Contains(printed, "Ctrl-C") && lines.Scan(); {
			printed += lines.Text() + "\n"
		}
		if !strings.Contains(strings.ToLower(printed), "exact") || !strings.Contains(printed, "Console:") {
			t.Fatalf("no exact list and console in:\n%s", printed)
		}

		var nodes []int
		procs, err := procfs.AllProcs()
		must(t, err)
		for _, proc := range procs {
			if stat, _ := proc.Stat(); stat.PPID == launcher.Process.Pid {
				nodes = append(nodes, proc.PID)
			}
		}
		if len(nodes) != 4 {
			t.Fatalf("the launcher has %d children, want 4", len(nodes))
		}
		must(t, syscall.Kill(nodes[0], syscall.SIGSTOP))
		must(t, launcher.Process.Signal(sig))
		if err := launcher.Wait(); sig == syscall.SIGINT && err != nil {
			t.Errorf("after Ctrl-C: %v", err)
		}
		for _, pid := range nodes {
			for state(pid) != "" && state(pid) != "Z" {
				if ctx.Err() != nil {
					t.Fatalf("process %d outlived a launcher that got %v", pid, sig)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

func TestAHungDiskHoldsOnlyItsOwnBranchsUpdates(t *testing.T) {
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	b := fleet.Branches[0]
	count(t, b, 1)
	set := func(faults ...fault.Kind) { must(t, b.SetState(fault.StateOf(b.Shape, faults...))) }

	set(fault.HangDisk)
	acknowledged := make(chan error, 1)
	go func() {
		reply, err := http.Post(b.URL+"/v1/updates", "text/tab-separated-values", strings.NewReader("key\trequests\tbytes_saved\n/a\t1\t10\n"))
		if err == nil {
			reply.Body.Close()
		}
		acknowledged <- err
	}()
	count(t, fleet.Branches[1], 1)
	time.Sleep(500 * time.Millisecond)
	// A pause interrupts the call that waits, which must then wait again.
	set(fault.HangDisk, fault.Pause)
	set(fault.HangDisk)
	must(t, b.WaitReady(t.Context()))
	select {
	case err := <-acknowledged:
		t.Fatalf("an update returned (%v) while the disk hung", err)
	case <-time.After(200 * time.Millisecond):
	}
	set()
	must(t, <-acknowledged)
	count(t, b, 3)

	set(fault.HangDisk)
	set(fault.HangDisk, fault.Kill)
	set()
	must(t, b.WaitReady(t.Context()))
	count(t, b, 4)
}
