package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// freshKeys holds keys that are in the log but not yet in a key file.
type freshKeys struct {
	home      uint8 // which their file will keep
	text      []byte
	slots     []uint32
	ends      []uint32 // of each key in text
	unordered bool     // slots does not rise throughout
}

func (f *freshKeys) add(slot uint32, key []byte) {
	f.unordered = f.unordered || len(f.slots) > 0 && slot < f.slots[len(f.slots)-1]
	extend(&f.text, key...)
	extend(&f.slots, slot)
	extend(&f.ends, uint32(len(f.text)))
}

func (f *freshKeys) bytes() int { return len(f.text) + 8*len(f.slots) }

func (f *freshKeys) key(i int) []byte {
	if i == 0 {
		return f.text[:f.ends[0]]
	}
	return f.text[f.ends[i-1]:f.ends[i]]
}

// keyOf returns the key of a slot whose home is f.
func (f *freshKeys) keyOf(slot uint32) []byte {
	if f.unordered {
		return f.key(slices.Index(f.slots, slot))
	}
	i, _ := slices.BinarySearch(f.slots, slot)
	return f.key(i)
}

// sorted returns the keys in order. Order is scratch, with a word for each key, which it consumes.
func (f *freshKeys) sorted(order []uint64) keySource {
	for i := range order {
		order[i] = uint64(i)
	}
	f.sort(order, 0)
	held := order
	return func() ([]byte, uint32, error) {
		if len(order) == 0 {
			return nil, 0, nil
		}
		i := uint32(order[0])
		order = order[1:]
		consume(&held, len(order))
		return f.key(int(i)), f.slots[i], nil
	}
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

// key returns the key of an id that has a value at the snapshot.
func (p *Snapshot) key(id item.ID) (key string, err error) {
	s := p.store
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	var slot uint32
	var home uint8
	err = p.read(func() {
		slot, _ = s.rows.find(id)
		home = s.rows.home[slot]
		for _, f := range s.keysInMemory() {
			if f.home == home {
				key = string(f.keyOf(slot))
			}
		}
	})
	if err != nil || key != "" {
		return key, err
	}
	for _, f := range s.keyFiles {
		if f.Home == home {
			text, err := f.keyOf(slot)
			if err == nil && s.opts.Secret.ID(text) != id {
				return "", s.folder.damage(f.name, 0, "the key of slot %d does not have its id", slot)
			}
			return string(text), err
		}
	}
	return "", fmt.Errorf("no file holds the key of slot %d", slot)
}
