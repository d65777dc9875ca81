// Package link carries calls from coordinators to branches, over UDP. Branches
// dial out; coordinators call. A QUIC handshake with mutual TLS opens a connection
// (quic.go), and its keys seal the packets that follow (packet.go).
//
// A round is one call to each of thousands of branches and waits for the
// slowest, so even rare loss strikes nearly every round. Messages therefore go
// with enough copies or parity that they almost never wait for a
// retransmission (redundancy.go, message.go). Each end learns its way of the
// link from the other's acknowledgements (path.go, rate.go, loss.go), and paces what
// it sends to that rate and to Treetop's share of it (pacer.go, share.go, uplink.go).
// A coordinator also learns and keeps to the capacity of its own port (port.go).
//
// The two ends share that machinery (mux.go, endpoint.go) and differ in their part of a
// call: conn.go and call.go ask, serve.go answers. docs/link.md has the protocol.
package link

import (
	"context"
	"errors"
	"time"
)

const (
	// MaxMessage is the longest request, reply or page, in bytes.
	MaxMessage = 16 << 20
	// MaxCalls is how many calls may be open on one connection.
	MaxCalls = 256
	// maxUnread bounds the memory that one connection's replies hold before their callers have read them.
	maxUnread = 3 * MaxMessage
	// DefaultShare is the part of a link that Treetop takes unless told otherwise.
	DefaultShare = 0.5
)

// ErrClosed is wrapped by the error of a call whose connection has ended.
var ErrClosed = errors.New("the connection has ended")

// ErrTooLong is wrapped by the error of a call whose reply is beyond its
// MaxReply, or does not fit beside the connection's other unread replies.
var ErrTooLong = errors.New("its reply is too long")

// A Class says how a call competes for its link.
type Class uint8

const (
	// Urgent is for small calls that someone is waiting for. They go ahead of all
	// others, and the last seventh of the share is kept for them. A message of over 4 KB counts as Ordinary.
	Urgent Class = iota
	// Ordinary is for the other calls that someone is waiting for.
	Ordinary
	// Background yields to both, and leaves them much of the share.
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
	// MaxReply bounds the reply, or each page of it, in bytes; 0 means MaxMessage.
	MaxReply int
	// Slack is how much later than its own round trip the call may finish at no
	// cost. If that is time enough to repair a loss, fewer copies are sent.
	Slack time.Duration
	// Deliver, if set, takes the place of Call.Next. It gets the reply or an error, once.
	// For a paged call it gets each page and then an error, io.EOF if all is well, and after
	// each page it gets nothing until Call.Resume. It may run before Conn.Call has returned.
	// It holds up the connection and perhaps all others, so it must only pass its arguments on.
	Deliver func(message []byte, err error)
}

// A Handler serves the calls of one connection.
type Handler interface {
	// Serve runs at most once for each call, and concurrently with other calls.
	// It calls send once, or for a paged call once for each page in turn, and must
	// not change a message afterwards. If it fails before its reply is whole, so
	// does the call.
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
	// UpCredit and DownCredit are the bytes of Ordinary calls that may still go at that rate before the share binds.
	UpCredit, DownCredit float64
	// Share is the part of those rates that a long transfer gets once its credit is spent.
	Share float64
	// Loss is the part of packets that is lost, each way.
	Loss float64
	// Miss is the chance that a small urgent call without slack needs a repair,
	// because it or its reply is lost with all its copies.
	Miss float64
	// LastHeard is when the branch last sent anything.
	LastHeard time.Time
	// Silent means that heartbeats go unanswered: treat the branch as down.
	Silent bool
	// Sent and Received are wire bytes, IP and UDP headers included.
	Sent, Received int64
}

// Progress is how far a call has got.
type Progress struct {
	// Heard is the last sign of this call from the branch, or zero before the first.
	// A wait in this end's own queue, or behind a long message that is getting
	// through, is not the branch's silence, and counts as a sign.
	Heard time.Time
	// Worked is the last sign that something else than the link holds the call up: the branch's work, or a wait for the share.
	Worked time.Time
	// Received of the Announced bytes of reply have arrived.
	Received, Announced int
}
