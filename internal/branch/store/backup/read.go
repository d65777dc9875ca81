package backup

import (
	"archive/tar"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// ErrPartial says that a backup can be restored, but lacks something that its branch once had.
var ErrPartial = errors.New("the backup is partial")

func formatSum(sum hash.Hash32) string { return fmt.Sprintf("crc32c %08x", sum.Sum32()) }

var errCutShort = errors.New("the backup is cut short")

// ErrNoBackup says that a file does not even start as a backup does.
var ErrNoBackup = errors.New("it is not a backup")

// Check reads a backup to its end, and says if it is not whole, or not what the branch sent. It gives
// checkState a folder with only the state file. It returns ErrPartial only for a backup that is otherwise sound.
func Check(backup io.Reader, checkState func(disk.Folder) error) error {
	archive, sum := tar.NewReader(backup), crc32.New(disk.Castagnoli)
	for {
		header, err := archive.Next()
		if err != nil {
			return fmt.Errorf("%w: %w", errCutShort, err)
		}
		if header.Name != disk.StateName {
			if _, err := io.Copy(sum, archive); err != nil {
				return fmt.Errorf("%w: %w", errCutShort, err)
			}
			continue
		}
		if sent, found := header.PAXRecords[sumRecord]; found && sent != formatSum(sum) {
			return errors.New("the backup was damaged on its way")
		}
		state, err := keepState(archive)
		if err == nil {
			err = checkState(state)
		}
		if err != nil {
			return err
		}
		if _, err := archive.Next(); err != io.EOF {
			return errors.Join(errCutShort, err)
		}
		if lacks := header.PAXRecords[lacksRecord]; lacks != "" {
			return fmt.Errorf("%w: %s", ErrPartial, lacks)
		}
		return nil
	}
}

// Unpack writes all of a backup to f but its state file, which it returns in a folder in memory.
func Unpack(f disk.Folder, backup io.Reader) (state disk.Folder, _ error) {
	for archive := tar.NewReader(backup); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return state, errCutShort
		} else if err != nil {
			return state, err
		}
		if header.Name == disk.StateName {
			return keepState(archive)
		}
		kind, _, ours := disk.ParseName(header.Name)
		if !ours {
			return state, fmt.Errorf("%q is not a file of a data folder", header.Name)
		}
		var contents io.Reader = archive
		if kind == disk.LogKind { // the restore adds a segment after all of them
			contents, err = disk.AsFollowed(header.Name, archive)
			if err != nil {
				return state, err
			}
		}
		if err := f.CopyIn(header.Name, contents); err != nil {
			return state, err
		}
	}
}

// keepState puts the contents of a state file into a new folder in memory.
func keepState(contents io.Reader) (disk.Folder, error) {
	inMemory := disk.Folder{FS: vfs.NewMem()}
	return inMemory, inMemory.CopyIn(disk.StateName, contents)
}

// An archiveFS lets the files of a backup be read in place. It can do nothing else.
type archiveFS struct {
	vfs.FS
	files map[string]archiveFile
}

type archiveFile struct {
	vfs.File
	header   *tar.Header
	contents *io.SectionReader
}

// Open returns the files of a backup as a folder that can only be read.
func Open(backup *io.SectionReader) (disk.Folder, error) {
	a := archiveFS{vfs.NewMem(), map[string]archiveFile{}}
	f := disk.Folder{FS: a}
	for archive := tar.NewReader(backup); ; {
		header, err := archive.Next()
		if errors.As(err, new(*fs.PathError)) {
			return f, err
		}
		if len(a.files) == 0 && (err != nil || !disk.IsStoreFile(header.Name)) {
			return f, ErrNoBackup
		}
		if err != nil {
			return f, nil // whoever needs the rest will find it missing
		}
		at, _ := backup.Seek(0, io.SeekCurrent) // that cannot fail
		a.files[header.Name] = archiveFile{header: header, contents: io.NewSectionReader(backup, at, header.Size)}
	}
}

func (a archiveFS) List(string) ([]string, error) { return slices.Collect(maps.Keys(a.files)), nil }

func (a archiveFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, found := a.files[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	return file, nil
}

func (f archiveFile) ReadAt(b []byte, at int64) (int, error) { return f.contents.ReadAt(b, at) }
func (f archiveFile) Stat() (vfs.FileInfo, error)            { return archiveInfo{f.header.FileInfo()}, nil }
func (archiveFile) Close() error                             { return nil }

type archiveInfo struct{ fs.FileInfo }

func (archiveInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
