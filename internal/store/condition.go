package store

import "iter"

// OnlyIf has a numbered batch refused with ErrCondition, unless holds accepts each producer's last batch.
// No batch comes between that call and this batch. A duplicate or a skip is answered as ever, since it applies nothing.
func (b *Batch) OnlyIf(holds func(progress iter.Seq2[string, uint64]) bool) { b.condition = holds }
