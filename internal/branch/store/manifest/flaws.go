package manifest

// Flaws outlive the disk. A batch can tell of a gap or of late lines at any earlier time, and a loss that was written off
// can reach back as far. A backup from before then would call those times exact again. So the note lists them,
// and a folder that heeds it takes over those that it does not know. A mark has no room for lists, so a claim has only a hindsight,
// and a tip only the batch after which a write-off began.
//
// A note's list is always taken over, and stands only for the one tip that it names. The loss of any other goes by its hindsights.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

const InheritedGap = "batches that were lost told of a gap or of late lines"

// Flaws are the times that a lineage knows to lack counts. They are as fine as its own records, since
// a coarser list would not tell a new flaw from the sound time between two old ones.
type Flaws struct {
	// Lines has those of gaps, and Losses those of losses that were written off.
	Lines  []window.Period `json:"lines,omitempty"`
	Losses []window.Period `json:"losses,omitempty"`
	// Misplaced lines are gaps to a folder that lacks their batches.
	Misplaced []Misplaced `json:"misplaced,omitempty"`
	// Own is how many of the first of those are in the batches of the note's own folder.
	Own int `json:"own,omitempty"`
	// Unlisted has, by producer, how far back the lost batches reached whose flaws no note listed.
	Unlisted map[string]Hindsight `json:"unlisted,omitempty"`
	// Revisions keep their numbers, since a replay makes none.
	Revisions window.Revisions `json:"revisions,omitempty"`
	// Accepted is LogRecords.AcceptedGaps.
	Accepted map[string]lineage.Claim `json:"accepted,omitempty"`
	// Of is, in a note, the end of the lineage whose batches have told of no others.
	Of lineage.Point `json:"of,omitzero"`
}

func (l *Manifest) Flaws() Flaws {
	f := Flaws{Losses: l.WrittenOffLosses(false), Misplaced: slices.Clip(l.Misplaced)}
	for _, gap := range l.LogGaps {
		if gap.Late == (item.Span{}) {
			f.Lines = append(f.Lines, gap.Period())
		} else {
			f.Misplaced = append(f.Misplaced, Misplaced{gap.Period(), gap.Late})
		}
	}
	return Flaws{unite(f.Lines), unite(f.Losses), f.Misplaced, len(l.Misplaced), l.Unlisted, l.Revisions, l.AcceptedGaps, lineage.Point{Run: l.Runs.Last(), Seq: l.Seq}}
}

// unite returns in order at most MaxLogRecords periods that cover the given ones.
func unite(periods []window.Period) []window.Period { return window.Unite(periods, MaxLogRecords) }

// WrittenOffLosses returns the times of the losses that this disk or an earlier one has written off.
func (l *Manifest) WrittenOffLosses(trustProvisional bool) []window.Period {
	periods := slices.Clone(l.EarlierLosses)
	for _, lost := range l.Losses {
		if !l.IsReplayed(lost) {
			periods = append(periods, l.PeriodOf(lost, trustProvisional))
		}
	}
	return periods
}

func (l *Manifest) AddFlaws(f *Flaws) {
	add := func(p window.Period, late item.Span) {
		// A question without a window has the loss itself to warn it.
		l.LogGaps = addRecord(l.LogGaps, LogGap{Since: p[0], Until: Moment{Unix: p[1]}, Reason: InheritedGap, Seq: l.Seq, Accepted: true, Late: late})
	}
	for _, p := range f.Lines {
		add(p, item.Span{})
	}
	for _, m := range f.Misplaced {
		add(m.Ended, m.Batches)
	}
	for producer, r := range f.Unlisted {
		l.addUnlisted(producer, r)
	}
	l.addRevisions(f.Revisions)
	l.inheritAcceptances(f.Accepted)
	l.EarlierLosses = unite(slices.Concat(l.EarlierLosses, f.Losses))
}

// A Hindsight says that a producer's batches up to Batch have told of times up to Back seconds before the last batch that had been placed.
type Hindsight struct {
	Batch uint64 `json:"batch"`
	Back  int64  `json:"back"`
}

