package sim

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A gauge is a branch's meter, which has had its batches up to seq. It belongs to the branch's work in the pool.
type gauge struct {
	*item.Meter
	seq uint64
	// cuts has the edges' batches that it has yet to reach, the last first.
	cuts []uint64
}

// take is given each batch as the counts of all time apply it, which they may do again.
func (g *gauge) take(batch uint64, rows []workload.Update) {
	if g == nil || batch != g.seq+1 {
		return
	}
	for n := len(g.cuts); n > 0 && g.cuts[n-1] <= g.seq; n-- {
		g.Cut(g.seq)
		g.cuts = g.cuts[:n-1]
	}
	g.Fit(math.MaxInt)
	for i := range rows {
		for counter, value := range rows[i].Values {
			g.Add(bits.RotateLeft64(uint64(rows[i].Item)*0x9e3779b97f4a7c15, 24), counter, value)
		}
	}
	g.seq = batch
}

// A recapped is an outline.Snapshot. No simulated branch loses a batch.
type recapped struct {
	branch  *branch
	seq     uint64
	takenAt time.Time
}

func (f *Fleet) hour() int64 { return int64(cmp.Or(f.config.Hour, time.Hour) / time.Second) }

func (p recapped) Recap() item.Recap {
	b, hour := p.branch, p.branch.fleet.hour()
	step := window.Step(hour)
	r := item.Recap{Step: p.takenAt.Unix() / step * step, Edges: item.Edges{{Time: item.NoWindow}, {Time: item.NoStart}}}
	g := b.counts[0].gauge
	g.cuts = nil
	for _, edge := range window.Edges(r.Step, hour) {
		seq := min(p.seq, b.seqAt(time.Unix(edge, 0)))
		r.Edges = append(r.Edges, item.Edge{Time: edge, Seq: seq})
		if seq >= g.seq {
			g.cuts = append(g.cuts, seq)
		}
	}
	if g.seq < p.seq {
		b.countsOf(item.Selection{}, p.seq)
	}
	r.Roofs = slices.Clone(g.Roofs())
	return r
}

func (p recapped) End() lineage.Tip {
	return lineage.Tip{Point: lineage.Point{Run: lineage.Root, Seq: p.seq}}
}

func (p recapped) LeadsThrough(end lineage.Tip) bool { return end.Seq <= p.seq }
