package store

// The store's part of manifest/origins.go.

import (
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// Identify passes on the id that the producer has given the batch. The empty one is none.
func (b *Batch) Identify(id string) {
	if id != "" {
		b.id = max(uint32(xxh3.HashString(id)), 1)
	}
}

// originOf returns the origin of a batch that is being planned. A machine that is reverted
// with its memory repeats its epoch and its random numbers, but not the nanosecond of an arrival.
func (g *group) originOf(o repair.Offer) uint32 {
	switch {
	case o.Empty || o.Producer == "":
	case o.New:
		return max(uint32(manifest.Mix(g.epoch, uint64(g.opts.Now().UnixNano()))), manifest.Retried+1)
	case o.Numbering == repair.Newest && o.Number > max(g.manifest.Owed[o.Producer], g.manifest.WrittenOff[o.Producer]):
		return manifest.Retried
	}
	return 0
}
