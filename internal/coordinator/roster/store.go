package roster

import (
	"bytes"
	"context"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// A Store keeps records durably. It is fleet.db or etcd. Nobody changes a value that it is given or returns.
type Store interface {
	// Read returns the records whose keys start with any of the prefixes.
	// It is linearizable: it shows them all as they were at one moment during the call.
	Read(ctx context.Context, prefixes ...string) (fleetstate.Records, error)
	// Commit reports whether a transaction's conditions held. After an error it may have been applied, or may yet be.
	// One on the head or the marks may also be reported as failed if it was applied, and at once followed by another.
	Commit(ctx context.Context, txn fleetstate.Txn) (applied bool, err error)
	Close() error
}

type records = fleetstate.Records

// Update replaces one record with change(old), where nil stands for no record.
// change is called again if another writer came between.
func Update(ctx context.Context, s Store, key string, change func(old []byte) ([]byte, error)) error {
	for {
		found, err := s.Read(ctx, key)
		if err != nil {
			return err
		}
		value, err := change(bytes.Clone(found[key]))
		if err != nil || bytes.Equal(value, found[key]) {
			return err
		}
		applied, err := s.Commit(ctx, fleetstate.Txn{If: records{key: found[key]}, Put: records{key: value}})
		if err != nil || applied {
			return err
		}
	}
}

// putAll writes any number of records, on no condition and not atomically.
func putAll(ctx context.Context, s Store, values records) error {
	for _, batch := range fleetstate.Batches(values) {
		if _, err := s.Commit(ctx, fleetstate.Txn{Put: batch}); err != nil {
			return err
		}
	}
	return nil
}
