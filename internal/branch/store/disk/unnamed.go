package disk

import (
	"bufio"
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteUnnamed writes blocks to a file that has no name, and opens it. Closing it frees its room, as does a crash.
// It is for what can be made again, so it is not synced. The file has the name, with TempSuffix, only for a moment.
func (f Folder) WriteUnnamed(name string, fill func(add func(block []byte) error) error) (*BlockFile, error) {
	path := f.Path(name + TempSuffix)
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_ = f.FS.Remove(path) // or else a sweep will
	b, out := &BlockFile{folder: f, Name: name, File: file, Format: Format, Offsets: []int64{0}}, bufio.NewWriterSize(file, 64<<10)
	var sealed []byte
	err = fill(func(block []byte) error {
		sealed = Seal(name, b.Size, append(sealed[:0], block...))
		b.Size += int64(len(sealed))
		b.Offsets = append(b.Offsets, b.Size)
		_, err := out.Write(sealed)
		return err
	})
	if err := cmp.Or(err, out.Flush()); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}
