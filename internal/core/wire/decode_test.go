package wire

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestDecodeLimitsElementsAtAnyDepth(t *testing.T) {
	found := func(n int) *Reply { return &Reply{Parts: []*Part{{Tell: &Tell{Values: make([]uint64, n)}}}} }
	hello := func(n int) *Reply { return &Reply{Hello: &Hello{Counters: make([]string, n)}} }
	for i, c := range []struct {
		reply *Reply
		want  error
	}{{found(MaxNumbers), nil}, {found(MaxNumbers + 1), ErrTooMany}, {hello(MaxFields - 1), nil}, {hello(MaxFields), ErrTooMany}} {
		data, _ := proto.Marshal(c.reply)
		got := &Reply{}
		if err := Decode(data, got); !errors.Is(err, c.want) || err == nil && proto.Size(got) != len(data) || err != nil && proto.Size(got) > 0 {
			t.Errorf("case %d: got %v, and %d of %d bytes", i, err, proto.Size(got), len(data))
		}
	}
}

// Within the limits, Decode accepts just what protobuf does.
func FuzzDecode(f *testing.F) {
	seed, _ := proto.Marshal(&Reply{Snapshot: &Snapshot{Seq: 1}, Standing: &Standing{Progress: map[string]uint64{"p": 1}}})
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := Decode(data, &Reply{}); !errors.Is(err, ErrTooMany) && (err == nil) != (proto.Unmarshal(data, &Reply{}) == nil) {
			t.Errorf("got %v", err)
		}
	})
}

// BenchmarkDecode compares Decode with protobuf alone, on a reply with one producer and a few hundred bytes of body.
func BenchmarkDecode(b *testing.B) {
	data, _ := proto.Marshal(&Reply{
		Snapshot: &Snapshot{Seq: 1e6, TakenAtMillis: 1.8e12}, Standing: &Standing{Progress: map[string]uint64{"nginx-1": 1e6}},
		Refusal: &Refusal{Detail: strings.Repeat("x", 400)},
	})
	for name, decode := range map[string]func([]byte, proto.Message) error{"checked": Decode, "plain": proto.Unmarshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := decode(data, &Reply{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
