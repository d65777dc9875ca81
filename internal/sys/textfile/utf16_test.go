package textfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"pgregory.net/rapid"
)

func TestUTF16IsReadWholeOrRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		units := rapid.SliceOfN(rapid.SampledFrom([]uint16{'a', 0xd8, 0xdc, 0xfffd, 0xd83d, 0xde00}), 0, 5).Draw(t, "units")
		order := rapid.SampledFrom([]binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian}).Draw(t, "order")
		text := order.AppendUint16(nil, 0xfeff)
		for _, unit := range units {
			text = order.AppendUint16(text, unit)
		}
		whole := slices.Equal(utf16.Encode(utf16.Decode(units)), units)
		if rapid.Bool().Draw(t, "odd") {
			text, whole = append(text, 'a'), false
		}
		var r io.Reader = bytes.NewReader(text)
		if rapid.Bool().Draw(t, "slowly") {
			r = iotest.OneByteReader(r)
		}
		got, err := io.ReadAll(NewReader(r))
		if whole != (err == nil) || whole && string(got) != string(utf16.Decode(units)) {
			t.Fatalf("%x is read as %q, %v", text, got, err)
		}
	})
}
