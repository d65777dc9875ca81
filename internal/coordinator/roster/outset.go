package roster

// A question whose read of the store is slow, as during etcd's election, may begin its rounds on what the ledger has.
// They stand if they would have come out the same after the read:
//
//   - The state is unchanged, and with it the roster, the closures, the settings and the revocations.
//   - The mark of each branch that they counted has only been continued. The question's snapshot was pinned
//     after it arrived, by that same process, so it has each of the added batches that an earlier answer had.
//     The caller must see to it that the branch has not connected anew since the snapshot.

import (
	"slices"
	"time"
)

// An Outset is what the ledger had when a question began its rounds, before the store was read for it.
type Outset struct {
	At     time.Time
	view   *view
	breaks uint64
}

// Outset returns nil if the ledger already has a sign that a read will change its state, or will fail.
func (l *Ledger) Outset() *Outset {
	o := &Outset{time.Now(), l.view.Load(), l.Breaks()}
	if l.copy == nil || o.view.outdated != nil || l.reads.trouble() != nil || len(l.shownSoFar()) > 0 {
		return nil
	}
	return o
}

// Upholds reports whether the question's read leaves valid the rounds that it began at an outset. Counted names the branches whose snapshots those took.
func (f *Footing) Upholds(o *Outset, counted []string) bool {
	if f.began.state.Stamp != o.view.state.Stamp || !f.began.outdatedSince.Equal(o.view.outdatedSince) {
		return false
	}
	isBroken := func(branch string) bool { return f.ledger.marks.placeOf(branch).lastBreak() > o.breaks }
	return f.breaks == o.breaks || !slices.ContainsFunc(counted, isBroken)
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
