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

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// cutBeforeBatch makes a baseline if the next batch may be of another step than the last.
func (g *group) cutBeforeBatch(slots uint32, p *manifest.Placement) {
	l, next := g.manifest, cmp.Or(p, &manifest.Placement{})
	if l.Seq > 0 && next.Blank {
		return
	}
	edge := window.At(time.Unix(g.now, 0), g.hourSeconds()).Floor(time.Unix(g.now-next.StartLate, 0))
	// Until a boot's time is known, its wall clock may hide any number of hours since the last.
	if l.Seq == 0 || edge > l.LastPlaced().Unix || !l.Timeline.Known && l.Seq-l.Blank <= l.Timeline.BootSeq {
		g.cut(slots, next.StartLate)
		g.retire(l.Horizon)
	}
}

// cut makes a baseline of the present counters, unless there is one. The next batch's place starts so many seconds before now.
func (g *group) cut(slots uint32, late int64) {
	l := g.manifest
	if l.UnendedBaseline() != nil {
		return
	}
	b := manifest.Baseline{
		Seq: l.Seq, After: l.LastArrival(), AfterLate: l.Late, Through: l.Stamp(g.now), ThroughLate: late,
		Step: g.stepSeconds(), Slots: slots, Counters: g.loggedCounters,
	}
	// Midnights are kept for months, and are whole so that they keep no other file.
	if g.allowance.Load() > 0 && !b.Covers(manifest.HoursPerDay*g.hourSeconds()) {
		newest := l.NewestBaseline()
		b.Base = cmp.Or(newest.Base, newest.Seq)
	}
	g.addEvent(manifest.Event{Baseline: &b})
}

// retire sets the horizon, and drops the baselines that no window needs any more. It keeps a fixed number of each
// kind, whatever their age, so that a wrong clock cannot make the branch drop them all.
func (g *group) retire(horizon uint64) {
	l := g.manifest
	hour, days := g.keptDays()
	scales := keptScales(hour, days)
	r, bases := manifest.Retirement{Horizon: horizon}, map[uint64]bool{}
	horizons, nextDay := days+1, l.LastBatch.Unix/(manifest.HoursPerDay*hour)
	// Ageing may lag by more than the days that are kept, and must still find a next horizon.
	next := -1
	if g.opts.Retention > 0 && l.Unproven() > hour {
		next = slices.IndexFunc(l.Baselines, func(b manifest.Baseline) bool { return b.Seq > horizon })
	}
	for n, b := range slices.Backward(l.Baselines) {
		wanted := b.Seq == l.Seq || n == next || l.SpansBoot(b)
		// The last of a day can be the horizon, even if a faulty clock has it stand for no time.
		day := b.After.Unix / (manifest.HoursPerDay * hour)
		if g.opts.Retention > 0 && day < nextDay && horizons > 0 {
			wanted, horizons = true, horizons-1
		}
		nextDay = day
		for i := range scales {
			if scale := &scales[i]; b.Covers(scale.step) && scale.left > 0 && !l.SpansBoot(b) {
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
		g.addEvent(manifest.Event{Retire: &r})
	}
}

// Of the baselines that stand for a multiple of a keptScale's step, so many are left to keep.
type keptScale struct{ step, left int64 }

// keptScales says which baselines are kept. The one that starts the present hour or day is not one of the 48, or the 35.
// Nor is that of the present step one of the 24, and one more step, hour and day serve a question that was under way as they turned.
func keptScales(hour, days int64) []keptScale {
	step := window.Step(hour)
	return []keptScale{
		{step, window.StepHours*hour/step + 2}, {hour, manifest.HourlyBaselines + 2}, {manifest.HoursPerDay * hour, days + 2}, {manifest.MonthDays * manifest.HoursPerDay * hour, manifest.MonthlyBaselines},
	}
}

// keptUntil returns the Unix time at which a busy branch would retire a baseline.
func (g *group) keptUntil(b manifest.Baseline) (until int64) {
	for _, scale := range keptScales(g.keptDays()) {
		if b.Covers(scale.step) {
			until = b.StandsThrough().Unix + scale.step*scale.left
		}
	}
	return until
}
