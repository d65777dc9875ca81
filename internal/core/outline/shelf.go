package outline

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// A Shelf reads the outlines of missing branches from their files, and keeps the ones that were used last. It is safe for concurrent use.
//
// A file says which batches it is of, and is true of those whatever else was lost. So none is synced, and one that is damaged or out of date only leaves bounds loose.
type Shelf struct {
	read func(name string) []byte

	mu sync.Mutex
	// directories has each set that some outline has, by its number.
	directories map[uint64]item.Directories
	// What is in recent was used since what is in stale. Each map takes at most half of the room.
	recent, stale           map[cacheKey]cached
	room, bytes, staleBytes int
}

// A cacheKey is an outline, or with isPiece what it says of some items, which is what a question that is asked again needs.
type cacheKey struct {
	branch, prefix string
	Stored
	depth   int
	isPiece bool
}

type cached struct {
	outline *proof.Outline
	piece   *proof.Bounds
	bytes   int
}

// NewShelf returns an empty one. Read returns a file's contents, or nil if they cannot be had at once.
func NewShelf(read func(name string) []byte) *Shelf {
	return &Shelf{read: read, directories: map[uint64]item.Directories{}, recent: map[cacheKey]cached{}}
}

// SetRoom limits the memory of the outlines that the shelf keeps, and returns how much it holds in all.
func (s *Shelf) SetRoom(room int) (held int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room, held = room, s.bytes+s.staleBytes
	for _, dirs := range s.directories {
		held += len(dirs) * 48
	}
	return held
}

// Folder returns the name of the one that has a branch's files.
func Folder(branch string) string { return fmt.Sprintf("%016x", xxh3.HashString(branch)) }

// File returns the name of the outline's.
func (o Stored) File(branch string) string {
	return fmt.Sprintf("%s/%d-%d", Folder(branch), o.Counter, o.Slot)
}

// header starts the outline's file. It has all of its source.
func (o Stored) header(branch string) []byte {
	header, _ := binary.Append([]byte(branch+"\n"), binary.LittleEndian, o) // it has a fixed size
	return header
}

// Put returns what a record is to know of the outline in a reply, and what writes its file. Directories is their number.
func (s *Shelf) Put(reply *report.Reply, slot uint8, directories uint64) (Stored, func(io.Writer) error) {
	counter, o := reply.Selection.Counter, reply.Outline
	stored := Stored{spanOf(&reply.Source), directories, uint8(counter), slot, reply.Unnamed.Level(counter)}
	header := stored.header(reply.Branch)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.directories[directories] = o.Directories
	return stored, func(w io.Writer) error {
		_, err := w.Write(header)
		for _, part := range []any{uint8(o.Bits), o.Thresholds, o.Small, o.Ends, o.Ceilings} {
			err = errors.Join(err, binary.Write(w, binary.LittleEndian, part))
		}
		return err
	}
}

// piece returns what an outline says of a question's items, or nil. The shelf may be nil.
func (s *Shelf) piece(q *proof.Question, branch string, stored Stored) *proof.Bounds {
	if s == nil || s.read == nil || q.Selection.Space != item.Objects {
		return nil
	}
	key := cacheKey{branch, q.Selection.Prefix, stored, q.Selection.Depth, true}
	kept := s.recall(key, func() (c cached) {
		o := s.recall(cacheKey{branch: branch, Stored: stored}, func() cached { return s.load(branch, stored) }).outline
		switch {
		case o == nil:
		case key.depth == 0:
			c.piece = new(o.Under(key.prefix))
		default:
			c.piece = o.Groups(q.Selection, q.Secret, nil)
		}
		if c.piece != nil {
			c.bytes = cachedBytes + len(key.prefix) + c.piece.Ceilings.Bytes() + c.piece.Singles.Bytes()
		}
		return c
	})
	if kept.piece == nil {
		return nil
	}
	p := *kept.piece
	p.Source = stored.source(branch)
	p.Selection = item.Selection{Counter: int(stored.Counter), Prefix: key.prefix, Filter: q.Selection.Filter, Depth: key.depth}
	p.Unnamed.Set(int(stored.Counter), stored.Unnamed, 0)
	return &p
}

// cachedBytes is about what the shelf takes for one entry, without its ceilings.
const cachedBytes = 1 << 10

// recall returns what is kept under a key, or else makes that. What has no bytes is not kept.
func (s *Shelf) recall(key cacheKey, build func() cached) cached {
	s.mu.Lock()
	c, isRecent := s.recent[key]
	if !isRecent {
		c = s.stale[key]
	}
	s.mu.Unlock()
	if c.bytes == 0 {
		c = build()
	}
	if isRecent || c.bytes == 0 {
		return c
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes+c.bytes > s.room/2 {
		s.recent, s.stale, s.bytes, s.staleBytes = map[cacheKey]cached{}, s.recent, 0, s.bytes
	}
	s.recent[key], s.bytes = c, s.bytes+c.bytes
	return c
}

func (s *Shelf) load(branch string, stored Stored) cached {
	s.mu.Lock()
	dirs := s.directories[stored.Directories]
	s.mu.Unlock()
	body, isIt := bytes.CutPrefix(s.read(stored.File(branch)), stored.header(branch))
	if !isIt || dirs == nil {
		return cached{}
	}
	return cached{outline: decode(body, dirs), bytes: cachedBytes + len(body)}
}

// decode reads what Put writes after the header. The caller of the shelf has checked it for damage.
func decode(body []byte, dirs item.Directories) *proof.Outline {
	n, le := len(dirs), binary.LittleEndian
	if len(body) < 1+4*n || len(body) != 1+4*n+4*int(le.Uint16(body[4*n-1:])) {
		return nil
	}
	o := &proof.Outline{
		Directories: dirs, Bits: int(body[0]), Thresholds: make([]item.Level, n), Small: make([]item.Level, n), Ends: make([]uint16, n),
		Ceilings: make([]proof.Ceiling, (len(body)-1-4*n)/4),
	}
	for i := range n {
		o.Thresholds[i], o.Small[i], o.Ends[i] = item.Level(body[1+i]), item.Level(body[1+n+i]), le.Uint16(body[1+2*n+2*i:])
	}
	for i := range o.Ceilings {
		o.Ceilings[i] = proof.Ceiling(le.Uint32(body[1+4*n+4*i:]))
	}
	return o
}

// keepOnly forgets the directories that no outline of some records has, and returns the others.
func (s *Shelf) keepOnly(records []*Record) map[uint64]item.Directories {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.directories, func(number uint64, _ item.Directories) bool {
		return !slices.ContainsFunc(records, func(r *Record) bool {
			return r != nil && slices.ContainsFunc(r.Outlines, func(o Stored) bool { return o.Directories == number })
		})
	})
	return maps.Clone(s.directories)
}
