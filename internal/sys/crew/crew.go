// Package crew keeps one goroutine at work for each member of a set that changes.
package crew

import (
	"context"
	"slices"
	"sync"
)

// A Crew is not safe for concurrent use. The zero Crew has no members.
type Crew[M comparable] struct {
	stops   map[M]context.CancelFunc
	working sync.WaitGroup
}

// Keep starts work for each of the wanted that is not a member yet, and ends the context of each member that is no longer wanted.
func (c *Crew[M]) Keep(ctx context.Context, wanted []M, work func(context.Context, M)) {
	if c.stops == nil {
		c.stops = map[M]context.CancelFunc{}
	}
	for m, stop := range c.stops {
		if !slices.Contains(wanted, m) {
			stop()
			delete(c.stops, m)
		}
	}
	for _, m := range wanted {
		if c.stops[m] == nil {
			own, stop := context.WithCancel(ctx)
			c.stops[m] = stop
			c.working.Go(func() { work(own, m) })
		}
	}
}

// Wait returns when all work has, that of former members too.
func (c *Crew[M]) Wait() { c.working.Wait() }
