package link

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An uplink is what a branch's connections know of each other. It keeps them
// within one share of the link together, as coordinators come and go.
//
// Each coordinator has an equal part of the share. One that has gone keeps its
// part until its last packet has left the window. One that arrives starts with a
// debt: what its own earlier connections have used in the window, and what the
// others have used beyond their new, smaller parts. They are forgiven that
// excess (pacer.divide), so that their urgent calls go on.
//
// Handshakes belong to no connection. A dial waits until the share has room for
// one, and the connections that exist pay for it.
type uplink struct {
	sent    atomic.Int64 // wire bytes, to all coordinators
	waiting atomic.Int32 // dials that wait for room

	mu    sync.Mutex
	users map[string]*user // by the coordinator's address
	// The bytes of the whole share in a window, or 0 before the first connection.
	// Only the way up is measured here.
	upBudget, downBudget float64
}

// handshakeBytes is about the most that a dial moves each way, answered or not.
const handshakeBytes = 13_000

// A user is a coordinator's use of the link, over all of its connections.
type user struct {
	connections int       // admitted ones
	until       time.Time // when the last one that has ended stops counting
	up, down    meter     // in bytes, as time at byteRate
	// bill charges bytes to the newest connection, and has it report any change at once.
	bill func(up, down int)
}

// byteRate makes a meter count bytes, one to a microsecond.
const byteRate = 1e6

func (m *meter) bytes(now time.Time) int {
	m.advance(now)
	return int(m.total.Microseconds())
}

// counts reports whether the user has a part of the share.
func (u *user) counts(now time.Time) bool {
	return u.connections > 0 || now.Before(u.until)
}

// user returns the record of an address.
func (l *uplink) user(now time.Time, addr string) *user {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users == nil {
		l.users = map[string]*user{}
	}
	if l.users[addr] == nil {
		l.users[addr] = &user{up: meter{origin: now}, down: meter{origin: now}}
	}
	return l.users[addr]
}

// join admits a connection on the terms of its first beat, and returns its debts in bytes.
func (l *uplink) join(now time.Time, newcomer *user, terms beat, bill func(up, down int)) (up, down int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.billLocked(0, 0)
	newcomer.connections, newcomer.bill, l.downBudget = newcomer.connections+1, bill, terms.share*shareWindow.Seconds()*terms.nominal
	budget := float64(tierOrdinary) * l.downBudget
	part := int(budget) / l.countLocked(now)
	// The others may go on at the full rate until they hear of the newcomer, which can be through a queue.
	unaware := int(2 * terms.rtt.Seconds() * terms.nominal)
	for _, u := range l.users {
		if u == newcomer {
			up, down = up+u.up.bytes(now), down+u.down.bytes(now)
			continue
		}
		used := u.down.bytes(now)
		used = max(used, min(used+unaware, int(budget)))
		up, down = up+max(u.up.bytes(now)-part, 0), down+max(used-part, 0)
	}
	return up, down
}

func (l *uplink) leave(u *user, lastHeard time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u.connections, u.until = u.connections-1, later(u.until, lastHeard.Add(shareWindow+beatEvery))
}

// makeRoom waits until a dial fits the share, and pays for it. Meanwhile all but urgent
// calls hold back. If those alone keep the share full, being connected matters more in the end.
func (l *uplink) makeRoom(ctx context.Context, dialling *user) {
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	for began := time.Now(); !l.hasRoom(time.Now()) && time.Since(began) < shareWindow && ctx.Err() == nil; {
		time.Sleep(slotLength)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !dialling.counts(time.Now()) { // or else its own part pays
		l.billLocked(handshakeBytes, 0)
	}
}

// hasRoom leaves room for urgent replies too. A share too small for any handshake must not stop the dialling.
func (l *uplink) hasRoom(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	up, down := handshakeBytes, handshakeBytes
	for _, u := range l.users {
		up, down = up+u.up.bytes(now), down+u.down.bytes(now)
	}
	fits := func(bytes int, budget float64, t tier) bool {
		return budget < 2*handshakeBytes || float64(bytes) <= float64(t)*budget
	}
	return fits(up, l.upBudget, tierDial) && fits(down, l.downBudget, tierUrgent)
}

// bill divides bytes among the coordinators that are connected.
func (l *uplink) bill(up, down int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.billLocked(up, down)
}

func (l *uplink) billLocked(up, down int) {
	connected := slices.DeleteFunc(slices.Collect(maps.Values(l.users)), func(u *user) bool { return u.connections == 0 })
	for _, u := range connected {
		go u.bill(up/len(connected), down/len(connected)) // a connection's lock comes before mu
	}
}

// learn takes the rate of the whole share of the way up.
func (l *uplink) learn(rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.upBudget = rate * shareWindow.Seconds()
}

// add counts wire bytes.
func (l *uplink) add(now time.Time, u *user, up, down int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u.up.add(now, up, byteRate)
	u.down.add(now, down, byteRate)
}

// coordinators returns among how many the share is divided.
func (l *uplink) coordinators(now time.Time) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.countLocked(now)
}

func (l *uplink) countLocked(now time.Time) (n int) {
	for _, u := range l.users {
		if u.counts(now) {
			n++
		} else if !u.until.IsZero() {
			u.until = time.Time{}
			l.billLocked(u.up.bytes(now), 0) // the probes and dials that went after it
		}
	}
	return min(max(n, 1), maxCoordinators)
}
