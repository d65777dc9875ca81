package totals

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	bolt "go.etcd.io/bbolt"

	"github.com/fernway/treetop/internal/sys/durable"
)

// FileName is that of the store in a coordinator's data folder.
const FileName = "totals.db"

const (
	// A stored record starts with a checksum, its Fetched, and a byte of flags.
	headBytes               = 8 + 8 + 1
	refusedFlag, oldestFlag = 1, 2
	// MaxRecordBytes is far more than a record of the largest roster has.
	MaxRecordBytes = 64 << 20
)

// Neither can fail with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(daysAtOnce), zstd.WithDecoderMaxMemory(MaxRecordBytes))
		return d
	})
)

// A Store is a bbolt file with a record for each period. It is safe for concurrent use.
// The file is made by the first write, so a disk that takes none does not stop a coordinator.
type Store struct {
	path string
	// bucket names the format and the fleet, so that no other's records are read.
	bucket []byte
	log    *slog.Logger

	mu     sync.Mutex
	db     *bolt.DB
	closed bool
	// crashed is the file whose opening has crashed. bbolt then keeps its lock, for which each further try would wait.
	crashed fs.FileInfo

	// damaged has the periods whose records could not be read, until they are written again.
	damaged sync.Map
	writes  atomic.Uint64
}

const bucketPrefix = "treetop-totals-v1 "

// New returns a fleet's store at a path. It must be closed.
func New(path, fleet string, log *slog.Logger) *Store {
	return &Store{path: path, bucket: []byte(bucketPrefix + fleet), log: log}
}

// Close waits for the reads and writes that are under way.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db != nil {
		_ = s.db.Close() // every write has been synced or reported
	}
	s.db, s.closed = nil, true
}

// guarded turns a crash into an error. bbolt trusts its pages, so a damaged one shows as a panic or a fault.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if crash := recover(); crash != nil {
			err = fmt.Errorf("it is damaged: %v", crash)
		}
	}()
	return use()
}

var errCrashed = errors.New("it is damaged, and cannot be opened")

// open returns nil if there is no file, and none is to be made.
func (s *Store) open(create bool) (*bolt.DB, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, fs.ErrClosed
	} else if s.db != nil {
		return s.db, nil
	}
	// With a large mapping, a write need not wait for a backup to end.
	options := &bolt.Options{Timeout: time.Second, InitialMmapSize: 1 << 30}
	info, err := os.Stat(s.path)
	if os.SameFile(info, s.crashed) {
		return nil, errCrashed
	} else if errors.Is(err, fs.ErrNotExist) {
		if !create {
			return nil, nil
		}
		if err := makeEmpty(s.path); err != nil {
			return nil, err
		}
	}
	s.crashed = info
	db, err := bolt.Open(s.path, 0o600, options)
	s.crashed = nil
	if err == nil {
		db.AllocSize, s.db = 1<<20, db
	}
	return s.db, err
}

