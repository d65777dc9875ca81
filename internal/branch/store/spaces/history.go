// Package spaces keeps a branch's counts in every key space but that of objects. It does no I/O.
//
// Those spaces are small, visitors choose their keys, and some must soon be deleted. So they are not
// kept as objects are, in counters that only rise. A space is a list of slices, each with the sums of
// the batches between two baselines, and a question adds up the slices of its window (sum.go).
// Deleting old counts is dropping slices. A space that outgrows its room loses the names of the
// smallest keys of its largest slices, but never their counts (trim.go).
//
// Nothing here changes once it is made, so a snapshot only keeps a pointer to its History.
package spaces

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

const everyCounter = item.CounterSet(1<<item.MaxCounters - 1)

// A History has all the spaces after some batch. Its methods return a new one in place of changing it.
type History struct {
	spaces [item.Spaces]space // that of objects stays empty
	sums   *recentSums
}

type space struct {
	// slices are in order of their batches, and do not overlap.
	slices []slice
	// named has the counters that some batch has named in the space.
	named item.CounterSet
	// deleted is the last batch of which counts were deleted or never stored, or 0.
	deleted uint64
}

// A slice has the sums of some batches.
type slice struct {
	// batches spans them. If the slice has rows, no baseline lies within that span.
	batches item.Span
	// named has the counters that some of them had, and leftOut those that some lacked, wholly or in part.
	named, leftOut item.CounterSet
	// arrived is the Unix time of the first that named any, or 0.
	arrived int64
	// oldest is the Unix time by which it expires in a personal space (expiry.go). It is 0 until Dated, if an earlier format stored it.
	oldest int64
	rows   rows
}

// Begin returns the history of a folder whose batches up to seq were counted in no other space.
func Begin(seq uint64) *History {
	h := &History{sums: new(recentSums)}
	for of := item.Objects + 1; of < item.Spaces && seq > 0; of++ {
		h.spaces[of].slices = []slice{{batches: item.Span{1, seq}, leftOut: everyCounter}}
	}
	return h
}

// A Batch is what History.With needs to know of one.
type Batch struct {
	Seq uint64
	// Arrived is a Unix time, and Oldest the earliest that any of its requests can be from.
	Arrived, Oldest int64
	// HasObjects means that it adds to some object, and OfLog that it was made from a log.
	HasObjects, OfLog bool
	// Counters has the names of the folder's.
	Counters []string
	// Parts is what Builder.Finish returned. It is not kept.
	Parts []byte
}

// With returns the history after one more batch. It takes no time that grows with the history.
// It returns nil if the batch's parts are malformed.
//
// A log has every request once, so its batch leaves out each space that it does not name. Any other
// producer may count in only some spaces, so its batch leaves out only those that none has named yet.
func (h *History) With(b Batch) *History {
	parts, ok := readParts(b.Parts)
	if !ok {
		return nil
	} else if len(b.Parts) == 0 && !b.HasObjects {
		return h
	}
	next := &History{spaces: h.spaces, sums: new(recentSums)}
	for of := item.Objects + 1; of < item.Spaces; of++ {
		s, part := &next.spaces[of], parts[of]
		added := slice{batches: item.Span{b.Seq, b.Seq}, named: part.named, oldest: max(b.Oldest, 1), rows: slices.Clone(part.rows)}
		switch {
		case part.withheld:
			s.deleted = b.Seq
			continue
		case part.named != 0:
			yetToBeAdded := everyCounter >> len(b.Counters) << len(b.Counters)
			added.leftOut = part.partial | item.LeftOut(b.Counters, part.named, s.named) | yetToBeAdded
			s.named, added.arrived = s.named|part.named, b.Arrived
		case part.partial != 0, b.HasObjects && (b.OfLog || s.named == 0):
			added.leftOut = everyCounter
		default:
			continue
		}
		// Batches that all leave the space out need no cuts between them.
		if n := len(s.slices) - 1; n >= 0 && added.named == 0 && s.slices[n].named == 0 {
			added.batches[0] = s.slices[n].batches[0]
			s.slices = s.slices[:n]
		}
		s.slices = append(slices.Clip(s.slices), added)
	}
	return next
}

// Rules say what a history must still be able to answer.
type Rules struct {
	// HasEdge reports whether a window can start or end after any of the batches first to last.
	HasEdge func(first, last uint64) bool
	// No question reaches back to the batch Horizon.
	Horizon uint64
	// Hour is the seconds at whose multiples the personal spaces are cut, so that their counts can expire apart.
	Hour int64
	// Room is the most bytes that the rows of one space may take.
	Room int
}

// Tidy returns the history without what the rules no longer need, or h if it has nothing of the kind.
// Deleted means that some personal counts have gone.
func (h *History) Tidy(r Rules) (_ *History, deleted bool) {
	next, changed := &History{spaces: h.spaces, sums: new(recentSums)}, false
	for of := item.Objects + 1; of < item.Spaces; of++ {
		s := &next.spaces[of]
		hadRows := s.drop(func(old *slice) bool { return old.batches[1] <= r.Horizon })
		deleted = deleted || of.Personal() && hadRows
		if of.Personal() {
			s.slices = merge(s.slices, r.HasEdge, r.Hour)
		}
		// Without room for its hours, a personal space keeps its names, and each day expires with its first hour.
		if !of.Personal() || s.bytes() > r.Room || len(s.slices) > mostHourlySlices {
			s.slices = merge(s.slices, r.HasEdge, math.MaxInt64)
		}
		s.slices = fit(s.slices, r.Room)
		changed = changed || len(s.slices) != len(h.spaces[of].slices) || s.bytes() != h.spaces[of].bytes()
	}
	if !changed {
		return h, false
	}
	return next, deleted
}

