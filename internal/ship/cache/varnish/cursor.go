package varnish

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"maps"
	"os"

	"github.com/google/renameio/v2"
)

// A cursor reads a ring's requests and fetches, each whole, in the order in which they ended.
type cursor struct {
	ring  *ring
	place int64
	// Those that ended before the place from are passed over.
	from int64
	// Those that ended before the place holds did not wait for any other.
	holds int64
	// cut is zero unless there was a move during this run.
	cut cut
	// stockUntil is the time, in Unix microseconds, until which vsl_reclen may have had its default.
	stockUntil int64
	// personal says that the lines are to have clients and agents.
	personal bool
	memory
	// lost says that some which ended after from were overwritten. Whoever reports that clears it.
	lost   bool
	buffer []byte
	// last has the records of the transaction that ended last, before they were amended.
	last []byte
}

// A memory is what a cursor needs of the ring before its place.
type memory struct {
	// Open has the records so far of the transactions that have begun and not ended.
	Open map[uint64][]byte
	// Begun has the transactions that are known to be under way. Its values are unused, and keep the saved form.
	Begun map[uint64]int64
	// Attempts has what was handed on to those that have not ended.
	Attempts map[uint64]attempt
	// Counted has the fetches around a cut whose bytes have been counted.
	Counted map[uint64]bool
	// Fetched has the fetches that wait for each request, or nil for one that did not.
	// Askers has the requests of the fetches under way.
	Fetched map[uint64][][]byte
	Askers  map[uint64]asker
	// Waiting has the last part of each page under way if that is large, after its own last parts.
	Waiting map[uint64][][]byte
	// Parts has those of each page under way, if there is a cut.
	Parts map[uint64]parts
	// Pinged is the Unix time of the last ping.
	Pinged int64
	// Since is the time, in Unix microseconds, from which no record was missed. It is 0 until that is known.
	Since int64
	// Debugs says that Varnish was last seen to log Debug records.
	Debugs bool
	// Watched is a session that has begun since the last such record, or 0.
	Watched uint64
	// Sessions has those that are open, before Varnish 7.1. There one of HTTP/2 ends as a request does.
	Sessions map[uint64]bool
	// Reclen is vsl_reclen as it was last read, or 0. FormerReclens has when each earlier one was found changed.
	Reclen        int
	FormerReclens map[int]int64
}

// A savedMemory outlasts the logger, since a download can outlast its first records in the ring.
type savedMemory struct {
	Source string
	Place  int64
	Memory memory
}

// newCursor starts at the oldest place, since a transaction may have begun long before from.
func newCursor(r *ring, from int64) *cursor {
	c := &cursor{ring: r, from: from, memory: memory{
		Open: map[uint64][]byte{}, Begun: map[uint64]int64{}, Attempts: map[uint64]attempt{}, Counted: map[uint64]bool{},
		Fetched: map[uint64][][]byte{}, Askers: map[uint64]asker{}, Waiting: map[uint64][][]byte{}, Parts: map[uint64]parts{},
		Reclen: r.params.reclen(), FormerReclens: map[int]int64{}, Sessions: map[uint64]bool{},
	}}
	c.restart()
	return c
}

// remember saves the cursor's memory.
func (c *cursor) remember(path string) error {
	var saved bytes.Buffer
	if err := gob.NewEncoder(&saved).Encode(savedMemory{c.ring.name, c.place, c.memory}); err != nil {
		return err
	}
	return renameio.WriteFile(path, saved.Bytes(), 0o600)
}

// recall has a new cursor go on from a saved memory, and reports whether there is one that fits.
func (c *cursor) recall(path string) bool {
	text, _ := os.ReadFile(path) // without it, a transaction whose start is gone is reported as lost
	var saved savedMemory
	if gob.NewDecoder(bytes.NewReader(text)).Decode(&saved) == nil && saved.Source == c.ring.name && c.place <= saved.Place && saved.Place <= c.from {
		c.place, c.Pinged, c.Since = saved.Place, saved.Memory.Pinged, saved.Memory.Since
		c.Debugs, c.Watched = saved.Memory.Debugs, saved.Memory.Watched
		c.Reclen = cmp.Or(saved.Memory.Reclen, c.Reclen)
		maps.Copy(c.FormerReclens, saved.Memory.FormerReclens)
		maps.Copy(c.Sessions, saved.Memory.Sessions)
		maps.Copy(c.Counted, saved.Memory.Counted)
		maps.Copy(c.Parts, saved.Memory.Parts)
		maps.Copy(c.Waiting, saved.Memory.Waiting)
		maps.Copy(c.Fetched, saved.Memory.Fetched)
		maps.Copy(c.Askers, saved.Memory.Askers)
		maps.Copy(c.Open, saved.Memory.Open)
		maps.Copy(c.Begun, saved.Memory.Begun)
		maps.Copy(c.Attempts, saved.Memory.Attempts)
		c.forgetUnneeded()
		return true
	}
	return false
}

func (c *cursor) restart() {
	c.from, c.place = max(c.from, c.place), c.ring.oldest()
	c.lost = c.lost || c.place > c.from
	c.Since = 0
	if c.place == 0 {
		c.Since = 1 // the ring has the whole run
	}
	clear(c.Sessions)
	clear(c.Open)
	clear(c.Begun)
	clear(c.Attempts)
	clear(c.Waiting)
	clear(c.Parts)
}

// next returns the next transaction's id, and the records of those that it settles. They are nil at the ring's end.
func (c *cursor) next() (id uint64, records []byte, _ error) {
	for {
		batch, isBatch, after, err := c.ring.next(c.place, c.buffer[:0])
		if errors.Is(err, errOverrun) {
			c.restart()
			continue
		}
		if err != nil || after == c.place {
			return 0, nil, err
		}
		c.place, c.buffer = after, batch
		if !isBatch && len(batch) == 0 { // the ring wraps
			continue
		} else if !isBatch {
			c.notePing(batch[c.ring.headSize:])
			c.noteSession(batch)
			c.noteRequest(batch)
			continue
		}
		id, begins, ends, err := c.ring.describe(batch)
		if err != nil {
			return 0, nil, err
		}
		records, begun := c.Open[id]
		if begun || begins {
			records = c.appendNeeded(records, batch)
			c.Open[id] = records
		}
		if !ends {
			continue
		}
		delete(c.Open, id)
		if records == nil {
			delete(c.Begun, id)
			c.lost = c.lost || after > c.from && !c.Sessions[id]
			continue
		}
		c.last = records
		ended := []byte{}
		for _, ready := range c.withFetches(id, c.amend(id, records)) {
			for _, settled := range c.settle(ready) {
				ended = append(ended, c.acrossCut(settled)...)
			}
		}
		delete(c.Begun, id)
		if after > c.from {
			return id, ended, nil
		}
	}
}
