package report

import (
	"cmp"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A flash crowd is in no report until it has happened, and by then it costs a
// question a second round. So a branch compares its largest items with what they
// were a few seconds ago, and volunteers those that grow far faster than its total.
const (
	// MostRising is how many items a branch volunteers at once.
	MostRising = 16
	// A branch watches one item in watchedParts, within these limits.
	watchedParts, leastWatched, mostWatched = 16, 1 << 10, 1 << 15
	// An item is rising if it has grown outOfStep times faster than the total,
	// and by at least one part in noticeable of the smallest value watched.
	outOfStep, noticeable = 4, 4
	// A total that has grown by this factor between two looks is being loaded, and everything rises.
	loading = 1.25
	// mostWatches is enough for each counter and a few coordinators.
	mostWatches = 2 * item.MaxCounters
)

// watches holds what the largest items were at each coordinator's last look, the most recent last.
type watches struct {
	mu   sync.Mutex
	list []*watch
}

type watch struct {
	tag       uint32
	total     float64
	threshold uint64
	// items are those above the threshold, in id order.
	items []watched
}

type watched struct{ id, value uint64 }

// swap keeps a watch, and returns the one that it replaces, or nil.
func (w *watches) swap(now *watch) (before *watch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.IndexFunc(w.list, func(old *watch) bool { return old.tag == now.tag }); i >= 0 {
		before = w.list[i]
		w.list = slices.Delete(w.list, i, i+1)
	}
	w.list = append(slices.Delete(w.list, 0, max(0, len(w.list)+1-mostWatches)), now)
	return before
}

// rising returns the packed fingerprints of the items that have risen most out of step since the last look with this tag.
func (w *watches) rising(t Table, tag uint32, bits int) []byte {
	h := t.Histogram()
	level := h.Leaving(min(max(h.Above(0)/watchedParts, leastWatched), mostWatched), 0)
	now := &watch{tag: tag, total: t.Total(), threshold: level.Ceiling(), items: make([]watched, 0, h.Above(level))}
	for id, value := range t.Above(now.threshold) {
		now.items = append(now.items, watched{id.Hi, value})
	}
	before := w.swap(now)
	if before == nil || now.total <= before.total || now.total > loading*before.total {
		return nil
	}
	var risen []proof.Ceiling
	growth, old := now.total/before.total-1, before.items
	for _, it := range now.items {
		for len(old) > 0 && old[0].id < it.id {
			old = old[1:]
		}
		was := before.threshold
		if len(old) > 0 && old[0].id == it.id {
			was = old[0].value
		}
		if rise := it.value - min(was, it.value); rise > now.threshold/noticeable && float64(rise) > outOfStep*growth*float64(was) {
			risen = proof.Raise(risen, proof.NewCeiling(item.ID{Hi: it.id}.Fingerprint(bits), item.LevelOf(rise)))
		}
	}
	slices.SortStableFunc(risen, func(a, b proof.Ceiling) int { return cmp.Compare(b.Level(), a.Level()) })
	risen = risen[:min(len(risen), MostRising)]
	slices.Sort(risen)
	pairs := make([]wire.Pair, len(risen))
	for i, c := range risen {
		pairs[i] = wire.Pair{At: uint32(c.Fingerprint()), N: uint64(c.Level())}
	}
	return wire.Pack(pairs)
}

func readRising(packed []byte, bits int) (risen []proof.Ceiling, err error) {
	if wire.Count(packed) > MostRising {
		return nil, errMalformed
	}
	err = wire.Unpack(packed, 1<<bits, func(p wire.Pair) {
		risen = append(risen, proof.NewCeiling(item.Fingerprint(p.At), item.Level(min(max(p.N, 1), item.Levels-1))))
	})
	return risen, err
}
