package engine

import (
	"os/exec"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAPauseOfTheProcessIsNotBlamedOnItsDisk(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	k := headKeeper{patience: 10 * time.Second}
	tired := k.tire(t.Context())
	if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 11; kill -CONT $PPID").Run(); err != nil {
		t.Fatal(err)
	}
	select {
	case <-tired:
		t.Fatal("the pause used up the patience")
	case <-time.After(500 * time.Millisecond):
	}
	select {
	case <-tired:
	case <-time.After(time.Minute):
		t.Fatal("the patience never ends")
	}
}
