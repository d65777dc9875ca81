//go:build unix

package fleet

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The test runs itself as a second process, and pauses that for longer than the wait.
func TestAPauseDoesNotUseUpTheWaitForWitnesses(t *testing.T) {
	const role = "TREETOP_TEST_PAUSED"
	if os.Getenv(role) != "" {
		r := openRig(t)
		r.config.MayBeOld = func() bool { return true }
		r.run(1)
		r.connect(first, 1, r.config.Hello)
		fmt.Println("waiting")
		_, _ = io.ReadAll(os.Stdin)
		select {
		case <-r.Settled():
			t.Error("it has settled, though no witness has had time to dial")
		case <-time.After(time.Second):
		}
		return
	}
	tier.Slow(t)
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), role+"=1")
	// A group that has a stopped member gets SIGHUP if it is orphaned, as the test's own may be.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, out := must(child.StdinPipe()), bufio.NewReader(must(child.StdoutPipe()))
	must(0, child.Start())
	said := must(out.ReadString('\n'))
	must(0, child.Process.Signal(syscall.SIGSTOP))
	time.Sleep(witnessPatience + time.Second)
	must(0, child.Process.Signal(syscall.SIGCONT))
	must(0, in.Close())
	said += string(must(io.ReadAll(out)))
	if err := child.Wait(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestAStreamOfStallsDoesNotMakeTheWaitEndless(t *testing.T) {
	for _, stall := range []time.Duration{3 * time.Second, 5 * time.Second, time.Hour} {
		var v vigil
		stalls := 0
		for ; v.length() < witnessPatience && stalls < 100; stalls++ {
			v.add(rollEvery)
			v.add(stall)
		}
		if stalls < 20 || stalls > 30 {
			t.Errorf("the wait ended after %d stalls of %v", stalls, stall)
		}
	}
}

func TestAStallBeginsTheWaitAgainUnlessItIsOver(t *testing.T) {
	var v vigil
	v.listened.Store(int64(witnessPatience - time.Second))
	v.add(time.Minute)
	if v.length() != 0 {
		t.Errorf("%v of the wait are used up", v.length())
	}
	v.listened.Store(int64(witnessPatience))
	v.add(time.Minute)
	if v.length() < witnessPatience {
		t.Error("a wait that was over has begun again")
	}
}
