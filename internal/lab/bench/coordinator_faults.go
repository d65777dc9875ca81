package bench

import (
	"context"
	"time"
)

// What can befall a coordinator in place of a kill.
const freeze, cutOff, upgrade = "freeze", "cut", "upgrade"

var coordinatorFaults = []string{freeze, cutOff, upgrade}

// failCoordinator carries out the conditions' fault of the first coordinator, and mends it in time, or when ctx ends.
func (w *weather) failCoordinator(ctx context.Context, c Conditions) {
	switch c.CoordinatorFault {
	case upgrade:
		w.upgradeCoordinators(ctx)
		return
	case freeze:
		w.fleet.Coordinators[0].Pause()
		defer w.fleet.Coordinators[0].Resume()
	case cutOff:
		w.cutCoordinator(true)
		defer w.cutCoordinator(false)
	default:
		victim := w.fleet.Coordinators[0]
		victim.Kill()
		if c.WipeCoordinator {
			w.note(victim.Wipe())
		}
		defer w.revive(victim.Process)
	}
	if c.ReviveCoordinator > 0 {
		sleepUntil(ctx, time.Now().Add(c.ReviveCoordinator))
	} else {
		<-ctx.Done()
	}
}

// cutCoordinator cuts or mends the first coordinator's line to the branches. It still reaches etcd, the others and its askers.
func (w *weather) cutCoordinator(cut bool) {
	for _, b := range w.here {
		b.Link.CutTarget(0, cut)
	}
}

// upgradeCoordinators stops and starts each of this host's in turn, once the one before is ready, on whichever host that runs.
func (w *weather) upgradeCoordinators(ctx context.Context) {
	left := w.fleet.Coordinators
	for _, url := range w.fleet.CoordinatorURLs {
		if len(left) == 0 {
			return
		}
		if left[0].URL != url {
			if w.fleet.WaitRestarted(ctx, url) != nil {
				return
			}
			continue
		}
		c := left[0]
		left = left[1:]
		w.note(c.Terminate(context.WithoutCancel(ctx)))
		w.revive(c.Process)
		if c.WaitReady(ctx) != nil {
			return
		}
	}
}
