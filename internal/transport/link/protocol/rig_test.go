package protocol

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A rig is one branch's link, and a connection over it to each of some coordinators, on a virtual clock.
type rig struct {
	t          *testing.T
	name       string
	now        time.Duration
	events     []event // in order of time
	shape      netmodel.Shape
	link       *netmodel.Link
	rosterKbps int
	site       *Site
	callers    []*Caller
	ends       []*End
	// passed has the packets that took their turn on each way of the link.
	passed map[*netmodel.Line][]passage
	// The host of stalled stands still until wakesAt.
	stalled *End
	wakesAt time.Duration
	// mtu, unless 0, is the longest datagram that passes.
	mtu int
	// detour, if set, returns how much longer the next packet takes.
	detour func() time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

type passage struct {
	at    time.Duration
	total int64
}

func newRig(t *testing.T, shape netmodel.Shape, rosterKbps, coordinators int) *rig {
	r := &rig{t: t, name: "b", shape: shape, rosterKbps: rosterKbps, site: new(Site), link: netmodel.NewLink(1, rosterKbps+shape.Bucket), passed: map[*netmodel.Line][]passage{}}
	for range coordinators {
		r.connect()
	}
	return r
}

// connect adds a connection to a new coordinator.
func (r *rig) connect() { r.connectTo(NewFleet(0.5, 0, 0)) }

// restart kills the branch's process, and connects a new one to the same coordinators after a handshake.
func (r *rig) restart() {
	old := r.callers
	for _, e := range r.ends {
		e.Stop(io.EOF)
	}
	r.site, r.callers, r.ends = new(Site), nil, nil
	r.run(2 * r.shape.RTT)
	for _, c := range old {
		r.connectTo(c.fleet)
	}
}

func (r *rig) connectTo(fleet *Fleet) {
	var caller *Caller
	var server *Server
	config := Config{RTT: r.shape.RTT, HeaderBytes: IPv4Bytes, CanHalve: true, Send: func(p Packet) { r.carry(&r.link.Down, p, &server.End) }}
	caller = NewCaller(r.now, config, fleet, r.name, r.rosterKbps)
	config.Send = func(p Packet) { r.carry(&r.link.Up, p, &caller.End) }
	server = NewServer(r.now, config, r.site, func(j *Job) {
		must(0, j.Send(r.now, make([]byte, binary.BigEndian.Uint32(j.Request))))
		j.Finish(r.now, nil)
	})
	r.callers, r.ends = append(r.callers, caller), append(r.ends, &caller.End, &server.End)
}

func (r *rig) carry(line *netmodel.Line, p Packet, to *End) {
	size := len(p.Body) + SealBytes
	datagrams := []int{size}
	if p.Halved {
		datagrams = []int{SplitBytes + size/2, SplitBytes + size - size/2}
	}
	due, whole := r.now, true
	for _, size := range datagrams {
		if r.mtu > 0 && size+IPv4Bytes > r.mtu {
			return
		}
		at, ok := line.Enter(r.shape, r.now, size)
		if ok {
			r.passed[line] = append(r.passed[line], passage{at, line.Flow.Bytes})
		}
		due, whole = max(due, at), whole && ok
	}
	if !whole {
		return
	}
	p.Body = slices.Clone(p.Body)
	if r.detour != nil {
		due += r.detour()
	}
	r.deliver(due, p, to)
}

func (r *rig) deliver(due time.Duration, p Packet, to *End) {
	r.schedule(due, func() {
		if to == r.stalled && r.now <= r.wakesAt {
			r.deliver(r.wakesAt+1, p, to)
		} else {
			to.Receive(r.now, p)
		}
	})
}

// schedule runs a function at some time, after all that are already due by then.
func (r *rig) schedule(at time.Duration, run func()) {
	i := sort.Search(len(r.events), func(i int) bool { return r.events[i].at > at })
	r.events = slices.Insert(r.events, i, event{at, run})
}

// run lets some time pass. Timers go off on whole milliseconds.
func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; {
		next := end
		for _, e := range r.ends {
			if e == r.stalled && r.now < r.wakesAt {
				next = min(next, r.wakesAt)
				continue
			}
			next = min(next, (e.Advance(r.now) + time.Millisecond - 1).Truncate(time.Millisecond))
			if e.err != nil {
				r.t.Fatalf("after %v the connection has ended: %v", r.now, e.err)
			}
		}
		if len(r.events) == 0 || r.events[0].at > next {
			r.now = next
			continue
		}
		first := r.events[0]
		r.events, r.now = r.events[1:], max(r.now, first.at)
		first.run()
	}
}

// call starts a call with a request and a reply of some sizes.
func (r *rig) call(c *Caller, priority Priority, request, reply int) *Call {
	body := binary.BigEndian.AppendUint32(make([]byte, 0, max(request, 4)), uint32(reply))
	return c.Call(r.now, Request{Body: body[:cap(body)], Priority: priority, Deliver: func(got []byte, err error) {
		if len(got) != reply || err != nil {
			r.t.Errorf("got %d bytes and error %v, want %d bytes", len(got), err, reply)
		}
	}})
}

// fetch makes a call on the first connection, and returns how long it took.
func (r *rig) fetch(priority Priority, request, reply int) time.Duration {
	start := r.now
	for call := r.call(r.callers[0], priority, request, reply); call.err == nil; {
		r.run(5 * time.Millisecond)
	}
	return r.now - start
}

// busiest returns the most of either way's true rate that was used in any window.
func (r *rig) busiest() float64 { return r.busiestSince(0) }

// busiestSince is busiest for the windows that begin after some time.
func (r *rig) busiestSince(since time.Duration) (most float64) {
	for line, kbps := range map[*netmodel.Line]int{&r.link.Up: r.shape.UpRate(), &r.link.Down: r.shape.Kbps} {
		passed, before := r.passed[line], int64(0)
		for _, p := range passed {
			for ; len(passed) > 0 && passed[0].at <= p.at && (p.at-passed[0].at > ShareWindow || passed[0].at < since); passed = passed[1:] {
				before = passed[0].total
			}
			most = max(most, float64(p.total-before)/(float64(kbps)*BytesPerKbit*ShareWindow.Seconds()))
		}
	}
	return most
}

func noise(seed uint64, size int) []byte {
	b := make([]byte, size)
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	rand.NewChaCha8(key).Read(b)
	return b
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
