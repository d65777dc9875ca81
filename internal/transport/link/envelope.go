package link

import (
	"bytes"
	"net/netip"
	"sync"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Anyone who sees a QUIC hello has its keys (RFC 9000, section 21.2). They can end the handshake with a packet of their own, or send
// a copy ahead, and QUIC then answers only them. So after two dials have failed, a branch sends the next one's datagrams in envelopes:
//
//   - An envelope is sealed under the fleet's secret, or an invitation's (envelope_keys.go). A stranger can copy it, but cannot see the ids that a packet of its own would need.
//   - A coordinator keeps its replies, and repeats them to every address that a copy comes from. So no copy can take the branch's answer.
//   - Each new envelope draws the next replies, so a branch gets several in a round trip. All copies of an envelope begin at the same reply,
//     so a stranger's cannot make the branch skip one. When no reply is left, an envelope draws those that the branch still lacks.
//
// Other dials stay plain, so that a node of another version or another fleet can still say what is wrong.
//
// An envelope is its type, a random nonce, and then, sealed with AES-256-GCM: a count, the datagram, a 1, and any zeros.
// A coordinator's count numbers its replies, and a branch's is that of the first reply that it lacks.
// A reply opens only with its dial's id, so a recorded one is of no use in another dial.
const (
	typeEnvelope = typeUnknown + 1
	// A copy draws at most amplification times its own bytes, as a hello does in QUIC. So a branch pads to leastEnveloped, which draws a full reply.
	amplification, leastEnveloped = 3, 420
	// A handshake keeps at most so many replies, and so many bytes of them. That has room for a chain of 100 authorities, what QUIC sends again, and a grant.
	maxReplies, maxReplyBytes = 128, 64 << 10
	// maxDraws bounds the envelopes that a handshake remembers. A branch sends about one for each reply.
	maxDraws = 2 * maxReplies
	// unkept is the count of a reply that is not kept.
	unkept = 255
	// maxSeen bounds how many dials are remembered.
	maxSeen = 1 << 16
)

// A dialID is the QUIC connection id that a branch has chosen for itself.
type dialID [4]byte

// dialOf returns the id in the long header (RFC 8999) of a datagram from a branch, or zero.
func dialOf(datagram []byte) (id dialID) {
	const theirLength = 5
	if len(datagram) <= theirLength || datagram[0]&0x80 == 0 {
		return id
	}
	if at := theirLength + 1 + int(datagram[theirLength]); at+len(id) < len(datagram) && int(datagram[at]) == len(id) {
		copy(id[:], datagram[at+1:])
	}
	return id
}

// envelopes are what a mux needs for such handshakes.
type envelopes struct {
	*envelopeKeys
	invitations invitations

	mu sync.Mutex
	// A coordinator has the replies of each handshake.
	replies map[dialID]*replies
	// seen has the dials whose replies have been kept before, so that recorded hellos cannot take the place of new ones again and again.
	seen map[dialID]bool
	// A branch's present dial is to that address, and of that kind. detoured means that another address has answered.
	to       netip.AddrPort
	kind     dialKind
	detoured bool
	// It has had these replies.
	dial dialID
	had  [maxReplies]bool
}

type dialKind int

const (
	plainDial dialKind = iota
	envelopedDial
	// A strictDial is in envelopes too, and takes them only from the address dialled. So a stranger who forges nothing cannot carry it to another coordinator.
	strictDial
)

type replies struct {
	to    udp.Route
	sent  [][]byte
	bytes int
	// drawn <= len(sent) is how many of them envelopes have drawn. starts has the first reply that each envelope draws, by its nonce.
	drawn  int
	starts map[[nonceBytes]byte]uint8
}

// newEnvelopes takes an end's own keys and, at a coordinator, any ListenConfig.Invitations.
func newEnvelopes(keys *envelopeKeys, readInvitations func() [][]byte) *envelopes {
	return &envelopes{envelopeKeys: keys, invitations: invitations{read: readInvitations}, replies: map[dialID]*replies{}, seen: map[dialID]bool{}}
}

// atCoordinator opens a branch's envelope, and returns the keys that did so. The datagram is nil if none do.
func (e *envelopes) atCoordinator(packet []byte) (lacks int, datagram []byte, keys *envelopeKeys) {
	if lacks, datagram, genuine := e.open(packet, nil); genuine {
		return lacks, datagram, e.envelopeKeys
	}
	keys = e.invitations.keysFor(packet)
	if keys != nil {
		lacks, datagram, _ = keys.open(packet, nil)
	}
	return lacks, datagram, keys
}

// begin starts a branch's dial.
func (e *envelopes) begin(to netip.AddrPort, kind dialKind) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.to, e.kind, e.detoured = to, kind, false
}

