package wire

// This file chooses the templates that a request uses and makes. A poor choice costs only bytes.

import (
	"bytes"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/sys/prefetch"
)

// A Caller is a coordinator's end of one connection's shorthand. It is safe for concurrent use.
type Caller struct {
	mu     sync.Mutex
	serial uint64
	// slots grows to its capacity. It never moves, since open calls point to its templates.
	slots []slot
	free  []uint8
	// arrays has those of templates that have ended: of reads, and of heads, which are twice as long.
	arrays [2][][]byte
	// lastRead is the subject of the last read that was answered.
	lastRead uint64
	// tags has the tagOf each slot that has its subject's newest template, and 0 for the others. Those are free unless a call holds them.
	// It is searched in one or two lines of the processor's cache, where a map would miss four times in turn.
	tags [1 + MaxSlots]byte
}

type slot struct {
	// The call that fills the slot writes its template without the lock.
	template template
	subject  uint64
	// filled is the serial of the request that fills it, and used that of the last to use it.
	filled, used uint64
	// held counts the uses and the filling by open calls.
	held int32
}

// headSubject is that of all heads. A read's subject is a hash of what it selects.
const headSubject = 0

// SlotsFor returns how many templates are worth their memory on a link of some rate. A miss costs 20 or 30 bytes, which only a slow link feels.
func SlotsFor(kbps int) int { return min(max(1<<15/max(kbps, 1), 32), MaxSlots) }

// NewCaller returns one that keeps so many templates, from 0 to MaxSlots. Each takes about 300 bytes.
func NewCaller(slots int) *Caller {
	return &Caller{slots: make([]slot, 1, 1+min(slots, MaxSlots))}
}

// choose gives slots to the pieces of a request.
func (c *Caller) choose(pieces []piece, request *Request) {
	reads, subjects := request.GetReads(), make([]uint64, 0, MaxReads)
	c.prefetchLists()
	c.prefetchSlot(headSubject)
	for _, read := range reads.GetReads() {
		subjects = append(subjects, subjectOf(read))
		c.prefetchSlot(subjects[len(subjects)-1])
		prefetch.Of(read.GetAsk().GetReport())
	}
	for _, i := range c.free[max(0, len(c.free)-len(pieces)):] {
		prefetch.Of(&c.slots[i])
	}
	pieces[0].from = c.use(headSubject)
	// A later round has no standing and an old snapshot, so it says nothing of the next call.
	if reads == nil || reads.Take {
		pieces[0].into = c.claim(headSubject)
	}
	for i, subject := range subjects {
		p := &pieces[1+i]
		p.from = c.use(subject)
		if p.from == 0 && c.lastRead != headSubject {
			p.from = c.use(c.lastRead)
		}
		p.into = c.claim(subject)
	}
	for i := range pieces {
		p := &pieces[i]
		p.known = &c.slots[p.from].template
		if p.into != 0 {
			p.next = &c.slots[p.into].template
		}
		p.prefetch()
	}
}

func (c *Caller) prefetchLists() {
	prefetch.Slice(c.free)
	prefetch.Slice(c.arrays[0])
	prefetch.Slice(c.arrays[1])
}

// prefetchSlot asks for the slot that a subject is likely to have.
func (c *Caller) prefetchSlot(subject uint64) {
	if i := bytes.IndexByte(c.tags[:len(c.slots)], tagOf(subject)); i >= 0 {
		prefetch.Of(&c.slots[i])
	}
}

// prefetch asks for the fields of a piece's templates.
func (p *piece) prefetch() {
	prefetch.Slice(p.known.fields)
	if p.next != nil {
		prefetch.Slice(p.next.fields[:cap(p.next.fields)])
	}
}

func subjectOf(read *Read) uint64 {
	s, ask := read.GetSelection(), read.GetAsk()
	const odd = 0x9e3779b97f4a7c15
	subject := uint64(s.GetCounter()) | uint64(s.GetDepth())<<8 | uint64(min(ask.GetRising(), 1))<<32 | uint64(min(len(ask.GetLookup()), 1))<<33
	subject = (subject*odd+uint64(s.GetSince()))*odd + uint64(s.GetUntil())
	for _, text := range [...][]byte{s.GetPrefix(), s.GetContains(), s.GetExclude(), s.GetSuffix()} {
		subject = xxh3.HashSeed(text, subject)
	}
	return subject | 1
}

func tagOf(subject uint64) byte { return byte(subject>>56) | 1 }

// newest returns the slot with the newest template of a subject, or 0.
func (c *Caller) newest(subject uint64) uint8 {
	for i := 0; ; i++ {
		skip := bytes.IndexByte(c.tags[i:len(c.slots)], tagOf(subject))
		i += skip
		if skip < 0 {
			return 0
		} else if c.slots[i].subject == subject {
			return uint8(i)
		}
	}
}

