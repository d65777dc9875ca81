package protocol

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

// A frame is one thing that an end says.
type frame interface{ appendTo([]byte) []byte }

// A frame's kind is the low four bits of its first byte. A receiver ignores kinds that it does
// not know, and whatever follows the fields that it does, so either can be added without a new version.
const (
	kindPadding = iota
	kindWhole
	kindPiece
	kindStatus
	kindBeat
	kindReport
	kindGrant
	kindClose
	kindChallenge
	kindResponse
	kindKnock
	kindBundle

	kindMask = 0x0f
)

// flags are the high bits of the first byte of a piece.
type flags byte

const (
	priorityShift       = 4
	flagPaged     flags = 1 << 6 // on a request
	flagLast      flags = 1 << 6 // on an empty page, which ends the reply
	flagFailed    flags = 1 << 7 // on a reply or page, which is then the text of an error
)

func (f flags) priority() Priority { return Priority(f >> priorityShift & 3) }

const (
	// maxText is how much of an error's text is sent.
	maxText = 1000
	// A share travels as a whole number of shareParts.
	shareParts = 1000
)

// Padding is so many bytes that mean nothing.
type padding int

// A header is what all pieces of a message have in common.
type header struct {
	call  uint64
	flags flags
	// page counts the messages of a paged reply.
	page int
}

// A piece is a whole message, or one shard of its data or parity.
type piece struct {
	header
	// size is the message's. A piece with size == len(data) is the whole of it.
	size int
	// index counts the data shards first, and then the parity.
	index int
	data  []byte
	delay delay
}

// A bundle is several pieces that share a packet.
type bundle []piece

// A status shows that the branch is alive, and lists the calls whose replies it is still making, in ascending order.
type status []uint64

// A beat is the coordinator's heartbeat. It repeats all that a branch needs to
// know, so any beat makes up for the loss of those before it.
type beat struct {
	openCalls openCalls
	roster    float64 // bytes a second
	share     float64
	rtt       time.Duration
	// testAfter is when it will be this branch's turn to test its rate.
	testAfter time.Duration
	// congested means that the coordinator's own port is in trouble.
	congested bool
	// links is how many the coordinator has.
	links int
	// leeway is the End's.
	leeway time.Duration
	// Until the branch has reported, before is what the link had lately carried for this coordinator
	// when the connection began, and usual is the rate that a test had found by then, or 0.
	before *traffic
	usual  float64
}

// A report is what only the branch can know.
type report struct {
	// rate and usual are those of the way up. Until the first test has ended, usual is 0.
	rate, usual float64
	// The connection has part of the share, and has due while it is asking.
	part, due float64
	// handshakes is the bytes that the branch's dials have drawn down the link since this connection began.
	handshakes int
	// down is the bytes that have come down the link in each second, the present one first.
	down [slots]int
	// detoured means that the branch has taken the connection's packets from an address that it did not dial.
	detoured bool
	// cramped means that replies may be waiting for the share. The coordinator cannot count all that has used it, such as a test or its predecessor's replies.
	cramped bool
}

// A grant says how many pages of a reply its caller has taken.
type grant struct {
	call  uint64
	taken int
}

// A knock says that the branch has news, and would like to be called.
type knock struct{}

// Closed is the frame that ends a connection, and the error of one that has ended so.
type Closed struct {
	Code   int
	Reason string
	// Received means that the other end sent it.
	Received bool
}

// Why a connection was closed.
const (
	CodeClosed = iota
	CodeRefused
	CodeMalformed
	CodeReplaced
)

func (f Closed) Error() string {
	if f.Received {
		return "closed by the other end: " + f.Reason
	}
	return f.Reason
}

// A Challenge goes to a branch's new address, and the branch answers with a response of the same bytes.
type (
	Challenge [8]byte
	response  Challenge
)

// openCalls says which calls are over: those below next that are not open.
// Calls are numbered from 0, and one that is over never opens again.
type openCalls struct {
	next uint64
	open []uint64 // ascending, each < next
}

func (o openCalls) over(call uint64) bool {
	_, open := slices.BinarySearch(o.open, call)
	return call < o.next && !open
}

