package store

import (
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
)

// ByDirectory calls each for every item, in no order, with the place of its key's
// directory. It reads few of the keys, since those in a file are sorted. It must not call the store.
func (t *Table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) {
	if !t.ready() {
		return
	}
	p, s := t.snapshot, t.snapshot.store
	// No checkpoint can finish meanwhile, so no slot's key moves from where it is.
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	var g gathered
	var slots []uint32
	var places []int
	// visit takes the slots that fill has added with their directories, and skips those whose home is another.
	visit := func(home uint8, fill func()) error {
		n := 0
		err := p.read(func() {
			fill()
			for i, slot := range slots {
				if slot < p.slots && s.rows.home[slot] == home && (t.tally.filter == nil || t.tally.filter.has(slot)) {
					slots[n], places[n], n = slot, places[i], n+1
				}
			}
			t.gather(slots[:n], &g)
		})
		for i, value := range g.values[:n] {
			if value > 0 {
				each(places[i], g.ids[i], value)
			}
		}
		slots, places = slots[:0], places[:0]
		return err
	}
	for _, file := range s.keyFiles {
		if !t.ok(file.slotsByDirectory(dirs, func(dir int, run []uint32) error {
			return visit(file.Home, func() {
				for _, slot := range run {
					slots, places = append(slots, slot), append(places, dir)
				}
			})
		})) {
			return
		}
	}
	var inMemory []*freshKeys
	t.ok(p.read(func() { inMemory = s.keysInMemory() }))
	for _, fresh := range inMemory {
		for i, more := 0, true; more && t.Err() == nil; {
			t.ok(visit(fresh.home, func() {
				for ; i < fresh.len() && len(slots) < readSlots; i++ {
					slots, places = append(slots, fresh.slot(i)), append(places, dirs.Of(string(fresh.key(i))))
				}
				more = i < fresh.len()
			}))
		}
	}
}

// slotsByDirectory passes on all the file's slots, at most readSlots of one directory at a time.
func (k *keyFile) slotsByDirectory(dirs item.Directories, f func(dir int, slots []uint32) error) error {
	c := keyCursor{file: k}
	var slots []uint32
	var buf []byte
	for rank, dir, end := 0, 0, 0; rank < k.Keys; {
		var err error
		if rank == end {
			if dir, end, err = c.run(dirs, rank); err != nil {
				return err
			}
		}
		first := rank - rank%slotsPerBlock
		if rank == first {
			if slots, err = k.slotsAround(rank, slots, &buf); err != nil {
				return err
			}
		}
		to := min(end, first+len(slots))
		for run := range slices.Chunk(slots[rank-first:to-first], readSlots) {
			if err := f(dir, run); err != nil {
				return err
			}
		}
		rank = to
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
	past := func(rank int) bool {
		if err == nil && rank < c.file.Keys {
			key, err = c.at(rank)
		}
		return err != nil || rank >= c.file.Keys || !hasPrefix(key, dirs[dir]) || next < len(dirs) && string(key) >= dirs[next]
	}
	// Most runs are short, so the search gallops by blocks from where it is.
	block, stride := from/keysPerBlock, 1
	for ; !past((block + stride) * keysPerBlock); stride *= 2 {
		block += stride
	}
	block += sort.Search(stride-1, func(i int) bool { return past((block + 1 + i) * keysPerBlock) })
	for end = max(from+1, block*keysPerBlock); !past(end); {
		end++
	}
	return dir, end, err
}
