package schedule

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/window"
)

var forgetfulLives = flag.Uint64("forgetful-lives", 12, "how many coordinators to put through evictions and kills")

// A disk has the files that a world has saved, by name.
type disk map[string]File

func (d disk) write(files []File) {
	for _, file := range files {
		d[file.Name] = file
		if file.Write == nil {
			delete(d, file.Name)
		}
	}
}

func (d disk) files() (files []File) {
	for _, name := range slices.Sorted(maps.Keys(d)) {
		files = append(files, d[name])
	}
	return files
}

func (w *world) unsavedHeads() []File {
	if file, due := w.UnsavedHeads(false); due {
		return []File{file}
	}
	return nil
}

func (s *site) teller() *outline.Teller {
	if s.recaps == nil || s.recapped != s.Epoch {
		s.recaps, s.recapped = &outline.Teller{}, s.Epoch
	}
	return s.recaps
}

// A timeless is a snapshot of a site, which has all its counts in every window that is open.
type timeless struct {
	*site
	now  time.Time
	hour int64
}

func (p *timeless) Recap() item.Recap {
	step := window.Step(p.hour)
	r := item.Recap{Step: p.now.Unix() / step * step, Edges: item.Edges{{Time: item.NoWindow}, {Time: item.NoStart}}}
	for _, edge := range window.Edges(r.Step, p.hour) {
		r.Edges = append(r.Edges, item.Edge{Time: edge, Seq: p.ticks(edge)})
	}
	var most, sum uint64
	for _, value := range p.counts {
		most, sum = max(most, value), sum+value
	}
	for _, e := range p.forged {
		most, sum = max(most, e.Value), sum+e.Value
	}
	r.Roofs = []item.Roof{{Open: true}}
	for counter := range item.MaxCounters {
		r.Roofs[0].Most[counter], r.Roofs[0].Sum[counter] = item.LevelAbove(most), item.LevelAbove(sum)
	}
	return r
}

func (p *timeless) End() lineage.Tip {
	return lineage.Tip{Point: lineage.Point{Run: lineage.Root, Seq: 1 + p.batches}}
}

func (p *timeless) LeadsThrough(end lineage.Tip) bool { return end.Seq <= 1+p.batches }

// Nor may a question that has had it find it unbounded.
func TestNoQuestionGoesBackToAnOlderSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range *forgetfulLives {
		dice := rand.New(rand.NewPCG(seed, 136))
		w, d := newWorld(Config{NoUpkeep: seed%3 == 0, Seed: seed}), disk{}
		w.now = w.now.Add(time.Hour)
		for _, region := range []string{"north", "south", "south"} {
			w.add(300*time.Millisecond, 2000, region, 10)
		}
		used := map[item.Selection]uint64{}
		var story []string
	life:
		for range 120 {
			away := w.sites[1]
			switch n := dice.IntN(20); {
			case n < 9:
				q := Question{K: []int{1, 1, 200}[dice.IntN(3)], Selection: item.Selection{Prefix: []string{"", "/", "/0/", "/1/"}[dice.IntN(4)]}}
				if seed%2 == 1 {
					q.Selection.Since = w.now.Add(-time.Duration(15+5*dice.IntN(2)) * time.Minute).Truncate(5 * time.Minute).Unix()
				}
				got, before := w.countedAt(t, q, away), used[q.Selection]
				story = append(story, fmt.Sprintf("top %d of %q since %d: seq %d", q.K, q.Selection.Prefix, q.Selection.Since, got))
				if got < before {
					t.Errorf("seed %d: it had been counted at seq %d: %s", seed, before, strings.Join(story, "; "))
					break life
				}
				used[q.Selection] = max(got, before)
				d.write(w.unsavedHeads())
				if away.Absence == nil {
					away.count("/0/new", 1000)
				}
			case n < 12 && away.Absence == nil:
				story = append(story, "away")
				w.takeAway(away)
			case n < 12:
				story = append(story, "back")
				away.Absence = nil
				w.observe()
			case n < 14:
				story = append(story, "evict")
				if idle := w.idleViews(w.now); len(idle) > 0 {
					w.shrink(idle[dice.IntN(len(idle))], []func(*view){w.halve, w.empty, w.forget}[dice.IntN(3)])
				}
			case n < 16:
				story = append(story, "save")
				d.write(w.Unsaved(w.now, false))
			case n < 17:
				story = append(story, "kill")
				files := w.unsavedHeads()
				d.write(files[:dice.IntN(len(files)+1)])
				w = w.restart(t, d.files())
			case n < 19:
				story = append(story, "wait")
				w.run(time.Duration(dice.IntN(150)) * time.Second)
				if seed%4 < 2 { // nothing waits for that save, so a kill may come first
					d.write(w.UnsavedRecords(w.now, false))
				}
			}
		}
	}
}