// merge takes in a list that may have been overtaken by a later one.
func (o *openCalls) merge(other openCalls) {
	if other.next >= o.next {
		*o = openCalls{other.next, slices.DeleteFunc(other.open, o.over)}
	}
}

func appendNumbers[T int | uint64](b []byte, numbers ...T) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// appendCalls writes ascending numbers, each as its distance from the one before.
func appendCalls(b []byte, calls []uint64) []byte {
	b = appendNumbers(b, len(calls))
	last := uint64(0)
	for _, call := range calls {
		b, last = appendNumbers(b, call-last), call
	}
	return b
}

func (p padding) appendTo(b []byte) []byte { return append(b, make([]byte, p)...) }

func (p piece) appendTo(b []byte) []byte {
	// Most messages are no later page, so their delay has the place of its number.
	second := p.delay.pack() << 1
	if p.page > 0 {
		second = uint64(p.page)<<1 | 1
	}
	if p.size == len(p.data) {
		b = appendNumbers(append(b, kindWhole|byte(p.flags)), p.call, second)
	} else {
		b = appendNumbers(append(b, kindPiece|byte(p.flags)), p.call, second)
		b = appendNumbers(b, p.size, p.index)
	}
	return append(b, p.data...)
}

// Each piece of a bundle comes after lengthBytes, which give its length.
const lengthBytes = 2

func (all bundle) appendTo(b []byte) []byte {
	b = append(b, kindBundle)
	for _, p := range all {
		at := len(b)
		b = p.appendTo(append(b, 0, 0))
		binary.BigEndian.PutUint16(b[at:], uint16(len(b)-at-lengthBytes))
	}
	return b
}

func (s status) appendTo(b []byte) []byte { return appendCalls(append(b, kindStatus), s) }

func (t beat) appendTo(b []byte) []byte {
	b = appendCalls(appendNumbers(append(b, kindBeat), t.openCalls.next), t.openCalls.open)
	b = appendNumbers(b, int(t.roster), thousandths(t.share), int(t.rtt.Milliseconds()),
		int(t.testAfter.Milliseconds()), bit(t.congested), t.links, int(t.leeway.Milliseconds()), int(t.usual), bit(t.before != nil))
	if t.before != nil {
		b = appendNumbers(appendNumbers(b, t.before.received[:]...), t.before.sent[:]...)
	}
	return b
}

func (r report) appendTo(b []byte) []byte {
	b = appendNumbers(append(b, kindReport), int(r.rate), int(r.usual), thousandths(r.part), thousandths(r.due), r.handshakes)
	return appendNumbers(appendNumbers(b, r.down[:]...), bit(r.detoured), bit(r.cramped))
}

func (g grant) appendTo(b []byte) []byte {
	return appendNumbers(append(b, kindGrant), g.call, uint64(g.taken))
}

func (knock) appendTo(b []byte) []byte { return append(b, kindKnock) }

func (f Closed) appendTo(b []byte) []byte {
	reason := f.Reason[:min(len(f.Reason), maxText)]
	return append(appendNumbers(append(b, kindClose), f.Code, len(reason)), reason...)
}

func (c Challenge) appendTo(b []byte) []byte { return append(append(b, kindChallenge), c[:]...) }
func (r response) appendTo(b []byte) []byte  { return append(append(b, kindResponse), r[:]...) }

var errMalformed = errors.New("malformed frame")

// A reader takes numbers from a body or a frame. After a bad one it gives only lower limits.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) between(low, high uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if r.err != nil || size <= 0 || n < low || n > high {
		r.err = errMalformed
		return low
	}
	r.rest = r.rest[size:]
	return n
}

// bytes returns so many, or nil if there are none or too few.
func (r *reader) bytes(n int) (b []byte) {
	if n > len(r.rest) {
		r.err = errMalformed
	} else if n > 0 && r.err == nil {
		b, r.rest = r.rest[:n], r.rest[n:]
	}
	return b
}

func (r *reader) int(low, high int) int { return int(r.between(uint64(low), uint64(high))) }
func (r *reader) call() uint64          { return r.between(0, math.MaxInt64) }
func (r *reader) count() int            { return r.int(0, math.MaxInt32) }
func (r *reader) bool() bool            { return r.count() != 0 }

