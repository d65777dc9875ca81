package roster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/sys/datafolder"
	"github.com/fernway/treetop/internal/sys/durable"
)

// FileName is the name of the store in a coordinator's data folder.
const FileName = datafolder.CoordinatorFile

// The file is fileTag, then each key and its value with a 4-byte length before either, then the CRC-32 of
// all that. It is only ever replaced whole, by renaming. So no crash leaves part of a write, and a file
// that fails its checksum is damaged: there is no older state in it to fall back on unnoticed.
// Format 1 has the same frame around other records.
const (
	anyFileTag = "treetop-fleet-v"
	fileTag    = anyFileTag + "2\n"
	v1FileTag  = anyFileTag + "1\n"
)

func hasFileTag(data []byte) bool {
	return bytes.HasPrefix(data, []byte(fileTag)) || bytes.HasPrefix(data, []byte(v1FileTag))
}

func hasChecksum(data []byte) bool {
	end := len(data) - crc32.Size
	return end >= len(fileTag) && crc32.ChecksumIEEE(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// ownFileKey is where the file names itself. Each write makes a new file, so a backup that is put back names another, even if it is written over the old one.
const ownFileKey = "own-file"

// DoubtsKey, in a coordinator's own store, is not empty while that coordinator waits for witnesses.
// A file that may be old gains it as it is opened, so no write can make the file look sound without storing the doubt.
const DoubtsKey = "doubts"

// RestoredKey, in a coordinator's own store, has when the file was last found to be a copy, in RFC 3339.
const RestoredKey = "restored"

// copiedDoubt is DoubtsKey's value in a file that is not the original.
const copiedDoubt = `{"copied":true}`

// A coordinator that has any branch writes the file each minute. One that is older than staleAfter may be from a snapshot of the disk.
const staleAfter = 3 * time.Minute

const temporarySuffix = durable.TemporarySuffix

const lockPatience = time.Second

var errInUse = errors.New("in use by another coordinator: stop it, or give this one its own --data")

type fileStore struct {
	path string
	// folder holds the lock, which the file cannot since it is replaced.
	folder *os.File

	// records is what the file holds. It is replaced, never changed.
	records atomic.Pointer[records]

	// mu lets one write run at a time.
	mu sync.Mutex
	// doubtful means that the last write failed, so the file may hold either state.
	doubtful, closed bool
	// seal is that of the file which the store last read or wrote.
	seal seal
	log  *slog.Logger
}

func isRecent(path string) bool {
	file, err := os.Stat(path)
	return err == nil && time.Since(file.ModTime()).Abs() < staleAfter
}

// identify tells a file from its copies, and from its hard links in other folders. It holds after a reboot, which may renumber the devices.
func identify(path string) []byte {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &stat) != nil {
		return nil
	}
	return fmt.Appendf(nil, "%016x%s %s", stat.Ino, birth(path), birth(filepath.Dir(path)))
}

// birth tells a file from an earlier one with the same inode. Where the disk keeps no time of birth, the file's handle has a generation.
func birth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil {
			return fmt.Sprintf("%x", handle.Bytes())
		}
		stat.Btime = unix.StatxTimestamp{}
	}
	return fmt.Sprintf("%016x%08x", stat.Btime.Sec, stat.Btime.Nsec)
}

// namesItself reports whether the records of a file were written to that very file.
func namesItself(path string, records map[string][]byte) bool {
	return bytes.Equal(records[ownFileKey], identify(path))
}

// OpenFile opens or creates a coordinator's own store, and locks its folder. It converts a file in bbolt's format.
func OpenFile(path string, log *slog.Logger) (_ Store, err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	s := &fileStore{path: path, log: log}
	s.folder, err = os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	err = s.lock()
	if err == nil {
		err = s.read()
	}
	if errors.Is(err, errInUse) {
		err = fmt.Errorf("%s is %w", path, err)
	}
	if err != nil {
		return nil, errors.Join(err, s.folder.Close())
	}
	return s, nil
}

func (s *fileStore) lock() error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := durable.TryLock(s.folder)
		if !errors.Is(err, durable.ErrLocked) {
			return os.NewSyscallError("flock", err)
		} else if time.Since(began) > lockPatience {
			return errInUse
		}
	}
}

