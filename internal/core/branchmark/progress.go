package branchmark

import (
	"maps"
	"math"
	"reflect"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
)

// Progress maps each producer to the number of its last batch. Values of this
// type are shared between goroutines, so they are replaced and never changed.
//
// A branch's seq would not do: new updates can carry a rolled-back branch past
// its old seq while the lost batches are still lost. They can do that to a producer's
// number too, so a mark also has tips.
type Progress map[string]uint64

const (
	// MaxProducerBytes bounds a producer's name.
	MaxProducerBytes = 256
	// MaxProgressBytes bounds what is remembered of one branch: about 3,000 producers.
	MaxProgressBytes = item.MaxProducersBytes
)

// IsBatch reports whether a Progress may have this entry.
func IsBatch(producer string, batch uint64) bool {
	return len(producer) <= MaxProducerBytes && item.CheckKey([]byte(producer)) == nil && batch > 0 && batch <= math.MaxInt64
}

// Bytes returns the most that p can take in JSON, however far its batches rise.
func (p Progress) Bytes() int { return item.ProducersBytes(p) }

// Covers reports whether p holds every batch that other does, but for anonymous ones that it has forgotten.
func (p Progress) Covers(other Progress) bool {
	// Every reply comes here several times, mostly with one map on both sides. Few have an anonymous producer that is behind.
	if reflect.ValueOf(p).UnsafePointer() == reflect.ValueOf(other).UnsafePointer() {
		return true
	}
	var newest uint32
	found := false
	for producer, batch := range other {
		if !found && anonymous.Is(producer) && p[producer] < batch {
			newest, found = anonymous.Newest(p), true
		}
		if p[producer] < batch && !anonymous.Expired(producer, newest) {
			return false
		}
	}
	return true
}

// Join returns the least progress that covers both.
func (p Progress) Join(other Progress) Progress {
	if p.Covers(other) {
		return p
	}
	if other.Covers(p) {
		return other
	}
	joined := maps.Clone(p)
	for producer, batch := range other {
		joined[producer] = max(joined[producer], batch)
	}
	anonymous.DropExpired(joined)
	return joined
}

// Lacks returns the entries of other that p does not cover.
func (p Progress) Lacks(other Progress) Progress {
	lacking, newest := Progress{}, anonymous.Newest(p)
	for producer, batch := range other {
		if p[producer] < batch && !anonymous.Expired(producer, newest) {
			lacking[producer] = batch
		}
	}
	return lacking
}
