// Package fault says how a branch can fail, and draws from a seed which branches
// fail, how and when.
//
// It has no sockets, goroutines or clock. Package launch puts real processes in
// the states that it describes, and a simulation can do the same to simulated ones.
package fault

import (
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A Kind is a way in which a branch fails. None of them loses data.
type Kind string

// The kinds of fault.
const (
	Kill     Kind = "kill"      // SIGKILL, and afterwards a start on the same disk
	Pause    Kind = "pause"     // SIGSTOP and SIGCONT
	HangDisk Kind = "hang-disk" // the process lives, but its syncs and reads of files do not return
	Cut      Kind = "cut"       // the link carries nothing
	CutUp    Kind = "cut-up"    // the branch hears, but is not heard
	CutDown  Kind = "cut-down"  // it is heard, but does not hear
	Flap     Kind = "flap"      // a Schedule adds Cut and takes it away, again and again
	Slow     Kind = "slow"      // an eighth of the rate, and 2 s more on the round trip
	Throttle Kind = "throttle"  // a sixteenth of the rate, and the same round trip
	Lossy    Kind = "lossy"     // a fifth of the packets are lost, in bursts of eight
	Congest  Kind = "congest"   // cross traffic asks for nine tenths of the link
)

// Kinds lists them all.
func Kinds() []Kind {
	return []Kind{Kill, Pause, HangDisk, Cut, CutUp, CutDown, Flap, Slow, Throttle, Lossy, Congest}
}

// A State is what faults make of a branch and its link.
type State struct {
	Shape                    netmodel.Shape
	CutUp, CutDown           bool
	Killed, Paused, DiskHung bool
}

// StateOf returns the state of a branch that is under the faults, and whose
// link otherwise has the given shape. A link with no limit on its rate keeps none.
func StateOf(healthy netmodel.Shape, faults ...Kind) State {
	s := State{Shape: healthy}
	divideRate := func(by int) {
		s.Shape.Kbps, s.Shape.UpKbps = (s.Shape.Kbps+by-1)/by, (s.Shape.UpKbps+by-1)/by
	}
	for _, kind := range faults {
		switch kind {
		case Kill:
			s.Killed = true
		case Pause:
			s.Paused = true
		case HangDisk:
			s.DiskHung = true
		case Cut:
			s.CutUp, s.CutDown = true, true
		case CutUp:
			s.CutUp = true
		case CutDown:
			s.CutDown = true
		case Slow:
			divideRate(8)
			s.Shape.RTT += 2 * time.Second
		case Throttle:
			divideRate(16)
		case Lossy:
			s.Shape.Loss, s.Shape.Burst = .2, 8
		case Congest:
			s.Shape.CrossTraffic = .9
		}
	}
	return s
}