// cacheWatch returns a test that the cache has grown, since it was first called, by no more than the part that guesses may keep.
func (w *world) cacheWatch() func(*testing.T) {
	var first int
	return func(t *testing.T) {
		t.Helper()
		first = cmp.Or(first, w.cacheBytes())
		if w.cacheBytes() > min(w.memory()/2, first+w.memory()/guessesPart) {
			t.Fatalf("%d bytes of %d cannot be freed, after %d at first", w.cacheBytes(), w.memory(), first)
		}
	}
}

func TestWhatIsForgottenTakesNoMemory(t *testing.T) {
	t.Parallel()
	w, away, q, want := newerUnderAPrefix(t, Config{Memory: 8 << 20})
	w.makeRoom(w.now, w.memory())
	wantNoGrowth := w.cacheWatch()
	for i := range 200 {
		w.sites[0].count("/0/new", 1)
		w.countedAt(t, Question{K: 1, Selection: item.Selection{Prefix: fmt.Sprint("/0/", i), Depth: 1}}, away)
		w.makeRoom(w.now, w.memory())
		wantNoGrowth(t)
	}
	if got := w.countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}

func TestABranchIsBoundedAtAReportThatWasForgottenBeforeARestart(t *testing.T) {
	t.Parallel()
	w, away, q, want := newerUnderAPrefix(t, Config{})
	d := disk{}
	w.makeRoom(w.now, w.memory())
	d.write(w.unsavedHeads())
	d.write(slices.Concat(w.Unsaved(w.now, true), w.unsavedHeads()))
	w = w.restart(t, d.files())
	if got := w.countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
	away.Absence = nil
	w.observe()
	w.run(2 * standingRefresh)
	w.takeAway(away)
	if got := w.countedAt(t, q, away); got != 1+away.batches {
		t.Errorf("it counts at seq %d, want %d", got, 1+away.batches)
	}
}

// The answers of a dashboard come one after another, but from the same calls.
func TestHeadsThatWereSavedAfterAJobsLastReplyServeItsAnswer(t *testing.T) {
	t.Parallel()
	for _, afterLastReply := range []bool{false, true} {
		w := newWorld(Config{NoUpkeep: true})
		w.add(100*time.Millisecond, 1000, "west", 10)
		w.add(300*time.Millisecond, 1000, "west", 10)
		w.askAll(1)
		w.planning = time.Second
		q := w.put(Question{K: 100, Selection: item.Selection{Prefix: "/1/"}})
		for j := q.job; len(j.rounds) == 0 || j.rounds[0].Answered == 0 || afterLastReply && !j.planning; {
			w.run(10 * time.Millisecond)
		}
		w.UnsavedHeads(true)
		w.run(time.Minute)
		if _, due := w.UnsavedHeads(false); due == afterLastReply || len(q.job.rounds) != 1 {
			t.Errorf("saved after the last reply of %d rounds: %t; due again: %t", len(q.job.rounds), afterLastReply, due)
		}
	}
}
