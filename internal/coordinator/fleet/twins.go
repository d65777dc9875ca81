package fleet

// Twins that reach different coordinators show in the mark, which those share. Each coordinator ends the
// other twin's epoch there, so each gets replies from a process that the mark has as ended.

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
)

// farTwinFor is how long such a reply keeps the branch out. It spans two of the other coordinator's polls and saves.
const farTwinFor = 15 * time.Second

// A farTwin is what one session has shown of a twin at another coordinator.
type farTwin struct {
	// aloneSince is zero while the branch has another session here. seen is when the twin last showed.
	aloneSince, seen time.Time
	// sooner moves the next poll. Coordinators that poll twins in step undo each other's ending, and would never see it.
	sooner time.Duration
	// version is that of the session's epoch in the mark at its last reply, if known is set.
	version uint64
	known   bool
}

func (t *farTwin) isAlive() bool { return !t.seen.IsZero() && time.Since(t.seen) < farTwinFor }

// lookForTwin is called for each reply, before that raises the mark. The caller holds the branch's mu.
func (s *session) lookForTwin(asked time.Time, epochs []branchmark.Epoch) {
	// A third coordinator may have revived the epoch already. Its ending and that each take a version.
	ended := func(e branchmark.Epoch) bool {
		return e.ID == s.epoch && (e.Ended || s.twin.known && e.Version >= s.twin.version+2)
	}
	rival := func(e branchmark.Epoch) bool { return e.ID != s.epoch && !e.Ended }
	s.twin.sooner = 0
	switch t := &s.twin; {
	case len(s.branch.sessions) != 1 || s.branch.sessions[0] != s:
		for _, each := range s.branch.sessions {
			each.twin.aloneSince = time.Time{}
		}
	case t.aloneSince.IsZero():
		t.aloneSince = time.Now()
	case asked.After(t.aloneSince) && slices.ContainsFunc(epochs, ended):
		t.seen = time.Now()
	case slices.ContainsFunc(epochs, rival):
		t.sooner = rand.N(pollEvery)
	}
	for _, e := range epochs {
		if e.ID == s.epoch {
			s.twin.version, s.twin.known = max(s.twin.version, e.Version), true
		}
	}
}
