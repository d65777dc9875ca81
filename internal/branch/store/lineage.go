package store

// The store's part of manifest/lineage.go.

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

func randomID() uint64 {
	var id [8]byte
	rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:]) | 3 // 0 means "none" to callers, and 1 is the root
}

// History returns a digest of all that a producer's batches up to a number added, or 0 if that is not kept.
func (s *Store) History(producer string, number uint64) uint64 {
	s.mu.RLock()
	p := s.manifest.Producers[producer]
	s.mu.RUnlock()
	history, kept := p.SumAt(number)
	for i := 0; kept && i < len(p.Later); i++ {
		var sum uint32
		sum, kept = p.LaterAt(i, number)
		if sum != 0 {
			history = manifest.Mix(history, uint64(i)<<32|uint64(sum))
		}
	}
	if !kept {
		return 0
	}
	return history
}

// Holds reports whether the snapshot has all the batches of a tip that were not written off, and knows which windows they are in.
// It needs only the tip's point and digest. If it does not hold a tip, tell that to Owe.
func (p *Snapshot) Holds(t lineage.Tip) bool {
	return p.manifest.LeadsThrough(t) || p.manifest.HasAdopted(t) && !p.Behind()
}

// Losses counts the losses that the snapshot's disk has learned of.
func (p *Snapshot) Losses() uint64 { return p.manifest.LossCount }

// Tip returns the end of the snapshot's lineage, without what was the same at afterSeq: it has the claims of
// the producers that have moved since, and its run, past and losses only if those may have changed.
func (p *Snapshot) Tip(afterSeq uint64) lineage.Tip { return p.manifest.Tip(afterSeq) }
