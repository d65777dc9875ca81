package store

// The digests of the counters after the leading ones. A shipper replays with the counters that the branch has by then,
// which may be more or fewer than the lost disk had. So each of these counters has a digest of its own, and is compared
// over the batches for which the lost history had it: from the first in which its producer named it.

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
)

// laterSums is one producer's record of one such counter.
type laterSums struct {
	// Lacked of its batches came before the folder had the counter, or made digests of it.
	Lacked uint64 `json:"lacked,omitempty"`
	// After came before the first that named it. Sums has the digest from that one to each of the newest.
	After uint64         `json:"after,omitempty"`
	Sums  series[uint32] `json:"sums,omitempty"`
}

// laterTerm is what a batch adds to a counter's sum. It is 0 if the batch adds nothing, named or not.
func laterTerm(number, digest uint64) uint32 {
	if digest == 0 {
		return 0
	}
	return uint32(mix(number, digest))
}

// nextLater returns the records after the producer's next batch.
func (p progress) nextLater(h batchHeader, named item.CounterSet, most int) (next []laterSums) {
	for i, digest := range h.digests.later[:h.laterCounters] {
		sums := laterSums{Lacked: p.Batch, After: p.Batch}
		if i < len(p.Later) {
			sums = p.Later[i]
		}
		if len(sums.Sums) > 0 || digest != 0 || named.Has(leadingCounters+i) {
			sums.Sums = sums.Sums.add(sums.Sums.last()+laterTerm(h.number, digest), most)
		} else {
			sums.After = h.number
		}
		next = append(next, sums)
	}
	return next
}

// laterBetween returns a counter's digest of the batches from after+1 to last, if the store can tell.
func (p progress) laterBetween(i int, after, last uint64) (_ uint32, known bool) {
	if i >= len(p.Later) || after < p.Later[i].Lacked {
		return 0, false
	}
	at := func(number uint64) (uint32, bool) {
		if number <= p.Later[i].After {
			return 0, true
		}
		return p.Later[i].Sums.back(p.Batch - number)
	}
	before, keptBefore := at(after)
	sum, kept := at(last)
	return sum - before, keptBefore && kept
}

// laterDiffers reports whether the producer's batch of b's number had other values in a counter that both name.
func (p progress) laterDiffers(b *Batch) bool {
	for i, sums := range p.Later {
		term, known := p.laterBetween(i, b.number-1, b.number)
		if known && b.number > sums.After && !b.unnamed.Has(leadingCounters+i) && term != laterTerm(b.number, b.digests.later[i]) {
			return true
		}
	}
	return false
}

// laterClaim returns a claim's Later. For each counter that is the uvarint 0 if it was never named, or else After+1 and the sum.
func (p progress) laterClaim() string {
	var raw []byte
	used := 0
	for _, sums := range p.Later {
		if len(sums.Sums) == 0 {
			raw = append(raw, 0)
			continue
		}
		raw = binary.LittleEndian.AppendUint32(binary.AppendUvarint(raw, sums.After+1), sums.Sums.last())
		used = len(raw)
	}
	return base64.RawStdEncoding.EncodeToString(raw[:used])
}

// laterContradicts reports whether the producer's batches are known to differ from a claim's in one of these counters.
func (p progress) laterContradicts(c lineage.Claim) bool {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
	d := decoder{rest: raw}
	for i := 0; len(d.rest) > 0; i++ {
		first := d.uvarint()
		if first == 0 {
			continue
		}
		claimed := d.take(4)
		if sum, known := p.laterBetween(i, first-1, c.Batch); known && !d.bad && sum != binary.LittleEndian.Uint32(claimed) {
			return true
		}
	}
	return false
}
