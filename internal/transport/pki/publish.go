package pki

// A running branch and 'treetop join' both replace the branch's bundle. A join revokes the old key,
// so a renewal of that key must not land on top of it. Each locks the old file while it renames its own.
// The folder's lock would not do, since a store holds that if the bundle is in its folder.

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/fernway/treetop/internal/sys/durable"
)

// publishJoin puts the bundle of a join in place, for save.
func publishJoin(from, to string) error {
	return whileLocked(to, durable.Lock, func() error { return os.Rename(from, to) })
}

// publishRenewal puts a renewed bundle in place, for save, unless the file now has another identity.
// It does not wait for the lock, since that would hold up handshakes: Identity.latest tries again.
func publishRenewal(from, to string) error {
	renewed, err := readBundle(from)
	if err != nil {
		return err
	}
	return whileLocked(to, durable.TryLock, func() error {
		if present, err := readBundle(to); err == nil && !bytes.Equal(fingerprint(present.cert), fingerprint(renewed.cert)) {
			return fmt.Errorf("%s now has another identity", to)
		}
		return os.Rename(from, to)
	})
}

// whileLocked runs do with the lock of the file that is at a path, if one can be opened. No renewal replaces any other.
func whileLocked(path string, take func(*os.File) error, do func() error) error {
	for {
		file, err := os.Open(path)
		if err != nil {
			return do()
		}
		if err := take(file); err != nil {
			return errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		}
		held, heldErr := file.Stat()
		present, presentErr := os.Stat(path)
		isReplaced := heldErr == nil && presentErr == nil && !os.SameFile(held, present)
		if !isReplaced {
			err = do()
		}
		err = errors.Join(err, durable.Unlock(file), file.Close())
		if err != nil || !isReplaced {
			return err
		}
	}
}
