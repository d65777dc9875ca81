package store

// Losses. Package repair decides whether the store lacks acknowledged batches. This file gives it
// the evidence, logs its changes, and works out which windows each loss spoils.

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// Coordinators remember item.MaxProducersBytes of a branch's producers. New ones may take half of
// that. Most of the rest is for those that a coordinator says the store once had.
const (
	newProducersBytes  = item.MaxProducersBytes / 2
	owedProducersBytes = item.MaxProducersBytes - item.MaxProducersBytes/16
)

// Numbered passes on what the producer says of the batch's number, and whether it calls it new.
func (b *Batch) Numbered(how repair.Numbering, isNew bool) { b.numbering, b.isNew = how, isNew }

// Owe tells the store of progress that it once had, and of the tips of those lineages.
// If it has less now, it is behind, also after a restart, until its producers have made that up.
func (s *Store) Owe(progress map[string]uint64, tips ...lineage.Tip) error {
	return s.alone(func(g *group) {
		g.recallNotes(tips)
		g.owe(progress, tips, 0)
	})
}

// OweAfterAcceptance is Owe for a mark that knows of a loss which was accepted on another disk.
// No tip claims the batches that were written off, so they may be from any time until now.
func (s *Store) OweAfterAcceptance(progress map[string]uint64, tips ...lineage.Tip) error {
	return s.alone(func(g *group) {
		g.afterAcceptance = true
		g.recallNotes(tips)
		g.owe(progress, tips, 0)
	})
}

// Vouch is Owe for all that the store lacks of a mark from before its restore.
// It then waits for no other mark.
func (s *Store) Vouch(progress map[string]uint64, tips ...lineage.Tip) error {
	return s.alone(func(g *group) {
		g.recallNotes(tips)
		g.owe(progress, tips, 0)
		if g.manifest.Unheard[repair.Unvouched] {
			g.change(repair.Change{Heard: repair.Unvouched}, 0)
		}
	})
}

// AcceptLoss gives up on all that is owed. Windows that overlap the loss then have what is left, and say so.
// The names are those of the logs that may not have ended.
func (s *Store) AcceptLoss(logs ...string) error {
	return s.alone(func(g *group) {
		if l := g.manifest; l.behind() {
			g.accepted = cloneMap(l.Owed)
			// The new run keeps a copy of the disk from before now from passing for this one.
			g.addEvent(event{Change: repair.Change{Accept: true}, LinesFrom: l.unheardLines(logs), Run: g.newRun()})
		}
	})
}

// Debts returns what the store knows to have been acknowledged, and lacks.
// Whichever disk the branch has next, it must have that too.
func (s *Store) Debts() map[string]uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	debts := cloneMap(s.manifest.Owed)
	for producer, batch := range s.unlogged {
		debts[producer] = max(debts[producer], batch)
	}
	// Another disk would find each of the other doubts for itself.
	if s.manifest.Unheard[repair.Forgetful] {
		debts[repair.Forgetful] = 1
	}
	return debts
}

// LostBatches returns the last batch of each producer that is owed or written off.
func (p *Snapshot) LostBatches() map[string]uint64 {
	lost := cloneMap(p.manifest.Owed)
	raise(lost, p.manifest.WrittenOff)
	return lost
}

// beginEpoch starts an epoch and a run. Open calls it. So does the committer if it finds that the
// process was reverted with its memory, since seqs are then given out again.
func (s *Store) beginEpoch() {
	s.committer.runs = append(s.committer.runs, randomID())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.epoch != 0 {
		s.opts.Logger.Warn("this process has lost batches that it acknowledged itself, as when a machine is reverted with its memory")
	}
	s.epoch = randomID()
}

func (g *group) newRun() uint64 {
	g.committer.runs = append(g.committer.runs, randomID())
	return g.committer.runs[len(g.committer.runs)-1]
}

// enterRun logs the process's run, unless the lineage ends in it already.
func (g *group) enterRun() {
	if run := g.committer.runs[len(g.committer.runs)-1]; g.manifest.Runs.last() != run {
		g.addEvent(event{Run: run})
	}
}

// change logs a change of the repair. The batches that it owes are known to have come after a seq.
func (g *group) change(c repair.Change, after uint64) {
	if !c.Empty() {
		g.addEvent(event{Change: c, OweAfter: after})
	}
}

// owe logs what the store lacks of a mark or a note. Batches that no tip claims came after a seq.
func (g *group) owe(progress map[string]uint64, tips []lineage.Tip, after uint64) {
	l := g.manifest
	for _, t := range tips {
		if !l.knows(t) && !g.adoptWithin(t) {
			g.adopt(t, progress)
		}
	}
	g.change(g.committer.process.Learn(&l.State, l, repair.Evidence{Batches: progress}), after)
}

