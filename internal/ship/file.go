package ship

import (
	"bufio"
	"cmp"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// rotatedSuffix is what rotation adds to a log's name: a count or a date, then perhaps a compressor's ending.
var rotatedSuffix = regexp.MustCompile(`^[.-](\d[\d._T-]*)(?:\.(gz|zst|bz2|xz|lz4))?$`)

// A name is one file of a log's series, as the folder lists it.
type name struct {
	path       string
	stamp      string // the count or date; empty for the live file
	compressor string
	inode      uint64
	// size and modified are set for a compressed file, whose content its name thus settles.
	size, modified int64
}

func (n name) live() bool { return n.stamp == "" }

// list returns the live file and those rotated from it, oldest first.
func list(live string) ([]name, error) {
	dir, base := filepath.Dir(live), filepath.Base(live)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var names []name
	for _, entry := range entries {
		n := name{path: filepath.Join(dir, entry.Name())}
		suffix, ours := strings.CutPrefix(entry.Name(), base)
		if m := rotatedSuffix.FindStringSubmatch(suffix); ours && m != nil {
			n.stamp, n.compressor = m[1], m[2]
		} else if !ours || suffix != "" {
			continue
		}
		if info, err := os.Stat(n.path); err == nil && info.Mode().IsRegular() {
			if n.inode = inode(info); n.compressor != "" {
				n.size, n.modified = info.Size(), info.ModTime().UnixNano()
			}
			names = append(names, n)
		} else if err == nil || !errors.Is(err, fs.ErrNotExist) {
			return nil, cmp.Or(err, fmt.Errorf("%s is not a regular file", n.path))
		}
	}
	slices.SortFunc(names, byAge)
	// While a file is being compressed it is there twice, and only the plain one is whole.
	return slices.CompactFunc(names, func(a, b name) bool { return a.stamp == b.stamp }), nil
}

// byAge puts counts in falling order, then dates in rising order, then the live file.
func byAge(a, b name) int {
	rank := func(n name) int {
		switch {
		case n.live():
			return 2
		case len(n.stamp) > 4:
			return 1
		}
		return 0
	}
	order := strings.Compare(a.stamp, b.stamp)
	if rank(a) == 0 {
		order = -cmp.Or(cmp.Compare(len(a.stamp), len(b.stamp)), order)
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), order, strings.Compare(a.compressor, b.compressor))
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// A file is an open log file, read by offsets in its uncompressed content.
type file struct {
	name
	disk *os.File
	head []byte // its first headBytes at most, when it was opened

	// A compressed file can only be read forwards. ahead is the content from
	// offset start up to where stream stands.
	stream io.ReadCloser
	start  int64
	ahead  []byte
}

// errRotating means that the files changed while they were being looked at.
var errRotating = errors.New("the log is being rotated")

// open opens a file, and reads its head unless that is given.
func open(n name, head []byte) (*file, error) {
	disk, err := os.Open(n.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errRotating
	} else if err != nil {
		return nil, err
	}
	f := &file{name: n, disk: disk, head: head}
	info, err := disk.Stat()
	if err == nil && inode(info) != n.inode {
		err = errRotating
	}
	if err == nil && head == nil {
		f.head, err = f.read(0, headBytes)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *file) close() {
	if f.stream != nil {
		f.stream.Close()
	}
	f.disk.Close()
}

// sync puts the file on disk. One on a read-only medium is there already.
func (f *file) sync() error {
	if err := f.disk.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// read returns size bytes from offset, or fewer at the end of the file.
func (f *file) read(offset, size int64) ([]byte, error) {
	if f.compressor != "" {
		data, err := f.inflate(offset, size)
		if err != nil {
			f.start = math.MaxInt64 // the stream is of no more use
			return nil, fmt.Errorf("%s: %w", f.path, err)
		}
		return data, nil
	}
	info, err := f.disk.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(size, info.Size()-offset)))
	n, err := f.disk.ReadAt(data, offset)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

func (f *file) inflate(offset, size int64) ([]byte, error) {
	if f.stream == nil || offset < f.start {
		if err := f.rewind(); err != nil {
			return nil, err
		}
	}
	end := f.start + int64(len(f.ahead))
	if offset > end {
		skipped, err := io.Copy(io.Discard, io.LimitReader(f.stream, offset-end))
		f.start, f.ahead = end+skipped, nil
		if err != nil || f.start < offset {
			return nil, err
		}
	}
	f.start, f.ahead = offset, f.ahead[offset-f.start:]
	more, err := io.ReadAll(io.LimitReader(f.stream, size-int64(len(f.ahead))))
	f.ahead = append(f.ahead, more...)
	return f.ahead[:min(size, int64(len(f.ahead)))], err
}

func (f *file) rewind() error {
	if f.stream != nil {
		f.stream.Close()
	}
	f.stream, f.start, f.ahead = nil, 0, nil
	packed := io.NewSectionReader(f.disk, 0, math.MaxInt64)
	switch f.compressor {
	case "gz":
		r, err := gzip.NewReader(packed)
		if err != nil {
			return err
		}
		f.stream = r
	case "zst":
		r, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		f.stream = r.IOReadCloser()
	case "bz2":
		f.stream = io.NopCloser(bzip2.NewReader(packed))
	case "xz":
		r, err := xz.NewReader(bufio.NewReader(packed))
		if err != nil {
			return err
		}
		f.stream = io.NopCloser(r)
	default:
		return errors.New("only gzip, zstd, bzip2 and xz can be read: decompress it where it is")
	}
	return nil
}
