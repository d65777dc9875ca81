package roster

// Format 1 kept its marks in JSON, and merged a folder with etcd both ways. fleetstate/upgrade.go has the rest.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
)

var v1FolderKeys = []string{mergedKey, lastSeatKey, apartKey}

// folderRole returns the value of copyKey, also for a folder of format 1. That could leave etcd by itself if no other coordinator had a seat.
func folderRole(folder records, withEtcd bool) string {
	if len(folder[copyKey]) > 0 || folder[fleetstate.HeadKey] != nil || folder[mergedKey] == nil {
		return string(folder[copyKey])
	}
	state, err := fleetstate.Decode(folder, time.Now())
	if err != nil || withEtcd || len(folder[apartKey]) > 0 {
		return isACopy
	}
	for _, seat := range state.Seats() {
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
