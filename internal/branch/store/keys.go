package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/offheap"
)

// freshKeys holds keys that are in the log but not yet in a key file. Its arrays are outside the heap.
type freshKeys struct {
	home uint8 // which their file will keep
	text []byte
	// Each key has its end in text, and its slot.
	ends, slots []uint32
}

func (f *freshKeys) add(slot uint32, key []byte) {
	offheap.Extend(&f.text, key...)
	offheap.Extend(&f.ends, uint32(len(f.text)))
	offheap.Extend(&f.slots, slot)
}

func (f *freshKeys) len() int { return len(f.ends) }

func (f *freshKeys) bytes() int { return len(f.text) + 8*f.len() }

func (f *freshKeys) key(i int) []byte {
	if i == 0 {
		return f.text[:f.ends[0]]
	}
	return f.text[f.ends[i-1]:f.ends[i]]
}

// keyOf returns the key of a slot whose home is f. The slots rise, unless some have been freed meanwhile.
func (f *freshKeys) keyOf(slot uint32) []byte {
	i, found := slices.BinarySearch(f.slots, slot)
	if !found {
		i = slices.Index(f.slots, slot)
	}
	return f.key(i)
}

// sorted returns the keys in order. It sorts a few at a time and merges those, so that it can
// be paced, and needs only the two bytes a key of order, which is scratch.
func (f *freshKeys) sorted(order []uint16, atOnce int, pace func()) keySource {
	var sources []keySource
	words := make([]uint64, min(atOnce, f.len()))
	for first := 0; first < f.len(); first += atOnce {
		pace()
		part := order[first:min(first+atOnce, f.len())]
		for i := range part {
			words[i] = uint64(first + i)
		}
		f.sort(words[:len(part)], 0)
		for i := range part {
			part[i] = uint16(int(uint32(words[i])) - first)
		}
		sources = append(sources, func() ([]byte, uint32, error) {
			if len(part) == 0 {
				return nil, 0, nil
			}
			if len(part)%16 == 0 { // these keys are scattered, and are fetched side by side
				for _, i := range part[:16] {
					key := f.key(first + int(i))
					words[0] += uint64(key[0] + key[len(key)-1])
				}
			}
			i := first + int(part[0])
			part = part[1:]
			return f.key(i), f.slots[i], nil
		})
	}
	return mergeKeys(sources)
}

// sort orders keys that agree in their first depth bytes. The low half of a word
// is a key's number, and the high half takes its next four bytes, which spares
// comparing URLs' long common prefixes again and again. No key holds a zero byte,
// so padding with zeros keeps their order.
func (f *freshKeys) sort(order []uint64, depth int) {
	for i, word := range order {
		var next [4]byte
		key := f.key(int(uint32(word)))
		copy(next[:], key[min(depth, len(key)):])
		order[i] = uint64(binary.BigEndian.Uint32(next[:]))<<32 | uint64(uint32(word))
	}
	slices.Sort(order)
	for len(order) > 0 {
		n := 1
		for n < len(order) && order[n]>>32 == order[0]>>32 {
			n++
		}
		if n > 1 && order[0]>>32 != 0 {
			f.sort(order[:n], depth+4)
		}
		order = order[n:]
	}
}

func (f *freshKeys) free() {
	if f != nil {
		free(&f.text)
		free(&f.slots)
		free(&f.ends)
	}
}

// keysInMemory returns the keys that no file holds yet. The caller holds s.mu.
func (s *Store) keysInMemory() []*freshKeys {
	if s.frozen == nil {
		return []*freshKeys{s.fresh}
	}
	return []*freshKeys{s.frozen, s.fresh}
}

// A walk over all keys goes in steps, and calls between with no lock held. Checkpoints go on meanwhile, and move keys
// only to new files. So it calls eachKeyInMemory and then eachKeyFile, and may meet a key more than once.

// eachKeyInMemory calls step under a lock for a few of the keys in memory at a time. Those that move to a file are freed, and so end early.
func (s *Store) eachKeyInMemory(lock func(func()) error, step func(fresh *freshKeys, first, end int), between func()) error {
	var inMemory []*freshKeys
	err := lock(func() { inMemory = s.keysInMemory() })
	for _, fresh := range inMemory {
		for first, more := 0, true; more && err == nil; first += rows.ReadSlots {
			err = lock(func() {
				more = first < fresh.len()
				if more {
					step(fresh, first, min(first+rows.ReadSlots, fresh.len()))
				}
			})
			between()
		}
	}
	return err
}

// eachKeyFile reads files until it has read all that there are, and gives up on any that is retired.
// For each it gets a step from open.
func (s *Store) eachKeyFile(open func(*keyFile) (step func() (more bool, err error)), between func()) (err error) {
	for read := map[*keyFile]bool{}; err == nil; {
		s.filesMu.RLock()
		files := slices.DeleteFunc(slices.Clone(s.keyFiles), func(file *keyFile) bool { return read[file] })
		s.filesMu.RUnlock()
		if len(files) == 0 {
			break
		}
		read[files[0]] = true
		err = s.stepThrough(files[0], open(files[0]), between)
	}
	return err
}

// stepThrough calls step under filesMu for as long as it has more to do and the file is not retired.
func (s *Store) stepThrough(file *keyFile, step func() (more bool, err error), between func()) (err error) {
	for more := true; more && err == nil; between() {
		s.filesMu.RLock()
		more = slices.Contains(s.keyFiles, file)
		if more {
			more, err = step()
		}
		s.filesMu.RUnlock()
	}
	return err
}

// key returns the key of the slot that choose finds in the rows, or "" if it finds none.
func (p *Snapshot) key(choose func(*rows.Rows) (slot uint32, found bool)) (key string, err error) {
	s := p.store
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	var slot uint32
	var found bool
	var home uint8
	var id item.ID
	err = p.read(func() {
		slot, found = choose(s.rows)
		if !found {
			return
		}
		home, id = s.rows.Home[slot], s.rows.ID(slot)
		for _, f := range s.keysInMemory() {
			if f.home == home {
				key = string(f.keyOf(slot))
			}
		}
	})
	if err != nil || !found || key != "" {
		return key, err
	}
	for _, f := range s.keyFiles {
		if f.Home == home {
			text, err := f.keyOf(slot)
			if err == nil && s.opts.Secret.ID(text) != id {
				return "", s.folder.Damage(f.Name, 0, "the key of slot %d does not have its id", slot)
			}
			return string(text), err
		}
	}
	return "", fmt.Errorf("no file holds the key of slot %d", slot)
}
