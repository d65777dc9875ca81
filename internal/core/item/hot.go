package item

import (
	"cmp"
	"slices"
)

// A branch's hottest key sets its roof, though most questions are about other keys. So a roof
// also lists the meter's few fullest buckets, and has a far lower level for all the others.

// HotCounters is how many counters have that, from the first.
const HotCounters = 2

// MostHot is how many buckets a roof may list for one counter (journal 3880).
const MostHot = 16

// Hot bounds each key's gain by its bucket, which is the first Bits of its id. The zero Hot says nothing. It never changes.
type Hot struct {
	Bits uint8
	// Rest holds for each bucket that is not listed.
	Rest Level
	// Buckets rise by number, and each is above Rest.
	Buckets []HotBucket
}

// A HotBucket says that no key in a bucket has had more than a level.
type HotBucket struct {
	Number uint16
	Level  Level
}

// Valid reports whether a meter could have made it, and it says something.
func (h Hot) Valid() bool {
	for i, b := range h.Buckets {
		if b.Level <= h.Rest || b.Level >= Levels || b.Number>>h.Bits > 0 || i > 0 && b.Number <= h.Buckets[i-1].Number {
			return false
		}
	}
	return len(h.Buckets) > 0 && len(h.Buckets) <= MostHot && h.Bits > 0 && h.Bits <= mostBucketBits
}

// Of bounds what a key has had, given the first 64 bits of its id.
func (h Hot) Of(id uint64) Level {
	if len(h.Buckets) == 0 {
		return Unbounded
	}
	byNumber := func(b HotBucket, number uint16) int { return cmp.Compare(b.Number, number) }
	if i, listed := slices.BinarySearchFunc(h.Buckets, uint16(id>>(64-h.Bits)), byNumber); listed {
		return h.Buckets[i].Level
	}
	return h.Rest
}

// hotOf returns the Hot of the buckets that some bits tell apart.
func hotOf(bits int, levelOf func(bucket int) Level) Hot {
	var levels [mostBuckets]Level
	var counts Histogram
	for bucket := range 1 << bits {
		levels[bucket] = levelOf(bucket)
		counts[levels[bucket]]++
	}
	h := Hot{Bits: uint8(bits), Rest: counts.Leaving(MostHot, 0)}
	for bucket, level := range levels[:1<<bits] {
		if level > h.Rest {
			h.Buckets = append(h.Buckets, HotBucket{uint16(bucket), level})
		}
	}
	if h.Buckets == nil {
		return Hot{}
	}
	return h
}
