package cache

import (
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/fakeprocess"
)

func TestAPausedDaemonIsNotIdle(t *testing.T) {
	daemon := fakeprocess.Start(t, "daemon", "daemon")
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		if err := daemon.Signal(signal); err != nil {
			t.Fatal(err)
		}
		for end := time.Now().Add(time.Minute); AreIdle(Identify([]int{daemon.Pid})) != (signal == syscall.SIGCONT); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the signal %q changes nothing", signal)
			}
		}
	}
}
