package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/sys/durable"
)

// Squid opens its logs again at each rotation, as its own user, and crashes if it cannot. So it must
// be able to make a spool that was deleted. It may not write to the folder of the other spools,
// where it could leave a link for nginx to open as root. Its spool has a folder of its own:
//
//	squid.spool                  a link to the file, for people and for Squid's earlier settings
//	squid.spool.d/squid.spool    the file
//
// Commands are given the first path, and Locate finds the second. Squid's user may put anything in
// that folder, so no link there is followed.

const (
	folderSuffix = ".d"
	// squidsName is the spool that needs a folder, and squidsUser is Debian's user for Squid.
	squidsName, squidsUser = "squid" + Suffix, "proxy"
)

// Locate returns the path of a spool's file, which is in the spool's own folder if it has one.
func Locate(path string) string {
	if !inOwnFolder(path) && (hasFolder(path) || hasLink(path)) { // either may have been deleted
		return filepath.Join(filepath.Dir(path), linkTarget(path))
	}
	return path
}

func linkTarget(path string) string {
	return filepath.Join(filepath.Base(path)+folderSuffix, filepath.Base(path))
}

func hasLink(path string) bool {
	target, _ := os.Readlink(path)
	return target == linkTarget(path)
}

func hasFolder(path string) bool {
	info, err := os.Lstat(path + folderSuffix)
	return err == nil && info.IsDir()
}

func inOwnFolder(path string) bool { return strings.HasSuffix(filepath.Dir(path), Suffix+folderSuffix) }

// MakeSquidsFolder gives squid.spool its own folder, and does nothing for any other spool. An
// existing file keeps its inode, so whoever has it open goes on. It can be cut short and run again.
func MakeSquidsFolder(path string) error {
	if filepath.Base(path) != squidsName || inOwnFolder(path) {
		return nil
	}
	if !hasFolder(path) {
		if err := makeFolder(path); err != nil {
			return fmt.Errorf("making a folder for %s: %w", path, err)
		}
	}
	if hasLink(path) {
		return nil
	}
	if err := renameio.Symlink(linkTarget(path), path); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

// makeFolder builds the folder under another name, so that Locate never finds it without the file.
func makeFolder(path string) error {
	draft, err := os.MkdirTemp(filepath.Dir(path), ".folder")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	owner := -1
	if squid, err := user.Lookup(squidsUser); err == nil && os.Geteuid() == 0 {
		owner, _ = strconv.Atoi(squid.Uid) // it is a number on Linux
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
		if err := os.Link(path, filepath.Join(draft, squidsName)); err != nil {
			return err
		}
		if uid := ownerOf(info); uid != 0 && os.Geteuid() == 0 {
			owner = uid
		}
	}
	if err := errors.Join(os.Chmod(draft, 0o755), os.Chown(draft, owner, -1), durable.Sync(draft)); err != nil {
		return err
	}
	return os.Rename(draft, path+folderSuffix)
}

func ownerOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// checkNotPlanted refuses a hard link to somebody else's file in a spool's own folder.
func checkNotPlanted(path string, file fs.FileInfo) error {
	if !inOwnFolder(path) || file.Sys().(*syscall.Stat_t).Nlink < 2 {
		return nil
	}
	folder, err := os.Stat(filepath.Dir(path))
	if err != nil || ownerOf(folder) == ownerOf(file) {
		return err
	}
	// MakeSquidsFolder has yet to put a link in the place of the file's first name.
	if first, err := os.Lstat(strings.TrimSuffix(filepath.Dir(path), folderSuffix)); err == nil && os.SameFile(first, file) {
		return nil
	}
	return fmt.Errorf("%s is a link to another user's file", path)
}

// giveToFoldersOwner lets Squid open a spool that root has just made in its folder.
func (f *file) giveToFoldersOwner() error {
	if !inOwnFolder(f.path) || os.Geteuid() != 0 {
		return nil
	}
	folder, err := os.Stat(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return f.fd.Chown(ownerOf(folder), -1)
}

// giveBackToSquid undoes a chown to root or a chmod, as by a restore, which would crash Squid at its
// next rotation. A keeper that is not root fails with fs.ErrPermission, and its unit then runs one that is.
func (f *file) giveBackToSquid() error {
	squid, err := user.Lookup(squidsUser)
	if err != nil || !inOwnFolder(f.path) {
		return nil
	}
	info, err := f.fd.Stat()
	folder, noFolder := os.Lstat(filepath.Dir(f.path))
	if err != nil || noFolder != nil || info.Sys().(*syscall.Stat_t).Nlink != 1 {
		return errors.Join(err, noFolder)
	}
	owner := ownerOf(folder)
	if owner == 0 {
		owner, _ = strconv.Atoi(squid.Uid) // it is a number on Linux
		owner = cmp.Or(ownerOf(info), owner)
		err = os.Lchown(filepath.Dir(f.path), owner, -1)
	}
	if ownerOf(info) == 0 {
		err = errors.Join(err, f.fd.Chown(owner, -1))
	}
	const readWrite = 0o600
	if info.Mode().Perm()&readWrite != readWrite {
		err = errors.Join(err, f.fd.Chmod(info.Mode().Perm()|readWrite))
	}
	return err
}
