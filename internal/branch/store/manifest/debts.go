package manifest

// The manifest's part of ../debts.go.

import (
	"iter"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
)

// Coordinators remember item.MaxProducersBytes of a branch's producers. New ones may take half of
// that. Most of the rest is for those that a coordinator says the store once had.
const (
	newProducersBytes  = item.MaxProducersBytes / 2
	owedProducersBytes = item.MaxProducersBytes - item.MaxProducersBytes/16
)

// HasRoomFor reports whether the store may take a producer that it has no batch of.
func (l *Manifest) HasRoomFor(producer string) bool {
	applied := item.ProducersBytes(l.Producers)
	if l.Owed[producer] > 0 {
		return applied <= owedProducersBytes
	}
	onlyOwed := maps.Clone(l.Owed)
	maps.DeleteFunc(onlyOwed, func(name string, _ uint64) bool { return l.Producers[name].Batch > 0 })
	return applied+item.ProducersBytes(onlyOwed) <= newProducersBytes
}

// addRepair makes an event's part in a repair take effect, and spoils the windows that it puts in doubt.
func (l *Manifest) addRepair(e *Event) {
	lacking := slices.Collect(maps.Keys(l.Lacks(l, e.Owe)))
	for _, producer := range lacking {
		// What is lost came after the producer's last batch that is not.
		if reporter, ok := repair.Reporter(producer); ok && l.Owed[reporter] > 0 {
			producer = reporter
		}
		l.findLoss(max(l.Producers[producer].Seq, e.OweAfter))
	}
	for producer := range e.WrittenOff {
		l.findLoss(max(l.Producers[producer].Seq, e.OweAfter))
	}
	switch {
	case e.Adopt != nil:
		l.addAdoption(e.Adopt)
	case e.LostAfter != nil:
		l.findLoss(*e.LostAfter)
	case e.Accept:
		l.forgive()
	}
	// Published manifests share this map. One copy serves for all of the event's producers, who may be thousands.
	l.LastLoss().LinesOf = maps.Clone(l.LastLoss().LinesOf)
	for _, debt := range slices.AppendSeq(lacking, maps.Keys(e.Due)) {
		producer := debt
		if reporter, ok := repair.Reporter(debt); ok {
			producer = reporter
		}
		l.loseLines(debt, l.lineReached(producer))
	}
	for producer := range e.WrittenOff {
		l.loseLines("", l.lineReached(producer))
	}
	for producer, claim := range e.Due {
		if e.Adopt != nil && e.Adopt.Unlisted && claim.Batch > l.Producers[producer].Batch {
			l.loseLines(producer, 1)
		}
		if e.Adopt != nil && !e.Adopt.Listed && !e.Adopt.Within {
			l.loseHindsight(producer, claim)
		}
	}
	if lost := l.LastLoss(); lost.Ongoing {
		lost.Moved, lost.LinesFrom = lost.Moved.Join(e.Moved), earlierOf(lost.LinesFrom, e.LinesFrom)
		lost.Replayed = lost.Replayed && !e.Accept && len(e.WrittenOff) == 0
		lost.Late = lost.Late && lost.Replayed && !e.Restored && (e.Adopt != nil || !e.ShowsLoss())
		if e.Accept {
			l.passOnWriteOff()
		}
	}
	l.Apply(l, e.Change)
	if ongoing := l.LastLoss().Ongoing; l.Behind() && !ongoing {
		l.findLoss(l.Seq)
	} else if !l.Behind() && ongoing && e.Whole {
		l.dropBareLoss()
	}
}

// Batches implements repair.Disk.
func (l *Manifest) Batches() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for producer, last := range l.Producers {
			if !yield(producer, last.Batch) {
				return
			}
		}
	}
}

// Last implements repair.Disk.
func (l *Manifest) Last(producer string) (number, seq uint64) {
	last := l.Producers[producer]
	return last.Batch, last.Seq
}

// Applied implements repair.Disk.
func (l *Manifest) Applied() uint64 { return l.Seq }

// Shortfall says what a backup with this manifest lacks, or returns "".
func (l *Manifest) Shortfall() string {
	switch {
	case l.Behind():
		return "the branch is behind, so it may lack batches that it has acknowledged"
	case len(l.LostEdges()) > 0:
		return "the branch has lost the edges of some windows to damage"
	}
	return ""
}

// An ExcusedSkip is a request for a batch of some number, at some uptime, that was taken for its producer's mistake.
type ExcusedSkip struct {
	Producer     string `json:"producer"`
	Number       uint64 `json:"batch"`
	UptimeMicros int64  `json:"uptime_micros"`
	// Repeat means that the batch itself may have been acknowledged before.
	Repeat bool `json:"repeat,omitempty"`
}
