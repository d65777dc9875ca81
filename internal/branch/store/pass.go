package store

// A pass gives the keys under a prefix to the readers that need their text: sieves (sieve.go) and reaches (tree.go).
// Fetching the keys is over half of its work, so at each file it takes along every sieve of that prefix for which some
// table waits. One that has joined late finishes with a pass of its own over the files that it has missed.

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// A keyReading is how far a keyReader has got. It is guarded by Store.mu.
type keyReading struct {
	// begun is set once it has had the keys in memory. It hears of those that are bound later in some other way.
	begun bool
	// files has the numbers of those that it has had since. Keys move only to new files, so it is ready when it has had all that there are.
	files []uint64
	ready bool
	// queued has the failure of each table that waits for its turn to read for it.
	queued []*func() error
}

// abandoned counts the tables that wait for their turn only to give up. A pass that took their sieves along would do the work that nobody wants.
func (r *keyReading) abandoned() (n int) {
	for _, failure := range r.queued {
		if (*failure)() != nil {
			n++
		}
	}
	return n
}

func (r *keyReading) progress() *keyReading { return r }

// A keyReader learns something about the keys that have a prefix, in steps. It may meet a key more than once.
type keyReader interface {
	progress() *keyReading
	// begin is called first, under Store.mu.
	begin(*rows.Rows)
	// look is called with some of a step's keys and their slots, perhaps without a lock. Those that have the prefix have their bits set in which.
	look(slots []uint32, keys *item.Keys, which uint64)
	// decidedBy reports whether it needs no more of some keys than their start. It may then be given just that, by lookAtStart.
	decidedBy(start []byte) bool
	lookAtStart(slots []uint32, start []byte)
	// learn ends a step, under Store.mu. Only the slots that are still at this home have the keys that look was given.
	learn(r *rows.Rows, home uint8) error
}

// keyReaders share one pass over the keys.
type keyReaders []keyReader

func (all keyReaders) look(slots []uint32, keys *item.Keys, which uint64) {
	for _, reader := range all {
		reader.look(slots, keys, which)
	}
}

func (all keyReaders) learn(r *rows.Rows, home uint8) (err error) {
	for _, reader := range all {
		err = cmp.Or(err, reader.learn(r, home))
	}
	return err
}

// those returns the readers of whose progress something is true. The caller holds Store.mu.
func (all keyReaders) those(test func(*keyReading) bool) keyReaders {
	return slices.DeleteFunc(slices.Clone(all), func(reader keyReader) bool { return !test(reader.progress()) })
}

func isUnready(r *keyReading) bool { return !r.ready }

type pass struct {
	*Snapshot
	prefix string
	// readers are those of the table that runs the pass, and then those that have joined. The pass ends when the first so many are ready.
	readers keyReaders
	own     int

	keys  item.Keys
	slots []uint32
}

// readKeysOnce gives the keys that have a prefix to those of some readers that are not ready.
func (p *Snapshot) readKeysOnce(prefix string, readers keyReaders, failure func() error) error {
	s := p.store
	check := func() { readers = readers.those(isUnready) }
	if err := p.read(check); err != nil || len(readers) == 0 {
		return err
	}
	s.awaitKeysTurn(readers, &failure)
	// The tables that hold the room may need a turn before they can give it back.
	for waits := 0; waits < treeWaits && failure() == nil && s.lacksTreeRoom(readers); waits++ {
		s.keysTurn.Unlock()
		s.rest(s.opts.limits.retry / 20)
		s.awaitKeysTurn(readers, &failure)
	}
	defer s.keysTurn.Unlock()
	// The table may have been abandoned while it waited for its turn.
	if err := cmp.Or(failure(), p.read(check)); err != nil || len(readers) == 0 {
		return err
	}
	s.evict()
	ps := &pass{Snapshot: p, prefix: prefix, readers: readers, own: len(readers)}
	for {
		if err := ps.gather(); err != nil {
			return err
		}
		file, wanting, err := ps.nextFile()
		if file == nil || err != nil {
			return err
		}
		if err := ps.readFile(file, wanting); err != nil {
			return err
		}
	}
}

// treeWaits make half a minute. A table that is open for longer sends a long list, which must not stop other questions.
const treeWaits = 600

