package plan

import (
	"math"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

const (
	// Another view's base must cut a read to borrowedFraction of its bytes. The branch may have forgotten it, which costs a round.
	borrowedFraction = 0.85
	// changedFraction of a base's values are expected to have changed, and a quarter as many of its ceilings.
	changedFraction = 0.25
	// Any branch may have chanceCeilings more than were expected, and a new threshold ceilingsDoubt times as many.
	chanceCeilings, ceilingsDoubt = 32, 2
	// Predicted increments take longer to read, so only links of under predictingRate bytes a second send them.
	predictingRate = 36_000
)

// reportReads makes the reads of a first round, which asks for reports as the guess says.
type reportReads struct {
	*Query
	renamer *report.Renamer
	// exact asks for every value exactly, and rough only for those of the likely winners.
	exact, rough *report.EncodingSender
	forms        func(items float64) report.Form
	// spare has the bytes that each branch may spend on more ceilings than the guess expects.
	// A branch that lags (see isLagging) may spend up to seconds on the expected ones.
	spare   []float64
	seconds float64
	// byCount means that the guess is from the counts of all time, or of a window that has since lost its oldest part. The winners
	// mostly stay, but its thresholds are too high. So each branch is asked for as many ceilings as they gave, whatever threshold that takes.
	byCount bool
	// ceilingsPerRate is how many ceilings the guess gives its branches, for each byte a second of their spare rates.
	ceilingsPerRate float64
}

func (q *Query) newReportReads(spare []float64, seconds float64) reportReads {
	q.sampleBases()
	return reportReads{
		Query: q, renamer: report.NewRenamer(q.names), forms: q.nameForms(), spare: spare, seconds: seconds,
		exact:   report.NewEncodingSender(q.Guess.encoding, q.names, 0),
		rough:   report.NewEncodingSender(q.Guess.encoding, q.names, q.Guess.exactFrom(q.k)),
		byCount: q.Guess.since != q.Selection.Since, ceilingsPerRate: q.ceilingsPerRate(),
	}
}

// ceilingsPerRate is infinite if the guess has a threshold for none of the members.
func (q *Query) ceilingsPerRate() float64 {
	var ceilings, rates float64
	for b, rate := range q.spareRates() {
		if t := q.Guess.forBranch(q.members[b].Number); t.set {
			ceilings, rates = ceilings+float64(t.ceilings), rates+rate
		}
	}
	if rates == 0 {
		return math.Inf(1)
	}
	return ceilings / rates
}

// planned returns branch b's threshold. One that the guess was made without may have many times
// the others' traffic, so it may spend only as long on its ceilings as they are expected to.
func (r reportReads) planned(b int) threshold {
	t := r.Guess.forBranch(r.members[b].Number)
	if !t.set {
		t.ceilings = uint32(min(float64(t.ceilings), r.ceilingsPerRate*r.spareRates()[b]/ceilingsDoubt))
	}
	return t
}

// isLagging reports whether branch b has no base, or one with a far higher threshold than the guess gives it.
func (r reportReads) isLagging(b int) bool {
	m := &r.members[b]
	return !m.Last.IsBaseFor(m.Epoch) || r.Guess.forBranch(m.Number).level+1 < item.LevelOf(m.Last.Told().Threshold)
}

// needsHistogram reports whether branch b's report alone may say too little for the next split.
func (r reportReads) needsHistogram(b int) bool { return r.isLagging(b) || r.Guess.lift > 0 }

// read asks branch b for a difference from its own last report, or else from the lender's, or else from nothing.
func (r reportReads) read(b int) *Read {
	m := &r.members[b]
	if b+4 < len(r.members) {
		prefetch.Of(r.members[b+4].Last)
		if next := r.members[b+1].Last; next != nil {
			prefetch.Slice(next.Also)
		}
	}
	items, known := m.Last.Items()
	if !known && r.sizes != nil && r.sizes[b] > 0 {
		items = max(r.sizes[b], report.Unlisted)
	} else if !known {
		items = max(sizeDoubt*r.Guess.items/float64(len(r.members)), report.Unlisted)
	}
	// renaming keeps a base's form for as long as that serves.
	renaming := func(base *report.Report) *report.Renaming {
		if base != nil {
			if kept := r.renamer.From(base); kept.Form().Suits(r.names.Len(), items) {
				return kept
			}
		}
		return r.renamer.Whole(r.forms(items))
	}
	if m.Last.IsBaseFor(m.Epoch) {
		return r.readFrom(b, m.Last, renaming(m.Last))
	}
	read := r.readFrom(b, nil, renaming(nil))
	if base := r.borrowed(b); base != nil {
		if borrowing := r.readFrom(b, base, renaming(base)); borrowing.Down+borrowing.Up < borrowedFraction*(read.Down+read.Up) {
			return borrowing
		}
	}
	return read
}

// readFrom takes a base, which may be nil.
func (r reportReads) readFrom(b int, base *report.Report, renaming *report.Renaming) *Read {
	m := &r.members[b]
	planned, wider := r.planned(b), base != nil && base.Selection.Prefix != r.Selection.Prefix
	namesOnly := base != nil && base != m.Last && (base.Selection.Since != r.Selection.Since || base.Selection.Until != r.Selection.Until)
	wider = wider || namesOnly || m.startsLift(base, r.Guess.lift)
	// The branch holds some ceilings already, and if it lags it is to send more.
	var held, wanted float64
	if base != nil && !wider {
		held = float64(base.Told().Ceilings.Len())
	}
	if wider || r.isLagging(b) {
		wanted = min(float64(planned.ceilings), held+r.ceilingsIn(r.seconds*m.Link.Up))
	}
	// The branch may send enough ceilings that it need not raise its threshold until its counts have grown by a whole level.
	// Low levels are furthest apart, so they allow the most growth.
	threshold := float64(planned.level.Ceiling() + 1)
	step := (threshold + 1) / threshold
	growth := max(1.125, step*step)
	most := max(growth*min(held, 4*float64(planned.ceilings)), ceilingsDoubt*wanted) + r.ceilingsIn(r.spare[b]) + chanceCeilings
	if r.Guess.lift > 0 {
		most += liftDoubt * float64(planned.ceilings)
	}
	// The cap of its cells follows the threshold that it takes. It is a level lower than planned, since a window's counts stray more.
	counted := r.byCount && planned.level > 0
	if counted {
		planned.level, planned.cap, wanted = 0, max(planned.cap, planned.level+1)-planned.level-1, r.windowCeilings(b, float64(planned.ceilings))
		most = wanted
	}
	values := float64(r.names.Len())
	if base != nil && base.Selection.Since == r.Selection.Since {
		values = float64(renaming.Added()) + changedFraction*(values-float64(renaming.Added()))
	}
	up := values*valueBytes + ceilingBytes(changedFraction*held/4, r.bits())
	// Without a histogram the ceilings were counted by a rule that knows no end to the items.
	if r.Guess.items > 0 {
		wanted = min(wanted, r.Guess.items/float64(len(r.members)))
	}
	// The two are always used together, so they share an allocation.
	both := &struct {
		wire.Ask
		report wire.ReportAsk
	}{report: wire.ReportAsk{View: r.View, Threshold: uint32(planned.level), MostCeilings: uint32(min(most, report.MaxCeilings)), WiderBase: wider, CellCap: uint32(planned.cap)}}
	both.report.NamesOnly, both.report.RelativeCap = namesOnly, counted
	read := newRead(&both.Ask, float64(renaming.Bytes()), up+r.celledBytes(max(0, wanted-held), planned.level, planned.cap))
	both.report.Predict = m.Link.Up < predictingRate
	read.AskForReport(&both.report, base, renaming)
	encoding := r.exact
	if r.Guess.isWorthPriorities(base, m.Link) {
		encoding = r.rough
	}
	read.Down += float64(encoding.AddTo(&read.Request))
	m.addLift(read, r.Guess.lift)
	return read
}
