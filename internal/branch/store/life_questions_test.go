package store

// What is asked of a branch at each step of its life, and how the answers are checked.

import (
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A question is a window, and whether it is one that branches keep.
type question struct {
	item.Selection
	kept bool
}

// someQuestions are about the last steps, hours and midnights, and what a coordinator makes of "last".
func (l *life) someQuestions() []question {
	last := time.Duration(1+l.rng.Int64N(3*l.hour())) * time.Second
	questions := []question{{item.Selection{Since: window.At(l.trueTime(), l.hour()).Floor(l.trueTime().Add(-last))}, true}}
	step := window.Step(l.hour())
	for _, kept := range []struct{ step, count int64 }{{step, window.StepHours * l.hour() / step}, {l.hour(), manifest.HourlyBaselines}, {manifest.HoursPerDay * l.hour(), manifest.DailyBaselines}} {
		// Some are from further back than is kept.
		back := l.rng.Int64N(pick(l.rng, 4, kept.count, 2*kept.count))
		sel := item.Selection{Since: (l.Load()/kept.step - back) * kept.step}
		if l.rng.IntN(2) == 0 {
			sel.Until = sel.Since + (1+l.rng.Int64N(back+2))*kept.step
		}
		questions = append(questions, question{sel, back < kept.count})
	}
	return questions
}

// askWindows asks for the last coordinator that was heard.
func (l *life) askWindows(mustAnswer bool) {
	p := l.s.PinFor(l.heard)
	defer p.Close()
	l.askedAt = append(l.askedAt, l.s.uptime())
	recap := p.Recap()
	for _, q := range l.someQuestions() {
		sel := q.Selection
		owed := mustAnswer && q.kept && sel.Since > l.calmSince && !l.inPause(sel.Since) && !l.inPause(sel.Until) &&
			(l.opts.Retention == 0 || sel.Since >= window.OldestKept(l.trueTime(), l.opts.Hour, l.opts.Retention))
		table, err := p.Select(sel)
		l.checkRecap(p, &recap, sel, table)
		switch {
		case err == nil:
			l.counts["windows right"]++
			l.checkWindow(sel, table)
			l.checkValues(p, sel)
		case owed || !errors.Is(err, ErrWindowLost) && !errors.Is(err, ErrWindowNotKept) && !errors.Is(err, ErrTimeUnknown):
			l.Fatalf("at %d, %+v is refused without a cause since %d: %v\n%+v", l.Load(), sel, l.calmSince, err, p.manifest)
		case errors.Is(err, ErrTimeUnknown):
			l.counts["windows refused for the time"]++
		default:
			l.counts["windows lost or not kept"]++
		}
		if owed {
			l.counts["windows that had to be answered"]++
		}
	}
}

func (l *life) checkWindow(sel item.Selection, table *Table) {
	// within reports whether a time is in the window with its edges moved inwards.
	within := func(t, margin int64) bool {
		return t >= sel.Since+margin && (sel.Until == 0 || t < sel.Until-margin)
	}
	// admitted reports whether the table says that batches of some time were lost.
	admitted := func(t int64) bool {
		lost := table.Lost()
		return lost.Any() && lost.Since-edgeError <= t && t <= lost.Until+edgeError
	}
	for i, b := range l.disk {
		counted := uint64(i) >= table.SinceSeq() && uint64(i) < table.Seq()
		if (counted && !within(b.first, -edgeError) || !counted && within(b.first, edgeError)) && !admitted(b.first) {
			l.Fatalf("at %d, %+v has batches %d to %d, but batch %d came at %d\n%+v",
				l.Load(), sel, table.SinceSeq()+1, table.Seq(), i+1, b.first, table.snapshot.manifest)
		}
	}
	if i := slices.IndexFunc(l.lost, func(t int64) bool { return within(t, edgeError) && !admitted(t) }); i >= 0 {
		l.Fatalf("%+v is answered without the batch of %d", sel, l.lost[i])
	}
}

// checkValues now and then ranks by one counter, and reads the others beside it as "also" does.
func (l *life) checkValues(p *Snapshot, sel item.Selection) {
	if l.rng.IntN(4) > 0 { // reading baselines is most of a step's cost
		return
	}
	hot, rankedBy := testSecret.ID([]byte("/hot")), l.rng.IntN(len(l.opts.Counters))
	for sel.Counter = range l.opts.Counters {
		table := must(p.Select(sel))
		covered := l.disk[table.SinceSeq():table.Seq()]
		var sum, all, other, got uint64
		for _, b := range covered {
			v := b.increment(sel.Counter)
			all, other = all+2*v, other+uint64(len(b.other))*v
			if !slices.Contains(b.other, "/hot") {
				sum += v
			}
		}
		if got := table.Value(l.s.otherID); got != other {
			l.Fatalf("%+v: %s has %d, want %d (%v)", sel, item.OtherKey, got, other, table.Err())
		}
		if got := must(p.Unnamed(sel)).Level(sel.Counter); got != item.LevelOf(other) {
			l.Fatalf("%+v: at most %d is said to be unnamed, want %d", sel, got.Ceiling(), other)
		}
		for id, value := range table.Under([]item.Fingerprint{hot.Fingerprint(item.FingerprintBits)}, item.FingerprintBits) {
			if id == hot {
				got = value
			}
		}
		if got != sum || table.Value(hot) != sum || sel.Counter == rankedBy && table.Total() != float64(all) {
			l.Fatalf("%+v: batches %d to %d add up to %d and %v, want %d and %d (%v)", sel, table.SinceSeq()+1, table.Seq(), got, table.Total(), sum, all, table.Err())
		}
		if sel.Counter > 0 || len(covered) == 0 {
			continue
		}
		b := pick(l.rng, covered[0], pick(l.rng, covered...))
		if slices.Contains(b.other, b.key) {
			b.key = item.OtherKey
		}
		key, _ := table.Key(testSecret.ID([]byte(b.key)))
		if key != b.key || table.Value(testSecret.ID([]byte(key))) == 0 {
			l.Fatalf("%s is forgotten too soon (%v)", b.key, table.Err())
		}
	}
}

// askAll asks without a window, which must always be answered.
func (l *life) askAll() {
	p := l.s.PinFor(l.heard)
	defer p.Close()
	table, err := p.Select(item.Selection{})
	if err != nil || p.Behind() || table.Seq() != uint64(len(l.disk)) || l.opts.Retention == 0 && table.SinceSeq() != 0 {
		l.Fatalf("a question without a window: %+v, %v", table, err)
	}
	l.counts["questions without a window"]++
	// The retention's start moves on at an edge, which the branch may pass a little sooner or later.
	past := (l.Load() - int64(l.opts.Retention/time.Second)) % l.hour()
	if start := window.OldestKept(l.trueTime(), l.opts.Hour, l.opts.Retention); l.opts.Retention > 0 && start > l.calmSince && !l.inPause(start) && past > edgeError && past < l.hour()-edgeError {
		l.checkWindow(item.Selection{Since: start}, table)
	}
	l.checkValues(p, item.Selection{})
	l.checkCoverage(p.Coverage(), table)
}

// checkCoverage demands that the branch claims no more than it has counted and kept, and in calm times no less.
func (l *life) checkCoverage(coverage *item.Coverage, all *Table) {
	for _, b := range l.disk[:all.SinceSeq()] {
		if b.last > coverage.KeptSince+edgeError {
			l.Fatalf("it says that it keeps all since %d, but lacks the batch of %d\n%+v", coverage.KeptSince, b.last, l.s.published())
		}
	}
	for counter := range item.TrafficCounters() {
		var want item.Omission
		for i, b := range l.disk {
			if batch := (item.Span{uint64(i + 1), uint64(i + 1)}); counter >= b.counters || len(b.other) > 0 {
				want.LeftOut, want.Since = want.LeftOut.Join(batch), 0
			} else if want.LeftOut[1] == uint64(i) && i > 0 {
				want.Since = b.last
			}
		}
		got := coverage.Omission(counter)
		early := got.Since != 0 && (want.Since == 0 || got.Since < want.Since-edgeError)
		vague := want.Since > l.calmSince && !l.inPause(want.Since) && abs(got.Since-want.Since) > edgeError
		if got.LeftOut[1] != want.LeftOut[1] || want.LeftOut[1] > 0 && got.LeftOut[0] != want.LeftOut[0] || early || vague {
			l.Fatalf("counter %d has the gap %+v, want %+v\n%+v", counter, got, want, l.s.published())
		}
		if want.Since != 0 {
			l.counts["counters with a start"]++
		}
	}
}

func (l *life) checkSize() {
	baselines, files := len(l.s.published().Baselines), len(must(l.opts.FS.List(l.opts.Dir)))
	l.noteMost("baselines", baselines)
	l.noteMost("files", files)
	retention, day := int64(l.opts.Retention/time.Second), manifest.HoursPerDay*l.hour()
	// Beside those there are the monthly ones, and after a fault some that stand for no time.
	most := manifest.HourlyBaselines + max(manifest.DailyBaselines, int(retention/day)) + 36
	if baselines > most || files > most+l.opts.limits.keyFiles+10 || len(l.s.published().Losses) > manifest.MaxLosses {
		l.Fatalf("%d baselines and %d files\n%+v", baselines, files, l.s.published())
	}
	if retention == 0 {
		return
	}
	// After a fault or a change of the retention, there may be no baseline near its start.
	oldest := l.Load() - retention - 2*day
	if oldest-day < l.calmSince {
		oldest -= 120 * day
	}
	// A pause may cost the baseline of a midnight. Those that come every night do not stop the forgetting.
	if len(l.pauses) > 0 {
		oldest -= 3 * day
	}
	// Time that uptime has not shown to pass ages nothing until it is believed. If that takes long, the horizon moves in strides as long.
	unproven := l.s.published().Unproven()
	l.mostUnproven = max(l.mostUnproven, unproven)
	oldest -= unproven
	if l.mostUnproven > day {
		oldest -= l.mostUnproven
	}
	recent := len(l.disk)
	for _, b := range l.disk {
		if b.last < oldest {
			recent--
		}
	}
	if l.opts.MemoryKeys > 0 {
		settle(l.s)
	}
	l.s.mu.RLock()
	keys := l.s.distinctKeys()
	l.s.mu.RUnlock()
	if keys > recent+1 {
		l.Fatalf("it holds %d keys, and %d came since %d\n%+v", keys, recent+1, oldest, l.s.published())
	}
}
