package store

import (
	"iter"
)

// OnlyIf has a numbered batch refused with ErrCondition, unless holds accepts what PossibleShippers yields.
// No batch comes between that call and this batch. A duplicate or a skip is answered as ever, since it applies nothing.
func (b *Batch) OnlyIf(holds func(progress iter.Seq2[string, uint64]) bool) { b.condition = holds }

// PossibleShippers yields each producer with its last batch, but for those whose counts are known to be of no log.
func (p *Snapshot) PossibleShippers() iter.Seq2[string, uint64] { return p.manifest.PossibleShippers }
