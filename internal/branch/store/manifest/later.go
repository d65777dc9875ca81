package manifest

// The digests of the counters after the leading ones. A shipper replays with the counters that the branch has by then,
// which may be more or fewer than the lost disk had. So each of these counters has a digest of its own, and is compared
// over the batches for which the lost lineage had it: from the first in which its producer named it.
//
// A claim has one sum for those batches. If this disk has the counter for some of them, and cannot show
// that its own sum is the same, the claim fails: a replay that differs would look no different.

import (
	"encoding/base64"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// laterSums is one producer's record of one such counter.
type laterSums struct {
	// Lacked of its batches came before the folder had the counter, or made digests of it.
	Lacked uint64 `json:"lacked,omitempty"`
	// After came before the first that named it. Sums has the digest from that one to each of the newest.
	After uint64         `json:"after,omitempty"`
	Sums  series[uint32] `json:"sums,omitempty"`
	// Starts keeps the sums at which claims began, since a replay can be longer than Sums. It is replaced and never changed.
	Starts []laterStart `json:"starts,omitempty"`
}

// A laterStart is a counter's sum after one batch.
type laterStart struct {
	Batch uint64 `json:"batch"`
	Sum   uint32 `json:"sum"`
}

// laterTerm is what a batch adds to a counter's sum. It is 0 if the batch adds nothing, named or not.
func laterTerm(number, digest uint64) uint32 {
	if digest == 0 {
		return 0
	}
	return uint32(Mix(number, digest))
}

// nextLater returns the records after the producer's next batch.
func (p Progress) nextLater(h BatchHeader, named item.CounterSet, most int) (next []laterSums) {
	for i, digest := range h.Digests.later[:h.LaterCounters] {
		sums := laterSums{Lacked: p.Batch, After: p.Batch}
		if i < len(p.Later) {
			sums = p.Later[i]
		}
		if len(sums.Sums) > 0 || digest != 0 || named.Has(LeadingCounters+i) {
			sums.Sums = sums.Sums.add(sums.Sums.Last()+laterTerm(h.Number, digest), most)
		} else {
			sums.After = h.Number
		}
		next = append(next, sums)
	}
	return next
}

// LaterAt returns a counter's sum after a batch that the producer has reached, unless that is no longer kept.
func (p Progress) LaterAt(i int, number uint64) (_ uint32, kept bool) {
	sums := p.Later[i]
	if number <= sums.After {
		return 0, true
	}
	for _, start := range sums.Starts {
		if start.Batch == number {
			return start.Sum, true
		}
	}
	return sums.Sums.Back(p.Batch - number)
}

// laterBetween returns a counter's digest of the batches from after+1 to last, if the store can tell.
func (p Progress) laterBetween(i int, after, last uint64) (_ uint32, known bool) {
	before, keptBefore := p.LaterAt(i, after)
	sum, kept := p.LaterAt(i, last)
	return sum - before, keptBefore && kept
}

// matchLater compares a batch in these counters with the producer's batch of the same number.
// A counter that the folder did not have then was 0.
func (p Progress) matchLater(number uint64, d Digests) repair.Match {
	for i, digest := range d.later {
		term, known := uint32(0), true
		if i < len(p.Later) {
			term, known = p.laterBetween(i, number-1, number)
		}
		if !known {
			return repair.Unknown
		} else if term != laterTerm(number, digest) {
			return repair.Different
		}
	}
	return repair.Same
}

// laterClaim returns a claim's Later. For each counter that is the uvarint 0 if it was never named, or else After+1 and the sum.
// Extras may follow, where coordinators pass it on unread and older stores do not look.
func (p Progress) laterClaim() string {
	var raw []byte
	used := 0
	for _, sums := range p.Later {
		if len(sums.Sums) == 0 {
			raw = append(raw, 0)
			continue
		}
		raw = binary.LittleEndian.AppendUint32(binary.AppendUvarint(raw, sums.After+1), sums.Sums.Last())
		used = len(raw)
	}
	if len(p.Origins)+len(p.IDs) > 0 || p.Hindsight.Batch > 0 || p.LastLine > 0 || p.claimsSpaces() {
		if longer := p.withExtras(raw); len(longer) <= lineage.MaxLaterBytes {
			raw, used = longer, len(longer)
		}
	}
	return base64.RawStdEncoding.EncodeToString(raw[:used])
}

// A claimedSum is a claim's digest of one counter, over the batches after the first so many.
type claimedSum struct {
	after uint64
	sum   uint32
}

// claimedSums yields those of the counters that both the claim and the store have.
func (p Progress) claimedSums(c lineage.Claim) iter.Seq2[int, claimedSum] {
	return func(yield func(int, claimedSum) bool) {
		raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
		d := coding.Decoder{Rest: raw}
		for i := 0; len(d.Rest) > 0 && i < len(p.Later); i++ {
			first := d.Uvarint()
			if first == 0 {
				continue
			}
			sum := d.Take(4)
			if d.Bad || !yield(i, claimedSum{first - 1, binary.LittleEndian.Uint32(sum)}) {
				return
			}
		}
	}
}

// keepStarts has the store keep the sums from which a producer's due claims will be compared.
func (l *Manifest) keepStarts(producer string) {
	p := l.Producers[producer]
	for _, c := range l.Due[producer] {
		if sum, kept := p.SumAt(c.After); kept && c.After > p.Undigested() {
			p.Start.Batch, p.Start.Sum = c.After, sum
			l.Producers[producer] = p
		}
		for i, claimed := range p.claimedSums(c) {
			starts := p.Later[i].Starts
			isNew := !slices.ContainsFunc(starts, func(s laterStart) bool { return s.Batch == claimed.after })
			if sum, kept := p.LaterAt(i, claimed.after); kept && isNew && claimed.after > p.Later[i].After {
				p.Later = slices.Clone(p.Later)
				p.Later[i].Starts = append(slices.Clip(starts[max(len(starts)+1-lineage.MaxTips, 0):]), laterStart{claimed.after, sum})
				l.Producers[producer] = p
			}
		}
	}
}

// laterFails reports whether the producer's batches may differ from a claim's in one of these counters. The batches
// from before the folder had a counter added nothing to it. If those are all of the claim's, none has another value.
// If the folder has always had it, those batches have values but no digest, and a claim that covers some is not compared.
func (l *Manifest) laterFails(p Progress, c lineage.Claim) bool {
	if c.Later == lineage.LaterDropped {
		return len(p.Later) > 0
	}
	for i, claimed := range p.claimedSums(c) {
		lacked, counted := p.Later[i].Lacked, l.Counted[LeadingCounters+i]
		if alwaysHad := counted.LeftOut[0] != 1 || counted.Named[0] == 1; c.Batch <= lacked || alwaysHad && claimed.after < lacked {
			continue
		}
		if sum, known := p.laterBetween(i, claimed.after, c.Batch); !known || sum != claimed.sum {
			return true
		}
	}
	return false
}
