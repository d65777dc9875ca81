package fleet

import "github.com/fernway/treetop/internal/core/proof"

// SetRollbacks says how often this coordinator has found each branch's mark to have forgotten an
// accepted loss. Call it before Run, and do not change the map afterwards.
func (f *Fleet) SetRollbacks(rollbacks map[string]uint64) { f.rollbacks.Store(&rollbacks) }

// reportGeneration turns a generation of a branch's mark into the one that its reports carry.
// A mark that has gone back uses its generations again, so each rollback starts a higher range.
// That voids the saved reports of this branch, and of no other.
func (f *Fleet) reportGeneration(branch string, generation uint64) uint64 {
	if rollbacks := f.rollbacks.Load(); rollbacks != nil {
		generation += (*rollbacks)[branch] << proof.GenerationBits
	}
	return generation
}
