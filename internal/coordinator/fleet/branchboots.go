package fleet

// The fleet's time may be set while the coordinator's machine is off. Each branch that stayed up
// shows by how much: the moment of its boot seems to have moved. So the coordinator saves those
// moments, and after a boot of its own it adds the step that most such branches show to its sum.
//
// A branch that has yet to answer may have stayed up too, and so counts against the step. The vote
// can thus end after a branch that was off has heard the sum, which is why requests say that it is open.

import (
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	// fewestStayedUp keeps a branch from deciding alone.
	fewestStayedUp = 2
	// longestVote ends one that waits for branches that are gone.
	longestVote = 7 * 24 * time.Hour
)

// A branchBoot says when a branch's machine started, in seconds. The zero value says nothing.
type branchBoot struct {
	ID uint64 `json:"id"`
	At int64  `json:"at"`
}

// branchBoots has an entry for each branch on the roster.
func (f *Fleet) branchBoots() map[string]branchBoot {
	members := f.Members().All
	boots := make(map[string]branchBoot, len(members))
	for _, m := range members {
		m.branch.mu.Lock()
		boots[m.branch.name] = m.branch.booted
		m.branch.mu.Unlock()
	}
	return boots
}

// isOpen reports whether the sum may yet gain a step from before this boot.
func (s *clockSteps) isOpen(up uptime.Reading) bool {
	return len(s.Earlier) > 0 || up.Boot != s.Boot && len(s.Boots) > 0
}

// bootsSoFar returns the next boot's Earlier. The votes of one that has not ended are carried over.
func (s *clockSteps) bootsSoFar() map[string]branchBoot {
	all := map[string]branchBoot{}
	maps.Copy(all, s.Earlier)
	for name, b := range s.Boots {
		if all[name].ID != b.ID {
			all[name] = branchBoot{b.ID, s.Origin + b.At}
		}
	}
	return all
}

// afterBoots returns what to save once the roster's branches have told of some boots, or s if nothing has changed.
func (s *clockSteps) afterBoots(up uptime.Reading, roster map[string]branchBoot, tolerance int64) *clockSteps {
	if up.Boot != s.Boot {
		return s
	}
	next := *s
	next.Boots = make(map[string]branchBoot, len(roster))
	for name, told := range roster {
		b := s.Boots[name]
		// A round trip moves it a little, which is not worth a write.
		if told.ID != 0 && (told.ID != b.ID || !areNear(told.At, b.At, tolerance/4+1)) {
			b = told
		}
		if b.ID != 0 {
			next.Boots[name] = b
		}
	}
	step, ended := next.vote(roster, tolerance)
	if len(s.Earlier) > 0 && (ended || up.Elapsed > longestVote) {
		next.Sum, next.Origin, next.Earlier = s.Sum+step, s.Origin-step, nil
	} else if maps.Equal(next.Boots, s.Boots) {
		return s
	}
	return &next
}

// vote returns the step that is shown by most of the branches that may have stayed up, or 0.
func (s *clockSteps) vote(roster map[string]branchBoot, tolerance int64) (step int64, ended bool) {
	var steps []int64
	unheard := 0
	for name, then := range s.Earlier {
		_, listed := roster[name]
		if now := s.Boots[name]; now.ID == then.ID {
			steps = append(steps, s.Origin+now.At-then.At)
		} else if now.ID == 0 && listed {
			unheard++
		}
	}
	voters := len(steps) + unheard
	if len(steps) < fewestStayedUp {
		return 0, voters < fewestStayedUp
	}
	slices.Sort(steps)
	median := steps[len(steps)/2]
	agreeing := slices.DeleteFunc(steps, func(step int64) bool { return !areNear(step, median, tolerance) })
	switch {
	case 2*len(agreeing) <= voters:
		return 0, unheard == 0
	case areNear(median, 0, tolerance):
		return 0, true
	}
	return median, true
}

func areNear(a, b, tolerance int64) bool { return b-tolerance <= a && a <= b+tolerance }
