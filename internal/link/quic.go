package link

import (
	"fmt"
	"time"

	"github.com/quic-go/quic-go"
)

// Only this file and apply.go import QUIC. A QUIC connection lasts only for the
// handshake: it proves both identities and the branch's address, agrees on the
// protocol and the keys, and carries a refusal.

type (
	quicConn           = quic.Conn
	quicTransport      = quic.Transport
	quicListener       = quic.Listener
	quicClientInfo     = quic.ClientInfo
	quicTransportError = quic.TransportError
)

func newTransport(m *mux) *quic.Transport { return &quic.Transport{Conn: handshakeSocket{m}} }

func quicConfig() *quic.Config {
	return &quic.Config{DisablePathMTUDiscovery: true, MaxIdleTimeout: idleTimeout, MaxIncomingStreams: -1, MaxIncomingUniStreams: -1}
}

// protocols are the names of this package's protocol, newest first. A node speaks
// only the first. It offers the others so that it can tell an older peer so.
var protocols = []string{"treetop/2", "treetop/1"}

// checkProtocol says to upgrade a peer that is older.
func checkProtocol(q *quic.Conn, peer string) error {
	if spoken := q.ConnectionState().TLS.NegotiatedProtocol; spoken != protocols[0] {
		return fmt.Errorf("the %s speaks %s, which is older than %s: upgrade the %[1]s", peer, spoken, protocols[0])
	}
	return nil
}

// firstRTT returns the round trip as far as a handshake that took so long has shown it. At a server, QUIC
// may have timed no packet yet and gives a guess of 100 ms. Too short a round trip brings needless probes and trains.
func firstRTT(s quic.ConnectionStats, took time.Duration) time.Duration {
	if s.MeanDeviation == 0 {
		return max(s.MinRTT, took)
	}
	return s.MinRTT
}

// handshakeTraffic returns what a handshake has cost so far.
func handshakeTraffic(q *quic.Conn) traffic {
	s := q.ConnectionStats()
	return traffic{int64(s.BytesSent + udpOverhead*s.PacketsSent), int64(s.BytesReceived + udpOverhead*s.PacketsReceived)}
}
