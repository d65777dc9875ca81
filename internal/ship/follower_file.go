package ship

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/sys/lease"
)

// An identity tells a file from others, whatever its name. It has no device, whose number can
// change with a reboot.
type identity struct {
	Inode uint64 `json:"inode"`
	// Born tells apart two files that have had one inode. It is 0 where the file system does not keep it.
	Born int64 `json:"born,omitzero"`
}

func (id identity) is(other identity) bool {
	return id.Inode == other.Inode && (id.Born == other.Born || id.Born == 0)
}

// A version tells whether a file has changed.
type version struct {
	Size     int64 `json:"size"`
	Modified int64 `json:"modified"`
}

type stat struct {
	identity
	version
	regular, deleted bool
	// changed is when it was last written or renamed, in Unix nanoseconds.
	changed int64
}

func statAt(dir int, path string, flags int) (stat, error) {
	var x unix.Statx_t
	if err := unix.Statx(dir, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &x); err != nil {
		return stat{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	s := stat{
		identity: identity{Inode: x.Ino}, version: version{int64(x.Size), x.Mtime.Sec*1e9 + int64(x.Mtime.Nsec)},
		regular: x.Mode&unix.S_IFMT == unix.S_IFREG, deleted: x.Nlink == 0, changed: x.Ctime.Sec*1e9 + int64(x.Ctime.Nsec),
	}
	if x.Mask&unix.STATX_BTIME != 0 {
		s.Born = x.Btime.Sec*1e9 + int64(x.Btime.Nsec)
	}
	return s, nil
}

func statPath(path string) (stat, error) { return statAt(unix.AT_FDCWD, path, 0) }

// A file is an open log file, read by offsets in its text.
type file struct {
	disk *os.File
	now  stat // at the last refresh

	// An encoded file, such as a compressed one, can only be read forwards. ahead is the text from
	// offset start up to where stream stands. The stream was opened when the file had openedSize.
	encoded    bool
	stream     io.Reader
	start      int64
	ahead      []byte
	ended      error
	openedSize int64
	// current is the last time at which the stream was known to have all of the file.
	current time.Time
	// notBefore spaces out the passes over an encoded file that keeps growing.
	notBefore time.Time
}

// openingBytes is how much of a file shows its encoding.
const openingBytes = 512

func openFile(path string) (*file, error) {
	disk, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	f := &file{disk: disk}
	err = f.refresh()
	if err == nil && !f.now.regular {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	if err != nil {
		disk.Close()
		return nil, err
	}
	return f, nil
}

func (f *file) refresh() (err error) {
	before := f.now.Size
	s, err := statAt(int(f.disk.Fd()), "", unix.AT_EMPTY_PATH)
	if err == nil && s.Size == 0 && s.Modified != f.now.Modified {
		// A write changes the time before the size. This seek waits for one that is under way.
		_, _ = f.disk.Seek(0, unix.SEEK_DATA)
		s.Size, err = f.disk.Seek(0, io.SeekEnd)
	}
	if err != nil {
		return err
	}
	f.now = s
	if s.Size != before && (before < openingBytes || s.Size < before) {
		opening, err := readUpTo(f.disk, 0, openingBytes)
		f.encoded, f.stream = accesslog.Encoded(opening), nil
		return err
	}
	return nil
}

func (f *file) hasWriter() (has, known bool) { return lease.HasWriter(f.disk) }

// sync puts the file on disk. One on a read-only medium is there already.
func (f *file) sync() error {
	if err := syncData(f.disk); !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) {
		return err
	}
	return nil
}

func readUpTo(f *os.File, offset, size int64) ([]byte, error) {
	data := make([]byte, max(size, 0))
	n, err := f.ReadAt(data, offset)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

// An undecodable error says why an encoded file's text ends before the file does.
type undecodable struct{ error }

// text returns size bytes from an offset, or fewer at the end of the file. It may return some
// together with an undecodable.
func (f *file) text(offset, size int64) ([]byte, error) {
	if !f.encoded {
		return readUpTo(f.disk, offset, min(size, f.now.Size-offset))
	}
	if began := time.Now(); f.stream == nil || offset < f.start || f.isBehind() && began.After(f.notBefore) {
		f.start, f.ahead, f.openedSize, f.current = 0, nil, f.now.Size, began
		f.stream, f.ended = accesslog.Open(io.NewSectionReader(f.disk, 0, math.MaxInt64))
		defer func() { f.notBefore = time.Now().Add(20*time.Since(began) - pollEvery) }()
	}
	if end := f.start + int64(len(f.ahead)); offset > end {
		var skipped int64
		if f.ended == nil {
			skipped, f.ended = io.CopyN(io.Discard, f.stream, offset-end)
		}
		f.start, f.ahead = end+skipped, nil
	} else {
		f.start, f.ahead = offset, f.ahead[offset-f.start:]
	}
	if wanted := size - int64(len(f.ahead)); f.ended == nil && wanted > 0 {
		text := bytes.NewBuffer(slices.Grow(slices.Clip(f.ahead), int(wanted)+bytes.MinRead))
		_, f.ended = io.CopyN(text, f.stream, wanted)
		f.ahead = text.Bytes()
	}
	if int64(len(f.ahead)) >= size {
		return f.ahead[:size], nil
	} else if f.ended == io.EOF {
		return f.ahead, nil
	}
	return f.ahead, undecodable{f.ended}
}

// isBehind reports whether an encoded file has changed since its text was found to end.
func (f *file) isBehind() bool { return f.encoded && f.ended != nil && f.openedSize != f.now.Size }

// decodable is like text, but takes a file to end where it cannot be decoded. Its own reading reports that.
func (f *file) decodable(offset, size int64) ([]byte, error) {
	text, err := f.text(offset, size)
	if errors.As(err, new(undecodable)) {
		err = nil
	}
	return text, err
}
