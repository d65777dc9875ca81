package fleet

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
)

// One version is what it takes to end a process whose mark was saved late.
func TestAnEpochThatOthersHaveEndedAndRevivedShowsATwin(t *testing.T) {
	for rise, want := range []bool{false, false, true} {
		s := &session{branch: &branch{}}
		s.epoch, s.branch.sessions = 7, []*session{s}
		for _, version := range []int{5, 5 + rise} {
			s.lookForTwin(time.Now().Add(time.Second), []branchmark.Epoch{{ID: 7, Version: uint64(version)}, {ID: 8, Ended: true, Version: uint64(version)}})
		}
		if s.twin.isAlive() != want {
			t.Errorf("after a rise of %d, a twin is seen: %v", rise, !want)
		}
	}
}
