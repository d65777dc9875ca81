package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/fernway/treetop/internal/item"
)

// The first byte of an entry of the log.
const (
	plainBatchEntry = 1 // without a digest, as before format 5
	eventEntry      = 2
	batchEntry      = 3
	wideBatchEntry  = 4  // with a digest for each counter after the leading ones
	placedEntry     = 16 // a placement, and then a batch's entry
)

type batchHeader struct {
	seq      uint64
	at       int64
	producer string
	number   uint64
	digests  digests
	digested bool
	// laterCounters is how many of digests.later it has.
	laterCounters int
	// placement is nil unless the batch is of a log.
	placement *placement
}

func (h batchHeader) append(b []byte) []byte {
	kind := byte(batchEntry)
	if h.laterCounters > 0 {
		kind = wideBatchEntry
	}
	b = binary.AppendUvarint(append(h.placement.append(b), kind), h.seq)
	b = binary.AppendUvarint(b, uint64(h.at))
	b = appendBytes(b, []byte(h.producer))
	b = binary.AppendUvarint(b, h.number)
	b = binary.AppendUvarint(b, h.digests.leading)
	if kind == batchEntry {
		return binary.AppendUvarint(b, h.digests.rest)
	}
	b = binary.AppendUvarint(b, uint64(h.laterCounters))
	for _, digest := range h.digests.later[:h.laterCounters] {
		b = binary.AppendUvarint(b, digest)
	}
	return b
}

