package manifest

// Which windows a loss spoils. A loss covers every time that its batches could have spoken of: from the last
// surviving batch that was placed, or from the last surviving line of a log that lost batches, to the end of its repair.

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

const MaxLosses = 64

// A loss spans the times at which lost batches may first have arrived, and the
// times at which they were replayed.
type loss struct {
	// It began after batch FromSeq arrived.
	FromSeq uint64 `json:"from_seq"`
	// To is the latest that it can have ended, unless it is Ongoing.
	To      Moment `json:"to"`
	Ongoing bool   `json:"ongoing,omitempty"`
	// Late means that only late tips have made it Ongoing. To is then that of the loss before it,
	// and stands unless something else turns out to be missing (latetips.go).
	Late bool `json:"late,omitempty"`
	// Replayed means that it was not written off, so only a replay can have ended it.
	Replayed bool `json:"replayed,omitempty"`
	// Mendable means that it includes no loss that was written off, here or on another disk. Formats before 11 never say so.
	Mendable bool `json:"mendable,omitempty"`
	// LinesFrom is the earliest second that a lost line or gap of a log can be from, or 0 if no log lost a batch.
	LinesFrom int64 `json:"lines_from,omitempty"`
	// LinesOf says, while it is Ongoing, which debt LinesFrom is for. What no replay can undo is under "". Copy it before a change.
	LinesOf map[string]int64 `json:"lines_of,omitempty"`
	// Moved spans the batches that may be replays, and count at their second arrival.
	Moved item.Span `json:"moved,omitzero"`
	// Older means that some of those may have been written off in an earlier loss.
	Older bool `json:"older,omitempty"`
}

// lose records that the batches after fromSeq may be lost. It starts a new loss, or extends the ongoing one. If
// there are too many losses, it merges the oldest two.
func (l *Manifest) lose(fromSeq uint64) {
	if n := len(l.Losses); n > 0 && l.Losses[n-1].Ongoing {
		l.Losses[n-1].FromSeq, l.Losses[n-1].Late = min(l.Losses[n-1].FromSeq, fromSeq), false
		return
	}
	last, had := *l.LastLoss(), len(l.Losses)
	l.dropBareLoss() // the new one covers it, and may yet be written off
	mendable := len(l.Losses) == had || last.Mendable
	l.LossCount++
	if len(l.Losses) >= MaxLosses {
		l.Losses[1].FromSeq = min(l.Losses[0].FromSeq, l.Losses[1].FromSeq)
		l.Losses[1].Mendable = l.Losses[0].IsMended() && l.Losses[1].IsMended()
		l.Losses[1].Replayed = l.Losses[0].Replayed || l.Losses[1].Replayed
		l.Losses[1].LinesFrom = earlierOf(l.Losses[0].LinesFrom, l.Losses[1].LinesFrom)
		l.Losses[1].Moved = l.Losses[0].Moved.Join(l.Losses[1].Moved)
		l.Losses[1].Older = false // no loss is earlier now
		l.Losses = l.Losses[1:]
	}
	l.Losses = append(l.Losses, loss{FromSeq: fromSeq, Ongoing: true, Replayed: true, Mendable: mendable})
}

// settle ends the ongoing loss once nothing is missing.
func (l *Manifest) settle(at int64) {
	if n := len(l.Losses); n > 0 && l.Losses[n-1].Ongoing && !l.Behind() {
		l.Losses[n-1].Ongoing, l.Losses[n-1].LinesOf = false, nil
		if l.Losses[n-1].Replayed { // the lines are back, with their records
			l.Losses[n-1].LinesFrom = 0
		}
		l.endLoss(at)
	}
}

// LastLoss returns the newest loss of an unpublished manifest. If there is none, changes to the result have no effect.
func (l *Manifest) LastLoss() *loss {
	if len(l.Losses) == 0 {
		return new(loss)
	}
	return &l.Losses[len(l.Losses)-1]
}

// dropBareLoss forgets the newest loss if it began after the last batch, and nothing of it was written off.
func (l *Manifest) dropBareLoss() {
	if last := l.LastLoss(); last.Replayed && last.FromSeq == l.Seq {
		l.Losses = l.Losses[:len(l.Losses)-1]
	}
}

