package bench

import (
	"context"
	"time"
)

// What can befall a coordinator in place of a kill.
const freeze, upgrade = "freeze", "upgrade"

// failCoordinator carries out the conditions' fault of the first coordinator, and mends it in time, or when ctx ends.
func (w *weather) failCoordinator(ctx context.Context, c Conditions) {
	victim := w.fleet.Coordinators[0]
	switch c.CoordinatorFault {
	case upgrade:
		w.upgradeCoordinators(ctx)
		return
	case freeze:
		victim.Pause()
		defer victim.Resume()
	default:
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

// upgradeCoordinators stops and starts each in turn, once the one before is ready.
func (w *weather) upgradeCoordinators(ctx context.Context) {
	for _, c := range w.fleet.Coordinators {
		w.note(c.Terminate(context.WithoutCancel(ctx)))
		w.revive(c.Process)
		if c.WaitReady(ctx) != nil {
			return
		}
	}
}
