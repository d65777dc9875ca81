package roster

// With etcd, a coordinator's fleet.db is a copy, and says so. It is never in force. Its stamp can
// veto an etcd that has gone back, and a recovery can then take its state. Its marks are merged at
// a start like any others, since a mark is only a record of what a branch has shown.

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

const (
	// copyKey, in a fleet.db, says that it is a copy. Its value is handingOver until the etcd that is to replace it has been filled.
	copyKey     = "copy"
	isACopy     = "of etcd"
	handingOver = "handing over"
	// raisedByKey, in a copy, has the serial numbers whose word is in each mark but may not be in etcd.
	raisedByKey = "raised-by"
	// copyEvery is how soon the copy has new marks. A change waits up to copyPatience for the copy to have it.
	copyEvery, copyPatience = time.Second, time.Second
)

// ErrOtherEra means that a lone coordinator's folder was started with an etcd that others have filled.
var ErrOtherEra = errors.New("etcd already has a state of this fleet that does not descend from the one in this coordinator's folder")

type folderCopy struct {
	store Store
	// setAside is given a roster that a recovery elsewhere has written off, before the copy loses it.
	setAside func(*Roster)
	due      chan struct{}
	writes   health
	// writing lets one write run at a time. It guards has, which is as of the last that succeeded.
	writing chan struct{}
	has     copyEdition
}

// A copyEdition changes whenever a copy would.
type copyEdition struct {
	state                    *fleetstate.State
	changes, saved, absorbed uint64
}

// KeepCopy says that the ledger's store is shared, and has it keep a copy in the coordinator's own. Call it before Load.
// If a recovery has written off the copy's roster, as when this coordinator was down, that roster goes to setAside.
func (l *Ledger) KeepCopy(own Store, setAside func(*Roster)) {
	l.copy = &folderCopy{
		store: own, setAside: setAside, due: make(chan struct{}, 1), writing: make(chan struct{}, 1),
		writes: health{what: "save its copy of the fleet's state", log: l.log},
	}
}

// AwaitFormerStore keeps a roster file from beginning an empty etcd, which would lack the marks of the fleet's former store.
// The ledger is outdated until that store is handed over, or a person calls for a recovery. Call it before Load.
func (l *Ledger) AwaitFormerStore() { l.notNew = true }

func (l *Ledger) awaitsFormer(stored *fleetstate.State) bool { return l.notNew && stored.IsEmpty() }

// loadFolder takes what the coordinator's own store has, before the first sync. The caller has the turn.
func (l *Ledger) loadFolder(ctx context.Context) error {
	own := l.store
	if l.copy != nil {
		own = l.copy.store
	}
	folder, err := own.Read(ctx, "")
	if err != nil {
		return err
	}
	role := folderRole(folder, l.copy != nil)
	l.recallV1Doubts(folder)
	if l.copy == nil {
		l.isCopy = role != ""
		l.hints.swap(ctx, l.store)
		return noteRole(ctx, own, role)
	}
	ours, err := fleetstate.Decode(folder, time.Now())
	if err != nil {
		return err
	}
	roster, err := unpackRoster(ours.Roster)
	if err != nil {
		return err
	}
	l.view.Store(&view{state: ours, roster: roster})
	if err := l.read(ctx); err != nil {
		return err
	}
	wasLone := role != isACopy && !ours.IsEmpty()
	awaited := l.stored.Stamp.Number == 0 && ours.Answers(l.stored.Vetoes)
	if wasLone && !awaited && !l.stored.Knows(ours.Evidence()) {
		return ErrOtherEra
	}
	if err := l.recallMarks(folder); err != nil {
		return err
	}
	l.hints.swap(ctx, l.store)
	if wasLone && awaited {
		if len(ours.Vetoes) == 0 && !ours.IsV1() {
			ours = ours.Moved(rand.Uint64) // the folder may be a copy, or go back to before the move
		}
		if err := l.handOver(ctx, ours); err != nil {
			return err
		}
	}
	// Only a folder that could be put in force again must not go on without the note.
	if err := noteRole(ctx, own, isACopy); err != nil && !ours.IsEmpty() && string(folder[copyKey]) != isACopy {
		return err
	}
	return nil
}

