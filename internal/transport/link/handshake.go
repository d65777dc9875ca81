package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/peeraddr"
)

const (
	// maxHandshakes bounds the connections that have not been admitted yet. Each takes about 55 KB, and what its meter allows.
	maxHandshakes = 4096
	// In a coordinator with a limit on its memory, they take at most one in handshakePart parts of that, at handshakeBytes each.
	handshakePart, handshakeBytes = 8, 55<<10 + handshakeBudget
	// maxUnproven of them may come from addresses that could be forged.
	maxUnproven = 256
	// So may maxEnveloped more, which only the fleet's own nodes can have begun. Each also keeps its replies.
	maxEnveloped = 64
	// A handshake that fails keeps its slot this much longer. That turns the limit
	// on memory into one on work: failing fast earns a stranger no more tries.
	failurePenalty = 5 * time.Second
	// A hello takes two packets, and a refusal of one ends the peer's attempt. The other
	// would start a handshake that nobody finishes, so a refusal stands for this long.
	refusalStands = time.Second
	// maxRefusals bounds how many are remembered.
	maxRefusals = 1 << 16
)

var errTooManyHandshakes = errors.New("too many handshakes are under way")

// A handshakeLimit bounds what peers cost a coordinator before they are admitted.
//
// Once maxUnproven slots are taken, a peer must first prove its address by
// echoing a Retry packet (RFC 9000, section 8.1.2), for which nothing is stored.
// A proven source may take a slot while it holds fewer than are free. So a whole
// fleet behind one NAT can use half of the slots, and n sources that flood get
// about 1/(n+1) each and leave as much for everyone else.
type handshakeLimit struct {
	retried, refused prometheus.Counter
	envelopes        *envelopes
	// most is how many slots there are.
	most int

	mu sync.Mutex
	// held counts slots by source; total is its sum. Unproven addresses share the
	// zero source, so a forger cannot use up the part of the address that it names.
	held  map[netip.Prefix]int
	total int
	// enveloped counts the slots whose replies are kept.
	enveloped int
	// refusals holds when each proven address and port was last refused for lack of a slot.
	refusals map[string]time.Time
}

// mostHandshakes returns how many a coordinator with so much memory takes at once. 0 means no limit on memory.
func mostHandshakes(memory int) int {
	if memory == 0 {
		return maxHandshakes
	}
	return min(maxHandshakes, memory/handshakePart/handshakeBytes)
}

func newHandshakeLimit(registerer prometheus.Registerer) *handshakeLimit {
	with := promauto.With(registerer)
	deferred := with.NewCounterVec(prometheus.CounterOpts{
		Name: "treetop_link_handshakes_deferred_total", Help: "First packets of handshakes that were told to prove their address (retry) or to come back later (refuse).",
	}, []string{"action"})
	h := &handshakeLimit{
		retried: deferred.WithLabelValues("retry"), refused: deferred.WithLabelValues("refuse"),
		most: maxHandshakes, held: map[netip.Prefix]int{}, refusals: map[string]time.Time{},
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treetop_link_handshakes", Help: "Handshakes that are under way or have just failed.",
	}, func() float64 { return float64(h.taken()) })
	return h
}

func (h *handshakeLimit) taken() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.total
}

// keepsReplies reports whether a new handshake is one of the few in envelopes that are answered at every address. The caller holds mu.
func (h *handshakeLimit) keepsReplies(peer net.Addr) bool {
	m, ok := peer.(*meteredRoute)
	return ok && m.keys != nil && h.enveloped < maxEnveloped && h.envelopes.isNew(m.dial)
}

// needsProof is QUIC's VerifySourceAddress. A hello in an envelope is spared, since a stranger who sent a copy ahead would be the one to be asked.
func (h *handshakeLimit) needsProof(peer net.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	// The unproven are one source, so they must be asked for proof well before they would be refused.
	if h.total < min(maxUnproven, h.most/4) || h.keepsReplies(peer) {
		return false
	}
	h.retried.Inc()
	return true
}

// A handshakeSlot is kept in a QUIC connection's context.
type handshakeSlot struct {
	taken time.Time
	peer  net.Addr
	// free is for a connection that has been admitted.
	free func()
	// newerStamp is for the branch if it is refused. It is set while its hello is read.
	newerStamp []byte
}

type slotKey struct{}

func slotIn(ctx context.Context) *handshakeSlot { return ctx.Value(slotKey{}).(*handshakeSlot) }
func slotOf(q *quic.Conn) *handshakeSlot        { return slotIn(q.Context()) }

// begin is QUIC's ConnContext. It runs before the connection is given any memory.
func (h *handshakeLimit) begin(ctx context.Context, peer *quic.ClientInfo) (context.Context, error) {
	var source netip.Prefix
	if peer.AddrVerified {
		source = peeraddr.Source(peer.RemoteAddr)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.refuses(source, peer) {
		h.refused.Inc()
		return nil, errTooManyHandshakes
	}
	h.held[source]++
	h.total++
	var forget func()
	if h.keepsReplies(peer.RemoteAddr) {
		h.enveloped++
		forget = h.envelopes.keep(peer.RemoteAddr.(*meteredRoute))
	}
	release := sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if forget != nil {
			h.enveloped--
			forget()
		}
		h.total--
		h.held[source]--
		if h.held[source] == 0 {
			delete(h.held, source)
		}
	})
	spare := context.AfterFunc(ctx, func() { time.AfterFunc(failurePenalty, release) })
	slot := &handshakeSlot{taken: time.Now(), peer: peer.RemoteAddr, free: func() { spare(); release() }}
	return context.WithValue(ctx, slotKey{}, slot), nil
}

// refuses decides on a new handshake. The caller holds mu.
func (h *handshakeLimit) refuses(source netip.Prefix, peer *quic.ClientInfo) bool {
	addr := peer.RemoteAddr.String()
	if time.Since(h.refusals[addr]) < refusalStands {
		return true
	}
	full := h.held[source] >= h.most-h.total
	if full && peer.AddrVerified {
		if len(h.refusals) >= maxRefusals {
			clear(h.refusals)
		}
		h.refusals[addr] = time.Now()
	}
	return full
}
