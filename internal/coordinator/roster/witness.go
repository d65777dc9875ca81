package roster

import (
	"context"
	"fmt"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// Stamp returns the stamp to leave with branches, and false if none may be left.
func (l *Ledger) Stamp() (message []byte, current bool) {
	v := l.view.Load()
	return v.state.Stamp.Bytes(), v.outdated == nil && v.state.Stamp.Number > 0 && !v.state.IsV1()
}

// Witness holds a stamp that a coordinator has signed, under some authority, against the ledger. by says who has it.
// It reports whether the ledger knows the stamp. If not, it has the store read, and that either brings the change or gets a veto.
func (l *Ledger) Witness(message []byte, authority string, stolen bool, by string) (known bool) {
	e, ok := fleetstate.ParseEvidence(message, authority, stolen)
	return ok && l.witness(e, by)
}

// Knows is Witness with no veto.
func (l *Ledger) Knows(e fleetstate.Evidence) bool { return l.state().Knows(e) }

func (l *Ledger) witness(e fleetstate.Evidence, by string) (known bool) {
	if l.Knows(e) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// A thief can make any number of stamps.
	if l.shown[e] == "" && (!e.Stolen || len(l.shown) < fleetstate.MaxVetoes) {
		l.shown[e] = by
		signal(l.readDue)
	}
	return false
}

// shownSoFar returns the evidence that the view still does not know.
func (l *Ledger) shownSoFar() (shown []fleetstate.Veto) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for e, by := range l.shown {
		if l.state().Knows(e) {
			delete(l.shown, e)
		} else {
			shown = append(shown, fleetstate.Veto{Evidence: e, By: by})
		}
	}
	return shown
}

// Receipts returns what to leave with branches besides the stamp.
func (l *Ledger) Receipts() map[string]fleetstate.Receipt { return l.state().Receipts() }

// ShowReceipt has the next read hold a receipt against the store. Show its holder's stamp first.
func (l *Ledger) ShowReceipt(r fleetstate.Receipt) {
	if lacking := l.lackingReceipt(r); lacking.ShutsOut() || lacking.Settings.Version != 0 {
		signal(l.readDue)
	}
}

// lackingReceipt returns what the view lacks of all receipts that have been shown, with some more.
func (l *Ledger) lackingReceipt(more ...fleetstate.Receipt) fleetstate.Receipt {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.receipt = l.state().Lacks(append(more, l.receipt)...)
	return l.receipt
}

// WatchRotations makes the ledger outdated for as long as missed returns true. No recovery ends that. Call it before Load.
func (l *Ledger) WatchRotations(missed func() bool) { l.missedRotation = missed }

// Outdated returns nil, or ErrOutdated with the evidence. A stamp that the view lacks is usual just after
// another coordinator's change, so with a shared store it counts only once a later read has lacked it too.
func (l *Ledger) Outdated() error {
	if l.missedRotation != nil && l.missedRotation() {
		return fmt.Errorf("%w: %w", ErrOutdated, ErrMissedRotation)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	v := l.view.Load()
	if v.outdated != nil || l.copy != nil {
		return v.outdated
	}
	for e, by := range l.shown {
		if !v.state.Knows(e) {
			return fmt.Errorf("%w: %v", ErrOutdated, fleetstate.Veto{Evidence: e, By: by})
		}
	}
	return nil
}

// PartFromOriginal stamps a lone coordinator's store if its file is a copy. The original may still be in use,
// and each would miss the other's marks. Call it before any witness comes.
func (l *Ledger) PartFromOriginal(ctx context.Context) error {
	if l.copy != nil || l.state().IsEmpty() || l.Outdated() != nil {
		return nil
	}
	found, err := l.store.Read(ctx, DoubtsKey)
	if err != nil || string(found[DoubtsKey]) != copiedDoubt {
		return err
	}
	if err := l.change(ctx, func(v *view) (*fleetstate.State, error) { return v.state.Parted(time.Now()), nil }); err != nil {
		return err
	}
	return putAll(ctx, l.store, doubted(records{}))
}