func noteRole(ctx context.Context, own Store, role string) error {
	return Update(ctx, own, copyKey, func([]byte) ([]byte, error) { return []byte(role), nil })
}

// handOver moves a lone coordinator's state into an empty etcd. The folder gives up being the store
// first, and etcd gets its stamp last, so the two are never both in force. The caller has the turn.
func (l *Ledger) handOver(ctx context.Context, ours *fleetstate.State) error {
	if err := noteRole(ctx, l.copy.store, handingOver); err != nil {
		return err
	}
	for _, r := range l.stored.Revocations {
		ours = ours.RevokeUnstamped(r)
	}
	applied, err := l.replace(ctx, &fleetstate.State{Head: fleetstate.Head{Filling: true}})
	if applied {
		_, applied, err = l.putMarks(ctx, l.marks.packAll(), "")
	}
	if applied {
		applied, err = l.replace(ctx, ours)
	}
	// An earlier hand-over that was cut short has hidden such revocations, so all is read anew.
	l.stored = &fleetstate.State{}
	if !applied && err == nil {
		return errors.New("another coordinator wrote to etcd while this one was filling it")
	}
	return err
}

// recallMarks merges the marks of a copy, but for those that a certificate has raised which etcd now has as revoked.
func (l *Ledger) recallMarks(folder records) error {
	var copied marks
	if err := errors.Join(copied.absorb(nil, folder), copied.absorbV1(nil, folder)); err != nil {
		return err
	}
	var raisedBy map[string][]string
	_ = json.Unmarshal(folder[raisedByKey], &raisedBy) // there may be none
	copied.each(func(_ *markShard, held *heldMark) {
		if !slices.ContainsFunc(raisedBy[held.branch], l.stored.Revoked) {
			l.marks.meet(packedMark{branch: held.branch, mark: held.mark})
		}
	})
	return nil
}

// snapshot returns the records of the view and of all marks, as a fleet.db has them.
func (l *Ledger) snapshot() records {
	all := l.state().Records()
	// The serial numbers come from both before and after the marks, so they have all whose word is in those.
	raisedBy := map[string][]string{}
	note := func(_ *markShard, held *heldMark) {
		if len(held.by) > 0 {
			raisedBy[held.branch] = slices.Clone(held.by)
		}
	}
	l.marks.each(note)
	maps.Copy(all, l.marks.packAll())
	l.marks.each(note)
	if l.copy != nil {
		all[copyKey] = []byte(isACopy)
		all[raisedByKey], _ = json.Marshal(raisedBy) // strings cannot fail
	}
	maps.DeleteFunc(all, func(_ string, value []byte) bool { return value == nil })
	return all
}

// writeCopy replaces all of the fleet's records in the copy. The file is written only if one differs.
func (l *Ledger) writeCopy(ctx context.Context) {
	c := l.copy
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	now := copyEdition{l.state(), l.marks.changes.Load(), l.saved.Load(), l.absorbed.Load()}
	if now == c.has {
		return
	}
	put, err := c.store.Read(ctx, slices.Concat(fleetstate.Prefixes, marksPrefixes, v1FolderKeys)...)
	if err == nil {
		delete(put, FileNoteKey)
		for key := range put {
			put[key] = nil
		}
		maps.Copy(put, l.snapshot())
		_, err = c.store.Commit(ctx, fleetstate.Txn{Put: put})
	}
	if c.writes.note(err) == nil {
		c.has = now
	}
}

// keepCopy keeps the copy up to date, and does so once more when ctx ends.
func (l *Ledger) keepCopy(ctx context.Context) {
	for running := true; running; {
		running = await(ctx, l.copy.due, copyEvery)
		l.writeCopy(context.WithoutCancel(ctx))
	}
}

// awaitCopy gives the copy a moment to get a change before that is confirmed. A failure undoes nothing.
func (l *Ledger) awaitCopy(ctx context.Context) {
	if l.copy == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		l.writeCopy(context.WithoutCancel(ctx))
	}()
	await(ctx, done, copyPatience)
}
