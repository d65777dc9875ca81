package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

func (w *world) bringBack(s *site) {
	s.Absence = nil
	w.observe()
}

func TestABranchThatIsBackForAMomentAfterHoursStaysBounded(t *testing.T) {
	t.Parallel()
	w, away, q, want := newerUnderAPrefix(t, Config{})
	w.makeRoom(w.now, w.memory())
	w.run(2*viewLife + time.Minute)
	away.silent = true
	w.bringBack(away)
	w.run(time.Second)
	w.takeAway(away)
	if all, got := w.countedAt(t, Question{K: 1}, away), w.countedAt(t, q, away); all == 0 || got != want {
		t.Errorf("it counts at seq %d, and under the prefix at %d, want %d", all, got, want)
	}
}

// floodWithPrefixes evicts so many views, each of which has a branch at a newer snapshot than the view of all keys. The branch then goes away.
func floodWithPrefixes(t *testing.T, views int) {
	w, away := twoRegions(Config{Memory: 8 << 20})
	w.run(time.Minute)
	away.count("/0/new", 1)
	wantNoGrowth := w.cacheWatch()
	for i := range views {
		w.put(Question{K: 1, Selection: under("/0/", i)})
		w.run(500 * time.Millisecond)
		w.makeRoom(w.now, w.memory())
		wantNoGrowth(t)
	}
	w.takeAway(away)
	if all, first := w.countedAt(t, Question{K: 1}, away), w.countedAt(t, Question{K: 1, Selection: under("/0/", 0)}, away); all == 0 || first != 1+away.batches {
		t.Errorf("it counts at seq %d, and under the first prefix at %d", all, first)
	}
}

func TestARushOfEvictionsLeavesAMissingBranchBounded(t *testing.T) {
	t.Parallel()
	floodWithPrefixes(t, 30)
}

func TestAFloodOfEvictionsLeavesAMissingBranchBounded(t *testing.T) {
	t.Parallel()
	floodWithPrefixes(t, 100)
}

// The flood evicts views that were read while there was room, and goes on after the branch has gone away.
func TestAFloodDuringAnOutageLeavesAMissingBranchBounded(t *testing.T) {
	t.Parallel()
	for _, views := range []int{1, 10, 30, 100} {
		t.Run(fmt.Sprint(views), func(t *testing.T) {
			w, away := twoRegions(Config{Memory: 8 << 20})
			w.run(time.Minute)
			ask := func(selection item.Selection) {
				w.put(Question{K: 1, Selection: selection})
				w.run(500 * time.Millisecond)
			}
			w.Scheduler.config.NoUpkeep = true
			w.run(5 * time.Second)
			for i := range views {
				away.count("/0/new", 1)
				ask(under("/0/", i, "/"))
				ask(item.Selection{Prefix: fmt.Sprint("/0/", i), Depth: 1})
			}
			away.count("/0/new", 1)
			ask(under("/0/"))
			w.run(5 * time.Second)
			w.takeAway(away)
			// Each of these has the last report as its stand-in.
			for i := range 200 {
				ask(under("/0/x", i))
				w.makeRoom(w.now, w.memory())
			}
			d := disk{}
			d.write(slices.Concat(w.Unsaved(w.now, true), w.unsavedHeads()))
			for _, w := range []*world{w, w.restart(t, d.files())} {
				if all, last := w.countedAt(t, Question{K: 1}, away), w.countedAt(t, Question{K: 1, Selection: under("/0/")}, away); all == 0 || last != 1+away.batches {
					t.Errorf("it counts at seq %d, and under the last prefix at %d of %d", all, last, 1+away.batches)
				}
			}
		})
	}
}

// Roofs give no lower bounds.
func TestRoofsAreALastResort(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{Memory: 8 << 20})
	w.run(time.Minute)
	want := w.countedAt(t, Question{K: 1}, away)
	w.Scheduler.config.NoUpkeep = true
	w.run(5 * time.Second)
	away.count("/0/new", 1)
	for i := range 20 {
		w.countedAt(t, Question{K: 1, Selection: under("/0/", i)}, away)
	}
	w.takeAway(away)
	if got := w.countedAt(t, Question{K: 1}, away); got != want {
		t.Errorf("it counts at seq %d, and its report on all keys is of %d", got, want)
	}
}

