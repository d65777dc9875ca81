package store

// Baselines. The first batch of each step, which is five minutes, is preceded by a baseline:
// a record of every counter. It stands for each instant between the batch before it and that
// one, so steps in which the branch was idle or off need nothing, not even a
// timer. Baselines cut the sequence of batches, so no clock can lose a batch or
// count it twice. A wrong one only puts a cut where no window has its edge.

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/window"
)

const (
	hourlyBaselines = window.KeptHours
	dailyBaselines  = window.KeptDays
	hoursPerDay     = 24
	// A few midnights, monthDays apart, are kept longer. Without them a long retention
	// that is set on an old branch would have no horizon, and free nothing for months.
	monthlyBaselines, monthDays = 6, 32
)

type baseline struct {
	// Seq batches had arrived before each time t with After < t ≤ Through. After
	// is the latest that batch Seq can have come, and Through the earliest for the next.
	Seq     uint64 `json:"seq"`
	After   moment `json:"after"`
	Through moment `json:"through"`
	// Those two batches were placed so many seconds before they arrived (placing.go), and windows go by that. Blank batches are passed over.
	AfterLate   int64 `json:"after_late,omitempty"`
	ThroughLate int64 `json:"through_late,omitempty"`
	// Step is the seconds at whose multiples the batches after it were cut. It is 0 if only hours were.
	Step int64 `json:"step,omitempty"`
	// Blank is how many blank batches came after batch Seq, before the next was placed.
	Blank uint32 `json:"blank,omitempty"`
	// The file has so many slots and counters.
	Slots    uint32 `json:"slots"`
	Counters int    `json:"counters"`
	// Base is the Seq of the baseline on which the file builds, or 0 if it is whole. See copies.go.
	Base uint64 `json:"base,omitempty"`
}

// The baseline stands for each time t with after < t ≤ through.
func (b baseline) after() moment   { return b.After.earlier(b.AfterLate) }
func (b baseline) through() moment { return b.Through.earlier(b.ThroughLate) }

// covers reports whether the baseline stands for a multiple of step.
func (b baseline) covers(step int64) bool { return b.through().unix/step*step > b.after().unix }

// spansBoot reports whether a baseline starts at a final time and ends at a provisional one. The end may yet move
// by any amount, so the baseline could turn out to be the edge of any window.
func (l *manifest) spansBoot(b baseline) bool {
	return !l.Timeline.Known && !b.After.provisional && b.Through.provisional
}

// A retirement drops baselines, and moves the horizon.
type retirement struct {
	Drop    []uint64 `json:"drop,omitempty"`
	Horizon uint64   `json:"horizon,omitempty"`
}

func (l *manifest) baselineAt(seq uint64) (baseline, bool) {
	i, found := slices.BinarySearchFunc(l.Baselines, seq, func(b baseline, seq uint64) int { return cmp.Compare(b.Seq, seq) })
	if !found {
		return baseline{}, false
	}
	return l.Baselines[i], true
}

// newestBaseline returns the last baseline, or an empty one at seq 0 if there is none.
func (l *manifest) newestBaseline() baseline {
	if len(l.Baselines) == 0 {
		return baseline{}
	}
	return l.Baselines[len(l.Baselines)-1]
}

// cutBeforeBatch makes a baseline if the next batch may be of another step than the last.
func (g *group) cutBeforeBatch(slots uint32, p *placement) {
	l, next := g.manifest, cmp.Or(p, &placement{})
	if l.Seq > 0 && next.Blank {
		return
	}
	edge := window.At(time.Unix(g.now, 0), g.hourSeconds()).Floor(time.Unix(g.now-next.StartLate, 0))
	// Until a boot's time is known, its wall clock may hide any number of hours since the last.
	if l.Seq == 0 || edge > l.lastPlaced().unix || !l.Timeline.Known && l.Seq-l.Blank <= l.Timeline.BootSeq {
		g.cut(slots, next.StartLate)
		g.retire(l.Horizon)
	}
}

// cut makes a baseline of the present counters, unless there is one. The next batch's place starts so many seconds before now.
func (g *group) cut(slots uint32, late int64) {
	l := g.manifest
	if l.unendedBaseline() != nil {
		return
	}
	b := baseline{
		Seq: l.Seq, After: l.lastArrival(), AfterLate: l.Late, Through: l.stamp(g.now), ThroughLate: late,
		Step: g.stepSeconds(), Slots: slots, Counters: g.loggedCounters,
	}
	// Midnights are kept for months, and are whole so that they keep no other file.
	if g.allowance.Load() > 0 && !b.covers(hoursPerDay*g.hourSeconds()) {
		newest := l.newestBaseline()
		b.Base = cmp.Or(newest.Base, newest.Seq)
	}
	g.addEvent(event{Baseline: &b})
}

// retire sets the horizon, and drops the baselines that no window needs any more. It keeps a fixed number of each
// kind, whatever their age, so that a wrong clock cannot make the branch drop them all.
func (g *group) retire(horizon uint64) {
	l := g.manifest
	hour, days := g.keptDays()
	scales := keptScales(hour, days)
	r, bases := retirement{Horizon: horizon}, map[uint64]bool{}
	horizons, nextDay := days+1, l.LastBatch.unix/(hoursPerDay*hour)
	// Ageing may lag by more than the days that are kept, and must still find a next horizon.
	next := -1
	if g.opts.Retention > 0 && l.unproven() > hour {
		next = slices.IndexFunc(l.Baselines, func(b baseline) bool { return b.Seq > horizon })
	}
	for n, b := range slices.Backward(l.Baselines) {
		wanted := b.Seq == l.Seq || n == next || l.spansBoot(b)
		// The last of a day can be the horizon, even if a faulty clock has it stand for no time.
		day := b.After.unix / (hoursPerDay * hour)
		if g.opts.Retention > 0 && day < nextDay && horizons > 0 {
			wanted, horizons = true, horizons-1
		}
		nextDay = day
		for i := range scales {
			if scale := &scales[i]; b.covers(scale.step) && scale.left > 0 && !l.spansBoot(b) {
				wanted, scale.left = true, scale.left-1
			}
		}
		if b.Seq == horizon || b.Seq > horizon && wanted || b.Seq > 0 && bases[b.Seq] {
			bases[b.Base] = true
		} else {
			r.Drop = append(r.Drop, b.Seq)
		}
	}
	if len(r.Drop) > 0 || horizon != l.Horizon {
		g.addEvent(event{Retire: &r})
	}
}

// Of the baselines that stand for a multiple of a keptScale's step, so many are left to keep.
type keptScale struct{ step, left int64 }

// keptScales says which baselines are kept. The one that starts the present hour or day is not one of the 48, or the 35.
// Nor is that of the present step one of the 24, and one more step, hour and day serve a question that was under way as they turned.
func keptScales(hour, days int64) []keptScale {
	step := window.Step(hour)
	return []keptScale{
		{step, window.StepHours*hour/step + 2}, {hour, hourlyBaselines + 2}, {hoursPerDay * hour, days + 2}, {monthDays * hoursPerDay * hour, monthlyBaselines},
	}
}

// keptUntil returns the Unix time at which a busy branch would retire a baseline.
func (g *group) keptUntil(b baseline) (until int64) {
	for _, scale := range keptScales(g.keptDays()) {
		if b.covers(scale.step) {
			until = b.through().unix + scale.step*scale.left
		}
	}
	return until
}
