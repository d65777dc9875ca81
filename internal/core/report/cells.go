package report

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// A report has 2^sparseBits to twice as many cells for each low ceiling. With fewer, the cells would add much to the bounds of other items.
	sparseBits = 2
	// CellCeilingBytes is about what a cell's ceiling takes on the wire.
	CellCeilingBytes = 0.75
)

// capOf returns the highest level of a cell's ceiling, in a report with some threshold.
func capOf(ask *wire.ReportAsk, threshold item.Level) item.Level {
	if !ask.RelativeCap {
		return item.Level(ask.CellCap)
	}
	level := item.Level(min(uint32(max(threshold, exactLevels))+ask.CellCap, item.Levels-1))
	if threshold < exactLevels {
		// These levels are their values, and so are further apart.
		return item.LevelOf(level.Ceiling() * threshold.Ceiling() / exactLevels)
	}
	return level
}

// gather moves the ceilings up to some level to their cells. What the base has costs nothing, so a ceiling
// stays whole if it is so there, and the base's cells are kept unless they have become too full.
func (d *draft) gather(highest item.Level, base *Report) {
	if highest <= d.threshold || len(d.ceilings) == 0 {
		return
	}
	low := len(d.ceilings) - levelsOf(d.ceilings).Above(highest)
	shift := d.bits - bits.Len(uint(low)) - sparseBits
	if was := int(base.Cells.Shift); was > 0 && was <= shift+1 {
		shift = was
	}
	if shift <= 0 {
		return
	}
	d.cells = proof.Cells{Shift: uint8(shift), Cap: highest}
	whole := proof.Cover{Ceilings: *cmp.Or(base.sent, &base.Ceilings)}.Walk()
	// What a cell has so far starts at gathered[from].
	gathered, from := d.ceilings[:0], 0
	for _, c := range d.ceilings {
		first := d.cells.First(c.Fingerprint())
		if from < len(gathered) && gathered[from].Fingerprint() < first {
			from = len(gathered)
		}
		switch moved := proof.NewCeiling(first, c.Level()); {
		case c.Level() > highest || c != moved && whole.Excess(c.Fingerprint()) > 0:
			gathered = append(gathered, c)
		case from < len(gathered) && gathered[from].Fingerprint() == first:
			gathered[from] = max(gathered[from], moved)
		default:
			gathered = slices.Insert(gathered, from, moved)
		}
	}
	d.ceilings = gathered
}
