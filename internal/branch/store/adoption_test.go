package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A coordinator that was cut off comes back with an older mark. That is no new loss, whenever it comes.
func TestAnEarlierTipOfAnAdoptedRunCostsNothing(t *testing.T) {
	for _, told := range []uint64{1, 2, 3, 4} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		mustSend(t, s, "idle", 1, one("/early", 1))
		c.Store(at(1) + 10)
		mustSend(t, s, "p", 1, one("/a", 1))
		old := copyOf(t, s)
		var tips []lineage.Tip
		for n := uint64(2); n <= 4; n++ {
			mustSend(t, s, "p", n, one("/a", n))
			tips = append(tips, tipOf(s))
		}
		c.Store(at(2) + 10)
		wantError(t, old.Owe(nil, tips[2]), nil)
		mustSend(t, old, "idle", 1, one("/early", 1))
		for n := uint64(1); n <= 4; n++ {
			if n > 1 {
				mustSend(t, old, "p", n, one("/a", n))
			}
			old = reopen(t, old)
			if n == told {
				wantError(t, old.Owe(nil, tips[1], tips[0]), nil)
			}
		}
		old = reopen(t, old)
		wantBehind(t, old, false)
		for _, tip := range tips {
			wantHeld(t, old, tip, true)
		}
		wantValue(t, old, "/early", at(0), at(1), 1)
		if n := old.published().LossCount; n != 1 {
			t.Errorf("told after batch %d, it counts %d losses", told, n)
		}
	}
}

// With many producers, each keeps the digests of few batches.
func TestAnEarlierTipThatIsTooOldToCompareNeedsNoPerson(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/a", 1))
	earlier := tipOf(s)
	mustSend(t, s, "p", 2)
	empty := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantError(t, empty.Owe(nil, tipOf(s)), nil)
	mustSend(t, empty, "p", 1, one("/a", 1))
	for n := uint64(2); n <= 2+manifest.LongestTrail; n++ {
		mustSend(t, empty, "p", n)
	}
	wantError(t, empty.Owe(nil, earlier), nil)
	wantHeld(t, empty, earlier, true)
}

// The copy knows already that it owes all that the mark has. Only the mark's run shows that the replay went to another disk.
func TestACopyThatOwesAllOfAMarkWaitsForItsProducersAgain(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	s = reopen(t, s)
	wantGap(t, s, "p", 3, 2)
	mustSend(t, s, "q", 1)
	old := copyOf(t, s)
	mustSend(t, s, "p", 2)
	seen := tipOf(s)
	mustSend(t, s, "q", 2, one("/unseen", 1))

	wantError(t, old.Owe(nil, seen), nil)
	mustSend(t, old, "p", 2)
	wantBehind(t, old, true)
	mustSend(t, old, "q", 2, one("/unseen", 1))
	wantBehind(t, old, false)
}

// Neither an anonymous sender nor a producer that has asked for its number can say what a copy lacks.
func TestACopyThatWasMadeWhileBehindDoubtsThoseWhoCannotCall(t *testing.T) {
	for name, send := range map[string]func(*testing.T, *Store){
		"anonymous": func(t *testing.T, s *Store) { mustSend(t, s, "", 0, one("/a", 1)) },
		"asked":     func(t *testing.T, s *Store) { must(sendNumbered(t, s, repair.Asked, true, "new", 1, 1)) },
	} {
		for when, needsPerson := range map[string]bool{"before a backup": false, "while behind": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
				mustSend(t, s, "p", 1)
				if !needsPerson {
					send(t, s)
				}
				var backup bytes.Buffer
				wantError(t, s.Backup(t.Context(), &backup), nil)
				opts := s.opts
				opts.FS = vfs.NewMem()
				must(Restore(opts.FS, opts.Dir, &backup))
				s = mustOpen(t, opts)
				wantError(t, s.Vouch(nil), nil)
				mustSend(t, s, "other", 1)
				if needsPerson {
					send(t, s)
				}

				old := copyOf(t, s)
				wantGap(t, old, "p", 3, 2)
				mustSend(t, old, "p", 2)
				mustSend(t, old, "other", 2)
				mustSend(t, old, "new", old.NextBatch("new"))
				wantBehind(t, old, needsPerson)
			})
		}
	}
}

// A machine loses batch 2 by a revert with its memory, and takes another batch 2, and batch 3. Then it loses its disk, and those two are replayed.
func TestAReplayOfOneTipOfARunIsNoneOfAnother(t *testing.T) {
	for _, told := range []string{"together", "apart", "after the replay"} {
		t.Run(told, func(t *testing.T) {
			live := func(keys ...string) lineage.Tip {
				s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
				for i, key := range keys {
					mustSend(t, s, "p", uint64(1+i), one(key, 1))
				}
				return tipOf(s)
			}
			lost, later := live("/a", "/lost"), live("/a", "/b", "/c")
			lost.Run = later.Run

			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			if told != "together" {
				wantError(t, s.Owe(nil, later), nil)
			}
			if told != "after the replay" {
				wantError(t, s.Owe(nil, later, lost), nil)
			}
			for i, key := range []string{"/a", "/b", "/c"} {
				mustSend(t, s, "p", uint64(1+i), one(key, 1))
			}
			wantHeld(t, s, lost, false)
			if told == "after the replay" {
				s = reopen(t, s)
				wantHeld(t, s, later, true)
				wantError(t, s.Owe(nil, lost), nil)
			}
			wantBehind(t, s, true)
		})
	}
}

// Coordinators come with marks of any age, in any order, while a lost disk is replayed and restarted. They have more tips than it remembers.
func TestNoOrderOfOldMarksKeepsAReplayedDiskBehind(t *testing.T) {
	t.Parallel()
	const batches = 2 * manifest.MaxAdopted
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
					g.manifest.Adopted = append([]manifest.Adopted(nil), g.manifest.Adopted...)
					for i, a := range g.manifest.Adopted {
						g.manifest.Adopted[i] = manifest.Adopted{Point: a.Point}
					}
					g.addEvent(manifest.Event{Run: g.newRun()})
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

// A coordinator has been away for some restarts, and for some losses that were replayed.
func TestATipOfAnyEarlierRunOfALostDiskIsNoNewLoss(t *testing.T) {
	for _, c := range []struct {
		restarts, losses int
		noted            bool
	}{{2, 1, false}, {12, 1, true}, {5, 3, true}} {
		var note manifest.Note
		var tips []lineage.Tip
		noting := func(s *Store) *Store {
			if c.noted {
				wantError(t, s.KeepNote(Finding{Note: note, Original: true}, func(n manifest.Note) error { note = n; return nil }), nil)
			}
			return s
		}
		s := noting(mustOpen(t, testOptions(vfs.NewMem(), newClock())))
		for range c.losses {
			for range 1 + c.restarts {
				s = noting(reopen(t, s))
				mustSend(t, s, "p", uint64(len(tips)+1), one("/a", 1))
				tips = append(tips, tipOf(s))
			}
			s = noting(mustOpen(t, testOptions(vfs.NewMem(), newClock())))
			wantError(t, s.Owe(nil, tips[len(tips)-1]), nil)
			for i := range tips {
				mustSend(t, s, "p", uint64(i+1), one("/a", 1))
			}
		}
		s = reopen(t, s)
		before := s.published().LossCount
		for _, tip := range tips {
			wantError(t, s.Owe(nil, tip), nil)
			if n := s.published().LossCount; n != before {
				t.Fatalf("%+v: the tip at %d makes %d losses of %d", c, tip.Seq, n, before)
			}
			wantHeld(t, s, tip, true)
		}
	}
}
