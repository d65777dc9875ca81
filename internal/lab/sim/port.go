package sim

import (
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/schedule"
)

// This file is the model of how package link passes a coordinator's packets through its port.

const (
	// The pacer may run portBurst ahead of its rate.
	portBurst = 5 * time.Millisecond
	// An overflow each way is known after so long. The capacity is then taken to be portHeadroom of the truth.
	learningIn, learningOut = 200 * time.Millisecond, 1800 * time.Millisecond
	portHeadroom            = 0.85
)

// A portPacer holds what a process sends to the capacity that it believes its port to have.
type portPacer struct {
	capacity schedule.Port
	freeAt   time.Duration
	// overflowed means that the port has dropped a packet.
	overflowed bool
}

func newPortPacer() portPacer {
	return portPacer{capacity: schedule.Port{Packets: link.FirstPacketRate, Bytes: link.FirstByteRate}}
}

// sendPacket returns when a packet will have passed the pacer, a core and the port, or false if the port drops it.
func (p *process) sendPacket(payload int) (at time.Duration, ok bool) {
	pacer := &p.pacer
	seconds := max(1/pacer.capacity.Packets, float64(payload+netmodel.HeaderBytes)/pacer.capacity.Bytes)
	turn := pacer.freeAt - portBurst
	pacer.freeAt = max(pacer.freeAt, p.fleet.now) + time.Duration(seconds*float64(time.Second))
	if at, ok = p.port.Out.Enter(max(turn, p.cores.spend(Packet, Host)), payload); !ok {
		p.noteOverflow(learningOut)
	}
	return at, ok
}

// receivePacket takes a packet that is due at the end of a line. Arrive, if not nil, is told whether it got through.
func (p *process) receivePacket(line *netmodel.Line, payload int, arrive func(ok bool)) {
	f := p.fleet
	due, ok := f.now, line.Leave()
	if ok {
		if due, ok = p.port.In.Enter(f.now, payload); !ok {
			p.noteOverflow(learningIn)
		}
	}
	if ok {
		due = max(due, p.cores.spend(Packet, Host))
	}
	if arrive != nil {
		f.at(due, func() { arrive(ok) })
	}
}

// noteOverflow has the port's capacity learned after some time. The real layer also tries for more now and then.
func (p *process) noteOverflow(after time.Duration) {
	if p.pacer.overflowed {
		return
	}
	p.pacer.overflowed = true
	p.fleet.after(after, func() {
		shape, capacity := p.fleet.config.Port, &p.pacer.capacity
		if shape.PacketsPerSecond > 0 {
			capacity.Packets = min(capacity.Packets, portHeadroom*float64(shape.PacketsPerSecond))
		}
		if shape.Kbps > 0 {
			capacity.Bytes = min(capacity.Bytes, portHeadroom*float64(shape.Kbps)*1000/8)
		}
	})
}
