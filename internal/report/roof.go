package report

import (
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

// A roof is the least that a report can say: that no item is above some value. It bounds a branch loosely, but
// takes only a few bytes. So it is sent and saved at times when a whole report could not be.

func newRoof(source proof.Source, most uint64, bits int) *Report {
	return &Report{Bounds: proof.Bounds{Source: source, Names: proof.NoNames, Bits: bits, Cover: proof.Cover{Threshold: most}}}
}

// Roof returns a report on the same snapshot that has only a bound on the largest item.
func (r *Report) Roof() *Report {
	most := slices.Max(append(r.Values.Unpack(), r.Threshold))
	for _, c := range r.Ceilings.Unpack() {
		most = max(most, c.Level().Ceiling())
	}
	roof := newRoof(r.Source, most, r.Bits)
	roof.Total = r.Total
	return roof
}

func (r *Report) isRoof() bool { return r.Threshold > 0 && r.Names.Len() == 0 && r.Ceilings.Len() == 0 }

// RoofLevel returns the level of a table's largest item.
func RoofLevel(t Table) item.Level { return t.Histogram().Leaving(0, 0) }

// RoofWith returns a level that bounds a table's largest item with all that is unnamed in its counter, if any does.
func RoofWith(t Table, unnamed item.Unnamed, counter int) (item.Level, bool) {
	most, bounded := unnamed.Most(counter)
	most += RoofLevel(t).Ceiling()
	return item.LevelOf(min(most, item.MaxValue)), bounded && most <= item.MaxValue
}

// Roofs bound all that a branch keeps at one snapshot, in each counter. They never change.
type Roofs struct {
	Source proof.Source
	Levels []item.Level
	Bits   int
}

// Report returns the roof of one counter, or nil if there is none. The Roofs may be nil.
func (r *Roofs) Report(counter int) *Report {
	if r == nil || counter >= len(r.Levels) {
		return nil
	}
	source := r.Source
	source.Selection.Counter = counter
	return newRoof(source, r.Levels[counter].Ceiling(), r.Bits)
}

// Archived returns the roofs as they are to be written out.
func (r Roofs) Archived() Roofs {
	r.Source = undated(r.Source)
	return r
}

// readRoofs takes the levels that came with a reply. Its snapshot may be a window's, which the branch was so many batches ahead of.
func (reply *Reply) readRoofs(tell *wire.Tell, ahead uint64) error {
	levels, seq := tell.Roofs, reply.Snapshot.Seq+ahead
	if len(levels) == 0 {
		return nil
	}
	if len(levels) != int(reply.ask.Roofs) || slices.Max(levels) >= item.Levels || tell.RoofsSinceSeq > seq {
		return errMalformed
	}
	r := &Roofs{Source: reply.Source, Bits: reply.bits}
	r.Source.Selection, r.Source.Unnamed, r.Source.Lost = item.Selection{}, item.Unnamed{}, item.Loss{} // the levels allow for what is unnamed
	r.Source.Snapshot.Seq, r.Source.Snapshot.SinceSeq = seq, tell.RoofsSinceSeq
	for _, level := range levels {
		r.Levels = append(r.Levels, item.Level(level))
	}
	reply.Roofs = r
	return nil
}
