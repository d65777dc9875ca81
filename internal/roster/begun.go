package roster

import "context"

// An etcd that has just been begun knows no more than the folder and the file that began it. The record under begunKey
// tells every coordinator so, until one of them has given the branches their chance to show a newer stamp.
// It describes that one store, so it is never written to the copy, nor mended.

// The values of record.Begun. Only beginAgain lowers it.
const (
	justBegun = 1 + iota
	witnessed
)

// Begin notes that the shared store is begun by a coordinator whose folder may be old, if it has no roster.
// Call it before Load, so that whoever finds the roster finds the note too.
func (l *Ledger) Begin(ctx context.Context) error {
	found, err := read(ctx, l.shared.store, rosterKey)
	if err != nil || found[rosterKey] != nil {
		return err
	}
	return update(ctx, l.shared.store, []string{begunKey}, func(_ string, stored *record) error {
		stored.merge(record{Begun: justBegun})
		return nil
	})
}

// beginAgain puts the note on a shared store that has gone back to a snapshot. What that says of witnesses no longer holds.
func (l *Ledger) beginAgain(ctx context.Context) error {
	return update(ctx, l.shared.store, []string{begunKey}, func(_ string, stored *record) error {
		stored.Begun, stored.Unstamped = justBegun, nil
		return nil
	})
}

// IsJustBegun reports whether the shared store has the note of Begin, and not yet that of NoteWitnessed.
func (l *Ledger) IsJustBegun() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.all.Begun == justBegun
}

// NoteWitnessed says that the branches have had their chance, and none has shown the ledger to be outdated.
func (l *Ledger) NoteWitnessed() { l.noteWhileJustBegun(record{Begun: witnessed}) }

// NoteUnstamped says that a branch has come without a stamp. Any stamp or mark that it has from now on is no sign of an earlier fleet.
func (l *Ledger) NoteUnstamped(branch string) {
	l.noteWhileJustBegun(record{Unstamped: map[uint64]bool{digest([]byte(branch)): true}})
}

// DoubtNotes is for a coordinator whose folder may be old. The notes that it finds may be from a snapshot of the
// store's first moments, and the fleet may have gone on since. The seats in such a snapshot answer no call.
func (l *Ledger) DoubtNotes(ctx context.Context) error {
	if !l.IsJustBegun() {
		return nil
	}
	call, err := l.CallSeats(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.notesCall = call
	return err
}

// CameUnstamped reports whether any coordinator has called NoteUnstamped for a branch, while IsJustBegun.
// After DoubtNotes, every other seat must have answered since.
func (l *Ledger) CameUnstamped(branch string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id, s := range l.all.Seats {
		if id != l.seat.id && s.Heard < l.notesCall {
			return false
		}
	}
	return l.all.Unstamped[digest([]byte(branch))]
}

func (l *Ledger) noteWhileJustBegun(note record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.all.Begun == justBegun {
		l.all.mergeBegun(note)
		l.touchAt(l.shared, begunKey)
	}
}

func (r *record) mergeBegun(other record) {
	r.Begun = max(r.Begun, other.Begun)
	r.Unstamped = mergeMaps(r.Unstamped, other.Unstamped, func(a, b bool) bool { return a || b })
	if r.Begun == witnessed {
		r.Unstamped = nil
	}
}
