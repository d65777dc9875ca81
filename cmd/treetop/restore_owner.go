package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// foldersOwn gives each file that root creates to the owner of its folder, whose branch could not otherwise open it.
type foldersOwn struct{ vfs.FS }

func (fs foldersOwn) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || os.Geteuid() != 0 {
		return file, err
	}
	var folder syscall.Stat_t
	err = syscall.Stat(filepath.Dir(name), &folder)
	if err == nil && folder.Uid != 0 {
		err = syscall.Fchown(int(file.Fd()), int(folder.Uid), int(folder.Gid))
	}
	if err != nil {
		return nil, errors.Join(&os.PathError{Op: "chown", Path: name, Err: err}, file.Close())
	}
	return file, nil
}
