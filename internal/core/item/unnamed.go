package item

import "cmp"

// Unnamed bounds, for each counter, the traffic in one window that a branch has not counted by name, as when it was full. Nothing
// says which keys it was for, so any key or group may have had all of it, whatever a question's prefix and filter.
//
// Each counter has an amount and a reason, which only the methods can tell apart. The bytes are as replies and coordinators' files
// have them: a counter's place has its amount, or else its reason, and the amount is then MaxCounters further on.
type Unnamed [2 * MaxCounters]byte

// A Reason says why nothing bounds what a window lacks.
type Reason uint8

// These are above every level.
const (
	// NotCounted means that the branch has had traffic in the window, and has counted none of it in the question's space.
	NotCounted Reason = 250 + iota
	// NotKept means that the branch has deleted some of the window's counts in a personal space.
	NotKept
	// LinesAwaited means that a shipper has yet to send its log as far as an edge of the window.
	LinesAwaited
	// LinesMisplaced means that lines came late, and count on the wrong side of an edge of the window.
	LinesMisplaced
	// LinesLost means that a log has a gap.
	LinesLost
	// CountersFull means that keys were left out because their counters were full.
	CountersFull
)

// Amount bounds what the branch was sent of one counter and had no room to name, whatever else it lacks.
func (u Unnamed) Amount(counter int) Level {
	if u.Reason(counter) != 0 {
		counter += MaxCounters
	}
	return Level(u[counter])
}

// Reason says why a counter may lack more than its amount, or is 0.
func (u Unnamed) Reason(counter int) Reason {
	if u[counter] < Levels {
		return 0
	}
	return Reason(u[counter])
}

// Set gives a counter its amount and its reason. An amount that is Unbounded stands for CountersFull.
func (u *Unnamed) Set(counter int, amount Level, reason Reason) {
	if amount >= Levels {
		amount, reason = Levels-1, cmp.Or(reason, CountersFull)
	}
	u[counter], u[MaxCounters+counter] = byte(amount), 0
	if reason != 0 {
		u[counter], u[MaxCounters+counter] = byte(reason), byte(amount)
	}
}

// Level bounds all that one counter lacks. It is Unbounded if there is a reason.
func (u Unnamed) Level(counter int) Level {
	if u.Reason(counter) != 0 {
		return Unbounded
	}
	return u.Amount(counter)
}

// Most returns the bound of one counter, if it has one.
func (u Unnamed) Most(counter int) (most uint64, bounded bool) {
	level := u.Level(counter)
	return level.Ceiling(), level < Levels
}

// Overflow returns the amount of one counter.
func (u Unnamed) Overflow(counter int) uint64 { return u.Amount(counter).Ceiling() }

// A Loss spans the seconds in which lost batches may have arrived. Since is 0 if they may be from any earlier time. The zero Loss is none.
type Loss struct{ Since, Until int64 }

// Any reports whether something was lost.
func (l Loss) Any() bool { return l.Until != 0 }
