package proof

import "github.com/fernway/treetop/internal/core/item"

// Most of a ceiling's bytes are its fingerprint, and most ceilings are too low to matter to any
// other item. So a branch may give a low ceiling for a whole cell, which is a range of fingerprints.
// That ceiling is kept under the cell's first fingerprint, and spills onto the others.

// Cells says how far a cover's ceilings reach. With the zero Cells, each bounds only its own fingerprint.
type Cells struct {
	// The fingerprints of a cell differ only in their last Shift bits.
	Shift uint8
	// A ceiling under a cell's first fingerprint holds for the whole cell too, but only up to the level Cap.
	Cap item.Level
}

// First returns the first fingerprint of fp's cell.
func (c Cells) First(fp item.Fingerprint) item.Fingerprint { return fp >> c.Shift << c.Shift }

// Vague reports whether an excess may be a whole cell's, and so says nothing of any item under the fingerprint itself.
// A difference may have left a ceiling one level too high.
func (c Cover) Vague(excess uint64) bool {
	return c.Cells.Shift > 0 && item.LevelOf(c.Threshold+excess) <= c.Cells.Cap+1
}

// spillOf returns the excess that a ceiling under a cell's first fingerprint gives the whole cell.
func (c *Cover) spillOf(first Ceiling) uint64 {
	return max(min(first.Level(), c.Cells.Cap).Ceiling(), c.Threshold) - c.Threshold
}

// spill returns the excess of fp's cell.
func (w *Walk) spill(fp item.Fingerprint) uint64 {
	cells := w.cover.Cells
	if cells.Shift > 0 && fp >= w.cellEnd {
		first := cells.First(fp)
		w.cellEnd, w.spilled = first+1<<cells.Shift, 0
		if rest := w.from(first); len(rest) > 0 && rest[0].Fingerprint() == first {
			w.spilled = w.cover.spillOf(rest[0])
		}
	}
	return w.spilled
}

// A lastCell gives what a Walk's spill would, to a loop that passes each of the cover's ceilings in turn.
type lastCell struct {
	cover *Cover
	// The last cell that had a ceiling starts at first, and has that excess.
	first  item.Fingerprint
	excess uint64
}

func (l *lastCell) pass(c Ceiling) {
	if cells := l.cover.Cells; cells.Shift > 0 && cells.First(c.Fingerprint()) == c.Fingerprint() {
		l.first, l.excess = c.Fingerprint(), l.cover.spillOf(c)
	}
}

// spill returns the excess of fp's cell, once all the ceilings up to fp have been passed.
func (l *lastCell) spill(fp item.Fingerprint) uint64 {
	if l.cover.Cells.First(fp) != l.first {
		return 0
	}
	return l.excess
}

// withoutCells returns looser bounds, whose threshold is as high as any cell's ceiling.
func (b *Bounds) withoutCells() *Bounds {
	plain, threshold := *b, max(b.Threshold, b.Cells.Cap.Ceiling())
	plain.Cover, plain.Singles, plain.Residual = Cover{Threshold: threshold, Ceilings: b.Ceilings.above(threshold)}, b.Singles.above(threshold), 0
	return &plain
}
