package totals

// A backup is the records one after another, and then an empty one that marks the end. Nothing in it points to
// anything else, so damage costs only the records that it hits. A restore merges it into the store, and so loses nothing.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// FileName is that of a backup which a coordinator finds in its data folder and merges. It was the store itself in the first format.
const FileName = "totals.db"

// Backup writes the sound records, or nothing if there are none.
func (s *Store) Backup(w io.Writer) error {
	heads, err := s.Heads()
	if err != nil || len(heads) == 0 {
		return err
	}
	for _, h := range heads {
		data, err := s.Bytes(h.Period)
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
	}
	_, err = w.Write(new(Record).encode(s.fleet))
	return err
}

// A Backup is an open file of either format.
type Backup struct {
	file io.ReaderAt
	// places has where each record is. Several for one key are to be merged.
	places map[key][]place
	// Whole means that the file has its end, and Damaged that some of it could not be read.
	Whole, Damaged bool
}

type place struct {
	offset, bytes int64
	checksum      uint64
	firstFormat   bool
}

// ReadBackup finds the sound records of a file.
func ReadBackup(file *os.File) (*Backup, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := &Backup{file: file, places: map[key][]place{}}
	offset, size := b.findFirstFormat(info.Size()), info.Size()
	for offset < size {
		h, ok := readHeader(b.bytesAt(offset, headerBytes))
		at := place{offset: offset, bytes: headerBytes + int64(h.BodyBytes), checksum: h.Checksum}
		if ok && offset+at.bytes <= size {
			_, err = check(h.Key, b.bytesAt(offset, at.bytes))
		}
		switch {
		case !ok || offset+at.bytes > size || err != nil:
			b.Damaged, offset = true, b.nextMagic(offset+1, size)
		case h.Key.Period == Period{}:
			b.Whole, offset = true, offset+at.bytes
		default:
			b.places[h.Key], offset = append(b.places[h.Key], at), offset+at.bytes
		}
	}
	if len(b.places) == 0 && !b.Whole && size > 0 {
		return nil, errors.New("it is damaged throughout, or is no file of stored totals")
	}
	return b, nil
}

// bytesAt leaves zeros where the file cannot be read. Those fail a checksum like any other damage.
func (b *Backup) bytesAt(offset, n int64) []byte {
	data := make([]byte, n)
	_, _ = b.file.ReadAt(data, offset)
	return data
}

// nextMagic returns the first offset, from one on, at which a record may start.
func (b *Backup) nextMagic(offset, size int64) int64 {
	const step = 4096
	for ; offset < size; offset += step {
		if i := bytes.Index(b.bytesAt(offset, step+int64(len(magic))), magic[:]); i >= 0 {
			return offset + int64(i)
		}
	}
	return size
}

// Periods returns how many it has.
func (b *Backup) Periods() int { return len(b.places) }

func (b *Backup) keys() []key {
	return slices.SortedFunc(maps.Keys(b.places), func(x, y key) int { return comparePeriods(x.Period, y.Period) })
}

// record returns one that is empty if the file has none.
func (b *Backup) record(k key) (*Record, error) {
	merged := &Record{Period: k.Period}
	for _, at := range b.places[k] {
		read := decode
		if at.firstFormat {
			read = decodeFirstFormat
		}
		r, err := read(k, b.bytesAt(at.offset, at.bytes), nil)
		if err != nil {
			return nil, err
		}
		merged.merge(r)
	}
	return merged, nil
}

// Inherit writes the records of an older backup that add anything to this one's, and returns how many. They belong at the end of its file.
func (b *Backup) Inherit(older *Backup, w io.Writer) (inherited int, _ error) {
	sameBytes := func(x, y place) bool { return x.checksum == y.checksum }
	for _, k := range older.keys() {
		if slices.EqualFunc(older.places[k], b.places[k], sameBytes) {
			continue
		}
		has, errNew := b.record(k)
		merged, errOld := older.record(k)
		if err := errors.Join(errNew, errOld); err != nil {
			return inherited, err
		}
		merged.merge(has)
		if merged.Top == has.Top && slices.Equal(merged.Entries, has.Entries) {
			continue
		}
		if _, err := w.Write(merged.encode(k.Fleet)); err != nil {
			return inherited, err
		}
		inherited++
	}
	return inherited, nil
}

// Absorb merges the data folder's FileName, if there is one, and then deletes it. One that it cannot use in full stays, and
// is not read again. It calls reportable, perhaps more than once, when only hours are left to merge. It is for one caller at a time.
func (s *Store) Absorb(ctx context.Context, reportable func()) error {
	defer reportable()
	path := filepath.Join(s.config.Dir, FileName)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && isUnchanged(info, s.absorbed) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	b, err := ReadBackup(file)
	if err != nil {
		s.absorbed = info
		return fmt.Errorf("%s: %w; restore it from a backup, or delete it", path, err)
	}
	var unused error
	for _, k := range b.keys() {
		if k.Kind == Hour {
			reportable()
		}
		r, err := b.record(k)
		if k.Fleet != s.fleet && k.Fleet != unknownFleet {
			err = errors.New("some of its records are of another fleet")
		}
		if err != nil {
			unused = err
		} else if err := cmp.Or(ctx.Err(), s.Add(r)); err != nil {
			return err
		}
	}
	if b.Damaged || !b.Whole {
		unused = errors.New("it is damaged or cut short")
	}
	if unused != nil {
		s.absorbed = info
		return fmt.Errorf("%s: %w; the rest has been merged, so it may be deleted", path, unused)
	}
	// Somebody may have put another backup there meanwhile.
	if now, err := os.Stat(path); err != nil || !isUnchanged(now, info) {
		return nil
	}
	s.config.Log.Info("merged a file of totals into the store", "file", path, "periods", b.Periods())
	return os.Remove(path)
}

func isUnchanged(now, before fs.FileInfo) bool {
	return before != nil && os.SameFile(now, before) && now.Size() == before.Size() && now.ModTime().Equal(before.ModTime())
}