// loseLines has the ongoing loss cover the lines and gaps from a second on, until a debt is paid.
// It changes LinesOf in place, so the caller must have made that its own.
func (l *Manifest) loseLines(debt string, from int64) {
	lost := l.LastLoss()
	if !lost.Ongoing || from == 0 {
		return
	}
	if _, has := lost.LinesOf[""]; !has {
		lost.LinesOf = CloneMap(lost.LinesOf)
		lost.LinesOf[""] = lost.LinesFrom
	}
	lost.LinesOf[debt], lost.LinesFrom = earlierOf(lost.LinesOf[debt], from), earlierOf(lost.LinesFrom, from)
}

// regainLines undoes loseLines once a producer has replayed all that it owed, so that another's write-off does not reach back for it.
func (l *Manifest) regainLines(producer string) {
	lost := l.LastLoss()
	if lost.LinesOf[producer] == 0 || l.Owed[producer] > 0 || l.Unheard[repair.Reused] || l.Unheard[repair.Forgetful] {
		return
	}
	lost.LinesOf, lost.LinesFrom = maps.Clone(lost.LinesOf), 0
	delete(lost.LinesOf, producer)
	for _, from := range lost.LinesOf {
		lost.LinesFrom = earlierOf(lost.LinesFrom, from)
	}
}

// lineReached returns a second that a producer's log had reached, or 0 if it is known to have none.
// One of which the store has no counts, or none since format 8, may have shipped a log of any age.
func (l *Manifest) lineReached(producer string) int64 {
	if last := l.Producers[producer]; last.LastLine > 0 || last.Plain || !repair.Replayable(producer) {
		return last.LastLine
	}
	if i := slices.IndexFunc(l.Sources, func(s Source) bool { return sendsLog(producer, s.Name) }); i >= 0 && !l.hasLaterOutbox(l.Sources[i].Name) {
		return max(l.Sources[i].LastLine, 1)
	}
	return 1
}

// hasLaterOutbox reports whether a log's last line may be from after format 8, and so from after what an older producer lost.
func (l *Manifest) hasLaterOutbox(log string) bool {
	for producer, last := range l.Producers {
		if last.LastLine > 1 && sendsLog(producer, log) {
			return true
		}
	}
	return false
}

// sendsLog reports whether a producer has a log's name, or that and a suffix.
func sendsLog(producer, log string) bool {
	return producer == log || producer == log+path.Ext(producer)
}

// UnheardLines returns the earliest last line of those of some logs whose producers may have lost batches
// that nothing lists, or 0. Each of a log's producers goes on where the last ended.
func (l *Manifest) UnheardLines(logs []string) (from int64) {
	reached := map[string]int64{}
	for producer := range l.Unheard {
		line, last := l.lineReached(producer), l.Producers[producer]
		// A shipper only announces itself under its bare name.
		if announces := last.Batch == 1 && last.LastLine == 1; !announces {
			reached[producer] = max(reached[producer], line)
		}
		if log := strings.TrimSuffix(producer, path.Ext(producer)); log != producer {
			reached[log] = max(reached[log], line)
		}
	}
	for _, log := range logs {
		from = earlierOf(from, reached[log])
	}
	return from
}

