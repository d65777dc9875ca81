package roster

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// readBolt returns the records of a fleet.db in the format of earlier builds, which is bbolt's.
// bbolt trusts its pages, so a damaged one shows as a panic or a fault.
func readBolt(path string) (records map[string][]byte, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if crash := recover(); crash != nil {
			err = fmt.Errorf("%v", crash)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockPatience, ReadOnly: true})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, errInUse
	} else if err != nil {
		return nil, err
	}
	defer db.Close()
	records = map[string][]byte{}
	return records, db.View(func(tx *bolt.Tx) error {
		bucket := tx.Bucket([]byte("fleet"))
		if bucket == nil {
			return errors.New("it has no records")
		}
		return bucket.ForEach(func(key, value []byte) error {
			records[string(key)] = bytes.Clone(value)
			return nil
		})
	})
}
