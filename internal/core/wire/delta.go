package wire

// This file writes a message's fields as their differences from a template's, and reads them back. docs/internals/wire.md has the format.
// Each way is one pass over the template, in order of id, which also makes the next template.

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fernway/treetop/internal/core/coding"
)

// Each of a template's fields has a code, written from its lowest bit. A last bit says whether there are new fields.
const (
	codeSame    = 0b0
	codeChanged = 0b01 // a value follows
	codeToggled = 0b11 // it comes or goes, with its old value
)

// A deltaWriter is given the fields that a message has, in order of id.
type deltaWriter struct {
	known cursor
	next  templateKeeper

	codes [(2*mostKnown + 16) / 8]byte
	bits  uint
	// ids has those of the fields that the template lacks, which are so many.
	ids, values []byte
	added       int
	numbers     []byte
}

func (w *deltaWriter) begin() {
	w.codes, w.bits, w.added = [len(w.codes)]byte{}, 0, 0
	w.ids, w.values = w.ids[:0], w.values[:0]
}

func (w *deltaWriter) code(code uint) {
	shifted := code << (w.bits % 8)
	w.codes[w.bits/8] |= byte(shifted)
	w.codes[w.bits/8+1] = byte(shifted >> 8)
	w.bits += 1 + code&1
}

// skipTo passes the template's fields before some id, which the message does not have.
func (w *deltaWriter) skipTo(id fieldID) {
	for old := &w.known; old.id < id; old.advance() {
		if old.present {
			w.code(codeToggled)
		} else {
			w.code(codeSame)
		}
		w.next.keep(old.id, false, old.n, old.data())
	}
}

// put takes a field, which has a number or data.
func (w *deltaWriter) put(id fieldID, n uint64, data []byte) {
	old := &w.known
	if old.id < id {
		w.skipTo(id)
	}
	w.next.keep(id, true, n, data)
	switch {
	case old.id != id:
		w.ids = binary.AppendUvarint(w.ids, id.short())
		w.values = appendValue(w.values, id, 0, n, nil, data)
		w.added++
		return
	case n != old.n || !bytes.Equal(data, old.data()):
		w.code(codeChanged)
		w.values = appendValue(w.values, id, old.n, n, old.data(), data)
	case old.present:
		w.code(codeSame)
	default:
		w.code(codeToggled)
	}
	old.advance()
}

// putNumbers takes a field that is a packed list, unless that is empty.
func (w *deltaWriter) putNumbers(id fieldID, list []uint64) {
	w.numbers = w.numbers[:0]
	for _, n := range list {
		w.numbers = binary.AppendUvarint(w.numbers, n)
	}
	if len(list) > 0 {
		w.put(id, 0, w.numbers)
	}
}

// end appends the delta.
func (w *deltaWriter) end(to []byte) []byte {
	w.skipTo(noField)
	w.codes[w.bits/8] |= byte(min(w.added, 1)) << (w.bits % 8)
	to = append(to, w.codes[:w.bits/8+1]...)
	if w.added > 0 {
		to = append(binary.AppendUvarint(to, uint64(w.added)), w.ids...)
	}
	return append(to, w.values...)
}

func appendValue(to []byte, id fieldID, oldN, n uint64, old, data []byte) []byte {
	switch id.kind() {
	case protowire.VarintType, protowire.Fixed32Type:
		return binary.AppendVarint(to, int64(n-oldN))
	case protowire.Fixed64Type:
		return binary.LittleEndian.AppendUint64(to, n)
	}
	// The length is one too high, since 0 stands for a patch.
	if len(old) == len(data) {
		if patched := appendPatch(append(to, 0), old, data); len(patched) <= len(to)+len(data) {
			return patched
		}
	}
	return append(binary.AppendUvarint(to, uint64(len(data))+1), data...)
}

