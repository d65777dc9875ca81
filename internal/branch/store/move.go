package store

// One move of keys to the tail: choosing them, reading their histories from the baselines, and writing the files.

import (
	"cmp"
	"math"
	"math/bits"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A move is the making of an edition that has more keys.
type move struct {
	*Store
	*tail.Move
	from  *edition
	files []*keyFile
	// chosen has a bit for each slot whose key may move, and before has how many are set in the words before each.
	// So a candidate's number is found within the processor's cache.
	chosen []uint64
	before []uint32
	// homes has each candidate's home, as it was when the files were opened.
	homes []uint8
}

// numberOf returns the number of a slot's candidate, if it has one.
func (m *move) numberOf(slot uint32) (number int, chosen bool) {
	if int(slot/64) >= len(m.chosen) || m.chosen[slot/64]>>(slot%64)&1 == 0 {
		return 0, false
	}
	return int(m.before[slot/64]) + bits.OnesCount64(m.chosen[slot/64]&(1<<(slot%64)-1)), true
}

func (s *Store) move() error {
	began := time.Now()
	s.mu.RLock()
	keys, slots := s.rows.Keys, s.rows.Slots()
	staying := keys - s.leaving()
	s.mu.RUnlock()
	want := min(max(staying-s.aim()+s.opts.MemoryKeys/4, 1), s.opts.limits.moveKeys)
	if s.hurried() { // new keys, the undo log and a merge all want memory too
		want = min(want, max(s.opts.limits.moveKeys*3/4, 1))
	}
	// The log must not run out of room for a move's sake.
	if s.room() < int64(want)*(s.keyFileBytes.Load()/int64(keys+1)+64)+int64(slots)*16+s.opts.limits.maxLogBytes {
		return errNoRoom
	}
	number, end := s.beginFiles()
	defer end()
	from := s.editions.now.Load()
	m := &move{Store: s, Move: from.NewMove(want), from: from}
	run, moved, err := m.write(number, want)
	var cold *tail.Tail
	if err == nil {
		cold = m.Result(run)
	}
	m.Free()
	for _, file := range m.files {
		file.Close()
	}
	if err == nil {
		err = s.publish(number, cold, run, moved)
	}
	if err == nil {
		s.mover.failure.Store(nil)
		s.metrics.moved.Add(float64(m.Taken()))
		s.opts.Logger.Info("moved keys from memory to the disk", "keys", m.Taken(), "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

func (m *move) write(number uint64, want int) (run *tail.Run, moved movedInfo, err error) {
	err = m.withOldest(func(p *Snapshot) error { return m.choose(p, want) })
	if err == nil {
		err = m.Recall(m.noteDamage)
	}
	if err == nil {
		err = m.withOldest(func(p *Snapshot) (err error) {
			moved, err = m.take(p, number)
			return err
		})
	}
	if err != nil {
		return nil, moved, err
	}
	if m.hurried() && isLarge[uint64](m.Taken()) { // memory peaks from here on, and a flood leaves the heap full of holes
		debug.FreeOSMemory()
	}
	run, err = writeRun(m.folder, number, func(add tail.Writer) (tail.RunInfo, error) { return m.Write(number, add, m.chosenKeys()) })
	return run, moved, err
}

// withOldest calls f with a twin of the oldest open snapshot, or with a new one if there is none.
func (s *Store) withOldest(f func(*Snapshot) error) error {
	s.mu.Lock()
	var p *Snapshot
	if len(s.undo.pins) == 0 {
		p = s.pinLocked(s.opts.Now(), false)
	} else {
		p = s.undo.pins[0].duplicateLocked()
		p.internal = false
	}
	s.mu.Unlock()
	defer p.Close()
	return f(p)
}

func writeRun(f disk.Folder, number uint64, write func(tail.Writer) (tail.RunInfo, error)) (*tail.Run, error) {
	var info tail.RunInfo
	err := f.WriteBlocks(disk.FileName(disk.RunKind, number), func(w *disk.BlockWriter) (err error) {
		info, err = write(tailWriter(w))
		return err
	})
	if err != nil {
		return nil, err
	}
	return openRun(f, info)
}

// edges returns those of the windows that this snapshot and any later one can be asked for.
func (p *Snapshot) edges() tail.Edges {
	e := tail.Edges{Horizon: p.manifest.Horizon}
	for _, b := range p.manifest.Baselines {
		if b.Seq > e.Horizon && b.Seq < p.Seq() {
			e.Cuts = append(e.Cuts, b.Seq)
		}
	}
	if p.Seq() > e.Horizon {
		e.Cuts = append(e.Cuts, p.Seq())
	}
	return e
}

// A key is worth 4 × log2 of how rare its size is, by the counter in which that is rarest. It is worth
// busyWorth more if it has changed within the hours in which windows have steps, which spares those the tail.
const busyWorth = 16

// choose offers the keys that are worth least.
func (m *move) choose(p *Snapshot, want int) error {
	spent, err := p.openSpent(m.from)
	if err != nil {
		return err
	}
	defer spent.close()
	lately, err := p.openBaseline(p.manifest.LastBefore(p.takenAt.Unix()-window.StepHours*m.hourSeconds(), true))
	if err != nil { // there is no baseline at the present seq, and this is only a guide
		lately = &copyReader{}
	}
	defer lately.close()
	var levels [item.MaxCounters]item.Histogram
	var worths [item.MaxCounters][item.Levels]uint8
	values, less, before, sums := new(disk.Column), new(disk.Column), new(disk.Column), new(disk.Column)
	// each gives f the parts in memory of one chunk's counters in turn, and leaves their sums.
	each := func(chunk int, f func(counter int)) error {
		clear(sums[:])
		for counter := range m.opts.Counters {
			if p.lacks(chunk, counter) {
				continue
			}
			if err := cmp.Or(p.column(chunk, counter, values), spent.column(chunk, counter, less)); err != nil {
				return err
			}
			for i, v := range values {
				sums[i] += v
			}
			f(counter)
		}
		return m.editions.config.Moving()
	}
	chunks := blocksFor(int(p.slots), rows.ChunkSlots)
	for chunk := range chunks {
		err := each(chunk, func(counter int) {
			for i, v := range values {
				if v > less[i] {
					levels[counter][bucketLevels[bucketOf(v-less[i])]]++
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for counter := range m.opts.Counters {
		for level := item.Level(1); level < item.Levels; level++ {
			worths[counter][level] = uint8(1 + 4*math.Log2(float64(p.slots+1)/float64(levels[counter].Above(level-1)+1)))
		}
	}
	worthOf := scratch[uint8](chunks * rows.ChunkSlots) // 0 for a key that cannot move
	defer freeScratch(&worthOf)
	var counts [256]int
	for chunk := range chunks {
		worth, busy := worthOf[chunk*rows.ChunkSlots:][:rows.ChunkSlots], [rows.ChunkSlots]uint8{}
		err := each(chunk, func(counter int) {
			_ = lately.column(chunk, counter, before) // only a guide
			for i, v := range values {
				worth[i] = max(worth[i], worths[counter][bucketLevels[bucketOf(v-less[i])]])
				busy[i] |= uint8((before[i] - v) >> 63)
			}
		})
		if err != nil {
			return err
		}
		for i := range worth {
			if sums[i] > maxInherited { // its slot could never be freed
				worth[i] = 0
			} else if worth[i] > 0 && busy[i] == 1 {
				worth[i] += busyWorth
			}
		}
	}
	// While filesMu is held, no key changes its file.
	m.filesMu.RLock()
	defer m.filesMu.RUnlock()
	var movable [256]bool
	for _, k := range m.keyFiles {
		if k.unmovable.Load() {
			continue
		}
		again, err := k.OpenAgain(false)
		if err != nil {
			k.unmovable.Store(disk.IsDamage(err))
			return err
		}
		vfs.RandomReadsOption.Apply(again.File) // reading far ahead in all at once would overfill a small cache
		m.files, movable[k.Home] = append(m.files, k.through(again)), true
	}
	eachSlot := func(f func(slot uint32, home uint8)) (err error) {
		for first := uint32(0); first < p.slots && err == nil; first += rows.ChunkSlots {
			m.pace.step()
			err = p.read(func() {
				for slot := first; slot < min(first+rows.ChunkSlots, p.slots); slot++ {
					f(slot, m.rows.Home[slot])
				}
			})
		}
		return err
	}
	err = eachSlot(func(slot uint32, home uint8) {
		if movable[home] {
			counts[worthOf[slot]]++
		}
	})
	// The largest stay, even if the snapshot is so old that it has few others.
	ties := -m.aim() / 4
	for _, n := range counts[1:] {
		ties += n
	}
	if ties < max(want/4, 1) {
		return cmp.Or(err, errNothingMoves)
	}
	// All that are worth less than limit move, and so many of those that are worth just that.
	limit := 1
	ties = min(ties, want)
	for ; limit < 255 && counts[limit] < ties; limit++ {
		ties -= counts[limit]
	}
	m.chosen, m.before = make([]uint64, len(worthOf)/64), make([]uint32, len(worthOf)/64)
	return cmp.Or(err, eachSlot(func(slot uint32, home uint8) {
		if slot%64 == 0 {
			m.before[slot/64] = uint32(len(m.homes))
		}
		worth := int(worthOf[slot])
		if !movable[home] || worth == 0 || worth > limit {
			return
		}
		if worth == limit {
			ties--
		}
		if (worth < limit || ties >= 0) && m.Offer(m.rows.ID(slot)) {
			m.chosen[slot/64] |= 1 << (slot % 64)
			m.homes = append(m.homes, home)
		}
	}))
}

// take gives the tail the history of each chosen key up to a snapshot, and writes the copy that says so.
//
// A chosen slot may have been freed since, and even have another key. But one that has a value at an open snapshot
// keeps its key, and the tail takes it only if that is the one that it was offered.
func (m *move) take(p *Snapshot, number uint64) (movedInfo, error) {
	moved := movedInfo{number, p.Seq(), p.slots, int32(len(m.opts.Counters)), m.from.Moved.Keys}
	spent, err := p.openSpent(m.from)
	if err != nil {
		return moved, err
	}
	defer spent.close()
	edges := p.edges()
	m.Begin(edges)
	var copies []*copyReader
	for _, cut := range edges.Cuts {
		r := &copyReader{pin: p}
		if cut < p.Seq() {
			r, err = p.openBaseline(cut)
			if err != nil {
				return moved, m.mendAfter(err)
			}
			defer r.close()
		}
		copies = append(copies, r)
	}
	taken := make([]uint64, blocksFor(int(p.slots), rows.ChunkSlots)*rows.ChunkSlots/64)
	last, values := new(disk.Column), new(disk.Column)
	var places []int
	var ids []item.ID
	histories := make([][]tail.Piece, min(rows.ChunkSlots, p.slots))
	for chunk := range 64 * len(m.chosen) / rows.ChunkSlots {
		places, ids = places[:0], ids[:0]
		for i := range rows.ChunkSlots {
			if _, chosen := m.numberOf(uint32(chunk*rows.ChunkSlots + i)); chosen {
				places, histories[i] = append(places, i), histories[i][:0]
			}
		}
		for counter := 0; counter < int(moved.Counters) && len(places) > 0; counter++ {
			if p.lacks(chunk, counter) {
				continue
			}
			if err := spent.column(chunk, counter, last); err != nil {
				return moved, err
			}
			for n, r := range copies {
				if err := cmp.Or(r.column(chunk, counter, values), m.editions.config.Moving()); err != nil {
					return moved, m.mendAfter(err)
				}
				for _, i := range places {
					if values[i] > last[i] {
						histories[i], last[i] = append(histories[i], tail.Piece{Counter: counter, Cut: edges.Cuts[n], Value: values[i] - last[i]}), values[i]
					}
				}
			}
		}
		err := p.read(func() {
			for _, i := range places {
				ids = append(ids, m.rows.ID(uint32(chunk*rows.ChunkSlots+i)))
			}
		})
		if err != nil {
			return moved, err
		}
		for n, i := range places {
			if slot := chunk*rows.ChunkSlots + i; m.Take(int(m.before[chunk*rows.ChunkSlots/64])+n, ids[n], histories[i]) {
				taken[slot/64] |= 1 << (slot % 64)
			}
		}
	}
	moved.Keys += int64(m.Taken())
	if m.Taken() == 0 {
		return moved, errNothingMoves
	}
	return moved, m.folder.WriteBlocks(disk.FileName(disk.MovedKind, number), func(w *disk.BlockWriter) error {
		var block []byte
		spent.readAhead()
		for counter := range int(moved.Counters) {
			for chunk := range blocksFor(int(p.slots), rows.ChunkSlots) {
				if err := cmp.Or(p.column(chunk, counter, values), spent.moved.column(chunk, counter, last), w.Err, m.editions.config.Moving()); err != nil {
					return err
				}
				for i, v := range values {
					if slot := chunk*rows.ChunkSlots + i; taken[slot/64]>>(slot%64)&1 == 1 {
						last[i] = v
					}
				}
				block = w.Add(last.Append(block))
			}
		}
		w.Add([]byte{0}) // it has no base
		return nil
	})
}

// mendAfter drops the baselines that are damaged, if err may come of one, since each of them stops every move.
func (m *move) mendAfter(err error) error {
	if disk.IsDamage(err) {
		m.mend()
	}
	return err
}

// chosenKeys returns the chosen keys in order. The keys of a damaged file are not chosen again.
func (m *move) chosenKeys() func() ([]byte, int, error) {
	var sources []keySource
	for _, k := range m.files {
		next := k.source(func(slots []uint32) error {
			for i, slot := range slots {
				slots[i] = unwanted
				if number, chosen := m.numberOf(slot); chosen && m.homes[number] == k.Home {
					slots[i] = uint32(number)
				}
			}
			return m.editions.config.Moving()
		})
		sources = append(sources, func() ([]byte, uint32, error) {
			key, number, err := next()
			if disk.IsDamage(err) {
				m.markUnmovable(k.Number)
			}
			return key, number, err
		})
	}
	next := mergeKeys(sources)
	return func() ([]byte, int, error) {
		key, number, err := next()
		return key, int(number), err
	}
}

func (s *Store) markUnmovable(number uint64) {
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	for _, k := range s.keyFiles {
		if k.Number == number {
			k.unmovable.Store(true)
		}
	}
}
