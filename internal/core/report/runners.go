package report

// A leader takes 20 bytes, of which 16 are its id. The items that follow the leaders mostly serve to estimate
// totals and τ, and for that a fingerprint and a rough value will do. Such a runner-up takes about 3 bytes.

import (
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// RunnerBytes is about what a runner-up takes on the wire.
	RunnerBytes = 3
	// A grade keeps gradeBits of a value after its highest.
	gradeBits = 5
)

// A Runner is a fingerprint, with the grade of the largest item under it that is no leader. It guides plans, and proves nothing.
// Runners sort by fingerprint.
type Runner uint64

func newRunner(fp item.Fingerprint, grade uint64) Runner { return Runner(uint64(fp)<<16 | grade) }

func gradeOf(value uint64) uint64 {
	shift := max(bits.Len64(value)-1-gradeBits, 0)
	return uint64(shift)<<gradeBits + value>>shift
}

// Fingerprint returns that of the item.
func (r Runner) Fingerprint() item.Fingerprint { return item.Fingerprint(r >> 16) }

// Least returns the lowest value of r's grade.
func (r Runner) Least() uint64 {
	grade := uint64(uint16(r))
	shift := max(grade>>gradeBits, 1) - 1
	return (grade - shift<<gradeBits) << shift
}

func (r Runner) most() uint64 { return (r + 1).Least() - 1 }

// splitRunners leaves the n largest of some items in id order, and packs the others. It also returns the largest of those.
func splitRunners(t Table, top []proof.Entry, n, bits int) (leaders []proof.Entry, runners []byte, rest uint64) {
	leaders, rest = trim(t, slices.Clone(top), n)
	var pairs []wire.Pair
	next := 0
	for _, e := range top {
		p := wire.Pair{At: uint32(e.ID.Fingerprint(bits)), N: gradeOf(rest) - gradeOf(e.Value)}
		switch last := len(pairs) - 1; {
		case next < len(leaders) && leaders[next].ID == e.ID:
			next++
		case last >= 0 && pairs[last].At == p.At:
			pairs[last].N = min(pairs[last].N, p.N)
		default:
			pairs = append(pairs, p)
		}
	}
	return leaders, wire.Pack(pairs), rest
}

// readRunners gives l at most so many runners-up.
func (l *Leaders) readRunners(packed []byte, most uint32, bits int) error {
	l.Beyond = l.Rest
	if wire.Count(packed) > int(most) {
		return errMalformed
	}
	l.Runners = slices.Grow(l.Runners, wire.Count(packed))
	highest, valid := gradeOf(l.Rest), true
	err := wire.Unpack(packed, 1<<bits, func(p wire.Pair) {
		r := newRunner(item.Fingerprint(p.At), highest-min(p.N, highest))
		l.Runners, l.Beyond, valid = append(l.Runners, r), min(l.Beyond, r.most()), valid && p.N < highest
	})
	if err != nil || !valid {
		return errMalformed
	}
	return nil
}

// Most returns the largest value that an item under a fingerprint of so many bits can have.
func (l *Leaders) Most(fp item.Fingerprint, bits int) uint64 {
	most := l.Beyond
	if i, _ := slices.BinarySearch(l.Runners, newRunner(fp, 0)); i < len(l.Runners) && l.Runners[i].Fingerprint() == fp {
		most = min(l.Runners[i].most(), l.Rest)
	}
	i, _ := slices.BinarySearchFunc(l.Entries, proof.Entry{ID: item.ID{Hi: uint64(fp) << (64 - bits)}}, byID)
	for ; i < len(l.Entries) && l.Entries[i].ID.Fingerprint(bits) == fp; i++ {
		most = max(most, l.Entries[i].Value)
	}
	return most
}

// allows reports whether l, which may be nil, leaves room for some entries.
func (l *Leaders) allows(entries []proof.Entry, bits int) bool {
	return l == nil || !slices.ContainsFunc(entries, func(e proof.Entry) bool { return e.Value > l.Most(e.ID.Fingerprint(bits), bits) })
}
