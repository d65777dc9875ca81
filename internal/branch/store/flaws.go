package store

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

const inheritedGap = "batches that were lost told of a gap or of late lines"

// Flaws are the times that a lineage knows to lack counts. They are as fine as its own records, since
// a coarser list would not tell a new flaw from the sound time between two old ones.
type Flaws struct {
	// Lines has those of gaps, and Losses those of losses that were written off.
	Lines  []window.Period `json:"lines,omitempty"`
	Losses []window.Period `json:"losses,omitempty"`
	// Misplaced lines are gaps to a folder that lacks their batches.
	Misplaced []misplaced `json:"misplaced,omitempty"`
	// Own is how many of the first of those are in the batches of the note's own folder.
	Own int `json:"own,omitempty"`
	// Unlisted has, by producer, how far back the lost batches reached whose flaws no note listed.
	Unlisted map[string]hindsight `json:"unlisted,omitempty"`
	// Of is, in a note, the end of the lineage whose batches have told of no others.
	Of lineage.Point `json:"of,omitzero"`
}

func (l *manifest) flaws() Flaws {
	f := Flaws{Losses: l.writtenOffLosses(false), Misplaced: slices.Clip(l.Misplaced)}
	for _, gap := range l.LogGaps {
		if gap.Late == (item.Span{}) {
			f.Lines = append(f.Lines, gap.period())
		} else {
			f.Misplaced = append(f.Misplaced, misplaced{gap.period(), gap.Late})
		}
	}
	return Flaws{unite(f.Lines), unite(f.Losses), f.Misplaced, len(l.Misplaced), l.Unlisted, lineage.Point{Run: l.Runs.last(), Seq: l.Seq}}
}

// unite returns in order at most maxLogRecords periods that cover the given ones.
func unite(periods []window.Period) []window.Period { return window.Unite(periods, maxLogRecords) }

// WrittenOff returns the times of the losses and gaps that have been accepted.
func (p *Snapshot) WrittenOff() []window.Period {
	l := p.manifest
	periods := l.writtenOffLosses(p.confirmed)
	// An inherited gap comes again with a replay, and must then be accepted like any other.
	notReplayed := len(periods) > 0
	for _, gap := range l.LogGaps {
		if gap.Accepted && (gap.Reason != inheritedGap || notReplayed) {
			periods = append(periods, gap.period())
		}
	}
	return window.Unite(periods, window.MaxWrittenOff)
}

// writtenOffLosses returns the times of the losses that this disk or an earlier one has written off.
func (l *manifest) writtenOffLosses(trustProvisional bool) []window.Period {
	periods := slices.Clone(l.EarlierLosses)
	for _, lost := range l.Losses {
		if !l.isReplayed(lost) {
			periods = append(periods, l.periodOf(lost, trustProvisional))
		}
	}
	return periods
}

// beyond returns those of some periods that no known one covers, from a second on.
func beyond(periods, known []window.Period, from int64) (news []window.Period) {
	for _, p := range periods {
		p[0] = max(p[0], from)
		if p[0] <= p[1] && !slices.ContainsFunc(known, func(k window.Period) bool { return k[0] <= p[0] && p[1] <= k[1] }) {
			news = append(news, p)
		}
	}
	return news
}

// inherit logs the flaws of a note that the store does not know.
func (g *group) inherit(n Note) {
	l := g.manifest
	if n.Flaws == nil {
		return
	}
	own, from := l.flaws(), int64(0)
	// A folder that has more than the note's had, such as a newer backup, did not lose what that one wrote off up to then.
	if len(n.Tips) > 0 && l.ownBatches(n.Tips[0]) > 0 {
		from = l.lastPlaced().unix
	}
	unlisted := map[string]hindsight{}
	for producer, r := range n.Flaws.Unlisted {
		if reach := l.reachOf(producer, r, l.Seq); reach != 0 {
			from = min(from, reach)
		}
		if known := l.Unlisted[producer]; known.join(r) != known {
			unlisted[producer] = r
		}
	}
	news := Flaws{Lines: beyond(n.Flaws.Lines, own.Lines, 0), Losses: beyond(n.Flaws.Losses, own.Losses, from), Unlisted: unlisted}
	for i, m := range n.Flaws.Misplaced {
		goesOn := i < n.Flaws.Own && l.leadsThrough(lineage.Tip{Point: n.Flaws.Of})
		// Another record of the same time is not enough, since it spoils no window that has its batches.
		joined := func(has misplaced) bool { return goesOn && has.join(m) == has }
		if !slices.Contains(own.Misplaced, m) && !slices.ContainsFunc(l.Misplaced, joined) && len(beyond([]window.Period{m.Ended}, own.Lines, 0)) > 0 {
			news.Misplaced = append(news.Misplaced, m)
		}
	}
	if len(news.Lines)+len(news.Misplaced)+len(news.Losses)+len(unlisted) > 0 {
		g.addEvent(event{Flaws: &news})
	}
}

// hidesFlaws reports whether a tip is from a note that does not list them.
func (g *group) hidesFlaws(t lineage.Tip) bool {
	return slices.ContainsFunc(g.committer.found, func(n Displaced) bool { return n.Flaws == nil && n.hasRun(t.Run) })
}

// listsFlaws reports whether a note that is being heeded has those of a tip.
func (g *group) listsFlaws(t lineage.Tip) bool {
	return slices.ContainsFunc(g.committer.found, func(n Displaced) bool { return n.Flaws != nil && n.Flaws.Of == t.Point })
}

