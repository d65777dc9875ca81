package launch

import (
	"errors"
	"fmt"

	"github.com/fernway/treetop/internal/lab/fault"
)

// SetState puts the branch and its link in a state. It acts only on what
// differs from the last state that it was given, which at first is a healthy one.
func (b *Branch) SetState(s fault.State) (err error) {
	b.stateMu.Lock()
	defer b.stateMu.Unlock()
	if s.Killed {
		// There is no process to hold up. The next one is, if these faults outlast the kill.
		s.Paused, s.DiskHung = false, false
	}
	standIn := b.fleet.spec.StandIns
	if standIn && (s.Killed || s.Paused || s.DiskHung) {
		// A stand-in has no process and no disk, so it only falls silent.
		s.CutUp, s.CutDown, s.Paused, s.DiskHung = true, true, false, false
	}
	was := b.state
	if standIn && was.Killed && !s.Killed {
		b.restartStandIn()
	}
	b.state = s
	if s.Shape != was.Shape {
		b.Link.Set(s.Shape)
	}
	if s.CutUp != was.CutUp || s.CutDown != was.CutDown {
		b.Link.Cut(s.CutUp, s.CutDown)
	}
	switch {
	case standIn:
	case s.Killed && !was.Killed:
		b.Kill()
	case was.Killed && !s.Killed:
		err = b.Start()
	}
	switch {
	case s.DiskHung && b.fleet.spec.DirectDisks:
		b.state.DiskHung = false
		err = errors.Join(err, fmt.Errorf("hanging the disk of %s: the fleet was started with DirectDisks", b.Name))
	case s.DiskHung && !was.DiskHung:
		var refused error
		b.releaseDisk, refused = b.fleet.disks.hang(b.PID())
		if refused != nil {
			b.state.DiskHung = false
			err = errors.Join(err, fmt.Errorf("hanging the disk of %s: %w", b.Name, refused))
		}
	case was.DiskHung && !s.DiskHung:
		b.releaseDisk()
	}
	switch {
	case s.Paused && !was.Paused:
		b.Pause()
	case was.Paused && !s.Paused:
		b.Resume()
	}
	return err
}
