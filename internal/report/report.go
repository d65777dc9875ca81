// Package report is what a branch says about a snapshot: how a [Reporter] makes
// it at the branch, how it travels as a difference from an earlier one, and how
// a [Request] reads it at the coordinator without trusting it. The package
// touches no socket, disk or clock.
package report

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

// These bound what a coordinator may ask of a branch.
const (
	MaxLeaders  = 1 << 17
	MaxNames    = 1 << 16
	MaxCeilings = 4 << 20
	// MaxFingerprints has room for all the peaks, names and tied subtotals that a query can have.
	MaxFingerprints = 1 << 20
)

// A Snapshot names one state of a branch.
type Snapshot = proof.Snapshot

// A Report bounds every item of a selection at one snapshot. It never changes.
type Report struct {
	// Total is the sum of all selected values, roughly. It is 0 if unknown.
	Total float64
	proof.Bounds

	// names are the Bounds' names as they travel, and digest names the report as
	// a base. Both are zero if the branch has no copy.
	names  *ShortNames
	digest uint64
}

// IsBaseFor reports whether the branch's process of that epoch has probably kept the report.
func (r *Report) IsBaseFor(epoch uint64) bool {
	return r != nil && r.digest != 0 && r.Snapshot.Epoch == epoch
}

// Bytes is the memory that the report holds. Names that it shares with the
// reports of other branches are left out.
func (r *Report) Bytes() int {
	size := int(unsafe.Sizeof(*r)) + columnBytes(r.Values) + 4*cap(r.Ceilings)
	for _, column := range r.Also {
		size += 24 + columnBytes(column)
	}
	if r.names == nil {
		size += item.IDBytes * r.Names.Len()
	}
	return size
}

// Where each winner is one branch's own, most branches hold none of a view's names. Their reports share these values.
var zeros [MaxNames]uint64

// shareZeros returns some values as a part of zeros, if they are all 0.
func shareZeros(values []uint64) []uint64 {
	n := len(values)
	if n == 0 || n > len(zeros) || !slices.Equal(values, zeros[:n]) {
		return values
	}
	return zeros[:n:n]
}

func columnBytes(values []uint64) int {
	if unsafe.SliceData(values) == &zeros[0] {
		return 0
	}
	return 8 * cap(values)
}

// TotalCap returns the most that one branch's total may count for in an estimate
// for the fleet. Nothing can check a total, so none counts for more than the second largest.
func TotalCap(totals []float64) float64 {
	var first, second float64
	for _, total := range totals {
		first, second = max(first, total), max(second, min(first, total))
	}
	return cmp.Or(second, first)
}

// CappedSum adds up some branches' totals, each at most their TotalCap.
func CappedSum(totals []float64) (sum float64) {
	most := TotalCap(totals)
	for _, total := range totals {
		sum += min(total, most)
	}
	return sum
}

// Complete reports whether the report names every item that the branch has.
func (r *Report) Complete() bool { return r.Threshold == 0 && len(r.Ceilings) == 0 }

// Held returns how many of the names are above 0.
func (r *Report) Held() (n int) {
	for _, value := range r.Values {
		n += int(min(value, 1))
	}
	return n
}

// Levels counts the report's ceilings by level.
func (r *Report) Levels() *item.Histogram {
	var counts item.Histogram
	for _, c := range r.Ceilings {
		counts[c.Level()]++
	}
	return &counts
}

// Coarsened returns a report on the same snapshot with at most n ceilings. It
// bounds the branch a little less tightly, and is no base.
func (r *Report) Coarsened(n int) *Report {
	coarse := &Report{Total: r.Total, Bounds: r.Bounds}
	if len(r.Ceilings) > n {
		coarse.Small = 0
		coarse.Cover = above(r.Ceilings, r.Levels().Leaving(n, item.LevelOf(r.Threshold)))
	}
	return coarse
}

// above returns the cover that some ceilings give with a threshold no lower than their own.
func above(ceilings []proof.Ceiling, threshold item.Level) proof.Cover {
	return proof.Cover{Threshold: threshold.Ceiling(), Ceilings: slices.Clone(keepAbove(slices.Clone(ceilings), threshold))}
}

// keepAbove removes the ceilings that are not above a level, in place.
func keepAbove(ceilings []proof.Ceiling, level item.Level) []proof.Ceiling {
	n := 0
	for _, c := range ceilings {
		if ceilings[n] = c; c.Level() > level {
			n++
		}
	}
	return ceilings[:n]
}

// seal sets the digest. It depends on the content alone, so two ends that hold
// the same digest hold the same report, whatever was lost or repeated between
// them. Matched adds up the low halves of the whole ids that have a value, in each counter, and so
// differs if the branch took another item for a name.
func (r *Report) seal(matched uint64) {
	var h xxh3.Hasher
	_, _ = h.Write(littleEndian([]uint64{r.names.digest, matched, r.Threshold, uint64(r.Bits)}))
	_, _ = h.Write(littleEndian(r.Values))
	_, _ = h.Write(littleEndian(r.Ceilings))
	for counter, column := range r.Also {
		if column != nil {
			_, _ = h.Write(littleEndian([]uint64{uint64(counter)}))
			_, _ = h.Write(littleEndian(column))
		}
	}
	r.digest = h.Sum64() | 1
}

// littleEndian returns the bytes of some numbers, to be read only. Where memory has that order they are not copied.
func littleEndian[N uint64 | proof.Ceiling](numbers []N) []byte {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		encoded, _ := binary.Append(nil, binary.LittleEndian, numbers)
		return encoded
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(numbers))), len(numbers)*int(unsafe.Sizeof(N(0))))
}

// Leaders are a branch's largest items.
type Leaders struct {
	// Entries are in id order. Some may have keys.
	Entries []proof.Entry
	// Rest is the largest value that is not among them.
	Rest uint64
	// Histogram counts all the selected items. It guides plans, and proves nothing.
	Histogram *item.Histogram
}

// LeadersReport returns what the reply's leaders alone say about every item.
func (reply *Reply) LeadersReport() *Report {
	l := reply.Leaders
	ids, values := make([]item.ID, len(l.Entries)), make([]uint64, len(l.Entries))
	for i, e := range l.Entries {
		ids[i], values[i] = e.ID, e.Value
	}
	return &Report{Total: reply.Total, Bounds: proof.Bounds{
		Source: reply.Source, Names: proof.NewNames(ids), Values: values, Cover: proof.Cover{Threshold: l.Rest}, Bits: reply.bits,
	}}
}
