package store

// Losses. Package repair decides whether the store lacks acknowledged batches. This file gives it
// the evidence, logs its changes, and works out which windows each loss spoils.

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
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
		g.addEvent(manifest.Event{AcceptedElsewhere: true})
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
		if l := g.manifest; l.Behind() {
			g.accepted = manifest.CloneMap(l.Owed)
			// The new run keeps a copy of the disk from before now from passing for this one.
			g.addEvent(manifest.Event{Change: repair.Change{Accept: true}, LinesFrom: l.UnheardLines(logs), Run: g.newRun()})
		}
	})
}

// Debts returns what the store knows to have been acknowledged, and lacks.
// Whichever disk the branch has next, it must have that too.
func (s *Store) Debts() map[string]uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	debts := manifest.CloneMap(s.manifest.Owed)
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
	lost := manifest.CloneMap(p.manifest.Owed)
	manifest.Raise(lost, p.manifest.WrittenOff)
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
	if run := g.committer.runs[len(g.committer.runs)-1]; g.manifest.Runs.Last() != run {
		g.addEvent(manifest.Event{Run: run})
	}
}

// change logs a change of the repair. The batches that it owes are known to have come after a seq.
func (g *group) change(c repair.Change, after uint64) {
	if !c.Empty() {
		g.addEvent(manifest.Event{Change: c, OweAfter: after})
	}
}

// owe logs what the store lacks of a mark or a note. Batches that no tip claims came after a seq.
func (g *group) owe(progress map[string]uint64, tips []lineage.Tip, after uint64) {
	l := g.manifest
	for _, t := range tips {
		if !l.Knows(t) && !g.adoptWithin(t) {
			g.adopt(t, progress)
		}
	}
	g.change(g.committer.process.Learn(&l.State, l, repair.Evidence{Batches: progress}), after)
}

// offerOf describes a numbered batch to package repair.
func offerOf(l *manifest.Manifest, b *Batch) repair.Offer {
	last := l.Producers[b.producer]
	return repair.Offer{
		Producer: b.producer, Number: b.number, Numbering: b.numbering, New: b.isNew,
		Empty: b.digests == manifest.Digests{}, Match: last.Match(b.number, b.digests, b.spacesDigest),
		NoRoom: last.Batch == 0 && !l.HasRoomFor(b.producer),
	}
}

// checkNumber decides a numbered batch. It is the next unless it is a duplicate or is refused.
func (g *group) checkNumber(o repair.Offer) (Receipt, error) {
	l := g.manifest
	last, owed := l.Producers[o.Producer], l.Owed[o.Producer]
	verdict, change := g.committer.process.Judge(&l.State, l, o)
	e := manifest.Event{Change: change, OweAfter: l.Seq}
	switch verdict {
	case repair.Reverted:
		g.beginEpoch()
		e.OweAfter, e.Run = 0, g.newRun()
	case repair.Lost:
		// A coordinator that sees the new run will have any other disk told of the loss.
		e.OweAfter, e.Run = 0, g.newRun()
	case repair.KnownSkip:
		unmarked := len(l.Due[o.Producer]) == 0 || len(g.committer.lostTips) > 0
		if owed > 0 && unmarked && !slices.Contains(g.committer.runs, l.Runs.Last()) {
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
		g.addEvent(manifest.Event{Replay: true})
	}
}
