// Package link carries calls from coordinators to branches over QUIC with mutual TLS.
// Branches dial out; coordinators call.
package link

import (
	"context"
	"errors"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// MaxMessage is the longest request, reply or page, in bytes.
	MaxMessage = 16 << 20
	// DefaultShare is the part of a link that Treetop takes unless told otherwise.
	DefaultShare = 0.5

	protocol    = "treetop/1"
	heartbeat   = time.Second
	silentAfter = 4 * time.Second
)

// ErrClosed is wrapped by the error of a call whose connection has ended.
var ErrClosed = errors.New("the connection has ended")

// A Class says how a call competes for its link.
type Class uint8

const (
	// Urgent is for calls that someone is waiting for.
	Urgent Class = iota
	// Background yields to Urgent.
	Background
	// Exempt ignores the share. It is for the yardstick plan.
	Exempt
)

// A Request starts a call.
type Request struct {
	// Body must not change after the call starts. Many calls may share it.
	Body  []byte
	Class Class
	// Paged asks for a reply of any number of messages, sent as fast as they are read.
	Paged bool
}

// A Handler serves the calls of one connection.
type Handler interface {
	// Serve runs at most once for each call, and concurrently with other calls.
	// It calls send once, or for a paged call once for each page, and must not
	// change a message afterwards. If it fails, so does the call.
	Serve(ctx context.Context, request []byte, send func([]byte) error) error
	// Close runs once the connection has ended and every Serve has returned.
	Close()
}

// Stats is what a coordinator knows of a link. Up is from the branch to the coordinator.
type Stats struct {
	// RTT is the round trip of a small message on an idle link.
	RTT time.Duration
	// Up and Down are the bytes of message a second that a large message can expect.
	Up, Down float64
	// UpCredit and DownCredit are the bytes that may still go at that rate before the share binds.
	UpCredit, DownCredit float64
	// Share is the part of the link that Treetop may take over time.
	Share float64
	// Loss is the part of packets that is lost, each way.
	Loss float64
	// LastHeard is when the branch last sent anything.
	LastHeard time.Time
	// Silent means that heartbeats have stopped: treat the branch as down.
	Silent bool
	// Sent and Received are wire bytes, IP and UDP headers included.
	Sent, Received int64
}

// Progress is how far a call has got.
type Progress struct {
	// Heard is the last sign of this call from the branch, or zero before the first.
	Heard time.Time
	// Received of the Announced bytes of reply have arrived.
	Received, Announced int
}

func quicConfig() *quic.Config {
	return &quic.Config{
		EnableDatagrams:            true,
		DisablePathMTUDiscovery:    true,
		InitialStreamReceiveWindow: 64 << 10,
		MaxStreamReceiveWindow:     384 << 10,
		MaxIncomingStreams:         256,
	}
}
