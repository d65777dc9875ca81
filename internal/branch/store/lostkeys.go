package store

// Backups of a damaged file of keys (salvage.go). Lost text gets a filler. The other blocks are made again,
// from the rest of the file and from the ids in memory.

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// through returns the key file as it is read through what OpenAgain gave.
func (k *keyFile) through(again *disk.BlockFile) *keyFile {
	return &keyFile{keyFileInfo: k.keyFileInfo, BlockFile: again, firstSlots: k.firstSlots}
}

// member opens the file for a backup. The first that finds it missing fails, so that the damage is reported.
func (k *keyFile) member() (backup.Member, error) {
	return backup.MemberOf(k.BlockFile, k.patch.Load())
}

// findBadKeys gives each key file the patch with which later backups will copy it.
func (s *Store) findBadKeys() {
	s.filesMu.RLock()
	files := slices.Clone(s.keyFiles)
	s.filesMu.RUnlock()
	for _, k := range files {
		var file *disk.BlockFile
		err := ErrClosed
		s.filesMu.RLock()
		if slices.Contains(s.keyFiles, k) { // or its handle has been closed, and cannot be borrowed
			file, err = k.OpenAgain(true)
		}
		s.filesMu.RUnlock()
		if err != nil {
			continue
		}
		r := remaking{Store: s, file: k.through(file), patch: s.findBadBlocks(file)}
		s.filesMu.RLock() // so that the file's home stays its own
		s.mu.RLock()
		inUse := !s.closed && slices.Contains(s.keyFiles, k)
		s.mu.RUnlock()
		if inUse {
			r.remake()
			k.patch.Store(r.patch)
		}
		s.filesMu.RUnlock()
		file.Close()
		if bad := r.patch.Bad; len(bad) > 0 {
			s.opts.Logger.Warn("a file of keys is damaged; the next backups will have every count, but may lack the text of some keys", "file", k.Name, "blocks", len(bad))
		}
	}
}

// unknownSlot is the slot of a rank that no sound block tells of.
const unknownSlot = math.MaxUint32

// A remaking makes the bad blocks of one key file again. Its user holds filesMu.
type remaking struct {
	*Store
	file  *keyFile
	patch *backup.Patch
	slots []uint32 // by rank
}

func (r *remaking) remake() {
	k, bad := r.file, r.patch.Bad
	if len(bad) == 0 || bad[len(bad)-1] < k.firstSlotBlock() {
		return
	}
	r.slots = scratch[uint32](k.Keys)
	defer freeScratch(&r.slots)
	r.findSlots()
	for _, block := range bad {
		r.pace.background()
		switch i := block - k.firstBindingBlock(); {
		case block < k.firstSlotBlock():
		case i < 0:
			first := (block - k.firstSlotBlock()) * slotsPerBlock
			if slots := r.slots[first:min(first+slotsPerBlock, k.Keys)]; !slices.Contains(slots, unknownSlot) {
				r.patch.Remade[block] = slotBytes(slots)
			}
		case i < len(k.firstSlots):
			r.patch.Remade[block] = r.bindings(i)
		default:
			r.patch.Remade[block] = slotBytes(k.firstSlots)
		}
	}
}

func slotBytes(slots []uint32) (b []byte) {
	for _, slot := range slots {
		b = binary.LittleEndian.AppendUint32(b, slot)
	}
	return b
}

// findSlots learns each rank's slot from the blocks of slots, or else from the bindings, or else from the key's text.
func (r *remaking) findSlots() {
	k := r.file
	var buf []byte
	for rank := range r.slots {
		r.slots[rank] = unknownSlot
	}
	for rank := 0; rank < k.Keys; rank += slotsPerBlock {
		slots, _ := k.slotsAround(rank, nil, &buf) // a bad block tells nothing
		copy(r.slots[rank:], slots)
	}
	for i := range k.firstSlots {
		_ = k.eachBinding(i, &buf, func(slot uint32, rank int, _ item.ID) { // likewise
			if rank < k.Keys {
				r.slots[rank] = slot
			}
		})
	}
	keys := keyCursor{file: k}
	for rank, slot := range r.slots {
		if slot != unknownSlot || r.patch.IsBad(rank/keysPerBlock) {
			continue
		}
		key, err := keys.at(rank)
		if err != nil {
			keys = keyCursor{file: k} // one that has met a filler reads no more
			continue
		}
		r.mu.RLock()
		if slot, found := r.rows.Find(r.opts.Secret.ID(key)); found && r.rows.IsAt(slot, k.Home) {
			r.slots[rank] = slot
		}
		r.mu.RUnlock()
	}
}

// bindings makes a block of bindings from the ids in memory.
//
// A slot that is in no key file may have been in this one at the last checkpoint, and then recovery demands a binding.
// It gets a made-up id, which the log will free again. If the checkpoint has it free, or in a newer file, that id is never read.
func (r *remaking) bindings(i int) (b []byte) {
	k := r.file
	last, end := k.firstSlots[i], r.saved.Slots
	if i+1 < len(k.firstSlots) {
		end = k.firstSlots[i+1]
	}
	ranks := map[uint32]int{}
	for rank, slot := range r.slots {
		if slot >= last && slot < end {
			ranks[slot] = rank
		}
	}
	var isFile [256]bool
	for _, other := range r.keyFiles {
		isFile[other.Home] = true
	}
	for first := last; first < end; first += rows.ChunkSlots {
		r.mu.RLock()
		for slot := first; slot < min(first+rows.ChunkSlots, end); slot++ {
			id := r.rows.ID(slot)
			if home := r.rows.Home[slot]; !isFile[home] {
				id = item.ID{Hi: randomID(), Lo: randomID()}
			} else if home != k.Home {
				continue
			}
			rank, known := ranks[slot]
			if !known {
				rank = k.Keys
			}
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(slot-last)), uint64(rank))
			b, last = id.Append(b), slot
		}
		r.mu.RUnlock()
	}
	return b
}
