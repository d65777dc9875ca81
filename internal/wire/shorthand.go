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

	"google.golang.org/protobuf/proto"
)

// MaxSlots is how many templates a connection may have. Slot 0 is always empty, and is never filled.
const MaxSlots = 255

// mostItems bounds the reads or parts that are decoded. It is above MaxReads, since the callers have better words for a few too many.
const mostItems = 2 * MaxReads

var (
	requestLayout, readLayout, replyLayout, partLayout *layout
	// Each of the first three is expected to have the value of one of the others.
	knownSeqField, pinField, baseField, seqField, oldestPinField, digestField fieldID

	progressField, claimsField fieldID
)

func init() {
	file_session_proto_init() // the layouts need its descriptors
	requestLayout = newLayout(&Request{}, "reads.reads", "", "reads")
	readLayout = newLayout(&Read{}, "", "ask", "selection", "ask", "ask.report", "ask.recap")
	replyLayout = newLayout(&Reply{}, "parts", "", "snapshot", "standing", "standing.coverage", "standing.tip")
	partLayout = newLayout(&Part{}, "", "tell", "snapshot", "tell", "tell.report")

	knownSeqField, seqField = requestLayout.ids["known_seq"], replyLayout.ids["snapshot.seq"]
	pinField, oldestPinField = readLayout.ids["pin"], requestLayout.ids["reads.oldest_pin"]
	baseField, digestField = readLayout.ids["ask.report.base"], partLayout.ids["tell.report.digest"]
	progressField, claimsField = replyLayout.ids["standing.progress"], replyLayout.ids["standing.tip.claims"]
}

// A scratch has the buffers for coding one message.
type scratch struct {
	decoder
	coded, kept                []byte
	head, known, told, message []field
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) release() {
	if cap(s.coded)+cap(s.plain) <= 64<<10 {
		scratches.Put(s)
	}
}

// expectHead returns the fields that a request is expected to have, and the template of its reply.
func (s *scratch) expectHead(t template) (fields []field, reply template) {
	s.head, reply = t.fields(s.head[:0])
	s.told, _ = reply.fields(s.told[:0])
	s.head = predict(s.head, knownSeqField, s.told, seqField)
	return s.head, reply
}

// expectRead does the same for a read and its part, given the request's head.
func (s *scratch) expectRead(t template, head []field) (fields []field, part template) {
	s.known, part = t.fields(s.known[:0])
	s.told, _ = part.fields(s.told[:0])
	s.known = predict(predict(s.known, baseField, s.told, digestField), pinField, head, oldestPinField)
	return s.known, part
}

// A piece is a call's head, or one of its reads.
type piece struct {
	// It uses the template in slot from, and fills slot into.
	from, into uint8
	// expected is the template of its reply, and next the start of the template that it makes.
	expected, next template
}

// keep adds some fields to the piece's next template. It leaves room for a reply like the last.
func (s *scratch) keep(p *piece, l *layout, fields []field) {
	if p.into == 0 {
		return
	}
	s.kept = l.appendKept(s.kept[:0], fields)
	if size := len(p.next) + len(s.kept) + templateSlack; p.next == nil {
		p.next = slices.Grow(p.next, size+len(p.expected))
	} else if size > cap(p.next) {
		p.next = append(make(template, 0, size), p.next...)
	}
	p.next = append(p.next, s.kept...)
}

// pieceOfPart returns the piece of a reply's i-th part, which is empty if there was no such read.
func pieceOfPart(pieces []piece, i int) *piece {
	if i+1 < len(pieces) {
		return &pieces[i+1]
	}
	return &piece{}
}

// A Callee is a branch's end of one connection's shorthand. It is safe for concurrent use.
type Callee struct {
	mu    sync.Mutex
	slots []filled
}

type filled struct {
	serial uint64
	template
}

// An Answering writes the reply to one request.
type Answering struct {
	callee *Callee
	serial uint64
	pieces []piece
	paged  bool
}

// ErrGivenUp is the error of a request that comes after its template has been replaced.
var ErrGivenUp = errors.New("the coordinator has given it up")