// offer describes a numbered batch to package repair.
func (l *manifest) offer(b *Batch) repair.Offer {
	last := l.Producers[b.producer]
	return repair.Offer{
		Producer: b.producer, Number: b.number, Numbering: b.numbering, New: b.isNew,
		Empty: b.digests == digests{}, Match: last.match(b.number, b.digests),
		NoRoom: last.Batch == 0 && !l.hasRoomFor(b.producer),
	}
}

// checkNumber decides a numbered batch. It is the next unless it is a duplicate or is refused.
func (g *group) checkNumber(o repair.Offer) (Receipt, error) {
	l := g.manifest
	last, owed := l.Producers[o.Producer], l.Owed[o.Producer]
	verdict, change := g.committer.process.Judge(&l.State, l, o)
	e := event{Change: change, OweAfter: l.Seq}
	switch verdict {
	case repair.Reverted:
		g.beginEpoch()
		e.OweAfter, e.Run = 0, g.newRun()
	case repair.Lost:
		// A coordinator that sees the new run will have any other disk told of the loss.
		e.OweAfter, e.Run = 0, g.newRun()
	case repair.KnownSkip:
		unmarked := len(l.Due[o.Producer]) == 0 || len(g.committer.lostTips) > 0
		if owed > 0 && unmarked && !slices.Contains(g.committer.runs, l.Runs.last()) {
			e.Run = g.newRun() // a debt that no mark has a tip of needs one for the same reason
		}
	case repair.Early:
		g.excuseSkip(o)
	case repair.Differs:
		// The producer used the number for this disk's batch first, so the lost one came after that.
		e.LostAfter = new(uint64)
		if o.Number == last.Batch {
			*e.LostAfter = last.Seq
		}
	}
	if !change.Empty() || e.Run != 0 {
		g.addEvent(e)
	}
	switch verdict {
	case repair.Next:
		if o.NoRoom {
			return Receipt{}, fmt.Errorf("%w: it knows %d producers, and can remember no more: reuse their names", ErrFull, len(l.Producers))
		}
		return Receipt{}, nil
	case repair.Duplicate:
		return Receipt{Epoch: g.epoch, Seq: l.Seq, Duplicate: true}, nil
	case repair.Differs:
		return Receipt{Epoch: g.epoch}, &TakenError{Last: last.Batch, Owed: owed}
	case repair.NotNew:
		return Receipt{Epoch: g.epoch}, &TakenError{Last: last.Batch, Owed: owed, Lost: true}
	}
	return Receipt{Epoch: g.epoch}, &SkipError{Expected: last.Batch + 1, TooOld: verdict == repair.TooOld}
}

// noteReplay spoils the window of a batch that may be the replay of one whose loss was accepted.
func (g *group) noteReplay(o repair.Offer) {
	switch {
	case o.Number > g.manifest.WrittenOff[o.Producer] || o.Producer == "":
	case o.New:
		g.change(repair.Change{Renumbered: o.Producer}, 0)
	case !o.Empty:
		g.addEvent(event{Replay: true})
	}
}

// hasRoomFor reports whether the store may take a producer that it has no batch of.
func (l *manifest) hasRoomFor(producer string) bool {
	applied := item.ProducersBytes(l.Producers)
	if l.Owed[producer] > 0 {
		return applied <= owedProducersBytes
	}
	onlyOwed := maps.Clone(l.Owed)
	maps.DeleteFunc(onlyOwed, func(name string, _ uint64) bool { return l.Producers[name].Batch > 0 })
	return applied+item.ProducersBytes(onlyOwed) <= newProducersBytes
}

func (l *manifest) behind() bool { return l.State.Behind() }

// addRepair makes an event's part in a repair take effect, and spoils the windows that it puts in doubt.
func (l *manifest) addRepair(e *event) {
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
	if lost := l.lastLoss(); lost.Ongoing {
		lost.Moved, lost.LinesFrom = lost.Moved.Join(e.Moved), earlierOf(lost.LinesFrom, e.LinesFrom)
		lost.Replayed = lost.Replayed && !e.Accept && len(e.WrittenOff) == 0
		lost.Late = lost.Late && lost.Replayed && !e.Restored && (e.Adopt != nil || !e.ShowsLoss())
		if e.Accept {
			l.passOnWriteOff()
		}
	}
	l.Apply(l, e.Change)
	if ongoing := l.lastLoss().Ongoing; l.behind() && !ongoing {
		l.findLoss(l.Seq)
	} else if !l.behind() && ongoing && e.Whole {
		l.dropBareLoss()
	}
}

// Batches implements repair.Disk.
func (l *manifest) Batches() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for producer, last := range l.Producers {
			if !yield(producer, last.Batch) {
				return
			}
		}
	}
}

// Last implements repair.Disk.
func (l *manifest) Last(producer string) (number, seq uint64) {
	last := l.Producers[producer]
	return last.Batch, last.Seq
}

// Applied implements repair.Disk.
func (l *manifest) Applied() uint64 { return l.Seq }
