package link

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

// A frame's kind is the low four bits of its first
// byte. A receiver ignores kinds that it does not know, and whatever follows
// the fields that it does, so that either can be added without a new version.
const (
	kindPadding = iota
	kindWhole
	kindPiece
	kindNeed
	kindWorking
	kindBeat
	kindReport
	kindCopy
	kindChunk
	kindGrant
	kindClose
	kindChallenge
	kindResponse
	kindTrain
	kindTiming
	kindQueued

	kindMask = 0x0f
)

// flags are the high bits of the first byte of a whole message, a piece or a chunk.
type flags byte

const (
	classShift       = 4
	flagPaged  flags = 1 << 6 // on a request
	flagLast   flags = 1 << 6 // on a chunk, which then ends the reply
	flagFailed flags = 1 << 7 // on a reply or a last chunk, which is then the text of an error
)

func (f flags) class() Class { return Class(f >> classShift & 3) }

const (
	// These keep a need, and a list of working calls, within one packet.
	maxSpans   = 128
	maxWorking = 128

	maxCoordinators = 64
)

// Slack travels in these units, in one byte.
const (
	slackUnit = 10 * time.Millisecond
	maxSlack  = 127 * slackUnit
)

// A header is what all pieces of a message have in common.
type header struct {
	call  uint64
	flags flags
	slack time.Duration
}

// A piece is a whole message, or one shard of its data or parity.
type piece struct {
	header
	// size is the message's. A piece with size == len(data) is the whole of it.
	size int
	// index counts a block's data shards first, and then its parity. For a
	// whole message it is 0 the first time, and above that for a copy.
	block, index int
	data         []byte
}

// A need asks for a message's data shards again: all of them if it has no spans.
type need struct {
	call  uint64
	spans []span
}

// A span is the shards from first up to but not including end. Spans ascend.
type span struct{ first, end int }

// working lists calls that the branch has heard of and is not done with.
type working []uint64

// Queued says of some calls that they are alive, but that the link holds them up, and not the branch or its share.
type queued []uint64

// A beat is the coordinator's heartbeat. It repeats all that a branch needs to
// know, so any beat makes up for the loss of those before it.
type beat struct {
	ledger  ledger
	nominal float64 // bytes a second
	share   float64
	rtt     time.Duration
	fleet   odds
	// believed is the last report received. The branch reports until it is right.
	believed report
	// overflowed means that the coordinator's port has lately dropped packets.
	overflowed bool
	// resetToken is left out once the branch has reported, which it does only after a beat.
	resetToken []byte
	// links is how many the coordinator has.
	links int
}

// A chunk is the next bytes of a paged reply.
type chunk struct {
	call  uint64
	flags flags
	// index counts the reply's chunks, and left the bytes of this page that come after this one.
	index, left int
	data        []byte
}

// A grant lets a branch send the chunks of a paged reply that are below a limit.
type grant struct {
	call  uint64
	limit int
}

// A closeFrame ends a connection, and is the error of one that has ended so.
type closeFrame struct {
	code   int
	reason string
	// received means that the other end sent it.
	received bool
}

func (f closeFrame) Error() string {
	if f.received {
		return "closed by the other end: " + f.reason
	}
	return f.reason
}

// A trainPart is one of a train's packets. Trains are numbered from 1.
type trainPart struct{ train, index int }

// A timing says how far apart a train's packets arrived on average and at most, and whether evenly so.
type timing struct {
	train        int
	gap, longest time.Duration
	steady       bool
}

// A challenge goes to a branch's new address, and the branch answers with a response of the same bytes.
type (
	challenge [8]byte
	response  challenge
)

// A report is what only the branch can know.
type report struct {
	kbps         int // the learned rate up
	coordinators int
	// debt is the KB, so far, that others have sent down the link on this connection's part of the share.
	debt int
}

// A ledger says which calls are over: those below next that are not open.
// Calls are numbered from 0, and one that is over never opens again.
type ledger struct {
	next uint64
	open []uint64 // ascending, each < next
}

