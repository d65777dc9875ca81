package report

// A coordinator sends its reports to the others, so that they can ask for differences too. What
// arrives is a bare base. It names no branch, so no proof admits it as a bound. Its digest is worked
// out again from its contents, as the branch did, and a base that does not match is left out.

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// BasesFormat changes with what WriteBases writes.
const BasesFormat = "bases1"

// mostBaseBytes is more than the longest report takes.
const mostBaseBytes = 4*MaxCeilings + 16*MaxNames*(1+item.MaxColumns)

var errBase = errors.New("a base is malformed")

// basesHead is followed by so many bases, each after its length.
type basesHead struct {
	Shared []sharedByBases
	Bases  int
}

// sharedByBases is what the reports of one round mostly have in common.
type sharedByBases struct {
	Selection item.Selection
	Form      Form
	// These are by slot, or nil.
	Units, Priorities []uint64
	// IDs is nil if they are those of the entry at SameIDs.
	IDs     []item.ID
	SameIDs int
}

// WriteBases writes those of some reports that are bases. Any may be nil.
func WriteBases(w io.Writer, reports []*Report) error {
	type key struct {
		names     *ShortNames
		encoding  *slotEncoding
		selection item.Selection
	}
	var head basesHead
	places, firstWith, shared := map[key]int{}, map[*proof.Names]int{}, make([]int, len(reports))
	for i, r := range reports {
		if r == nil || r.digest == 0 {
			continue
		}
		place, known := places[key{r.names, r.encoding, r.Selection}]
		if !known {
			place = len(head.Shared)
			places[key{r.names, r.encoding, r.Selection}] = place
			entry := sharedByBases{Selection: r.Selection, Form: r.names.form, Units: r.encoding.units, Priorities: r.encoding.priorities}
			entry.SameIDs, known = firstWith[r.Names]
			if !known {
				entry.IDs, entry.SameIDs, firstWith[r.Names] = r.Names.IDs(), place, place
			}
			head.Shared = append(head.Shared, entry)
		}
		shared[i] = place
		head.Bases++
	}
	err := gob.NewEncoder(w).Encode(head)
	var record []byte
	var ceilings []proof.Ceiling
	for i, r := range reports {
		if err != nil || r == nil || r.digest == 0 {
			continue
		}
		ceilings = cmp.Or(r.sent, &r.Ceilings).AppendTo(ceilings[:0])
		record = r.appendBase(appendNumbers(append(record[:0], 0, 0, 0, 0), uint64(i), uint64(shared[i])), ceilings)
		binary.LittleEndian.PutUint32(record, uint32(len(record)-4))
		_, err = w.Write(record)
	}
	return err
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// appendBase takes the ceilings of the branch's copy.
func (r *Report) appendBase(b []byte, ceilings []proof.Ceiling) []byte {
	told := r.Told()
	b = appendNumbers(b, r.digest, r.lots, r.Snapshot.Epoch, r.Snapshot.Seq, math.Float64bits(r.Total), uint64(r.size), uint64(r.Bits),
		uint64(item.LevelOf(told.Threshold)), uint64(told.Cells.Shift), uint64(told.Cells.Cap))
	b = coding.AppendBytes(coding.AppendBytes(b, littleEndian(ceilings)), r.Values.Packed())
	b = appendNumbers(b, uint64(len(r.Also)))
	for _, values := range r.Also {
		b = coding.AppendBytes(b, values.Packed())
	}
	b = appendNumbers(b, uint64(len(r.strays)))
	for _, s := range r.strays {
		b = appendNumbers(appendNumbers(b, uint64(s.slot), s.witness, s.value), s.also[:]...)
	}
	return b
}

// ReadBases reads what WriteBases wrote of fewer than n reports, and returns the bases by index.
func ReadBases(from *bufio.Reader, n int) ([]*Report, error) {
	var head basesHead
	if err := gob.NewDecoder(from).Decode(&head); err != nil {
		return nil, err
	}
	names, encodings := make([]*ShortNames, len(head.Shared)), make([]*slotEncoding, len(head.Shared))
	for i, s := range head.Shared {
		f := s.Form
		if s.SameIDs < 0 || s.SameIDs > i || len(s.IDs) > MaxNames || f.Prefix < 1 || f.Prefix > item.FingerprintBits || f.Hash < 0 || f.Hash > mostHash {
			return nil, errBase
		}
		if s.SameIDs == i {
			names[i] = Shorten(proof.NewNames(s.IDs), f)
		} else {
			names[i] = Shorten(names[s.SameIDs].Names, f)
		}
		if s.Units != nil && len(s.Units) != len(names[i].short) || s.Priorities != nil && len(s.Priorities) != len(names[i].short) {
			return nil, errBase
		}
		encodings[i] = newSlotEncoding(s.Units, s.Priorities, nil)
	}
	bases, owned := make([]*Report, n), map[*proof.Names]bool{}
	w, slab := newWorkspace(), NewSlab(min(head.Bases, n))
	defer w.release()
	var record []byte
	var length [4]byte
	for range head.Bases {
		if _, err := io.ReadFull(from, length[:]); err != nil {
			return nil, err
		}
		size := binary.LittleEndian.Uint32(length[:])
		if size > mostBaseBytes {
			return nil, errBase
		}
		record = slices.Grow(record[:0], int(size))[:size]
		if _, err := io.ReadFull(from, record); err != nil {
			return nil, err
		}
		d := &coding.Decoder{Rest: record}
		index, shared := below(d, n), below(d, len(names))
		if d.Bad {
			return nil, errBase
		}
		r := w.readBase(d, names[shared], slab)
		if d.Bad {
			return nil, errBase
		}
		r.Selection, r.encoding = head.Shared[shared].Selection, encodings[shared]
		if r.matchesItsDigest() {
			r.ownsNames = !owned[r.Names]
			bases[index], owned[r.Names] = r, true
		}
	}
	return bases, nil
}

// matchesItsDigest reports whether a base is the branch's copy of the report with its digest.
func (r *Report) matchesItsDigest() bool {
	w := newWorkspace()
	defer w.release()
	var counters item.CounterSet
	for counter, values := range r.Also {
		if values.Len() > 0 {
			counters = counters.With(counter)
		}
	}
	same := match{{n: len(r.names.short)}}
	d := &draft{
		workspace: w, names: r.names, encoding: r.encoding, threshold: item.LevelOf(r.Threshold), cells: r.Cells, bits: r.Bits, size: r.size, lots: r.lots,
		ceilingsDigest: r.ceilingsDigest,
	}
	d.columns, _ = w.carry(r, false, same, len(r.names.short), counters)
	d.expect(r, same)
	return d.digest()^d.firstSyndrome() == r.digest
}

// below reads a number that must be under a limit.
func below(d *coding.Decoder, limit int) int {
	n := d.Uvarint()
	if n >= uint64(limit) {
		d.Fail()
		return 0
	}
	return int(n)
}

func (w *workspace) readBase(d *coding.Decoder, names *ShortNames, slab *Slab) *Report {
	level := func() item.Level { return item.Level(below(d, item.Levels)) }
	values := func() proof.Values {
		packed := d.Bytes()
		if len(packed) == 0 {
			return proof.Values{}
		}
		values, whole := proof.PackedValues(names.Len(), packed)
		if !whole {
			d.Fail()
		}
		return values
	}
	r := slab.newReport()
	r.bare, r.names, r.digest, r.lots = true, names, d.Uvarint(), d.Uvarint()
	r.Names, r.Snapshot = names.Names, Snapshot{Epoch: d.Uvarint(), Seq: d.Uvarint()}
	r.Total, r.size, r.Bits = math.Float64frombits(d.Uvarint()), level(), below(d, item.FingerprintBits+1)
	r.Threshold = level().Ceiling()
	r.Cells = proof.Cells{Shift: uint8(below(d, item.FingerprintBits)), Cap: level()}
	w.carried = appendRaw(w.carried[:0], d.Bytes())
	if !areCeilings(w.carried) {
		d.Fail()
		return r
	}
	r.Ceilings, r.ceilingsDigest = proof.PackCeilingsIn(slab, w.carried), xxh3.Hash(littleEndian(w.carried))
	own, also := values(), make([]proof.Values, 0, item.MaxColumns)
	for range below(d, item.MaxColumns+1) {
		also = append(also, values())
	}
	r.Values, r.Also = proof.MoveValues(slab, own, also)
	for range below(d, MaxNames+mostTwins) {
		s := stray{slot: below(d, len(names.short)), witness: uint64(below(d, prime)), value: uint64(below(d, item.MaxValue+1))}
		for i := range s.also {
			s.also[i] = uint64(below(d, item.MaxValue+1))
		}
		r.strays = append(r.strays, s)
	}
	if r.Values.Len() != names.Len() || !(r.Total >= 0 && r.Total <= math.MaxFloat32) {
		d.Fail()
	}
	return r
}

// areCeilings reports whether their levels are on the scale, and their fingerprints strictly rise.
func areCeilings(list []proof.Ceiling) bool {
	var next item.Fingerprint
	for _, c := range list {
		if c.Level() >= item.Levels || c.Fingerprint() < next {
			return false
		}
		next = c.Fingerprint() + 1
	}
	return true
}

// AsGuide returns a listing that still guides plans, but names no branch and so bounds none. It may be nil.
func (l *Listing) AsGuide() *Listing {
	if l == nil {
		return nil
	}
	guide := *l
	guide.source = proof.Source{Selection: l.source.Selection}
	return &guide
}
