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

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// A Shelf reads the outlines of missing branches from their files, and keeps the ones that were used last. It is safe for concurrent use.
//
// A file says which batches it is of, and is true of those whatever else was lost. So none is synced, and one that is damaged or out of date only leaves bounds loose.
type Shelf struct {
	read func(name string) []byte

	mu sync.Mutex
	// directories has each set that some outline has, by its number.
	directories map[uint64]item.Directories
	// The outlines in recent were used since those in stale. Each map takes at most half of the room.
	recent, stale           map[uint64]*proof.Outline
	room, bytes, staleBytes int
}

// NewShelf returns an empty one. Read returns a file's contents, or nil if they cannot be had at once.
func NewShelf(read func(name string) []byte) *Shelf {
	return &Shelf{read: read, directories: map[uint64]item.Directories{}, recent: map[uint64]*proof.Outline{}}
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
	stored := Stored{spanOf(&reply.Source), directories, uint8(counter), slot, reply.Unnamed[counter]}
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
func (s *Shelf) piece(q *proof.Question, branch string, stored Stored) (p *proof.Bounds) {
	o := s.get(branch, stored)
	if o == nil {
		return nil
	}
	keys := item.Selection{Counter: int(stored.Counter), Prefix: q.Selection.Prefix}
	if q.Selection.Depth == 0 {
		p = new(o.Under(keys.Prefix))
	} else {
		p = o.Groups(q.Selection, q.Secret, nil)
	}
	if p == nil {
		return nil
	}
	p.Source = stored.source(branch)
	p.Selection, p.Unnamed[stored.Counter] = keys, stored.Unnamed
	p.Selection.Filter, p.Selection.Depth = q.Selection.Filter, q.Selection.Depth
	return p
}

func (s *Shelf) get(branch string, stored Stored) *proof.Outline {
	if s == nil || s.read == nil {
		return nil
	}
	header := stored.header(branch)
	key := xxh3.Hash(header)
	s.mu.Lock()
	o, isRecent := s.recent[key]
	if !isRecent {
		o = s.stale[key]
	}
	dirs := s.directories[stored.Directories]
	s.mu.Unlock()
	if isRecent || dirs == nil {
		return o
	}
	if o == nil {
		body, isIt := bytes.CutPrefix(s.read(stored.File(branch)), header)
		o = decode(body, dirs)
		if !isIt || o == nil {
			return nil
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	size := 256 + report.DirectoryBytes*len(dirs) + report.OutlinedBytes*len(o.Ceilings)
	if s.bytes+size > s.room/2 {
		s.recent, s.stale, s.bytes, s.staleBytes = map[uint64]*proof.Outline{}, s.recent, 0, s.bytes
	}
	s.recent[key], s.bytes = o, s.bytes+size
	return o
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
