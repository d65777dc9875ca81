package store

// Losses: how the store learns that it lacks acknowledged batches, and what it then waits for.
//
// The evidence is a producer's gap, a restore, a copied folder, or a coordinator's mark. Any of them shows that the
// disk is or may be old, so every other producer may have lost batches too. The store waits for each to call.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
)

// No producer has these names, so in Unheard or Owed only accepting the loss clears them, unless it says otherwise.
const (
	// anyProducer stands for producers whose names the store does not have.
	anyProducer = anonymous.Prefix + "anonymous"
	// anyMark stands for the producers that began after a backup was made, and that a coordinator has seen. Vouch clears it.
	anyMark = anonymous.Prefix + "coordinator"
	// anyLater stands for those that no coordinator has seen.
	anyLater = anonymous.Prefix + "administrator"
	// anyReused stands for lost batches whose numbers other batches have taken.
	anyReused = anonymous.Prefix + "reused"
	// anyForgetful stands for a producer that was waited for, and did not know how far it had got.
	anyForgetful = anonymous.Prefix + "forgetful"
)

// lostSuffix is in the name under which a producer reports batches that it cannot replay. See client.Deliver.
const lostSuffix = ".lost-"

// Coordinators remember item.MaxProducersBytes of a branch's producers. New ones may take half of that. Most
// of the rest is for those that a coordinator says the store once had.
const (
	newProducersBytes  = item.MaxProducersBytes / 2
	owedProducersBytes = item.MaxProducersBytes - item.MaxProducersBytes/16
)

// A Numbering says how a producer came by the number of a batch.
type Numbering int

const (
	// Unstated is taken to be the producer's own count, but one that may be mistaken.
	Unstated Numbering = iota
	// Remembered means that every earlier number has been acknowledged, so a gap is always a loss.
	Remembered
	// Asked means that the producer has it from the branch, so it says nothing of what the branch may have lost.
	Asked
)

// Numbered says how the producer came by the batch's number, and whether it has never sent a batch of that number before.
func (b *Batch) Numbered(how Numbering, isNew bool) { b.numbering, b.isNew = how, isNew }

// A refusedBatch is one that left a gap. A producer that is stuck on a loss sends the same one again.
type refusedBatch struct {
	Producer string `json:"producer"`
	Number   uint64 `json:"batch"`
	Digest   uint64 `json:"digest"`
	// Repeat means that the lost disk may have acknowledged this batch too. It is owed once those before it are back.
	Repeat bool `json:"repeat,omitempty"`
}

// An adopted is a tip of another history that the store has been told of.
type adopted struct {
	lineage.Point
	Digest uint64 `json:"digest,omitempty"`
	// Shared is how many of the store's first batches that history has too, at the least, and has found no loss among.
	Shared uint64 `json:"shared"`
}

// An adoption is what the store lacks of another history.
type adoption struct {
	adopted
	// Within means that the tip is part of one that was adopted before, and so shows no new loss.
	Within bool `json:"within,omitempty"`
	// Due has the claims that the producers have yet to reach.
	Due map[string]lineage.Claim `json:"due,omitempty"`
}

// Owe tells the store of progress that it once had, and of the tips of the histories in which it had it.
// If it has less now, it is behind, also after a restart, until its producers have made that up.
func (s *Store) Owe(progress map[string]uint64, tips ...lineage.Tip) error {
	return s.alone(func(g *group) { g.oweMark(progress, tips) })
}

// Vouch is Owe for all that the store lacks of a mark from before its restore. It then waits for no other mark.
func (s *Store) Vouch(progress map[string]uint64, tips ...lineage.Tip) error {
	return s.alone(func(g *group) {
		g.oweMark(progress, tips)
		if g.manifest.Unheard[anyMark] {
			g.addEvent(event{Heard: anyMark})
		}
	})
}

