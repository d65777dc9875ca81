package spaces

// Expiry. A slice of a personal space has the time of its oldest request, and goes whole once that has expired.
// So no count outlives the retention, and some go up to an hour early. A slice that names nothing has the time
// of its newest batch: once that has expired, a window with those batches lacks counts whatever the reason.

import (
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// mostHourlySlices is enough for the longest retention. Two logs whose clocks differ could otherwise make one with each batch.
const mostHourlySlices = 1000

// Expire returns the history without the personal counts that may be from a Unix time or earlier, or h if it has none.
// Deleted means that some have gone.
func (h *History) Expire(upTo int64) (_ *History, deleted bool) {
	spaces, changed := h.spaces, false
	for of := range item.Spaces {
		if s := &spaces[of]; of.Personal() {
			deleted = s.drop(func(old *slice) bool { return old.oldest <= upTo }) || deleted
			changed = changed || len(s.slices) < len(h.spaces[of].slices)
		}
	}
	if !changed {
		return h, false
	}
	return &History{spaces: spaces, sums: new(recentSums)}, deleted
}

// HasPersonal reports whether the history has any personal count.
func (h *History) HasPersonal() bool { return h.Bytes(item.Clients)+h.Bytes(item.Agents) > 0 }

// SetBack returns the history after the clock has gone back by so many seconds. Every slice keeps its age.
func (h *History) SetBack(seconds int64) *History {
	return h.redate(func(s slice) int64 { return s.oldest - seconds })
}

// Dated gives a time to each slice that an earlier format has stored without one. PlacedFrom returns a Unix time
// before which a batch was not placed, or 0 if it knows none. Last is when the last batch arrived.
func (h *History) Dated(placedFrom func(seq uint64) int64, last int64) *History {
	return h.redate(func(s slice) int64 {
		switch {
		case s.oldest != 0:
			return s.oldest
		case s.named == 0:
			return last
		}
		return min(s.arrived, placedFrom(s.batches[0]))
	})
}

func (h *History) redate(oldest func(slice) int64) *History {
	next := &History{spaces: h.spaces, sums: h.sums}
	for of := range next.spaces {
		s := &next.spaces[of]
		s.slices = slices.Clone(s.slices)
		for i, one := range s.slices {
			s.slices[i].oldest = max(oldest(one), 1)
		}
	}
	return next
}

// WithholdPersonal overwrites the personal counts in what Builder.Finish returned, and marks them as withheld. The length stays.
func WithholdPersonal(parts []byte) {
	for d := (coding.Decoder{Rest: parts}); len(d.Rest) > 0; {
		start := d.Rest
		word, named, _, rows := d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Bytes()
		if item.Space(word>>1).Personal() && named != 0 {
			binary.PutUvarint(start, word|1)
			clear(rows)
		}
	}
}
