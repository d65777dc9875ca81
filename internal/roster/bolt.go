package roster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

var boltBucket = []byte("fleet")

type boltStore struct{ db *bolt.DB }

// BoltFile is the name of the embedded store in a coordinator's data folder.
const BoltFile = "fleet.db"

// OpenBolt opens or creates the store of a single coordinator, and locks its file.
func OpenBolt(path string) (Store, error) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s is in use by another coordinator: stop it, or give this one its own --data", path)
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	err = db.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(boltBucket)
		return err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), db.Close())
	}
	return boltStore{db}, nil
}

func (s boltStore) Load(context.Context) (map[string][]byte, error) {
	records := map[string][]byte{}
	return records, s.db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(boltBucket).ForEach(func(key, value []byte) error {
			records[string(key)] = bytes.Clone(value)
			return nil
		})
	})
}

func (s boltStore) Update(_ context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	return s.db.Update(func(tx *bolt.Tx) error {
		bucket := tx.Bucket(boltBucket)
		for _, key := range keys {
			value, err := change(key, bytes.Clone(bucket.Get([]byte(key))))
			if err != nil {
				return err
			}
			if err := bucket.Put([]byte(key), value); err != nil {
				return err
			}
		}
		return nil
	})
}

// Follow only waits: the file's lock keeps other writers out.
func (s boltStore) Follow(ctx context.Context, _ func(string, []byte)) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s boltStore) Close() error { return s.db.Close() }