func (l ledger) over(call uint64) bool {
	_, open := slices.BinarySearch(l.open, call)
	return call < l.next && !open
}

// merge takes in a ledger that may have been overtaken by a later one.
func (l *ledger) merge(other ledger) {
	if other.next >= l.next {
		*l = ledger{other.next, slices.DeleteFunc(other.open, l.over)}
	}
}

// Fractions travel as whole numbers of these parts.
const (
	shareParts = 1000
	lossParts  = 10000
	againParts = 1000
)

func appendNumbers[T int | uint64](b []byte, numbers ...T) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

func round(x float64) int { return int(math.Round(x)) }

func (p piece) encode() []byte {
	b := appendNumbers(append(make([]byte, 0, 20+len(p.data)), kindWhole|byte(p.flags)), p.call, uint64(p.slack/slackUnit))
	if p.size != len(p.data) {
		b[0] = kindPiece | byte(p.flags)
		b = appendNumbers(b, p.size, p.block, p.index)
	} else if p.index > 0 {
		b[0] = kindCopy | byte(p.flags)
	}
	return append(b, p.data...)
}

func (n need) encode() []byte {
	b := appendNumbers([]byte{kindNeed}, n.call, uint64(len(n.spans)))
	last := 0
	for _, s := range n.spans {
		b = appendNumbers(b, s.first-last, s.end-s.first)
		last = s.end
	}
	return b
}

func (w working) encode() []byte {
	return appendNumbers(appendNumbers([]byte{kindWorking}, len(w)), w...)
}

func (q queued) encode() []byte {
	return appendNumbers(appendNumbers([]byte{kindQueued}, len(q)), q...)
}

func (t beat) encode() []byte {
	b := appendNumbers([]byte{kindBeat}, t.ledger.next, uint64(len(t.ledger.open)))
	above := t.ledger.next
	for _, call := range slices.Backward(t.ledger.open) {
		b, above = appendNumbers(b, above-call), call
	}
	b = appendNumbers(b, round(t.nominal/bytesPerKbit), round(t.share*shareParts), int(t.rtt.Milliseconds()),
		round(t.fleet.loss*lossParts), round(t.fleet.again*againParts), t.believed.kbps, t.believed.coordinators, t.believed.debt, bit(t.overflowed))
	return appendNumbers(append(appendNumbers(b, len(t.resetToken)), t.resetToken...), t.links)
}

func (k chunk) encode() []byte {
	b := append(make([]byte, 0, 20+len(k.data)), kindChunk|byte(k.flags))
	return append(appendNumbers(b, k.call, uint64(k.index), uint64(k.left)), k.data...)
}

func (g grant) encode() []byte { return appendNumbers([]byte{kindGrant}, g.call, uint64(g.limit)) }

func (f closeFrame) encode() []byte {
	reason := f.reason[:min(len(f.reason), maxFailure)]
	return append(appendNumbers([]byte{kindClose}, f.code, len(reason)), reason...)
}

func (p trainPart) encode() []byte { return appendNumbers([]byte{kindTrain}, p.train, p.index) }

func (t timing) encode() []byte {
	return appendNumbers([]byte{kindTiming}, t.train, int(t.gap.Microseconds()), int(t.longest.Microseconds()), bit(t.steady))
}

func (c challenge) encode() []byte { return append([]byte{kindChallenge}, c[:]...) }
func (r response) encode() []byte  { return append([]byte{kindResponse}, r[:]...) }

func (r report) encode() []byte {
	return appendNumbers([]byte{kindReport}, r.kbps, r.coordinators, r.debt)
}

var errMalformed = errors.New("malformed frame")

// A reader takes numbers from a frame. After a bad one it gives only lower limits.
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

func (r *reader) challenge() (c challenge) {
	copy(c[:], r.bytes(len(c)))
	return c
}

func (r *reader) call() uint64          { return r.between(0, math.MaxInt64) }
func (r *reader) int(low, high int) int { return int(r.between(uint64(low), uint64(high))) }

