package report

import (
	"sync"

	"github.com/fernway/treetop/internal/proof"
)

// A workspace has the lists that are needed between unpacking a report's base and packing the report. They
// are several times its size. Reused, they stay in a core's cache and leave nothing to collect. A nil workspace allocates.
type workspace struct {
	// numbers[:used] have been handed out.
	numbers  []uint64
	used     int
	ceilings []proof.Ceiling
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// zeros returns a list that lasts until release.
func (w *workspace) zeros(n int) []uint64 {
	if w == nil {
		return make([]uint64, n)
	}
	if w.used+n >= len(w.numbers) {
		w.numbers, w.used = make([]uint64, 2*(w.used+n)+1), 0
	}
	list := w.numbers[w.used : w.used+n : w.used+n]
	w.used += n
	clear(list)
	return list
}

func (w *workspace) clone(list []uint64) []uint64 { return append(w.zeros(len(list))[:0], list...) }

func (w *workspace) release() {
	w.used = 0
	workspaces.Put(w)
}
