package wire

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// year10000 is the first time that JSON cannot hold.
const year10000 = 253402300800

// NewCoverage returns a coverage as it travels. Its seq is that of the reply's snapshot.
func NewCoverage(c *item.Coverage) *Coverage {
	// The last counters are as good as absent while every batch has left them out, which takes no bytes to say.
	counters := c.Counters
	for ; counters > 1; counters-- {
		if last := c.Omission(counters - 1); last.LeftOut != (item.Span{1, c.Seq}) || last.Named != (item.Span{}) {
			break
		}
	}
	told := &Coverage{Counters: uint32(counters), KeptSince: c.KeptSince}
	if served := c.BytesServed; served[0] > 0 {
		told.FirstBytesServed, told.AfterBytesServed = served[0], c.Seq-served[1]
	}
	for _, gap := range c.Gaps {
		gap.Counters &= 1<<counters - 1
		if gap.Counters == 0 {
			continue
		}
		told.Gaps = append(told.Gaps, &Gap{
			Counters: uint32(gap.Counters), Since: gap.Since,
			FirstLeftOut: gap.LeftOut[0], AfterLeftOut: c.Seq - gap.LeftOut[1], FirstNamed: gap.Named[0], LastNamed: gap.Named[1],
		})
	}
	return told
}

// Possible reports whether an honest branch can have told the coverage, which may be nil, of a snapshot with a seq.
func (c *Coverage) Possible(seq uint64) bool {
	isTime := func(unix int64) bool { return unix >= 0 && unix < year10000 }
	impossible := func(g *Gap) bool {
		return g.Counters>>c.Counters != 0 || max(g.FirstLeftOut, g.AfterLeftOut, g.FirstNamed, g.LastNamed) > seq || !isTime(g.Since)
	}
	return c == nil || c.Counters <= item.MaxCounters && len(c.Gaps) <= int(c.Counters) && isTime(c.KeptSince) && !slices.ContainsFunc(c.Gaps, impossible)
}

// Item is the inverse of NewCoverage. It returns nil if the branch told none.
func (c *Coverage) Item(epoch, seq uint64) *item.Coverage {
	if c == nil {
		return nil
	}
	coverage := &item.Coverage{Seq: seq, Epoch: epoch, Counters: int(c.Counters), KeptSince: c.KeptSince, Revision: min(max(c.Revision, window.FirstRevision), maxRevision)}
	if c.FirstBytesServed > 0 {
		coverage.BytesServed = item.Span{c.FirstBytesServed, seq - min(c.AfterBytesServed, seq)}
	}
	for _, gap := range c.Gaps {
		coverage.Gaps = append(coverage.Gaps, item.Omission{
			Counters: item.CounterSet(gap.Counters), Since: gap.Since,
			LeftOut: item.Span{gap.FirstLeftOut, seq - gap.AfterLeftOut}, Named: item.Span{gap.FirstNamed, gap.LastNamed},
		})
	}
	return coverage
}

// SetWrittenOff gives the coverage the times of a branch's accepted losses and gaps.
func (c *Coverage) SetWrittenOff(periods []window.Period) {
	for _, p := range periods {
		c.WrittenOff = append(c.WrittenOff, p[:]...)
	}
}
