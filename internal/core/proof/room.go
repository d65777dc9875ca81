package proof

import (
	"encoding/binary"
	"slices"
)

// A Room hands out zeroed memory.
type Room interface {
	// ForValues returns so many bytes for packed values, and so many lists that refer to them.
	ForValues(bytes, lists int) ([]byte, []Values)
	ForCeilings(n int) []Ceiling
}

// PackCeilingsIn is PackCeilings in a room. A long list has memory of its own.
func PackCeilingsIn(room Room, ceilings []Ceiling) Ceilings {
	if len(ceilings) == 0 || len(ceilings) > mostPlain {
		return PackCeilings(ceilings)
	}
	return Ceilings{plain: append(room.ForCeilings(len(ceilings))[:0], ceilings...)}
}

// MovedTo returns the ceilings, out of any room that they were in, and in another.
func (c Ceilings) MovedTo(room Room) Ceilings {
	if c.packed != nil {
		return c
	}
	return PackCeilingsIn(room, c.plain)
}

// MoveValues copies some values and their other counters into a room.
func MoveValues(room Room, values Values, others []Values) (Values, []Values) {
	size := len(values.data)
	for _, v := range others {
		size += len(v.data)
	}
	rest, also := room.ForValues(size, len(others))
	move := func(v Values) Values {
		n := copy(rest, v.data)
		v.data, rest = rest[:n], rest[n:]
		return v
	}
	values = move(values)
	for counter, v := range others {
		also[counter] = move(v)
	}
	return values, also
}

// Packed returns the bytes of the values, to be read only.
func (v Values) Packed() []byte { return v.data }

// PackedValues takes over what Packed returned for n values. It reports whether every one of them can be read.
func PackedValues(n int, data []byte) (_ Values, whole bool) {
	for i := range blocksFor(n) {
		if len(data) < (i+1)*headBytes {
			return Values{}, false
		}
		head := int(binary.LittleEndian.Uint32(data[i*headBytes:]))
		if head>>3+head%8*min(blockLen, n-i*blockLen)+padding > len(data) {
			return Values{}, false
		}
	}
	return Values{n, slices.Clip(data)}, true
}
