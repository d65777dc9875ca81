// Package coding reads and writes the fields of which a store's files are made. See docs/internals/format.md.
package coding

import (
	"encoding/binary"
	"math/bits"

	"github.com/fernway/treetop/internal/core/item"
)

// A Decoder reads fields from bytes. After the first bad one it returns zeros.
type Decoder struct {
	Rest []byte
	Bad  bool
}

// Fail marks the bytes as malformed.
func (d *Decoder) Fail() { d.Rest, d.Bad = nil, true }

// Uvarint reads a number.
func (d *Decoder) Uvarint() uint64 {
	if len(d.Rest) >= 8 {
		if v, n := UvarintIn(binary.LittleEndian.Uint64(d.Rest)); n <= 8 {
			d.Rest = d.Rest[n:]
			return v
		}
	}
	v, n := binary.Uvarint(d.Rest)
	if n <= 0 {
		d.Fail()
		return 0
	}
	d.Rest = d.Rest[n:]
	return v
}

// UvarintIn returns the uvarint at the start of eight little-endian bytes, and its length.
// That is over 8 if it goes on beyond them. It has no branch that a length could make go wrong.
func UvarintIn(word uint64) (_ uint64, length int) {
	ends := ^word & 0x8080808080808080
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word&0x0fffffff00000000>>4, 1 + bits.TrailingZeros64(ends)/8
}

// Take reads so many bytes.
func (d *Decoder) Take(n uint64) []byte {
	if n > uint64(len(d.Rest)) {
		d.Fail()
		return nil
	}
	b := d.Rest[:n]
	d.Rest = d.Rest[n:]
	return b
}

// Bytes reads what AppendBytes wrote.
func (d *Decoder) Bytes() []byte { return d.Take(d.Uvarint()) }

// AppendBytes appends a text after its length.
func AppendBytes(b, text []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// ID reads an id.
func (d *Decoder) ID() item.ID {
	if b := d.Take(item.IDBytes); b != nil {
		return item.ReadID(b)
	}
	return item.ID{}
}

// FrontCoded reads a key, as how many bytes it shares with the one before it and the rest.
// Both lengths nearly always take one byte.
func (d *Decoder) FrontCoded() (shared uint64, rest []byte) {
	b := d.Rest
	if len(b) < 2 || b[0]|b[1] >= 0x80 || len(b) < 2+int(b[1]) {
		return d.Uvarint(), d.Bytes()
	}
	end := 2 + int(b[1])
	d.Rest = b[end:]
	return uint64(b[0]), b[2:end]
}

// AppendFrontCoded appends a key that shares so many bytes with the one before it.
func AppendFrontCoded(b, key []byte, shared int) []byte {
	return AppendBytes(binary.AppendUvarint(b, uint64(shared)), key[shared:])
}

// SharedPrefix returns how many bytes a and b start with alike.
func SharedPrefix(a, b []byte) (n int) {
	for n+8 <= min(len(a), len(b)) && [8]byte(a[n:]) == [8]byte(b[n:]) {
		n += 8
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
