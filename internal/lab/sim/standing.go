package sim

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/fernway/treetop/internal/core/wire"
)

// shipper is as long as the producer of a packaged branch.
const shipper = "nginx.k3v9x2ab"

// standing returns what a healthy branch with one shipper says beside a snapshot. Nothing
// reads it, but it has the fields of a real one, and they change as often and as much.
func (b *branch) standing(seq uint64, request *wire.Request) *wire.Standing {
	digests := rand.New(rand.NewPCG(uint64(b.Index), seq))
	s := &wire.Standing{Coverage: &wire.Coverage{Counters: uint32(counters), FirstBytesServed: 1}, Tip: &wire.Tip{Digest: digests.Uint64()}}
	if seq > request.KnownSeq {
		claim := &wire.Claim{Batch: seq, Sum: digests.Uint64()}
		for range counters - 2 {
			claim.Later = binary.LittleEndian.AppendUint32(append(claim.Later, 1), digests.Uint32())
		}
		s.Progress, s.Tip.Claims = map[string]uint64{shipper: seq}, map[string]*wire.Claim{shipper: claim}
	}
	return s
}
