package emulator

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Counts are the totals of a link or a port since it was made. Up is from the branches to their targets.
type Counts struct{ Up, Down netmodel.Flow }

// Since returns what was counted after an earlier reading.
func (c Counts) Since(earlier Counts) Counts {
	return Counts{Up: c.Up.Since(earlier.Up), Down: c.Down.Since(earlier.Down)}
}

// Add returns the sum of two counts.
func (c Counts) Add(other Counts) Counts {
	return Counts{Up: c.Up.Add(other.Up), Down: c.Down.Add(other.Down)}
}

// The two ways of a link.
const (
	up = iota
	down
)

// A Link is one branch's connection to all of its targets. It is safe for
// concurrent use.
type Link struct {
	routes []*route
	relay  *relay

	mu       sync.Mutex
	shape    netmodel.Shape
	firewall Firewall
	lines    [2]*netmodel.Line
}

// Addrs returns the loopback addresses that stand for the targets, in their
// order. Each serves one sender at a time.
func (l *Link) Addrs() (addrs []string) {
	for _, route := range l.routes {
		addrs = append(addrs, route.addr.String())
	}
	return addrs
}

// Shape returns the link's present shape.
func (l *Link) Shape() netmodel.Shape {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shape
}

// Set changes the shape from now on. If the link becomes faster, a long queue
// drains at the new rate. It panics if the shape is not valid.
func (l *Link) Set(shape netmodel.Shape) {
	if err := shape.Validate(); err != nil {
		panic(err)
	}
	l.relay.mu.Lock()
	defer l.relay.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shape = shape
	now := time.Since(l.relay.start)
	for way, line := range l.lines {
		l.relay.hasten(l, way, line.Hasten(shape, now, now+netmodel.LongQueue))
	}
}

// Cut says which ways deliver nothing from now on, not even the packets
// already in flight. Cut(false, false) mends the link.
func (l *Link) Cut(cutUp, cutDown bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines[up].Cut, l.lines[down].Cut = cutUp, cutDown
}

// CutTarget cuts or mends the far end of the way to one of the link's targets. What the branch sends there still takes the link.
func (l *Link) CutTarget(target int, cut bool) { l.routes[target].cut.Store(cut) }

// Counts returns the link's totals.
func (l *Link) Counts() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Counts{Up: l.lines[up].Flow, Down: l.lines[down].Flow}
}

func (l *Link) enter(way int, at time.Duration, payload int) (due time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.firewall.NoUDP || !l.firewall.fits(payload) {
		return 0, false
	}
	return l.lines[way].Enter(l.shape, at, payload)
}

func (l *Link) leave(way int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines[way].Leave()
}

// A port is a target's own connection, which all links to that target share.
// Relays reach it up to a turn out of order, so it is exact only to their lateness.
type port struct {
	mu     sync.Mutex
	queues [2]*netmodel.PortQueue
}

func (p *port) enter(way int, at time.Duration, payload int) (due time.Duration, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queues[way].Enter(at, payload)
}

func (p *port) counts() Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Counts{Up: p.queues[up].Flow, Down: p.queues[down].Flow}
}
