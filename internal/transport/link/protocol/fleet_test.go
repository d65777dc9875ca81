package protocol

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A name may have twelve connections, and can trouble them all by answering nothing.
func TestAFewNamesCannotMakeThePortSeemCongested(t *testing.T) {
	for names, want := range map[int]bool{3: false, 36: true} {
		fleet := NewFleet(0.5, 0, 0)
		var callers []*Caller
		for i := range 36 {
			c := NewCaller(0, Config{RTT: time.Second, HeaderBytes: IPv4Bytes, Send: func(Packet) {}}, fleet, fmt.Sprint("b", i%names), 128)
			for now := time.Duration(0); now < 5*time.Second; {
				now = c.Advance(now)
			}
			callers = append(callers, c)
		}
		fleet.Dropped(5 * time.Second)
		if packets, _ := fleet.Port(5 * time.Second); fleet.congested() != want || packets < DefaultPortPackets != want {
			t.Errorf("%d names: congested is %v, and the port carries %.0f packets a second", names, fleet.congested(), packets)
		}
		for _, c := range callers {
			c.Stop(io.EOF)
		}
		if fleet.links.Load() != 0 || fleet.Troubled() != 0 {
			t.Errorf("%d names have left %d of %d links in trouble", names, fleet.Troubled(), fleet.links.Load())
		}
	}
}

// All of a branch's connections cross one link, so one that has been lucky or idle must expect the loss that the others have met.
func TestABranchsConnectionsLearnOfLossTogether(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 200 * time.Millisecond}, 128, 2)
	r.run(10 * time.Second)
	r.shape.Loss = 0.03
	r.fetch(Ordinary, 80, 200e3)
	r.shape.Loss = 0
	r.run(time.Minute)
	before := r.link.Up.Flow.Bytes
	r.call(r.callers[1], Urgent, 80, 1000)
	r.run(time.Second)
	if copies := (r.link.Up.Flow.Bytes - before) / 1000; copies < 3 {
		t.Errorf("a short reply to the other coordinator went %d times", copies)
	}
}
