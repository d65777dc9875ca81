package report

import (
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A workspace has the lists that are needed between unpacking a report's base and packing the report. They
// are several times its size. Reused, they stay in a core's cache and leave nothing to collect.
type workspace struct {
	// numbers[:used] have been handed out.
	numbers []uint64
	used    int
	// These are room for the steps of a difference.
	carried, whole, ofCells, added, merged []proof.Ceiling
	others                                 [item.MaxColumns][]uint64
	floats                                 []float64
	predicted                              []prediction
	pairs                                  wire.PairReader
	packer                                 proof.Packer
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func newWorkspace() *workspace { return workspaces.Get().(*workspace) }

// room returns a list that lasts until release, with anything in it.
func (w *workspace) room(n int) []uint64 {
	if w.used+n >= len(w.numbers) {
		w.numbers, w.used = make([]uint64, 2*(w.used+n)+1), 0
	}
	w.used += n
	return w.numbers[w.used-n : w.used : w.used]
}

func (w *workspace) zeros(n int) []uint64 {
	list := w.room(n)
	clear(list)
	return list
}

func (w *workspace) clone(list []uint64) []uint64 { return append(w.room(len(list))[:0], list...) }

func (w *workspace) release() {
	w.used = 0
	w.pairs.Reset(nil, 0)
	workspaces.Put(w)
}