// earlierOf returns the earlier of two times, of which 0 means none.
func earlierOf(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// lastLineAfter returns the producer's LastLine once it has applied a batch.
func (p Progress) lastLineAfter(h BatchHeader) int64 {
	placed := h.Placement
	switch {
	case placed == nil:
		return 0
	case placed.Blank && p.LastLine <= 1 && placed.Source != nil:
		return max(placed.Source.LastLine, 1)
	case placed.Blank:
		return max(p.LastLine, 1)
	}
	last := h.At - placed.Late
	for _, ended := range placed.Misplaced {
		last = min(last, ended[1])
	}
	return max(last, 1)
}

// isReplay reports whether a batch that has yet to apply has the number of a lost one.
func (l *Manifest) isReplay(h BatchHeader) bool {
	return h.Number <= max(l.Owed[h.Producer], l.WrittenOff[h.Producer]) && repair.Replayable(h.Producer)
}

// noteMoved records a batch that is being applied, if it may be a replay that counts at another time than its own.
func (l *Manifest) noteMoved(h BatchHeader) {
	// A log's batch that is not placed at its arrival has its own time, or is recorded as misplaced.
	timed := h.Placement != nil && h.Placement.StartLate > 0
	if l.isReplay(h) && !timed && h.Digests != (Digests{}) {
		lost := l.LastLoss()
		lost.Moved = lost.Moved.Join(item.Span{h.Seq, h.Seq})
		lost.Older = lost.Older || h.Number <= l.WrittenOff[h.Producer] && len(l.Losses) > 1
	}
}

// MovedFrom returns the batches after a seq that may be replays of another lineage's, and give no times.
func (l *Manifest) MovedFrom(t lineage.Tip, shared uint64) (moved item.Span) {
	for producer := range t.Claims {
		if has := l.Producers[producer]; has.Seq > shared && has.LastLine == 0 && repair.Replayable(producer) {
			moved = moved.Join(item.Span{shared + 1, has.Seq})
		}
	}
	return moved
}

// PlacedAfter reports whether a batch after an edge of a window, and up to seq, has been placed. Only then is all
// that came after seq known to be later than the edge: a blank batch shows nothing.
func (l *Manifest) PlacedAfter(edge, seq uint64) bool {
	b, _ := l.BaselineAt(edge)
	return edge+uint64(b.Blank) < min(seq, l.Seq-l.Blank)
}

// IsReplayed reports whether a loss has not been written off.
func (l *Manifest) IsReplayed(lost loss) bool {
	return lost.Ongoing || lost.Replayed || !l.hasWrittenOff()
}

// IsMended reports whether every batch of a loss has surely been replayed.
func (lost loss) IsMended() bool { return lost.Replayed && lost.Mendable && !lost.Ongoing }

// doubtReplays records that another disk has written off batches, which any loss so far may include.
func (l *Manifest) doubtReplays() {
	for i := range l.Losses {
		l.Losses[i].Mendable = false
	}
}

// PeriodOf returns the seconds that the batches of a loss which has ended can be from.
func (l *Manifest) PeriodOf(lost loss, trustProvisional bool) window.Period {
	from := l.earliestArrival(lost.FromSeq, trustProvisional)
	if lost.LinesFrom != 0 {
		from = min(from, lost.LinesFrom-1)
	}
	return window.Period{from, max(1, from, lost.To.Unix)}
}

// hasWrittenOff reports whether any loss was ever accepted. That is all that tells of the losses of earlier releases, which lack Replayed.
func (l *Manifest) hasWrittenOff() bool {
	return l.ForgivenRuns > 0 || len(l.WrittenOff) > 0 || slices.ContainsFunc(l.Adopted, func(a Adopted) bool { return a.Forgiven })
}

// earliestArrival returns a time before which batch seq cannot have come, or 0.
func (l *Manifest) earliestArrival(seq uint64, trustProvisional bool) int64 {
	for _, b := range slices.Backward(l.Baselines) {
		if l.PlacedAfter(b.Seq, seq) && (trustProvisional || !b.Through.Provisional) {
			return max(0, b.StandsThrough().Unix)
		}
	}
	return 0
}

// A repaired is what the store had when its last loss ended.
type repaired struct {
	// Batches has each producer's last batch. It is replaced and never changed.
	Batches map[string]uint64 `json:"batches,omitempty"`
	// MayRepeat means that a later batch did not say that it was new, or its producer's newest.
	MayRepeat bool `json:"may_repeat,omitempty"`
}

// LastLossCovers reports whether the last loss was replayed, and began no later than a seq.
func (l *Manifest) LastLossCovers(fromSeq uint64) bool {
	lost := l.LastLoss()
	return lost.FromSeq <= fromSeq && l.IsReplayed(*lost)
}

// noteRepeat records a batch that is being applied, if it may be a replay.
func (l *Manifest) noteRepeat(h BatchHeader) {
	hasCounts := h.Digests != Digests{} || !h.Digested
	if h.Origin == 0 && hasCounts && repair.Replayable(h.Producer) {
		l.Repaired.MayRepeat, l.LastLoss().Late = len(l.Repaired.Batches) > 0, false
	}
}

// endLoss gives the last loss its end, now that nothing is missing.
func (l *Manifest) endLoss(at int64) {
	n, lost := len(l.Losses), l.LastLoss()
	if !lost.Late {
		lost.To, l.Repaired = l.Stamp(at), repaired{}
		if len(l.Producers) > 0 {
			l.Repaired.Batches = maps.Collect(l.Batches())
		}
		return
	}
	lost.Late = false
	if n > 1 && l.Losses[n-2].To == lost.To && l.IsReplayed(l.Losses[n-2]) { // they are one loss
		same := &l.Losses[n-2]
		same.FromSeq, same.Moved = min(same.FromSeq, lost.FromSeq), same.Moved.Join(lost.Moved)
		same.Mendable = same.Mendable && lost.IsMended()
		l.Losses = l.Losses[:n-1]
	}
}
