package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWhatRootRestoresBelongsToTheFoldersOwner(t *testing.T) {
	const owner = 54321
	dir := t.TempDir()
	if err := os.Chown(dir, owner, owner); err != nil {
		t.Skip("needs root")
	}
	path := filepath.Join(dir, "state")
	file, err := foldersOwn{vfs.Default}.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if info, err := os.Stat(path); err != nil || ownerOf(info) != owner {
		t.Errorf("got %+v, %v", info, err)
	}
}
