package sim

import (
	"slices"
	"time"
)

const (
	// A client has left a frozen coordinator after frozenDoubt, and a standby has taken it for gone.
	frozenDoubt = 750 * time.Millisecond
	// A stop finishes its questions within stopPatience, and the next process begins restartTakes after that.
	stopPatience, restartTakes = 10 * time.Second, time.Second
)

// Freeze is Stall, but its askers soon go to another coordinator.
func (f *Fleet) Freeze(coordinator int, d time.Duration) {
	p := f.coordinators[coordinator].process
	if p == nil {
		return
	}
	p.stall(d)
	if d <= frozenDoubt {
		return
	}
	f.after(frozenDoubt, func() {
		p.shunned = true
		for _, a := range slices.Concat(p.askers, p.answered) {
			p.giveUp(a, ErrDown)
		}
	})
	f.after(d, func() { p.shunned = false })
}

// Upgrade stops and starts the coordinators from one on, each once the one before is ready.
func (f *Fleet) Upgrade(from int) {
	if from == len(f.coordinators) || f.coordinators[from].process == nil {
		return
	}
	c, began := f.coordinators[from], f.now
	p := c.process
	p.shunned = true
	f.every(mirrorEvery, func() bool {
		if len(p.askers)+len(p.answered) > 0 && f.now-began < stopPatience {
			return true
		}
		p.mirror()
		p.write(p.scheduler.Unsaved(f.time(), true))
		c.kill()
		f.after(restartTakes, func() {
			f.Revive(from)
			f.every(mirrorEvery, func() bool {
				ready := c.ready()
				if ready {
					f.Upgrade(from + 1)
				}
				return !ready
			})
		})
		return false
	})
}
