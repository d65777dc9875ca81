package store

// Outlines need every item with its directory. Key files say which slots a directory has, but in no order
// of slots, and reading rows and baselines in that order is slow. So a walk first notes the directory
// of each slot, and then reads the values as a scan does. To spare memory it takes a range of slots at a time.
// No question waits for an outline, and some branch is always making one. So a walk has the rank of upkeep.

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// hotByDirectory calls each for every item, in no order, with the place of its key's directory.
// It holds no lock while each runs.
func (t *Table) hotByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) {
	if !t.ready() || !t.ok(t.keysByDirectory(dirs, each)) {
		return
	}
	for _, group := range t.groupsAbove(0) {
		key, found := t.Key(group.id)
		if found {
			each(dirs.Of(key), group.id, group.value)
		}
	}
}

func (t *Table) keysByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) error {
	p, s := t.snapshot, t.snapshot.store
	r, err := t.tally.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()
	r.pace = s.pace.idle
	var all []byte
	for _, dir := range dirs {
		all = coding.AppendBytes(all, []byte(dir))
	}
	w := &directoryWalk{Snapshot: p, dirs: dirs, dirsID: s.opts.Secret.ID(all), places: allocate[uint16](s.opts.limits.placedChunks * rows.ChunkSlots)}
	defer free(&w.places)
	var ids []item.ID
	for chunk := range blocksFor(int(p.slots), rows.ChunkSlots) {
		if chunk%s.opts.limits.placedChunks == 0 {
			if err := w.place(uint32(chunk * rows.ChunkSlots)); err != nil {
				return err
			}
		}
		if err := cmp.Or(t.Err(), r.read(chunk)); err != nil {
			return err
		}
		err := p.read(func() {
			ids = ids[:0]
			for _, slot := range r.slots {
				ids = append(ids, s.rows.ID(slot))
			}
		})
		if err != nil {
			return err
		}
		for i, slot := range r.slots {
			if r.values[i] == 0 || len(r.groups) > 0 && r.groups[i] > 0 {
				continue
			}
			place := w.places[slot-w.first]
			if place == 0 {
				return fmt.Errorf("no file holds the key of slot %d", slot)
			}
			each(int(place-1), ids[i], r.values[i])
		}
	}
	return nil
}

// A directoryWalk finds the directories of a range of slots.
type directoryWalk struct {
	*Snapshot
	dirs   item.Directories
	dirsID item.ID
	// places has for each slot from first on the place of its directory plus 1. A slot that passes
	// to another key meanwhile may have either's, but has no value at the snapshot.
	first  uint32
	places []uint16
}

func (w *directoryWalk) place(first uint32) error {
	s := w.store
	w.first = first
	clear(w.places)
	if err := s.eachKeyInMemory(w.read, w.readMemory, s.pace.idle); err != nil {
		return err
	}
	return s.eachKeyFile(w.openFile, s.pace.idle)
}

func (w *directoryWalk) wants(slot uint32, home uint8) bool {
	return slot-w.first < uint32(len(w.places)) && w.store.rows.IsAt(slot, home)
}

func (w *directoryWalk) readMemory(fresh *freshKeys, first, end int) {
	for i := first; i < end; i++ {
		if slot := fresh.slots[i]; w.wants(slot, fresh.home) {
			w.places[slot-w.first] = uint16(1 + w.dirs.Of(string(fresh.key(i))))
		}
	}
}

// openFile returns a step that first finds the file's stretches, and then reads a block of its slots at each call.
func (w *directoryWalk) openFile(file *keyFile) func() (more bool, err error) {
	known, keys := file.stretches.Load(), keyCursor{file: file}
	if known == nil || known.dirsID != w.dirsID {
		known, keys.blocks.Ahead = &stretches{dirsID: w.dirsID}, 4*len(w.dirs) > file.firstSlotBlock()
	}
	var d coding.Decoder
	var slots []uint32
	var buf []byte
	var rank int
	var dir, left uint64 // of the stretch in hand
	return func() (more bool, err error) {
		if rank == 0 {
			if overlaps, err := file.mayHaveSlots(w.first, w.first+uint32(len(w.places))); !overlaps {
				return false, err
			}
			if known.keys < file.Keys {
				return true, known.extend(&keys, w.dirs)
			}
			file.stretches.Store(known)
			d.Rest = known.list
		}
		slots, err = file.slotsAround(rank, slots, &buf)
		if err != nil {
			return false, err
		}
		rank += len(slots)
		return rank < file.Keys, w.read(func() {
			for _, slot := range slots {
				if left == 0 {
					dir, left = d.Uvarint(), d.Uvarint()
				}
				left--
				if w.wants(slot, file.Home) {
					w.places[slot-w.first] = uint16(1 + dir)
				}
			}
		})
	}
}

// stretches divides the first so many keys of a file among some directories. A coordinator
// names the same ones for a day, so a file remembers the last that are whole.
type stretches struct {
	dirsID item.ID
	keys   int
	list   []byte // for each stretch of adjacent keys two uvarints: the place of their directory, and their number
}

// extend adds the stretches of a few thousand more keys.
func (s *stretches) extend(keys *keyCursor, dirs item.Directories) error {
	for most := min(s.keys+slotsPerBlock, keys.file.Keys); s.keys < most; {
		dir, end, err := keys.run(dirs, s.keys)
		if err != nil {
			return err
		}
		s.list, s.keys = binary.AppendUvarint(binary.AppendUvarint(s.list, uint64(dir)), uint64(end-s.keys)), end
	}
	return nil
}

// run returns the directory of the key at a rank, and a later rank before which all keys are in it too.
func (c *keyCursor) run(dirs item.Directories, from int) (dir, end int, err error) {
	key, err := c.at(from)
	if err != nil {
		return 0, 0, err
	}
	dir, next := dirs.Of(string(key)), dirs.After(string(key))
	end, err = c.search(from+1, func(key []byte) bool {
		return !hasPrefix(key, dirs[dir]) || next < len(dirs) && string(key) >= dirs[next]
	})
	return dir, end, err
}
