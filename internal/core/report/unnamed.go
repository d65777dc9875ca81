package report

import (
	"bytes"
	"iter"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// TellUnnamed returns u as it travels, which is in no bytes if the branch has counted everything.
func TellUnnamed(u item.Unnamed) []byte { return bytes.TrimRight(u[:], "\x00") }

func readUnnamed(told []byte) (u item.Unnamed, err error) {
	for i, b := range told {
		if i >= len(u) || b >= item.Levels && (item.Reason(b) < item.NotCounted || i >= item.MaxCounters) {
			return u, errMalformed
		}
		u[i] = b
	}
	return u, nil
}

// readLoss takes only times that JSON can hold, and only for a window.
func readLoss(tell *wire.Tell, selection item.Selection) (item.Loss, error) {
	const year10000 = 253402300800
	lost := item.Loss{Since: tell.LostSince, Until: tell.LostUntil}
	if lost.Since < 0 || lost.Since > lost.Until || lost.Until >= year10000 || lost.Any() && !selection.Windowed() {
		return item.Loss{}, errMalformed
	}
	return lost, nil
}

// Without returns a table that lacks one item.
func Without(t Table, id item.ID) Table {
	if value := t.Value(id); value > 0 {
		return without{t, id, value}
	}
	return t
}

type without struct {
	Table
	id    item.ID
	value uint64
}

func (t without) Total() float64 { return max(0, t.Table.Total()-float64(t.value)) }

func (t without) Pace(items int) { pace(t.Table, items) }

func (t without) Sampled() bool { return isSampled(t.Table) }

func (t without) Spilled() bool { return isSpilled(t.Table) }

func (t without) Histogram() *item.Histogram {
	h, level := *t.Table.Histogram(), item.LevelOf(t.value)
	h[level] -= min(1, h[level]) // a table that has failed has none
	return &h
}

func (t without) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return t.others(t.Table.Above(threshold))
}

func (t without) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return t.others(t.Table.Under(fps, bits))
}

func (t without) others(all iter.Seq2[item.ID, uint64]) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		all(func(id item.ID, value uint64) bool { return id == t.id || yield(id, value) })
	}
}

func (t without) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	return t.Table.ByDirectory(dirs, func(dir int, id item.ID, value uint64) {
		if id != t.id {
			each(dir, id, value)
		}
	})
}

func (t without) Value(id item.ID) uint64 {
	if id == t.id {
		return 0
	}
	return t.Table.Value(id)
}