// lacksTreeRoom reports whether some readers would grow a flat tree while others that are in use fill the trees' limit.
func (s *Store) lacksTreeRoom(readers keyReaders) bool {
	d, deepens := readers[len(readers)-1].(*deepening)
	if !deepens || !d.flat() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	size, counted := 0, map[*tree]bool{nil: true, d.tree: true}
	for t := range s.tallies.all {
		if t.holders > 0 && !counted[t.tree] && t.tree.flat() && t.reach.ready {
			size, counted[t.tree] = size+t.tree.bytes(), true
		}
	}
	return size > s.opts.limits.treeBytes && !d.ready
}

// awaitKeysTurn locks keysTurn for a table, which is meanwhile queued at its readers.
func (s *Store) awaitKeysTurn(readers keyReaders, failure *func() error) {
	change := func(edit func([]*func() error) []*func() error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, reader := range readers {
			r := reader.progress()
			r.queued = edit(r.queued)
		}
	}
	change(func(queued []*func() error) []*func() error { return append(queued, failure) })
	s.keysTurn.Lock()
	change(func(queued []*func() error) []*func() error {
		return slices.DeleteFunc(queued, func(other *func() error) bool { return other == failure })
	})
}

// gather takes along the sieves that are waited for, and gives the keys in memory to the readers that have not begun.
// It leaves other reaches alone: two that filled a tree between them would both move to the next, and fill that too.
func (ps *pass) gather() error {
	s := ps.store
	var joining keyReaders
	err := ps.write(func() {
		take := func(sv *sieve) {
			if !sv.ready && sv.prefix == ps.prefix && !slices.ContainsFunc(ps.readers, func(reader keyReader) bool { return reader.progress() == &sv.keyReading }) {
				ps.readers = append(ps.readers, &sifting{sieve: sv})
			}
		}
		for t := range s.tallies.all {
			if t.sieve != nil && t.holders > t.sieve.abandoned() {
				take(t.sieve)
			}
		}
		for _, sv := range s.tallies.sieves {
			if sv.expected > 0 {
				take(sv)
			}
		}
		joining = ps.readers.those(func(r *keyReading) bool { return !r.begun })
		for _, reader := range joining {
			reader.begin(s.rows)
		}
	})
	if err != nil || len(joining) == 0 {
		return err
	}
	var refusal error
	err = s.eachKeyInMemory(ps.write, func(fresh *freshKeys, first, end int) {
		for ; first < end; first += item.MaxKeys {
			last := min(first+item.MaxKeys, end) - 1
			start := int(fresh.ends[first]) - len(fresh.key(first))
			ps.keys.Reset(fresh.text[start:fresh.ends[last]])
			var which uint64
			for i := first; i <= last; i++ {
				key, keyEnd := fresh.key(i), int(fresh.ends[i])-start
				ps.keys.Add(0, keyEnd-len(key), keyEnd)
				if hasPrefix(key, ps.prefix) {
					which |= 1 << (i - first)
				}
			}
			if which != 0 {
				joining.look(fresh.slots[first:last+1], &ps.keys, which)
			}
		}
		refusal = cmp.Or(refusal, joining.learn(s.rows, fresh.home))
	}, s.pace.read)
	if err != nil || refusal != nil {
		return cmp.Or(err, refusal)
	}
	return ps.write(func() {
		for _, reader := range joining {
			reader.progress().begun = true
		}
	})
}

// nextFile returns a file that one of the pass's own readers has not had, and all the readers that have not.
// It marks as ready the readers that have had every file.
func (ps *pass) nextFile() (next *keyFile, wanting keyReaders, err error) {
	s := ps.store
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	err = ps.write(func() {
		for n, reader := range ps.readers {
			r := reader.progress()
			i := slices.IndexFunc(s.keyFiles, func(file *keyFile) bool { return !slices.Contains(r.files, file.Number) })
			if r.ready || i < 0 {
				r.ready, r.files = true, nil
			} else if n < ps.own {
				next = s.keyFiles[i]
			}
		}
		wanting = ps.readers.those(func(r *keyReading) bool { return next != nil && !r.ready && !slices.Contains(r.files, next.Number) })
	})
	return next, wanting, err
}

// readFile gives some readers a file's keys with the prefix, unless the file is retired meanwhile.
func (ps *pass) readFile(file *keyFile, readers keyReaders) error {
	if err := ps.store.stepThrough(file, ps.steps(file, readers), ps.store.pace.read); err != nil {
		return err
	}
	return ps.write(func() {
		for _, reader := range readers {
			reader.progress().files = append(reader.progress().files, file.Number)
		}
	})
}

