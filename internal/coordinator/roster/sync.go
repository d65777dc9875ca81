package roster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// ErrOutdated means that the fleet has confirmed a change which the store lacks.
var ErrOutdated = errors.New("this coordinator's roster or revocations are out of date")

// ErrOnlyACopy is the reason for ErrOutdated in a folder that was last used with etcd, and is now used without.
var ErrOnlyACopy = errors.New("its folder has only a copy of what was in etcd")

// ErrNotBegun is the reason for ErrOutdated at an empty etcd, in a fleet that may have its store elsewhere.
var ErrNotBegun = errors.New("etcd has nothing of this fleet, which may have had another store")

// ErrMissedRotation is the reason for ErrOutdated at a coordinator whose authority has been replaced, and so may have been stolen.
var ErrMissedRotation = errors.New("a branch has shown that its identity is from before a rotation")

var errFilling = errors.New("a coordinator has begun to move its fleet.db into this etcd, and must be started again to finish")

// sync reads the store, holds it against all that the ledger has seen or been shown, and records
// there what follows from that. It fails only if it cannot read. The caller has the turn.
func (l *Ledger) sync(ctx context.Context) error {
	receipt, shown := l.lackingReceipt(), l.shownSoFar()
	for {
		if err := l.read(ctx); err != nil {
			return err
		} else if l.stored.Filling {
			return errFilling
		}
		next := l.judge(shown, receipt)
		if next == l.stored && !next.IsV1() {
			defer l.offerCopy(ctx)
			return l.adopt(next)
		}
		if _, err := l.replace(ctx, next); err != nil {
			// This coordinator obeys a veto all the same, and tries again at its next read.
			return l.adopt(l.vetoed(l.stored, shown))
		}
	}
}

// judge returns the state that the store should have, given the view and some evidence from before the last read.
func (l *Ledger) judge(shown []fleetstate.Veto, receipt fleetstate.Receipt) *fleetstate.State {
	next := l.vetoed(l.stored, shown)
	if len(next.Vetoes) == 0 {
		next = next.Salvage(l.state(), time.Now(), rand.Uint64)
	}
	if !l.isCopy {
		next = next.TakeSettings(receipt, rand.Uint64).TakeJoins(receipt, rand.Uint64)
	}
	return next.RevokeAgain(receipt, time.Now(), rand.Uint64)
}

func (l *Ledger) vetoed(state *fleetstate.State, shown []fleetstate.Veto) *fleetstate.State {
	if !state.Replaces(l.state()) {
		state = state.Veto(fleetstate.Veto{Evidence: l.state().Evidence(), By: "a coordinator"})
	}
	for _, v := range shown {
		state = state.Veto(v)
	}
	return state
}

// lacksView reports whether a state that was read must not replace the view, which may be the only one to have some change.
func (l *Ledger) lacksView(state *fleetstate.State) bool {
	ours := l.state()
	return !state.Replaces(ours) || state.Salvage(ours, time.Now(), rand.Uint64) != state
}

// adopt makes a state of the store the view, unless that would lose anything. The caller has the turn.
func (l *Ledger) adopt(state *fleetstate.State) (err error) {
	old := l.view.Load()
	next := view{state: old.state, roster: old.roster, supplanted: old.supplanted, outdatedSince: old.outdatedSince}
	lacks := l.lacksView(state)
	switch {
	case l.isCopy:
		next.outdated = fmt.Errorf("%w, or may be: %w", ErrOutdated, ErrOnlyACopy)
	case len(state.Vetoes) > 0:
		next.outdated = fmt.Errorf("%w: %v", ErrOutdated, state.Vetoes[0])
	case l.awaitsFormer(state):
		next.outdated = fmt.Errorf("%w, or may be: %w", ErrOutdated, ErrNotBegun)
	case lacks:
		next.outdated = fmt.Errorf("%w: its copy has revocations or joins that it cannot write to the fleet's store", ErrOutdated)
	}
	if next.outdated != nil && old.outdated == nil {
		next.outdatedSince = time.Now()
		// The log may be on a disk that hangs.
		go l.log.Warn("no question is answered until the fleet's store is put back, or 'treetop accept-roster' is run", "error", next.outdated)
	}
	if !lacks {
		next.state = state
		if state != old.state {
			next.supplanted = len(state.Supplanted())
		}
		if state.Roster.Version != old.roster.Version || !bytes.Equal(state.Roster.CSV, old.state.Roster.CSV) {
			next.roster, err = unpackRoster(state.Roster)
			if err != nil {
				return err
			}
			if l.copy != nil && state.WroteOff(old.state) && next.roster.Digest() != old.roster.Digest() {
				l.copy.setAside(old.roster)
			}
		}
	}
	l.view.Store(&next)
	if len(next.state.Revocations) != len(old.state.Revocations) {
		l.marks.retract(next.state.Revoked, func() { l.retractions.Add(1) })
	}
	if l.copy != nil && next.state != old.state {
		signal(l.copy.due)
	}
	if l.marks.changes.Load() != l.saved.Load() {
		signal(l.saveDue)
	}
	return nil
}

// read brings l.stored and the marks up to date. If nothing has changed it takes two small records. The caller has the turn.
func (l *Ledger) read(ctx context.Context) error {
	had := l.storedMarks[marksTxnKey]
	ofMarks := marksTxnKey
	if l.outpaced {
		ofMarks = packedKey // they have most likely changed, so this saves a call
	}
	found, err := l.store.Read(ctx, fleetstate.HeadKey, ofMarks, queueKey)
	if err == nil {
		l.queue = l.queue.after(found)
		l.outpaced = l.outpaced && !bytes.Equal(found[marksTxnKey], had)
		if ofMarks == packedKey && l.stored.Unchanged(found[fleetstate.HeadKey]) {
			maps.Copy(found, fleetstate.Under(l.storedMarks, v1MarksKey))
			return l.absorbMarks(found)
		}
	}
	onlyMoved := func() bool {
		return err == nil && l.stored.Unchanged(found[fleetstate.HeadKey]) && bytes.Equal(stillTxn(found[marksTxnKey]), stillTxn(had))
	}
	if onlyMoved() && bytes.Equal(found[marksTxnKey], had) {
		return nil
	} else if onlyMoved() {
		found, err = l.store.Read(ctx, fleetstate.HeadKey, marksTxnKey, movingKey, largeKey)
	}
	state := l.stored
	if onlyMoved() {
		maps.Copy(found, fleetstate.Under(l.storedMarks, stillKey, v1MarksKey))
	} else if err == nil {
		found, err = l.store.Read(ctx, slices.Concat(fleetstate.Prefixes, marksPrefixes)...)
		if err == nil && !state.Unchanged(found[fleetstate.HeadKey]) {
			state, err = fleetstate.Decode(found, time.Now())
		}
	}
	if err == nil {
		err = l.absorbMarks(found)
	}
	if err == nil {
		l.stored = state
	}
	return err
}

// replace takes the store from l.stored to next, and reports false if another writer came first. The caller has the turn.
func (l *Ledger) replace(ctx context.Context, next *fleetstate.State) (applied bool, err error) {
	txns, stored := l.stored.Replace(next, rand.Uint64)
	for _, txn := range txns {
		applied, err = l.store.Commit(ctx, txn)
		if !applied {
			return false, err
		}
	}
	l.stored = stored
	return true, nil
}
