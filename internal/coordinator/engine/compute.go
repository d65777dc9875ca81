package engine

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/sys/cores"
)

// Packets, replies and answers come first on the cores, with the plans of urgent questions.
const (
	// Beside a thread of those, another question's plan gets a quarter of a core, and one that nobody waits for a tenth.
	ordinaryNice, backgroundNice = 5, 10
	// Urgent plans take turns, one on each core, so that a dashboard's twenty do not crowd out the packets.
	// One that takes over longestTurn goes on, but holds up the next no longer.
	longestTurn = 50 * time.Millisecond
)

// compute runs one plan of a task, and returns its processor time, or 0 if that was not measured.
func (e *Engine) compute(priority schedule.Priority, plan func()) time.Duration {
	switch priority {
	case schedule.Urgent:
		e.turns <- struct{}{}
		pass := sync.OnceFunc(func() { <-e.turns })
		defer pass()
		defer time.AfterFunc(longestTurn, pass).Stop()
		plan()
		return 0
	case schedule.Background:
		return cores.Yielding(backgroundNice, plan)
	default:
		return cores.Yielding(ordinaryNice, plan)
	}
}
