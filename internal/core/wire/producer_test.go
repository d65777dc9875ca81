package wire

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// One room takes all the entries in turn, of which half are damaged.
func TestAProducersEntriesAreReadAsProtobufReadsThem(t *testing.T) {
	t.Parallel()
	rng, room := rand.New(rand.NewPCG(1, 2)), new(spares)
	var merged, left int
	for range 20_000 {
		name, claim := [...]string{"nginx.k3v9x2ab", "squid", "é", ""}[rng.IntN(4)], &Claim{}
		vary(rng, claim.ProtoReflect())
		var sent, got, want proto.Message
		var holder unsafe.Pointer
		id := progressField
		if rng.IntN(2) == 0 {
			standing := &Standing{}
			sent, got, want, holder = &Standing{Progress: map[string]uint64{name: claim.Batch}}, standing, &Standing{}, unsafe.Pointer(standing)
		} else {
			tip := &Tip{}
			sent, got, want, holder, id = &Tip{Claims: map[string]*Claim{name: claim}}, tip, &Tip{}, unsafe.Pointer(tip), claimsField
		}
		entry, _ := protowire.ConsumeBytes(must(proto.Marshal(sent))[1:])
		damage := rng.IntN(6)
		switch damage {
		case 0:
			entry[rng.IntN(len(entry))] ^= 1 << rng.IntN(8)
		case 1:
			entry = entry[:rng.IntN(len(entry))]
		case 2:
			entry = append(entry, entry[rng.IntN(len(entry)):]...)
		}
		if !room.mergeProducer(holder, id, entry) {
			left++
			if damage > 2 || proto.Size(got) > 0 {
				t.Fatalf("%x was left to protobuf, with %v", entry, got)
			}
			continue
		}
		merged++
		if err := Decode(appendRecords(nil, id, 0, entry), want); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%x gave %v, where protobuf gives %v, %v", entry, got, want, err)
		}
	}
	if min(merged, left) < 1000 {
		t.Errorf("%d were merged, and %d left", merged, left)
	}
}
