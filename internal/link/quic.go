package link

import (
	"fmt"
	"net"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// This is the only file that imports QUIC, which is a fork: docs/link.md says how to move to a newer one.

// These are the same in upstream quic-go.
type (
	quicConn                 = quic.Conn
	quicTransport            = quic.Transport
	quicListener             = quic.Listener
	quicSocket               = quic.OOBCapablePacketConn
	quicClientInfo           = quic.ClientInfo
	quicSendStream           = quic.SendStream
	quicReceiveStream        = quic.ReceiveStream
	quicTransportError       = quic.TransportError
	quicApplicationError     = quic.ApplicationError
	quicApplicationErrorCode = quic.ApplicationErrorCode
)

func newTransport(socket net.PacketConn, resetKey *[32]byte) *quic.Transport {
	return &quic.Transport{Conn: socket, StatelessResetKey: (*quic.StatelessResetKey)(resetKey), DisableGSO: true}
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

const (
	// idleTimeout ends a connection from which nothing has been heard.
	idleTimeout = 20 * time.Second
	// udpOverhead is the IPv4 and UDP headers.
	udpOverhead = 28
	// datagramQueue is how many datagrams QUIC takes before SendDatagram blocks.
	datagramQueue = 32

	// A paged call's window starts small, and QUIC widens it only for a fast link
	// with a fast reader, up to twice what 2 Mb/s holds in 600 ms and a little more.
	firstStreamWindow = 64 << 10
	maxStreamWindow   = 384 << 10
	maxStreams        = 32
)

func quicConfig(streams int64) *quic.Config {
	return &quic.Config{
		EnableDatagrams:            true,
		DisablePathMTUDiscovery:    true,
		MaxIdleTimeout:             idleTimeout,
		MaxIncomingStreams:         -1,
		MaxIncomingUniStreams:      streams,
		InitialStreamReceiveWindow: firstStreamWindow,
		MaxStreamReceiveWindow:     maxStreamWindow,
		// Room for every stream, so that an unread one cannot hold up another.
		InitialConnectionReceiveWindow: 2 * maxStreams * maxStreamWindow,
		MaxConnectionReceiveWindow:     2 * maxStreams * maxStreamWindow,
	}
}

// keepSensor installs the sensor, at first and again whenever a NAT has moved
// the peer, since QUIC then goes back to its stock controller.
func (e *endpoint) keepSensor() {
	if addr := e.quic.RemoteAddr(); addr != e.remote {
		e.remote = addr
		e.quic.SetCongestionControl(&sensor{endpoint: e})
	}
}

// A sensor takes the place of QUIC's congestion controller. It holds nothing
// back, since the pacer has done that, and tells the endpoint each packet's fate.
//
// The stock controller cannot stay: it shrinks its window at every chance loss,
// and widens it only while it is full, which between questions is never.
type sensor struct {
	endpoint *endpoint
	rtt      congestion.RTTStatsProvider
}

var _ congestion.CongestionControlEx = (*sensor)(nil)

type (
	byteCount    = congestion.ByteCount
	packetNumber = congestion.PacketNumber
)

// SetRTTStatsProvider also puts QUIC's probe timeout off until after the pulse's
// probes. On a steady link it would fire for any packet that is longer than
// usual, and each time write off all that is in flight as lost.
func (s *sensor) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) {
	s.rtt = rtt
	rtt.SetMaxAckDelay(beatEvery)
}

func (s *sensor) OnPacketSent(at monotime.Time, _ byteCount, number packetNumber, size byteCount, wantsAck bool) {
	e, now := s.endpoint, at.ToTime()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.uplink != nil {
		e.ownSent += int64(size) + udpOverhead
		e.path.beside = e.uplink.sent.Add(int64(size)+udpOverhead) - e.ownSent
	}
	if wantsAck {
		e.path.send(now, int64(number), int(size)+udpOverhead)
		e.pulse.sent(now)
		e.queued = max(e.queued-1, 0)
	} else {
		e.pacer.all.add(now, int(size)+udpOverhead, e.path.rate)
	}
	e.port.sent(now, int(size)+udpOverhead, wantsAck)
}

func (s *sensor) OnCongestionEventEx(_ byteCount, at monotime.Time, acked []congestion.AckedPacketInfo, _ []congestion.LostPacketInfo) {
	if len(acked) == 0 {
		return
	}
	e, now := s.endpoint, at.ToTime()
	e.mu.Lock()
	defer e.mu.Unlock()
	held, rate := e.path.full() || e.pacer.crowded(&e.path), e.path.rate
	if e.path.sent-e.path.settled > longMessage {
		e.pulse.lastFlow = now
	}
	for _, packet := range acked {
		e.path.acknowledge(int64(packet.PacketNumber))
	}
	e.path.settle(now, s.rtt.LatestRTT(), s.rtt.MinRTT(), e.port)
	e.port.received(now, 1, 0)
	e.pulse.answered(now, &e.path)
	if e.path.flight == nil && !e.sending {
		e.queued = 0 // QUIC may have dropped some
	}
	if held || rate != e.path.rate {
		e.wakeBy(now)
	} else if e.path.flight == nil {
		e.wakeBy(e.path.trainAt)
	}
}

func (*sensor) CanSend(byteCount) bool                                          { return true }
func (*sensor) HasPacingBudget(monotime.Time) bool                              { return true }
func (*sensor) TimeUntilSend(byteCount) monotime.Time                           { return 0 }
func (*sensor) GetCongestionWindow() byteCount                                  { return MaxMessage }
func (*sensor) InSlowStart() bool                                               { return false }
func (*sensor) InRecovery() bool                                                { return false }
func (*sensor) MaybeExitSlowStart()                                             {}
func (*sensor) OnPacketAcked(packetNumber, byteCount, byteCount, monotime.Time) {}
func (*sensor) OnCongestionEvent(packetNumber, byteCount, byteCount)            {}
func (*sensor) OnRetransmissionTimeout(bool)                                    {}
func (*sensor) SetMaxDatagramSize(byteCount)                                    {}
