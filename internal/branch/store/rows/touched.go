package rows

// A few minutes of traffic touch a small part of the slots, and all others are 0 in a window of those minutes.
// So the rows keep a bit for each slot in each of the last steps, and the scan of a short window reads only those.

import (
	"slices"

	"github.com/fernway/treetop/internal/sys/offheap"
)

// touchedSteps serve the last quarter of an hour, for half a byte a slot.
const touchedSteps = 4

// touched has a stretch of batches for each of the last baselines that this process has made, the oldest first.
type touched []touchedSince

// touchedSince has a bit for each slot that has changed after a seq, and up to that of the next. It is outside the heap.
type touchedSince struct {
	seq   uint64
	slots []uint64
}

// Cut starts a stretch after a seq.
func (t *touched) Cut(seq uint64) {
	if len(*t) == touchedSteps {
		offheap.Release(&(*t)[0].slots)
		*t = slices.Delete(*t, 0, 1)
	}
	*t = append(*t, touchedSince{seq, offheap.Make[uint64](maxChunks * len(SlotSet{}))})
}

func (t touched) Add(slot uint32) {
	if len(t) > 0 {
		t[len(t)-1].slots[slot/64] |= 1 << (slot % 64)
	}
}

// after returns the stretches that have all the changes after a seq, or none if some are not known.
func (t touched) after(seq uint64) touched {
	if len(t) == 0 || seq < t[0].seq {
		return nil
	}
	for len(t) > 1 && t[1].seq <= seq {
		t = t[1:]
	}
	return t
}

// Knows reports whether the slots that have changed after a seq are known.
func (t touched) Knows(seq uint64) bool { return t.after(seq) != nil }

// Since returns those of a chunk's slots that may have changed after a seq.
func (t touched) Since(seq uint64, chunk int) (set SlotSet) {
	stretches := t.after(seq)
	if stretches == nil {
		return AllSlots
	}
	for _, stretch := range stretches {
		for i, word := range (*SlotSet)(stretch.slots[chunk*len(set):]) {
			set[i] |= word
		}
	}
	return set
}

// Has reports whether a slot may have changed after a seq.
func (t touched) Has(seq uint64, slot uint32) bool {
	stretches, word := t.after(seq), uint64(0)
	for _, stretch := range stretches {
		word |= stretch.slots[slot/64]
	}
	return stretches == nil || word>>(slot%64)&1 == 1
}

func (t *touched) free() {
	for i := range *t {
		offheap.Release(&(*t)[i].slots)
	}
	*t = nil
}
