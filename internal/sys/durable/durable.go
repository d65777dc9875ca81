// Package durable has the steps that make a file outlast a power cut, and the lock that keeps it to one writer.
//
// Syncing a file saves its contents but not its name. A new, renamed or removed file
// therefore also needs a sync of its folder. The store has its own version of this, on
// a file system that tests can replace.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// Sync syncs the file or folder at path.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// TemporarySuffix follows a file's name while its next contents are being written.
const TemporarySuffix = ".new"

// Replace gives a private file new contents, all or nothing, and syncs it and its folder. It is for one writer at a time.
func Replace(path string, data []byte) error {
	return ReplaceWith(path, func(string) []byte { return data }, os.Rename)
}

// ReplaceWith is Replace for contents that depend on the temporary file, and another way to put that in place.
// It leaves the temporary file if install fails, since it may then be what was at path.
func ReplaceWith(path string, contents func(temporary string) []byte, install func(temporary, path string) error) error {
	temporary := path + TemporarySuffix
	_ = os.Remove(temporary) // if it stays, the next line fails
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents(temporary))
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		_ = os.Remove(temporary)
		return err
	}
	if err := install(temporary, path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}
