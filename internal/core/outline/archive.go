package outline

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// Records are saved in two parts. All of them is written now and then. Their heads are small enough
// to be synced before each answer, and a new process hears those again on top of the rest. The caller checks what it reads for damage.

// A Head is the newest part of a record.
type Head struct {
	Source proof.Source
	// Base is empty unless the rest of the record may not have been saved with the edges that Recap builds on.
	Recap, Base   []byte
	Serial, Voids uint64
}

// SavedHead returns the head of a record that is not nil.
func (r *Record) SavedHead() Head {
	h := Head{Source: r.Head, Recap: r.Told, Base: r.savedBase(), Serial: r.Serial, Voids: r.Voids}
	h.Source.Asked = time.Time{}
	if c := h.Source.Coverage; c != nil && c.Revision != 0 { // the branch's mark keeps its revisions
		h.Source.Coverage = new(*c)
		h.Source.Coverage.Revision = 0
	}
	return h
}

func (r *Record) savedBase() []byte {
	if bytes.Equal(r.Base, r.Told) {
		return nil
	}
	return r.Base
}

// WithFullBase returns the record with a head that has all of its edges, for when the rest may not have been saved for long.
func (r *Record) WithFullBase(hour int64) *Record {
	next := *r
	next.Base, _ = proto.Marshal(&wire.Recap{Step: r.Step, Edges: tellEdges(timesOf(r.Step, hour), r.Edges), Further: tellFurther(r.Further)}) // it has only numbers
	return &next
}

// Restore returns the record that a head and an earlier or later record, which may be nil, amount to.
func (h Head) Restore(r *Record, hour int64) (*Record, error) {
	next, m, base := &Record{}, &wire.Recap{}, &wire.Recap{}
	if r != nil && (r.Voids == h.Voids || r.Serial > h.Serial) {
		*next = *r
	}
	if err := errors.Join(proto.Unmarshal(h.Recap, m), proto.Unmarshal(h.Base, base)); err != nil || next.Serial > h.Serial {
		return next, err
	}
	if len(h.Base) > 0 {
		next.Edges, next.Base, next.BaseStep = readEdges(timesOf(base.Step, hour), base.Edges, nil), h.Base, base.Step
		next.Further = readFurther(base.Further)
	}
	if err := next.take(h.Source, m, 0, hour); err != nil {
		return nil, err
	}
	// Only the record has tiers, and they hold only at its own head.
	if r != nil && r.Voids == h.Voids && spanOf(&r.Head) == spanOf(&h.Source) && bytes.Equal(r.Told, h.Recap) {
		next.Roofs = r.Roofs
		if next.ID != 0 {
			next.ID = r.ID
		}
	}
	next.follow(m, nil)
	next.Serial, next.Voids = h.Serial, h.Voids
	return next, nil
}

// Write returns what writes some records, of which any may be nil. The shelf forgets what none of them needs.
func (s *Shelf) Write(records []*Record) func(io.Writer) error {
	directories := s.keepOnly(records)
	return func(w io.Writer) error {
		to := gob.NewEncoder(w)
		err := to.Encode(directories)
		for _, r := range records {
			if err == nil && r != nil {
				err = to.Encode(r.undated())
			}
		}
		return err
	}
}

// Read returns the records that Write wrote, and gives the shelf their directories.
func (s *Shelf) Read(file io.Reader) (records []*Record, err error) {
	from, directories := gob.NewDecoder(file), map[uint64]item.Directories{}
	err = from.Decode(&directories)
	for err == nil {
		r := &Record{}
		err = from.Decode(r)
		if err == nil {
			records = append(records, r)
		}
	}
	if err != io.EOF {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.directories, directories)
	return records, nil
}
