package roster

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lineage"
)

// The keys of the store. Each value is a record in JSON, with the one field
// that its key calls for.
const (
	rosterKey      = "roster"
	revocationsKey = "revocations" // alone, or followed by a slash and a shard's number
	hintsKey       = "hints"
	begunKey       = "begun"
	invitationsKey = "invitations/"      // followed by a shard's number
	marksKey       = "marks/"            // followed by a shard's number
	largeMarkKey   = marksKey + "large/" // followed by a branch's name
)

// Marks share markShards records, so that a fleet's are saved in few writes. A mark
// beyond largeMarkBytes has a record to itself. With 16,384 branches a shared record
// is thus at most about half of etcd's limit of 1.5 MiB, whatever the branches claim.
const (
	markShards     = 64
	largeMarkBytes = 2 << 10
)

const (
	// A record of marks that is longer than plainMarksBytes is stored in gzip. A large fleet rewrites
	// them all every few seconds, and etcd keeps its last 100,000 writes in memory.
	plainMarksBytes = 4 << 10
	// maxRecordBytes is far above the longest record, unless all of a fleet's names share a shard.
	maxRecordBytes = 64 << 20
	// maxPackedRoster, in base64, is just within what etcd takes in one write.
	maxPackedRoster = 1 << 20
)

// Hints are dropped after hintLife, and the oldest go first past maxHintBytes.
const (
	hintLife     = time.Hour
	maxHintBytes = 768 << 10
)

var shardKeys = func() (keys [markShards]string) {
	for i := range keys {
		keys[i] = fmt.Sprintf("%s%02d", marksKey, i)
	}
	return keys
}()

// markKey returns the record to which a mark is written. moved.go says what becomes of an older copy in the other.
func markKey(branch string, mark Mark) string {
	if mark.Bytes() > largeMarkBytes {
		return largeMarkKey + branch
	}
	return shardKey(branch)
}

func shardKey(branch string) string { return shardKeys[crc32.ChecksumIEEE([]byte(branch))%markShards] }

type hint struct {
	Value []byte `json:"value"`
	// Shared is when a coordinator last had the view in use, in Unix seconds.
	Shared int64 `json:"shared"`
}

// A record is a part of the ledger. Records may be merged in any order and any
// number of times, so writers need no lock, and a store that comes back old or empty is
// mended by the next write.
type record struct {
	Roster *storedRoster `json:"roster,omitempty"`
	// Files goes with Roster. It has the version at which each of the last roster files was last applied, by its Digest.
	Files map[uint64]int64 `json:"files,omitempty"`
	// Rivals goes with Roster too. It has the version of each roster that was changed apart from it and gave way, by its Digest.
	Rivals map[uint64]int64 `json:"rivals,omitempty"`
	// Resent goes with Roster too, and is explained in resent.go.
	Resent map[string]int64 `json:"resent,omitempty"`
	// Void goes with Roster too. It names the stolen authorities whose stamps have been written off.
	Void        map[string]bool              `json:"void,omitempty"`
	Revocations map[string]client.Revocation `json:"revocations,omitempty"`
	Invitations map[string]Invitation        `json:"invitations,omitempty"`
	Hints       map[string]hint              `json:"hints,omitempty"`
	Marks       map[string]Mark              `json:"marks,omitempty"`
	Seats       map[string]seat              `json:"seats,omitempty"`
	// Voters goes with Seats, and has each list of voters by its digest. So does Call, which rises to have every seat renewed.
	Voters map[uint64][]byte `json:"voters,omitempty"`
	Call   int64             `json:"call,omitempty"`
	// Begun is explained in begun.go. Unstamped goes with it, and has the digests of branches' names.
	Begun     int             `json:"begun,omitempty"`
	Unstamped map[uint64]bool `json:"unstamped,omitempty"`

	// met is not stored. In a record that is about to be written, it has the stored tips that Marks stands for.
	met map[string][]lineage.Tip
}

type storedRoster struct {
	Version int64  `json:"version"`
	CSV     []byte `json:"csv_gzip"`
	// Earlier has the Digests of the versions just before this one, newest first. An unknown one is 0: see beginShared.
	Earlier []uint64 `json:"earlier,omitempty"`
	// Unforgiven is one more than the most revocations of any stamp that the last write-off was shown. An earlier build leaves it 0.
	// A roster that was renumbered by a stamp has -1, which forgives none, and gives way to the write-off itself.
	Unforgiven int64 `json:"unforgiven,omitempty"`
}

// had reports whether the history has a Digest, at some version or since.
func (s *storedRoster) had(version int64, id uint64) bool {
	return version < s.Version && slices.Contains(s.Earlier[:min(s.Version-version, int64(len(s.Earlier)))], id)
}