// wasDetoured reports whether the present dial has taken a packet from an address that it did not dial.
func (e *envelopes) wasDetoured() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.detoured
}

// fromBranch returns what a branch sends for one of QUIC's datagrams.
func (e *envelopes) fromBranch(datagram []byte) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.kind == plainDial {
		return datagram
	}
	if id := dialOf(datagram); id != e.dial && id != (dialID{}) {
		e.dial, e.had = id, [maxReplies]bool{}
	}
	lacks := 0
	for lacks < maxReplies && e.had[lacks] {
		lacks++
	}
	return e.seal(lacks, datagram, leastEnveloped, nil)
}

// reminder returns an envelope that only asks for the replies that the branch lacks. Once a handshake is over, QUIC's own datagrams no longer name the dial.
func (e *envelopes) reminder() []byte {
	e.mu.Lock()
	header := append([]byte{0x80, 0, 0, 0, 0, 0, byte(len(e.dial))}, e.dial[:]...) // QUIC drops it, since it has version 0
	e.mu.Unlock()
	return e.fromBranch(header)
}

// atBranch returns QUIC's datagram from a packet, or nil if that is not of the present dial's kind.
func (e *envelopes) atBranch(packet []byte, from udp.Route) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if from.Remote != e.to {
		if e.kind == strictDial {
			return nil
		}
		e.detoured = true
	}
	if e.kind == plainDial {
		return bytes.Clone(packet)
	}
	count, datagram, genuine := e.open(packet, e.dial[:])
	if genuine && count < maxReplies {
		e.had[count] = true
	}
	return datagram
}

func (e *envelopes) isNew(dial dialID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return !e.seen[dial]
}

// keep has a handshake's replies kept until the function that it returns is called.
func (e *envelopes) keep(peer *meteredRoute) (forget func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := &replies{to: peer.Route, starts: map[[nonceBytes]byte]uint8{}}
	if len(e.seen) >= maxSeen {
		clear(e.seen)
	}
	e.replies[peer.dial], e.seen[peer.dial], peer.kept = r, true, true
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.replies[peer.dial] == r {
			delete(e.replies, peer.dial)
		}
	}
}

// fromCoordinator returns the envelope of a reply, or nil if QUIC is probing another address than the handshake's first.
// It must not move there: its replies would then name no dial, so they could be neither kept nor opened.
func (e *envelopes) fromCoordinator(datagram []byte, peer *meteredRoute) []byte {
	keys, dial := peer.keys, peer.dial
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.replies[dial]
	if r != nil && r.to != peer.Route {
		return nil
	}
	if r == nil || len(r.sent) == maxReplies || r.bytes+len(datagram) > maxReplyBytes {
		return keys.seal(unkept, datagram, 0, dial[:])
	}
	packet := keys.seal(len(r.sent), datagram, 0, dial[:])
	r.sent, r.bytes = append(r.sent, packet), r.bytes+len(packet)
	return packet
}

// repeats returns the replies that an envelope draws, if it has come from an address that QUIC does not answer.
func (e *envelopes) repeats(dial dialID, from udp.Route, lacks int, envelope []byte) (packets [][]byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.replies[dial]
	if r == nil || r.to == from || dial == (dialID{}) {
		return nil
	}
	nonce := [nonceBytes]byte(envelope[1:])
	start, copied := r.starts[nonce]
	if copied || len(r.starts) == maxDraws {
		return r.from(max(int(start), lacks), len(envelope))
	}
	next := max(r.drawn, lacks)
	if next >= len(r.sent) {
		next = min(lacks, len(r.sent))
	}
	packets = r.from(next, len(envelope))
	r.starts[nonce], r.drawn = uint8(next), max(r.drawn, next+len(packets))
	return packets
}

// from returns as many replies as an envelope of some size may draw, from a number on.
func (r *replies) from(first, size int) (packets [][]byte) {
	left := amplification * size
	for _, packet := range r.sent[min(first, len(r.sent)):] {
		left -= len(packet)
		if left < 0 {
			break
		}
		packets = append(packets, packet)
	}
	return packets
}
