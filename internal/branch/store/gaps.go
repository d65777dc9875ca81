package store

// The store's part of manifest/gaps.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// dateGaps turns a batch's gaps, whose times are by a wall clock, into bounds that hold even if that clock is wrong.
func (g *group) dateGaps(told []window.Gap, wallAhead int64) (gaps []manifest.LogGap) {
	t := g.manifest.Timeline
	for _, one := range told {
		gap := manifest.LogGap{Since: max(one.Since-max(wallAhead, 0), 0), Until: g.manifest.Stamp(g.now), Reason: one.Reason}
		if !t.Known {
			gap.Since = min(gap.Since, t.Agreed)
		} else if gap.Since > g.now+window.Grace {
			gap.Since = 0
		}
		gap.Since = min(gap.Since, g.now)
		if t.Known && wallAhead == 0 && 0 < one.Until && one.Until < g.now {
			gap.Until = manifest.Moment{Unix: one.Until}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// logFault returns why the batches since+1 to until may not be the lines of a selection's window, or 0 if they are.
func (p *Snapshot) logFault(sel item.Selection, since, until uint64) item.Reason {
	if !sel.Windowed() {
		if len(p.Gaps()) > 0 {
			return item.LinesLost
		} else if p.logsHeld {
			return item.LinesAwaited
		}
		return 0
	}
	// This fault comes first, since it tells coordinators that lines are out of order.
	if slices.ContainsFunc(p.manifest.Misplaced, func(m manifest.Misplaced) bool { return m.Eludes(sel, since, until) }) {
		return item.LinesMisplaced
	}
	for _, gap := range p.manifest.LogGaps {
		lasted := gap.Period()
		if gap.Until.Provisional && !p.confirmed {
			lasted[1] = max(lasted[1], sel.Since)
		}
		if lasted.Touches(sel.Since, sel.Until) {
			return item.LinesLost
		}
	}
	// A window that is still open has only its start to pass. Its counts are then true, but old.
	now, edge := p.takenAt.Unix(), sel.Since
	if sel.Until != 0 && sel.Until <= now {
		edge = sel.Until
	}
	if p.shipped && p.passed < edge && p.passed <= now-window.Grace || p.logsHeld && (sel.Until == 0 || p.passed < sel.Until) {
		return item.LinesAwaited
	}
	if answered := p.store.answered.Load(); edge == sel.Until && (edge > answered || answered > now) {
		p.store.answered.CompareAndSwap(answered, edge)
	}
	return 0
}

// Gaps returns the gaps that make a question without a window incomplete, oldest first: those that are not accepted, and are of a time that is kept.
func (p *Snapshot) Gaps() (gaps []window.Gap) {
	l, opts := p.manifest, &p.store.opts
	for _, gap := range l.LogGaps {
		if gap.Accepted {
			continue
		}
		aged := opts.Retention > 0 && p.known && !gap.Until.Provisional &&
			gap.Until.Unix < window.OldestKept(p.takenAt, opts.Hour, opts.Retention) && min(gap.Seq, l.Seq-l.Blank) <= p.keptSince()
		if !aged {
			gaps = append(gaps, window.Gap{Since: gap.Since, Until: gap.Until.Unix, Reason: gap.Reason})
		}
	}
	return gaps
}

// LastFlaws returns the last batch that told of a gap, and the last that had misplaced lines, or 0.
func (p *Snapshot) LastFlaws() (gap, misplaced uint64) {
	for _, g := range p.manifest.LogGaps {
		gap = max(gap, g.Seq)
	}
	for _, m := range p.manifest.Misplaced {
		misplaced = max(misplaced, m.Batches[1])
	}
	return gap, misplaced
}

// Imported returns how much imports have counted of each file. The caller must not change it.
func (p *Snapshot) Imported() []window.ImportedFile { return p.manifest.Imported }

// AcceptGaps has questions without a window pass over the gaps that there are now. Windows that touch them stay incomplete.
func (s *Store) AcceptGaps() error {
	return s.alone(func(g *group) {
		if slices.ContainsFunc(g.manifest.LogGaps, func(gap manifest.LogGap) bool { return !gap.Accepted }) {
			g.addEvent(manifest.Event{AcceptGaps: true})
		}
	})
}
