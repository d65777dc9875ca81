package store

import (
	"testing"
	"time"
)

// The machine is paused for five hours, and no coordinator corrects it. Its batches are stamped that much too early.
func TestKeptSinceIsNotTooEarlyAfterAnUncorrectedPause(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention = 3 * time.Hour
	m.reboot(0)
	m.meet(0)
	m.pause(5 * hour)
	m.wallError.Store(0)
	m.add(5, 1)
	first := m.Load()
	m.add(11, 2)
	m.hear(m.trueTime())
	p := m.s.PinFor(m.heard)
	defer p.Close()
	if since := p.Coverage().KeptSince; p.keptSince() != 1 || since <= first {
		t.Errorf("it leaves out %d batches, the first of which came at %d, and claims all since %d", p.keptSince(), first, since)
	}
}

// Here the pause has stopped the wall clock too, so only the asker's time shows it.
func TestKeptSinceIsNotTooEarlyAfterAPauseOfBothClocks(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention = 3 * time.Hour
	m.reboot(0)
	m.meet(0)
	m.pause(5 * hour)
	m.add(5, 1)
	first := m.Load()
	m.add(11, 2)
	m.hear(m.trueTime())
	p := m.s.PinFor(m.heard)
	defer p.Close()
	if since := p.Coverage().KeptSince; p.keptSince() != 1 || since <= first {
		t.Errorf("it leaves out %d batches, the first of which came at %d, and claims all since %d", p.keptSince(), first, since)
	}
}
