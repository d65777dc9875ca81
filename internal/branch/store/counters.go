package store

// Which batches have named which counters, and the adding of counters.
//
// The log has an event before each batch that names other counters than the batch before it, and the
// manifest sums those up. The record therefore outlives a crash as the batches do, and a replay builds it again.
//
// Counters are added when a folder is opened, by one checkpoint. Its values file has the
// new columns, its state file the new names, and the log after it the longer updates.
// Renaming the state file switches all three, so a crash leaves the old folder or the new.
// A counter that no batch has used can get another name in the same way, and then counts as added.

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// A naming says which counters a batch counts and which it leaves out. A counter may be in neither set, if another
// producer counts it. A batch that overflows has its counters in both, since it leaves them out for its new keys.
type naming struct {
	Named   item.CounterSet `json:"named,omitempty"`
	LeftOut item.CounterSet `json:"left_out,omitempty"`
	// MayOverflow means that it overflowed. Some older builds set it whenever the producer allowed that.
	MayOverflow bool `json:"may_overflow,omitempty"`
	// LacksKeys means that its producer took keys out of it, because their counters were full.
	LacksKeys bool `json:"lacks_keys,omitempty"`
	// LackedKeys means that any batch before it may have lacked keys too. Only format 5 has it.
	LackedKeys bool `json:"lacked_keys,omitempty"`
}

// counting is the part of the manifest from which a snapshot's Coverage is made.
type counting struct {
	// Naming is that of the last batch, and of the next unless an event changes it.
	// It is nil until the first such event, which came after Unrecorded batches of an older release.
	Naming     *naming `json:"naming,omitempty"`
	Unrecorded uint64  `json:"unrecorded,omitempty"`
	// Counted is by counter.
	Counted [item.MaxCounters]counted `json:"counted,omitzero"`
	// OverflowAllowed means that some batch had MayOverflow.
	OverflowAllowed bool `json:"overflow_allowed,omitempty"`
	// LackedKeys spans the batches that had LacksKeys.
	LackedKeys item.Span `json:"lacked_keys,omitzero"`
	// EarlyJudged means that it allows for the batches from before format 5 (lacked.go).
	EarlyJudged bool `json:"early_judged,omitempty"`

	// This is all that format 3 recorded. For each counter it has the last batch that came before the counter was
	// added, or that named only the other of its ratio. Unpairing has the counters for which its next batch did so.
	LastUnpaired [item.MaxCounters]uint64 `json:"last_unpaired,omitzero"`
	Unpairing    item.CounterSet          `json:"unpairing,omitempty"`
}

// counted is one counter's record: see item.Omission.
type counted struct {
	Named   item.Span `json:"named,omitzero"`
	LeftOut item.Span `json:"left_out,omitzero"`
	// Since is the latest that the first naming batch after LeftOut can have arrived, or zero.
	Since moment `json:"since,omitzero"`
}

// Names says which counters the batch's producer gave. Without it, it gave all.
func (b *Batch) Names(named item.CounterSet) { b.unnamed = ^named }

// Partial says which counters the batch has for only part of its traffic. It counts as leaving those out.
func (b *Batch) Partial(partial item.CounterSet) { b.partial = partial }

// noteNaming logs the naming of the group's next batch, unless it is that of the last.
func (g *group) noteNaming(b *Batch) {
	// A batch that adds nothing may still stand for traffic that it could not count.
	next := naming{LeftOut: b.partial, MayOverflow: b.overflows, LacksKeys: b.lacksKeys}
	if b.lacksKeys {
		next.LeftOut = 1<<len(g.opts.Counters) - 1
	}
	if b.Len() > 0 {
		var everNamed item.CounterSet
		for counter, name := range g.opts.Counters {
			if !b.unnamed.Has(counter) {
				next.Named = next.Named.With(counter)
			}
			if g.manifest.counted(counter, name).Named != (item.Span{}) {
				everNamed = everNamed.With(counter)
			}
		}
		next.LeftOut |= item.LeftOut(g.opts.Counters, next.Named, everNamed)
		next.Named &^= b.partial
		if b.overflows {
			next.LeftOut |= next.Named
		}
	}
	if last := g.manifest.Naming; last == nil || *last != next {
		g.addEvent(event{Naming: &next})
	}
}

func (l *manifest) setNaming(next *naming) {
	if l.Naming == nil {
		l.Unrecorded = l.Seq
	}
	l.Naming = next
}

// countLastBatch adds the batch that has just been applied to the record.
func (l *manifest) countLastBatch() {
	if l.Naming == nil {
		for _, counter := range l.Unpairing.All() {
			l.LastUnpaired[counter] = l.Seq
		}
		return
	}
	l.OverflowAllowed = l.OverflowAllowed || l.Naming.MayOverflow
	batch := item.Span{l.Seq, l.Seq}
	if l.Naming.LackedKeys {
		l.lackKeysUpTo(l.Seq, l.Naming.LeftOut)
	}
	if l.Naming.LacksKeys {
		l.LackedKeys = l.LackedKeys.Join(batch)
	}
	for _, counter := range l.Naming.LeftOut.All() {
		c := &l.Counted[counter]
		c.LeftOut, c.Since = c.LeftOut.Join(batch), moment{}
	}
	for _, counter := range l.Naming.Named.All() {
		c := &l.Counted[counter]
		if c.Since.unix == 0 && !l.Naming.LeftOut.Has(counter) {
			c.Since = l.LastBatch
		}
		c.Named = c.Named.Join(batch)
	}
}

