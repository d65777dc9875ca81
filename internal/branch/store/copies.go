package store

// Copies of the counters. A baseline's file and a checkpoint's values file each hold every counter of
// every slot, either whole or as the increase since a baseline, which is their base. Counters that
// have not changed take no room in an increase, so what is written follows what has changed.
//
// A baseline builds on the newest whole one, so reading it never takes more than two files. Those
// increases grow from step to step. Once they have taken as many bytes as the whole one did, the
// next baseline is whole again. A checkpoint's values build on the newest baseline of either kind.

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
)

// A copyReader reads a copy of the counters. The zero value reads zeros.
type copyReader struct {
	chunks  int
	pin     *Snapshot   // if it is a baseline that has no file yet
	files   []*copyFile // otherwise its own, and those that it builds on
	sums    []uint64    // of each counter over all slots, unless its file is from before format 8
	scratch *disk.Column
}

// A copyFile has so many chunks and counters. Any others were 0 when it was written.
type copyFile struct {
	disk.BlockBuffer
	chunks, counters int
	base             uint64 // the seq of the baseline on which it builds, or 0
	// packed is the block parsed-1, if parsed is not 0.
	packed disk.PackedColumn
	parsed int
}

// block returns the number of a column's block, if the file has it.
func (f *copyFile) block(chunk, counter int) (block int, found bool) {
	block = counter*f.chunks + chunk
	if f.Format < disk.BasedFormat {
		block = chunk*f.counters + counter
	}
	return block, chunk < f.chunks && counter < f.counters
}

// parse puts a block in f.packed.
func (f *copyFile) parse(block int) error {
	if f.parsed == block+1 {
		return nil
	}
	f.parsed = 0
	if err := f.packed.Read(&f.BlockBuffer, block); err != nil {
		return err
	}
	f.parsed = block + 1
	return nil
}

// readAhead prepares for a pass over most chunks of a counter. In older formats those are not adjacent.
func (r *copyReader) readAhead() {
	for _, f := range r.files {
		f.Ahead = f.Format >= disk.BasedFormat
	}
}

// openCopy opens a file that has the slots and counters of b, and the baselines of l that it builds on.
func openCopy(f disk.Folder, name string, b manifest.Baseline, l *manifest.Manifest) (_ *copyReader, err error) {
	r := &copyReader{chunks: blocksFor(int(b.Slots), rows.ChunkSlots)}
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	for {
		file, err := f.OpenBuffered(name)
		if err != nil {
			return nil, err
		}
		r.files = append(r.files, &copyFile{BlockBuffer: file, chunks: blocksFor(int(b.Slots), rows.ChunkSlots), counters: b.Counters})
		base, last := b.Base, file.Blocks()-1
		if file.Format >= disk.BasedFormat {
			text, err := file.Read(last, new([]byte))
			if err != nil {
				return nil, err
			}
			d := coding.Decoder{Rest: text}
			for base = d.Uvarint(); len(d.Rest) > 0 && len(r.files) == 1; {
				r.sums = append(r.sums, d.Uvarint())
			}
			if d.Bad && b.Base != 0 { // a filler does not make a copy whole
				return nil, file.Malformed(last)
			}
		}
		if base == 0 {
			return r, nil
		}
		r.files[len(r.files)-1].base = base
		var found bool
		b, found = l.BaselineAt(base)
		if !found {
			return nil, file.Malformed(last)
		}
		name = disk.FileName(disk.BaselineKind, base)
	}
}

// openBaseline opens one of the snapshot's baselines. Its files are kept for as
// long as an open snapshot lists it. At seq 0 every counter is 0, and there is no file.
func (p *Snapshot) openBaseline(seq uint64) (r *copyReader, err error) {
	if seq == 0 {
		return &copyReader{}, nil
	}
	b, found := p.manifest.BaselineAt(seq)
	if !found {
		return nil, ErrWindowNotKept
	}
	s := p.store
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	err = p.write(func() {
		if pin := s.unsaved[seq]; pin != nil {
			r = &copyReader{chunks: blocksFor(int(b.Slots), rows.ChunkSlots), pin: pin.duplicateLocked()}
		}
	})
	if r != nil || err != nil {
		return r, err
	}
	return openCopy(s.folder, disk.FileName(disk.BaselineKind, seq), b, p.manifest)
}

func (r *copyReader) close() {
	if r.pin != nil {
		r.pin.Close()
	}
	for _, f := range r.files {
		f.Close()
	}
}

// column fills values with a counter of one chunk.
func (r *copyReader) column(chunk, counter int, values *disk.Column) error {
	if r.pin != nil {
		return r.pin.column(chunk, counter, values)
	}
	clear(values[:])
	for _, f := range r.files {
		block, found := f.block(chunk, counter)
		if !found {
			continue
		}
		f.parsed = 0
		if err := values.Add(&f.BlockBuffer, block); err != nil {
			return err
		}
	}
	return nil
}

// risenSince returns those of a chunk's slots whose counter may be higher in the copy than at an earlier baseline.
func (r *copyReader) risenSince(seq uint64, chunk, counter int) (risen rows.SlotSet, _ error) {
	if len(r.files) == 0 || r.files[0].base > seq || r.files[0].Format < disk.BasedFormat {
		return rows.AllSlots, nil
	}
	f := r.files[0]
	block, found := f.block(chunk, counter)
	if !found {
		return risen, nil
	}
	if err := f.parse(block); err != nil {
		return risen, err
	}
	for i, run := range &f.packed.Runs {
		if run.Width > 0 {
			risen[i*disk.PackSlots/64] |= uint64(run.Mask) << (i * disk.PackSlots % 64)
		}
	}
	return risen, nil
}

