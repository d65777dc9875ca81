package roster

// Format 1 kept its marks in JSON, and merged a folder with etcd both ways. fleetstate/upgrade.go has the rest.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
)

const (
	v1MarksKey = "marks/"
	// These were only in fleet.db. They say that it was used with etcd, which seat its last process
	// had, and that it has since run without etcd beside other coordinators.
	mergedKey, lastSeatKey, apartKey = "merged", "last-seat", "apart"
	// callPatience is how long a coordinator of format 1 gets to show that it is running.
	callPatience = 5 * time.Second
)

var v1FolderKeys = []string{mergedKey, lastSeatKey, apartKey}

// ErrUpgrading refuses every change while coordinators of format 1 may be using etcd, since those would not keep to its head.
var ErrUpgrading = errors.New("a coordinator of the last release still has a seat in etcd, so nothing can be changed here: " +
	"upgrade it, or if it is gone for good, run 'treetop accept-roster --dead-coordinators'")

// frozen returns nil or ErrUpgrading. The caller has the turn.
func (l *Ledger) frozen() error {
	if l.copy != nil && len(l.stored.Seats()) > 0 {
		return ErrUpgrading
	}
	return nil
}

// folderRole returns the value of copyKey, also for a folder of format 1. That could leave etcd by itself if no other coordinator had a seat.
func folderRole(folder records, withEtcd bool) string {
	if len(folder[copyKey]) > 0 || folder[fleetstate.HeadKey] != nil || folder[mergedKey] == nil {
		return string(folder[copyKey])
	}
	state, err := fleetstate.Decode(folder, time.Now())
	if err != nil || withEtcd || len(folder[apartKey]) > 0 {
		return isACopy
	}
	for seat := range state.Seats() {
		if seat != string(folder[lastSeatKey]) {
			return isACopy
		}
	}
	return ""
}

// recallV1Doubts takes over the stamps that had made a coordinator of format 1 refuse.
func (l *Ledger) recallV1Doubts(folder records) {
	var saved struct {
		Stamps []struct {
			fleetstate.V1Stamp
			Authority string
			Stolen    bool
		}
	}
	_ = json.Unmarshal(folder[DoubtsKey], &saved) // there may be none
	for _, stamp := range saved.Stamps {
		e := stamp.Evidence()
		e.Authority, e.Stolen = stamp.Authority, stamp.Stolen
		l.witness(e, "a branch, before the upgrade,")
	}
}

// endV1Seat ends the seat of the process that last had this folder, in case that was killed. The caller has the turn.
func (l *Ledger) endV1Seat(ctx context.Context, seat string) error {
	for {
		if _, held := l.stored.Seats()[seat]; !held {
			return nil
		}
		if _, err := l.store.Commit(ctx, l.stored.EndSeats(seat)); err != nil {
			return err
		}
		if err := l.read(ctx); err != nil {
			return err
		}
	}
}

// EndSeats ends the seats of the coordinators of format 1 that give no sign of life, and returns how many.
func (l *Ledger) EndSeats(ctx context.Context) (ended int, err error) {
	end := func(choose func(answered map[string]bool) []string) error {
		return l.inTurn(ctx, func() error {
			for {
				if err := l.sync(ctx); err != nil {
					return err
				} else if l.frozen() == nil {
					return fmt.Errorf("%w: no coordinator of the last release has a seat", ErrNothingToAccept)
				}
				if applied, err := l.store.Commit(ctx, l.stored.EndSeats(choose(l.stored.Seats())...)); applied || err != nil {
					return err
				}
			}
		})
	}
	if err := end(func(map[string]bool) []string { return nil }); err != nil {
		return 0, err
	}
	sleep(ctx, callPatience)
	err = end(func(seats map[string]bool) []string {
		maps.DeleteFunc(seats, func(_ string, answered bool) bool { return answered })
		ended = len(seats)
		return slices.Collect(maps.Keys(seats))
	})
	if err == nil && ended == 0 {
		err = fmt.Errorf("%w: every coordinator of the last release that has a seat is running", ErrNothingToAccept)
	}
	return ended, err
}

// absorbV1 is absorb for the records of format 1: JSON, in gzip if it is long.
func (m *marks) absorbV1(old, found records) (err error) {
	for key, value := range fleetstate.Under(found, v1MarksKey) {
		if bytes.Equal(value, old[key]) {
			continue
		}
		if !bytes.HasPrefix(value, []byte("{")) {
			value, err = decompress(value)
		}
		var stored struct{ Marks map[string]branchmark.Mark }
		if err == nil {
			err = json.Unmarshal(value, &stored)
		}
		if err != nil {
			return fmt.Errorf("the stored record %q is damaged: %w", key, err)
		}
		for branch, mark := range stored.Marks {
			m.meet(packedMark{branch: branch, mark: mark})
		}
	}
	return nil
}

// movedKey, under the prefix that the earliest release used in etcd, says that its records are of no more use.
const movedKey = "moved"

// MoveEarliest copies the store of that release into the present one, if that is empty. It may be called again if it fails.
func MoveEarliest(ctx context.Context, earliest, present Store) error {
	old, err := earliest.Read(ctx, "")
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		return nil // a user that may not read that prefix has stored nothing there
	}
	closing, copying := fleetstate.Move(old)
	if err != nil || copying == nil || old[movedKey] != nil {
		return err
	}
	if applied, err := earliest.Commit(ctx, closing); !applied {
		return cmp.Or(err, errors.New("another coordinator changed the roster while this one was converting it"))
	}
	for _, txn := range copying {
		if _, err := present.Commit(ctx, txn); err != nil {
			return err
		}
	}
	return putAll(ctx, earliest, records{movedKey: []byte("{}")})
}

// putV1Marks gives the marks to the coordinators of format 1 that still have a seat, since they read no others.
// It reports false if one of them wrote first. The caller has the turn.
func (l *Ledger) putV1Marks(ctx context.Context) (applied bool, _ error) {
	found, err := l.store.Read(ctx, v1MarksKey)
	if err := cmp.Or(err, l.marks.absorbV1(l.storedMarks, found)); err != nil {
		return false, err
	}
	shards, put := map[string]map[string]branchmark.Mark{}, records{}
	for branch, mark := range l.Marks() {
		key := fmt.Sprintf("%s%02d", v1MarksKey, fleetstate.Shard(branch))
		if shards[key] == nil {
			shards[key] = map[string]branchmark.Mark{}
		}
		shards[key][branch] = mark
	}
	for key, marks := range shards {
		text, _ := json.Marshal(map[string]any{"marks": marks}) // strings and numbers cannot fail
		if packed := compress(text); !bytes.Equal(packed, found[key]) {
			put[key] = packed
		}
	}
	for _, batch := range fleetstate.Batches(put) {
		txn := fleetstate.Txn{If: l.stored.Condition(), Put: batch}
		for key := range batch {
			txn.If[key] = found[key]
		}
		if applied, err := l.store.Commit(ctx, txn); !applied {
			return false, err
		}
	}
	return true, nil
}
