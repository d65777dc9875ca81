package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/sys/datafolder"
)

// The header of every file has the format in which it was written.
const (
	oldestFormat    = 1
	packedFormat    = 3 // the first whose columns are packed
	basedFormat     = 4 // the first whose files of counters name their base
	watermarkFormat = 5 // the first whose watermark is synced before an acknowledgement
	formatVersion   = 10
)

// The files of a data folder. All but the first two are numbered.
const (
	lockName     = "lock"
	stateName    = datafolder.BranchFile
	logKind      = "log"
	keysKind     = "keys"
	valuesKind   = "values"
	baselineKind = "mark" // format 1's word, which the files' checksums cover
	runKind      = "tail"
	movedKind    = "moved"
	deadKind     = "dead"
	digestsKind  = "digests"
	tempSuffix   = ".tmp"
)

func fileName(kind string, number uint64) string { return fmt.Sprintf("%s-%012d", kind, number) }

func parseName(name string) (kind string, number uint64, ok bool) {
	kind, digits, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	return kind, number, err == nil && len(digits) == 12 && (kind == logKind || kind == keysKind || kind == valuesKind || kind == baselineKind || kind == digestsKind || isTailKind(kind))
}

func isTailKind(kind string) bool { return kind == runKind || kind == movedKind || kind == deadKind }

func isStoreFile(name string) bool {
	_, _, numbered := parseName(name)
	return numbered || name == stateName
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers some bytes and the place where they belong, so that good
// bytes in the wrong place fail it too.
func checksum(name string, offset int64, b []byte) uint32 {
	place := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 32), name...), uint64(offset))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, b)
}

// seal appends the checksum of b.
func seal(name string, offset int64, b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, checksum(name, offset, b))
}

// unseal checks and removes what seal added.
func (f folder) unseal(name string, offset int64, b []byte) ([]byte, error) {
	n := len(b) - 4
	if n < 0 || binary.LittleEndian.Uint32(b[n:]) != checksum(name, offset, b[:n]) {
		return nil, f.damage(name, offset, "the checksum of %d bytes does not match", len(b))
	}
	return b[:n], nil
}

const (
	magic       = "treetop\x00"
	headerBytes = 16
)

func fileHeader(name string) []byte {
	return seal(name, 0, binary.LittleEndian.AppendUint32([]byte(magic), formatVersion))
}

// A folder is a data folder on some file system.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) damage(name string, offset int64, format string, args ...any) error {
	return &DamageError{f.path(name), offset, fmt.Sprintf(format, args...)}
}

// make creates the folder and any parents so that they survive a power loss.
func (f folder) make() error {
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	for dir := f.dir; f.fs.PathDir(dir) != dir; {
		dir = f.fs.PathDir(dir)
		// A parent that we may not read, or on a read-only image, is not one that we made.
		if err := (folder{f.fs, dir}).sync(); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// publish writes a file under a temporary name, syncs it and renames it, so a
// file under its own name is whole. The caller syncs the folder.
func (f folder) publish(name string, write func(vfs.File) error) error {
	temp := f.path(name + tempSuffix)
	file, err := f.fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = f.fs.Rename(temp, f.path(name))
	}
	if err != nil {
		_ = f.fs.Remove(temp) // or else a sweep will
	}
	return err
}

// open opens a file that must exist, checks its header, and returns its size and format.
func (f folder) open(name string) (_ vfs.File, size int64, format uint32, _ error) {
	file, err := f.fs.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, 0, f.damage(name, 0, "the file is missing")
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

func (f folder) readFormat(file vfs.File, name string) (uint32, error) {
	header, err := f.readSealed(file, name, 0, make([]byte, headerBytes))
	if err != nil {
		return 0, err
	}
	version := binary.LittleEndian.Uint32(header[len(magic):])
	if version < oldestFormat || version > formatVersion {
		return 0, fmt.Errorf("%s is from a newer release: it has format %d and this program reads formats %d to %d; run the release that wrote it", f.path(name), version, oldestFormat, formatVersion)
	}
	return version, nil
}

// readSealed fills buf from an offset, and returns it without its checksum.
func (f folder) readSealed(file vfs.File, name string, offset int64, buf []byte) ([]byte, error) {
	if n, err := file.ReadAt(buf, offset); n < len(buf) {
		if err == nil || errors.Is(err, io.EOF) {
			return nil, f.damage(name, offset, "the file is cut short")
		}
		return nil, fmt.Errorf("reading %s at offset %d: %w", f.path(name), offset, err)
	}
	return f.unseal(name, offset, buf)
}
