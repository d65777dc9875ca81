package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/wire"
)

// The old process's connection outlives it, and the call on that stays open and silent. The new process has connected before that call is given up.
func TestACallToAKilledProcessIsNoEvidenceAgainstTheNext(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	var lost *Call
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if c.Place == 0 && lost == nil {
				lost = c
			}
		}
	}
	w.config.Progress = func(c *Call) Progress {
		if c == lost {
			return Progress{Silence: w.now.Sub(c.sent)}
		}
		return w.progress(c)
	}
	killed := w.sites[0]
	killed.delay = time.Hour
	w.put(Question{K: 3})
	w.run(time.Second)
	killed.Epoch, killed.working, killed.delay = killed.Epoch+1, true, 1300*time.Millisecond
	w.observe()
	w.run(5 * time.Second)
	all, q := w.record(), w.put(Question{K: 3})
	w.run(10 * time.Second)
	if !all[q].exact() {
		t.Error(all[q])
	}
}

// One branch is down, so no answer can be exact. Another has many of our reads to work off, and falls behind all the rest.
func TestAnIncompleteAnswerWaitsForABranchThatWorksOffOurQueue(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 2 * stragglers {
		w.add(200*time.Millisecond, 512, "west", 20)
	}
	w.sites[1].Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	w.planned = func(round *plan.Round) { round.Reads[0].Up = 0.4 * w.sites[0].Link.Up }
	var busyUntil time.Time
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if c.Place == 0 {
				busyUntil = later(busyUntil, w.now).Add(400 * time.Millisecond)
				w.sites[0].queued, w.sites[0].delay = true, busyUntil.Sub(w.now)
			}
		}
	}
	all := w.record()
	for i := range 10 {
		w.put(Question{K: 3, Selection: under("/", i, "/")})
		w.run(50 * time.Millisecond)
	}
	w.run(time.Minute)
	for _, g := range all {
		if g.Answer == nil || len(g.Missing) != 1 {
			t.Error(g)
		}
	}
}

// A branch has room for only so many long lists at once. It tells the others that it is working on them.
func TestABranchThatSendsPagesIsNotOverworked(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(10*time.Millisecond, 100_000, "west", 0)
	for i := range 20_000 {
		w.sites[0].counts[fmt.Sprint("/", i)] = 7
	}
	w.sites[0].working = true
	w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) time.Duration {
		return map[bool]time.Duration{true: time.Second}[ask.Paged]
	}
	w.put(Question{K: 100, Cold: true})
	w.run(4 * mostWork)
	waiting := &Call{branch: w.roster[0]}
	w.config.Progress = func(*Call) Progress { return Progress{Work: 4 * mostWork} }
	if w.isOverworked(w.now, waiting) {
		t.Error("a call that waits behind a list is held against its branch")
	} else if !w.isOverworked(w.now.Add(2*mostWork), waiting) {
		t.Error("it is not held against a branch whose pages have stopped")
	}
}

// Its disk hangs for some reads. It answers a first round, and is the only branch that the second asks.
func TestARoundThatAsksOnlyAFailingBranchDoesNotWaitUntilTheDeadline(t *testing.T) {
	t.Parallel()
	for name, hasFailed := range map[string]bool{"it has lately hung": true, "it only has much to do": false} {
		w := rogueWorld(Config{NoUpkeep: true}, 100)
		busy, rounds := w.sites[0], 0
		if hasFailed {
			busy.working, busy.delay = true, 15*time.Second
			w.await(t, &Question{K: 3})
			w.run(15 * time.Second)
			busy.working, busy.delay = false, 0
		}
		w.planned = func(r *plan.Round) {
			rounds++
			if rounds == 2 {
				busy.working, busy.delay = true, 15*time.Second
				clear(r.Reads[1:])
			}
		}
		a, _ := w.await(t, &Question{K: 3, Cold: true, Explain: true})
		if r := a.Explain.Rounds[1]; r.Asked != 1 || (r.Answered == 0) != hasFailed || hasFailed && r.Seconds > 7 {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
