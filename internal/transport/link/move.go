package link

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A coordinator follows a branch that a NAT has moved (RFC 9000, section 9.3). But anyone who sees a packet can send a copy
// from another address, ahead of it, and pass on what comes back. So where packets come from proves little. Four rules
// keep a connection from such a stranger, or take it back:
//
//   - A connection moves only while what it sends goes unanswered, or its address has long sent nothing, and only to an address that has answered a challenge.
//   - Every address is challenged, without waiting for another, so a stranger's many addresses cannot crowd out the branch's.
//   - A branch that hears its coordinator at the address that it dialled ignores all others. So the first challenge that
//     goes to the branch's own address leaves a stranger's way unanswered.
//   - A stranger who forges the coordinator's address escapes that rule, and may pass on just enough to seem sound. So while
//     packets come from the present address and from a second that has answered, both get everything.
const (
	// An address is challenged at most once in challengeEvery, or in rechallengeEvery if it has answered.
	challengeEvery, rechallengeEvery = 100 * time.Millisecond, time.Second
	// directLasts is how long a branch ignores other addresses after a packet from the one that it dialled. It spans a lost beat.
	directLasts = 6 * time.Second
	// An address that has sent none of aloneFor packets, for directLasts, is one that the branch has left.
	aloneFor = 16
)

// moves is what a coordinator knows of a branch's other addresses.
type moves struct {
	// secret makes each address's challenge, which therefore need not be stored. It is empty until one is needed.
	secret string
	// Only an answer of the present round can move the connection. used means that a challenge of it has gone.
	round uint16
	used  bool
	// to is the last address that was seen to have answered in this round, if any.
	to udp.Route
	// Until doubtedUntil, the senders of late copies are challenged too.
	doubtedUntil time.Duration
	// lately has some of the addresses that were challenged. One that is pushed out is only challenged sooner.
	lately []challenged

	// second has answered at some time, and was last heard at secondAt. It has sent alone packets since the present address sent one, at presentAt.
	second              udp.Route
	secondAt, presentAt time.Duration
	alone               int
	// doubled means that the present address has been heard since second answered, so one of them is a stranger's.
	doubled bool
}

type challenged struct {
	route udp.Route
	at    time.Duration
}

var routeSeed = maphash.MakeSeed()

func (m *moves) challenge(to udp.Route, round uint16) protocol.Challenge {
	if m.secret == "" {
		m.secret = rand.Text()
	}
	sum := sha256.Sum256(fmt.Append(nil, m.secret, round, to.Remote, to.Local))
	binary.BigEndian.PutUint16(sum[:], round)
	return protocol.Challenge(sum[:])
}

// forget lets no answer so far move the connection.
func (m *moves) forget() {
	if m.used {
		m.round++
		if m.round == 0 {
			m.secret = ""
		}
	}
	m.to, m.used = udp.Route{}, false
}

func (m *moves) setSecond(now time.Duration, to udp.Route) {
	m.second, m.secondAt, m.alone, m.doubled = to, now, 0, false
}

// takes uses no packet from an address that has not answered. A stranger's copy would make all that it has overtaken seem lost, and the link slow.
func (c *Conn) takes(_ time.Duration, from udp.Route) bool {
	return from == c.route || from == c.moves.second
}

func (c *Conn) arrived(now time.Duration, from udp.Route, p protocol.Packet, fresh bool) {
	if from.Stream != c.route.Stream {
		return // a connection neither leaves a stream nor moves to one
	}
	m, unanswered := &c.moves, c.caller.Unanswered(now)
	switch from {
	case c.route:
		m.presentAt, m.alone, m.doubled = now, 0, m.second != udp.Route{}
		if !unanswered {
			m.forget()
		}
		return
	case m.second:
		m.secondAt, m.alone = now, m.alone+1
	}
	if answer, ok := p.Response(); ok && m.secret != "" {
		if round := binary.BigEndian.Uint16(answer[:]); answer == m.challenge(from, round) {
			if m.second == (udp.Route{}) {
				m.setSecond(now, from)
			}
			if round == m.round {
				m.to = from
			}
		}
	}
	// If a stranger has the connection, the branch's own packets may all come second.
	if !fresh && !unanswered && !c.caller.Detoured() && now >= m.doubtedUntil || c.caller.Err() != nil {
		return
	}
	every := challengeEvery
	if from == m.to || from == m.second && !unanswered {
		every = rechallengeEvery
	}
	if m.lately == nil {
		m.lately = make([]challenged, 8)
	}
	last := &m.lately[maphash.Comparable(routeSeed, from)%uint64(len(m.lately))]
	if last.route == from && now-last.at < every {
		return
	}
	// There is no other limit, since a stranger could use it up. A challenge is about as long as the shortest packet that draws one.
	last.route, last.at, m.used = from, now, true
	c.write(c.caller.Challenge(now, m.challenge(from, m.round)), from)
}

// sent gives the second address all that the present one gets, while both seem to be the branch's.
func (c *Conn) sent(p protocol.Packet) {
	if c.moves.doubled {
		c.write(p, c.moves.second)
	}
}

// move goes to an address that has answered, if the present one does not answer or has long sent nothing.
// It gives up a second address that has gone quiet.
func (c *Conn) move(now time.Duration) {
	m, to := &c.moves, udp.Route{}
	if c.caller.Troubled() || c.caller.Repairs > 0 {
		m.doubtedUntil = now + directLasts
	}
	switch {
	case m.to != udp.Route{} && c.caller.Unanswered(now):
		to = m.to
	case m.second == udp.Route{}:
	case m.alone >= aloneFor && now-m.presentAt > directLasts:
		to = m.second
	case now-m.secondAt > directLasts:
		m.setSecond(now, udp.Route{})
	}
	if to != (udp.Route{}) {
		c.route, m.presentAt = to, now
		m.forget()
		m.setSecond(now, udp.Route{})
		c.caller.Moved(now)
	}
}

// takes lets packets come from another address only while none come from the one dialled, since some relays answer so.
func (s *server) takes(now time.Duration, from udp.Route) bool {
	switch {
	case from.Stream != s.route.Stream:
		return false
	case from.Remote == s.route.Remote:
		s.directUntil = now + directLasts
	case now < s.directUntil:
		return false
	default:
		s.protocol.Detoured = true
	}
	return true
}

// wasDirect reports whether any packet has come from the address that was dialled.
func (s *server) wasDirect() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.directUntil != 0
}

// A branch sends only to the address that it dialled.
func (*server) arrived(time.Duration, udp.Route, protocol.Packet, bool) {}
func (*server) sent(protocol.Packet)                                    {}
