package manifest

// The manifest's part of ../baseline.go.

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

const (
	HourlyBaselines = window.KeptHours
	DailyBaselines  = window.KeptDays
	HoursPerDay     = 24
)

type Baseline struct {
	// Seq batches had arrived before each time t with After < t ≤ Through. After
	// is the latest that batch Seq can have come, and Through the earliest for the next.
	Seq     uint64 `json:"seq"`
	After   Moment `json:"after"`
	Through Moment `json:"through"`
	// Those two batches were placed so many seconds before they arrived (placing.go), and windows go by that. Blank batches are passed over.
	AfterLate   int64 `json:"after_late,omitempty"`
	ThroughLate int64 `json:"through_late,omitempty"`
	// Step is the seconds at whose multiples the batches after it were cut. It is 0 if only hours were.
	Step int32 `json:"step,omitempty"`
	// These say whether those two places are Fixed.
	AfterFixed   bool `json:"after_fixed,omitempty"`
	ThroughFixed bool `json:"through_fixed,omitempty"`
	// Blank is how many blank batches came after batch Seq, before the next was placed.
	Blank uint32 `json:"blank,omitempty"`
	// The file has so many slots and counters.
	Slots    uint32 `json:"slots"`
	Counters int    `json:"counters"`
	// Base is the Seq of the baseline on which the file builds, or 0 if it is whole. See copies.go.
	Base uint64 `json:"base,omitempty"`
	// Day is nil unless it stood for a midnight when it was cut, or might once the time was known, in format 10 or later. It never changes.
	Day *Day `json:"day,omitempty"`
}

// The baseline stands for each time t with after < t ≤ through.
func (b Baseline) StandsAfter() Moment   { return b.After.earlier(b.AfterLate) }
func (b Baseline) StandsThrough() Moment { return b.Through.earlier(b.ThroughLate) }

// Covers reports whether the baseline stands for a multiple of step.
func (b Baseline) Covers(step int64) bool {
	return b.StandsThrough().Unix/step*step > b.StandsAfter().Unix
}

// CoversOne reports whether it stands for one of some times. Floor returns the newest of those up to a time.
func (b Baseline) CoversOne(floor func(int64) int64) bool {
	return floor(b.StandsThrough().Unix) > b.StandsAfter().Unix
}

// SpansBoot reports whether a baseline starts at a final time and ends at a provisional one. The end may yet move
// by any amount, so the baseline could turn out to be the edge of any window.
func (l *Manifest) SpansBoot(b Baseline) bool {
	return !l.Timeline.Known && !b.After.Provisional && b.Through.Provisional
}

// A Retirement drops baselines, and moves the horizon.
type Retirement struct {
	Drop    []uint64 `json:"drop,omitempty"`
	Horizon uint64   `json:"horizon,omitempty"`
	// Midnights has those of Drop whose sums are still wanted.
	Midnights []uint64 `json:"midnights,omitempty"`
}

func (l *Manifest) BaselineAt(seq uint64) (Baseline, bool) {
	i, found := slices.BinarySearchFunc(l.Baselines, seq, func(b Baseline, seq uint64) int { return cmp.Compare(b.Seq, seq) })
	if !found {
		return Baseline{}, false
	}
	return l.Baselines[i], true
}

// NewestBaseline returns the last baseline, or an empty one at seq 0 if there is none.
func (l *Manifest) NewestBaseline() Baseline {
	if len(l.Baselines) == 0 {
		return Baseline{}
	}
	return l.Baselines[len(l.Baselines)-1]
}

// A LostEdge is a baseline that was dropped for damage, and would have been kept until a Unix time.
type LostEdge struct {
	Seq   uint64 `json:"seq"`
	Until int64  `json:"until"`
}

// LostEdges returns the baselines that were dropped for damage, and at which a window could otherwise still start.
func (l *Manifest) LostEdges() []LostEdge {
	return slices.DeleteFunc(slices.Clone(l.Damaged), func(edge LostEdge) bool {
		_, madeAgain := l.BaselineAt(edge.Seq)
		return madeAgain || edge.Seq < l.Horizon || edge.Until < l.LastBatch.Unix
	})
}

// LastBefore returns the newest baseline, or else the present seq, that holds only
// batches from before a time. It is never before the horizon.
func (l *Manifest) LastBefore(t int64, trustProvisional bool) uint64 {
	before := func(m Moment) bool { return m.Unix < t && (trustProvisional || !m.Provisional) }
	if before(l.LastArrival()) && (l.Blank == 0 || l.UnendedBaseline() == nil) {
		return l.Seq
	}
	for _, b := range slices.Backward(l.Baselines) {
		if before(b.After) {
			return max(b.Seq, l.Horizon)
		}
	}
	return l.Horizon
}
