package store

// Counters are added when a folder is opened, by one checkpoint. Its values file has the
// new columns, its state file the new names, and the log after it the longer updates.
// Renaming the state file switches all three, so a crash leaves the old folder or the new.

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// counting is the part of the ledger that says since when each counter has counted.
type counting struct {
	// Added has the time at which each counter was added, or 0 if the folder had no batch before that.
	Added [item.MaxCounters]int64 `json:"added,omitzero"`
	// LastUnpaired has the last batch that left each counter unpaired (see item.Unpaired), or came before it was added.
	LastUnpaired [item.MaxCounters]uint64 `json:"last_unpaired,omitzero"`
	// Unpairing has the counters that batches leave unpaired, until an event says otherwise.
	Unpairing item.CounterSet `json:"unpairing,omitempty"`
}

func (c *counting) noteBatch(seq uint64) {
	for _, counter := range c.Unpairing.All() {
		c.LastUnpaired[counter] = seq
	}
}

// addCounters saves a folder that has just been recovered with the counters that it lacks, if there are any.
func (s *Store) addCounters() error {
	had := s.loggedCounters
	if had == len(s.opts.Counters) {
		return nil
	}
	s.ledger = s.ledger.clone()
	for c := had; c < len(s.opts.Counters) && s.ledger.Seq > 0; c++ {
		s.ledger.Added[c], s.ledger.LastUnpaired[c] = s.opts.Now().Unix(), s.ledger.Seq
	}
	cp, err := s.newCheckpoint()
	if err == nil {
		defer cp.pin.Close()
		cp.plan()
		err = cp.write()
	}
	if err != nil {
		return fmt.Errorf("adding the counters %q: %w", s.opts.Counters[had:], err)
	}
	s.loggedCounters = len(s.opts.Counters)
	s.opts.Logger.Info("added counters to the data folder", "counters", s.opts.Counters[had:])
	return nil
}

// Counters returns the names of the counters, in order.
func (s *Store) Counters() []string { return slices.Clone(s.opts.Counters) }

// CountedSince returns when each counter was added, in Unix seconds. That is 0 if it was there before the first batch.
func (s *Store) CountedSince() []int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.ledger.Added[:len(s.opts.Counters)])
}

// Names says which counters the batch's producer gave. Without it, it gave all. It comes after the last Add.
func (b *Batch) Names(named item.CounterSet) {
	if b.Len() > 0 {
		b.unpaired = item.Unpaired(b.store.opts.Counters, named)
	}
}

// Unpaired returns the counters that may have missed some of the table's batches, and so make no ratio.
// For a window that has ended it errs towards yes, since only the last such batch is remembered.
func (t *Table) Unpaired() (unpaired item.CounterSet) {
	for counter, last := range t.snapshot.ledger.LastUnpaired {
		if t.sinceSeq < min(last, t.seq) {
			unpaired = unpaired.With(counter)
		}
	}
	return unpaired
}
