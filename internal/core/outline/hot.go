package outline

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// A roof's hot buckets travel as a head of two bytes, and then three for each.
const hotHeadBytes, hotBucketBytes = 2, 3

func appendHot(b []byte, h item.Hot) []byte {
	b = append(b, h.Bits, byte(h.Rest))
	for _, bucket := range h.Buckets {
		b = append(binary.LittleEndian.AppendUint16(b, bucket.Number), byte(bucket.Level))
	}
	return b
}

// readHot is the inverse of appendHot. The caller checks that the result is valid.
func readHot(b []byte) item.Hot {
	if len(b)%hotBucketBytes != hotHeadBytes {
		return item.Hot{}
	}
	h := item.Hot{Bits: b[0], Rest: item.Level(b[1]), Buckets: make([]item.HotBucket, 0, len(b)/hotBucketBytes)}
	for bucket := range slices.Chunk(b[hotHeadBytes:], hotBucketBytes) {
		h.Buckets = append(h.Buckets, item.HotBucket{Number: binary.LittleEndian.Uint16(bucket), Level: item.Level(bucket[2])})
	}
	return h
}

// withoutHot returns a recap as a head keeps it, given what was read of it. Every answer waits for all the heads to be
// saved, and hot buckets would treble them. The roofs hold without those. The id still shows whether the edges are whole.
func withoutHot(m *wire.Recap, read item.Recap, whole bool) *wire.Recap {
	m, read.Roofs = proto.CloneOf(m), slices.Clone(read.Roofs)
	for i := range m.Roofs {
		m.Roofs[i].Hot, read.Roofs[i].Hot = nil, [item.HotCounters]item.Hot{}
	}
	if whole {
		m.Id = idOf(&read)
	}
	return m
}