// appendPatch appends runs that cover the data. Each is a byte, kept << 4 | replaced, and then the new bytes.
func appendPatch(to, old, now []byte) []byte {
	for at := 0; at < len(now); {
		kept, replaced := 0, 0
		for ; kept < 15 && at < len(now) && old[at] == now[at]; at++ {
			kept++
		}
		for ; replaced < 15 && at < len(now) && old[at] != now[at]; at++ {
			replaced++
		}
		to = append(append(to, byte(kept<<4|replaced)), now[at-replaced:at]...)
	}
	return to
}

// A deltaReader yields the fields that a peer's message has, in order of id.
type deltaReader struct {
	coding.Decoder
	known cursor
	next  templateKeeper

	// codes[read:] are those of the template's fields that are still to come, and added[taken:] the ids of the new ones, up to a noField.
	codes       [mostKnown]uint8
	added       [mostKnown + 1]fieldID
	read, taken int
	patched     []byte
}

// begin reads up to a delta's values. The cursor must be at the template's start.
func (r *deltaReader) begin() {
	rest, bits := r.Rest, 0
	bit := func() uint8 {
		bits++
		if at := bits - 1; at/8 < len(rest) {
			return rest[at/8] >> (at % 8) & 1
		}
		return 0
	}
	for i := range r.known.count {
		code := bit()
		if code != codeSame {
			code |= bit() << 1
		}
		r.codes[i] = code
	}
	more, added := bit() == 1, r.added[:0]
	r.Take(uint64(bits+7) / 8)
	if more {
		for n := r.Uvarint(); n > 0 && !r.Bad; n-- {
			short := r.Uvarint()
			id := fromShort(short)
			if short >= 1<<shortBits || id.number() == 0 || len(added) > 0 && id <= added[len(added)-1] || r.known.count+len(added) >= mostKnown {
				r.Fail()
			} else {
				added = append(added, id)
			}
		}
	}
	r.added[len(added)], r.read, r.taken = noField, 0, 0
}

// field returns the next field, or noField after the last. Data that is lent holds only until the next call. Any other is part of the message.
func (r *deltaReader) field() (id fieldID, n uint64, data []byte, lent bool) {
	for old := &r.known; old.id < r.added[r.taken]; {
		code := r.codes[r.read]
		present := code == codeChanged || old.present != (code == codeToggled)
		id, n, data, lent = old.id, old.n, old.data(), true
		if code == codeChanged {
			n, data, lent = r.value(id, n, data)
		}
		r.next.keep(id, present, n, data)
		r.read++
		old.advance()
		if present {
			return id, n, data, lent
		}
	}
	id = r.added[r.taken]
	if id == r.known.id {
		if id != noField {
			r.Fail()
		}
		return noField, 0, nil, false
	}
	r.taken++
	n, data, lent = r.value(id, 0, nil)
	r.next.keep(id, true, n, data)
	return id, n, data, lent
}

// value is the inverse of appendValue.
func (r *deltaReader) value(id fieldID, oldN uint64, old []byte) (n uint64, data []byte, lent bool) {
	switch id.kind() {
	case protowire.VarintType, protowire.Fixed32Type:
		return oldN + uint64(protowire.DecodeZigZag(r.Uvarint())), nil, false
	case protowire.Fixed64Type:
		if b := r.Take(8); b != nil {
			return binary.LittleEndian.Uint64(b), nil, false
		}
	case protowire.BytesType, records:
		if n := r.Uvarint(); n > 0 {
			return 0, r.Take(n - 1), false
		}
		return 0, r.patch(old), true
	}
	r.Fail()
	return 0, nil, false
}

func (r *deltaReader) patch(old []byte) []byte {
	r.patched = append(r.patched[:0], old...)
	for at := 0; at < len(old) && !r.Bad; {
		run := int(readByte(&r.Decoder))
		at += run>>4 + run&15
		if at > len(old) {
			r.Fail()
		} else {
			copy(r.patched[at-run&15:], r.Take(uint64(run&15)))
		}
	}
	return r.patched
}

func readByte(d *coding.Decoder) byte {
	if b := d.Take(1); b != nil {
		return b[0]
	}
	return 0
}
