package roster

// A question whose read of the store is slow, as during etcd's election, begins its rounds on what the ledger has.
// They stand if they would have come out the same after the read:
//
//   - The state is unchanged, and with it the roster, the closures, the settings and the revocations.
//   - The mark of each branch that they counted has only been continued. The question's snapshot was pinned
//     after it arrived, by that same process, so it has each of the added batches that an earlier answer had.

import "slices"

// An Outset is what the ledger had when a question began its rounds, before the store was read for it.
type Outset struct {
	ledger *Ledger
	view   *view
	breaks uint64
}

// Outset returns nil if the ledger already has a sign that a read will change its state, or will fail.
func (l *Ledger) Outset() *Outset {
	o := &Outset{l, l.view.Load(), l.Breaks()}
	if l.copy == nil || o.view.outdated != nil || l.reads.trouble() != nil || len(l.shownSoFar()) > 0 {
		return nil
	}
	return o
}

// Stands reports whether the reads since the outset leave a question's rounds valid. Counted names the branches whose snapshots those took.
func (o *Outset) Stands(counted []string) bool {
	l := o.ledger
	if now := l.view.Load(); now.state.Stamp != o.view.state.Stamp || !now.outdatedSince.Equal(o.view.outdatedSince) {
		return false
	}
	return l.Breaks() == o.breaks || !slices.ContainsFunc(counted, func(branch string) bool { return l.marks.placeOf(branch).lastBreak() > o.breaks })
}

// Breaks rises whenever a read brings a mark that does not just continue the ledger's, such as one from a disk that it has not seen.
func (l *Ledger) Breaks() uint64 { return l.marks.breaks.Load() }

// Changes is the number in the ledger's stamp.
func (l *Ledger) Changes() uint64 { return l.state().Stamp.Number }

func (p *markPlace) lastBreak() uint64 {
	p.shard.mu.Lock()
	defer p.shard.mu.Unlock()
	if held := p.find(); held != nil {
		return held.broken
	}
	return 0
}
