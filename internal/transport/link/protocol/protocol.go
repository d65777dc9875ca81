// Package protocol is what the two ends of a link say to each other, and when.
//
// It has no sockets, goroutines or clock. Packets and the time go in, and packets
// come out through a function. Package link runs it over UDP, and the simulation
// runs the same code on a virtual clock. Times are durations since any one origin.
//
// A Caller (caller.go) is a coordinator's end, and a Server (server.go) a branch's.
// Both are built on an End (end.go), which follows four rules:
//
//   - A message is cut into pieces and given parity, so that it seldom waits for a
//     repair. A piece that is missed even so is sent again (message.go).
//   - Packets leave one at a time at the link's rate, the shortest first (queue.go), while
//     every window of 20 s has room for them (share.go, parts.go, past.go).
//   - The rate is what a test has shown, up to the roster's (ratetest.go), until the link is seen to fall behind (rate.go).
//   - Acknowledgements are the only evidence about the link (receive.go, path.go, probe.go).
//
// Only a Fleet is safe for concurrent use. docs/internals/link.md has the formats.
package protocol

import (
	"errors"
	"math"
	"time"
)

const (
	// MaxMessage is the longest request, reply or page, in bytes.
	MaxMessage = 16 << 20
	// MaxCalls is how many calls may be open on one connection.
	MaxCalls = 256
	// ShareWindow is the time over which Treetop keeps to its share of a link.
	ShareWindow = 20 * time.Second
	// IdleTimeout ends a connection whose other end has stopped answering.
	IdleTimeout = 20 * time.Second
	// BytesPerKbit converts a roster's rates to the bytes a second that are used here.
	BytesPerKbit = 125

	// Never is later than any time, and longAgo is earlier. Durations can be added to both.
	Never   = time.Duration(math.MaxInt64 / 2)
	longAgo = -Never / 2
)

// ErrClosed is wrapped by the error of a call whose connection has ended.
var ErrClosed = errors.New("the connection has ended")

// ErrTooLong is wrapped by the error of a call whose reply is beyond its
// MaxReply, or does not fit beside the connection's other unread replies.
var ErrTooLong = errors.New("its reply is too long")

// A Priority says how a call competes for its link. Urgent and Ordinary go first, and then the others in order.
type Priority uint8

const (
	// Urgent and Ordinary are for calls that someone is waiting for. They differ only in the
	// scheduler's queue: on a link the shorter message goes first, and leaves a reserve to shorter ones.
	Urgent Priority = iota
	Ordinary
	// Exempt ignores the share. It is for the plan "tput", which others are compared with.
	Exempt
	// Background uses only what leaves the others room for a burst.
	Background
)

// A Request starts a call.
type Request struct {
	// Body must not change after the call starts. Many calls may share it.
	Body     []byte
	Priority Priority
	// Paged asks for a reply of any number of messages, sent as fast as they are read.
	Paged bool
	// MaxReply bounds the reply, or each page of it, in bytes; 0 means MaxMessage.
	MaxReply int
	// MoreReply, if not nil, returns how far a reply may go beyond that. It is called only for one that does, and must not block.
	MoreReply func() int
	// Deliver gets the reply or an error, once. For a paged call it gets each page and then
	// an error, io.EOF if all is well, and after each page it gets nothing until Resume.
	// It may run before Call has returned. It holds up the connection and perhaps all
	// others, so it must only pass its arguments on.
	Deliver func(message []byte, err error)
}

// Stats is what a coordinator knows of a link. Up is from the branch to the coordinator.
type Stats struct {
	// RTT is the round trip of a small message on an idle link.
	RTT time.Duration
	// Up and Down are the bytes of message a second that a large message can expect.
	// Several coordinators each send at only their part of Down, but that is still more than their Share of it.
	Up, Down float64
	// UpCredit and DownCredit are the bytes of Ordinary calls that may still go at that rate before the share binds.
	UpCredit, DownCredit float64
	// Share is the part of those rates that a long transfer gets once its credit is spent. It and
	// the credits are what a question would get. Upkeep alone gets less while another coordinator is asking.
	Share float64
	// Silent means that heartbeats go unanswered: treat the branch as down.
	Silent bool
	// Slowed means that the link is seen to deliver far less than it used to.
	Slowed bool
	// Harmed means that it has lost several packets at once, or some of its rate, in the last few seconds.
	Harmed bool
	// Untested means that the link's first test has not ended, so Up and Down are only the roster's.
	Untested bool
}

// Progress is the evidence that a branch is holding a call up.
type Progress struct {
	// Silence is how long the branch has given no sign of the call, since its request left.
	// It is 0 while the call waits for the coordinator, and once the reply is whole.
	Silence time.Duration
	// Unanswered is how many packets in a row should have drawn a sign by now. It first rises about a round trip and
	// 0.3 to 0.45 s after a request. Chance loss seldom makes it 2, but a host that stalls can make it anything.
	Unanswered int
	// Work is how long the branch has been saying that it is still making the reply, or its next page.
	Work time.Duration
	// Lag is the time since the request left, less the usual round trip, the branch's work, and the time that all which has come up
	// the link since should have taken. It is 0 while the call waits for the coordinator or for the share, and once the reply is whole.
	Lag time.Duration
	// Needs is how long the whole reply takes of the link's share. It is 0 until a piece has told its size, and for pages and untested links.
	Needs time.Duration
	// Timing is zero until the reply is whole, and for pages.
	Timing Timing
}

// airtime returns how long so many bytes take at a rate.
func airtime(bytes int, rate float64) time.Duration { return seconds(float64(bytes) / rate) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
