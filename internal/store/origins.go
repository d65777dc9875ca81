package store

// Origins. A producer that goes back with the disk can make new batches that equal the lost ones,
// and digests cannot tell those from a replay. But a batch is new only once. So the store gives each
// new batch a number that no other arrival would get, its origin, and a claim has the last few.
// If one number has two origins there are two batches, and one of them is lost.

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/repair"
	"github.com/fernway/treetop/internal/store/coding"
)

const (
	// retried stands for the origin of a batch that was not new, but its producer's newest, and was not owed.
	// Any other batch that is empty or not new has 0.
	retried = 1
	// claimedOrigins is how many a claim has.
	claimedOrigins = 4
	// laterCounters is how many counters come before the extras in a claim's Later.
	laterCounters = item.MaxCounters - leadingCounters
)

// originOf returns the origin of a batch that is being planned. A machine that is reverted
// with its memory repeats its epoch and its random numbers, but not the nanosecond of an arrival.
func (g *group) originOf(o repair.Offer) uint32 {
	switch {
	case o.Empty || o.Producer == "":
	case o.New:
		return max(uint32(mix(g.epoch, uint64(g.opts.Now().UnixNano()))), retried+1)
	case o.Numbering == repair.Newest && o.Number > max(g.manifest.Owed[o.Producer], g.manifest.WrittenOff[o.Producer]):
		return retried
	}
	return 0
}

// withExtras adds the producer's hindsight and newest origins to a claim's Later, which has each counter of p.Later.
func (p progress) withExtras(later []byte) []byte {
	later = append(later, make([]byte, laterCounters-len(p.Later)+1)...)
	later = binary.AppendUvarint(later, p.Hindsight.Batch)
	if p.Hindsight.Batch > 0 {
		later = binary.AppendUvarint(later, uint64(p.Hindsight.Back))
	}
	for back, n := 0, 0; back < len(p.Origins) && n < claimedOrigins; back++ {
		if origin, _ := p.Origins.back(uint64(back)); origin > retried {
			later, n = binary.LittleEndian.AppendUint32(binary.AppendUvarint(later, uint64(back)), origin), n+1
		}
	}
	return later
}

// extrasOf returns the origins in a claim by the numbers of their batches, and its hindsight, if it has extras.
func extrasOf(c lineage.Claim) (origins map[uint64]uint32, r hindsight, found bool) {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
	d := coding.Decoder{Rest: raw}
	for range laterCounters {
		if d.Uvarint() > 0 {
			d.Take(4)
		}
	}
	if d.Uvarint() != 0 || d.Bad {
		return nil, r, false
	}
	r.Batch = d.Uvarint()
	if r.Batch > 0 {
		r.Back = int64(d.Uvarint())
	}
	origins = map[uint64]uint32{}
	for len(d.Rest) > 0 && !d.Bad {
		if back, origin := d.Uvarint(), d.Take(4); !d.Bad {
			origins[c.Batch-back] = binary.LittleEndian.Uint32(origin)
		}
	}
	return origins, r, true
}

// retakes reports whether the producer has used the number of one of a claim's new batches for another.
func (p progress) retakes(c lineage.Claim) bool {
	if c.Later == lineage.LaterDropped {
		return len(p.Origins) > 0
	}
	claimed, _, _ := extrasOf(c)
	retries := 0
	for number, theirs := range claimed {
		if ours, _ := p.Origins.back(p.Batch - number); ours == retried {
			retries++
		} else if ours != 0 && ours != theirs {
			return true
		}
	}
	return retries == claimedOrigins // none could be compared, and a replay has only one newest batch
}

// inheritOrigins gives a producer the origins of the claims that its replay has just borne out, so that its own claims pass them on.
func (l *manifest) inheritOrigins(producer string) {
	for _, c := range l.Due[producer] {
		p := l.Producers[producer]
		if c.Batch != p.Batch || !l.BearsOut(producer, c) {
			continue
		}
		claimed, _, _ := extrasOf(c)
		for number, origin := range claimed {
			if back := p.Batch - number; back < uint64(len(p.Sums)) {
				p.Origins = slices.Concat(make([]uint32, max(int(back)+1-len(p.Origins), 0)), p.Origins)
				p.Origins[len(p.Origins)-1-int(back)] = origin
			}
		}
		l.Producers[producer] = p
	}
}