// drop deletes some slices, and reports whether any had rows. It leaves the last if that only shows that the space is not counted.
func (s *space) drop(isOld func(*slice) bool) (hadRows bool) {
	all := s.slices
	goes := func(i int) bool { return isOld(&all[i]) && (all[i].named != 0 || i < len(all)-1) }
	for i := range all {
		if goes(i) {
			if len(s.slices) == len(all) {
				s.slices = slices.Clip(all[:i])
			}
			s.deleted, hadRows = max(s.deleted, all[i].batches[1]), hadRows || len(all[i].rows) > 0
		} else if len(s.slices) < len(all) {
			s.slices = append(s.slices, all[i])
		}
	}
	return hadRows
}

func (s *space) bytes() (n int) {
	for _, one := range s.slices {
		n += len(one.rows)
	}
	return n
}

// Bytes returns the memory that the rows of a space take.
func (h *History) Bytes(of item.Space) int { return h.spaces[of].bytes() }

// merge returns a new list, in which neighbours that have no edge between them and are of one period of so many
// seconds are one slice. After the last edge, a slice waits until the later ones are nearly as large, so that each batch does not rewrite all of it.
func merge(all []slice, hasEdge func(first, last uint64) bool, period int64) []slice {
	merged := make([]slice, 0, len(all))
	for i, next := range all {
		isClosed := hasEdge(next.batches[1], ^uint64(0))
		for n := len(merged) - 1; n >= 0; n-- {
			last := merged[n]
			// Slices that name nothing have no rows, and may reach over edges.
			mustCut := (last.named != 0 || next.named != 0) && (last.oldest/period != next.oldest/period || hasEdge(last.batches[0], next.batches[1]-1))
			// The cut after the last batch that left something out says since when the space has counted.
			dates := last.leftOut&^next.leftOut != 0 && !slices.ContainsFunc(all[i+1:], func(s slice) bool { return s.leftOut != next.leftOut })
			if mustCut || dates || !isClosed && 4*len(last.rows) > 5*len(next.rows) {
				break
			}
			next, merged = last.join(next), merged[:n]
		}
		merged = append(merged, next)
	}
	return merged
}

func (s slice) join(later slice) slice {
	oldest := min(s.oldest, later.oldest)
	if s.named|later.named == 0 {
		oldest = later.oldest
	}
	return slice{s.batches.Join(later.batches), s.named | later.named, s.leftOut | later.leftOut, cmp.Or(s.arrived, later.arrived), oldest, s.rows.plus(later.rows)}
}

// Named returns the counters that some batch has named in some space.
func (h *History) Named() (named item.CounterSet) {
	for _, s := range h.spaces {
		named |= s.named
	}
	return named
}

// Deleted returns the last batch of which a space no longer has the counts, or 0.
func (h *History) Deleted(of item.Space) uint64 { return h.spaces[of].deleted }

// Coverage says what the batches after since have counted in a space. Seq is the last batch.
func (h *History) Coverage(of item.Space, counters int, since, seq uint64) *item.Coverage {
	coverage := &item.Coverage{Seq: seq, Counters: counters}
	for counter := range counters {
		var o item.Omission
		for _, s := range h.spaces[of].slices {
			if s.batches[1] <= since {
				continue
			}
			if s.named.Has(counter) {
				o.Named = o.Named.Join(s.batches)
			}
			if s.leftOut.Has(counter) {
				o.LeftOut, o.Since = o.LeftOut.Join(s.batches), 0
			} else if s.named.Has(counter) && o.Since == 0 {
				o.Since = s.arrived
			}
		}
		if o.LeftOut != (item.Span{}) {
			coverage.AddOmission(counter, o)
		}
	}
	return coverage
}

// datedBlock is added to the first number of a block whose slices have the field oldest, as all do since format 11.
const datedBlock = 1 << 16

// Blocks returns what Load reads: a block for each space after that of objects.
func (h *History) Blocks() (blocks [][]byte) {
	for _, s := range h.spaces[1:] {
		b := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(s.named)|datedBlock), s.deleted)
		for _, one := range s.slices {
			for _, n := range []uint64{one.batches[0], one.batches[1], uint64(one.named), uint64(one.leftOut), uint64(one.arrived), uint64(one.oldest)} {
				b = binary.AppendUvarint(b, n)
			}
			b = coding.AppendBytes(b, one.rows)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// Load returns the history of a folder whose last batch that counted anything is seq. A space that has no
// block has left out every batch. It returns nil if a block is malformed, or is of a space that it does not know.
func Load(blocks [][]byte, seq uint64) *History {
	if len(blocks) >= int(item.Spaces) {
		return nil
	}
	h := Begin(seq)
	for i, block := range blocks {
		d := coding.Decoder{Rest: block}
		first := d.Uvarint()
		s := space{named: item.CounterSet(first), deleted: d.Uvarint()}
		for len(d.Rest) > 0 {
			one := slice{batches: item.Span{d.Uvarint(), d.Uvarint()}, named: item.CounterSet(d.Uvarint()), leftOut: item.CounterSet(d.Uvarint()), arrived: int64(d.Uvarint())}
			if first&datedBlock != 0 {
				one.oldest = int64(d.Uvarint())
			}
			one.rows = slices.Clone(d.Bytes())
			if !one.rows.sound() {
				return nil
			}
			s.slices = append(s.slices, one)
		}
		if d.Bad {
			return nil
		}
		h.spaces[i+1] = s
	}
	return h
}