func (r record) encode() ([]byte, error) {
	value, err := json.Marshal(r)
	if len(r.Marks) > 0 && len(value) > plainMarksBytes {
		value = compress(value)
	}
	return value, err
}

func decodeRecord(key string, value []byte) (r record, err error) {
	if value == nil {
		return r, nil
	}
	if bytes.HasPrefix(value, gzipMagic) {
		value, err = decompress(value, maxRecordBytes)
	}
	if err == nil {
		err = json.Unmarshal(value, &r)
	}
	if err != nil && key == hintsKey {
		return record{}, nil // they are only a cache, and the next write replaces them
	} else if err != nil {
		err = fmt.Errorf("the stored record %q is damaged: %w", key, err)
	}
	return r, err
}

var gzipMagic = []byte{0x1f, 0x8b}

// A compressor takes longer to make than to use on one record.
var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func compress(text []byte) []byte {
	var packed bytes.Buffer
	w := compressors.Get().(*gzip.Writer)
	defer compressors.Put(w)
	w.Reset(&packed)
	_, _ = w.Write(text) // a Buffer cannot fail
	_ = w.Close()
	return packed.Bytes()
}

// decompress returns at most one byte more than limit.
func decompress(packed []byte, limit int64) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, limit+1))
}

// merge changes r's maps, and shares none with other.
func (r *record) merge(other record) {
	if o := other.Roster; o != nil && o.after(r.Roster) {
		r.Roster = o
	}
	r.Files = mergeMaps(r.Files, other.Files, func(a, b int64) int64 { return max(a, b) })
	if len(r.Files) > keptRosters {
		oldest := slices.Sorted(maps.Values(r.Files))[len(r.Files)-keptRosters]
		maps.DeleteFunc(r.Files, func(_ uint64, version int64) bool { return version < oldest })
	}
	r.mergeResent(other.Resent)
	r.Void = mergeMaps(r.Void, other.Void, func(a, b bool) bool { return a || b })
	r.Rivals = mergeMaps(r.Rivals, other.Rivals, func(a, b int64) int64 { return max(a, b) })
	maps.DeleteFunc(r.Rivals, func(_ uint64, version int64) bool { return r.Roster.writesOff(version) })
	r.Revocations = mergeMaps(r.Revocations, other.Revocations, func(a, b client.Revocation) client.Revocation {
		if b.At.Before(a.At) {
			return b
		}
		return a
	})
	r.Invitations = mergeMaps(r.Invitations, other.Invitations, Invitation.merge)
	r.Marks = mergeMaps(r.Marks, other.Marks, Mark.Merge)
	r.Hints = mergeMaps(r.Hints, other.Hints, func(a, b hint) hint {
		if b.Shared >= a.Shared {
			return b
		}
		return a
	})
	pruneHints(r.Hints, time.Now())
	r.mergeSeats(other)
	r.mergeBegun(other)
}

func mergeMaps[K comparable, V any](into, from map[K]V, merge func(a, b V) V) map[K]V {
	if into == nil {
		return maps.Clone(from)
	}
	for key, value := range from {
		if old, ok := into[key]; ok {
			value = merge(old, value)
		}
		into[key] = value
	}
	return into
}

func pruneHints(hints map[string]hint, now time.Time) {
	newestFirst := slices.SortedFunc(maps.Keys(hints), func(a, b string) int {
		if age := hints[b].Shared - hints[a].Shared; age != 0 {
			return int(age)
		}
		return strings.Compare(a, b)
	})
	size := 0
	for _, key := range newestFirst {
		cost := len(key) + len(hints[key].Value)
		if size+cost > maxHintBytes || now.Sub(time.Unix(hints[key].Shared, 0)) > hintLife {
			delete(hints, key)
		} else {
			size += cost
		}
	}
}

// after orders rosters. Two share a version only if the store once lost one of them, or one was renumbered by a stamp.
// Then the one that forgives less stands. An Unforgiven of 0 forgives all.
func (s *storedRoster) after(other *storedRoster) bool {
	return other == nil || cmp.Or(cmp.Compare(s.Version, other.Version), bytes.Compare(s.CSV, other.CSV), slices.Compare(s.Earlier, other.Earlier),
		cmp.Compare(uint64(other.Unforgiven-1), uint64(s.Unforgiven-1))) > 0
}

func packRoster(r *Roster, version int64) *storedRoster {
	return &storedRoster{Version: version, CSV: compress(r.CSV())}
}

func (s *storedRoster) unpack() (*Roster, error) {
	// Earlier builds stored a roster that had grown past the limit as it was written out.
	text, err := decompress(s.CSV, 2*MaxBytes)
	if err != nil {
		return nil, err
	}
	roster, err := parse(text)
	if err != nil {
		return nil, err
	}
	roster.Version = s.Version
	return roster, nil
}
