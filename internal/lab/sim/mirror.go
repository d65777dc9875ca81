package sim

import (
	"bufio"
	"bytes"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// The coordinators send each other their views in the real form, and questions go to the active one.
// Their own network is perfect, and who is active is known to all at once.
const (
	mirrorEvery = 50 * time.Millisecond
	// mirrorByte is the time of a core that it takes to send a byte, in nanoseconds.
	mirrorByte = 1
)

func (p *process) isRunning() bool {
	return p != nil && p.process == p && !p.shunned && p.fleet.now >= p.stalledUntil
}

// answering returns the process that answers a question which is put to p.
func (p *process) answering() *process {
	f := p.fleet
	if f.config.OutOfTouch {
		return p
	}
	if !f.active.isRunning() {
		f.active = p
		for _, c := range f.coordinators {
			if other := c.process; other != nil {
				other.scheduler.SetStandby(other != p)
			}
		}
	}
	return f.active
}

// mirror sends the other coordinators the views that have changed.
func (p *process) mirror() {
	f := p.fleet
	p.scheduler.SetStandby(f.active != p && f.active.isRunning())
	for _, c := range f.coordinators {
		to := c.process
		if to == p || !to.isRunning() {
			continue
		}
		if p.mirrored[c].to != to {
			p.mirrored[c] = mirrored{to, p.scheduler.NewMirrorCursor(true, to.scheduler.LackedCatalogues())}
		}
		for write := p.scheduler.NextToMirror(p.mirrored[c].cursor); write != nil; write = p.scheduler.NextToMirror(p.mirrored[c].cursor) {
			var sent bytes.Buffer
			_ = write(&sent) // a buffer cannot fail
			p.cores.take(time.Duration(sent.Len() * mirrorByte))
			m, err := schedule.ReadMirrored(bufio.NewReader(&sent), f.secret, counters, to.scheduler.Numbers)
			if err != nil {
				f.failf("a mirrored view cannot be read: %v", err)
				return
			}
			to.scheduler.Adopt(f.time(), m)
		}
	}
}

// mirrored is how far another coordinator's process has been sent the views.
type mirrored struct {
	to     *process
	cursor *schedule.MirrorCursor
}
