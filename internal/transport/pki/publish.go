package pki

// A running branch and 'treetop join' both replace the branch's bundle. A join revokes the old key,
// so a renewal of that key must not land on top of it. Each locks the folder while it renames its file.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fernway/treetop/internal/sys/durable"
)

// publishJoin puts the bundle of a join in place, for save.
func publishJoin(from, to string) error {
	return whileLocked(filepath.Dir(to), durable.Lock, func() error { return os.Rename(from, to) })
}

// publishRenewal puts a renewed bundle in place, for save, unless the file now has another identity.
// It does not wait for the lock, since that would hold up handshakes: Identity.latest tries again.
func publishRenewal(from, to string) error {
	renewed, err := readBundle(from)
	if err != nil {
		return err
	}
	return whileLocked(filepath.Dir(to), durable.TryLock, func() error {
		if present, err := readBundle(to); err == nil && !bytes.Equal(fingerprint(present.cert), fingerprint(renewed.cert)) {
			return fmt.Errorf("%s now has another identity", to)
		}
		return os.Rename(from, to)
	})
}

func whileLocked(dir string, take func(*os.File) error, do func() error) error {
	folder, err := lock(dir, take)
	if err != nil {
		return err
	}
	return errors.Join(do(), durable.Unlock(folder), folder.Close())
}