func (l *manifest) addFlaws(f *Flaws) {
	add := func(p window.Period, late item.Span) {
		// A question without a window has the loss itself to warn it.
		l.LogGaps = addRecord(l.LogGaps, logGap{Since: p[0], Until: moment{unix: p[1]}, Reason: inheritedGap, Seq: l.Seq, Accepted: true, Late: late})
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
	l.EarlierLosses = unite(slices.Concat(l.EarlierLosses, f.Losses))
}

// A hindsight says that a producer's batches up to Batch have told of times up to Back seconds before the last batch that had been placed.
type hindsight struct {
	Batch uint64 `json:"batch"`
	Back  int64  `json:"back"`
}

// hindsightAfter returns the producer's hindsight after a batch that has yet to be placed.
func (l *manifest) hindsightAfter(h batchHeader) hindsight {
	last, placed := l.Producers[h.producer].Hindsight, l.lastPlaced().unix
	if h.placement == nil {
		return last
	}
	earliest := placed
	for _, gap := range h.placement.Gaps {
		earliest = min(earliest, gap.Since)
	}
	for _, ended := range h.placement.Misplaced {
		earliest = min(earliest, ended[0])
	}
	if earliest == placed {
		return last
	}
	return hindsight{h.number, max(last.Back, placed-earliest)}
}

// assumeHindsight is for a manifest that has just been read. A producer that has sent nothing since format 8 may have told of any of its flaws.
func (l *manifest) assumeHindsight() {
	placed := l.lastPlaced().unix
	earliest := placed
	for _, gap := range l.LogGaps {
		earliest = min(earliest, gap.Since)
	}
	for _, m := range l.Misplaced {
		earliest = min(earliest, m.Ended[0])
	}
	for producer, p := range l.Producers {
		if earliest < placed && p.LastLine == 0 && !p.Plain && p.Hindsight.Batch == 0 && repair.Replayable(producer) {
			p.Hindsight = hindsight{p.Batch, placed - earliest}
			l.Producers[producer] = p
		}
	}
}

// loseHindsight has the ongoing loss cover the times that the batches which the store lacks of a claim may have told of.
// A log's claim with no extras is of an earlier release, and sets no limit.
func (l *manifest) loseHindsight(producer string, c lineage.Claim) {
	_, r, found := extrasOf(c)
	if !found {
		r = hindsight{c.Batch, noLimit}
	}
	if reach := l.reachOf(producer, r, l.lastLoss().FromSeq); reach != 0 || c.Later == lineage.LaterDropped {
		l.loseLines(producer, max(reach, 1))
		l.addUnlisted(producer, r)
	}
}

// noLimit is the Back of a claim with no extras. It means nothing for a producer that is known to have no log.
const noLimit = 1 << 40

// reachOf returns the earliest second that a producer's lost batches, which came after a seq, may have told of, or 0.
func (l *manifest) reachOf(producer string, r hindsight, after uint64) int64 {
	if r.Batch <= l.Producers[producer].Batch || r.Back == noLimit && l.lineReached(producer) == 0 {
		return 0
	}
	return max(l.earliestArrival(after, l.Timeline.Known)-r.Back, 1)
}

func (r hindsight) join(other hindsight) hindsight {
	return hindsight{max(r.Batch, other.Batch), max(r.Back, other.Back)}
}

func (l *manifest) addUnlisted(producer string, r hindsight) {
	l.Unlisted = cloneMap(l.Unlisted)
	l.Unlisted[producer] = l.Unlisted[producer].join(r)
}

// passOnWriteOff has the tip say how far back the loss that is being accepted reaches, with the flaws that a note told of.
// No claim of this lineage will, since it never had those batches.
func (l *manifest) passOnWriteOff() {
	lost := l.lastLoss()
	from := lost.LinesFrom
	for _, gap := range l.LogGaps {
		if gap.Reason == inheritedGap && gap.Seq >= lost.FromSeq {
			from = earlierOf(from, max(gap.Since, 1))
		}
	}
	if seq := l.lastBefore(from, l.Timeline.Known); from != 0 && seq < lost.FromSeq {
		l.tellOfLoss(seq)
	}
}

// began returns a second before which none of the store's batches was first placed on any disk, or 0.
func (l *manifest) began() int64 {
	first, found := l.baselineAt(0)
	replayed := slices.ContainsFunc(l.Losses, func(lost loss) bool { return lost.Moved != item.Span{} })
	if !found || replayed || first.Through.provisional && !l.Timeline.Known {
		return 0
	}
	return first.through().unix
}

// precedes returns how many of the store's batches came before all that it lacks of a lineage, if a note has its tip.
func (g *group) precedes(t lineage.Tip, shared uint64) (seq uint64) {
	l := g.manifest
	for _, n := range g.committer.found {
		// The first tip is of the note's own folder. That passes on the others until its repair is over.
		place := slices.IndexFunc(n.Tips, func(noted lineage.Tip) bool { return noted.Point == t.Point })
		if place < 0 {
			continue
		}
		// The note was beside this folder first. So each lost batch came after its producer's last one here, even if it was a replay there.
		listsAll := n.Original && l.hasAnyRun(n.Followed) && l.Noted != nil && slices.Contains(l.Noted.Runs, t.Run)
		// A folder that has given up a producer's old batches places its next lines at any time.
		gaveUp := n.Flaws == nil || slices.Contains(n.Unheard, repair.Reused) || len(beyond(n.Flaws.Losses, nil, l.lastPlaced().unix)) > 0
		if shared == 0 && listsAll && !gaveUp && g.committer.foundLate < l.Seq {
			seq = l.Seq
			for producer := range t.Claims {
				if has := l.Producers[producer]; t.Claims[producer].Batch > has.Batch {
					seq = min(seq, has.Seq)
				}
			}
		}
		if place == 0 && n.Began > 0 {
			seq = max(seq, l.lastBefore(n.Began, l.Timeline.Known))
		}
	}
	if seq <= l.Horizon {
		return 0
	}
	return seq
}
