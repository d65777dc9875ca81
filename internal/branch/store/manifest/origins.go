package manifest

// Origins. A producer that goes back with the disk can make new batches that equal the lost ones,
// and digests cannot tell those from a replay. But a batch is new only once. So the store gives each
// new batch a number that no other arrival would get, its origin, and a claim has the last few.
// If one number has two origins there are two batches, and one of them is lost. So there are if
// it came in a retry before it came as new, which the times of those arrivals show.
//
// Times are only as good as the branch's clock, which may have gone back with the disk. So a
// producer can give each batch a random id, which is the same in its retries and replays. A claim
// has the last one. Where both disks have a batch's id, that alone decides.

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

const (
	// Retried stands for the origin of a batch that was not new, but its producer's newest, and was not owed.
	// Any other batch that is empty or not new has 0.
	Retried = 1
	// claimedOrigins is how many a claim has.
	claimedOrigins = 4
	// laterCounters is how many counters come before the extras in a claim's Later.
	laterCounters = item.MaxCounters - LeadingCounters
	// timeFollows is added to a count of batches in the extras, if a time comes after it in place of an origin.
	// No trail is so long, so a store that knows nothing of times ignores it.
	timeFollows = LongestTrail
	// idFollows is the same for an id.
	idFollows = 2 * timeFollows
)

// An arrival is a batch's origin, the Unix time at which it got that, and its id. 0 is not known.
type arrival struct{ origin, at, id uint32 }

// arrival returns that of the batch which so many have followed.
func (p Progress) arrival(back uint64) (a arrival) {
	a.id, _ = p.IDs.Back(back)
	a.origin, _ = p.Origins.Back(back)
	if a.origin != 0 {
		a.at, _ = p.Arrivals.Back(back)
	}
	return a
}

// excludes reports whether two arrivals under one number cannot be of the same batch.
func (a arrival) excludes(b arrival) bool {
	if a.id != 0 && b.id != 0 {
		return a.id != b.id
	}
	if a.origin > b.origin {
		a, b = b, a
	}
	return a.origin != b.origin && (a.origin > Retried || a.origin == Retried && 0 < a.at && a.at < b.at)
}

// withExtras adds the producer's hindsight, its newest origins, its last id, the time of its
// last origin and its spacesSum to a claim's Later, which has each counter of p.Later.
func (p Progress) withExtras(later []byte) []byte {
	later = append(later, make([]byte, laterCounters-len(p.Later)+1)...)
	later = binary.AppendUvarint(later, p.Hindsight.Batch)
	if p.Hindsight.Batch > 0 {
		later = binary.AppendUvarint(later, uint64(p.Hindsight.Back))
	}
	for back, n := 0, 0; back < len(p.Origins) && n < claimedOrigins; back++ {
		if origin, _ := p.Origins.Back(uint64(back)); origin > Retried {
			later, n = binary.LittleEndian.AppendUint32(binary.AppendUvarint(later, uint64(back)), origin), n+1
		}
	}
	keepIfRoom := func(longer []byte) {
		if len(longer) <= lineage.MaxLaterBytes {
			later = longer
		}
	}
	addIfRoom := func(back uint64, value uint32) {
		keepIfRoom(binary.LittleEndian.AppendUint32(binary.AppendUvarint(later, back), value))
	}
	if back, found := lastSet(p.IDs); found {
		addIfRoom(idFollows+back, p.arrival(back).id)
	}
	if back, found := lastSet(p.Origins); found {
		addIfRoom(timeFollows+back, p.arrival(back).at)
	}
	// The sum and its count of batches are one last number with no value after it, which a store that knows nothing of it ignores.
	if batches := p.Batch - p.SpacesSum.After; p.claimsSpaces() && batches <= math.MaxUint32 {
		keepIfRoom(binary.AppendUvarint(later, batches<<32|uint64(uint32(p.SpacesSum.Sum))))
	}
	return later
}

// lastSet returns how many values have followed the last one that is not 0.
func lastSet(values series[uint32]) (back uint64, found bool) {
	for i, value := range slices.Backward(values) {
		if value != 0 {
			return uint64(len(values) - 1 - i), true
		}
	}
	return 0, false
}

// extras are what withExtras has added to a claim.
type extras struct {
	found bool
	// arrivals is by the number of the batch.
	arrivals  map[uint64]arrival
	hindsight Hindsight
	spaces    spacesSum
}

func extrasOf(c lineage.Claim) (x extras) {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
	d := coding.Decoder{Rest: raw}
	for range laterCounters {
		if d.Uvarint() > 0 {
			d.Take(4)
		}
	}
	if d.Uvarint() != 0 || d.Bad {
		return x
	}
	x.hindsight.Batch = d.Uvarint()
	if x.hindsight.Batch > 0 {
		x.hindsight.Back = int64(d.Uvarint())
	}
	x.found, x.arrivals = true, map[uint64]arrival{}
	for len(d.Rest) > 0 {
		back := d.Uvarint()
		if len(d.Rest) == 0 && !d.Bad {
			x.spaces = spacesSum{c.Batch - back>>32, SpacesDigest(uint32(back))}
		}
		raw := d.Take(4)
		if d.Bad {
			break
		}
		number, value := c.Batch-back%timeFollows, binary.LittleEndian.Uint32(raw)
		a := x.arrivals[number]
		switch {
		case back < timeFollows:
			a.origin = value
		case back < idFollows:
			a.origin, a.at = max(a.origin, Retried), value
		default:
			a.id = value
		}
		x.arrivals[number] = a
	}
	return x
}

// retakes reports whether the producer has used the number of one of a claim's new batches for another.
func (p Progress) retakes(c lineage.Claim) bool {
	if c.Later == lineage.LaterDropped {
		return len(p.Origins) > 0
	}
	retries := 0
	for number, theirs := range extrasOf(c).arrivals {
		if ours := p.arrival(p.Batch - number); ours.excludes(theirs) {
			return true
		} else if ours.origin == Retried && theirs.origin > Retried && min(ours.id, theirs.id) == 0 {
			retries++
		}
	}
	return retries == claimedOrigins // none could be compared, and a replay has only one newest batch
}

// inheritOrigins gives a producer the origins and ids of the claims that its replay has just borne out, so that its own claims pass them on.
func (l *Manifest) inheritOrigins(producer string) {
	for _, c := range l.Due[producer] {
		p := l.Producers[producer]
		if c.Batch != p.Batch || !l.BearsOut(producer, c) {
			continue
		}
		for number, theirs := range extrasOf(c).arrivals {
			back := p.Batch - number
			if back >= uint64(len(p.Sums)) {
				continue
			}
			if theirs.origin != 0 && theirs.origin >= p.arrival(back).origin {
				p.Origins, p.Arrivals = p.Origins.with(back, theirs.origin), p.Arrivals.with(back, theirs.at)
			}
			if theirs.id != 0 {
				p.IDs = p.IDs.with(back, theirs.id)
			}
		}
		l.Producers[producer] = p
	}
}
