//go:build e2e

package roster

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The test runs itself as a second process, and pauses that for longer than an answer waits for a save.
func TestAPauseDuringASaveLeavesTheAnswerExact(t *testing.T) {
	t.Parallel()
	const role = "TREETOP_TEST_PAUSED"
	if os.Getenv(role) != "" {
		store := newMemoryStore()
		l := store.ledger()
		check(t, l.Load(t.Context()))
		store.hold = make(chan struct{})
		go func() {
			time.Sleep(time.Second)
			fmt.Println("saving")
			_, _ = io.Copy(io.Discard, os.Stdin)
			time.Sleep(time.Second)
			close(store.hold)
		}()
		wantAnswer(t, "after the pause", ask(t, l, "p", 1), "exact")
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), role+"=1")
	input, err := child.StdinPipe()
	check(t, err)
	pipe, err := child.StdoutPipe()
	check(t, err)
	check(t, child.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	check(t, err)
	check(t, child.Process.Signal(syscall.SIGSTOP))
	time.Sleep(storePatience + time.Second)
	check(t, child.Process.Signal(syscall.SIGCONT))
	check(t, input.Close())
	rest, _ := io.ReadAll(output)
	if err := child.Wait(); err != nil {
		t.Errorf("%v: %s", err, rest)
	}
}
