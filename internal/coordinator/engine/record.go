package engine

import (
	"time"

	"github.com/fernway/treetop/internal/core/outline"
)

// Record is schedule.Scheduler.Record.
func (e *Engine) Record(branch string) (r *outline.Record) {
	e.locked(func(time.Time) { r = e.scheduler.Record(branch) })
	return r
}