// Marks hold no seq, so a branch that has lied about its own owes nothing once it is honest again.
func TestAFalseSeqThatWasForgottenDoesNotLast(t *testing.T) {
	t.Parallel()
	for _, selection := range []item.Selection{{}, {Depth: 1}} {
		t.Run(fmt.Sprint(selection.Depth), func(t *testing.T) {
			w, rogue := twoRegions(Config{NoUpkeep: true})
			q, d := Question{K: 1, Selection: selection}, disk{}
			rogue.batches = 1 << 60
			w.countedAt(t, q, rogue)
			w.makeRoom(w.now, w.memory())
			rogue.batches = 5
			for range 2 {
				rogue.Epoch++
				rogue.count("/0/new", 1000)
				w.bringBack(rogue)
				want := w.countedAt(t, q, rogue)
				w.takeAway(rogue)
				d.write(w.unsavedHeads())
				for _, w := range []*world{w, w.restart(t, d.files())} {
					if got := w.countedAt(t, q, rogue); got != want {
						t.Errorf("it counts at seq %d, want %d", got, want)
					}
				}
			}
			// What is forgotten from then on is still not undone.
			w.bringBack(rogue)
			rogue.count("/0/new", 1000)
			want := w.countedAt(t, Question{K: 200, Selection: selection}, rogue)
			w.shrink(w.all[viewKey{Keys: selection, Tier: 1}], w.forget)
			w.takeAway(rogue)
			if got := w.countedAt(t, q, rogue); got != want {
				t.Errorf("it counts at seq %d, although it has been read at %d", got, want)
			}
		})
	}
}

func TestRoofsWithAFalseSeqDoNotPassForNewerAfterARestart(t *testing.T) {
	t.Parallel()
	w, rogue := twoRegions(Config{NoUpkeep: true})
	rogue.batches = 1 << 60
	w.countedAt(t, Question{K: 1}, rogue)
	d := disk{}
	d.write(w.unsavedHeads())
	rogue.Epoch, rogue.batches = 2, 5
	w.observe()
	want := w.countedAt(t, Question{K: 1}, rogue)
	d.write(w.unsavedHeads())
	w.takeAway(rogue)
	if got := w.restart(t, d.files()).countedAt(t, Question{K: 1}, rogue); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}

func TestAForgottenReportLeavesRoomForWhatAFullBranchCouldNotName(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true})
	unnamed := item.Unnamed{byte(item.LevelOf(1 << 40))}
	away.counts["unnamed"], away.unnamed = 1<<40, "unnamed"
	away.lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
		tell.Unnamed = []byte{byte(unnamed.Amount(0))}
		return 0
	}
	q, d := Question{K: 1, Selection: item.Selection{Depth: 1}}, disk{}
	w.countedAt(t, q, away)
	w.makeRoom(w.now, w.memory())
	w.takeAway(away)
	d.write(slices.Concat(w.Unsaved(w.now, false), w.unsavedHeads()))
	for _, w := range []*world{w, w.restart(t, d.files())} {
		if a, _ := w.await(t, new(q)); a.UnlistedUpper == nil || *a.UnlistedUpper < 1<<40 {
			t.Errorf("%+v", a)
		}
	}
}

// The older report seems to be the later one, but its window had not ended, so its seq was not the last.
func TestAClockThatIsSetBackLiftsNoReportOverOneThatWasForgotten(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true})
	q := Question{K: 1, Selection: item.Selection{Until: w.now.Add(time.Hour).Unix()}}
	away.clockMillis = w.now.UnixMilli()
	w.countedAt(t, q, away)
	away.clockMillis -= 1000
	away.count("/0/new", 5_000_000)
	want := w.countedAt(t, Question{K: 200, Selection: q.Selection}, away)
	w.shrink(w.all[w.keyOf(&Question{K: 200, Selection: q.Selection, arrived: w.now})], w.forget)
	w.takeAway(away)
	if got := w.countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, although it has been read at %d", got, want)
	}
}

func TestABranchThatWasOnceSetBackStaysBoundedAfterAPlainRestart(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{})
	away.batches = 1 << 60
	w.countedAt(t, Question{K: 1, Selection: under("/0/", 0)}, away)
	w.makeRoom(w.now, w.memory())
	away.batches = 5
	for range 2 {
		away.Epoch++
		w.bringBack(away)
		w.countedAt(t, Question{K: 1, Selection: under("/1/", 0)}, away)
		w.run(2 * standingRefresh)
		w.takeAway(away)
		if got := w.countedAt(t, Question{K: 1, Selection: under("/2/", 0)}, away); got != 6 {
			t.Errorf("in epoch %d it counts at seq %d, want 6", away.Epoch, got)
		}
	}
}

