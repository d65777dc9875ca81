package store

import "maps"

// Lasting is how far a store has got, for a record outside its folder.
type Lasting struct {
	Seq uint64
	// FirstRun is the oldest run that the store remembers, or 0. Copies and backups of the folder have it too.
	FirstRun uint64
	// Batches has each producer's last batch.
	Batches map[string]uint64
}

// Lasting returns how far the store has got, and whether all of that is sure to outlast a power cut.
func (s *Store) Lasting() (_ Lasting, sure bool) {
	s.mu.RLock()
	l, sure := s.manifest, !s.unsure
	s.mu.RUnlock()
	lasting := Lasting{Seq: l.Seq, Batches: maps.Collect(l.progress)}
	if len(l.Runs) > 0 {
		lasting.FirstRun = l.Runs[0]
	}
	return lasting, sure
}

// HasRun reports whether a run is in the store's history.
func (s *Store) HasRun(id uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, _, found := s.manifest.findRun(id)
	return found
}