// Hear decodes a request. That shares bytes with the templates, so they must not be changed.
func (c *Callee) Hear(body []byte, request *Request) (*Answering, error) {
	s, r := scratches.Get().(*scratch), &reader{rest: bytes.Clone(body)}
	defer s.release()
	a, givenUp := &Answering{callee: c, serial: r.uvarint()}, false
	next := func() (p piece, t template) {
		p.from, p.into = r.byte(), r.byte()
		c.mu.Lock()
		defer c.mu.Unlock()
		if p.from == 0 {
			return p, nil
		} else if int(p.from) >= len(c.slots) || c.slots[p.from].template == nil {
			r.fail()
			return p, nil
		}
		givenUp = givenUp || c.slots[p.from].serial >= a.serial
		return p, c.slots[p.from].template
	}
	p, t := next()
	s.head, p.expected = s.expectHead(t)
	s.head = r.delta(s.head)
	s.keep(&p, requestLayout, s.head)
	n, _ := valueOf(s.head, requestLayout.items)
	s.begin(true)
	request.Reset()
	err := requestLayout.fill(request, s.head, &s.decoder)
	a.pieces = append(make([]piece, 0, 1+min(n, mostItems)), p)
	for reads := request.GetReads(); reads != nil && n <= mostItems && len(a.pieces) <= int(n); {
		p, t := next()
		s.known, p.expected = s.expectRead(t, s.head)
		s.known = r.delta(s.known)
		s.keep(&p, readLayout, s.known)
		read := &Read{}
		a.pieces, reads.Reads, err = append(a.pieces, p), append(reads.Reads, read), cmp.Or(err, readLayout.fill(read, s.known, &s.decoder))
	}
	switch {
	case givenUp:
		return nil, ErrGivenUp
	case n > mostItems || r.failed || len(r.rest) > 0:
		return nil, errMalformed
	}
	return a, err
}

// Write encodes the reply, or its next page. The first fills the request's slots. After an error it must not be called again.
func (a *Answering) Write(reply *Reply) ([]byte, error) {
	s := scratches.Get().(*scratch)
	defer s.release()
	s.coded = s.coded[:0]
	write := func(p *piece, l *layout, m proto.Message) (err error) {
		s.message, err = l.flatten(s.message[:0], m)
		s.known, _ = p.expected.fields(s.known[:0])
		s.coded, s.known = appendDelta(s.coded, s.known, s.message)
		if !a.paged {
			s.keep(p, l, s.known)
		}
		return err
	}
	err := write(&a.pieces[0], replyLayout, reply)
	for i, part := range reply.Parts {
		err = cmp.Or(err, write(pieceOfPart(a.pieces, i), partLayout, part))
	}
	if err != nil {
		return nil, err
	}
	if !a.paged {
		a.paged = true
		a.callee.fill(a.serial, a.pieces)
	}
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
	serial uint64
	pieces []piece
	// read means that the first page has been read.
	read bool
	// ended belongs to the caller's mu.
	ended bool
}

// Ask encodes a request. Requests may then travel in any order, or not at all.
func (c *Caller) Ask(request *Request) ([]byte, *Exchange, error) {
	s := scratches.Get().(*scratch)
	defer s.release()
	var err error
	s.message, err = requestLayout.flatten(s.message[:0], request)
	if err != nil {
		return nil, nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	reads := request.GetReads().GetReads()
	x := &Exchange{caller: c, serial: c.serial, pieces: make([]piece, 1+len(reads))}
	p := &x.pieces[0]
	t := c.chooseForHead(p, request)
	s.head, p.expected = s.expectHead(t)
	s.coded = append(binary.AppendUvarint(s.coded[:0], x.serial), p.from, p.into)
	s.coded, s.head = appendDelta(s.coded, s.head, s.message)
	s.keep(p, requestLayout, s.head)
	for i, read := range reads {
		p := &x.pieces[1+i]
		t := c.chooseForRead(p, read)
		s.known, p.expected = s.expectRead(t, s.head)
		s.message, err = readLayout.flatten(s.message[:0], read)
		if err != nil {
			x.release(false)
			return nil, nil, err
		}
		s.coded, s.known = appendDelta(append(s.coded, p.from, p.into), s.known, s.message)
		s.keep(p, readLayout, s.known)
	}
	return bytes.Clone(s.coded), x, nil
}

// Read decodes the reply, or its next page, within the limits of Decode.
// The reply shares bytes with the page and the templates, so they must not be changed.
func (x *Exchange) Read(page []byte, reply *Reply) error {
	s, r := scratches.Get().(*scratch), &reader{rest: page}
	defer s.release()
	read := func(p *piece, l *layout, fields []field) []field {
		fields, _ = p.expected.fields(fields[:0])
		fields = r.delta(fields)
		if !x.read {
			s.keep(p, l, fields)
		}
		return fields
	}
	s.head = read(&x.pieces[0], replyLayout, s.head)
	n, _ := valueOf(s.head, replyLayout.items)
	if n > mostItems {
		return ErrTooMany
	}
	s.begin(false)
	reply.Reset()
	err := replyLayout.fill(reply, s.head, &s.decoder)
	parts := make([]Part, n)
	reply.Parts = slices.Grow(reply.Parts, len(parts))
	for i := range parts {
		s.known = read(pieceOfPart(x.pieces, i), partLayout, s.known)
		reply.Parts, err = append(reply.Parts, &parts[i]), cmp.Or(err, partLayout.fill(&parts[i], s.known, &s.decoder))
	}
	if r.failed || len(r.rest) > 0 {
		return errMalformed
	}
	x.read = true
	return err
}