func appendBytes(b, text []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// appendUpdate encodes one update of a batch. The log names slots, and has a
// key only where it is bound (key != nil), so most updates take a few bytes.
func appendUpdate(b []byte, slot uint32, id item.ID, key []byte, increments []uint64) []byte {
	if key == nil {
		b = binary.AppendUvarint(b, uint64(slot)<<1)
	} else {
		b = appendBytes(id.Append(binary.AppendUvarint(b, uint64(slot)<<1|1)), key)
	}
	for _, v := range increments {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func (e *event) encode() []byte {
	text, _ := json.Marshal(e) // numbers and strings cannot fail
	return append([]byte{eventEntry}, text...)
}

var errMalformed = errors.New("malformed contents")

// A decoder reads fields from bytes. After the first bad one it returns zeros.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return nil
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) bytes() []byte { return d.take(d.uvarint()) }

func (d *decoder) id() item.ID {
	if b := d.take(item.IDBytes); b != nil {
		return item.ReadID(b)
	}
	return item.ID{}
}

func (d *decoder) batchHeader(kind byte) batchHeader {
	h := batchHeader{seq: d.uvarint(), at: int64(d.uvarint()), producer: string(d.bytes()), number: d.uvarint(), digested: kind != plainBatchEntry}
	switch kind {
	case batchEntry:
		h.digests = digests{leading: d.uvarint(), rest: d.uvarint()}
	case wideBatchEntry:
		h.digests.leading = d.uvarint()
		h.laterCounters = int(min(d.uvarint(), uint64(len(h.digests.later))))
		for i := range h.laterCounters {
			h.digests.later[i] = d.uvarint()
			h.digests.rest += h.digests.later[i]
		}
	}
	return h
}

// apply makes one entry of the log take effect on the rows and on s.manifest,
// which must be unpublished. It is the only way in which either changes, in
// recovery as in service. It consumes the entry. The caller holds s.mu.
func (s *Store) apply(entry []byte) error {
	if len(entry) == 0 {
		return errMalformed
	}
	d := decoder{rest: entry[1:]}
	switch placement, kind := d.placement(entry[0]); kind {
	case batchEntry, wideBatchEntry, plainBatchEntry:
		h := d.batchHeader(kind)
		h.placement = placement
		if h.seq != s.manifest.Seq+1 {
			return fmt.Errorf("batch %d follows batch %d", h.seq, s.manifest.Seq)
		}
		s.manifest.addBatch(h)
		return s.applyUpdates(&d)
	case eventEntry:
		var e event
		if err := json.Unmarshal(d.rest, &e); err != nil {
			return err
		}
		return s.applyEvent(&e)
	}
	return fmt.Errorf("unknown kind of entry %d", entry[0])
}

func (s *Store) applyUpdates(d *decoder) error {
	r := s.rows
	generation := s.undo.beginChanges()
	s.recapper.meter.Fit(r.keys)
	for held, n := d.rest, 0; len(d.rest) > 0; consume(&held, len(d.rest)) {
		if n%prefetchUpdates == 0 {
			s.prefetchEntry(*d)
		}
		n++
		word := d.uvarint()
		slot := uint32(min(word>>1, maxSlots))
		if word&1 == 1 {
			id, key := d.id(), d.bytes()
			if d.bad || slot != r.nextFree(0) || int(slot) >= cap(r.home) {
				return fmt.Errorf("slot %d is not the next free one", slot)
			}
			s.bind(slot, id, key)
		} else if slot >= r.slots() || r.home[slot] == 0 {
			return fmt.Errorf("slot %d has no key", slot)
		}
		values := r.row(slot)[2:]
		s.undo.save(slot, values)
		for c := range s.loggedCounters {
			old, increment := values[c]&item.MaxValue, d.uvarint()
			if increment > item.MaxValue-old {
				return ErrOverflow
			}
			values[c] = generation<<valueBits | (old + increment)
			r.largest = max(r.largest, old+increment)
			if increment > 0 {
				s.changes[c].add(change{slot, old, old + increment}, s.opts.limits.changes)
				s.recapper.meter.Add(r.row(slot)[0], c, increment)
			}
		}
	}
	if d.bad {
		return errMalformed
	}
	return nil
}

// prefetchEntry reads the rows of an entry's next updates. The syncs since it was planned have left few in the cache.
func (s *Store) prefetchEntry(d decoder) {
	var slots [prefetchUpdates]uint32
	n := 0
	for i := 0; i < len(slots) && len(d.rest) > 0; i++ {
		word := d.uvarint()
		if word&1 == 1 {
			d.take(item.IDBytes)
			d.bytes()
		} else if word>>1 < uint64(s.rows.slots()) {
			slots[n], n = uint32(word>>1), n+1
		}
		for range s.loggedCounters {
			d.uvarint()
		}
	}
	s.committer.prefetched += s.rows.prefetchRows(slots[:n])
}

func (s *Store) bind(slot uint32, id item.ID, key []byte) {
	if !s.rows.hasRoom(1) { // only in recovery: the committer makes room before it takes the lock
		s.rows.rebuildIndex(1)
	}
	s.rows.bind(slot, id, s.fresh.home)
	s.fresh.add(slot, key)
	s.recapper.meter.Fit(s.rows.keys)
	s.tallies.prefixes.admit(slot, key)
	for _, sv := range s.tallies.sieves {
		sv.admit(slot, key)
	}
	for _, tr := range s.tallies.trees {
		tr.admit(slot, key)
	}
}

func (s *Store) applyEvent(e *event) error {
	for _, slot := range e.Forget {
		if slot >= s.rows.slots() || s.rows.home[slot] == 0 {
			return fmt.Errorf("slot %d has no key to forget", slot)
		}
		s.rows.unbind(slot)
	}
	e.upgrade(s.manifest, s.loggedCounters)
	if e.Retire != nil && e.Retire.Horizon > s.manifest.Horizon {
		s.committer.changes++
	}
	s.manifest.addEvent(e)
	if e.Baseline != nil && s.manifest.Seq > 0 {
		s.recapper.meter.Cut(s.manifest.Seq)
		// The rest of this group of entries must not change what is pinned.
		s.unsaved[s.manifest.Seq] = s.pinLocked(s.opts.Now(), true)
		s.manifest = s.manifest.clone()
		s.committer.changes++
	}
	return nil
}
