package store

// An increase is what one counter of every slot gained between two baselines, in
// memory. It is all of a window that has ended. An open window is the live rows,
// less the increase from seq 0 to its start. Its fields are guarded by Store.mu.
type increase struct {
	increaseKey
	users  int // tallies
	loaded bool
	packedColumn
}

type increaseKey struct {
	counter        int
	fromSeq, toSeq uint64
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
	s.loadTurn <- struct{}{}
	defer func() { <-s.loadTurn }()
	var overloaded bool // by reads that would not end, and whose room others have given up waiting for
	if err := p.read(func() { check(); overloaded = s.tallies.bytes() > 6*s.budget() }); err != nil || loaded {
		return err
	} else if overloaded {
		return ErrOverloaded
	}

	from, err := p.openBaseline(inc.fromSeq)
	if err != nil {
		return err
	}
	defer from.close()
	to, err := p.openBaseline(inc.toSeq)
	if err != nil {
		return err
	}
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
		inc.packedColumn, inc.loaded, packed = packed, true, packedColumn{}
		s.endClaim(room)
		s.evict(p.takenAt)
	})
}

// roomChunks of an increase take about a megabyte.
const roomChunks = 64