// The branch's roof stands in for two views. Each is evicted in turn.
func TestAnEvictedStandInStillBoundsTheQuestionsThatUsedIt(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true, Counters: 2})
	by := func(counter int, prefix string) Question {
		return Question{K: 1, Selection: item.Selection{Counter: counter, Prefix: prefix}}
	}
	w.countedAt(t, by(1, "/0/c/"), away)
	w.makeRoom(w.now, w.memory())
	away.count("/0/c/d/new", 100_000)
	w.countedAt(t, by(0, "/0/c/d/"), away)
	w.takeAway(away)
	w.countedAt(t, by(1, "/0/"), away)
	want := w.countedAt(t, by(1, "/0/c/d/"), away)
	w.countedAt(t, by(1, "/1/"), away)
	if want != 1+away.batches {
		t.Fatalf("it counts at seq %d, so its own roof did not stand in", want)
	}
	w.shrink(w.all[viewKey{Keys: by(1, "/1/").Selection}], w.forget)
	w.makeRoom(w.now, w.memory())
	d := disk{}
	d.write(slices.Concat(w.Unsaved(w.now, true), w.unsavedHeads()))
	for _, w := range []*world{w, w.restart(t, d.files())} {
		if got := w.countedAt(t, by(1, "/0/c/d/"), away); got != want {
			t.Errorf("it counts at seq %d, although the same question has had it at %d", got, want)
		}
	}
}

// The next process has no room for the reports.
func TestAMissingBranchStaysBoundedAfterAStartWithMuchLessMemory(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{})
	w.run(time.Minute)
	w.Scheduler.config.NoUpkeep = true
	w.run(5 * time.Second)
	away.count("/0/new", 1)
	d := disk{}
	for i := range 600 {
		w.countedAt(t, Question{K: 1, Selection: under("/0/", i)}, away)
	}
	w.takeAway(away)
	d.write(slices.Concat(w.Unsaved(w.now, true), w.unsavedHeads()))
	for _, memory := range []int{w.config.Memory, 8 << 20} {
		w.config.Memory = memory
		if w.restart(t, d.files()).countedAt(t, Question{K: 1}, away) == 0 {
			t.Errorf("with a memory of %d it is unbounded", memory)
		}
	}
}

// A survey drops the listing of one that is off the roster.
func TestAMissingBranchStaysBoundedAfterASpellOffTheRoster(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		if !isBoundedAfterASpell(t, removed, 10*time.Minute) {
			t.Errorf("with removed=%t it is unbounded", removed)
		}
	}
}

func TestAMissingBranchStaysBoundedAfterALongSpellOffTheRoster(t *testing.T) {
	t.Parallel()
	if !isBoundedAfterASpell(t, true, 2*viewLife) {
		t.Error("it is unbounded")
	}
}

// A whole fleet has just left the roster, and its listings do not all fit.
func TestFormerBranchesListingsKeepToTheirPartOfTheMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{Counters: 2})
	for range 40 {
		w.add(300*time.Millisecond, 2000, "north", 200)
	}
	w.run(time.Minute)
	c := &w.counters[0]
	if kept := w.former(w.now, c, nil); len(kept) != len(w.sites) {
		t.Fatalf("with room for all, %d listings of %d are kept", len(kept), len(w.sites))
	}
	w.config.Memory = 16 << 20
	kept, bytes, room := w.former(w.now, c, nil), 0, w.memory()/formerPart/len(w.counters)
	for _, number := range kept {
		bytes += c.catalogue.BytesOf(number)
	}
	if bytes > room || bytes < room/2 || len(kept) == len(w.sites) {
		t.Errorf("%d listings of %d are kept, in %d bytes of %d", len(kept), len(w.sites), bytes, room)
	}
}

// isBoundedAfterASpell asks by a counter that has no view, once a branch has been away for a spell with a survey in it.
func isBoundedAfterASpell(t *testing.T, removed bool, spell time.Duration) bool {
	w, away := twoRegions(Config{Counters: item.ReadyCounters + 1})
	w.run(time.Minute)
	w.countedAt(t, Question{K: 1}, away)
	w.takeAway(away)
	w.run(time.Minute)
	all := w.sites
	if removed {
		w.sites = all[:1]
		w.observe()
	}
	w.sites[0].count("/0/new", 1<<30)
	w.run(spell)
	w.sites = all
	w.observe()
	return w.countedAt(t, Question{K: 1, Selection: item.Selection{Counter: item.ReadyCounters}}, away) != 0
}
