package plan

import (
	"math"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// Another view's base must cut a read to borrowedShare of its bytes. The branch may have forgotten it, which costs a round with whole ids.
	borrowedShare = 0.6
	// changedShare of a base's values are expected to have changed, and a quarter as many of its ceilings.
	changedShare = 0.25
)

// reportReads makes the reads of a first round, which asks for reports as the guess says.
type reportReads struct {
	*Query
	renamer *report.Renamer
	// width is that of the names for a branch without a base.
	width int
	// spare has the bytes that each branch may spend on ceilings that the guess does not expect.
	// Seconds is the most that one which is behind may spend on those that it does expect.
	spare   []float64
	seconds float64
	// byCount means that the guess is from the counts of all time, or of a window that has since lost its oldest part. The winners
	// mostly stay, but its thresholds are too high. So each branch is asked for as many ceilings as they gave, whatever threshold that takes.
	byCount bool
}

func (q *Query) newReportReads(spare []float64, seconds float64) reportReads {
	return reportReads{
		Query: q, renamer: report.NewRenamer(q.names), width: q.nameBytes(q.names.Len(), q.Guess.items), spare: spare, seconds: seconds,
		byCount: q.Guess.since != q.Selection.Since,
	}
}

// isBehind reports whether branch b has no base, or one with a far higher threshold than the guess gives it.
func (r reportReads) isBehind(b int) bool {
	m := &r.members[b]
	return !m.Last.IsBaseFor(m.Epoch) || r.Guess.forBranch(m.Number).level+1 < item.LevelOf(m.Last.Threshold)
}

// read asks branch b for a difference from its own last report, or else from the lender's, or else from nothing.
func (r reportReads) read(b int) *Read {
	m, whole := &r.members[b], r.renamer.Whole(r.width)
	if m.Last.IsBaseFor(m.Epoch) {
		// New names are as long as the base's, which after a second round are whole ids. It may be cheaper to send all anew, and short.
		renaming := r.renamer.From(m.Last)
		if whole.Bytes()+m.Last.Names.Len()*valueBytes < renaming.Bytes() {
			return r.readFrom(b, m.Last, whole)
		}
		return r.readFrom(b, m.Last, renaming)
	}
	read := r.readFrom(b, nil, whole)
	if base := r.borrowed(b); base != nil {
		// Only a new name can match a stranger, so the lender's may be shorter than the guess's if few are added.
		renaming := r.renamer.From(base)
		borrowing := r.readFrom(b, base, renaming)
		if renaming.Width() >= r.nameBytes(renaming.Added(), r.Guess.items) && borrowing.Down+borrowing.Up < borrowedShare*(read.Down+read.Up) {
			return borrowing
		}
	}
	return read
}

// readFrom takes a base, which may be nil.
func (r reportReads) readFrom(b int, base *report.Report, renaming *report.Renaming) *Read {
	m := &r.members[b]
	planned, wider := r.Guess.forBranch(m.Number), base != nil && base.Selection.Prefix != r.Selection.Prefix
	// The branch holds some ceilings already, and if it is behind it is to send more.
	var held, wanted float64
	if base != nil && !wider {
		held = float64(len(base.Ceilings))
	}
	if wider || r.isBehind(b) {
		wanted = min(float64(planned.ceilings), held+r.ceilingsIn(r.seconds*m.Link.Up))
	}
	// It raises its threshold only if its counters have outgrown that by a whole step, and the lowest steps are the largest.
	threshold := float64(planned.level.Ceiling() + 1)
	growth := max(1.125, math.Pow((threshold+1)/threshold, 2))
	most := max(growth*min(held, 4*float64(planned.ceilings)), 2*wanted) + r.ceilingsIn(r.spare[b]) + 16
	if r.byCount {
		// Younger counts are noisier, and need lower thresholds.
		planned.level, wanted = 0, 1.5*float64(planned.ceilings)+fewCeilings
		most = wanted
	}
	values := float64(r.names.Len())
	if base != nil && base.Selection.Since == r.Selection.Since {
		values = float64(renaming.Added()) + changedShare*(values-float64(renaming.Added()))
	}
	up := values*valueBytes + ceilingBytes(changedShare*held/4, r.bits())
	// Without a histogram the ceilings were counted by a rule that knows no end to the items.
	if r.Guess.items > 0 {
		wanted = min(wanted, r.Guess.items/float64(len(r.members)))
	}
	read := newRead(&wire.Ask{}, float64(renaming.Bytes()), up+ceilingBytes(max(0, wanted-held), r.bits()))
	ask := &wire.ReportAsk{View: r.View, Threshold: uint32(planned.level), MostCeilings: uint32(min(most, report.MaxCeilings)), WiderBase: wider}
	read.AskForReport(ask, base, renaming)
	return read
}
