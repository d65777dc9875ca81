package item

// Unnamed bounds, for each counter, the traffic in one window that a branch has not counted by name, as when it was full. Nothing
// says which keys it was for, so any key or group may have had all of it, whatever a question's prefix and filter.
//
// Where a counter's place says that the amount is not known, the place MaxCounters further on has the part that is: see Overflow.
type Unnamed [2 * MaxCounters]Level

// These take a level's place in Unnamed where even the amount is not known, and say why.
const (
	// NotCounted means that the branch has had traffic in the window, and has counted none of it in the question's space.
	NotCounted Level = 250 + iota
	// NotKept means that the branch has deleted some of the window's counts in a personal space.
	NotKept
	// LinesAwaited means that a shipper has yet to send its log as far as an edge of the window.
	LinesAwaited
	// LinesMisplaced means that lines came late, and count on the wrong side of an edge of the window.
	LinesMisplaced
	// LinesLost means that a log has a gap.
	LinesLost
	// Unbounded means that keys were left out because their counters were full.
	Unbounded
)

// Most returns the bound of one counter, if it has one.
func (u Unnamed) Most(counter int) (most uint64, bounded bool) {
	return u[counter].Ceiling(), u[counter] < Levels
}

// Overflow bounds what the branch was sent of one counter and had no room to name, whatever else it lacks.
func (u Unnamed) Overflow(counter int) uint64 {
	if u[counter] >= Levels {
		counter += MaxCounters
	}
	return u[counter].Ceiling()
}

// Unbound gives one of the reasons for which a counter's amount is not known, and keeps its Overflow.
func (u *Unnamed) Unbound(counter int, why Level) {
	u[counter], u[MaxCounters+counter] = why, u[counter]
}

// A Loss spans the seconds in which lost batches may have arrived. Since is 0 if they may be from any earlier time. The zero Loss is none.
type Loss struct{ Since, Until int64 }

// Any reports whether something was lost.
func (l Loss) Any() bool { return l.Until != 0 }
