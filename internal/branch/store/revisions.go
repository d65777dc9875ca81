package store

// The store's part of window.Revisions. The committer logs a revision in the entry that causes it, so a crash keeps both or neither.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// revise gives the placement of the group's next batch, which may be nil, the revisions that it causes.
func (g *group) revise(h manifest.BatchHeader) {
	l, p := g.manifest, h.Placement
	// A replay only brings back what the branch had. The note and the mark have kept its revisions.
	if p == nil || h.Number <= l.Owed[h.Producer] {
		return
	}
	// After a boot the clock may be slow, and periods have ended that it has yet to reach.
	settled := max(g.now, l.Timeline.Agreed) - window.SettleSeconds(g.hourSeconds())
	c := g.calendar()
	ended := max(settled-settled%c.Hour, c.Start(c.DateOf(settled)))
	add := func(touched window.Period, afterLoss bool) {
		p.Revisions = append(p.Revisions, window.Revision{Number: max(l.NextRevision(g.now), g.knownRevision.Load()+1), Touched: touched, AfterLoss: afterLoss})
	}
	for _, misplaced := range p.Misplaced {
		if misplaced[0] < ended {
			add(misplaced, false)
		}
	}
	if start := g.now - p.StartLate; !p.Blank && p.StartLate > 0 && start < ended {
		lost := func(loss window.Period) bool { return loss.Touches(start, start+1) }
		add(window.Period{start, g.now - p.Late}, l.Behind() || slices.ContainsFunc(l.WrittenOffLosses(true), lost))
	}
	for _, gap := range p.Gaps {
		// A cause that lasts tells of itself in batch after batch. Only a period that had ended without it needs another revision.
		news := touchedBy(l, gap.Period())
		for _, known := range l.LogGaps {
			if known.Since <= news[0] {
				news[0] = max(news[0], known.Until.Unix)
			}
		}
		// One from before the first line is a revision in any case, or that line would show that the branch had nothing earlier.
		if news[0] <= news[1] && (news[0] < ended || news[0] == gap.Since && l.Blank == l.Seq) {
			add(news, false)
		}
	}
}

// touchedBy returns the time that a gap puts in doubt. One before a log's first line has no start. If this disk
// has replaced another, the time before that was the other disk's to judge, and this one could never mend it.
func touchedBy(l *manifest.Manifest, gap window.Period) window.Period {
	for _, lost := range l.WrittenOffLosses(true) {
		if gap[0] == 0 && lost[0] == 0 {
			return window.Period{min(lost[1], gap[1]), gap[1]}
		}
	}
	return gap
}

// HearRevision tells the store of a revision that a coordinator knows. Its own later ones get higher
// numbers, even if that one is from a lost disk whose clock was fast. It is not saved.
func (s *Store) HearRevision(number uint64) {
	if known := s.knownRevision.Load(); number > known {
		s.knownRevision.CompareAndSwap(known, number)
	}
}

// Revision returns the number of the snapshot's last revision.
func (p *Snapshot) Revision() uint64 { return max(p.manifest.Revisions.Latest(), window.FirstRevision) }

// RevisionsAfter returns those with a higher number.
func (p *Snapshot) RevisionsAfter(number uint64) window.Revisions {
	l := p.manifest
	if number >= window.FirstRevision {
		return l.Revisions.After(number)
	}
	var flaws window.Revisions
	for _, gap := range l.LogGaps {
		flaws = append(flaws, window.Revision{Number: window.FirstRevision, Touched: touchedBy(l, gap.Period())})
	}
	for _, m := range l.Misplaced {
		flaws = append(flaws, window.Revision{Number: window.FirstRevision, Touched: m.Ended})
	}
	return l.Revisions.With(flaws, 0)
}
