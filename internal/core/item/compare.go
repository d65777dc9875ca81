package item

// Comparing a question's window with an earlier one.

// A Window is the time from Since to Until, in Unix seconds. The zero Window is none.
type Window struct{ Since, Until int64 }

// A comparison's figures travel beside each item as if they were further counters, in these places of a CounterSet.
const (
	// Before is the selection's counter in the earlier window.
	Before = MaxCounters + iota
	// Now is that counter in the selection's own window. It is needed only beside a rise.
	Now
	// MaxColumns is how many places there are.
	MaxColumns
)

// ByRise is added to a selection's Depth to give each item, in place of its count, a part of what that has risen
// by at the branch: see report.Risen. Like ByPath it is part of Depth because no bound on plain keys, and no
// report on another selection, may stand for it.
const ByRise = ByPath << 1

// Rises reports whether the selection has ByRise.
func (s Selection) Rises() bool { return s.Depth&ByRise != 0 }

// Counts returns the selection without ByRise.
func (s Selection) Counts() Selection {
	s.Depth &^= ByRise
	return s
}

// In returns the selection's counts in another window.
func (s Selection) In(w Window) Selection {
	s.Since, s.Until = w.Since, w.Until
	return s.Counts()
}

// Outlasts reports whether the selection's window has become longer than an earlier one, by a time in Unix seconds.
func (s Selection) Outlasts(earlier Window, now int64) bool {
	end := s.Since + earlier.Until - earlier.Since
	return now >= end && (s.Until == 0 || s.Until > end)
}

// Or returns what bounds the unnamed traffic of either of two windows. Of two reasons, LinesMisplaced
// is kept, since it alone can make a window have too much.
func (u Unnamed) Or(other Unnamed) (either Unnamed) {
	for counter := range MaxCounters {
		reason := max(u.Reason(counter), other.Reason(counter))
		if u.Reason(counter) == LinesMisplaced || other.Reason(counter) == LinesMisplaced {
			reason = LinesMisplaced
		}
		either.Set(counter, max(u.Amount(counter), other.Amount(counter)), reason)
	}
	return either
}

// Or returns a loss that spans two.
func (l Loss) Or(other Loss) Loss {
	switch {
	case !l.Any():
		return other
	case !other.Any():
		return l
	}
	return Loss{min(l.Since, other.Since), max(l.Until, other.Until)}
}
