package launch

import (
	"context"
	"os"
	"slices"
	"sync"
)

// StandIn has run take the place of the branch's process, in a fleet with StandIns. Its context ends when the branch
// is killed or the fleet stops, and it is called again when the branch starts again.
func (b *Branch) StandIn(run func(context.Context)) {
	b.stateMu.Lock()
	defer b.stateMu.Unlock()
	b.standIn = run
	b.restartStandIn()
}

// restartStandIn needs stateMu.
func (b *Branch) restartStandIn() {
	if b.stopStandIn != nil {
		b.stopStandIn()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	if run := b.standIn; run != nil {
		running.Go(func() { run(ctx) })
	}
	b.stopStandIn = func() { cancel(); running.Wait() }
}

// spareCoordinators keeps the launcher off the cores that the coordinators are held to, unless that would leave it none.
func (f *Fleet) spareCoordinators() error {
	rest := slices.DeleteFunc(slices.Clone(ownCores()), func(core int) bool {
		return slices.ContainsFunc(f.Coordinators, func(c *Coordinator) bool { return slices.Contains(c.cores, core) })
	})
	if len(rest) == 0 {
		return nil
	}
	return confine(os.Getpid(), rest)
}
