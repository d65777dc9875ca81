package item

// Unnamed bounds, for each counter, the traffic in one window that a branch has not counted by name, as when it was full. Nothing
// says which keys it was for, so any key or group may have had all of it, whatever a question's prefix and filter.
type Unnamed struct {
	// Amounts bounds what the branch was sent and had no room to name, whatever else it lacks.
	Amounts [MaxCounters]Level
	// Reasons says why it may lack more, by an amount that is not known. It is 0 if it does not.
	Reasons [MaxCounters]Reason
}

// A Reason says why nothing bounds what a window lacks.
type Reason uint8

// These are above every level, since a reply has one byte for either.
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

// Level bounds all that one counter lacks. It is Unbounded if there is a reason.
func (u Unnamed) Level(counter int) Level {
	if u.Reasons[counter] != 0 {
		return Unbounded
	}
	return u.Amounts[counter]
}

// Most returns the bound of one counter, if it has one.
func (u Unnamed) Most(counter int) (most uint64, bounded bool) {
	level := u.Level(counter)
	return level.Ceiling(), level < Levels
}

// Overflow returns the amount of one counter.
func (u Unnamed) Overflow(counter int) uint64 { return u.Amounts[counter].Ceiling() }

// A Loss spans the seconds in which lost batches may have arrived. Since is 0 if they may be from any earlier time. The zero Loss is none.
type Loss struct{ Since, Until int64 }

// Any reports whether something was lost.
func (l Loss) Any() bool { return l.Until != 0 }