// steps returns a function that gives some readers a file's keys with the prefix: at each call, those of one block of slots.
func (ps *pass) steps(file *keyFile, readers keyReaders) func() (more bool, err error) {
	st := &stepper{
		pass: ps, file: file, readers: readers, unread: make([]keySet, len(readers)), ends: keyCursor{file: file},
		many: disk.BlockBuffer{BlockFile: file.BlockFile, Ahead: true}, few: disk.BlockBuffer{BlockFile: file.BlockFile},
	}
	var rank, end int // of the keys that are left; end is 0 before the first step
	return func() (more bool, err error) {
		if end == 0 {
			rank, end, err = file.ranksWithPrefix(ps.prefix)
		}
		if err != nil || rank == end {
			return false, err
		}
		first := rank
		rank = min(end, (rank/slotsPerBlock+1)*slotsPerBlock)
		if err := st.give(first, rank); err != nil {
			return false, err
		}
		var refusal error
		err = ps.write(func() {
			refusal = readers.learn(ps.store.rows, file.Home)
			ps.store.tallies.evictTrees(ps.store.opts.limits.treeBytes) // one may be growing
		})
		return rank < end, cmp.Or(err, refusal)
	}
}

// A stepper takes the steps of a pass through one file.
type stepper struct {
	*pass
	file    *keyFile
	readers keyReaders
	// unread has for each reader the keys of the step that it must see.
	unread []keySet
	// many fetches the blocks of keys if most are needed, and few if not.
	many, few disk.BlockBuffer
	ends      keyCursor
	buf       []byte
}

// give gives the readers what they need of the keys from one rank to before another, which are in one block of slots.
func (st *stepper) give(rank, end int) error {
	base := rank - rank%slotsPerBlock
	blocks, err := st.consult(rank, end)
	if err != nil || blocks == 0 {
		return err
	}
	source := &st.few
	if 2*bits.OnesCount64(blocks) > (end-rank)/keysPerBlock {
		source = &st.many
		// Sorted keys start as the first and the last of them both do. That may be all that is needed of them.
		start, err := st.ends.sharedStart(rank, end-1)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(st.readers, func(reader keyReader) bool { return !reader.decidedBy(start) }) {
			for _, reader := range st.readers {
				reader.lookAtStart(st.slots[rank-base:end-base], start)
			}
			return nil
		}
	}
	for ; blocks != 0; blocks &= blocks - 1 {
		i := bits.TrailingZeros64(blocks)
		if err := st.file.readKeys(source, base/keysPerBlock+i, &st.keys); err != nil {
			return err
		}
		for n, reader := range st.readers {
			if which := st.unread[n][i]; which != 0 {
				reader.look(st.slots[i*keysPerBlock:], &st.keys, which)
			}
		}
	}
	return nil
}

// consult gives the sieves what the file's index knows, and returns a bit for each block of keys that must still be read.
// It reads the step's slots, unless no reader needs any.
func (st *stepper) consult(rank, end int) (blocks uint64, err error) {
	var all keySet
	for at := rank; at < end; {
		first := at - at%keysPerBlock
		next := min(end, first+keysPerBlock)
		all[first%slotsPerBlock/keysPerBlock], at = 1<<(next-first)-1<<(at-first), next
	}
	st.slots = st.slots[:0]
	for n, reader := range st.readers {
		var exceptions keySet
		st.unread[n] = all
		f, sifts := reader.(*sifting)
		if sifts {
			exceptions = f.consult(st.file, rank, &st.unread[n])
		} else if d, deepens := reader.(*deepening); deepens {
			d.consult(st.file, rank, &st.unread[n])
		}
		if len(st.slots) == 0 && (exceptions != keySet{} || st.unread[n] != keySet{}) {
			st.slots, err = st.file.slotsAround(rank, st.slots, &st.buf)
			if err != nil {
				return 0, err
			}
		}
		for i, which := range &st.unread[n] {
			blocks |= min(which, 1) << i
			if exceptions[i] != 0 {
				f.except(st.slots[i*keysPerBlock:], exceptions[i])
			}
		}
	}
	return blocks, nil
}
