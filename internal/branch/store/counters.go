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

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
)

// Names says which counters the batch's producer gave. Without it, it gave all.
func (b *Batch) Names(named item.CounterSet) { b.unnamed = ^named }

// Partial says which counters the batch has for only part of its traffic. It counts as leaving those out.
func (b *Batch) Partial(partial item.CounterSet) { b.partial = partial }

// noteNaming logs the naming of the group's next batch, unless it is that of the last.
func (g *group) noteNaming(b *Batch) {
	// A batch that adds nothing may still stand for traffic that it could not count.
	next := manifest.Naming{LeftOut: b.partial, MayOverflow: b.overflows, LacksKeys: b.lacksKeys}
	if b.lacksKeys {
		next.LeftOut = 1<<len(g.opts.Counters) - 1
	}
	if b.count > 0 {
		var everNamed item.CounterSet
		for counter, name := range g.opts.Counters {
			if !b.unnamed.Has(counter) {
				next.Named = next.Named.With(counter)
			}
			if g.manifest.CountedOf(counter, name).Named != (item.Span{}) {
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
		g.addEvent(manifest.Event{Naming: &next})
	}
}

// Coverage says what the snapshot's batches have counted. It gives only the times that a window could rest on.
func (p *Snapshot) Coverage() *item.Coverage {
	l, names := p.manifest, p.store.opts.Counters
	coverage := &item.Coverage{Seq: l.Seq, Counters: len(names), BytesServed: l.BytesServed}
	for counter, name := range names {
		c := l.CountedOf(counter, name)
		if c.LeftOut == (item.Span{}) {
			continue
		}
		omission := item.Omission{LeftOut: c.LeftOut, Named: c.Named}
		if p.confirmed || !c.Since.Provisional {
			omission.Since = c.Since.Unix
		}
		coverage.AddOmission(counter, omission)
	}
	if forgotten := p.keptSince(); forgotten > 0 {
		coverage.KeptSince = p.keptAfter(forgotten)
	}
	return coverage
}

func (s *Store) otherCounters() error {
	return fmt.Errorf("the folder has the counters %q, not %q; name those first and any new ones after them, or use another folder", s.saved.Counters, s.opts.Counters)
}

// checkRenamed fails if the options of a folder that has just been recovered have another name
// for its first counter, which was never added, for a default one, or for one that a batch has used in any space.
func (s *Store) checkRenamed() error {
	for c, name := range s.savedCounters {
		if name == s.opts.Counters[c] {
			continue
		}
		if slices.Contains(s.opts.Counters, name) || slices.Contains(s.savedCounters, s.opts.Counters[c]) || slices.Contains(item.DefaultCounters(), name) {
			return s.otherCounters() // it is out of place or left out, and not mistyped
		}
		used := c == 0 || s.manifest.CountedOf(c, name).Named != item.Span{} || s.spaces.Named().Has(c)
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
	s.manifest = s.manifest.Copy()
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
