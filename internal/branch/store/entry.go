package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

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

// apply makes one entry of the log take effect on the rows and on s.manifest,
// which must be unpublished. It is the only way in which either changes, in
// recovery as in service. It consumes the entry. The caller holds s.mu.
func (s *Store) apply(entry []byte) error {
	if len(entry) == 0 {
		return disk.ErrMalformed
	}
	d := coding.Decoder{Rest: entry[1:]}
	if entry[0] == manifest.EventEntry {
		var e manifest.Event
		if err := json.Unmarshal(d.Rest, &e); err != nil {
			return err
		}
		return s.applyEvent(&e)
	}
	h, err := manifest.ReadBatchHeader(&d, entry[0])
	if err != nil {
		return err
	}
	if h.Seq != s.manifest.Seq+1 {
		return fmt.Errorf("batch %d follows batch %d", h.Seq, s.manifest.Seq)
	}
	oldest := s.manifest.OldestLine(h)
	s.manifest.AddBatch(h)
	s.spaces = s.spaces.With(spaces.Batch{
		Seq: h.Seq, Arrived: h.At, Oldest: oldest, HasObjects: len(d.Rest) > 0, OfLog: h.Placement != nil, Counters: s.opts.Counters[:s.loggedCounters], Parts: h.Spaces,
	})
	if s.spaces == nil {
		return disk.ErrMalformed
	}
	return s.applyUpdates(&d, h.Trimmed)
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

func (s *Store) applyEvent(e *manifest.Event) error {
	for i, slot := range e.Forget {
		if i%rows.PrefetchUpdates == 0 {
			s.committer.prefetched += s.rows.PrefetchUnbinding(e.Forget[i:min(i+rows.PrefetchUpdates, len(e.Forget))])
		}
		if slot >= s.rows.Slots() || s.rows.Home[slot] == 0 {
			return fmt.Errorf("slot %d has no key to forget", slot)
		}
		s.rows.Unbind(slot)
	}
	e.Upgrade(s.manifest, s.loggedCounters)
	if e.Retire != nil && e.Retire.Horizon > s.manifest.Horizon {
		s.committer.changes++
	}
	if e.Baseline != nil && e.Baseline.Day != nil {
		e.Baseline.Day.Sums = s.rows.Sums
	}
	if e.Clock != nil {
		s.keepAges(e.Clock, e.At)
	}
	s.manifest.AddEvent(e)
	if e.Baseline != nil && s.manifest.Seq > 0 {
		s.recapper.meter.Cut(s.manifest.Seq)
		s.rows.Touched.Cut(s.manifest.Seq)
		// The rest of this group of entries must not change what is pinned.
		s.unsaved[s.manifest.Seq] = s.pinLocked(s.opts.Now(), true)
		s.manifest = s.manifest.Copy()
		s.committer.changes++
	}
	return nil
}
