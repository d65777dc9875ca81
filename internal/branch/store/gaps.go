package store

// What a branch knows to be amiss with its logs. A gap is a time in which a log may have had lines that
// were never counted. Misplaced lines were counted, but in another window than their own (placing.go).
// A window that lacks lines gives the counts that it has, and says that those bound nothing from above.
// One that may have lines of another time is refused.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// maxLogRecords bounds each list of logRecords. Beyond it two records are joined, which can only make more windows incomplete.
const maxLogRecords = 256

// logRecords is that part of the manifest. Its lists are in order of arrival, and are replaced, never changed.
type logRecords struct {
	LogGaps   []logGap    `json:"log_gaps,omitempty"`
	Misplaced []misplaced `json:"misplaced,omitempty"`
	// BytesServed spans the batches whose logs did not say what the cache had fetched.
	BytesServed item.Span `json:"bytes_served,omitzero"`
	// Imported is kept for shippers, which must not count those lines again.
	Imported []window.ImportedFile `json:"imported,omitempty"`
	Sources  []source              `json:"sources,omitempty"`
}

// A logGap lasted from the second Since to the second Until, at the most.
type logGap struct {
	Since  int64  `json:"since"`
	Until  moment `json:"until"`
	Reason string `json:"reason"`
	// Seq is that of the batch that told of it.
	Seq      uint64 `json:"seq,omitempty"`
	Accepted bool   `json:"accepted,omitempty"`
	// Late is set if it stands for the misplaced lines of these batches of another disk, to which they are no gap.
	Late item.Span `json:"late,omitzero"`
}

// misplaced says that some of the Batches have lines of requests that Ended in another window.
type misplaced struct {
	Ended   window.Period `json:"ended"`
	Batches item.Span     `json:"batches"`
}

// dateGaps turns a batch's gaps, whose times are by a wall clock, into bounds that hold even if that clock is wrong.
func (g *group) dateGaps(told []window.Gap, wallAhead int64) (gaps []logGap) {
	t := g.manifest.Timeline
	for _, one := range told {
		gap := logGap{Since: max(one.Since-max(wallAhead, 0), 0), Until: g.manifest.stamp(g.now), Reason: one.Reason}
		if !t.Known {
			gap.Since = min(gap.Since, t.Agreed)
		} else if gap.Since > g.now+window.Grace {
			gap.Since = 0
		}
		gap.Since = min(gap.Since, g.now)
		if t.Known && wallAhead == 0 && 0 < one.Until && one.Until < g.now {
			gap.Until = moment{unix: one.Until}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// addLogBatch records what batch seq says of its log.
func (r *logRecords) addLogBatch(seq uint64, p *placement) {
	batch := item.Span{seq, seq}
	if p.BytesServed {
		r.BytesServed = r.BytesServed.Join(batch)
	}
	if len(p.Imported) > 0 {
		all := window.WithImported(r.Imported, p.Imported...)
		r.Imported = all[max(len(all)-window.MaxImported, 0):]
	}
	if p.Source != nil {
		r.Sources = withSource(r.Sources, *p.Source)
	}
	for _, gap := range p.Gaps {
		gap.Seq = seq
		// A cause that lasts tells of itself in batch after batch.
		if n := len(r.LogGaps); n > 0 {
			if last := r.LogGaps[n-1]; !last.Accepted && last.Reason == gap.Reason && gap.period().Touches(last.Since, last.Until.unix+window.Grace) {
				r.LogGaps, gap = r.LogGaps[:n-1], last.join(gap)
			}
		}
		r.LogGaps = addRecord(r.LogGaps, gap)
	}
	for _, ended := range p.Misplaced {
		r.Misplaced = addRecord(r.Misplaced, misplaced{ended, batch})
	}
}

// A logRecord is about a period, and can be joined with a later one into a record that says all that both do.
type logRecord[R any] interface {
	period() window.Period
	join(later R) R
}

// addRecord returns a copy of a list with one more record. If that is too many, it joins the two neighbours that are nearest in time.
func addRecord[R logRecord[R]](list []R, record R) []R {
	list = append(slices.Clip(list), record)
	if len(list) <= maxLogRecords {
		return list
	}
	i := window.Nearest(len(list)-1, func(i int) int64 {
		a, b := list[i].period(), list[i+1].period()
		return max(abs(a[0]-b[0]), abs(a[1]-b[1]))
	})
	return slices.Replace(list, i, i+2, list[i].join(list[i+1]))
}

func (g logGap) period() window.Period { return window.Period{g.Since, g.Until.unix} }

func (g logGap) join(later logGap) logGap {
	later.Since, later.Accepted, later.Late = min(g.Since, later.Since), g.Accepted && later.Accepted, item.Span{}
	later.Until = moment{max(g.Until.unix, later.Until.unix), g.Until.provisional || later.Until.provisional}
	return later
}

func (m misplaced) period() window.Period { return m.Ended }

func (m misplaced) join(later misplaced) misplaced {
	return misplaced{m.Ended.Join(later.Ended), m.Batches.Join(later.Batches)}
}

// eludes reports whether a window, which has the batches since+1 to until, may lack some of the lines.
func (m misplaced) eludes(sel item.Selection, since, until uint64) bool {
	hasAll := since < m.Batches[0] && m.Batches[1] <= until
	return m.Ended.Touches(sel.Since, sel.Until) && !hasAll
}

// intrudes reports whether it may have some that it should not.
func (m misplaced) intrudes(sel item.Selection, since, until uint64) bool {
	return m.Batches.Overlaps(since, until) && !m.Ended.Within(sel.Since, sel.Until)
}

// logFault returns why the batches since+1 to until may not be the lines of a selection's window, or 0 if they are.
func (p *Snapshot) logFault(sel item.Selection, since, until uint64) item.Level {
	if !sel.Windowed() {
		if len(p.Gaps()) > 0 {
			return item.LinesLost
		} else if p.logsHeld {
			return item.LinesAwaited
		}
		return 0
	}
	// This fault comes first, since it tells coordinators that lines are out of order.
	if slices.ContainsFunc(p.manifest.Misplaced, func(m misplaced) bool { return m.eludes(sel, since, until) }) {
		return item.LinesMisplaced
	}
	for _, gap := range p.manifest.LogGaps {
		lasted := gap.period()
		if gap.Until.provisional && !p.confirmed {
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
		aged := opts.Retention > 0 && p.known && !gap.Until.provisional &&
			gap.Until.unix < window.OldestKept(p.takenAt, opts.Hour, opts.Retention) && min(gap.Seq, l.Seq-l.Blank) <= p.keptSince()
		if !aged {
			gaps = append(gaps, window.Gap{Since: gap.Since, Until: gap.Until.unix, Reason: gap.Reason})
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
		if slices.ContainsFunc(g.manifest.LogGaps, func(gap logGap) bool { return !gap.Accepted }) {
			g.addEvent(event{AcceptGaps: true})
		}
	})
}

func (r *logRecords) acceptGaps() {
	r.LogGaps = slices.Clone(r.LogGaps)
	for i := range r.LogGaps {
		r.LogGaps[i].Accepted = true
	}
}
