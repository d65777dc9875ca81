package item

// Unnamed bounds, for each counter, the traffic in one window that a branch has not counted by name, as when it was full. Nothing
// says which keys it was for, so any key or group may have had all of it, whatever a question's prefix and filter.
type Unnamed [MaxCounters]Level

// These take a level's place in Unnamed where even the amount is not known, and say why.
const (
	// LinesAwaited means that a shipper has yet to send its log as far as an edge of the window.
	LinesAwaited Level = 252 + iota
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

// A Loss spans the seconds in which lost batches may have arrived. Since is 0 if they may be from any earlier time. The zero Loss is none.
type Loss struct{ Since, Until int64 }

// Any reports whether something was lost.
func (l Loss) Any() bool { return l.Until != 0 }
