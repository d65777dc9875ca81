package wire

// Most of a request or a reply is the same as in the last one of its kind. So each travels in
// shorthand: as its differences from a template that both ends have kept of an earlier call.
// The head of a message (all but its reads or parts) has one template, and each read with its part another.
//
// Shorthand loses nothing. The reader gets the very message that was written, so nothing above
// this layer depends on it. That holds if both ends use the same template, which three rules ensure:
//
//  1. Templates are in numbered slots of one connection, and end with it. The coordinator says which slot to use and which to fill.
//  2. It uses a slot only once it has read the reply that filled it, and fills none that an open call uses or fills.
//  3. Requests have rising serials. A branch lets no request use or fill a slot that a later one has filled.
//
// By the second, the third can only ever stop a call that the coordinator has given up.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/fernway/treetop/internal/core/coding"
)

// MaxSlots is how many templates a connection may have. Slot 0 is always empty, and is never filled.
const MaxSlots = 255

// mostItems bounds the reads or parts that are decoded. It is above MaxReads, since the callers have better words for a few too many.
const mostItems = 2 * MaxReads

var (
	requestLayout, readLayout, replyLayout, partLayout *layout
	pinField, progressField, claimsField               fieldID
)

func init() {
	file_session_proto_init() // the layouts need its descriptors
	requestLayout = newLayout(&Request{}, "reads.reads", "", "reads")
	readLayout = newLayout(&Read{}, "", "ask", "selection", "ask", "ask.report", "ask.recap", "ask.list", "ask.keys")
	replyLayout = newLayout(&Reply{}, "parts", "", "snapshot", "standing", "standing.coverage", "standing.tip")
	partLayout = newLayout(&Part{}, "", "tell", "snapshot", "tell", "tell.report", "tell.outline")

	requestLayout.echoed, replyLayout.echoed = requestLayout.ids["known_seq"], replyLayout.ids["snapshot.seq"]
	readLayout.echoed, partLayout.echoed = readLayout.ids["ask.report.base"], partLayout.ids["tell.report.digest"]
	pinField = readLayout.ids["pin"]
	progressField, claimsField = replyLayout.ids["standing.progress"], replyLayout.ids["standing.tip.claims"]
}

// A scratch has the buffers for coding one message.
type scratch struct {
	decoder
	w     deltaWriter
	r     deltaReader
	coded []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) release() {
	s.r.Rest = nil
	if cap(s.coded)+cap(s.w.values)+cap(s.w.numbers)+cap(s.plain) <= 128<<10 {
		scratches.Put(s)
	}
}

// A piece is a call's head, or one of its reads.
type piece struct {
	// It uses the template in slot from, and makes next for slot into. That is nil if into is 0.
	known, next *template
	from, into  uint8
}

// noTemplate is that of slot 0. It serves the pages after the first too, and any part that had no read.
var (
	noTemplate template
	noPiece    = piece{known: &noTemplate}
)

func pieceAt(pieces []piece, i int) *piece {
	if i < len(pieces) {
		return &pieces[i]
	}
	return &noPiece
}

// start has c and k go through one half of a piece. A read is expected to have the oldest pin.
func (p *piece) start(c *cursor, k *templateKeeper, h half, l *layout, oldestPin uint64) {
	c.expected = [2]expectation{}
	if h == asked {
		c.expected = [...]expectation{{l.echoed, p.known.echo}, {pinField, oldestPin}}
	}
	c.start(p.known, h)
	k.start(p.next, h, l, len(p.known.fields))
}

// write appends the delta of a message of the layout's type.
func (s *scratch) write(p *piece, h half, l *layout, message unsafe.Pointer, oldestPin uint64) error {
	p.start(&s.w.known, &s.w.next, h, l, oldestPin)
	s.w.begin()
	err := l.flatten(&s.w, message)
	s.coded = s.w.end(s.coded)
	return err
}

// read is the inverse of write, as far as layout.fill goes.
func (s *scratch) read(p *piece, h half, l *layout, message unsafe.Pointer, oldestPin uint64, spare *spares) (items uint64, _ error) {
	p.start(&s.r.known, &s.r.next, h, l, oldestPin)
	return l.fill(message, &s.r, &s.decoder, spare)
}

// A Callee is a branch's end of one connection's shorthand. It is safe for concurrent use.
type Callee struct {
	mu    sync.Mutex
	slots []filled
}

type filled struct {
	serial uint64
	// A request that has been given up may still be using it, so it never changes.
	template *template
}

// An Answering writes the reply to one request.
type Answering struct {
	callee *Callee
	serial uint64
	// pieces is nil after the first page.
	pieces []piece
}

// ErrGivenUp is the error of a request that comes after its template has been replaced.
var ErrGivenUp = errors.New("the coordinator has given it up")

