// Package disk has the files of a branch's data folder: their names, checksums and lock, the log,
// and the files of blocks. It does not know what an entry of the log means. See docs/internals/format.md.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/sys/datafolder"
)

// The header of every file has the format in which it was written. New files have Format.
const (
	oldestFormat    = 1
	PackedFormat    = 3 // the first whose columns are packed
	BasedFormat     = 4 // the first whose files of counters name their base
	watermarkFormat = 5 // the first whose watermark is synced before an acknowledgement
	Format          = 11
)

// The files of a data folder. All but the first two are numbered.
const (
	LockName     = "lock"
	StateName    = datafolder.BranchFile
	LogKind      = "log"
	KeysKind     = "keys"
	ValuesKind   = "values"
	BaselineKind = "mark" // format 1's word, which the files' checksums cover
	RunKind      = "tail"
	MovedKind    = "moved"
	DeadKind     = "dead"
	DigestsKind  = "digests"
	TempSuffix   = ".tmp"
)

func FileName(kind string, number uint64) string { return fmt.Sprintf("%s-%012d", kind, number) }

func ParseName(name string) (kind string, number uint64, ok bool) {
	kind, digits, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	return kind, number, err == nil && len(digits) == 12 && (kind == LogKind || kind == KeysKind || kind == ValuesKind || kind == BaselineKind || kind == DigestsKind || IsTailKind(kind))
}

func IsTailKind(kind string) bool { return kind == RunKind || kind == MovedKind || kind == DeadKind }

func IsStoreFile(name string) bool {
	_, _, numbered := ParseName(name)
	return numbered || name == StateName
}

var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers some bytes and the place where they belong, so that good
// bytes in the wrong place fail it too.
func checksum(name string, offset int64, b []byte) uint32 {
	place := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 32), name...), uint64(offset))
	return crc32.Update(crc32.Checksum(place, Castagnoli), Castagnoli, b)
}

// Seal appends the checksum of b.
func Seal(name string, offset int64, b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, checksum(name, offset, b))
}

// unseal checks and removes what seal added.
func (f Folder) unseal(name string, offset int64, b []byte) ([]byte, error) {
	n := len(b) - 4
	if n < 0 || binary.LittleEndian.Uint32(b[n:]) != checksum(name, offset, b[:n]) {
		return nil, f.Damage(name, offset, "the checksum of %d bytes does not match", len(b))
	}
	return b[:n], nil
}

const (
	Magic       = "treetop\x00"
	HeaderBytes = 16
)

func fileHeader(name string) []byte {
	return Seal(name, 0, binary.LittleEndian.AppendUint32([]byte(Magic), Format))
}

// A Folder is a data folder on some file system.
type Folder struct {
	FS  vfs.FS
	Dir string
}

func (f Folder) Path(name string) string { return f.FS.PathJoin(f.Dir, name) }

func (f Folder) Damage(name string, offset int64, format string, args ...any) error {
	return &DamageError{f.Path(name), offset, fmt.Sprintf(format, args...)}
}

// Create creates the folder and any parents so that they survive a power loss.
func (f Folder) Create() error {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	for dir := f.Dir; f.FS.PathDir(dir) != dir; {
		dir = f.FS.PathDir(dir)
		// A parent that we may not read, or on a read-only image, is not one that we made.
		if err := (Folder{f.FS, dir}).Sync(); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

func (f Folder) Sync() error {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// publish writes a file under a temporary name, syncs it and renames it, so a
// file under its own name is whole. The caller syncs the folder.
func (f Folder) publish(name string, write func(vfs.File) error) error {
	temp := f.Path(name + TempSuffix)
	file, err := f.FS.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = f.FS.Rename(temp, f.Path(name))
	}
	if err != nil {
		_ = f.FS.Remove(temp) // or else a sweep will
	}
	return err
}

// open opens a file that must exist, checks its header, and returns its size and format.
func (f Folder) open(name string) (_ vfs.File, size int64, format uint32, _ error) {
	file, err := f.FS.Open(f.Path(name), keepAccessTime{})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, 0, f.Damage(name, 0, "the file is missing")
	} else if err != nil {
		return nil, 0, 0, err
	}
	info, err := file.Stat()
	if err == nil {
		format, err = f.readFormat(file, name)
	}
	if err != nil {
		file.Close()
		return nil, 0, 0, err
	}
	return file, info.Size(), format, nil
}

func (f Folder) readFormat(file vfs.File, name string) (uint32, error) {
	header, err := f.readSealed(file, name, 0, make([]byte, HeaderBytes))
	if err != nil {
		return 0, err
	}
	version := binary.LittleEndian.Uint32(header[len(Magic):])
	if version < oldestFormat || version > Format {
		return 0, fmt.Errorf("%s is from a newer release: it has format %d and this program reads formats %d to %d; run the release that wrote it", f.Path(name), version, oldestFormat, Format)
	}
	return version, nil
}

// readSealed fills buf from an offset, and returns it without its checksum.
func (f Folder) readSealed(file vfs.File, name string, offset int64, buf []byte) ([]byte, error) {
	if n, err := file.ReadAt(buf, offset); n < len(buf) {
		if err == nil || errors.Is(err, io.EOF) {
			return nil, f.Damage(name, offset, "the file is cut short")
		}
		return nil, fmt.Errorf("reading %s at offset %d: %w", f.Path(name), offset, err)
	}
	return f.unseal(name, offset, buf)
}

// StoreFiles lists those of the folder's files that belong to a store.
func (f Folder) StoreFiles() ([]string, error) {
	names, err := f.FS.List(f.Dir)
	return slices.DeleteFunc(names, func(name string) bool { return !IsStoreFile(name) }), err
}

// CopyIn publishes a file. The caller syncs the folder.
func (f Folder) CopyIn(name string, contents io.Reader) error {
	return f.publish(name, func(file vfs.File) error {
		_, err := io.Copy(struct{ io.Writer }{file}, contents)
		return err
	})
}
