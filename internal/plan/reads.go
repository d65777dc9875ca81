package plan

import (
	"math"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// A branch with few items lists them all each time, if sending it the names once would cost as much as so many lists.
	listsPerRenaming = 3
	// worthBorrowing is how many bytes another view's base must save.
	worthBorrowing = 500
)

// reportReads makes the reads of a round that asks for reports as the guess says.
type reportReads struct {
	*Query
	renamer *report.Renamer
	// width is that of the names for a branch without a base.
	width int
	spare []float64
	// leeway is how far the threshold of a branch that is behind may rise, so that it need not send all its ceilings at once.
	leeway float64
	// seconds is the most that it may spend on them.
	seconds float64
	// likely is the part of the guess's ceilings that can exist. Without a histogram they were counted by a rule that knows no end to the items.
	likely float64
}

func (q *Query) newReportReads(spare []float64, seconds float64) reportReads {
	r, behind, present := reportReads{Query: q, renamer: report.NewRenamer(q.names), spare: spare, seconds: seconds}, 0, q.present()
	r.width = q.nameBytes(q.names.Len(), q.Guess.items)
	var ceilings float64
	for _, b := range present {
		if ceilings += float64(q.Guess.forBranch(q.members[b].Number).ceilings); r.isBehind(&q.members[b]) {
			behind++
		}
	}
	if r.likely = 1; q.Guess.items > 0 && ceilings > 2*q.Guess.items {
		r.likely = 2 * q.Guess.items / ceilings
	}
	// Only a few can have leeway: where counts are flat, fewer ceilings take a far higher threshold.
	if behind <= len(present)/10 {
		r.leeway = float64(q.Guess.Tau) / 8 / float64(behind+8)
	}
	return r
}

// isBehind reports whether the member has no base, or one with a far higher threshold than the guess gives it.
func (r reportReads) isBehind(m *member) bool {
	return !m.Last.IsBaseFor(m.Epoch) || r.Guess.forBranch(m.Number).level+1 < item.LevelOf(m.Last.Threshold)
}

// fewItems returns how many items the member had if it then listed them all, and otherwise more than any names.
func (m *member) fewItems() int {
	if m.Last == nil || !m.Last.Complete() {
		return report.MaxNames
	}
	return m.Last.Names.Len()
}

func (r reportReads) read(b int, m *member) *Read {
	if m.Last.IsBaseFor(m.Epoch) {
		from := source{m.Last, false, r.renamer.From(m.Last), m.Drift}
		// New names are as long as the base's, which after a second round are whole ids. It may be cheaper to send all anew, and short.
		if r.names.Len()*r.width+m.Last.Names.Len()*valueBytes < from.renaming.Bytes() {
			from.renaming, from.drift = r.renamer.Whole(r.width), 0
		}
		return r.readFrom(b, from)
	} else if size := m.fewItems(); r.also == 0 && size*listsPerRenaming*report.EntryBytes < r.names.Len()*r.width {
		return newRead(&wire.Ask{Leaders: uint32(2*size + leastLeaders)}, 0, histogramBytes+float64(size*report.EntryBytes))
	}
	// The branch may have forgotten another view's base, and then the question takes another round. So it must save much.
	whole := r.readFrom(b, source{renaming: r.renamer.Whole(r.width)})
	if read := r.readBorrowing(b); read != nil && read.Down+read.Up+worthBorrowing < whole.Down+whole.Up {
		return read
	}
	return whole
}

// A source is what a report is asked for as a difference from.
type source struct {
	// base may be nil. If it is wider, it is on more keys and its ceilings are not carried.
	base     *report.Report
	wider    bool
	renaming *report.Renaming
	// drift, if not 0, estimates the bytes by which the base has changed.
	drift float64
}

func (r reportReads) readFrom(b int, from source) *Read {
	m := &r.members[b]
	planned := r.Guess.forBranch(m.Number)
	threshold, held, wanted := float64(planned.level.Ceiling()+1), 0.0, 0.0
	if from.base != nil && !from.wider {
		held = float64(len(from.base.Ceilings))
	}
	if r.isBehind(m) {
		wanted = min(float64(planned.ceilings)*threshold/(threshold+r.leeway), held+r.seconds*m.Link.Up/ceilingBytes(1, r.bits()-10))
	}
	// The branch raises its threshold only if its counters have outgrown it by a whole step, and the lowest steps are the largest.
	growth := max(1.125, math.Pow((threshold+1)/threshold, 2))
	most := max(growth*min(held, 4*float64(planned.ceilings)), 2*wanted) + r.spare[b]/ceilingBytes(1, r.bits()-10) + 16
	if r.unscaled {
		// Younger counts are noisier, and need lower thresholds.
		planned.level, wanted = 0, 1.5*float64(planned.ceilings)+fewCeilings
		most = wanted
	}
	up := float64(r.names.Len()*valueBytes) + ceilingBytes(held/16, r.bits())
	if from.drift > 0 {
		up = min(up, from.drift+float64(from.renaming.Bytes()))
	}
	if r.likely < 1 {
		wanted = min(wanted, r.likely*float64(planned.ceilings))
	}
	read := newRead(&wire.Ask{}, float64(from.renaming.Bytes()), up+ceilingBytes(max(0, wanted-held), r.bits()))
	ask := &wire.ReportAsk{View: r.View, Threshold: uint32(planned.level), MostCeilings: uint32(min(most, report.MaxCeilings)), UnlikeBase: from.wider}
	read.AskForReport(ask, from.base, from.renaming)
	return read
}
