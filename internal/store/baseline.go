package store

// Baselines. The first batch of each step, which is five minutes, is preceded by a baseline:
// a copy of every counter. It stands for each instant between the batch before it and that
// one, so steps in which the branch was idle or off need nothing, not even a
// timer. Baselines cut the sequence of batches, so no clock can lose a batch or
// count it twice. A wrong one only puts a cut where no window has its edge.

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/window"
)

const (
	hourlyBaselines = window.KeptHours
	dailyBaselines  = window.KeptDays
	hoursPerDay     = 24
	// A few midnights, monthDays apart, are kept longer. Without them a long retention
	// that is set on an old branch would have no horizon, and free nothing for months.
	monthlyBaselines, monthDays = 6, 32
)

type baseline struct {
	// Seq batches had arrived before each time t with After < t ≤ Through. After
	// is the latest that batch Seq can have come, and Through the earliest for the next.
	Seq     uint64 `json:"seq"`
	After   moment `json:"after"`
	Through moment `json:"through"`
	// Step is the seconds at whose multiples the batches after it were cut. It is 0 if only hours were.
	Step int64 `json:"step,omitempty"`
	// The file has so many slots and counters.
	Slots    uint32 `json:"slots"`
	Counters int    `json:"counters"`
	// If Base is 0 the file holds the counters. Formats 1 and 2 also had files with the
	// increase since the baseline at Base, which are smaller but take longer to read.
	Base uint64 `json:"base,omitempty"`
}

// covers reports whether the baseline stands for a multiple of step.
func (b baseline) covers(step int64) bool { return b.Through.unix/step*step > b.After.unix }

// spansBoot reports whether a baseline reaches from a final time to one that may
// yet move by any amount, so that it could turn out to stand for anything.
func (l *ledger) spansBoot(b baseline) bool {
	return !l.Timeline.Known && !b.After.provisional && b.Through.provisional
}

// A retirement drops baselines, and moves the horizon.
type retirement struct {
	Drop    []uint64 `json:"drop,omitempty"`
	Horizon uint64   `json:"horizon,omitempty"`
}

func (l *ledger) baselineAt(seq uint64) (baseline, bool) {
	i, found := slices.BinarySearchFunc(l.Baselines, seq, func(b baseline, seq uint64) int { return cmp.Compare(b.Seq, seq) })
	if !found {
		return baseline{}, false
	}
	return l.Baselines[i], true
}

// chain yields the baselines whose files add up to the one at seq.
func (l *ledger) chain(seq uint64) iter.Seq[baseline] {
	return func(yield func(baseline) bool) {
		for b, _ := l.baselineAt(seq); b.Seq > 0 && yield(b); {
			b, _ = l.baselineAt(b.Base)
		}
	}
}

// cutBeforeBatch makes a baseline if the next batch may be of another step than the last.
func (g *group) cutBeforeBatch(slots uint32) {
	l, step := g.ledger, g.stepSeconds()
	// Until a boot's time is known, its wall clock may hide any number of hours since the last.
	if l.Seq == 0 || g.now/step*step > l.LastBatch.unix || !l.Timeline.Known && l.Seq == l.Timeline.BootSeq {
		g.cut(slots)
		g.retire(l.Horizon)
	}
}

// cut makes a baseline of the present counters, unless there is one.
func (g *group) cut(slots uint32) {
	l := g.ledger
	if _, found := l.baselineAt(l.Seq); found {
		return
	}
	b := baseline{Seq: l.Seq, After: l.LastBatch, Through: l.stamp(g.now), Step: g.stepSeconds(), Slots: slots, Counters: len(g.opts.Counters)}
	g.addEvent(event{Baseline: &b})
}

// age moves the horizon past the batches that are older than the retention. It
// needs no batch, so a branch that is closed, or full, ages too.
func (g *group) age() {
	l, hour := g.ledger, g.hourSeconds()
	if g.opts.Retention == 0 || !l.Timeline.Known {
		return
	}
	now := g.now
	if now < l.Timeline.Settles {
		now = l.Timeline.Contradicted
	}
	// An hour is spared for a coordinator whose clock is slower.
	horizon := l.lastBefore(oldestKept(now-hour, hour, int64(g.opts.Retention/time.Second)), true)
	if horizon == l.Horizon {
		return
	}
	if horizon == l.Seq {
		g.cut(g.rows.slots())
	}
	g.retire(horizon)
}

// retire sets the horizon, and drops the baselines that no window needs any more.
// They go by count and not by age, so no clock can make the branch drop them all.
func (g *group) retire(horizon uint64) {
	l, hour := g.ledger, g.hourSeconds()
	days := int64(dailyBaselines)
	if g.opts.Retention > 0 {
		days = int64(g.opts.Retention/g.opts.Hour)/hoursPerDay + 2
	}
	// Of the baselines that stand for a multiple of each step, so many are kept.
	// The one that starts the present hour or day is not one of the 48, or the 35. Nor is that of
	// the present step one of the 24, and one more serves a question that was under way as the step turned.
	step := g.stepSeconds()
	tiers := []struct{ step, left int64 }{
		{step, window.StepHours*hour/step + 2}, {hour, hourlyBaselines + 1}, {hoursPerDay * hour, days + 1}, {monthDays * hoursPerDay * hour, monthlyBaselines},
	}

	r, bases := retirement{Horizon: horizon}, map[uint64]bool{}
	horizons, nextDay := days+1, l.LastBatch.unix/(hoursPerDay*hour)
	for _, b := range slices.Backward(l.Baselines) {
		wanted := b.Seq == l.Seq || l.spansBoot(b)
		// The last of a day can be the horizon, even if a faulty clock has it stand for no time.
		day := b.After.unix / (hoursPerDay * hour)
		if g.opts.Retention > 0 && day < nextDay && horizons > 0 {
			wanted, horizons = true, horizons-1
		}
		nextDay = day
		for i := range tiers {
			if tier := &tiers[i]; b.covers(tier.step) && tier.left > 0 && !l.spansBoot(b) {
				wanted, tier.left = true, tier.left-1
			}
		}
		if b.Seq == horizon || b.Seq > horizon && wanted || b.Seq > 0 && bases[b.Seq] {
			bases[b.Base] = true
		} else {
			r.Drop = append(r.Drop, b.Seq)
		}
	}
	if len(r.Drop) > 0 || horizon != l.Horizon {
		g.addEvent(event{Retire: &r})
	}
}

