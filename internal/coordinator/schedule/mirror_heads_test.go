package schedule

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// A trader is one of several coordinators, with its disk and what it has told its askers.
type trader struct {
	*world
	disk disk
	// id is its process's, and sent has how far each other process has its heads.
	id   string
	sent map[string]uint64
	told map[item.Selection]uint64
}

func newTrader(w *world, id string) *trader {
	return &trader{w, disk{}, id, map[string]uint64{}, map[item.Selection]uint64{}}
}

// giveHeads returns how many bytes it has sent.
func (from *trader) giveHeads(t testing.TB, to *trader) int {
	t.Helper()
	write, upTo := from.HeadsFor(to.id, from.sent[to.id])
	from.sent[to.id] = upTo
	if write == nil {
		return 0
	}
	var heads bytes.Buffer
	if err := errors.Join(write(&heads), to.AdoptHeads(to.now, from.id, heads.Bytes())); err != nil {
		t.Fatal(err)
	}
	return heads.Len()
}

//test:heavy
func TestNoAskerSeesABranchGoBackWhoeverAnswers(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *forgetfulLives {
		dice := rand.New(rand.NewPCG(seed, 3280))
		w := newWorld(Config{NoUpkeep: seed%3 == 0, Seed: seed})
		w.now = w.now.Add(time.Hour)
		for _, region := range []string{"north", "south", "south"} {
			w.add(300*time.Millisecond, 2000, region, 10)
		}
		all, away, now := []*trader{newTrader(w, "a"), newTrader(w.beside(), "b"), newTrader(w.beside(), "c")}, w.sites[1], w.now
		var story []string
		for step := range 150 {
			asked, answering := all[dice.IntN(3)], all[dice.IntN(3)]
			for _, c := range all {
				c.SetStandby(c != answering)
				c.observe()
				c.run(now.Sub(c.now))
				c.disk.write(c.UnsavedRecords(c.now, false)) // twice in a step, as the engine does
			}
			switch n := dice.IntN(20); {
			case n < 11:
				q := Question{K: 1, Selection: item.Selection{Prefix: []string{"", "/", "/0/"}[dice.IntN(3)]}}
				if seed%2 == 1 {
					q.Selection.Since = now.Add(-15 * time.Minute).Truncate(5 * time.Minute).Unix()
				}
				if asked != answering {
					asked.giveHeads(t, answering)
				}
				got := answering.countedAt(t, q, away)
				if asked != answering {
					answering.giveHeads(t, asked)
				}
				answering.disk.write(answering.unsavedHeads())
				asked.disk.write(asked.unsavedHeads())
				story = append(story, fmt.Sprintf("%s by %s %q since %d: seq %d", asked.id, answering.id, q.Selection.Prefix, q.Selection.Since, got))
				if got < asked.told[q.Selection] {
					t.Fatalf("seed %d: it had been counted at seq %d: %s", seed, asked.told[q.Selection], strings.Join(story, "; "))
				}
				asked.told[q.Selection] = got
				if away.Absence == nil {
					away.count("/0/new", 1000)
				}
			case n < 14 && away.Absence == nil:
				story = append(story, "away")
				answering.takeAway(away)
			case n < 14:
				story = append(story, "back")
				answering.bringBack(away)
			case n < 16:
				story = append(story, "save "+asked.id)
				asked.disk.write(asked.Unsaved(asked.now, false))
			case n < 18:
				story = append(story, "kill "+asked.id)
				asked.world, asked.id, asked.sent = asked.restart(t, asked.disk.files()), fmt.Sprint(asked.id[:1], step), map[string]uint64{}
			default:
				story = append(story, "wait")
				answering.run(time.Duration(dice.IntN(100)) * time.Second)
			}
			now = later(now, answering.now)
		}
	}
}

// Otherwise the active coordinator would give up its tight reports of a branch that is away.
func TestAStandbyGivesBackNoHeadsAndKeepsThoseOfItsUpkeep(t *testing.T) {
	t.Parallel()
	w, south := twoRegions(Config{})
	active, standby := newTrader(w, "a"), newTrader(w.beside(), "b")
	standby.SetStandby(true)
	standby.giveHeads(t, active)
	active.countedAt(t, Question{K: 1}, south)
	if first, again := active.giveHeads(t, standby), active.giveHeads(t, standby); first == 0 || again != 0 {
		t.Errorf("the active one gave %d bytes, and then %d", first, again)
	}
	south.count("/0/new", 1)
	standby.run(time.Minute)
	if n := standby.giveHeads(t, active); n != 0 || standby.branchNamed(south.Name).record.Head.Snapshot.Seq != 1+south.batches {
		t.Errorf("the standby gave %d bytes, or has not read the branch", n)
	}
}

func TestAFalseSeqFromAnotherCoordinatorDoesNotLast(t *testing.T) {
	t.Parallel()
	w, rogue := twoRegions(Config{NoUpkeep: true})
	active, standby := newTrader(w, "a"), newTrader(w.beside(), "b")
	rogue.batches = 1 << 60
	active.countedAt(t, Question{K: 1}, rogue)
	active.giveHeads(t, standby)
	rogue.batches, rogue.Epoch = 5, rogue.Epoch+1
	standby.bringBack(rogue)
	standby.run(time.Second)
	want := standby.countedAt(t, Question{K: 1}, rogue)
	standby.makeRoom(standby.now, standby.memory())
	standby.takeAway(rogue)
	if got := standby.countedAt(t, Question{K: 1}, rogue); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}

// Every head has moved, as it has once a second.
func BenchmarkATradeOfAllHeads(b *testing.B) {
	w := newWorld(Config{NoUpkeep: true})
	w.now = w.now.Add(30 * time.Hour)
	for range 2400 {
		w.add(300*time.Millisecond, 2000, "north", 3)
	}
	active, standby := newTrader(w, "a"), newTrader(w.beside(), "b")
	w.answered = func(Answer) {}
	for b.Loop() {
		b.StopTimer()
		for _, s := range w.sites {
			s.count("/0/new", 1)
		}
		w.Ask(w.now, &Question{K: 1})
		w.run(2 * time.Second)
		b.StartTimer()
		b.ReportMetric(float64(active.giveHeads(b, standby)), "bytes")
	}
}

// One coordinator has once found the branch's mark rolled back, so its generations are in a higher range than the other's.
func TestATradedHeadIsVoidAtBothCoordinatorsOnceALossIsAccepted(t *testing.T) {
	t.Parallel()
	const rollback = 1 << proof.GenerationBits
	for _, ranges := range [][2]uint64{{rollback, 0}, {0, rollback}, {2 * rollback, rollback}} {
		w := newWorld(Config{NoUpkeep: true})
		w.add(300*time.Millisecond, 2000, "north", 10)
		from, to := newTrader(w, "a"), newTrader(w.beside(), "b")
		from.put(Question{K: 1})
		from.run(time.Minute)
		to.observe()
		sender, taker := from.roster[0], to.roster[0]
		sender.Generation, sender.record.Head.Generation, taker.Generation = ranges[0], ranges[0], ranges[1]
		from.giveHeads(t, to)
		held := to.stands(taker, &taker.newest().Head)
		taker.Generation++
		if !held || to.stands(taker, &taker.newest().Head) {
			t.Errorf("with the ranges %v the head has the generation %d", ranges, taker.newest().Head.Generation)
		}
	}
}
