package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// window returns the batches that a selection covers, since+1 to until, and the losses in it that were written off.
// It refuses one that any other loss has spoilt: see lossIn.
func (p *Snapshot) window(sel item.Selection) (since, until uint64, writtenOff item.Loss, err error) {
	return p.windowWith(sel, nil)
}

// windowWith is window, with further edges beside the baselines.
func (p *Snapshot) windowWith(sel item.Selection, further []manifest.Baseline) (since, until uint64, writtenOff item.Loss, err error) {
	l := p.manifest
	if !sel.Windowed() {
		return p.keptSince(), l.Seq, writtenOff, nil
	}
	until = l.Seq
	var untilErr error
	if sel.Since != 0 || l.Horizon > 0 {
		since, err = p.seqAt(sel.Since, further...)
	}
	if sel.Until != 0 {
		until, untilErr = p.seqAt(sel.Until, further...)
	}
	if err == nil {
		err = untilErr
	}
	if notKept, ok := err.(*notKeptError); ok {
		notKept.since, notKept.until = sel.Since, sel.Until
	}
	if err != nil {
		return 0, 0, writtenOff, err
	}
	writtenOff, err = p.lossIn(sel, since, until)
	if err != nil {
		return 0, 0, writtenOff, err
	}
	// No count of such a window is a lower bound, since the store cannot tell which keys those lines had.
	if slices.ContainsFunc(l.Misplaced, func(m manifest.Misplaced) bool { return m.Intrudes(sel, since, until) }) {
		return 0, 0, writtenOff, ErrWindowMisplaced
	}
	return min(since, until), until, writtenOff, nil
}

// keptSince returns the last batch before those that a question without a window
// covers. It cannot fail: if no baseline stands at the start of the retention, the
// question starts at the one before, or at the oldest that there is.
func (p *Snapshot) keptSince() uint64 {
	l, opts := p.manifest, &p.store.opts
	if opts.Retention == 0 {
		return l.Horizon // of a retention that it once had
	}
	now := p.takenAt
	if !p.known {
		now = time.Unix(l.Timeline.Agreed, 0)
	}
	return l.LastBefore(window.OldestKept(now, opts.Hour, opts.Retention), p.known)
}

// seqAt returns how many batches are placed before a time.
func (p *Snapshot) seqAt(t int64, further ...manifest.Baseline) (uint64, error) {
	l, step := p.manifest, p.store.stepSeconds()
	trusted := func(m manifest.Moment) bool { return p.confirmed || !m.Provisional }
	if t%step == 0 {
		// With only blank batches nothing is placed, but the first baseline still says when they began.
		first, found := l.BaselineAt(0)
		notBegun := l.Seq > 0 && l.Blank == l.Seq && found && t <= first.StandsThrough().Unix
		if last := l.LastPlaced(); t > last.Unix && trusted(last) && !notBegun {
			return l.Seq, nil
		}
		for _, edges := range [...][]manifest.Baseline{l.Baselines, further} {
			for i := range edges {
				if b := &edges[i]; b.Seq >= l.Horizon && b.StandsAfter().Unix < t && t <= b.StandsThrough().Unix && trusted(b.After) && trusted(b.Through) {
					return b.Seq, nil
				}
			}
		}
	}
	return 0, p.refuseEdge(t)
}

// refuseEdge says why no baseline stands for a time.
func (p *Snapshot) refuseEdge(t int64) error {
	l, hour, step := p.manifest, p.store.hourSeconds(), p.store.stepSeconds()
	horizon, _ := l.BaselineAt(l.Horizon)
	within := func(hours int64) bool { return t > max(p.takenAt.Unix()-hours*hour, horizon.After.Unix) }
	recentStep := t%hour != 0 && t%step == 0 && within(window.StepHours)
	switch before, found := l.BaselineAt(l.LastBefore(t, true)); {
	case p.confirmed && recentStep && found && int64(before.Step) != step:
		return fmt.Errorf("%w: it has no baseline at %s, when it ran an older release or had another hour", ErrWindowNotKept, formatEdge(t))
	// A baseline would be kept for so recent a time, had the branch known where to make it.
	case !p.confirmed || recentStep || t%hour == 0 && within(manifest.HourlyBaselines):
		return fmt.Errorf("%w: it cannot tell which batches came before %s", ErrTimeUnknown, formatEdge(t))
	}
	return &notKeptError{snapshot: p, edge: t}
}

// A notKeptError refuses an edge of the window from since to until. It is worded only if somebody reads it.
type notKeptError struct {
	snapshot           *Snapshot
	edge, since, until int64
}

func (e *notKeptError) Unwrap() error { return ErrWindowNotKept }

func (e *notKeptError) Error() string {
	text := fmt.Sprintf("%v: it has no baseline at %s; it keeps the window", ErrWindowNotKept, formatEdge(e.edge))
	since, until := e.snapshot.keptAround(e.since, e.until)
	if since != 0 {
		text += " since " + formatEdge(since)
	}
	if until != 0 {
		return text + " until " + formatEdge(until)
	}
	return text + " up to now"
}

func formatEdge(t int64) string { return time.Unix(t, 0).UTC().Format(time.RFC3339) }

// keptAround returns the shortest window that is kept and has another, or as much of it as is kept. 0 is an open end.
func (p *Snapshot) keptAround(since, until int64) (from, to int64) {
	hour := p.store.hourSeconds()
	calendar := p.store.zonesOf(p.manifest).Calendar(hour)
	grid, kept := calendar.Grid(p.takenAt), []int64{since, until}
	for _, b := range p.manifest.Baselines {
		after, through := time.Unix(b.StandsAfter().Unix+1, 0), time.Unix(b.StandsThrough().Unix, 0)
		kept = append(kept, grid.Ceil(after), grid.Floor(through))
	}
	kept = slices.DeleteFunc(kept, func(t int64) bool {
		_, err := p.seqAt(t)
		return t <= 0 || err != nil
	})
	slices.Sort(kept)
	if i, _ := slices.BinarySearch(kept, since+1); len(kept) > 0 && (since != 0 || p.manifest.Horizon > 0) {
		from = kept[max(i-1, 0)]
	}
	if i, _ := slices.BinarySearch(kept, max(until, from+1)); until != 0 && i < len(kept) {
		to = kept[i]
	}
	return from, to
}
