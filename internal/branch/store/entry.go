package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// The first byte of an entry of the log.
const (
	plainBatchEntry = 1 // without a digest, as before format 5
	eventEntry      = 2
	batchEntry      = 3
	wideBatchEntry  = 4  // with a digest for each counter after the leading ones
	trimmedEntry    = 8  // added to one of those two, since format 8: updates leave out the zeros at their ends
	placedEntry     = 16 // a placement, and then a batch's entry
	originEntry     = 17 // an origin and an id, and then a batch's entry or its placement
)

type batchHeader struct {
	seq               uint64
	at                int64
	producer          string
	number            uint64
	digests           digests
	digested, trimmed bool
	// laterCounters is how many of digests.later it has.
	laterCounters int
	// placement is nil unless the batch is of a log.
	placement  *placement
	origin, id uint32 // see origins.go
}

func (h batchHeader) append(b []byte) []byte {
	kind := byte(batchEntry)
	if h.laterCounters > 0 {
		kind = wideBatchEntry
	}
	if both := uint64(h.id)<<32 | uint64(h.origin); both != 0 {
		b = binary.AppendUvarint(append(b, originEntry), both)
	}
	b = binary.AppendUvarint(append(h.placement.append(b), kind+trimmedEntry), h.seq)
	b = binary.AppendUvarint(b, uint64(h.at))
	b = coding.AppendBytes(b, []byte(h.producer))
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

// An update starts with a uvarint: its slot, then two bits for its pairs of increments less one, then a bit if it binds a key.
const updateFlags = 3

// appendUpdate encodes one update of a batch. The log names slots, and has a
// key only where it is bound (key != nil), so most updates take a few bytes.
func appendUpdate(b []byte, slot uint32, id item.ID, key []byte, increments []uint64) []byte {
	pairs := (len(withoutLastZeros(increments)) + 1) / 2
	word := uint64(slot)<<updateFlags | uint64(pairs-1)<<1
	if key == nil {
		b = binary.AppendUvarint(b, word)
	} else {
		b = coding.AppendBytes(id.Append(binary.AppendUvarint(b, word|1)), key)
	}
	for _, v := range increments[:min(2*pairs, len(increments))] {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// withoutLastZeros leaves at least one value.
func withoutLastZeros(values []uint64) []uint64 {
	for len(values) > 1 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	return values
}

func readUpdate(u *rows.SlotUpdate, d *coding.Decoder, counters int, trimmed bool) {
	word := d.Uvarint()
	slot := word >> 1
	if trimmed {
		slot, counters = word>>updateFlags, min(2+int(word&0b110), counters)
	}
	*u = rows.SlotUpdate{Slot: uint32(min(slot, rows.MaxSlots)), Binds: word&1 == 1}
	if u.Binds {
		u.ID, u.Key = d.ID(), d.Bytes()
	}
	for c := range counters {
		u.Increments[c] = d.Uvarint()
	}
}

func (e *event) encode() []byte {
	text, _ := json.Marshal(e) // numbers and strings cannot fail
	return append([]byte{eventEntry}, text...)
}

// readBatchHeader reads an entry that is no event, up to its updates.
func readBatchHeader(d *coding.Decoder, first byte) (batchHeader, error) {
	var both uint64
	if first == originEntry {
		both, first = d.Uvarint(), byte(d.Uvarint())
	}
	placement, kind := readPlacement(d, first)
	h := batchHeader{
		seq: d.Uvarint(), at: int64(d.Uvarint()), producer: string(d.Bytes()), number: d.Uvarint(),
		digested: kind != plainBatchEntry, trimmed: kind > trimmedEntry, placement: placement, origin: uint32(both), id: uint32(both >> 32),
	}
	switch kind {
	case plainBatchEntry:
	case batchEntry, batchEntry + trimmedEntry:
		h.digests = digests{leading: d.Uvarint(), rest: d.Uvarint()}
	case wideBatchEntry, wideBatchEntry + trimmedEntry:
		h.digests.leading = d.Uvarint()
		h.laterCounters = int(min(d.Uvarint(), uint64(len(h.digests.later))))
		for i := range h.laterCounters {
			h.digests.later[i] = d.Uvarint()
			h.digests.rest += h.digests.later[i]
		}
	default:
		return h, fmt.Errorf("unknown kind of entry %d", first)
	}
	return h, nil
}

// apply makes one entry of the log take effect on the rows and on s.manifest,
// which must be unpublished. It is the only way in which either changes, in
// recovery as in service. It consumes the entry. The caller holds s.mu.
func (s *Store) apply(entry []byte) error {
	if len(entry) == 0 {
		return disk.ErrMalformed
	}
	d := coding.Decoder{Rest: entry[1:]}
	if entry[0] == eventEntry {
		var e event
		if err := json.Unmarshal(d.Rest, &e); err != nil {
			return err
		}
		return s.applyEvent(&e)
	}
	h, err := readBatchHeader(&d, entry[0])
	if err != nil {
		return err
	}
	if h.seq != s.manifest.Seq+1 {
		return fmt.Errorf("batch %d follows batch %d", h.seq, s.manifest.Seq)
	}
	s.manifest.addBatch(h)
	return s.applyUpdates(&d, h.trimmed)
}

func (s *Store) applyUpdates(d *coding.Decoder, trimmed bool) error {
	generation := s.undo.beginChanges()
	s.recapper.meter.Fit(s.rows.Keys)
	s.limitChanges()
	var run [rows.PrefetchUpdates]rows.SlotUpdate
	for held := d.Rest; len(d.Rest) > 0; consume(&held, len(d.Rest)) {
		n := 0
		for ; n < len(run) && len(d.Rest) > 0; n++ {
			readUpdate(&run[n], d, s.loggedCounters, trimmed)
		}
		if d.Bad {
			break
		}
		// The syncs since the entry was planned have left few of its rows in the cache.
		s.committer.prefetched += s.rows.PrefetchRows(run[:n])
		for i := range n {
			if err := s.applyUpdate(&run[i], generation); err != nil {
				return err
			}
		}
	}
	if d.Bad {
		return disk.ErrMalformed
	}
	return nil
}

func (s *Store) applyUpdate(u *rows.SlotUpdate, generation uint64) error {
	r, slot := s.rows, u.Slot
	if u.Binds {
		if slot != r.NextFree(0) || int(slot) >= cap(r.Home) {
			return fmt.Errorf("slot %d is not the next free one", slot)
		}
		s.bind(slot, u.ID, u.Key)
	} else if slot >= r.Slots() || r.Home[slot] == 0 {
		return fmt.Errorf("slot %d has no key", slot)
	}
	row, code := r.Row(slot), s.tallies.prefixes.codeAt(slot)
	s.undo.save(slot, row[2:])
	r.ChangedIn[slot/rows.ChunkSlots] = generation
	r.Touched.Add(slot)
	for c, increment := range u.Increments[:r.Counters] {
		if increment == 0 {
			continue
		}
		if c >= r.Dense {
			var values [item.MaxCounters]uint64
			for i, column := range r.Sparse {
				values[i] = column.Get(slot)
			}
			s.undo.save(sparseRow+slot, values[:len(r.Sparse)])
		}
		word := r.At(slot, c)
		old := *word & rows.ValueMask
		if increment > maxCounter-old {
			return ErrOverflow
		}
		*word = generation<<rows.ValueBits | (old + increment)
		r.Largest = max(r.Largest, old+increment)
		r.Sums.Add(c, increment)
		s.changes[c].add(slot, code, old, old+increment)
		s.recapper.meter.Add(row[0], c, increment)
	}
	return nil
}

func (s *Store) bind(slot uint32, id item.ID, key []byte) {
	if !s.rows.HasRoom(1) { // only in recovery: the committer makes room before it takes the lock
		s.rows.RebuildIndex(1)
	}
	s.rows.Bind(slot, id, s.fresh.home)
	s.fresh.add(slot, key)
	s.recapper.meter.Fit(s.rows.Keys)
	s.tallies.prefixes.admit(slot, key)
	for _, sv := range s.tallies.sieves {
		sv.admit(slot, key)
	}
	for _, tr := range s.tallies.trees {
		tr.admit(slot, key)
	}
}

func (s *Store) applyEvent(e *event) error {
	for i, slot := range e.Forget {
		if i%rows.PrefetchUpdates == 0 {
			s.committer.prefetched += s.rows.PrefetchUnbinding(e.Forget[i:min(i+rows.PrefetchUpdates, len(e.Forget))])
		}
		if slot >= s.rows.Slots() || s.rows.Home[slot] == 0 {
			return fmt.Errorf("slot %d has no key to forget", slot)
		}
		s.rows.Unbind(slot)
	}
	e.upgrade(s.manifest, s.loggedCounters)
	if e.Retire != nil && e.Retire.Horizon > s.manifest.Horizon {
		s.committer.changes++
	}
	s.manifest.addEvent(e)
	if e.Baseline != nil && s.manifest.Seq > 0 {
		s.recapper.meter.Cut(s.manifest.Seq)
		s.rows.Touched.Cut(s.manifest.Seq)
		// The rest of this group of entries must not change what is pinned.
		s.unsaved[s.manifest.Seq] = s.pinLocked(s.opts.Now(), true)
		s.manifest = s.manifest.clone()
		s.committer.changes++
	}
	return nil
}