// makeEmpty makes a file under another name first, since bbolt cannot open one whose making was cut short.
func makeEmpty(path string) error {
	temp := path + ".tmp"
	_ = os.Remove(temp) // there seldom is one
	db, err := bolt.Open(temp, 0o600, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Close(), os.Rename(temp, path)); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

// transact calls use in a transaction. It does not if that only reads, and nothing has been stored.
func (s *Store) transact(writes bool, use func(*bolt.Bucket) error) error {
	err := guarded(func() error {
		db, err := s.open(writes)
		if db == nil {
			return err
		} else if writes {
			return db.Update(func(tx *bolt.Tx) error {
				bucket, err := tx.CreateBucketIfNotExists(s.bucket)
				if err != nil {
					return err
				}
				bucket.FillPercent = 1 // periods come in order
				return use(bucket)
			})
		}
		return db.View(func(tx *bolt.Tx) error {
			if bucket := tx.Bucket(s.bucket); bucket != nil {
				return use(bucket)
			}
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	return nil
}

func (p Period) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(p.Kind)}, uint64(p.Since)), uint64(p.Until))
}

func checksum(key, rest []byte) uint64 { return xxh3.HashSeed(rest, xxh3.Hash(key)) }

// Encode returns a record as it is stored, and as coordinators send it to each other.
func (r *Record) Encode() []byte {
	value := append(binary.LittleEndian.AppendUint64(make([]byte, 8), uint64(r.Fetched)), 0)
	if r.Refused {
		value[headBytes-1] |= refusedFlag
	}
	if r.IsOldest() {
		value[headBytes-1] |= oldestFlag
	}
	value = encoder().EncodeAll(r.appendBody(nil), value)
	binary.LittleEndian.PutUint64(value, checksum(r.key(), value[8:]))
	return value
}

func isSound(key, value []byte) bool {
	return len(value) >= headBytes && binary.LittleEndian.Uint64(value) == checksum(key, value[8:])
}

var errChecksum = errors.New("it fails its checksum")

// Decode reads a period's record, with the entries of the wanted branches, or with nil of all.
func Decode(p Period, value []byte, wanted map[string]bool) (*Record, error) {
	if !isSound(p.key(), value) {
		return nil, errChecksum
	}
	body, err := decoder().DecodeAll(value[headBytes:], nil)
	if err != nil {
		return nil, err
	}
	r := &Record{Period: p, Fetched: int64(binary.LittleEndian.Uint64(value[8:])), Refused: value[headBytes-1]&refusedFlag != 0}
	return r, r.readBody(body, wanted)
}

// read takes a damaged record for none, so that it is fetched again from the branches or from another coordinator.
func (s *Store) read(bucket *bolt.Bucket, p Period, wanted map[string]bool) *Record {
	if value := bucket.Get(p.key()); value != nil {
		r, err := Decode(p, value, wanted)
		if err == nil {
			return r
		}
		if _, known := s.damaged.LoadOrStore(p, true); !known {
			s.log.Error("a record of stored totals is damaged, and counts as missing", "file", s.path, "since", time.Unix(p.Since, 0).UTC(), "error", err)
		}
	}
	return &Record{Period: p}
}

// Get returns a period's record, which is empty if there is none. It has the entries of the wanted branches, or with nil of all.
func (s *Store) Get(p Period, wanted map[string]bool) (*Record, error) {
	r := &Record{Period: p}
	err := s.transact(false, func(bucket *bolt.Bucket) error {
		r = s.read(bucket, p, wanted)
		return nil
	})
	return r, err
}

// Add merges a record into the stored one, and returns the result once that is synced.
func (s *Store) Add(news *Record) (merged *Record, _ error) {
	err := s.transact(true, func(bucket *bolt.Bucket) error {
		merged = s.read(bucket, news.Period, nil)
		merged.merge(news)
		return bucket.Put(news.key(), merged.Encode())
	})
	if err == nil {
		s.damaged.Delete(news.Period)
		s.writes.Add(1)
	}
	return merged, err
}

// Writes returns how many there have been since New.
func (s *Store) Writes() uint64 { return s.writes.Load() }

// HasDamage reports whether a record has been found damaged, and not yet been replaced.
func (s *Store) HasDamage() bool {
	for range s.damaged.Range {
		return true
	}
	return false
}

// A RecordHead is what can be told of a record without reading its entries.
type RecordHead struct {
	Period
	Checksum uint64
	Fetched  int64
	// Oldest means that no branch had an earlier period.
	Oldest bool
}

// Heads lists the records of periods that start at since or later, but for those that are known to be damaged.
func (s *Store) Heads(since int64) (heads []RecordHead, _ error) {
	err := s.transact(false, func(bucket *bolt.Bucket) error {
		for _, kind := range []Kind{Month, Day, Hour} {
			c, last := bucket.Cursor(), Period{kind, math.MaxInt64, 0}.key()
			for key, value := c.Seek(Period{kind, max(since, 0), 0}.key()); len(key) == len(last) && bytes.Compare(key, last) < 0; key, value = c.Next() {
				p := Period{kind, int64(binary.BigEndian.Uint64(key[1:])), int64(binary.BigEndian.Uint64(key[9:]))}
				if _, isDamaged := s.damaged.Load(p); !isDamaged && len(value) >= headBytes {
					heads = append(heads, RecordHead{p, binary.LittleEndian.Uint64(value), int64(binary.LittleEndian.Uint64(value[8:])), value[headBytes-1]&oldestFlag != 0})
				}
			}
		}
		return nil
	})
	return heads, err
}

// Backup writes a consistent copy of the file, or nothing if nothing has been stored.
func (s *Store) Backup(w io.Writer) error {
	return s.transact(false, func(bucket *bolt.Bucket) error {
		_, err := bucket.Tx().WriteTo(w)
		return err
	})
}

// ErrDamagedRecords means that a file can be used, but for some records that count as missing.
var ErrDamagedRecords = errors.New("some of its records are damaged")

// Verify checks every record of a file that is not in use, and returns the keys of the sound ones.
func Verify(open func(name string, flag int, perm os.FileMode) (*os.File, error), name string) (map[string]bool, error) {
	periods := map[string]bool{}
	return periods, guarded(func() error {
		file, err := open(name, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		db, err := bolt.Open(name, 0o600, &bolt.Options{Timeout: time.Second, ReadOnly: true, OpenFile: open})
		if err != nil {
			return err
		}
		defer db.Close()
		return db.View(func(tx *bolt.Tx) error {
			if info, err := file.Stat(); err != nil || info.Size() < tx.Size() {
				return errors.Join(errors.New("it is cut short"), err)
			}
			var damage error
			err := tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
				if !bytes.HasPrefix(name, []byte(bucketPrefix)) {
					return errors.New("it is not a " + FileName)
				}
				return bucket.ForEach(func(key, value []byte) error {
					if isSound(key, value) {
						periods[string(name)+string(key)] = true
					} else {
						damage = ErrDamagedRecords
					}
					return nil
				})
			})
			return cmp.Or(err, damage)
		})
	})
}
