package store

// Mending. Memory has every count, so damage to their copies on disk need cost no more than the edges of some windows.

import (
	"errors"
	"slices"
	"syscall"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

func lacksRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// mend drops the baselines that are damaged, and those that build on them, and has the counts saved again.
// It reads each baseline afresh, so that one bad read drops nothing. If that would take the horizon's baseline it drops
// none, and backups save what is left of them (salvage.go).
func (s *Store) mend() {
	s.filesMu.RLock()
	baselines, moved := s.saved.Manifest.Baselines, s.saved.Tail.Moved.Number
	s.filesMu.RUnlock()
	var damaged []uint64
	var spoiled []string
	for _, b := range baselines {
		s.pace.background()
		if b.Seq == 0 {
			continue
		}
		name := disk.FileName(disk.BaselineKind, b.Seq)
		err := s.folder.VerifyBlocks(name)
		if disk.IsDamage(err) {
			damaged = append(damaged, b.Seq)
		}
		if disk.IsUnreadable(err) {
			spoiled = append(spoiled, name)
		}
	}
	if name := disk.FileName(disk.MovedKind, moved); moved > 0 && disk.IsUnreadable(s.folder.VerifyBlocks(name)) {
		spoiled = append(spoiled, name)
	}
	s.spoiled.Store(&spoiled)
	s.mover.rewrite.Store(true)
	wake(s.mover.mergeDue)
	_ = s.alone(func(g *group) { // if that fails, the next backup tries again
		g.committer.changes++
		r := manifest.Retirement{Horizon: g.manifest.Horizon}
		var lost []manifest.LostEdge
		for _, b := range g.manifest.Baselines {
			if slices.Contains(damaged, b.Seq) || slices.Contains(r.Drop, b.Base) {
				r.Drop, lost = append(r.Drop, b.Seq), append(lost, manifest.LostEdge{Seq: b.Seq, Until: g.keptUntil(b)})
			}
		}
		if len(r.Drop) > 0 && !slices.Contains(r.Drop, r.Horizon) {
			s.opts.Logger.Warn("dropping damaged baselines; windows that start or end at them will be refused", "seqs", r.Drop)
			g.addEvent(manifest.Event{Retire: &r, Damaged: lost})
		}
	})
	s.queue.signal()
}