// dropShared leaves out of two copies the files that both have, which changes nothing in their difference.
func dropShared(a, b *copyReader) {
	for len(a.files) > 0 && len(b.files) > 0 && a.files[len(a.files)-1].Name == b.files[len(b.files)-1].Name {
		for _, r := range []*copyReader{a, b} {
			r.files[len(r.files)-1].Close()
			r.files = r.files[:len(r.files)-1]
		}
	}
}

// pick fills values with a counter of some slots, which are all in one chunk.
func (r *copyReader) pick(slots []uint32, counter int, values []uint64) error {
	chunk, values := int(slots[0]/rows.ChunkSlots), values[:len(slots)]
	clear(values)
	switch {
	case chunk >= r.chunks || r.pin == nil && len(r.files) == 0:
		return nil
	case r.pin != nil:
		return r.pin.read(func() { r.pin.load(slots, counter, values) })
	// Picking one value costs about as much as unpacking two. The last file is the oldest.
	case len(slots) > rows.ChunkSlots/2 || r.files[len(r.files)-1].Format < disk.PackedFormat:
		if r.scratch == nil {
			r.scratch = new(disk.Column)
		}
		err := r.column(chunk, counter, r.scratch)
		for i, slot := range slots {
			values[i] = r.scratch[slot%rows.ChunkSlots]
		}
		return err
	}
	for _, f := range r.files {
		block, found := f.block(chunk, counter)
		if !found {
			continue
		}
		if err := f.parse(block); err != nil {
			return err
		}
		f.packed.AddEach(slots, values)
	}
	return nil
}

// saveBaseline writes the file of the baseline at which p is pinned.
func (p *Snapshot) saveBaseline() error {
	b, _ := p.manifest.BaselineAt(p.Seq())
	size, base, err := p.saveCopy(disk.FileName(disk.BaselineKind, b.Seq), b.Counters, b.Base, nil, func(*disk.BlockWriter) {})
	switch allowance := &p.store.allowance; {
	case err != nil:
	case base != 0:
		allowance.Add(-size)
	case b.Base == 0:
		allowance.Store(size)
	default: // its base could not be read, and the next must not build on that
		allowance.Store(0)
	}
	return err
}

// saveValues writes a checkpoint's values file. A bulk load changes few chunks from one to the next,
// so it takes the blocks of the others from the last. Only a checkpoint may call it.
func (p *Snapshot) saveValues(name string, more func(*disk.BlockWriter)) error {
	s, counters := p.store, len(p.store.opts.Counters)
	var last *copyFile
	if s.savedAt != nil {
		r, err := openCopy(s.folder, disk.FileName(disk.ValuesKind, s.saved.Number), manifest.Baseline{Slots: s.saved.Slots, Counters: counters}, s.saved.Manifest)
		if err == nil { // else all is written anew
			defer r.close()
			r.readAhead()
			last = r.files[0]
		}
	}
	_, _, err := p.saveCopy(name, counters, p.manifest.NewestBaseline().Seq, last, more)
	return err
}

// unchanged returns a block of the last values file if that is still right, and if it and its base can be read.
func (p *Snapshot) unchanged(last *copyFile, base *copyReader, chunk, counter int) (_ []byte, ok bool) {
	block, found := last.block(chunk, counter)
	if !found || p.read(func() { ok = p.store.rows.ChangedIn[chunk] <= *p.store.savedAt }) != nil || !ok {
		return nil, false
	}
	for _, f := range base.files {
		if block, found := f.block(chunk, counter); found {
			if _, err := f.Get(block); err != nil {
				return nil, false
			}
		}
	}
	b, err := last.Get(block)
	return b, err == nil
}

// An unreadableBase is a failure to read the baseline on which a file was to build.
type unreadableBase struct{ error }

// saveCopy writes a file with so many of the snapshot's counters, then any blocks from more, and then the seq of its base and the sums.
// It returns the file's size and base. If it cannot read the base it writes the counters whole, so that damage does not spread.
func (p *Snapshot) saveCopy(name string, counters int, base uint64, last *copyFile, more func(*disk.BlockWriter)) (size int64, _ uint64, err error) {
	err = p.store.folder.WriteBlocks(name, func(w *disk.BlockWriter) error {
		if err := p.writeColumns(w, counters, base, last); err != nil {
			return err
		}
		more(w)
		block := binary.AppendUvarint(nil, base)
		for _, sum := range p.sums[:counters] {
			block = binary.AppendUvarint(block, sum)
		}
		w.Add(block)
		size = w.Offset
		return nil
	})
	if unreadable, ok := errors.AsType[unreadableBase](err); ok {
		p.store.noteDamage(unreadable.error)
		return p.saveCopy(name, counters, 0, nil, more)
	}
	return size, base, err
}

// writeColumns writes every chunk of so many counters, less their values at a baseline.
func (p *Snapshot) writeColumns(w *disk.BlockWriter, counters int, base uint64, last *copyFile) error {
	r, err := p.openBaseline(base)
	if err != nil {
		return unreadableBase{err}
	}
	defer r.close()
	less, mayReuse := new(disk.Column), last != nil && last.base == base
	var block []byte
	r.readAhead()
	columns := p.readColumns(counters, !mayReuse && hasSpareCore())
	defer columns.close()
	for counter := range counters {
		for chunk := range blocksFor(int(p.slots), rows.ChunkSlots) {
			p.store.pace.background()
			if mayReuse {
				if same, ok := p.unchanged(last, r, chunk, counter); ok {
					block = w.Add(append(block, same...))
					continue
				}
			}
			values, err := columns.get(chunk, counter)
			if err := cmp.Or(err, w.Err); err != nil {
				return err
			}
			if err := r.column(chunk, counter, less); err != nil {
				return unreadableBase{err}
			}
			values.Subtract(less)
			block = w.Add(values.Append(block))
		}
	}
	return nil
}
