package store

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/lineage"
)

// Lasting is how far a store has got, for a record outside its folder.
type Lasting struct {
	Seq uint64
	// FirstRun is the oldest run that the store remembers, or 0. Copies and backups of the folder have it too.
	FirstRun uint64
	// Batches has each producer's last batch.
	Batches map[string]uint64
	// History has no claims. It shows where another folder's parted from it.
	History lineage.Tip
}

// Lasting returns how far the store has got, and whether all of that is sure to outlast a power cut.
func (s *Store) Lasting() (_ Lasting, sure bool) {
	s.mu.RLock()
	l, sure := s.manifest, !s.unsure
	s.mu.RUnlock()
	lasting := Lasting{Seq: l.Seq, Batches: maps.Collect(l.progress)}
	if len(l.Runs) > 0 {
		lasting.FirstRun = l.Runs[0]
		lasting.History = lineage.Tip{Point: lineage.Point{Run: l.Runs.last(), Seq: l.Seq}, Digest: l.Digests.last(), Past: l.past(), Losses: l.FoundLate}
	}
	return lasting, sure
}

// OweLasting is Owe for the batches of an earlier Lasting. Windows from before its history parted from the store's are kept.
func (s *Store) OweLasting(batches map[string]uint64, history lineage.Tip) error {
	return s.alone(func(g *group) {
		var shared uint64
		for _, p := range slices.Concat([]lineage.Point{history.Point}, history.Past) {
			if start, end, found := g.manifest.findRun(p.Run); found {
				shared = min(p.Seq, end)
				if p == history.Point && g.manifest.contradicts(history) {
					shared = start
				}
				break
			}
		}
		g.oweAfter(batches, lostAfter(history, shared))
	})
}

// HasRun reports whether a run is in the store's history.
func (s *Store) HasRun(id uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, _, found := s.manifest.findRun(id)
	return found
}