// use holds the slot of a subject, or returns 0.
func (c *Caller) use(subject uint64) uint8 {
	i := c.newest(subject)
	if i != 0 {
		c.slots[i].held++
		c.slots[i].used = c.serial
	}
	return i
}

// claim holds a slot to be filled: a free one, or else the one that has gone unused for longest. It returns 0 if all are held.
func (c *Caller) claim(subject uint64) (i uint8) {
	switch n := len(c.free); {
	case n > 0:
		i, c.free = c.free[n-1], c.free[:n-1]
	case len(c.slots) < cap(c.slots):
		i, c.slots = uint8(len(c.slots)), append(c.slots, slot{})
	default:
		for j := 1; j < len(c.slots); j++ {
			if c.slots[j].held == 0 && (i == 0 || c.slots[j].used < c.slots[i].used) {
				i = uint8(j)
			}
		}
		if i == 0 {
			return 0
		}
		c.tags[i] = 0
		c.empty(&c.slots[i])
	}
	c.slots[i] = slot{template: template{fields: c.arrayFor(subject)}, subject: subject, filled: c.serial, used: c.serial, held: 1}
	return i
}

// Nearly every read's template fits in readTemplate bytes. So many are allocated together, which leaves the collector fewer to visit.
const readTemplate, templatesTogether = 240, 8

func (c *Caller) arraysOf(subject uint64) *[][]byte {
	if subject == headSubject {
		return &c.arrays[1]
	}
	return &c.arrays[0]
}

// arrayFor returns an array for a subject's next template, or nil.
func (c *Caller) arrayFor(subject uint64) (array []byte) {
	arrays := c.arraysOf(subject)
	if len(*arrays) == 0 && subject != headSubject {
		*arrays = slices.AppendSeq(*arrays, slices.Chunk(make([]byte, templatesTogether*readTemplate), readTemplate))
	}
	if n := len(*arrays); n > 0 {
		array, *arrays = (*arrays)[n-1][:0], (*arrays)[:n-1]
	}
	return array
}

// empty takes the array from a slot that nothing uses.
func (c *Caller) empty(s *slot) {
	arrays := c.arraysOf(s.subject)
	*arrays, *s = append(*arrays, s.template.fields), slot{}
}

// release ends one hold on a slot.
func (c *Caller) release(i uint8) {
	if i != 0 {
		c.slots[i].held--
		c.freeIfIdle(i)
	}
}

func (c *Caller) freeIfIdle(i uint8) {
	if c.slots[i].held == 0 && c.tags[i] == 0 {
		c.empty(&c.slots[i])
		c.free = append(c.free, i)
	}
}

// Confirm ends the exchange, and lets later requests use the templates that a Read has made. Further pages can still be read.
func (x *Exchange) Confirm() { x.end(x.read) }

// Drop ends an exchange that has not ended, and keeps nothing of it. It may run beside a Read.
func (x *Exchange) Drop() { x.end(false) }

func (x *Exchange) end(keep bool) {
	x.caller.mu.Lock()
	defer x.caller.mu.Unlock()
	if x.reading {
		x.dropped = true
	} else {
		x.release(keep)
	}
}

// beginReading keeps the exchange's templates as they are until endReading.
func (x *Exchange) beginReading() {
	prefetch.Slice(x.pieces)
	x.caller.mu.Lock()
	defer x.caller.mu.Unlock()
	x.reading = true
	x.caller.prefetchLists()
	for _, p := range x.pieces {
		prefetch.Of(p.known)
		prefetch.Of(p.next)
	}
	for i := range x.pieces {
		x.pieces[i].prefetch()
	}
}

func (x *Exchange) endReading() {
	x.caller.mu.Lock()
	defer x.caller.mu.Unlock()
	x.reading = false
	if x.dropped {
		x.release(false)
	}
}

func (x *Exchange) release(keep bool) {
	c := x.caller
	if x.ended {
		return
	}
	x.ended = true
	for i := range x.pieces {
		p := &x.pieces[i]
		if keep && p.into != 0 {
			c.adopt(p.into)
		}
		// The reply may still be read, when other calls have filled these slots.
		if !x.read {
			p.known, p.next = p.known.clone(), nil
		}
		c.release(p.from)
		c.release(p.into)
	}
}

// adopt makes a slot that of its subject, unless a later request's reply has overtaken it.
func (c *Caller) adopt(i uint8) {
	s := &c.slots[i]
	old := c.newest(s.subject)
	if c.slots[old].filled > s.filled {
		return
	}
	c.tags[old], c.tags[i] = 0, tagOf(s.subject)
	if old != 0 {
		c.freeIfIdle(old)
	}
	if s.subject != headSubject {
		c.lastRead = s.subject
	}
}