// limited reads a measurement, which a later version may let range further.
func (r *reader) limited(low, high int) int { return min(max(r.int(0, math.MaxInt32), low), high) }

func (r *reader) microseconds() time.Duration {
	return time.Duration(r.limited(0, int(idleTimeout.Microseconds()))) * time.Microsecond
}

func (r *reader) report() report {
	return report{kbps: r.limited(minRate/bytesPerKbit, maxRate/bytesPerKbit), coordinators: r.limited(1, maxCoordinators), debt: r.int(0, math.MaxInt32)}
}

// decode returns one of the types above, or nil for a frame to ignore. Its bytes are not copied.
func decode(encoded []byte) (frame any, err error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	r := reader{rest: encoded[1:]}
	switch kind := encoded[0] & kindMask; kind {
	case kindWhole, kindCopy, kindPiece:
		p := piece{header: header{r.call(), flags(encoded[0] &^ kindMask), time.Duration(r.limited(0, int(maxSlack/slackUnit))) * slackUnit}}
		p.size = len(r.rest)
		if kind == kindCopy {
			p.index = 1
		} else if kind == kindPiece {
			p.size, p.block, p.index = r.int(0, MaxMessage), r.int(0, maxShards/blockShards), r.int(0, blockShards+maxParity-1)
			if len(r.rest) < minShard || len(r.rest) >= p.size {
				r.err = errMalformed
			}
		}
		p.data = r.rest
		frame = p
	case kindNeed:
		n, last := need{call: r.call()}, 0
		for range r.int(0, maxSpans) {
			first := last + r.int(0, maxShards)
			last = first + r.int(1, maxShards)
			n.spans = append(n.spans, span{first, last})
		}
		frame = n
	case kindWorking, kindQueued:
		w := make(working, r.int(0, maxWorking))
		for i := range w {
			w[i] = r.call()
		}
		if frame = w; encoded[0]&kindMask == kindQueued {
			frame = queued(w)
		}
	case kindBeat:
		t := beat{ledger: ledger{next: r.call()}}
		t.ledger.open = make([]uint64, r.int(0, MaxCalls))
		above := t.ledger.next
		for i := range slices.Backward(t.ledger.open) {
			above -= r.between(1, above)
			t.ledger.open[i] = above
		}
		t.nominal = float64(r.limited(minRate/bytesPerKbit, maxRate/bytesPerKbit)) * bytesPerKbit
		t.share = float64(r.limited(1, shareParts)) / shareParts
		t.rtt = time.Duration(r.limited(0, int(idleTimeout.Milliseconds()))) * time.Millisecond
		t.fleet = odds{float64(r.limited(0, lossParts)) / lossParts, float64(r.limited(0, againParts)) / againParts}
		t.believed, t.overflowed = r.report(), r.limited(0, 1) == 1
		t.resetToken = r.bytes(r.int(0, tokenBytes))
		t.links = r.limited(0, maxLinks)
		frame = t
	case kindReport:
		frame = r.report()
	case kindChunk:
		k := chunk{call: r.call(), flags: flags(encoded[0] &^ kindMask), index: r.int(0, maxPackets), left: r.int(0, MaxMessage)}
		k.data = r.rest
		frame = k
	case kindGrant:
		frame = grant{r.call(), r.int(0, math.MaxInt32)}
	case kindClose:
		frame = closeFrame{r.int(0, math.MaxInt32), string(r.bytes(r.int(0, maxFailure))), true}
	case kindTrain:
		frame = trainPart{r.int(1, math.MaxInt32), r.int(0, trainPackets-1)}
	case kindTiming:
		frame = timing{r.int(1, math.MaxInt32), r.microseconds(), r.microseconds(), r.limited(0, 1) == 1}
	case kindChallenge:
		frame = r.challenge()
	case kindResponse:
		frame = response(r.challenge())
	}
	if r.err != nil {
		return nil, r.err
	}
	return frame, nil
}