// A baselineReader reads the counters at a baseline.
type baselineReader struct {
	chunks  int
	pin     *Snapshot      // if the baseline has no file yet
	files   []baselineFile // otherwise its own, and those that it builds on
	buf     []byte
	scratch *column
}

type baselineFile struct {
	*blockFile
	counters int
}

// openBaseline opens one of the snapshot's baselines. Its files are kept for as
// long as an open snapshot lists it. At seq 0 every counter is 0, and there is no file.
func (p *Snapshot) openBaseline(seq uint64) (*baselineReader, error) {
	s := p.store
	b, found := p.ledger.baselineAt(seq)
	if seq == 0 {
		return &baselineReader{}, nil
	} else if !found {
		return nil, ErrWindowNotKept
	}
	r := &baselineReader{chunks: blocksFor(int(b.Slots), chunkSlots)}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	err := p.write(func() {
		if pin := s.unsaved[seq]; pin != nil {
			r.pin = pin.duplicateLocked()
		}
	})
	for b := range p.ledger.chain(seq) {
		if err != nil || r.pin != nil {
			break
		}
		var f *blockFile
		if f, err = s.folder.openBlocks(fileName(baselineKind, b.Seq)); err == nil {
			r.files = append(r.files, baselineFile{f, b.Counters})
		}
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *baselineReader) close() {
	if r.pin != nil {
		r.pin.Close()
	}
	for _, f := range r.files {
		f.close()
	}
}

func (r *baselineReader) column(chunk, counter int, values *column) error {
	if r.pin != nil {
		return r.pin.column(chunk, counter, values)
	}
	clear(values[:])
	for _, f := range r.files {
		// What an older file lacks, be it slots or counters, was 0 then.
		if block := chunk*f.counters + counter; counter < f.counters && block < f.blocks() {
			if err := values.add(f.blockFile, block, &r.buf); err != nil {
				return err
			}
		}
	}
	return nil
}

// pick fills values with a counter of some rising slots. It reads each of their chunks once, and calls pace before.
func (r *baselineReader) pick(slots []uint32, counter int, values []uint64, pace func()) (err error) {
	clear(values[:len(slots)])
	for len(slots) > 0 && int(slots[0]/chunkSlots) < r.chunks && err == nil {
		pace()
		chunk := int(slots[0] / chunkSlots)
		n, _ := slices.BinarySearch(slots, uint32(chunk+1)*chunkSlots)
		if file := r.packedFile(counter); file != nil {
			err = pickFromBlock(file.blockFile, chunk*file.counters+counter, &r.buf, slots[:n], values)
		} else {
			if r.scratch == nil {
				r.scratch = new(column)
			}
			err = r.column(chunk, counter, r.scratch)
			for i, slot := range slots[:n] {
				values[i] = r.scratch[slot%chunkSlots]
			}
		}
		slots, values = slots[n:], values[n:]
	}
	return err
}

// packedFile returns the baseline's file if that has all of a counter as memory holds it, or else nil.
func (r *baselineReader) packedFile(counter int) *baselineFile {
	if len(r.files) != 1 || r.files[0].format < packedFormat || counter >= r.files[0].counters {
		return nil
	}
	return &r.files[0]
}

// columnLess is column, less that of an earlier baseline. Base is scratch.
func (r *baselineReader) columnLess(earlier *baselineReader, chunk, counter int, values, base *column) error {
	err := r.column(chunk, counter, values)
	if err == nil && chunk < earlier.chunks {
		err = earlier.column(chunk, counter, base)
		values.subtract(base)
	}
	return err
}

// saveBaseline writes the file of the baseline at which p is pinned.
func (p *Snapshot) saveBaseline() error {
	b, _ := p.ledger.baselineAt(p.Seq())
	previous, err := p.openBaseline(b.Base)
	if err != nil {
		return err
	}
	defer previous.close()
	return p.store.folder.writeBlocks(fileName(baselineKind, p.Seq()), func(w *blockWriter) error { return p.writeColumns(w, b.Counters, previous) })
}

// writeColumns writes so many counters of each chunk, less its value at a baseline.
func (p *Snapshot) writeColumns(w *blockWriter, counters int, less *baselineReader) error {
	pinned, values, base := &baselineReader{pin: p}, new(column), new(column)
	var block []byte
	for chunk := range blocksFor(int(p.slots), chunkSlots) {
		p.store.pace.background()
		for counter := range counters {
			if err := cmp.Or(pinned.columnLess(less, chunk, counter, values, base), w.err); err != nil {
				return err
			}
			block = w.add(values.append(block))
		}
	}
	return nil
}
