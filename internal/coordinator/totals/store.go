package totals

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/durable"
)

// FolderName is that of the store in a coordinator's data folder. It has a folder for each fleet.
const FolderName = "totals"

// Config sets up a Store. All of it is required.
type Config struct {
	// Dir is the coordinator's data folder, and Fleet the fleet's id.
	Dir, Fleet string
	// Counters are the fleet's, and Hour its hour in seconds.
	Counters []string
	Hour     int64
	// Revisions returns those in a branch's mark. It must be safe for concurrent use.
	Revisions func(branch string) window.Revisions
	Log       *slog.Logger
}

// A Store has a file for each period, with its record and a checksum. A damaged one counts as missing, and so is fetched
// again. The folder is made by the first write, so a disk that takes none does not stop a coordinator. It is safe for concurrent use.
type Store struct {
	config           Config
	folder, counters string
	fleet            uint64

	// writing is held from the read of a record to its replacement. It comes before mu.
	writing sync.Mutex
	mu      sync.Mutex
	// heads has the header of each file that is not known to be damaged, as of the folder listed. It is nil until it is needed.
	heads  map[Period]header
	listed fs.FileInfo
	// absorbed is the last FileName that Absorb has had to leave in place.
	absorbed fs.FileInfo

	version, losses atomic.Uint64
}

// New returns a fleet's store.
func New(config Config) *Store {
	s := &Store{config: config, folder: filepath.Join(config.Dir, FolderName, config.Fleet), counters: strings.Join(config.Counters, ","), fleet: fleetNumber(config.Fleet)}
	s.version.Store(rand.Uint64() >> 1)
	return s
}

const nameFormat = "%c-%d-%d"

func (s *Store) path(p Period) string {
	return filepath.Join(s.folder, fmt.Sprintf(nameFormat, p.Kind, p.Since, p.Until))
}

// Bytes returns a period's record as it is stored, or nil if there is none.
func (s *Store) Bytes(p Period) ([]byte, error) {
	data, err := readUpTo(s.path(p), headerBytes+MaxRecordBytes)
	if err == nil {
		_, err = check(key{s.fleet, p}, data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errChecksum) || errors.Is(err, syscall.EIO) {
		s.lose(p, err)
		return nil, nil
	}
	return data, err
}

func readUpTo(path string, most int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), most))
	_, err = io.ReadFull(file, data)
	return data, err
}

// lose takes note that a period has no sound file.
func (s *Store) lose(p Period, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, had := s.heads[p]; !had {
		return
	}
	if _, err := os.Stat(s.path(p)); err == nil && errors.Is(why, fs.ErrNotExist) {
		return // it has just been written
	}
	delete(s.heads, p)
	s.losses.Add(1)
	s.version.Add(1)
	s.config.Log.Error("a record of stored totals is damaged, and is missing until a branch or another coordinator gives it again", "file", s.path(p), "error", why)
}

// read returns a record as it is stored, and its bytes. Both are empty if there is none.
func (s *Store) read(p Period, wanted map[string]bool) (*Record, []byte, error) {
	data, err := s.Bytes(p)
	if data == nil || err != nil {
		return &Record{Period: p}, nil, err
	}
	r, err := decode(key{s.fleet, p}, data, wanted)
	if err != nil {
		s.lose(p, err)
		return &Record{Period: p}, nil, nil
	}
	return r, data, nil
}

// Judge gives a record's entries the flaws that have come to light since they were read. An entry is whole only
// if its branch's own clock had passed the period's end, and no later revision touches the period.
func (s *Store) Judge(r *Record) {
	for i := range r.Entries {
		e := &r.Entries[i]
		if e.TakenAtMillis/1000 < r.Until+window.SettleSeconds(s.config.Hour) {
			e.Flaws |= Unfinished
		}
		if e.Revision == 0 {
			e.Flaws |= Unconfirmed
		}
		e.Heed(r.Period, s.config.Revisions(e.Branch))
	}
}

// Get returns a period's record, which is empty if there is none, with its values in the places of the fleet's
// counters. It has only the entries of the wanted branches. With nil it has all, and the top.
func (s *Store) Get(p Period, wanted map[string]bool) (*Record, error) {
	r, _, err := s.read(p, wanted)
	s.Judge(r)
	for i := range r.Entries {
		r.Entries[i].arrange(s.counters)
	}
	return r, err
}

// EntryBytes is about the memory that an Entry takes, with its texts.
const EntryBytes = 300

// Memory returns about how many bytes a Get of a period needs for so many wanted branches, or with a negative
// number for all. Kept is those of its result, and passing those that it needs besides while it runs.
func (s *Store) Memory(p Period, wanted int) (kept, passing int) {
	h := s.head(p)
	passing = int(h.BodyBytes + h.PlainBytes)
	if wanted < 0 {
		return EntryBytes*int(h.Entries) + int(h.PlainBytes), passing
	}
	return EntryBytes * min(wanted, int(h.Entries)), passing
}

