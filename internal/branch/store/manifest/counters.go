package manifest

// The manifest's part of ../counters.go.

import (
	"github.com/fernway/treetop/internal/core/item"
)

// A Naming says which counters a batch counts and which it leaves out. A counter may be in neither set, if another
// producer counts it. A batch that overflows has its counters in both, since it leaves them out for its new keys.
type Naming struct {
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
	Naming     *Naming `json:"naming,omitempty"`
	Unrecorded uint64  `json:"unrecorded,omitempty"`
	// Counted is by counter.
	Counted [item.MaxCounters]Counted `json:"counted,omitzero"`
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

// Counted is one counter's record: see item.Omission.
type Counted struct {
	Named   item.Span `json:"named,omitzero"`
	LeftOut item.Span `json:"left_out,omitzero"`
	// Since is the latest that the first naming batch after LeftOut can have arrived, or zero.
	Since Moment `json:"since,omitzero"`
}

func (l *Manifest) SetNaming(next *Naming) {
	if l.Naming == nil {
		l.Unrecorded = l.Seq
	}
	l.Naming = next
}

// CountLastBatch adds the batch that has just been applied to the record.
func (l *Manifest) CountLastBatch() {
	if l.Naming == nil {
		for _, counter := range l.Unpairing.All() {
			l.LastUnpaired[counter] = l.Seq
		}
		return
	}
	l.OverflowAllowed = l.OverflowAllowed || l.Naming.MayOverflow
	batch := item.Span{l.Seq, l.Seq}
	if l.Naming.LackedKeys {
		l.LackKeysUpTo(l.Seq, l.Naming.LeftOut)
	}
	if l.Naming.LacksKeys {
		l.LackedKeys = l.LackedKeys.Join(batch)
	}
	for _, counter := range l.Naming.LeftOut.All() {
		c := &l.Counted[counter]
		c.LeftOut, c.Since = c.LeftOut.Join(batch), Moment{}
	}
	for _, counter := range l.Naming.Named.All() {
		c := &l.Counted[counter]
		if c.Since.Unix == 0 && !l.Naming.LeftOut.Has(counter) {
			c.Since = l.LastBatch
		}
		c.Named = c.Named.Join(batch)
	}
}

// unrecorded returns how many batches are from before format 4.
func (l *Manifest) unrecorded() uint64 {
	if l.Naming == nil {
		return l.Seq
	}
	return l.Unrecorded
}

// CountedOf returns a counter's record, extended over the batches from before format 4, which recorded none. Those
// batches count as naming every counter that the folder had, and as leaving it out up to LastUnpaired. They all
// count as leaving out the counters of misses, because their shipper counted a line without a cache status as a
// miss.
func (l *Manifest) CountedOf(counter int, name string) Counted {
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

// LackKeysUpTo records that any batch up to a seq may lack keys, and so may have left some counters out.
func (l *Manifest) LackKeysUpTo(seq uint64, counters item.CounterSet) {
	all := item.Span{1, seq}
	l.LackedKeys = l.LackedKeys.Join(all)
	for _, counter := range counters.All() {
		c := &l.Counted[counter]
		if addedLater := c.LeftOut[0] == 1; l.unrecorded() > 0 && !addedLater {
			c.Named = c.Named.Join(item.Span{1, l.unrecorded()}) // as in counted, which will now take it for added later
		}
		c.LeftOut = c.LeftOut.Join(all)
		if c.Since.Unix != 0 {
			c.Since = l.LastBatch
		}
	}
}
