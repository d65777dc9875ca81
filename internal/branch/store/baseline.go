package store

// Baselines. The first batch of each step, which is five minutes, is preceded by a baseline:
// a record of every counter. It stands for each instant between the batch before it and that
// one, so steps in which the branch was idle or off need nothing, not even a
// timer. Baselines cut the sequence of batches, so no clock can lose a batch or
// count it twice. A wrong one only puts a cut where no window has its edge.

import (
	"cmp"
	"encoding/json"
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
	edge := g.calendar().Grid(time.Unix(g.now, 0)).Floor(time.Unix(g.now-next.StartLate, 0))
	// Until a boot's time is known, its wall clock may hide any number of hours since the last.
	if l.Seq == 0 || edge > l.LastPlaced().Unix || !l.Timeline.Known && l.Seq-l.Blank <= l.Timeline.BootSeq {
		g.cut(slots, next.StartLate)
		g.retire(l.Horizon)
	}
}

// cut makes a baseline of the present counters, unless there is one. The next batch's place starts so many seconds before now.
func (g *group) cut(slots uint32, late int64) {
	l, calendar := g.manifest, g.calendar()
	if l.UnendedBaseline() != nil {
		return
	}
	b := manifest.Baseline{
		Seq: l.Seq, After: l.LastArrival(), AfterLate: l.Late, AfterFixed: l.Fixed, Through: l.Stamp(g.now), ThroughLate: late,
		Step: int32(g.stepSeconds()), Slots: slots, Counters: g.loggedCounters,
	}
	// One at a midnight UTC gets a Day too, which tells it from those of earlier formats. Its sums are filled in when it applies.
	// So does one that is cut before the boot's time is known, since it may turn out to stand for any midnight.
	if b.CoversOne(calendar.DayStart) || b.Covers(manifest.HoursPerDay*g.hourSeconds()) || !l.Timeline.Known {
		b.Day = &manifest.Day{Zone: calendar.ZoneOf(calendar.DateOf(g.now - late)).String()}
	}
	// Midnights are kept for months, and are whole so that they keep no other file.
	if g.allowance.Load() > 0 && !b.CoversOne(calendar.DayStart) {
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
	calendar := g.zonesOf(l).Calendar(hour)
	scales := keptScales(calendar, days)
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
			if scale := &scales[i]; scale.left > 0 && scale.has(b) && !l.SpansBoot(b) {
				wanted, scale.left = true, scale.left-1
			}
		}
		if b.Seq == horizon || b.Seq > horizon && wanted || b.Seq > 0 && bases[b.Seq] {
			bases[b.Base] = true
		} else {
			r.Drop = append(r.Drop, b.Seq)
			if b.Seq > horizon && b.CoversOne(calendar.DayStart) {
				r.Midnights = append(r.Midnights, b.Seq)
			}
		}
	}
	if len(r.Drop) > 0 || horizon != l.Horizon {
		g.addEvent(manifest.Event{Retire: &r})
	}
}

// Of the baselines that a keptScale has, so many are left to keep. At a busy branch they are about step seconds apart.
type keptScale struct {
	has        func(manifest.Baseline) bool
	step, left int64
}

// keptScales says which baselines are kept. The one that starts the present hour, day or month is not one of the 48, 35 or 13.
// Nor is that of the present step one of the 24, and one more of each serves a question that was under way as they turned.
func keptScales(c window.Calendar, days int64) []keptScale {
	step, day := window.Step(c.Hour), manifest.HoursPerDay*c.Hour
	// Settings that have been lost, and made anew with another zone, must not cost a year of months.
	startedMonth := func(b manifest.Baseline) bool {
		if b.Day == nil {
			return b.Covers(32 * day) // what earlier formats kept
		}
		return b.CoversOne(window.Zones{Zone: b.Day.Zone}.Calendar(c.Hour).MonthStart)
	}
	return []keptScale{
		{func(b manifest.Baseline) bool { return b.Covers(step) }, step, window.StepHours*c.Hour/step + 2},
		{func(b manifest.Baseline) bool { return b.Covers(c.Hour) }, c.Hour, manifest.HourlyBaselines + 2},
		{func(b manifest.Baseline) bool { return b.CoversOne(c.DayStart) }, day, days + 2},
		{func(b manifest.Baseline) bool { return b.CoversOne(c.MonthStart) }, 31 * day, window.KeptMonths + 2},
		{startedMonth, 31 * day, window.KeptMonths + 2},
	}
}

// keptUntil returns the Unix time at which a busy branch would retire a baseline.
func (g *group) keptUntil(b manifest.Baseline) (until int64) {
	hour, days := g.keptDays()
	for _, scale := range keptScales(g.zonesOf(g.manifest).Calendar(hour), days) {
		if scale.has(b) {
			until = max(until, b.StandsThrough().Unix+scale.step*scale.left)
		}
	}
	return until
}

// SettingsText names the text with the fleet's settings. The store reads only the zones in it.
const SettingsText = "fleet-settings"

// parsedZones are those of a text.
type parsedZones struct {
	text  string
	zones window.Zones
}

func (s *Store) zonesOf(l *manifest.Manifest) window.Zones {
	text, parsed := l.Texts[SettingsText].Value, s.zones.Load()
	if parsed == nil || parsed.text != text {
		parsed = &parsedZones{text: text}
		_ = json.Unmarshal([]byte(text), &parsed.zones) // without settings the zone is UTC
		s.zones.Store(parsed)
	}
	return parsed.zones
}

func (g *group) calendar() window.Calendar { return g.zonesOf(g.manifest).Calendar(g.hourSeconds()) }
