package outline

import (
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// Every answer waits for all the heads to be saved, so they are written with no reflection and no garbage. A head is its
// numbers, those of each gap in its coverage, and then its texts, each after its length. All numbers are varints.
type (
	headNumbers [16]uint64
	gapNumbers  [6]uint64
)

// With hasFlaw, the last flaw follows the head's numbers.
const hasCoverage, notFed, hasFlaw = 1, 2, 4

// AppendHead appends the SavedHead of a record that is not nil.
func (r *Record) AppendHead(b []byte) []byte {
	s, c, flags := &r.Head, &item.Coverage{}, uint64(0)
	if s.Coverage != nil {
		c, flags = s.Coverage, hasCoverage
	}
	if c.NotFed {
		flags |= notFed
	}
	if c.LastFlaw != 0 {
		flags |= hasFlaw
	}
	head := headNumbers{
		r.Serial, r.Voids, s.Snapshot.Epoch, s.Snapshot.Seq, uint64(s.Snapshot.TakenAtMillis), uint64(s.Sender), s.Generation, flags,
		c.Seq ^ s.Snapshot.Seq, c.Epoch ^ s.Snapshot.Epoch, uint64(c.Counters), uint64(c.KeptSince), c.BytesServed[0], c.BytesServed[1],
		s.Snapshot.SinceSeq, uint64(len(c.Gaps)),
	}
	b = appendNumbers(b, head[:])
	if c.LastFlaw != 0 {
		b = binary.AppendUvarint(b, c.LastFlaw)
	}
	for _, g := range c.Gaps {
		gap := gapNumbers{uint64(g.Counters), g.LeftOut[0], g.LeftOut[1], g.Named[0], g.Named[1], uint64(g.Since)}
		b = appendNumbers(b, gap[:])
	}
	return appendText(appendText(appendText(b, s.Branch), r.Told), r.savedBase())
}

func appendNumbers(b []byte, numbers []uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// CutHead is the inverse of AppendHead. It reports whether the data starts with a whole head.
func CutHead(data []byte) (h Head, rest []byte, whole bool) {
	rest, whole = data, true
	read := func(numbers []uint64) {
		for i := range numbers {
			n, size := binary.Uvarint(rest)
			numbers[i], rest, whole = n, rest[max(size, 0):], whole && size > 0
		}
	}
	var n headNumbers
	read(n[:])
	c := item.Coverage{
		Seq: n[8] ^ n[3], Epoch: n[9] ^ n[2], Counters: int(n[10]), KeptSince: int64(n[11]), BytesServed: item.Span{n[12], n[13]}, NotFed: n[7]&notFed != 0,
	}
	if n[7]&hasFlaw != 0 {
		var flaw [1]uint64
		read(flaw[:])
		c.LastFlaw = flaw[0]
	}
	for whole && uint64(len(c.Gaps)) < n[15] {
		var g gapNumbers
		read(g[:])
		c.Gaps = append(c.Gaps, item.Omission{Counters: item.CounterSet(g[0]), LeftOut: item.Span{g[1], g[2]}, Named: item.Span{g[3], g[4]}, Since: int64(g[5])})
	}
	var texts [3][]byte
	for i := range texts {
		var size [1]uint64
		read(size[:])
		if size[0] > uint64(len(rest)) {
			return Head{}, nil, false
		}
		texts[i], rest = slices.Concat(rest[:size[0]]), rest[size[0]:]
	}
	h = Head{Serial: n[0], Voids: n[1], Recap: texts[1], Base: texts[2], Source: proof.Source{
		Branch: string(texts[0]), Sender: proof.Sender(n[5]), Generation: n[6],
		Snapshot: proof.Snapshot{Epoch: n[2], Seq: n[3], TakenAtMillis: int64(n[4]), SinceSeq: n[14]},
	}}
	if n[7]&hasCoverage != 0 {
		h.Source.Coverage = &c
	}
	return h, rest, whole
}
