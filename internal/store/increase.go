package store

import "time"

// An increase is what one counter of every slot gained between two baselines. It is all of a
// window that has ended. An open window is the live rows, less the increase from seq 0 to its start.
//
// A scan needs it loaded whole, and it then stays so while a table is open. Otherwise it
// may be sparse (sparse.go). Its fields are guarded by Store.mu.
type increase struct {
	increaseKey
	users   int // tallies
	holders int // open tables
	usedAt  time.Time
	loaded  bool
	loading chan struct{} // held to load it
	whole   packedColumn
	sparse
}

func (inc *increase) bytes() int { return inc.whole.bytes() + inc.sparse.bytes() }

// unload leaves the increase sparse.
func (inc *increase) unload() {
	inc.whole.free()
	inc.loaded = false
}

// lookUp returns a slot's increase, if that is in memory.
func (inc *increase) lookUp(slot uint32) (value uint64, ok bool) {
	if inc.loaded {
		return inc.whole.at(slot), true
	}
	value, ok = inc.known[slot]
	return value, ok || slot >= inc.zeroFrom
}

// at returns a slot's increase, which must be in memory.
func (inc *increase) at(slot uint32) uint64 {
	value, ok := inc.lookUp(slot)
	if !ok {
		panic("store: a slot's increase was not fetched before it was read")
	}
	return value
}

// gather is at for up to readSlots slots.
func (inc *increase) gather(slots []uint32, values []uint64) {
	if inc.loaded {
		inc.whole.gather(slots, values)
		return
	}
	for i, slot := range slots {
		values[i] = inc.at(slot)
	}
}

type increaseKey struct {
	counter        int
	fromSeq, toSeq uint64
}

// openEnds opens the two baselines.
func (key increaseKey) openEnds(p *Snapshot) (from, to *baselineReader, err error) {
	if from, err = p.openBaseline(key.fromSeq); err != nil {
		return nil, nil, err
	}
	if to, err = p.openBaseline(key.toSeq); err != nil {
		from.close()
		return nil, nil, err
	}
	return from, to, nil
}

// load reads the increase from the baselines' files, unless that is done. Loads
// take turns, so that each can wait for room.
func (inc *increase) load(p *Snapshot) error {
	if inc == nil {
		return nil
	}
	s, loaded := p.store, false
	check := func() { loaded = inc.loaded }
	if err := p.read(check); err != nil || loaded {
		return err
	}
	// Only the first to need it joins the queue. Others would still stand there once it is
	// loaded, holding the room for which a load before them waits.
	inc.loading <- struct{}{}
	defer func() { <-inc.loading }()
	if err := p.read(check); err != nil || loaded {
		return err
	}
	s.loadTurn <- struct{}{}
	defer func() { <-s.loadTurn }()
	var overloaded bool // by reads that would not end, and whose room others have given up waiting for
	if err := p.read(func() { overloaded = s.tallies.bytes() > 6*s.budget() }); err != nil {
		return err
	} else if overloaded {
		return ErrOverloaded
	}

	from, to, err := inc.openEnds(p)
	if err != nil {
		return err
	}
	defer from.close()
	defer to.close()
	packed := newPackedColumn(to.chunks)
	defer packed.free()
	room := &claim{account: &s.loadingBytes}
	defer func() { _ = s.whileOpen(func() { s.endClaim(room) }) }()
	values, base := new(column), new(column)
	for chunk := range to.chunks {
		s.pace.read()
		if file := to.packedFile(inc.counter); file != nil && inc.fromSeq == 0 {
			err = packed.appendBlock(file.blockFile, chunk*file.counters+inc.counter, &to.buf)
		} else if err = to.columnLess(from, chunk, inc.counter, values, base); err == nil {
			packed.appendChunk(values)
		}
		if err != nil {
			return err
		}
		if chunk%roomChunks == 0 {
			// Room is made as it fills, since a short window takes a fraction of a long one.
			s.grow(room, packed.bytes())
		}
	}
	packed.trim()
	return p.write(func() {
		for slot := range inc.deferred {
			s.resolve(inc, slot, packed.at(slot))
		}
		if inc.deferred = nil; 2*len(inc.known) > s.opts.limits.knownSlots {
			inc.known = nil
		}
		inc.whole, inc.loaded, inc.zeroFrom, packed = packed, true, uint32(to.chunks*chunkSlots), packedColumn{}
		s.endClaim(room)
		s.evict(p.takenAt)
	})
}

// roomChunks of an increase take about a megabyte.
const roomChunks = 64
