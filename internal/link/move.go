package link

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/fernway/treetop/internal/link/protocol"
)

// A coordinator follows a branch that a NAT has moved (RFC 9000, section 9.3). But anyone who sees a packet can send a copy
// from another address, ahead of it, and pass on what comes back. So where packets come from proves little. Three rules
// keep a connection from such a stranger, or take it back:
//
//   - A connection moves only while what it sends goes unanswered, to an address that has answered a challenge.
//   - Every address is challenged, without waiting for another, so a stranger's many addresses cannot crowd out the branch's.
//   - A branch that hears its coordinator at the address that it dialled ignores all others. So the first challenge that
//     goes to the branch's own address leaves a stranger's way unanswered.
const (
	// An address is challenged at most once in challengeEvery, or in rechallengeEvery if it has answered.
	challengeEvery, rechallengeEvery = 100 * time.Millisecond, time.Second
	// directLasts is how long a branch ignores other addresses after a packet from the one that it dialled. It spans a lost beat.
	directLasts = 6 * time.Second
)

// moves is what a coordinator knows of a branch's other addresses.
type moves struct {
	// secret makes each address's challenge, which therefore need not be stored. It is empty until one is needed.
	secret string
	// to is the last address that was seen to have answered, if any.
	to route
	// Until sparedUntil, a new packet's challenge counts against the coordinator's limit like any other.
	sparedUntil time.Duration
	// lately has some of the addresses that were challenged. One that is pushed out is only challenged sooner.
	lately [8]struct {
		route route
		at    time.Duration
	}
}

var routeSeed = maphash.MakeSeed()

func (m *moves) challenge(to route) protocol.Challenge {
	if m.secret == "" {
		m.secret = rand.Text()
	}
	sum := sha256.Sum256(fmt.Append(nil, m.secret, to.remote, to.local))
	return protocol.Challenge(sum[:])
}

// forget makes all answers so far worthless.
func (m *moves) forget() { m.secret, m.to = "", route{} }

func (*Conn) takes(time.Duration, route) bool { return true }

func (c *Conn) arrived(now time.Duration, from route, fresh bool) {
	m, unanswered := &c.moves, c.caller.Unanswered(now)
	if from == c.route && !unanswered {
		m.forget()
	}
	// If a stranger has the connection, the branch's own packets may all come second.
	if from == c.route || !fresh && !unanswered && !c.caller.Detoured() || c.caller.Err() != nil {
		return
	}
	challenge, every := m.challenge(from), challengeEvery
	if c.caller.Responded == challenge {
		m.to, every = from, rechallengeEvery
	}
	last := &m.lately[maphash.Comparable(routeSeed, from)%uint64(len(m.lately))]
	switch {
	case last.route == from && now-last.at < every:
		return
	case fresh && now >= m.sparedUntil:
		// Anyone can use up the limit, but only the branch can make a new packet.
		m.sparedUntil = now + challengeEvery
	case !c.mux.disowns.Allow():
		return
	}
	last.route, last.at = from, now
	c.write(c.caller.Challenge(now, challenge), from)
}

// move goes to an address that has answered, if the present one does not.
func (c *Conn) move(now time.Duration) {
	if c.moves.to != (route{}) && c.caller.Unanswered(now) {
		c.route = c.moves.to
		c.moves.forget()
		c.caller.Moved(now)
	}
}

// takes lets packets come from another address only while none come from the one dialled, since some relays answer so.
func (s *server) takes(now time.Duration, from route) bool {
	switch {
	case from.remote == s.route.remote:
		s.directUntil = now + directLasts
	case now < s.directUntil:
		return false
	default:
		s.protocol.Detoured = true
	}
	return true
}

// A branch sends only to the address that it dialled.
func (*server) arrived(time.Duration, route, bool) {}
