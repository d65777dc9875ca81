package schedule

import "github.com/fernway/treetop/internal/core/outline"

// Record returns the newest of a branch, or nil.
func (s *Scheduler) Record(branch string) *outline.Record {
	number, known := s.numbers[branch]
	if !known {
		return nil
	}
	b := s.branches[number]
	return b.newest().WithGap(b.LastGap)
}
