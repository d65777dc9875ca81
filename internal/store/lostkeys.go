package store

// Backups of a damaged file of keys. A key's text is nowhere else, but its id and its counts are sound, and must be saved.
//
// Such a backup has a filler in place of each block of text that is lost. A filler has a good checksum, so damage to the
// backup itself still shows, but reads as damage: the restored branch fails the questions that the original failed.
// The other blocks of a key file are made again, since each of the three runs follows from the other two.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// fillerByte starts no uvarint that ends, so no block of keys consists of it.
const fillerByte = 0xff

func isFiller(block []byte) bool {
	return len(block) > 0 && block[0] == fillerByte && bytes.Count(block, []byte{fillerByte}) == len(block)
}

// A filler names a block of text that is lost. Its file is never merged, so it keeps that name.
type filler struct {
	file        uint64
	block, keys int
}

func keysOf(fillers []filler) (keys int) {
	for _, f := range fillers {
		keys += f.keys
	}
	return keys
}

// checkKeyFile reads every block, and returns the fillers.
func (f folder) checkKeyFile(info keyFileInfo) (lost []filler, _ error) {
	file, err := f.openBlocks(fileName(keysKind, info.Number))
	if err != nil {
		return nil, err
	}
	defer file.close()
	var buf []byte
	for block := range file.blocks() {
		b, err := file.read(block, &buf)
		if err != nil {
			return lost, err
		}
		if block < info.firstSlotBlock() && isFiller(b) {
			lost = append(lost, filler{info.Number, block, min(keysPerBlock, info.Keys-block*keysPerBlock)})
		}
	}
	return lost, nil
}

// openAgain opens the file for a reader that may outlive k. Its header and index were read before, and may have gone bad since.
func (k *keyFile) openAgain() (*blockFile, error) {
	again := *k.blockFile
	file, err := k.folder.fs.Open(k.folder.path(k.name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, k.folder.damage(k.name, 0, "the file is missing")
	}
	again.file = file
	return &again, err
}

// findBadKeys notes the blocks of key files that cannot be read. Later backups do without those that still cannot.
func (s *Store) findBadKeys() {
	s.filesMu.RLock()
	files := slices.Clone(s.keyFiles)
	s.filesMu.RUnlock()
	for _, k := range files {
		file, err := k.openAgain()
		if err != nil {
			continue
		}
		var bad []int
		var buf []byte
		for block := range file.blocks() {
			s.pace.background()
			if _, err := file.read(block, &buf); err != nil {
				bad = append(bad, block)
			}
		}
		file.close()
		k.bad.Store(&bad)
		if len(bad) > 0 {
			s.opts.Logger.Warn("a file of keys is damaged; the next backups will have every count, but may lack the text of some keys", "file", k.name, "blocks", len(bad))
		}
	}
}

// A salvage copies a key file that has bad blocks.
type salvage struct {
	keyFile
	secret item.Secret
}

// salvage returns the function that copies the file, which has been opened again for that.
func (k *keyFile) salvage(again *blockFile, secret item.Secret) func(io.Writer) error {
	bad := k.bad.Load()
	if bad == nil {
		return again.copyTo
	}
	s := &salvage{keyFile{keyFileInfo: k.keyFileInfo, blockFile: again, firstSlots: k.firstSlots}, secret}
	return func(w io.Writer) error {
		return again.copyWith(w, func(block, length int) []byte {
			if block < 0 || block >= again.blocks() {
				return again.frame(block)
			}
			if _, known := slices.BinarySearch(*bad, block); !known {
				return nil
			}
			return s.remake(block, length)
		})
	}
}

// remake returns what stands for a bad block, or nil if that takes others that are bad too.
func (s *salvage) remake(block, length int) (b []byte) {
	switch bindings := block - s.firstBindingBlock(); {
	case block < s.firstSlotBlock():
		return bytes.Repeat([]byte{fillerByte}, length)
	case bindings < 0:
		return s.remakeSlots((block-s.firstSlotBlock())*slotsPerBlock, length)
	case bindings < len(s.firstSlots):
		return s.remakeBindings(bindings)
	}
	for _, slot := range s.firstSlots {
		b = binary.LittleEndian.AppendUint32(b, slot)
	}
	return b
}

func (s *salvage) remakeSlots(firstRank, length int) []byte {
	b := make([]byte, length)
	var buf []byte
	for i := range s.firstSlots {
		err := s.eachBinding(i, &buf, func(slot uint32, rank int, _ item.ID) {
			if at := 4 * (rank - firstRank); at >= 0 && at+4 <= length {
				binary.LittleEndian.PutUint32(b[at:], slot)
			}
		})
		if err != nil {
			return nil
		}
	}
	return b
}

func (s *salvage) remakeBindings(i int) (b []byte) {
	var bound []uint64 // slot and rank
	last, rank := s.firstSlots[i], uint64(0)
	err := s.slotsOfRanks(0, s.Keys, func(slots []uint32) error {
		for _, slot := range slots {
			if slot >= last && (i+1 == len(s.firstSlots) || slot < s.firstSlots[i+1]) {
				bound = append(bound, uint64(slot)<<32|rank)
			}
			rank++
		}
		return nil
	})
	if err != nil {
		return nil
	}
	slices.Sort(bound)
	keys := keyCursor{file: &s.keyFile}
	for _, both := range bound {
		slot, rank := uint32(both>>32), uint32(both)
		key, err := keys.at(int(rank))
		if err != nil {
			return nil
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(slot-last)), uint64(rank))
		b, last = s.secret.ID(key).Append(b), slot
	}
	return b
}
