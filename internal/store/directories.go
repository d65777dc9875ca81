package store

import "github.com/fernway/treetop/internal/item"

// hotByDirectory calls each for every item, in no order, with the place of its key's directory.
// It reads few of the keys, since those in a file are sorted. It holds no lock while each runs.
func (t *Table) hotByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) {
	p, s := t.snapshot, t.snapshot.store
	if !t.ready() {
		return
	}
	w := &directoryWalk{Table: t, dirs: dirs, each: each, met: allocate[uint64](int(p.slots/64 + 1))}
	defer free(&w.met)
	if t.ok(s.eachKeyInMemory(p.read, w.readMemory, w.endStep)) && t.ok(s.eachKeyFile(w.openFile, w.endStep)) {
		w.emit()
	}
	for _, group := range t.groupsAbove(0) {
		key, found := t.Key(group.id)
		if found {
			each(dirs.Of(key), group.id, group.value)
		}
	}
}

// A directoryWalk is the state of ByDirectory. It works in steps of at most readSlots slots.
type directoryWalk struct {
	*Table
	dirs item.Directories
	each func(dir int, id item.ID, value uint64)
	met  []uint64 // a bit for each slot, since a key that moves may be found twice

	// Of the step in hand.
	slots  []uint32
	places []int

	// Of the steps since the last items were passed on.
	g       gathered
	gPlaces []int
}

func (w *directoryWalk) readMemory(fresh *freshKeys, first, end int) {
	for i := first; i < end; i++ {
		w.slots, w.places = append(w.slots, fresh.slots[i]), append(w.places, w.dirs.Of(string(fresh.key(i))))
	}
	w.take(fresh.home)
}

func (w *directoryWalk) openFile(file *keyFile) func() (more bool, err error) {
	c := directoryCursor{keys: keyCursor{file: file}, dirs: w.dirs}
	return func() (bool, error) {
		slots, err := c.next()
		if err != nil {
			return false, err
		}
		err = w.snapshot.read(func() {
			for _, slot := range slots {
				w.slots, w.places = append(w.slots, slot), append(w.places, c.dir)
			}
			w.take(file.Home)
		})
		return c.rank < file.Keys, err
	}
}

// take keeps those of the step's slots that are selected, new to the walk and have a home, and reads
// their rows. The caller holds Store.mu.
func (w *directoryWalk) take(home uint8) {
	p, n := w.snapshot, 0
	for i, slot := range w.slots {
		if slot < p.slots && p.store.rows.home[slot] == home && w.met[slot/64]>>(slot%64)&1 == 0 && w.tally.isItem(slot) {
			w.met[slot/64] |= 1 << (slot % 64)
			w.slots[n], w.places[n], n = slot, w.places[i], n+1
		}
	}
	w.gather(&w.g, w.slots[:n])
	w.slots, w.places, w.gPlaces = w.slots[:0], w.places[:0], append(w.gPlaces, w.places[:n]...)
}

func (w *directoryWalk) endStep() {
	if len(w.g.slots) >= w.gatherSlots() {
		w.emit()
	}
	w.Pace(readSlots)
}

// emit passes on the items that have been gathered.
func (w *directoryWalk) emit() {
	if w.inWindow(&w.g) {
		for i, value := range w.g.values {
			if value > 0 {
				w.each(w.gPlaces[i], w.g.ids[i], value)
			}
		}
	}
	w.g.empty()
	w.gPlaces = w.gPlaces[:0]
}

// A directoryCursor reads a key file's slots by rank, with their directories.
type directoryCursor struct {
	keys keyCursor
	dirs item.Directories
	// The keys from rank to end are in dir.
	dir, rank, end int
	block          []uint32
	buf            []byte
}

// next returns at most readSlots slots, whose keys are all in c.dir.
func (c *directoryCursor) next() (slots []uint32, err error) {
	if c.rank == c.end {
		c.dir, c.end, err = c.keys.run(c.dirs, c.rank)
		if err != nil {
			return nil, err
		}
	}
	if c.rank%slotsPerBlock == 0 {
		c.block, err = c.keys.file.slotsAround(c.rank, c.block, &c.buf)
		if err != nil {
			return nil, err
		}
	}
	slots = c.block[c.rank%slotsPerBlock:]
	slots = slots[:min(len(slots), c.end-c.rank, readSlots)]
	c.rank += len(slots)
	return slots, nil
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
