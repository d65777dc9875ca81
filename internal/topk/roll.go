package topk

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// maxRoll bounds a roll that a peer sends. It is above 2 × maxNames(MaxK).
const maxRoll = 1 << 16

// A roll is the items that a report names. It never changes, and the reports of
// a view share one.
type roll struct {
	// ids strictly rise.
	ids    []item.ID
	digest uint64
}

var emptyRoll = newRoll(nil)

// newRoll takes ids in any order.
func newRoll(ids []item.ID) *roll {
	slices.SortFunc(ids, item.ID.Compare)
	ids = slices.Compact(ids)
	return &roll{ids, xxh3.Hash(packIDs(ids))}
}

func packIDs(ids []item.ID) []byte {
	packed := make([]byte, 0, len(ids)*item.IDBytes)
	for _, id := range ids {
		packed = id.Append(packed)
	}
	return packed
}

func (r *roll) equal(other *roll) bool { return r == other || slices.Equal(r.ids, other.ids) }

func (r *roll) index(id item.ID) (int, bool) {
	return slices.BinarySearchFunc(r.ids, id, item.ID.Compare)
}

// join walks two rolls together, and calls each with an id's index in both, or -1 where it is absent.
func join(a, b *roll, each func(i, j int)) {
	for i, j := 0, 0; i < len(a.ids) || j < len(b.ids); {
		switch {
		case j == len(b.ids) || i < len(a.ids) && a.ids[i].Compare(b.ids[j]) < 0:
			each(i, -1)
			i++
		case i == len(a.ids) || a.ids[i] != b.ids[j]:
			each(-1, j)
			j++
		default:
			each(i, j)
			i, j = i+1, j+1
		}
	}
}

// An amendment turns one roll into another.
type amendment struct{ drop, add []byte }

func amend(from, to *roll) (a amendment) {
	var dropped []wire.Pair
	join(from, to, func(i, j int) {
		if j < 0 {
			dropped = append(dropped, wire.Pair{At: uint32(i)})
		} else if i < 0 {
			a.add = to.ids[j].Append(a.add)
		}
	})
	a.drop = wire.Pack(dropped)
	return a
}

func (a amendment) apply(from *roll) (*roll, error) {
	if len(a.drop) == 0 && len(a.add) == 0 {
		return from, nil
	}
	size := len(from.ids) + len(a.add)/item.IDBytes
	if len(a.add)%item.IDBytes != 0 || size > 2*maxRoll {
		return nil, errMalformed
	}
	ids, next := make([]item.ID, 0, size), 0
	err := wire.Unpack(a.drop, len(from.ids), func(p wire.Pair) {
		ids, next = append(ids, from.ids[next:p.At]...), int(p.At)+1
	})
	ids = append(ids, from.ids[next:]...)
	for packed := range slices.Chunk(a.add, item.IDBytes) {
		ids = append(ids, item.ReadID(packed))
	}
	if err != nil || len(ids) > maxRoll {
		return nil, errMalformed
	}
	return newRoll(ids), nil
}
