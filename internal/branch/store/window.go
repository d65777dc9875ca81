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
// It refuses one that overlaps any other loss, since those batches are here, but under the time of their replay.
func (p *Snapshot) window(sel item.Selection) (since, until uint64, writtenOff item.Loss, err error) {
	l := p.manifest
	if !sel.Windowed() {
		return p.keptSince(), l.Seq, writtenOff, nil
	}
	until = l.Seq
	var untilErr error
	if sel.Since != 0 || l.Horizon > 0 {
		since, err = p.seqAt(sel.Since)
	}
	if sel.Until != 0 {
		until, untilErr = p.seqAt(sel.Until)
	}
	if err == nil {
		err = untilErr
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
func (p *Snapshot) seqAt(t int64) (uint64, error) {
	l, step := p.manifest, p.store.stepSeconds()
	trusted := func(m manifest.Moment) bool { return p.confirmed || !m.Provisional }
	if t%step == 0 {
		// With only blank batches nothing is placed, but the first baseline still says when they began.
		first, found := l.BaselineAt(0)
		notBegun := l.Seq > 0 && l.Blank == l.Seq && found && t <= first.StandsThrough().Unix
		if last := l.LastPlaced(); t > last.Unix && trusted(last) && !notBegun {
			return l.Seq, nil
		}
		for _, b := range l.Baselines {
			if b.Seq >= l.Horizon && b.StandsAfter().Unix < t && t <= b.StandsThrough().Unix && trusted(b.After) && trusted(b.Through) {
				return b.Seq, nil
			}
		}
	}
	return 0, p.refuseEdge(t)
}

// refuseEdge says why no baseline stands for a time.
func (p *Snapshot) refuseEdge(t int64) error {
	l, hour, step := p.manifest, p.store.hourSeconds(), p.store.stepSeconds()
	edge := time.Unix(t, 0).UTC().Format(time.RFC3339)
	horizon, _ := l.BaselineAt(l.Horizon)
	within := func(hours int64) bool { return t > max(p.takenAt.Unix()-hours*hour, horizon.After.Unix) }
	recentStep := t%hour != 0 && t%step == 0 && within(window.StepHours)
	switch before, found := l.BaselineAt(l.LastBefore(t, true)); {
	case p.confirmed && recentStep && found && before.Step != step:
		return fmt.Errorf("%w: it has no baseline at %s, when it ran an older release or had another hour", ErrWindowNotKept, edge)
	// A baseline would be kept for so recent a time, had the branch known where to make it.
	case !p.confirmed || recentStep || t%hour == 0 && within(manifest.HourlyBaselines):
		return fmt.Errorf("%w: it cannot tell which batches came before %s", ErrTimeUnknown, edge)
	}
	return fmt.Errorf("%w: it has no baseline at %s; it keeps one each %v for %d hours of %v, one each hour for %d, and those at midnight UTC",
		ErrWindowNotKept, edge, time.Duration(step)*time.Second, window.StepHours, p.store.opts.Hour, manifest.HourlyBaselines)
}
