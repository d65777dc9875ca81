// Package sorted has a report.Table for items that are few enough to be kept in a list.
package sorted

import (
	"iter"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// A Table is entries in id order. None has the value 0.
type Table []proof.Entry

// Above implements report.Table.
func (t Table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for _, e := range t {
			if e.Value > threshold && !yield(e.ID, e.Value) {
				return
			}
		}
	}
}

// Under implements report.Table.
func (t Table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	var under Table
	for _, fp := range fps {
		from := sort.Search(len(t), func(i int) bool { return t[i].ID.Fingerprint(bits) >= fp })
		to := sort.Search(len(t), func(i int) bool { return t[i].ID.Fingerprint(bits) > fp })
		under = append(under, t[from:to]...)
	}
	return under.Above(0)
}

// ByDirectory implements report.Table.
func (t Table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	for _, e := range t {
		each(dirs.Of(e.Key), e.ID, e.Value)
	}
	return nil
}

func (t Table) find(id item.ID) proof.Entry {
	if i, ok := slices.BinarySearchFunc(t, id, func(e proof.Entry, id item.ID) int { return e.ID.Compare(id) }); ok {
		return t[i]
	}
	return proof.Entry{}
}

// Value implements report.Table.
func (t Table) Value(id item.ID) uint64 { return t.find(id).Value }

// Key implements report.Table.
func (t Table) Key(id item.ID) (string, bool) { return t.find(id).Key, t.find(id).Key != "" }

// Total implements report.Table.
func (t Table) Total() (sum float64) {
	for _, e := range t {
		sum += float64(e.Value)
	}
	return sum
}

// Histogram implements report.Table.
func (t Table) Histogram() *item.Histogram {
	var h item.Histogram
	for _, e := range t {
		h[item.LevelOf(e.Value)]++
	}
	return &h
}
