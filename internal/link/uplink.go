package link

import (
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
type uplink struct {
	sent atomic.Int64 // wire bytes, to all coordinators

	mu    sync.Mutex
	users map[string]*user // by the coordinator's address
}

// A user is a coordinator's use of the link, over all of its connections.
type user struct {
	connections int // admitted ones
	admitted    bool
	up, down    meter // in bytes, as time at byteRate
}

// byteRate makes a meter count bytes, one to a microsecond.
const byteRate = 1e6

func (m *meter) bytes(now time.Time) int {
	m.advance(now)
	return int(m.total.Microseconds())
}

// counts reports whether the user has a part of the share.
func (u *user) counts(now time.Time) bool {
	return u.connections > 0 || u.admitted && u.up.bytes(now)+u.down.bytes(now) > 0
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

// join admits a connection, and returns its debts in bytes. The budget is the whole share's, in bytes.
func (l *uplink) join(now time.Time, newcomer *user, budget float64) (up, down int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	newcomer.connections, newcomer.admitted = newcomer.connections+1, true
	part := int(float64(tierOrdinary) * budget / float64(l.countLocked(now)))
	for _, u := range l.users {
		allowed := part
		if u == newcomer {
			allowed = 0
		}
		up, down = up+max(u.up.bytes(now)-allowed, 0), down+max(u.down.bytes(now)-allowed, 0)
	}
	return up, down
}

func (l *uplink) leave(u *user) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u.connections--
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
		}
	}
	return min(max(n, 1), maxCoordinators)
}