// unrecorded returns how many batches are from before format 4.
func (l *manifest) unrecorded() uint64 {
	if l.Naming == nil {
		return l.Seq
	}
	return l.Unrecorded
}

// counted returns a counter's record, extended over the batches from before format 4, which recorded none. Those
// batches count as naming every counter that the folder had, and as leaving it out up to LastUnpaired. They all
// count as leaving out the counters of misses, because their shipper counted a line without a cache status as a
// miss.
func (l *manifest) counted(counter int, name string) counted {
	c, unrecorded := l.Counted[counter], item.Span{1, l.unrecorded()}
	if addedLater := c.LeftOut[0] == 1; unrecorded[1] == 0 || addedLater {
		return c
	}
	c.Named = c.Named.Join(unrecorded)
	if name == "misses" || name == "bytes_missed" {
		c.LeftOut = c.LeftOut.Join(unrecorded)
	}
	if last := l.LastUnpaired[counter]; last > 0 {
		c.LeftOut = c.LeftOut.Join(item.Span{1, last})
	}
	return c
}

// Coverage says what the snapshot's batches have counted. It gives only the times that a window could rest on.
func (p *Snapshot) Coverage() *item.Coverage {
	l, names := p.manifest, p.store.opts.Counters
	coverage := &item.Coverage{Seq: l.Seq, Counters: len(names), BytesServed: l.BytesServed}
	for counter, name := range names {
		c := l.counted(counter, name)
		if c.LeftOut == (item.Span{}) {
			continue
		}
		omission := item.Omission{LeftOut: c.LeftOut, Named: c.Named}
		if p.confirmed || !c.Since.provisional {
			omission.Since = c.Since.unix
		}
		coverage.AddOmission(counter, omission)
	}
	if forgotten := p.keptSince(); forgotten > 0 {
		last, step := l.LastBatch, p.store.stepSeconds()
		if b, found := l.baselineAt(forgotten); found {
			last = b.After
		}
		if last.provisional {
			last.unix += p.lag
		}
		coverage.KeptSince = (last.unix/step + 1) * step
	}
	return coverage
}

func (s *Store) otherCounters() error {
	return fmt.Errorf("the folder has the counters %q, not %q; name those first and any new ones after them, or use another folder", s.saved.Counters, s.opts.Counters)
}

// checkRenamed fails if the options of a folder that has just been recovered have another name
// for its first counter, which was never added, for a default one, or for one that a batch has used.
func (s *Store) checkRenamed() error {
	for c, name := range s.savedCounters {
		if name == s.opts.Counters[c] {
			continue
		}
		if slices.Contains(s.opts.Counters, name) || slices.Contains(s.savedCounters, s.opts.Counters[c]) || slices.Contains(item.DefaultCounters(), name) {
			return s.otherCounters() // it is out of place or left out, and not mistyped
		}
		used := c == 0 || s.manifest.counted(c, name).Named != item.Span{}
		// A batch that has a counter for part of its traffic adds to it without naming it.
		for slot := uint32(0); slot < s.rows.Slots() && !used; slot++ {
			used = s.rows.Value(slot, c) > 0
		}
		if used {
			return s.otherCounters()
		}
	}
	return nil
}

// unsavedCounters returns the names that the state file does not have in their places.
func (s *Store) unsavedCounters() (names []string) {
	for c, name := range s.opts.Counters {
		if c >= len(s.savedCounters) || name != s.savedCounters[c] {
			names = append(names, name)
		}
	}
	return names
}

// addCounters saves a folder that has just been recovered with the counters that it lacks, if there are any.
// With no room that is left to the committer, which takes no batch until it is done.
func (s *Store) addCounters() error {
	added := s.unsavedCounters()
	if !s.addingCounters() {
		return nil
	}
	s.manifest = s.manifest.clone()
	for c, name := range s.opts.Counters {
		if slices.Contains(added, name) && s.manifest.Seq > 0 {
			s.manifest.Counted[c].LeftOut = item.Span{1, s.manifest.Seq}
		}
	}
	cp, err := s.newCheckpoint()
	if err == nil {
		cp.plan()
		err = cp.write()
	}
	if lacksRoom(err) {
		s.committer.unfinished = cp
		return nil
	}
	if cp != nil {
		cp.pin.Close()
	}
	if err != nil {
		return fmt.Errorf("adding the counters %q: %w", added, err)
	}
	s.noteCheckpoint()
	return nil
}

// addingCounters reports whether the state file lacks some counters. The log can then hold no batch.
func (s *Store) addingCounters() bool { return !slices.Equal(s.savedCounters, s.opts.Counters) }

// noteCheckpoint is called once a checkpoint has been written. Each has all the counters.
func (s *Store) noteCheckpoint() {
	if s.addingCounters() {
		s.opts.Logger.Info("added counters to the data folder", "counters", s.unsavedCounters())
		s.loggedCounters, s.savedCounters = len(s.opts.Counters), s.opts.Counters
	}
}

// Counters returns the names of the counters, in order.
func (s *Store) Counters() []string { return slices.Clone(s.opts.Counters) }
