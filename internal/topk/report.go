package topk

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// A Snapshot names one state of a branch: batches SinceSeq+1 to Seq.
type Snapshot struct {
	Epoch, Seq, SinceSeq uint64
	TakenAtMillis        int64
}

// SnapshotOf returns the snapshot that a reply speaks of.
func SnapshotOf(reply *wire.Reply) Snapshot {
	s := reply.GetSnapshot()
	return Snapshot{s.GetEpoch(), s.GetSeq(), s.GetSinceSeq(), s.GetTakenAtMillis()}
}

// A ceiling is a fingerprint and a level. Ceilings sort by fingerprint.
type ceiling uint32

func newCeiling(fp item.Fingerprint, level item.Level) ceiling {
	return ceiling(fp)<<8 | ceiling(level)
}

func (c ceiling) fingerprint() item.Fingerprint { return item.Fingerprint(c >> 8) }
func (c ceiling) level() item.Level             { return item.Level(c) }

// raise appends c to ceilings in rising order, or merges it with the last.
func raise(ceilings []ceiling, c ceiling) []ceiling {
	if last := len(ceilings) - 1; last >= 0 && ceilings[last].fingerprint() == c.fingerprint() {
		ceilings[last] = max(ceilings[last], c)
		return ceilings
	}
	return append(ceilings, c)
}

// A cover bounds items by fingerprint: an item is at most its fingerprint's
// ceiling, or the threshold if there is none.
type cover struct {
	threshold uint64
	// Fingerprints strictly rise, and every ceiling is above the threshold.
	ceilings []ceiling
}

// excess returns by how much the bound for fp is above the threshold.
func (c cover) excess(fp item.Fingerprint) uint64 {
	if i, _ := slices.BinarySearch(c.ceilings, newCeiling(fp, 0)); i < len(c.ceilings) && c.ceilings[i].fingerprint() == fp {
		return c.ceilings[i].level().Ceiling() - c.threshold
	}
	return 0
}

// A Report is what a branch has said about one snapshot. It bounds every item:
// those on its roll have exactly their values, and its cover holds for all
// others. A report never changes once the question that got it has ended.
type Report struct {
	Snapshot Snapshot
	// Total is the sum of all selected values, roughly.
	Total float64

	roll   *roll
	values []uint64
	cover
	bits int
	// digest names the report as a base. It is 0 if the branch has no copy.
	digest uint64
	// histogram may be from an earlier snapshot, or nil. It guides plans, and proves nothing.
	histogram *item.Histogram
}

// leadersReport is the report that a branch's leaders amount to.
func leadersReport(entries []entry, rest uint64, bits int) *Report {
	r := &Report{roll: &roll{ids: make([]item.ID, len(entries))}, values: make([]uint64, len(entries)), cover: cover{threshold: rest}, bits: bits}
	for i, e := range entries {
		r.roll.ids[i], r.values[i] = e.id, e.value
	}
	return r
}

// bounds returns what the report proves about one item.
func (r *Report) bounds(id item.ID) (lower, upper uint64) {
	if i, named := r.roll.index(id); named {
		return r.values[i], r.values[i]
	}
	return 0, r.threshold + r.excess(id.Fingerprint(r.bits))
}

// allows reports whether an entry can be of the same snapshot as the report.
func (r *Report) allows(e entry) bool {
	lower, upper := r.bounds(e.id)
	return lower <= e.value && e.value <= upper
}

// coverBeyond returns a cover for every item that is not on names. The values
// of the items that only the report names become ceilings.
func (r *Report) coverBeyond(names *roll) cover {
	if r.roll.equal(names) {
		return r.cover
	}
	all := slices.Clone(r.ceilings)
	join(r.roll, names, func(i, j int) {
		if j < 0 && r.values[i] > r.threshold {
			all = append(all, newCeiling(r.roll.ids[i].Fingerprint(r.bits), item.LevelOf(r.values[i])))
		}
	})
	slices.Sort(all)
	merged := all[:0]
	for _, c := range all {
		merged = raise(merged, c)
	}
	return cover{r.threshold, merged}
}

// valuesOn returns the report's values in the order of another roll, with 0 for those that it does not name.
func (r *Report) valuesOn(names *roll) []uint64 {
	if r.roll.equal(names) {
		return slices.Clone(r.values)
	}
	values := make([]uint64, len(names.ids))
	join(r.roll, names, func(i, j int) {
		if i >= 0 && j >= 0 {
			values[j] = r.values[i]
		}
	})
	return values
}

// seal sets the digest. It depends on the content alone, so two ends that hold
// the same digest hold the same report, whatever was lost or repeated between them.
func (r *Report) seal() {
	var buffer [4096]byte
	h, b := xxh3.New(), buffer[:0]
	for _, part := range [][]uint64{{r.roll.digest, r.threshold, uint64(r.bits)}, r.values} {
		for chunk := range slices.Chunk(part, len(buffer)/8) {
			for _, v := range chunk {
				b = binary.LittleEndian.AppendUint64(b, v)
			}
			_, _ = h.Write(b)
			b = b[:0]
		}
	}
	for chunk := range slices.Chunk(r.ceilings, len(buffer)/4) {
		for i, c := range chunk {
			binary.LittleEndian.PutUint32(buffer[4*i:], uint32(c))
		}
		_, _ = h.Write(buffer[:4*len(chunk)])
	}
	r.digest = h.Sum64() | 1
}

// Bytes is roughly the memory that the report holds, its roll aside.
func (r *Report) Bytes() int { return 1024 + 8*len(r.values) + 4*cap(r.ceilings) }

// levelLeaving returns the lowest threshold that leaves at most n of the report's ceilings.
func (r *Report) levelLeaving(n int) item.Level {
	var counts item.Histogram
	for _, c := range r.ceilings {
		counts[c.level()]++
	}
	level := item.LevelOf(r.threshold)
	for left := len(r.ceilings) - int(counts[level]); left > n; left -= int(counts[level]) {
		level++
	}
	return level
}