// Copied tells the store that its folder is a copy, and so may be old. It is behind until each producer that it knows has called.
// So it is after ErrDisk, and the first write that succeeds then logs that.
func (s *Store) Copied() error {
	return s.alone(func(g *group) {
		g.committer.copyDoubts = g.doubtProducers(g.manifest.Seq, nil)
		g.noteCopy()
	})
}

func (g *group) noteCopy() {
	if doubted := g.committer.copyDoubts; len(doubted) > 0 {
		g.addEvent(event{Copied: true, Doubt: doubted})
	}
}

// AcceptLoss gives up on all that is owed. Windows that overlap the loss stay lost.
func (s *Store) AcceptLoss() error {
	return s.alone(func(g *group) {
		if g.manifest.behind() {
			// With a run of its own, no copy of the disk that knows nothing of the loss can pass for this one.
			g.addEvent(event{Accept: true, Run: g.newRun()})
		}
	})
}

// Debts returns what the store knows to have been acknowledged, and lacks. Whichever disk the branch has next, it must have that too.
func (s *Store) Debts() map[string]uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	debts := cloneMap(s.manifest.Owed)
	for producer, batch := range s.unlogged {
		debts[producer] = max(debts[producer], batch)
	}
	// Another disk would find each of the other doubts for itself.
	if s.manifest.Unheard[anyForgetful] {
		debts[anyForgetful] = 1
	}
	return debts
}

