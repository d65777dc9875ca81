package wire

// This file writes a message's fields as their differences from a template's. docs/wire.md has the format.

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// mostKnown bounds the fields of a template.
	mostKnown = 128
	// A template keeps so many bytes of data in all, and of a field of bulk only a few.
	mostKept, mostBulk = 512, 8
)

// appendDelta appends what turns the known fields into the message's. It also changes them into those that the reader will then know.
func appendDelta(to []byte, known, message []field) ([]byte, []field) {
	// Each known field has the code 0 (the same), 10 (a value follows) or 11 (it comes or goes, with its old value).
	// A last bit says whether other fields follow.
	var codes [(2*(mostKnown+2) + 8) / 8]byte
	bit := 0
	put := func(one bool) {
		if one {
			codes[bit/8] |= 1 << (bit % 8)
		}
		bit++
	}
	start, unknown := len(to), message[:0]
	for i := range known {
		old := &known[i]
		for ; len(message) > 0 && message[0].id < old.id; message = message[1:] {
			unknown = append(unknown, message[0])
		}
		present, changed := len(message) > 0 && message[0].id == old.id, false
		if present {
			now := &message[0]
			changed = now.n != old.n || !bytes.Equal(now.data, old.data)
			if changed {
				to = appendValue(to, old, now)
				old.n, old.data = now.n, now.data
			}
			message = message[1:]
		}
		put(changed || present != old.present)
		if changed || present != old.present {
			put(!changed)
		}
		old.present = present
	}
	unknown = append(unknown, message...)
	put(len(unknown) > 0)
	if len(unknown) > 0 {
		to = binary.AppendUvarint(to, uint64(len(unknown)))
	}
	for _, f := range unknown {
		to = appendValue(binary.AppendUvarint(to, f.id.short()), &field{}, &f)
		i, _ := search(known, f.id)
		known = slices.Insert(known, i, f)
	}
	return slices.Insert(to, start, codes[:(bit+7)/8]...), known
}

func appendValue(to []byte, old, now *field) []byte {
	switch now.id.kind() {
	case protowire.VarintType, protowire.Fixed32Type:
		return binary.AppendVarint(to, int64(now.n-old.n))
	case protowire.Fixed64Type:
		return binary.LittleEndian.AppendUint64(to, now.n)
	}
	// The length is one too high, since 0 stands for a patch.
	if len(old.data) == len(now.data) {
		if patched := appendPatch(append(to, 0), old.data, now.data); len(patched) <= len(to)+len(now.data) {
			return patched
		}
	}
	return append(binary.AppendUvarint(to, uint64(len(now.data))+1), now.data...)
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

// A reader takes a peer's bytes. Once it has failed, it gives zeros.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	taken, r.rest = r.rest[:n:n], r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) uvarint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// delta is the inverse of appendDelta. It changes the known fields into the message's.
func (r *reader) delta(fields []field) []field {
	var changed [mostKnown + 2]bool
	var codes byte
	left := 0
	bit := func() bool {
		if left == 0 {
			codes, left = r.byte(), 8
		}
		one := codes&1 == 1
		codes, left = codes>>1, left-1
		return one
	}
	for i := range fields {
		if bit() {
			changed[i] = !bit()
			fields[i].present = changed[i] || !fields[i].present
		}
	}
	more := bit()
	for i := range fields {
		if changed[i] {
			r.value(&fields[i])
		}
	}
	if !more {
		return fields
	}
	for n := r.uvarint(); n > 0 && !r.failed; n-- {
		f := field{id: fromShort(r.uvarint()), present: true}
		i, found := search(fields, f.id)
		if found || len(fields) >= mostKnown || f.id.number() == 0 || f.id.number() > lastNumber {
			r.fail()
			break
		}
		r.value(&f)
		fields = slices.Insert(fields, i, f)
	}
	return fields
}

func (r *reader) value(f *field) {
	switch f.id.kind() {
	case protowire.VarintType, protowire.Fixed32Type:
		f.n += uint64(protowire.DecodeZigZag(r.uvarint()))
	case protowire.Fixed64Type:
		if b := r.take(8); b != nil {
			f.n = binary.LittleEndian.Uint64(b)
		}
	case protowire.BytesType, records:
		if n := r.uvarint(); n > 0 {
			f.data = r.take(n - 1)
		} else {
			f.data = r.patch(f.data)
		}
	default:
		r.fail()
	}
}

func (r *reader) patch(old []byte) []byte {
	now := bytes.Clone(old)
	for at := 0; at < len(now) && !r.failed; {
		run := int(r.byte())
		at += run>>4 + run&15
		if at > len(now) {
			r.fail()
		} else {
			copy(now[at-run&15:], r.take(uint64(run&15)))
		}
	}
	return now
}

// A template is what both ends keep of a request and its reply, or of a read and its part: the
// fields of the first, and those of the second. It never changes, and never travels.
//
// Each list starts with its length. A field is three bytes, short id << 5 | present << 4 | size, and
// then its number or the length of its data in so many bytes, and then the data.
type template []byte

// appendKept appends what a template keeps of some fields.
func (l *layout) appendKept(to []byte, fields []field) []byte {
	room, fields := mostKept, fields[:min(len(fields), mostKnown)]
	to = append(to, byte(len(fields)))
	for i := range fields {
		f := &fields[i]
		n, data := f.n, f.data
		if f.id.hasData() {
			if len(data) > room || f.id.in() >= l.bulk && len(data) > mostBulk {
				data = nil
			}
			n, room = uint64(len(data)), room-len(data)
		}
		size := (bits.Len64(n) + 7) / 8
		head := f.id.short()<<5 | uint64(size)
		if f.present {
			head |= 1 << 4
		}
		to = binary.LittleEndian.AppendUint64(append(to, byte(head), byte(head>>8), byte(head>>16)), n)
		to = to[:len(to)-8+size]
		if len(data) > 0 {
			to = append(to, data...)
		}
	}
	return to
}

// templateSlack is the room that a template must have after its end, so that each number can be read as a whole word.
const templateSlack = 8

// fields appends the template's first fields, and returns the rest of it.
func (t template) fields(to []field) ([]field, template) {
	if len(t) == 0 {
		return to, nil
	}
	at, first := 1, len(to)
	to = slices.Grow(to, int(t[0]))[:first+int(t[0])]
	for i := range to[first:] {
		f, words := &to[first+i], t[at:at+3+8]
		head := binary.LittleEndian.Uint32(words) & (1<<24 - 1)
		f.id, f.present = fromShort(uint64(head>>5)), head&(1<<4) != 0
		f.n, f.data = binary.LittleEndian.Uint64(words[3:])&(1<<(8*(head&15))-1), f.data[:0]
		at += 3 + int(head&15)
		if f.id.hasData() && f.n > 0 {
			f.data, f.n, at = t[at:at+int(f.n)], 0, at+int(f.n)
		}
	}
	return to, t[at:]
}
