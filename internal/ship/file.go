package ship

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/sys/unix"
)

// decompressors are chosen by a file's first bytes, since logrotate can be told to give any ending.
var decompressors = map[string]func(io.Reader) (io.ReadCloser, error){
	"\x1f\x8b": func(packed io.Reader) (io.ReadCloser, error) { return gzip.NewReader(packed) },
	"BZh":      func(packed io.Reader) (io.ReadCloser, error) { return io.NopCloser(bzip2.NewReader(packed)), nil },
	"\xfd7zXZ": func(packed io.Reader) (io.ReadCloser, error) {
		r, err := xz.NewReader(bufio.NewReader(packed))
		return io.NopCloser(r), err
	},
	"\x28\xb5\x2f\xfd": func(packed io.Reader) (io.ReadCloser, error) {
		r, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		return r.IOReadCloser(), nil
	},
}

// errRotating means that the files changed while they were being looked at.
var errRotating = errors.New("the log is being rotated")

// A version tells whether a compressed file is still what it was, without decompressing it.
type version struct {
	Inode          uint64
	Size, Modified int64
}

// A file is an open log file, read by offsets in its uncompressed content.
type file struct {
	name
	disk    *os.File
	version version
	changed int64 // when it was last written or renamed
	// unlisted means that rotation has deleted it or moved it out of sight. borrowed means that disk is the source's to close.
	unlisted, borrowed bool
	// spent means that it was deleted with all its lines counted, and has been closed.
	spent bool

	// head is headOf its text, which starts at offset begin. Before it there are only
	// zeros: the hole that a truncation leaves if the writer does not append. It is empty until there is a whole line.
	head    []byte
	begin   int64
	binary  bool // it does not start as a log does
	garbled bool // it starts with bytes that are not text, and is too short to show whether it is binary
	hasHead bool // these have been read

	// A compressed file can only be read forwards. ahead is the content from
	// offset start up to where stream stands.
	decompress func(io.Reader) (io.ReadCloser, error)
	stream     io.ReadCloser
	start      int64
	ahead      []byte
}

func (f *file) compressed() bool { return f.decompress != nil }

func (f *file) isEmpty() bool { return f.hasHead && len(f.head) == 0 }

func open(n name) (*file, error) {
	disk, err := os.Open(n.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errRotating
	} else if err != nil {
		return nil, err
	}
	f := &file{name: n, disk: disk}
	if err := f.inspect(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *file) stat() error {
	info, err := f.disk.Stat()
	if err != nil {
		return err
	} else if idOf(info) != f.id {
		return errRotating
	}
	f.version = version{f.id.inode, info.Size(), info.ModTime().UnixNano()}
	f.changed = info.Sys().(*syscall.Stat_t).Ctim.Nano()
	return nil
}

func (f *file) inspect() error {
	if err := f.stat(); err != nil {
		return err
	}
	// A web client may choose how a log starts, so a magic number alone does not make a file compressed.
	if f.live && !compressedName.MatchString(f.path) {
		return nil
	}
	first, err := f.read(0, headBytes)
	for magic, decompress := range decompressors {
		if bytes.HasPrefix(first, []byte(magic)) && (bytes.ContainsFunc(first, isControl) || bytes.Contains(first, []byte{0})) {
			f.decompress = decompress
		}
	}
	return err
}

func (f *file) close() {
	if f.stream != nil {
		f.stream.Close()
	}
	if !f.borrowed {
		f.disk.Close()
	}
}

// born tells apart two files that have had one inode. It is 0 where the file system does not keep that time.
func (f *file) born() int64 {
	var stat unix.Statx_t
	if unix.Statx(int(f.disk.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

// hasWriter reports whether some process is known to have the file open for writing, since the kernel then refuses a lease.
// It tells only the file's owner, or a process with CAP_LEASE. A network's file system refuses leases for other reasons too.
func (f *file) hasWriter() bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.disk.Fd()), &system) != nil ||
		slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(system.Type)) {
		return false
	}
	_, err := unix.FcntlInt(f.disk.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(f.disk.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	}
	return errors.Is(err, unix.EAGAIN)
}

// deleted describes a file that has no name left. For any other it returns nil.
func deleted(disk *os.File) fs.FileInfo {
	if info, err := disk.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return info
	}
	return nil
}

// readHead sets head, begin and binary, once.
func (f *file) readHead() error {
	if f.hasHead {
		return nil
	}
	var begin int64
	if !f.compressed() {
		// A hole is as long as all that was ever logged, so it is worth not reading.
		if data, err := f.disk.Seek(0, unix.SEEK_DATA); err == nil {
			begin = data
		}
	}
	var text []byte
	for size := int64(4 * headBytes); len(headOf(text)) < headBytes; size = min(2*size, chunkBytes) {
		data, err := f.read(begin, size)
		if err != nil {
			return err
		}
		text = bytes.TrimLeft(data, "\x00")
		begin += int64(len(data) - len(text))
		if int64(len(data)) < size {
			break
		}
	}
	f.head, f.begin, f.binary, f.hasHead = headOf(text), begin, isBinary(text), true
	f.garbled = len(text) < garbledBytes && !startsAsText(text)
	return nil
}

// isBinary tells an unknown compression from a log. It also catches a file that shred has begun to
// overwrite, whose remaining lines would pass for new ones.
//
// A file is binary if its first 24 bytes are not text, and its first headBytes hold a control character.
// A web client can bring about the first, since some servers log bytes above 127 as they came. But servers escape control characters.
func isBinary(text []byte) bool {
	return !startsAsText(text) && bytes.ContainsFunc(text[:min(len(text), headBytes)], isControl)
}

// garbledBytes of noise are all but sure to hold a control character.
const garbledBytes = 256

func startsAsText(text []byte) bool {
	for at := 0; at < 24 && utf8.FullRune(text[at:]); {
		r, size := utf8.DecodeRune(text[at:])
		if r == utf8.RuneError || isControl(r) {
			return false
		}
		at += size
	}
	return true
}

// isControl reports whether r is a control character that no log has. Logs do have holes, tabs and colours.
func isControl(r rune) bool { return r < ' ' && !strings.ContainsRune("\x00\t\n\r\x1b", r) }

// checkHead returns errRotating if the file has been truncated or overwritten since its head was
// read. Both destroy the head first, so whatever was read before a check that passes belongs to that head.
func (f *file) checkHead() error {
	if f.compressed() {
		return nil
	}
	head, err := f.read(f.begin, int64(len(f.head)))
	if err == nil && !bytes.Equal(head, f.head) {
		return errRotating
	}
	return err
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
	if f.spent {
		return nil, errRotating
	}
	if f.compressed() {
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
	stream, err := f.decompress(io.NewSectionReader(f.disk, 0, math.MaxInt64))
	if err == nil {
		f.stream = stream
	}
	return err
}