// hindsightAfter returns the producer's hindsight after a batch that has yet to be placed.
func (l *Manifest) hindsightAfter(h BatchHeader) Hindsight {
	last, placed := l.Producers[h.Producer].Hindsight, l.LastPlaced().Unix
	if h.Placement == nil {
		return last
	}
	earliest := placed
	for _, gap := range h.Placement.Gaps {
		earliest = min(earliest, gap.Since)
	}
	for _, ended := range h.Placement.Misplaced {
		earliest = min(earliest, ended[0])
	}
	if earliest == placed {
		return last
	}
	return Hindsight{h.Number, max(last.Back, placed-earliest)}
}

// AssumeHindsight is for a manifest that has just been read. A producer that has sent nothing since format 8 may have told of any of its flaws.
func (l *Manifest) AssumeHindsight() {
	placed := l.LastPlaced().Unix
	earliest := placed
	for _, gap := range l.LogGaps {
		earliest = min(earliest, gap.Since)
	}
	for _, m := range l.Misplaced {
		earliest = min(earliest, m.Ended[0])
	}
	for producer, p := range l.Producers {
		if earliest < placed && p.LastLine == 0 && !p.Plain && p.Hindsight.Batch == 0 && repair.Replayable(producer) {
			p.Hindsight = Hindsight{p.Batch, placed - earliest}
			l.Producers[producer] = p
		}
	}
}

// loseHindsight has the ongoing loss cover the times that the batches which the store lacks of a claim may have told of.
// A log's claim with no extras is of an earlier release, and sets no limit.
func (l *Manifest) loseHindsight(producer string, c lineage.Claim) {
	x := extrasOf(c)
	r, found := x.hindsight, x.found
	if !found {
		r = Hindsight{c.Batch, noLimit}
	}
	if reach := l.ReachOf(producer, r, l.LastLoss().FromSeq); reach != 0 || c.Later == lineage.LaterDropped {
		l.loseLines(producer, max(reach, 1))
		l.addUnlisted(producer, r)
	}
}

// noLimit is the Back of a claim with no extras. It means nothing for a producer that is known to have no log.
const noLimit = 1 << 40

// ReachOf returns the earliest second that a producer's lost batches, which came after a seq, may have told of, or 0.
func (l *Manifest) ReachOf(producer string, r Hindsight, after uint64) int64 {
	if r.Batch <= l.Producers[producer].Batch || r.Back == noLimit && l.lineReached(producer) == 0 {
		return 0
	}
	return max(l.earliestArrival(after, l.Timeline.Known)-r.Back, 1)
}

func (r Hindsight) Join(other Hindsight) Hindsight {
	return Hindsight{max(r.Batch, other.Batch), max(r.Back, other.Back)}
}

func (l *Manifest) addUnlisted(producer string, r Hindsight) {
	l.Unlisted = CloneMap(l.Unlisted)
	l.Unlisted[producer] = l.Unlisted[producer].Join(r)
}

// passOnWriteOff has the tip say how far back the loss that is being accepted reaches, with the flaws that a note told of.
// No claim of this lineage will, since it never had those batches.
func (l *Manifest) passOnWriteOff() {
	lost := l.LastLoss()
	from := lost.LinesFrom
	for _, gap := range l.LogGaps {
		if gap.Reason == InheritedGap && gap.Seq >= lost.FromSeq {
			from = earlierOf(from, max(gap.Since, 1))
		}
	}
	if seq := l.LastBefore(from, l.Timeline.Known); from != 0 && seq < lost.FromSeq {
		l.tellOfLoss(seq)
	}
}

// Began returns a second before which none of the store's batches was first placed on any disk, or 0.
func (l *Manifest) Began() int64 {
	first, found := l.BaselineAt(0)
	replayed := slices.ContainsFunc(l.Losses, func(lost loss) bool { return lost.Moved != item.Span{} })
	if !found || replayed || first.Through.Provisional && !l.Timeline.Known {
		return 0
	}
	return first.StandsThrough().Unix
}
