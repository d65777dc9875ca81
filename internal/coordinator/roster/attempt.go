package roster

import (
	"maps"

	"github.com/fernway/treetop/internal/core/branchmark"
)

// An attempt is a write of marks that another coordinator's came before.
type attempt struct {
	// changes is marks.changes as of the write, and marks is by branch.
	changes uint64
	marks   map[string]branchmark.Mark
}

// lastAttempt returns what pack last took.
func (m *marks) lastAttempt(changes uint64) *attempt {
	a := &attempt{changes, map[string]branchmark.Mark{}}
	m.each(func(s *markShard, held *heldMark) {
		if s.inFlight {
			a.marks[held.branch] = held.sent.mark
		}
	})
	return a
}

// isIn reports whether the write would add nothing to a store's records. A damaged record holds no mark.
func (a *attempt) isIn(stored records) bool {
	lacking := maps.Clone(a.marks)
	for n, large := range largeKeysOf(stored) {
		found, _ := storedIn(n, stored, large)
		for _, has := range found {
			if !has.mark.Merge(lacking[has.branch]).AddsTo(has.mark) {
				delete(lacking, has.branch)
			}
		}
	}
	return len(lacking) == 0
}

// noteOvertaken notes that the marks which were last read have every raise until m.changes was through.
func (m *marks) noteOvertaken(through uint64) {
	m.each(func(_ *markShard, held *heldMark) {
		if held.raised <= through {
			held.by, held.before = held.by[:0], branchmark.Mark{}
		}
	})
}