// beginEpoch starts an epoch and a run, and forgets which producers have called. Open calls it, and so does the
// committer if it finds that the process was reverted with its memory, since seqs are then given out again.
func (s *Store) beginEpoch(seq uint64) {
	c := &s.committer
	// One that has asked may have done so since the revert.
	asked := cloneMap(c.heard)
	maps.DeleteFunc(asked, func(_ string, how Numbering) bool { return how != Asked })
	c.epochSeq, c.heard, c.runs = seq, asked, append(c.runs, randomID())
	c.skipped = map[string]bool{}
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

// enterRun logs the process's run, unless the history ends in it already.
func (g *group) enterRun() {
	if run := g.committer.runs[len(g.committer.runs)-1]; g.manifest.Runs.last() != run {
		g.addEvent(event{Run: run})
	}
}

func (g *group) oweMark(progress map[string]uint64, tips []lineage.Tip) {
	for _, t := range tips {
		if g.manifest.leadsThrough(t) || g.manifest.hasAdopted(t) {
			continue
		}
		if a := g.withinAdopted(t); a != nil {
			g.addEvent(event{Adopt: a})
		} else {
			g.adopt(t, g.manifest.lacks(progress))
		}
	}
	g.owe(progress)
}

// withinAdopted returns the adoption of a tip that is part of one that the store has adopted, or else nil.
// A lower seq of the same run does not show that, since a revert with memory may have come between.
func (g *group) withinAdopted(t lineage.Tip) *adoption {
	l := g.manifest
	a := &adoption{adopted: adopted{Point: t.Point, Digest: t.Digest}, Within: true, Due: map[string]lineage.Claim{}}
	if _, end, _ := l.findRun(t.Run); t.Seq > end {
		t.Digest = 0 // the store's batch of that seq is a replay, and so has another time
	}
	shared, _ := g.partedFrom(t)
	a.Shared = lostAfter(t, shared)
	if !slices.ContainsFunc(l.Adopted, func(later adopted) bool { return later.Reaches(t.Point) && later.Shared <= a.Shared }) {
		return nil
	}
	for producer, claim := range t.Claims {
		has := l.Producers[producer]
		_, kept := has.sumAt(claim.Batch)
		switch {
		case claim.Batch > max(has.Batch, l.Owed[producer]):
			return nil
		case claim.Batch > has.Batch:
			a.Due[producer] = claim
		case kept && !l.bearsOut(producer, claim):
			return nil
		}
	}
	return a
}

// lostAfter returns the seq after which windows are lost, given how many batches the store shares with a tip's history.
func lostAfter(t lineage.Tip, shared uint64) uint64 {
	after := shared
	for _, lost := range t.Losses {
		if lost.Found >= shared {
			after = min(after, lost.From)
		}
	}
	return after
}

// owe records the entries of progress that are neither applied nor owed already.
func (g *group) owe(progress map[string]uint64) { g.oweAfter(progress, 0) }

// oweAfter is owe for batches that are known to have come after a seq.
func (g *group) oweAfter(progress map[string]uint64, after uint64) {
	if lacking := g.manifest.lacks(progress); len(lacking) > 0 {
		maps.Copy(g.owed, lacking)
		shared := g.manifest.Seq
		for producer := range lacking {
			shared = min(shared, g.manifest.Producers[producer].Seq)
		}
		doubted := g.doubtProducers(g.manifest.Seq, lacking)
		g.addEvent(event{Owe: lacking, OweAfter: after, Doubt: append(doubted, g.manifest.doubtAskers(shared, lacking)...)})
	}
}

// adopt records what the store lacks of another history. Even if it lacks nothing, the batches that it
// does not share with that history may have arrived there first, so their windows are lost.
func (g *group) adopt(t lineage.Tip, lacking map[string]uint64) {
	l := g.manifest
	shared, reverted := g.partedFrom(t)
	if reverted {
		g.beginEpoch(l.Seq)
	}
	a := &adoption{adopted: adopted{t.Point, t.Digest, lostAfter(t, shared)}, Due: map[string]lineage.Claim{}}
	claimed := map[string]uint64{}
	for producer, claim := range t.Claims {
		claimed[producer] = claim.Batch
	}
	e := event{Adopt: a, Doubt: g.doubtProducers(shared, l.lacks(claimed))}
	e.Doubt = append(e.Doubt, l.doubtAskers(a.Shared, l.lacks(claimed))...)
	if g.reusedNumbersOf(t) {
		e.Doubt = append(e.Doubt, anyReused)
	}
	for producer, claim := range t.Claims {
		if has := l.Producers[producer]; has.Batch < claim.Batch {
			a.Due[producer], g.owed[producer] = claim, max(g.owed[producer], claim.Batch)
		} else if !l.bearsOut(producer, claim) && !slices.Contains(e.Doubt, anyReused) {
			e.Doubt = append(e.Doubt, anyReused)
		}
	}
	// Coordinators will drop the tip for this store's, so no copy of the disk from before now may hold that. A store
	// that only lacks batches gets a new tip with the first of them, and until then is no evidence against a better disk.
	if shared < l.Seq || len(a.Due) == 0 && len(lacking) == 0 {
		e.Run = g.newRun()
	}
	g.addEvent(e)
}

// partedFrom returns how many batches the store surely shares with another history, and whether this very process made that one.
func (g *group) partedFrom(t lineage.Tip) (shared uint64, reverted bool) {
	for _, p := range slices.Concat([]lineage.Point{t.Point}, t.Past) {
		start, end, found := g.manifest.findRun(p.Run)
		if !found {
			continue
		}
		reverted = slices.Contains(g.committer.runs, p.Run) && (p == t.Point || p.Seq > end)
		shared = min(p.Seq, end)
		// A run that was reverted and has ended since shows only by batches that the other history cannot have.
		if reverted || p == t.Point && g.manifest.contradicts(t) || g.manifest.ownBatches(t) > g.manifest.Seq-shared {
			return start, reverted
		}
		return shared, false
	}
	return 0, false
}

// doubtProducers returns what to wait for when the disk turns out to be old: each producer that has
// not shown in this epoch how far it had got. A batch after the seq shared may be the old disk's own,
// so it passes for a call only if the disk lacks nothing, and so has had its replay.
func (g *group) doubtProducers(shared uint64, lacking map[string]uint64) (doubted []string) {
	// If a known loss explains what is lacking, the disk may still be a copy from the time of that loss. So a call before this epoch is no call.
	l := g.manifest
	explained := l.explains(lacking)
	for producer, last := range l.Producers {
		switch how, heard := g.committer.heard[producer]; {
		case how == Asked:
			doubted = append(doubted, anyForgetful)
		case anonymous.Is(producer) && explained && !(l.cameWhileBehind(last.Seq) && l.cameWhileBehind(g.committer.epochSeq)):
			// Those from before the loss were doubted when it was found, or a restore has a person's word for them.
		case anonymous.Is(producer):
			doubted = append(doubted, anyProducer)
		case !heard && (last.Seq <= shared || len(lacking) > 0):
			doubted = append(doubted, producer)
		}
	}
	slices.Sort(doubted)
	return slices.Compact(doubted)
}

// doubtAskers returns what to wait for if the disk may have gone back as far as the seq shared, and
// a producer has asked for its number since, in whichever epoch. Its later batches rest on that number.
func (l *manifest) doubtAskers(shared uint64, lacking map[string]uint64) []string {
	if l.LastAsked <= shared || l.explains(lacking) && !l.cameWhileBehind(l.LastAsked) {
		return nil
	}
	return []string{anyForgetful}
}

// explains reports whether these batches may be part of a loss that is known. They are not if their
// producer has called since it was found: then this disk is a copy, from the time of that loss.
func (l *manifest) explains(lacking map[string]uint64) bool {
	for producer := range lacking {
		if l.Producers[producer].Batch > 0 && !l.Unheard[producer] && !anonymous.Is(producer) {
			return false
		}
	}
	return l.behind() && !l.OnlyCopied
}

// cameWhileBehind reports whether the batch of this seq came after the last loss was found.
func (l *manifest) cameWhileBehind(seq uint64) bool {
	return l.FirstBehind != 0 && seq >= l.FirstBehind
}

// hear notes that a producer has shown how far it had got, or that it cannot.
func (g *group) hear(b *Batch) {
	if heard := g.committer.heard; heard[b.producer] != Asked && len(heard) < 2*maxProducers {
		heard[b.producer] = b.numbering
	}
	if b.numbering == Asked && g.manifest.LastAsked <= g.manifest.Seq {
		g.addEvent(event{Asked: true})
	}
	switch {
	case !g.manifest.Unheard[b.producer]:
	case b.numbering == Asked:
		g.addEvent(event{Heard: b.producer, Doubt: []string{anyForgetful}})
	default:
		g.addEvent(event{Heard: b.producer})
	}
}

// checkNumber decides a batch that has a producer. If it returns neither a duplicate nor an error, the batch is the next.
func (g *group) checkNumber(b *Batch) (Receipt, error) {
	l := g.manifest
	last := l.Producers[b.producer]
	differs := b.number <= last.Batch && (last.differs(b.number, b.digests) || last.laterDiffers(b))
	switch owed := l.Owed[b.producer]; {
	case b.isNew && differs:
		return Receipt{}, &NotNewError{}
	case b.number <= last.Batch:
		// One that is still resending old batches has not yet shown how far it had got.
		if b.number == last.Batch && !differs {
			if l.Unheard[b.producer] && l.WrittenOff[b.producer] > 0 {
				g.addEvent(event{Repeated: b.producer})
			}
			g.hear(b)
		}
		g.noteOtherBatch(b)
		return Receipt{Epoch: g.epoch, Seq: l.Seq, Duplicate: true, Differs: differs}, nil
	case b.isNew && b.number <= owed:
		return Receipt{}, &NotNewError{Owed: owed}
	case b.number > last.Batch+1:
		g.noteGap(b)
		g.rememberGap(b)
		return Receipt{Epoch: g.epoch}, &GapError{Expected: last.Batch + 1}
	case b.condition != nil && !b.condition(l.progress):
		return Receipt{}, ErrCondition
	case last.Batch == 0 && !l.hasRoomFor(b.producer):
		return Receipt{}, fmt.Errorf("%w: it knows %d producers, and can remember no more: reuse their names", ErrFull, len(l.Producers))
	}
	g.hear(b)
	return Receipt{}, nil
}

// noteOtherBatch takes a duplicate with other contents for a loss, if the disk may be old and waits for its producer.
// A producer that states its numbering reads the receipt, and sends the batch under another number or reports it itself.
func (g *group) noteOtherBatch(b *Batch) {
	l := g.manifest
	if l.Unheard[b.producer] && !l.Unheard[anyReused] && b.numbering == Unstated && b.Len() > 0 && l.Producers[b.producer].sumDiffers(b.number, b.digests) {
		g.addEvent(event{Doubt: []string{anyReused}})
	}
}

// noteGap owes the batches that a producer has skipped, unless the gap is only its mistake.
func (g *group) noteGap(b *Batch) {
	l, lost := g.manifest, b.number-1
	last := l.Producers[b.producer]
	// A debt that came with no tip, as from the note beside the identity, needs a run as much as one from a gap. See oweGap.
	if l.Owed[b.producer] > 0 && len(l.Due[b.producer]) == 0 && !slices.Contains(g.committer.runs, l.Runs.last()) {
		g.addEvent(event{Run: g.newRun()})
	}
	// A gap that ends among the written-off numbers may be of batches that have taken them since.
	// A repeated batch does not rule that out, since any copy of the disk has it too.
	heard := g.committer.skipped[b.producer] || last.Seq > g.committer.epochSeq
	if len(g.committer.skipped) < 2*maxProducers {
		g.committer.skipped[b.producer] = true
	}
	// So may any gap, if the disk is known to be old.
	writtenOff, mayBeOld := l.WrittenOff[b.producer], l.Unheard[b.producer] || l.OnlyRepeated[b.producer]
	// Another batch than the one that was refused shows that too. But a plain producer that this process has heard may only have added to that one.
	refused := l.Refused[b.producer]
	movedOn := refused.Number == b.number && refused.Digest != b.digests.lasting() && (!heard || b.numbering == Remembered)
	if accepted := lost == writtenOff || lost < writtenOff && heard; lost <= l.Owed[b.producer] || accepted && !mayBeOld && !movedOn {
		g.hear(b)
		return
	}
	// A process loses no batch that it has applied itself, unless it is reverted with its memory.
	if last.Seq > g.committer.epochSeq {
		if b.numbering != Remembered && last.Seq > g.committer.wokeSeq {
			g.excuseGap(b)
			return
		}
		g.beginEpoch(l.Seq)
	}
	if last.Batch == 0 && !l.hasRoomFor(b.producer) {
		g.owe(map[string]uint64{anyProducer: 1})
		return
	}
	g.oweGap(b)
}

// rememberGap logs which batch comes just after the producer's lost ones, whether those are owed or written off.
func (g *group) rememberGap(b *Batch) {
	l, r := g.manifest, refusedBatch{b.producer, b.number, b.digests.lasting(), b.numbering == Remembered && !b.isNew && b.Len() > 0}
	if b.number-1 == max(l.Owed[b.producer], l.WrittenOff[b.producer]) && l.Refused[b.producer] != r {
		g.addEvent(event{Refused: &r})
	}
}

func (g *group) oweGap(b *Batch) {
	// With a run of its own, a coordinator that sees this disk will have any other told of the loss, even one that has had the replay.
	if g.manifest.Owed[b.producer] == 0 {
		g.addEvent(event{Run: g.newRun()})
	}
	// The debt comes first, or a crash between the two events could end the wait for this producer.
	g.owe(map[string]uint64{b.producer: b.number - 1})
	g.hear(b)
}

// noteReplay spoils the window of a batch that may be the replay of one whose loss was accepted.
func (g *group) noteReplay(b *Batch) {
	switch {
	case b.number > g.manifest.WrittenOff[b.producer] || b.producer == "":
	case b.isNew:
		g.addEvent(event{Renumbered: b.producer})
	case b.Len() > 0:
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

func (l *manifest) behind() bool { return len(l.Owed) > 0 || len(l.Unheard) > 0 }

// lacks returns the entries of want that are neither applied nor already owed.
func (l *manifest) lacks(want map[string]uint64) map[string]uint64 {
	lacking := maps.Clone(want)
	maps.DeleteFunc(lacking, func(producer string, batch uint64) bool {
		return batch <= max(l.Producers[producer].Batch, l.Owed[producer])
	})
	return lacking
}

// pay sets a batch that has just been applied against what its producer owes.
func (l *manifest) pay(h batchHeader) {
	delete(l.Unheard, h.producer)
	if anonymous.Is(h.producer) {
		return // it is no replay
	}
	switch owed, refused := l.Owed[h.producer], l.Refused[h.producer]; {
	case h.number == owed && refused.Repeat && refused.Number == owed+1:
		l.Owed[h.producer] = refused.Number
	case h.number >= owed:
		delete(l.Owed, h.producer)
	}
	if h.number >= l.WrittenOff[h.producer] {
		l.dropWrittenOff(h.producer)
	}
	l.keepStarts(h.producer)
	due := l.Due[h.producer]
	for ; len(due) > 0 && due[0].Batch <= h.number; due = due[1:] {
		if !l.bearsOut(h.producer, due[0]) {
			l.Unheard[anyReused] = true
		}
	}
	if len(due) == 0 {
		delete(l.Due, h.producer)
	} else {
		l.Due[h.producer] = due
	}
}

// dropWrittenOff forgets a producer's accepted loss. Its refused batch is kept while the batches before that are owed.
func (l *manifest) dropWrittenOff(producer string) {
	delete(l.WrittenOff, producer)
	delete(l.OnlyRepeated, producer)
	if l.Owed[producer] == 0 {
		delete(l.Refused, producer)
	}
}

func (l *manifest) addDebts(progress map[string]uint64, after uint64) {
	for producer, batch := range l.lacks(progress) {
		l.Owed[producer] = batch
		// What is lost came after the producer's last batch that is not.
		name := producer
		if i := strings.LastIndex(name, lostSuffix); i > 0 && l.Owed[name[:i]] > 0 {
			name = name[:i]
		}
		l.findLoss(max(l.Producers[name].Seq, after))
	}
}

func (l *manifest) addAdoption(a *adoption) {
	l.Adopted = append(slices.Clip(l.Adopted[max(len(l.Adopted)+1-maxAdopted, 0):]), a.adopted)
	for producer, claim := range a.Due {
		l.Owed[producer] = max(l.Owed[producer], claim.Batch)
		due := l.Due[producer]
		i := 0
		for i < len(due) && due[i].Batch < claim.Batch {
			i++
		}
		l.Due[producer] = slices.Insert(slices.Clip(due), i, claim)
	}
	if !a.Within {
		l.findLoss(a.Shared)
	}
}

func (l *manifest) writeOff() {
	for producer, batch := range l.Owed {
		if !anonymous.Is(producer) && !strings.Contains(producer, lostSuffix) {
			l.WrittenOff[producer] = max(l.WrittenOff[producer], batch)
		}
	}
	clear(l.Owed)
	clear(l.Due)
	clear(l.Unheard)
	clear(l.OnlyRepeated)
	maps.DeleteFunc(l.Refused, func(producer string, _ refusedBatch) bool { return l.WrittenOff[producer] == 0 })
	l.LastAsked = 0
}

func (l *manifest) addCopy() {
	onlyCopied := l.OnlyCopied || !l.behind()
	l.findLoss(l.Seq)
	l.OnlyCopied, l.PolicyRestored = onlyCopied, true
}

func (l *manifest) addRestore() {
	for producer := range l.Producers {
		if !anonymous.Is(producer) {
			l.Unheard[producer] = true
		}
	}
	if len(l.Unheard) == 0 {
		l.Unheard[anyProducer] = true
	}
	l.Unheard[anyMark], l.PolicyRestored = true, true
	l.findLoss(l.Seq)
}