func (s *fileStore) read() (err error) {
	s.seal, err = sealOf(s.path)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(s.path)
	var records map[string][]byte
	switch {
	case errors.Is(err, fs.ErrNotExist):
		syncParents(s.folder.Name())
		return s.write(doubted(map[string][]byte{}))
	case err != nil:
		return err
	case len(data) == 0:
		err = errors.New("it is empty")
	case hasFileTag(data):
		records, err = decodeFile(data)
		if err != nil {
			break
		}
		// A snapshot of a whole disk passes for the original.
		original := namesItself(s.path, records)
		delete(records, ownFileKey)
		if !original {
			disown(records)
		}
		if !original || !isRecent(s.path) {
			records = doubted(records)
		}
		s.records.Store(&records)
	case bytes.HasPrefix(data, []byte(anyFileTag)) && hasChecksum(data):
		return fmt.Errorf("%s was written by a later release of Treetop: upgrade this coordinator", s.path)
	default:
		records, err = readBolt(s.path)
		if err == nil {
			disown(records)
			return s.write(doubted(records))
		}
	}
	if err != nil && !errors.Is(err, errInUse) {
		return fmt.Errorf("%s is damaged (%w): put back its backup, or move it away to start without it", s.path, err)
	}
	return err
}

// doubted adds a doubt to records that have none.
func doubted(records map[string][]byte) map[string][]byte {
	if len(records[DoubtsKey]) == 0 {
		records[DoubtsKey] = []byte("{}")
	}
	return records
}

// disown takes out of a file that may be a copy what holds only for the original.
func disown(records map[string][]byte) {
	// The process that had the original may still be running.
	delete(records, lastSeatKey)
	records[RestoredKey] = []byte(time.Now().UTC().Format(time.RFC3339))
	if len(records[DoubtsKey]) <= len("{}") { // format 1 kept stamps here
		records[DoubtsKey] = []byte(copiedDoubt)
	}
	// The note may be of another machine's roster file, so that this one differs without having been edited.
	if note := records[FileNoteKey]; len(note) >= sha256.Size {
		records[FileNoteKey] = binary.LittleEndian.AppendUint64(note[:sha256.Size:sha256.Size], 0)
	}
}

// syncParents makes a new folder outlast a power cut. A parent that cannot be opened was not made for it.
func syncParents(dir string) {
	dir, _ = filepath.Abs(dir)
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = durable.Sync(filepath.Dir(dir))
	}
}

func decodeFile(data []byte) (map[string][]byte, error) {
	if !hasChecksum(data) {
		return nil, errors.New("its checksum is wrong")
	}
	records := map[string][]byte{}
	for rest := data[len(fileTag) : len(data)-crc32.Size]; len(rest) > 0; {
		var pair [2][]byte
		for i := range pair {
			if len(rest) < 4 || uint64(binary.LittleEndian.Uint32(rest)) > uint64(len(rest)-4) {
				return nil, errors.New("a record is cut short")
			}
			n := 4 + int(binary.LittleEndian.Uint32(rest))
			pair[i], rest = rest[4:n:n], rest[n:]
		}
		records[string(pair[0])] = pair[1]
	}
	return records, nil
}

func encodeFile(records map[string][]byte) []byte {
	size := len(fileTag) + crc32.Size
	for key, value := range records {
		size += 8 + len(key) + len(value)
	}
	data := append(make([]byte, 0, size), fileTag...)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		for _, field := range [][]byte{[]byte(key), records[key]} {
			data = append(binary.LittleEndian.AppendUint32(data, uint32(len(field))), field...)
		}
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (s *fileStore) write(records map[string][]byte) error {
	s.doubtful = true
	if err := s.rescue(); err != nil {
		return err
	}
	err := durable.ReplaceWith(s.path, func(temporary string) []byte {
		named := maps.Clone(records)
		named[ownFileKey] = identify(temporary)
		return encodeFile(named)
	}, s.install)
	if err != nil {
		return err
	}
	s.records.Store(&records)
	s.doubtful = false
	return nil
}

// Read does not wait for a write, so a disk that hangs holds up only those who need it.
func (s *fileStore) Read(_ context.Context, prefixes ...string) (records, error) {
	return fleetstate.Under(*s.records.Load(), prefixes...), nil
}

func (s *fileStore) Commit(_ context.Context, txn fleetstate.Txn) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return false, fs.ErrClosed
	}
	old := *s.records.Load()
	next, applied := txn.Apply(old)
	if !applied || !s.doubtful && maps.EqualFunc(old, next, bytes.Equal) {
		return applied, nil
	}
	err := s.write(next)
	return err == nil, err
}

func (s *fileStore) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.folder.Close()
}
