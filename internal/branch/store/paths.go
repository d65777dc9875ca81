package store

// Selections by path. Most keys have no query, and are their own paths: those are read from the rows, as with any filter,
// and cost no memory of their own. The others are read as groups (tree.go). A path may have keys of both kinds, so
// its table is the sum of two. That way no slot changes its group when a path gains its first query.

import (
	"iter"
	"sync"

	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
)

// halves are the two tables that add up to one by path.
type halves struct {
	bare, queried *Table
	tail.Sum
	levels func() *item.Histogram
}

// partsOf returns the selections whose tables add up to that of a selection of objects.
func partsOf(sel item.Selection) []item.Selection {
	if sel.Paths() {
		return sel.Halves()
	}
	return []item.Selection{sel}
}

// addHalves makes an empty table that of a selection by path.
func (t *Table) addHalves(sel item.Selection) error {
	parts := sel.Halves()
	if parts == nil {
		return nil
	}
	bare, err := t.snapshot.Select(parts[0])
	if err != nil {
		return err
	}
	queried, err := t.snapshot.Select(parts[1])
	if err != nil {
		bare.Close()
		return err
	}
	// The queried half is read first, since its pass over the keys takes the other's sieve along.
	sum := tail.Sum{A: queried, B: bare, Fail: func(err error) { t.ok(err) }}
	t.halves = &halves{bare, queried, sum, sync.OnceValue(sum.Histogram)}
	return nil
}

func (h *halves) under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	h.queried.ready()
	return h.Under(fps, bits)
}

func (h *halves) value(id item.ID) uint64 {
	value := h.queried.Value(id) + h.bare.Value(id)
	if value > item.MaxValue {
		h.Fail(ErrGroupOverflow)
		return 0
	}
	return value
}

func (h *halves) key(id item.ID) (string, bool) {
	if key, found := h.queried.Key(id); found {
		return key, true
	}
	return h.bare.Key(id)
}
