package roster

// Every fresh answer waits for its marks to be stored, and most of a mark is the same as at the
// last answer: names, epochs, earlier runs. So a mark is packed into two strings of bytes. The
// moving one has the fields that change with each batch, and the still one has the rest. They go
// to different records, and a record is written only if it has changed.
//
// One function for each type both packs and unpacks it, so the two cannot disagree.

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A packedPart is one of the two strings. Packing appends to its bytes, and unpacking consumes them.
type packedPart struct {
	bytes             []byte
	unpacking, failed bool
}

type packer struct{ still, moving packedPart }

func (p *packer) reset() { p.still.bytes, p.moving.bytes = p.still.bytes[:0], p.moving.bytes[:0] }

func unpacker(still, moving []byte) *packer {
	return &packer{packedPart{bytes: still, unpacking: true}, packedPart{bytes: moving, unpacking: true}}
}

// more reports whether an unpacker has marks left.
func (p *packer) more() bool { return len(p.still.bytes) > 0 && !p.moving.failed }

// end returns an error unless an unpacker has read all of both parts, and no more.
func (p *packer) end() error {
	if p.still.failed || p.moving.failed || len(p.still.bytes)+len(p.moving.bytes) > 0 {
		return errors.New("its marks are cut short or run over")
	}
	return nil
}

func (p *packedPart) take(n uint64) (taken []byte) {
	if n > uint64(len(p.bytes)) {
		p.bytes, p.failed = nil, true
		return nil
	}
	taken, p.bytes = p.bytes[:n], p.bytes[n:]
	return taken
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// number is for a value that is usually small.
func number[N integer](p *packedPart, n *N) {
	if !p.unpacking {
		p.bytes = binary.AppendUvarint(p.bytes, uint64(*n))
	} else if value, size := binary.Uvarint(p.bytes); size > 0 {
		*n, p.bytes = N(value), p.bytes[size:]
	} else {
		p.bytes, p.failed = nil, true
	}
}

// id is for a random value.
func (p *packedPart) id(n *uint64) {
	if !p.unpacking {
		p.bytes = binary.LittleEndian.AppendUint64(p.bytes, *n)
	} else if taken := p.take(8); taken != nil {
		*n = binary.LittleEndian.Uint64(taken)
	}
}

func (p *packedPart) flag(b *bool) {
	n := 0
	if *b {
		n = 1
	}
	number(p, &n)
	if p.unpacking {
		*b = n != 0
	}
}

func (p *packedPart) text(s *string) {
	n := uint64(len(*s))
	number(p, &n)
	if p.unpacking {
		*s = string(p.take(n))
	} else {
		p.bytes = append(p.bytes, *s...)
	}
}

// count is for the length of a list or map, each of whose entries takes a byte at least.
func (p *packer) count(n int) int {
	number(&p.still, &n)
	if p.still.unpacking && uint(n) > uint(len(p.still.bytes)+len(p.moving.bytes)) {
		p.still.bytes, p.still.failed = nil, true
		return 0
	}
	return n
}

// list is for a list's length. It returns the list, for the caller to go through.
func list[T any](p *packer, items *[]T) []T {
	if n := p.count(len(*items)); p.still.unpacking && n > 0 {
		*items = make([]T, n)
	}
	return *items
}

func byName[M ~map[string]V, V any](p *packer, m *M, each func(V) V) {
	n := p.count(len(*m))
	if !p.still.unpacking {
		names := make([]string, 0, 8)
		for name := range *m {
			names = append(names, name)
		}
		slices.Sort(names)
		for _, name := range names {
			p.still.text(&name)
			each((*m)[name])
		}
		return
	}
	if n > 0 {
		*m = make(M, n)
	}
	for range n {
		var name string
		var zero V
		p.still.text(&name)
		(*m)[name] = each(zero)
	}
}

func (p *packer) mark(branch *string, m *branchmark.Mark) {
	still, moving := &p.still, &p.moving
	still.text(branch)
	number(still, &m.Generation)
	number(still, &m.Unused)
	number(still, &m.Since)
	p.forgiven(&m.Forgiven)
	byName(p, &m.Progress, func(batch uint64) uint64 {
		number(moving, &batch)
		return batch
	})
	for i := range list(p, &m.Tips) {
		p.tip(&m.Tips[i])
	}
	for i := range list(p, &m.Epochs) {
		still.id(&m.Epochs[i].ID)
		still.flag(&m.Epochs[i].Ended)
		number(still, &m.Epochs[i].Version)
	}
	number(moving, &m.Seen)
	covered := m.Coverage != nil
	still.flag(&covered)
	if covered {
		if still.unpacking {
			m.Coverage = &item.Coverage{}
		}
		p.coverage(m.Coverage)
	}
}

func (p *packer) forgiven(m *map[uint64]uint64) {
	var pairs [][2]uint64
	for epoch, generation := range *m {
		pairs = append(pairs, [2]uint64{epoch, generation})
	}
	slices.SortFunc(pairs, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	if len(list(p, &pairs)) > 0 && p.still.unpacking {
		*m = map[uint64]uint64{}
	}
	for _, pair := range pairs {
		p.still.id(&pair[0])
		number(&p.still, &pair[1])
		if p.still.unpacking {
			(*m)[pair[0]] = pair[1]
		}
	}
}

func (p *packer) tip(t *lineage.Tip) {
	still, moving := &p.still, &p.moving
	still.id(&t.Run)
	number(moving, &t.Seq)
	moving.id(&t.Digest)
	p.points(&t.Past)
	p.points(&t.Held)
	for i := range list(p, &t.Losses) {
		number(still, &t.Losses[i].From)
		number(still, &t.Losses[i].Found)
	}
	number(still, &t.Stretch)
	for i := range list(p, &t.Follows) {
		number(still, &t.Follows[i].Stretch)
		number(still, &t.Follows[i].Seq)
	}
	byName(p, &t.Claims, func(c lineage.Claim) lineage.Claim {
		number(moving, &c.Batch)
		number(still, &c.After)
		moving.id(&c.Sum)
		moving.text(&c.Later)
		return c
	})
}

func (p *packer) points(points *[]lineage.Point) {
	for i := range list(p, points) {
		p.still.id(&(*points)[i].Run)
		number(&p.still, &(*points)[i].Seq)
	}
}

func (p *packer) coverage(c *item.Coverage) {
	still, moving := &p.still, &p.moving
	number(moving, &c.Seq)
	still.id(&c.Epoch)
	number(still, &c.Counters)
	for i := range list(p, &c.Gaps) {
		omission := &c.Gaps[i]
		number(still, &omission.Counters)
		number(still, &omission.LeftOut[0])
		number(moving, &omission.LeftOut[1])
		number(still, &omission.Named[0])
		number(moving, &omission.Named[1])
		number(moving, &omission.Since)
	}
	number(still, &c.BytesServed[0])
	number(moving, &c.BytesServed[1])
	number(still, &c.KeptSince)
	still.flag(&c.NotFed)
}
