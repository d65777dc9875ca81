package store

// Reverts with memory, for producers that do not say how they came by their numbers.
//
// Such a producer's skip passes for its mistake if this process has applied its last batch. But a machine that is reverted
// loses the uptime since its snapshot, and the fleet then steps its timeline forward. So that step counts as a start does:
// a producer's first request after it shows a loss if it skips a number. So does a skip that came just before the step was known.
// Such skips are logged too, since the branch may be restarted before the step.

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

func (g *group) excuseSkip(o repair.Offer) {
	if g.committer.excused == nil {
		g.committer.excused = map[string]manifest.ExcusedSkip{}
	}
	skip := manifest.ExcusedSkip{Producer: o.Producer, Number: o.Number, UptimeMicros: g.readClocks().uptimeMicros(), Repeat: !o.New && !o.Empty}
	g.committer.excused[o.Producer] = skip
	if g.manifest.Timeline.Pausable && g.logErr == nil && g.manifest.Excused[o.Producer].Number != o.Number {
		g.addEvent(manifest.Event{Excused: &skip})
	}
}

// recallExcusedSkips takes over those of the last process, unless the machine has booted since.
func (s *Store) recallExcusedSkips() {
	if s.manifest.Timeline.Boot == s.opts.Uptime().Boot {
		s.committer.excused = maps.Clone(s.manifest.Excused)
	}
}

// dropJudgedSkips logs which skips are no longer excused. That can wait while the disk takes no writes.
func (g *group) dropJudgedSkips() {
	judged := slices.DeleteFunc(slices.Sorted(maps.Keys(g.manifest.Excused)), func(producer string) bool {
		return g.committer.excused[producer].Number != 0
	})
	if len(judged) > 0 && g.logErr == nil {
		g.addEvent(manifest.Event{Judged: judged})
	}
}

// woke reports whether the group has learned that the uptime of a machine that may be virtual stood still.
func (g *group) woke() bool {
	was, is := g.Store.manifest.Timeline, g.manifest.Timeline
	return was.Known && is.Pausable && is.Boot == was.Boot && is.OffsetMicros-was.OffsetMicros > manifest.MicrosPerSecond*g.tolerance()
}

// judgeExcusedSkips owes the excused skips that are still open if the machine has stood still, and otherwise forgets those that an agreement has followed.
func (g *group) judgeExcusedSkips() {
	c, l := &g.committer, g.manifest
	if !g.woke() {
		if len(c.excused) > 0 {
			g.mu.RLock()
			defer g.mu.RUnlock()
			agreed := g.hearing.newest
			maps.DeleteFunc(c.excused, func(_ string, skip manifest.ExcusedSkip) bool {
				return g.confirms(agreed) && skip.UptimeMicros < agreed.UptimeMicros
			})
		}
		return
	}
	maps.DeleteFunc(c.excused, func(producer string, skip manifest.ExcusedSkip) bool {
		return l.Producers[producer].Batch >= skip.Number-1
	})
	c.process.Wake(l)
	if len(c.excused) > 0 {
		g.beginEpoch()
		c.process.Revert(l)
	}
	for _, producer := range slices.Sorted(maps.Keys(c.excused)) {
		skip := c.excused[producer]
		_, _ = g.checkNumber(repair.Offer{Producer: producer, Number: skip.Number, New: !skip.Repeat}) // its producer has had the reply
	}
	c.excused = nil
}
