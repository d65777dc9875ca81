package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// mostKnown bounds the fields in each half of a template.
	mostKnown = 128
	// Each half keeps so many bytes of data in all, and of a field of bulk only a few.
	mostKept, mostBulk = 512, 8
)

// A template is what both ends keep of a request and its reply, or of a read and its part. It never travels.
type template struct {
	// fields has those of the first half, and from split on those of the second. A field is three bytes,
	// short id << 5 | present << 4 | size, and then its number or the length of its data in so many bytes, and
	// then the data. Each number can be read as a whole word, since the capacity has room for that.
	fields []byte
	// echo is the number in the reply that the next request is expected to repeat, or 0.
	echo   uint64
	split  uint16
	counts [2]uint8
}

func (t template) clone() *template {
	t.grow(0)
	return &t
}

// A half is that of a template's request, or that of its reply.
type half uint8

const asked, told half = 0, 1

// An expectation gives a template's field another number, unless that is 0.
type expectation struct {
	id fieldID
	n  uint64
}

// A cursor goes through one half of a template.
type cursor struct {
	fields   []byte
	count    int
	expected [2]expectation
	// It is at a field, or else id is noField. One that is not present has the value that it last had. Its data is fields[from:to].
	id       fieldID
	present  bool
	n        uint64
	from, to int
}

func (c *cursor) start(t *template, h half) {
	c.fields, c.count, c.to = t.fields, int(t.counts[h]), int(t.split)
	if h == asked {
		c.fields, c.to = t.fields[:t.split], 0
	}
	c.advance()
}

func (c *cursor) data() []byte { return c.fields[c.from:c.to] }

func (c *cursor) advance() {
	if c.to == len(c.fields) {
		c.id = noField
		return
	}
	words := c.fields[c.to : c.to+3+8]
	head := binary.LittleEndian.Uint32(words) & (1<<24 - 1)
	id, n := fromShort(uint64(head>>5)), binary.LittleEndian.Uint64(words[3:])&(1<<(8*(head&15))-1)
	c.id, c.present, c.n = id, head&(1<<4) != 0, n
	c.to += 3 + int(head&15)
	c.from = c.to
	switch e := &c.expected; {
	case id.hasData():
		c.to, c.n = c.to+int(n), 0
	case id == e[0].id && e[0].n != 0:
		c.present, c.n = true, e[0].n
	case id == e[1].id && e[1].n != 0:
		c.present, c.n = true, e[1].n
	}
}

// A templateKeeper writes one half of a template, if that is not nil.
type templateKeeper struct {
	*template
	half half
	// room is for so many more bytes of data. From message bulk on, bytes are seldom the same twice.
	room, bulk int
	echoed     fieldID
}

// start expects a template of about so many bytes. It writes in the array that the template has, if that has room.
func (k *templateKeeper) start(t *template, h half, l *layout, bytes int) {
	*k = templateKeeper{t, h, mostKept, l.bulk, l.echoed}
	if t == nil {
		return
	}
	if h == asked {
		t.fields, t.split = t.fields[:0], 0
		if cap(t.fields) < bytes {
			t.grow(bytes)
		}
	}
	t.fields, t.counts[h], t.counts[told], t.echo = t.fields[:t.split], 0, 0, 0
}

func (k *templateKeeper) keep(id fieldID, present bool, n uint64, data []byte) {
	t := k.template
	if t == nil || t.counts[k.half] == mostKnown {
		return
	}
	t.counts[k.half]++
	if id.hasData() {
		if len(data) > k.room || id.in() >= k.bulk && len(data) > mostBulk {
			data = nil
		}
		n, k.room = uint64(len(data)), k.room-len(data)
	}
	at, size := len(t.fields), (bits.Len64(n)+7)/8
	if need := 3 + 8 + len(data); cap(t.fields)-at < need {
		t.grow(need)
	}
	head := uint32(id.short())<<5 | uint32(size)
	if present {
		head |= 1 << 4
	}
	words := t.fields[at : at+3+8]
	binary.LittleEndian.PutUint32(words, head)
	binary.LittleEndian.PutUint64(words[3:], n)
	t.fields = t.fields[:at+3+size+len(data)]
	if len(data) > 0 {
		copy(t.fields[at+3+size:], data)
	}
	if k.half == asked {
		t.split = uint16(len(t.fields))
	} else if present && id == k.echoed {
		t.echo = n
	}
}

// grow moves the fields to an array with room for so many more bytes, and a few. There are too many templates for doubling.
func (t *template) grow(bytes int) {
	t.fields = append(slices.Grow([]byte(nil), len(t.fields)+bytes+32), t.fields...)
}