// Hear decodes a request.
func (c *Callee) Hear(body []byte, request *Request) (*Answering, error) {
	s := scratches.Get().(*scratch)
	defer s.release()
	r := &s.r.Decoder
	*r = coding.Decoder{Rest: bytes.Clone(body)}
	a, givenUp := &Answering{callee: c, serial: r.Uvarint()}, false
	next := func() *piece {
		p := piece{known: &noTemplate, from: readByte(r), into: readByte(r)}
		c.mu.Lock()
		defer c.mu.Unlock()
		if int(p.from) < len(c.slots) && c.slots[p.from].template != nil {
			p.known, givenUp = c.slots[p.from].template, givenUp || c.slots[p.from].serial >= a.serial
		} else if p.from != 0 {
			r.Fail()
		}
		if p.into != 0 {
			p.next = new(template)
		}
		a.pieces = append(a.pieces, p)
		return &a.pieces[len(a.pieces)-1]
	}
	s.begin(true, len(body))
	request.Reset()
	n, err := s.read(next(), asked, requestLayout, unsafe.Pointer(request), 0, nil)
	for reads := request.GetReads(); reads != nil && n <= mostItems && len(a.pieces) <= int(n); {
		read := &Read{}
		_, bad := s.read(next(), asked, readLayout, unsafe.Pointer(read), reads.OldestPin, nil)
		reads.Reads, err = append(reads.Reads, read), cmp.Or(err, bad)
	}
	switch {
	case givenUp:
		return nil, ErrGivenUp
	case n > mostItems || r.Bad || len(r.Rest) > 0:
		return nil, errMalformed
	}
	return a, err
}

// Write encodes the reply, or its next page. The first fills the request's slots. After an error it must not be called again.
func (a *Answering) Write(reply *Reply) ([]byte, error) {
	s := scratches.Get().(*scratch)
	defer s.release()
	s.coded = s.coded[:0]
	err := s.write(pieceAt(a.pieces, 0), told, replyLayout, unsafe.Pointer(reply), 0)
	for i, part := range reply.Parts {
		err = cmp.Or(err, s.write(pieceAt(a.pieces, 1+i), told, partLayout, unsafe.Pointer(part), 0))
	}
	if err != nil {
		return nil, err
	}
	a.callee.fill(a.serial, a.pieces)
	a.pieces = nil
	return bytes.Clone(s.coded), nil
}

func (c *Callee) fill(serial uint64, pieces []piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range pieces {
		for int(p.into) >= len(c.slots) {
			c.slots = append(c.slots, filled{})
		}
		if p.into != 0 && c.slots[p.into].serial < serial {
			c.slots[p.into] = filled{serial, p.next}
		}
	}
}

// An Exchange is one call, at the coordinator. It holds its slots until it is confirmed or dropped.
type Exchange struct {
	caller *Caller
	pieces []piece
	// read means that the first page has been read.
	read bool
	// These belong to the caller's mu. An exchange that is dropped while it is being read ends when that is over.
	reading, dropped, ended bool
	// few has the pieces of most calls.
	few [3]piece
}

// Ask encodes a request. Requests may then travel in any order, or not at all.
func (c *Caller) Ask(request *Request) ([]byte, *Exchange, error) {
	s := scratches.Get().(*scratch)
	defer s.release()
	reads := request.GetReads().GetReads()
	x := &Exchange{caller: c}
	x.pieces = slices.Grow(x.few[:0], 1+len(reads))[:1+len(reads)]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	c.choose(x.pieces, request)
	p := &x.pieces[0]
	s.coded = append(binary.AppendUvarint(s.coded[:0], c.serial), p.from, p.into)
	err := s.write(p, asked, requestLayout, unsafe.Pointer(request), 0)
	for i := 0; i < len(reads) && err == nil; i++ {
		p := &x.pieces[1+i]
		s.coded = append(s.coded, p.from, p.into)
		err = s.write(p, asked, readLayout, unsafe.Pointer(reads[i]), request.GetReads().OldestPin)
	}
	if err != nil {
		x.release(false)
		return nil, nil, err
	}
	return bytes.Clone(s.coded), x, nil
}

// Read decodes the reply, or its next page, within the limits of Decode. The reply shares bytes with the page.
func (x *Exchange) Read(page []byte, reply *Reply) error {
	reply.Reset()
	return x.decode(page, reply, nil)
}

// A Room has the structs of one reply at a time. Those of a usual part are twice as large as its bytes, and are garbage as soon as they have been checked.
type Room struct {
	// Reply is the last that was read.
	Reply Reply
	head  spares
	parts []spares
}

// ReadInto is Read for a reply that holds only until the room is used again. So do its parts, its tip's claims, and the
// inner messages that docs/internals/wire.md lists. Any other message, bytes, list or map in them may be kept.
func (x *Exchange) ReadInto(page []byte, room *Room) (*Reply, error) {
	room.Reply = Reply{Parts: room.Reply.Parts[:0]}
	return &room.Reply, x.decode(page, &room.Reply, room)
}

// sparesOf returns those of the i-th part, or of the head if i is -1.
func (r *Room) sparesOf(i int) *spares {
	switch {
	case r == nil:
		return nil
	case i < 0:
		return &r.head
	case i == len(r.parts):
		r.parts = append(r.parts, spares{})
	}
	return &r.parts[i]
}

func (x *Exchange) decode(page []byte, reply *Reply, room *Room) error {
	var pieces []piece
	if !x.read {
		x.beginReading()
		defer x.endReading()
		pieces = x.pieces
	}
	s := scratches.Get().(*scratch)
	defer s.release()
	s.r.Decoder = coding.Decoder{Rest: page}
	s.begin(false, len(page))
	n, err := s.read(pieceAt(pieces, 0), told, replyLayout, unsafe.Pointer(reply), 0, room.sparesOf(-1))
	if n > mostItems {
		return ErrTooMany
	}
	for i := range int(n) {
		spare := room.sparesOf(i)
		part := spare.take(partLayout, 0)
		_, bad := s.read(pieceAt(pieces, 1+i), told, partLayout, part, 0, spare)
		reply.Parts, err = append(reply.Parts, (*Part)(part)), cmp.Or(err, bad)
	}
	if s.r.Bad || len(s.r.Rest) > 0 {
		return errMalformed
	}
	if pieces != nil {
		x.read = true
	}
	return err
}
