// Package report is what a branch says about a snapshot: how a [Reporter] makes
// it at the branch, how it travels as a difference from an earlier one, and how
// a [Request] reads it at the coordinator without trusting it. The package
// touches no socket, disk or clock.
package report

import (
	"cmp"
	"encoding/binary"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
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
	// Sampled means that part of Total is an estimate.
	Sampled bool
	proof.Bounds

	// names are the Bounds' names as they travel, and digest names the report as
	// a base: it is the one that travelled, which shorthand expects. Both are zero if the branch has no copy.
	names  *ShortNames
	digest uint64
	// encoding is set if names is.
	encoding *slotEncoding
	// ceilingsDigest is that of the ceilings of the branch's copy, and lots is as in a draft.
	ceilingsDigest, lots uint64
	// The branch's copy differs in the strays, and has the ceilings of sent unless that is nil.
	strays []stray
	sent   *proof.Ceilings
	// incrementBytes is what the values of it and of its bases have taken, but for the first.
	incrementBytes float32
	// size is the level of the number of selected items.
	size item.Level
	// ownsNames means that the memory of the Names counts for this report, since it shares them with no other or was the first to have them.
	ownsNames bool
	// bare means that it has come from another coordinator (mirror.go). Its ceilings too are then in its slab.
	bare bool
	slab *Slab
}

// IsBaseFor reports whether the branch's process of that epoch has probably kept the report.
func (r *Report) IsBaseFor(epoch uint64) bool {
	return r != nil && r.digest != 0 && r.Snapshot.Epoch == epoch
}

// Items returns how many selected items the branch has, rounded up, if it has said. That guides plans, and proves nothing. The report may be nil.
func (r *Report) Items() (n float64, known bool) {
	if r == nil || r.digest == 0 {
		return 0, false
	}
	return float64(r.size.Ceiling()), true
}

// Counted is Items, unless that is only an allowance for items on disk.
func (r *Report) Counted() (n float64, known bool) {
	n, known = r.Items()
	return n, known && r.size != item.LevelOf(spilledItems)
}

// Supersedes reports whether r is to bound a missing branch in place of another report, which may be nil. Both cover the question.
// The later snapshot wins, however loose its bounds: an older one could make a row certain that is known to have lost its place.
// Of two on the same batches the one on fewer keys wins, since larger items set the other's threshold, and then the lower threshold.
func (r *Report) Supersedes(other *Report) bool {
	if other == nil {
		return true
	}
	order, losses := cmp.Compare(r.Snapshot.Seq, other.Snapshot.Seq), cmp.Compare(r.Generation, other.Generation)
	taken := cmp.Compare(r.Snapshot.TakenAtMillis, other.Snapshot.TakenAtMillis)
	if r.Snapshot.Epoch != other.Snapshot.Epoch {
		// Those from an archive do not say when they were asked for. Seq goes on across restarts unless there was a loss, while a clock may be set back.
		return cmp.Or(r.Asked.Compare(other.Asked), losses, order, taken) > 0
	}
	order = cmp.Or(order, losses)
	if order != 0 || r.Selection == other.Selection {
		return cmp.Or(order, cmp.Compare(other.Threshold, r.Threshold), taken) > 0
	}
	narrower := len(r.Selection.Prefix) - len(other.Selection.Prefix)
	return narrower > 0 || narrower == 0 && other.Selection.PrefixOnly()
}

