package main

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type countedReloads struct{ version, forced, careful atomic.Int64 }

func (c *countedReloads) RosterVersion() int64                     { return c.version.Load() }
func (c *countedReloads) ReloadRoster(context.Context) error       { c.forced.Add(1); return nil }
func (c *countedReloads) ReloadEditedRoster(context.Context) error { c.careful.Add(1); return nil }

// Bugs 293 and 298.
func TestAReloadIsForcedOnlyIfNothingFollowsItsSignal(t *testing.T) {
	defer func(real func() bool) { hasTerminal = real }(hasTerminal)
	hasTerminal = func() bool { return false }
	for next, want := range map[string][2]int64{"nothing": {1, 0}, "an edit": {0, 1}, "SIGTERM": {0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			hangups, node := make(chan os.Signal), new(countedReloads)
			go reloadOn(ctx, hangups, node, slog.New(slog.DiscardHandler))
			hangups <- syscall.SIGHUP
			time.Sleep(50 * time.Millisecond)
			switch next {
			case "an edit":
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
