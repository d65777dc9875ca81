package coding

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestAUvarintOfAnyLengthIsReadWhateverFollows(t *testing.T) {
	for shift := range 65 {
		for _, want := range []uint64{1<<shift - 1, 1 << shift, 0x9e3779b97f4a7c15 >> shift} {
			whole := binary.AppendUvarint(nil, want)
			for after := range 9 {
				d := Decoder{Rest: append(whole, bytes.Repeat([]byte{0xff}, after)...)}
				if got := d.Uvarint(); got != want || len(d.Rest) != after || d.Bad {
					t.Fatalf("%d before %d bytes gave %d and %+v", want, after, got, d)
				}
			}
			if d := (Decoder{Rest: whole[:len(whole)-1]}); d.Uvarint() != 0 || !d.Bad {
				t.Fatalf("%d was read though it is cut short", want)
			}
		}
	}
}
