package store

// Reverts with memory, for producers that do not say how they came by their numbers.
//
// Such a producer's gap passes for its mistake if this process has applied its last batch. But a machine that is reverted
// loses the uptime since its snapshot, and the fleet then steps its timeline forward. So that step counts as a start does:
// a producer's first request after it shows a loss if it leaves a gap. So does a gap that came just before the step was known.

import (
	"maps"
	"slices"
)

// An excusedGap is a request for a batch of some number, at some uptime, that was taken for its producer's mistake.
type excusedGap struct {
	number       uint64
	uptimeMicros int64
}

func (g *group) excuseGap(b *Batch) {
	if g.committer.excused == nil {
		g.committer.excused = map[string]excusedGap{}
	}
	g.committer.excused[b.producer] = excusedGap{b.number, g.readClocks().uptimeMicros()}
}

// woke reports whether the group has learned that the uptime of a machine that may be virtual stood still.
func (g *group) woke() bool {
	was, is := g.Store.manifest.Timeline, g.manifest.Timeline
	return was.Known && is.Pausable && is.Boot == was.Boot && is.OffsetMicros-was.OffsetMicros > microsPerSecond*g.tolerance()
}

// judgeExcusedGaps owes the excused gaps that are still open if the machine has stood still, and otherwise forgets those that an agreement has followed.
func (g *group) judgeExcusedGaps() {
	c, l := &g.committer, g.manifest
	if !g.woke() {
		if len(c.excused) > 0 {
			g.mu.RLock()
			defer g.mu.RUnlock()
			agreed := g.hearing.newest
			maps.DeleteFunc(c.excused, func(_ string, gap excusedGap) bool {
				return g.confirms(agreed) && gap.uptimeMicros < agreed.uptimeMicros
			})
		}
		return
	}
	maps.DeleteFunc(c.excused, func(producer string, gap excusedGap) bool { return l.Producers[producer].Batch >= gap.number-1 })
	if len(c.excused) > 0 {
		g.beginEpoch(l.Seq)
	}
	for _, producer := range slices.Sorted(maps.Keys(c.excused)) {
		g.oweGap(&Batch{producer: producer, number: c.excused[producer].number})
	}
	c.wokeSeq, c.excused = l.Seq, nil
}
