package link

import (
	"fmt"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A QUIC connection lasts only for the handshake: it proves both identities and the
// branch's address, agrees on the protocol and the keys, and carries a refusal.

func newTransport(m *mux) *quic.Transport {
	return &quic.Transport{Conn: handshakeSocket{m}, ConnectionIDLength: len(dialID{})}
}

// leastPacket is the least that QUIC allows. It fits a tunnel of 1,280 bytes.
const leastPacket = 1200

func quicConfig() *quic.Config {
	return &quic.Config{
		InitialPacketSize: leastPacket, DisablePathMTUDiscovery: true, MaxIdleTimeout: protocol.IdleTimeout,
		MaxIncomingStreams: -1, MaxIncomingUniStreams: -1,
	}
}

// protocols are the names of the protocol, with its packets and its messages, newest first. A node speaks
// only the first. It agrees to the others so that it can tell an older peer so.
var protocols = []string{"treetop/7", "treetop/6", "treetop/5", "treetop/4", "treetop/3", "treetop/2", "treetop/1"}

// dialledProtocols are those that a branch offers. With more, a hello with a stamp may take another packet.
var dialledProtocols = protocols[:2:2]

// checkProtocol says to upgrade a peer that is older.
func checkProtocol(q *quic.Conn, peer string) error {
	if spoken := q.ConnectionState().TLS.NegotiatedProtocol; spoken != protocols[0] {
		return fmt.Errorf("the %s speaks %s, which is older than %s: upgrade the %[1]s", peer, spoken, protocols[0])
	}
	return nil
}

// firstRTT returns the round trip as far as a handshake that took so long has shown it. At a server, QUIC
// may have timed no packet yet and gives a guess of 100 ms. Too short a round trip brings needless probes.
func firstRTT(s quic.ConnectionStats, took time.Duration) time.Duration {
	if s.MeanDeviation == 0 {
		return max(s.MinRTT, took)
	}
	return s.MinRTT
}
