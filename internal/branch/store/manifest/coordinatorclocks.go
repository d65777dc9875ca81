package manifest

// Steps of the fleet's time that the branch did not see, because its machine was off. Its own
// clocks cannot tell those from a longer or a shorter night. But a coordinator that was up has seen
// its wall clock move against its uptime. So each request has the sum of those steps, and the store
// remembers that whenever it agrees with the request's time. If the sum has changed over a boot of
// the branch, the fleet's time has been set by as much, and the timeline takes it as any other step.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// maxCoordinatorClocks is how many are remembered.
const maxCoordinatorClocks = 16

// A CoordinatorClock says how far a coordinator's wall clock has been set. The zero value says nothing.
type CoordinatorClock struct {
	// ID stands for the coordinator.
	ID uint64 `json:"id"`
	// Steps is the sum of the steps forward, in seconds.
	Steps int64 `json:"steps,omitempty"`
	// Open means that other branches may yet tell it of a step from while its own machine was off.
	Open bool `json:"open,omitempty"`
}

// clockRecords is the part of the manifest that has them. Its lists are oldest first, and are replaced, never changed.
type clockRecords struct {
	// CoordinatorClocks were heard in this boot of the branch, and EarlierClocks only before it or while they were Open.
	CoordinatorClocks []CoordinatorClock `json:"coordinator_clocks,omitempty"`
	EarlierClocks     []CoordinatorClock `json:"earlier_clocks,omitempty"`
	// UnsettledSince is the first time that a step back would have put in doubt when the last boot ended, or 0.
	UnsettledSince int64 `json:"unsettled_since,omitempty"`
}

// A ClockReport is the event of a coordinator's clock that is news.
type ClockReport struct {
	CoordinatorClock
	// These are those of the agreement with which it was heard, as in a ClockChange.
	OffsetMicros int64 `json:"offset_micros"`
	Agreed       int64 `json:"agreed"`
	Hour         int64 `json:"hour"`
}

func (c CoordinatorClock) SameID(other CoordinatorClock) bool { return c.ID == other.ID }

// WithClock returns a copy of a list in which a clock is the newest.
func WithClock(list []CoordinatorClock, c CoordinatorClock) []CoordinatorClock {
	list = append(slices.DeleteFunc(slices.Clone(list), c.SameID), c)
	return list[max(len(list)-maxCoordinatorClocks, 0):]
}

// HasClock reports whether this boot has heard a clock, and it has hardly moved since.
func (r *clockRecords) HasClock(c CoordinatorClock, tolerance int64) bool {
	i := slices.IndexFunc(r.CoordinatorClocks, c.SameID)
	return i >= 0 && c.Open == r.CoordinatorClocks[i].Open && abs(c.Steps-r.CoordinatorClocks[i].Steps) <= (tolerance+1)/2
}

// setClocksAside comes before the end of a boot makes the provisional times final.
func (l *Manifest) setClocksAside() {
	for _, c := range l.CoordinatorClocks {
		l.EarlierClocks = WithClock(l.EarlierClocks, c)
	}
	l.CoordinatorClocks = nil
	t := l.Timeline
	if t.Agreed >= t.Settles {
		l.UnsettledSince = 0
		return
	}
	l.UnsettledSince = earlierOf(l.UnsettledSince, t.Contradicted)
	for m := range l.moments() {
		if m.Provisional && t.Known {
			l.UnsettledSince = earlierOf(l.UnsettledSince, m.Unix)
		}
	}
}

// addClockReport comes before the event of its agreement.
func (l *Manifest) addClockReport(c *ClockReport) {
	l.CoordinatorClocks = WithClock(l.CoordinatorClocks, c.CoordinatorClock)
	i := slices.IndexFunc(l.EarlierClocks, c.SameID)
	if i < 0 {
		return // the branch has seen any step for itself, or nobody has
	}
	step := c.Steps - l.EarlierClocks[i].Steps
	l.EarlierClocks = slices.DeleteFunc(slices.Clone(l.EarlierClocks), c.SameID)
	if c.Open { // a later step may then be from before this boot too
		l.EarlierClocks = WithClock(l.EarlierClocks, c.CoordinatorClock)
	}
	if abs(step) <= window.ToleranceSeconds(c.Hour) {
		return
	}
	// Either side of the step may be the wrong one, so this boot's times are unsettled for a day.
	t := &l.Timeline
	if t.Agreed >= t.Settles {
		t.Gained = 0
	}
	t.Settles, t.Contradicted = c.Agreed+HoursPerDay*c.Hour, c.OffsetMicros/MicrosPerSecond
	if step > 0 { // or the coordinator's machine was paused
		t.Gained += step
		return
	}
	// The step back may have undone one forward. Each batch since that may then have come so much earlier.
	// Other coordinators would only tell of the same step again.
	t.SetBackUntil, l.EarlierClocks = t.Settles, nil
	for i := range l.Baselines {
		if b := &l.Baselines[i]; l.UnsettledSince > 0 && b.Seq < t.BootSeq && b.Through.Unix >= l.UnsettledSince {
			b.Through.Unix = max(b.Through.Unix+step, 0)
		}
	}
}
