package store

import "iter"

// OnlyIf has a numbered batch refused with ErrCondition, unless holds accepts each producer's last batch.
// No batch comes between that call and this batch. A duplicate or a gap is answered as ever, since it applies nothing.
func (b *Batch) OnlyIf(holds func(progress iter.Seq2[string, uint64]) bool) { b.condition = holds }

func (l *manifest) progress(yield func(string, uint64) bool) {
	for producer, last := range l.Producers {
		if !yield(producer, last.Batch) {
			return
		}
	}
}
