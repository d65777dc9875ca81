package schedule

import (
	"slices"
	"testing"
	"time"
)

// busyWorld has a port that takes a tenth of a second to call every branch, and knows the questions about 30 prefixes.
func busyWorld(t *testing.T, config Config) (w *world, wait *time.Duration) {
	wait = new(time.Duration)
	config.Backlog = func() time.Duration { return *wait }
	w = newWorld(config)
	w.port = Port{Packets: 400, Bytes: 1e9}
	for range 20 {
		w.add(600*time.Millisecond, 100_000, "west", 10)
	}
	w.observe()
	for i := range 30 {
		w.await(t, &Question{K: 3, Selection: under("k", i)})
	}
	w.run(time.Minute)
	return w, wait
}

// startOrder runs until the questions are answered. It returns them in the order in which they started, and the most reads that were open.
func (w *world) startOrder(t *testing.T, asked []*Question) (started []*Question, mostReads int) {
	left := len(asked)
	w.answered = func(a Answer) {
		left--
		if a.Err != nil || !a.Outcome.Verdict.Exact() {
			t.Errorf("%+v got %+v, %v", a.Question.Selection, a.Outcome, a.Err)
		}
	}
	for _, q := range asked {
		w.Ask(w.now, q)
	}
	for end := w.now.Add(time.Minute); left > 0 && w.now.Before(end); w.run(10 * time.Millisecond) {
		open := 0
		for _, j := range w.jobs {
			if j.started {
				open += j.openReads(w.now, w.coreWait)
			}
		}
		mostReads = max(mostReads, open)
	}
	if left > 0 {
		t.Fatalf("%d questions have no answer", left)
	}
	return slices.SortedStableFunc(slices.Values(asked), func(a, b *Question) int { return a.job.start.Compare(b.job.start) }), mostReads
}

func familiarRush() (asked []*Question) {
	for i := range 29 {
		asked = append(asked, &Question{K: 3, Selection: under("k", i)})
	}
	return asked
}

func TestFewerJobsAreUnderWayWhileRepliesWaitForTheCores(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, since, now time.Duration
		most               int
	}{
		"idle cores":        {0, 0, 0, 29 * 20},
		"full a minute ago": {time.Second, time.Minute, 0, 29 * 20},
		"full a moment ago": {time.Second, 0, 0, 7 * 20},
		"full cores":        {time.Second, 0, time.Second, 3 * 20},
	} {
		w, wait := busyWorld(t, Config{NoUpkeep: true})
		*wait = c.before
		w.await(t, &Question{K: 3, Selection: under("k", 29)})
		*wait = c.now
		w.run(c.since)
		if _, open := w.startOrder(t, familiarRush()); open > c.most || open < c.most/2 {
			t.Errorf("%s: up to %d reads are open, want about %d", name, open, c.most)
		}
	}
}

func TestSomeQuestionsPassARushThatWaitsForTheCores(t *testing.T) {
	t.Parallel()
	for name, q := range map[string]*Question{
		"a first-time one":           {K: 3, Selection: under("k", 99)},
		"one that waited elsewhere":  {K: 3, Selection: under("k", 29), Waited: time.Second},
		"another asker's, last come": {K: 3, Selection: under("k", 29), Asker: "other"},
	} {
		w, wait := busyWorld(t, Config{NoUpkeep: true})
		*wait = time.Second
		w.await(t, &Question{K: 3, Selection: under("k", 98)})
		*wait = 0
		started, _ := w.startOrder(t, append(familiarRush(), q))
		if place := slices.Index(started, q); place > 7 {
			t.Errorf("%s starts in place %d", name, place)
		}
	}
}

func TestCallsToSilentBranchesHoldUpNoOtherQuestion(t *testing.T) {
	t.Parallel()
	for _, waits := range []time.Duration{0, time.Second} {
		w, wait := busyWorld(t, Config{NoUpkeep: true})
		for range 20 {
			w.add(600*time.Millisecond, 100_000, "east", 10)
		}
		w.observe()
		*wait = waits
		for _, site := range w.sites[:20] {
			site.silent = true
		}
		for i := range 10 {
			w.Ask(w.now, &Question{K: 3, Selection: under("k", i), Where: in("region", "west"), Wait: time.Minute})
		}
		w.run(8 * time.Second)
		if a, took := w.await(t, &Question{K: 3, Where: in("region", "east")}); len(a.Missing) > 0 || took > 5*time.Second {
			t.Errorf("with a wait of %v for a core, the healthy branches' answer took %v and lacks %v", waits, took, a.Missing)
		}
	}
}

func TestAWaitForTheCoresIsNotBlamedOnTheBranches(t *testing.T) {
	t.Parallel()
	for _, waits := range []time.Duration{0, 3 * time.Second} {
		w, wait := busyWorld(t, Config{NoUpkeep: true})
		*wait = waits
		w.delayRounds(3*time.Second, 3*time.Second)
		var asked []*Question
		for range 5 {
			asked = append(asked, &Question{K: 3, Cold: true, Wait: defaultBudget})
		}
		w.startOrder(t, asked)
		w.run(time.Second)
		if drag := dragOn(w.roster); drag > 1.1 == (waits > 0) {
			t.Errorf("replies take 3 s, of which %v at the coordinator, and the drag is %.2f", waits, drag)
		}
	}
}

func TestUpkeepWaitsWithQuestionsForTheCores(t *testing.T) {
	t.Parallel()
	w, wait := busyWorld(t, Config{})
	*wait = time.Second
	w.await(t, &Question{K: 3, Selection: under("k", 29)})
	for _, q := range familiarRush() {
		w.Ask(w.now, q)
	}
	w.run(2 * time.Second)
	watched := w.watched
	w.run(4 * time.Second)
	if !w.lacksCores(w.now) || w.watched != watched {
		t.Errorf("the last watch began %v ago", w.now.Sub(w.watched))
	}
	w.run(2 * time.Minute)
	if w.now.Sub(w.watched) > 10*time.Second {
		t.Error("the watches have not begun again")
	}
}