// Bytes is the memory that the report holds. Names that it shares with the
// reports of other branches are left out.
func (r *Report) Bytes() int {
	size := int(unsafe.Sizeof(*r)) + r.Values.Bytes() + r.Ceilings.Bytes()
	// Each may have its own copy of the texts, which the asker chooses.
	f := r.Selection.Filter
	size += len(r.Selection.Prefix) + len(f.Contains) + len(f.Exclude) + len(f.Suffix)
	for _, values := range r.Also {
		size += int(unsafe.Sizeof(values)) + values.Bytes()
	}
	size += cap(r.strays) * int(unsafe.Sizeof(stray{}))
	if r.sent != nil {
		size += r.sent.Bytes()
	}
	if r.ownsNames {
		size += item.IDBytes * r.Names.Len()
	}
	return size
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
func (r *Report) Complete() bool { return r.Threshold == 0 && r.Ceilings.Len() == 0 }

// Held returns how many of the names are above 0.
func (r *Report) Held() (n int) {
	w := newWorkspace()
	defer w.release()
	for _, value := range r.Values.AddTo(w.zeros(r.Values.Len())) {
		n += int(min(value, 1))
	}
	return n
}

// Levels counts the report's ceilings by level.
func (r *Report) Levels() *item.Histogram { return r.Ceilings.Levels() }

func levelsOf(ceilings []proof.Ceiling) *item.Histogram {
	var counts item.Histogram
	for _, c := range ceilings {
		counts[c.Level()]++
	}
	return &counts
}

// Coarsened returns a report on the same snapshot with at most n ceilings. It
// bounds the branch a little less tightly, and is no base.
func (r *Report) Coarsened(n int) *Report {
	coarse := &Report{Total: r.Total, Sampled: r.Sampled, Bounds: r.Alone(), ownsNames: r.ownsNames}
	if r.Ceilings.Len() > n {
		ceilings, threshold := keepHighest(r.Ceilings.Unpack(), n, item.LevelOf(r.Threshold))
		coarse.Residual, coarse.Singles = 0, proof.Ceilings{}
		coarse.Threshold, coarse.Ceilings = threshold.Ceiling(), proof.PackCeilings(ceilings)
	}
	return coarse
}

// keepHighest raises a threshold until at most n ceilings are above it, and removes the others in place.
func keepHighest(ceilings []proof.Ceiling, n int, threshold item.Level) (kept []proof.Ceiling, raised item.Level) {
	raised = levelsOf(ceilings).Leaving(n, threshold)
	return keepAbove(ceilings, raised), raised
}

// keepAbove removes the ceilings that are not above a level, in place.
func keepAbove(ceilings []proof.Ceiling, level item.Level) []proof.Ceiling {
	n := 0
	for _, c := range ceilings {
		ceilings[n] = c
		if c.Level() > level {
			n++
		}
	}
	return ceilings[:n]
}

// columns are the values of some names, and their other counters.
type columns struct {
	values []uint64
	also   proof.Columns
}

// A draft is a report as its branch sees it. The branch makes one from its table, and the coordinator from a base and a difference.
type draft struct {
	*workspace
	slab     *Slab
	names    *ShortNames
	encoding *slotEncoding
	// These are the ask's.
	exactFrom  uint32
	mayPredict bool
	// The columns and the witnesses of the items that they are of are by slot.
	columns
	witnesses []uint64
	// At the coordinator only the doubted slots can have other witnesses than are meant. If there are none, the list is the names' own.
	doubted   []int
	threshold item.Level
	// The ceilings bound the items that have none of the names.
	ceilings []proof.Ceiling
	cells    proof.Cells
	// lots, unless it is 0, is the digest of those in which the threshold has a lift.
	lots uint64
	// packed, unless it is empty, stands for the ceilings, which are the base's.
	packed         proof.Ceilings
	ceilingsDigest uint64
	// shared means that several items above the threshold have one fingerprint.
	shared bool
	bits   int
	size   item.Level
}

// seal returns the report but for its values, with its digest before the first syndrome goes into that.
func (d *draft) seal() *Report {
	if d.packed.Len() == 0 {
		d.packed, d.ceilingsDigest = proof.PackCeilings(d.ceilings), xxh3.Hash(littleEndian(d.ceilings))
	}
	r := d.slab.newReport()
	r.names, r.encoding, r.size, r.ceilingsDigest = d.names, d.encoding, d.size, d.ceilingsDigest
	r.lots, r.digest = d.lots, d.digest()
	r.Names, r.Bits, r.Cover = proof.NoNames, d.bits, proof.Cover{Threshold: d.threshold.Ceiling(), Ceilings: d.packed, Cells: d.cells}
	return r
}

// digest depends on the content alone, so two ends that hold the same digest hold the same report, whatever was lost or repeated between them.
func (d *draft) digest() uint64 {
	parts := append(make([]uint64, 0, 8), d.names.digest+d.lots, uint64(d.size), d.threshold.Ceiling(), uint64(d.cells.Cap)<<16|uint64(d.cells.Shift)<<8|uint64(d.bits))
	parts = append(parts, xxh3.Hash(littleEndian(d.values)))
	parts = append(parts, d.ceilingsDigest)
	for counter, column := range d.also {
		if column != nil {
			parts = append(parts, uint64(counter), xxh3.Hash(littleEndian(column)))
		}
	}
	if d.encoding.digest != 0 {
		parts = append(parts, d.encoding.digest)
	}
	return xxh3.Hash(littleEndian(parts)) | 1
}

type number interface{ uint64 | int32 | proof.Ceiling }

var isLittleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// littleEndian returns the bytes of some numbers, to be read only. Where memory has that order they are not copied.
func littleEndian[N number](numbers []N) []byte {
	if !isLittleEndian {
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
	// Runners follow them, and no other item is above Beyond.
	Runners []Runner
	Beyond  uint64
	// Histogram counts all the selected items. It guides plans, and proves nothing.
	Histogram *item.Histogram
	// Spilled means that the branch has items on disk, of which the histogram may leave out any number.
	Spilled bool
}

// Items returns how many items the branch's names must tell apart.
func (l *Leaders) Items() float64 { return float64(toTellApart(l.Histogram, l.Spilled)) }

// spilledItems leaves names long enough for half a billion items.
const spilledItems = 1 << 26

// toTellApart allows for what a branch with items on disk may have left out of its histogram, and cannot cheaply list.
func toTellApart(h *item.Histogram, spilled bool) int {
	if spilled {
		return max(2*h.Above(0), spilledItems)
	}
	return h.Above(0)
}

// LeadersReport returns what the reply's leaders alone say about every item.
func (reply *Reply) LeadersReport() *Report {
	l := reply.Leaders
	w := workspaces.Get().(*workspace)
	defer w.release()
	ids, values := make([]item.ID, len(l.Entries)), w.zeros(len(l.Entries))
	for i, e := range l.Entries {
		ids[i], values[i] = e.ID, e.Value
	}
	return &Report{Total: reply.Total, Sampled: reply.Sampled, ownsNames: true, Bounds: proof.Bounds{
		Source: reply.Source, Names: proof.NewNames(ids), Values: proof.PackValues(values), Cover: proof.Cover{Threshold: l.Rest}, Bits: reply.bits,
	}}
}