// Add merges a record into the stored one, and returns once that is synced.
func (s *Store) Add(news *Record) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	merged, old, err := s.read(news.Period, nil)
	if err != nil {
		return err
	}
	news = &Record{news.Period, slices.Clone(news.Entries), news.Top}
	s.Judge(merged)
	s.Judge(news)
	merged.merge(news)
	// A branch is counted only if its counters fit the coordinator's, and a folder's never move. So those of a branch name the first format's.
	if i := slices.IndexFunc(merged.Entries, func(e Entry) bool { return e.Counters != "" }); i >= 0 {
		for j := range merged.Entries {
			merged.Entries[j].Counters = cmp.Or(merged.Entries[j].Counters, merged.Entries[i].Counters)
		}
	}
	data := merged.encode(s.fleet)
	if bytes.Equal(data, old) || len(merged.Entries) == 0 && merged.Top == nil {
		return nil
	}
	if err := s.makeFolder(); err != nil {
		return err
	}
	if err := durable.Replace(s.path(news.Period), data); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heads != nil {
		s.heads[news.Period], _ = readHeader(data)
	}
	s.version.Add(1)
	return nil
}

func (s *Store) makeFolder() error {
	if _, err := os.Stat(s.folder); err == nil {
		return nil
	}
	if err := os.MkdirAll(s.folder, 0o700); err != nil {
		return err
	}
	return errors.Join(durable.Sync(filepath.Dir(s.folder)), durable.Sync(s.config.Dir))
}

// Heed writes into the records the flaws that some revisions cause, since a mark does not keep those for ever.
func (s *Store) Heed(byBranch map[string]window.Revisions) error {
	heads, err := s.Heads()
	for _, h := range heads {
		touched := map[string]bool{}
		for branch, revisions := range byBranch {
			if revisions.Touch(h.Since, h.Until) {
				touched[branch] = true
			}
		}
		if len(touched) == 0 {
			continue
		}
		r, _, failure := s.read(h.Period, touched)
		stored := slices.Clone(r.Entries)
		s.Judge(r)
		if !slices.Equal(stored, r.Entries) {
			failure = s.Add(r)
		}
		err = cmp.Or(err, failure)
	}
	return err
}

// Version changes whenever a record does. It starts at a random number.
func (s *Store) Version() uint64 { return s.version.Load() }

// Losses rises whenever records are found to be damaged or gone.
func (s *Store) Losses() uint64 { return s.losses.Load() }

// A RecordHead is what can be told of a record without reading its entries.
type RecordHead struct {
	Period
	Checksum uint64
}

// Checksum returns that of a period's record, or 0 if there is none.
func (s *Store) Checksum(p Period) uint64 { return s.head(p).Checksum }

func (s *Store) head(p Period) header {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.list() // a read of the record reports the failure
	return s.heads[p]
}

// Heads lists the records, but for those that are known to be damaged.
func (s *Store) Heads() (heads []RecordHead, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.list()
	for _, p := range slices.SortedFunc(maps.Keys(s.heads), comparePeriods) {
		heads = append(heads, RecordHead{p, s.heads[p].Checksum})
	}
	return heads, err
}

// comparePeriods puts months first, then days and then hours, and the newest of each first.
func comparePeriods(a, b Period) int {
	const kinds = "mdh"
	return cmp.Or(cmp.Compare(strings.IndexByte(kinds, byte(a.Kind)), strings.IndexByte(kinds, byte(b.Kind))), cmp.Compare(b.Since, a.Since), cmp.Compare(b.Until, a.Until))
}

// list reads the files' headers, unless the folder is the one that it has listed before. The caller holds mu.
func (s *Store) list() error {
	folder, err := os.Stat(s.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if s.heads != nil && (s.listed == nil && folder == nil || os.SameFile(folder, s.listed)) {
		return nil
	}
	files, err := os.ReadDir(s.folder)
	if err != nil && folder != nil {
		return err
	}
	if s.listed != nil {
		s.losses.Add(1)
	}
	s.heads, s.listed = map[Period]header{}, folder
	s.version.Add(1)
	for _, file := range files {
		var p Period
		path := filepath.Join(s.folder, file.Name())
		if _, err := fmt.Sscanf(file.Name(), nameFormat, &p.Kind, &p.Since, &p.Until); err != nil || path != s.path(p) {
			continue
		}
		// A file whose header is damaged is listed all the same, so that the first read of it reports that.
		start, _ := readUpTo(path, headerBytes)
		if h, ok := readHeader(start); ok {
			s.heads[p] = h
		} else {
			s.heads[p] = header{}
		}
	}
	return nil
}

// AddBytes is Add for what another coordinator's Bytes has returned.
func (s *Store) AddBytes(p Period, data []byte) (sound bool, _ error) {
	r, err := decode(key{s.fleet, p}, data, nil)
	if err != nil {
		return false, nil
	}
	return true, s.Add(r)
}

// HasCounts reports whether any record has some, or cannot be read.
func (s *Store) HasCounts() bool {
	heads, err := s.Heads()
	return err != nil || slices.ContainsFunc(heads, func(h RecordHead) bool {
		r, _, err := s.read(h.Period, nil)
		return err != nil || slices.ContainsFunc(r.Entries, func(e Entry) bool { return size(e.Values) > 0 })
	})
}
