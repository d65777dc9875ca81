package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/lineage"
)

// Coordinators come with marks of any age, in any order, while a lost disk is replayed and restarted. They have more tips than it remembers.
func TestNoOrderOfOldMarksKeepsAReplayedDiskBehind(t *testing.T) {
	const batches = 2 * maxAdopted
	for seed := range uint64(8) {
		rng, c := rand.New(rand.NewPCG(seed, 0)), newClock()
		lost := mustOpen(t, testOptions(vfs.NewMem(), c))
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		give := func(s *Store, i int) { mustSend(t, s, "pq"[i%2:][:1], uint64(1+i/2), one("/a", uint64(1+i))) }
		call := func(sent int) {
			for i := max(sent-2, 0); i < sent; i++ {
				give(s, i)
			}
		}
		var tips []lineage.Tip
		for i := range batches {
			give(lost, i)
			tips = append(tips, tipOf(lost))
			if i == 5 && seed%2 == 0 {
				s = copyOf(t, lost)
			} else if rng.IntN(40) == 0 {
				lost = reopen(t, lost)
			}
		}
		tell := func(tips ...lineage.Tip) { wantError(t, s.Owe(nil, tips...), nil) }
		c.Store(at(2))
		for i := range batches {
			tell(tips[rng.IntN(batches)])
			give(s, i)
			if rng.IntN(30) == 0 {
				// An older release recorded only the point of each tip.
				wantError(t, s.alone(func(g *group) {
					g.manifest.Adopted = append([]adopted(nil), g.manifest.Adopted...)
					for i, a := range g.manifest.Adopted {
						g.manifest.Adopted[i] = adopted{Point: a.Point}
					}
					g.addEvent(event{Run: g.newRun()})
				}), nil)
			} else if rng.IntN(30) == 0 {
				s = reopen(t, s)
			}
		}
		for range 12 {
			var mark []lineage.Tip
			for range lineage.MaxTips {
				mark = append(mark, tips[rng.IntN(batches)])
			}
			s = reopen(t, s)
			// Telling one tip may push out another that was remembered, which is then told again.
			for range lineage.MaxTips {
				tell(mark...)
			}
			call(batches)
			wantBehind(t, s, false)
			for _, tip := range mark {
				wantHeld(t, s, tip, true)
			}
		}
		wantValue(t, s, "/a", 0, 0, batches*(batches+1)/2)
	}
}
