package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

type countedReloads struct{ version, signals, forced, careful atomic.Int64 }

func (c *countedReloads) RosterEdits() int64                       { return c.version.Load() }
func (c *countedReloads) NoteSignal()                              { c.signals.Add(1) }
func (c *countedReloads) ReloadRoster(context.Context) error       { c.forced.Add(1); return nil }
func (c *countedReloads) ReloadEditedRoster(context.Context) error { c.careful.Add(1); return nil }

func TestAReloadIsForcedOnlyIfNothingFollowsItsSignal(t *testing.T) {
	for next, want := range map[string][2]int64{"nothing": {1, 0}, "an edit": {0, 1}, "SIGTERM": {0, 0}, "a signal and an edit": {0, 2}, "the end of the start": {1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			hangups, node := make(chan os.Signal, 1), new(countedReloads)
			if next != "the end of the start" {
				node.version.Store(1)
			}
			go reloadOn(ctx, hangups, false, node, slog.New(slog.DiscardHandler))
			hangups <- syscall.SIGHUP
			time.Sleep(50 * time.Millisecond)
			switch next {
			case "a signal and an edit":
				hangups <- syscall.SIGHUP
				time.Sleep(50 * time.Millisecond)
				node.version.Add(1)
			case "an edit", "the end of the start":
				node.version.Add(1)
			case "SIGTERM":
				stop()
			}
			time.Sleep(time.Second)
			if got := [2]int64{node.forced.Load(), node.careful.Load()}; got != want {
				t.Errorf("if %s follows, the forced and careful reloads are %v, want %v", next, got, want)
			}
		})
	}
}

func TestASignalIsNotedBeforeItsReloadBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangups, node := make(chan os.Signal, 1), new(countedReloads)
		node.version.Store(1)
		go reloadOn(t.Context(), hangups, false, node, slog.New(slog.DiscardHandler))
		hangups <- syscall.SIGHUP
		synctest.Wait()
		if node.signals.Load() != 1 || node.forced.Load() != 0 {
			t.Errorf("%d signals are noted, and %d reloads have run", node.signals.Load(), node.forced.Load())
		}
	})
}

// As under systemd, where a reload must be able to force the file.
func TestAProcessInASessionOfItsOwnHasNoTerminal(t *testing.T) {
	tier.Slow(t)
	if os.Getenv("TREETOP_TEST_ALONE") != "" {
		if hasTerminal() {
			t.Error("it has one")
		}
		return
	}
	alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	alone.Env, alone.SysProcAttr = append(os.Environ(), "TREETOP_TEST_ALONE=1"), &syscall.SysProcAttr{Setsid: true}
	if out, err := alone.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