// limited reads a measurement, which a later version may let range further.
func (r *reader) limited(low, high int) int { return min(max(r.count(), low), high) }

func (r *reader) rate() float64 { return float64(r.limited(minRate, maxRate)) }

func (r *reader) milliseconds(most time.Duration) time.Duration {
	return time.Duration(r.limited(0, int(most.Milliseconds()))) * time.Millisecond
}

func (r *reader) calls() []uint64 {
	calls, last := make([]uint64, r.int(0, MaxCalls)), uint64(0)
	for i := range calls {
		last += r.between(uint64(min(i, 1)), math.MaxInt64/MaxCalls)
		calls[i] = last
	}
	return calls
}

func (r *reader) challenge() (c Challenge) {
	copy(c[:], r.bytes(len(c)))
	return c
}

func (r *reader) piece(first byte) piece {
	p := piece{header: header{call: r.call(), flags: flags(first &^ kindMask)}}
	if second := r.count(); second&1 != 0 {
		p.page = second >> 1
	} else {
		p.delay = unpackDelay(second >> 1)
	}
	p.size = len(r.rest)
	if first&kindMask == kindPiece {
		p.size, p.index = r.int(0, MaxMessage), r.count()
		if len(r.rest) < minShard || len(r.rest) >= p.size {
			r.err = errMalformed
		}
	}
	p.data = r.rest
	return p
}

func (r *reader) bundle() (all bundle) {
	for len(r.rest) > 0 && r.err == nil {
		var encoded []byte
		if length := r.bytes(lengthBytes); length != nil {
			encoded = r.bytes(int(binary.BigEndian.Uint16(length)))
		}
		if len(encoded) == 0 || encoded[0]&kindMask != kindWhole && encoded[0]&kindMask != kindPiece {
			r.err = errMalformed
			break
		}
		inner := reader{rest: encoded[1:]}
		all = append(all, inner.piece(encoded[0]))
		r.err = inner.err
	}
	return all
}

// decode returns a frame, or nil for one to ignore. Its bytes are not copied.
func decode(encoded []byte) (f frame, err error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	r := reader{rest: encoded[1:]}
	switch encoded[0] & kindMask {
	case kindPadding:
		f = padding(len(encoded))
	case kindWhole, kindPiece:
		f = r.piece(encoded[0])
	case kindBundle:
		f = r.bundle()
	case kindStatus:
		f = status(r.calls())
	case kindBeat:
		f = beat{
			openCalls: openCalls{r.call(), r.calls()}, roster: r.rate(), share: r.fraction(),
			rtt: r.milliseconds(IdleTimeout), testAfter: r.milliseconds(time.Hour), congested: r.bool(), links: r.count(),
			leeway: r.milliseconds(longestTrip), usual: float64(r.limited(0, maxRate)), before: r.traffic(),
		}
	case kindReport:
		f = r.report()
	case kindGrant:
		f = grant{r.call(), r.count()}
	case kindClose:
		f = Closed{r.count(), string(r.bytes(r.int(0, maxText))), true}
	case kindChallenge:
		f = r.challenge()
	case kindResponse:
		f = response(r.challenge())
	case kindKnock:
		f = knock{}
	}
	if r.err != nil {
		return nil, r.err
	}
	return f, nil
}

func thousandths(fraction float64) int { return int(math.Round(fraction * shareParts)) }

func (r *reader) fraction() float64 { return float64(r.limited(1, shareParts)) / shareParts }

func (r *reader) seconds() (bytes [slots]int) {
	for i := range bytes {
		bytes[i] = r.count()
	}
	return bytes
}

func (r *reader) traffic() *traffic {
	if !r.bool() {
		return nil
	}
	return &traffic{received: r.seconds(), sent: r.seconds()}
}

func (r *reader) report() report {
	return report{
		rate: r.rate(), usual: float64(r.limited(0, maxRate)), part: r.fraction(), due: r.fraction(),
		handshakes: r.count(), down: r.seconds(), detoured: r.bool(), cramped: len(r.rest) > 0 && r.bool(),
	}
}
