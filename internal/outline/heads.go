package outline

import (
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

// Heads are those of some records as they are saved. Every answer waits for that, and gob would take several times as long over a list of structs.
type Heads struct {
	// Packed has each head in turn: its numbers, and then its texts, each after its length. All are varints.
	Packed []byte
	// Gaps has those of the coverages that have any, by the head's index.
	Gaps map[int][]item.Omission
}

// A flatHead has all of a head but its gaps.
type flatHead struct {
	numbers [15]uint64
	texts   [3][]byte
}

const hasCoverage, notFed = 1, 2

// HeadsOf returns the heads of some records, none of which is nil.
func HeadsOf(records []*Record) Heads {
	const usualBytes = 200
	all := Heads{make([]byte, 0, usualBytes*len(records)), map[int][]item.Omission{}}
	for i, r := range records {
		h, c, flags := r.SavedHead(), item.Coverage{}, uint64(0)
		s := &h.Source
		if s.Coverage != nil {
			c, flags = *s.Coverage, hasCoverage
		}
		if c.NotFed {
			flags |= notFed
		}
		if len(c.Gaps) > 0 {
			all.Gaps[i] = c.Gaps
		}
		flat := flatHead{[...]uint64{
			h.Serial, h.Voids, s.Snapshot.Epoch, s.Snapshot.Seq, uint64(s.Snapshot.TakenAtMillis), uint64(s.Sender), s.Generation, flags,
			c.Seq ^ s.Snapshot.Seq, c.Epoch ^ s.Snapshot.Epoch, uint64(c.Counters), uint64(c.KeptSince), c.BytesServed[0], c.BytesServed[1], s.Snapshot.SinceSeq,
		}, [...][]byte{[]byte(s.Branch), h.Recap, h.Base}}
		for _, n := range flat.numbers {
			all.Packed = binary.AppendUvarint(all.Packed, n)
		}
		for _, text := range flat.texts {
			all.Packed = append(binary.AppendUvarint(all.Packed, uint64(len(text))), text...)
		}
	}
	return all
}

// All is the inverse of HeadsOf. It reports whether they are whole.
func (all Heads) All() (heads []Head, whole bool) {
	rest, whole := all.Packed, true
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest, whole = rest[max(size, 0):], whole && size > 0
		return n
	}
	for whole && len(rest) > 0 {
		var flat flatHead
		for i := range flat.numbers {
			flat.numbers[i] = next()
		}
		for i := range flat.texts {
			size := next()
			if size > uint64(len(rest)) {
				return nil, false
			}
			flat.texts[i], rest = slices.Concat(rest[:size]), rest[size:]
		}
		n := &flat.numbers
		h := Head{Serial: n[0], Voids: n[1], Recap: flat.texts[1], Base: flat.texts[2], Source: proof.Source{
			Branch: string(flat.texts[0]), Sender: proof.Sender(n[5]), Generation: n[6],
			Snapshot: proof.Snapshot{Epoch: n[2], Seq: n[3], TakenAtMillis: int64(n[4]), SinceSeq: n[14]},
		}}
		if n[7]&hasCoverage != 0 {
			h.Source.Coverage = &item.Coverage{
				Seq: n[8] ^ n[3], Epoch: n[9] ^ n[2], Counters: int(n[10]), KeptSince: int64(n[11]), BytesServed: item.Span{n[12], n[13]},
				Gaps: all.Gaps[len(heads)], NotFed: n[7]&notFed != 0,
			}
		}
		heads = append(heads, h)
	}
	return heads, whole
}
