package schedule

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Planning uses up most of the wait, as on busy cores. The only branch then lists its items without a pause, for longer than is left.
func TestTimeSpentOnPlanningMakesNoWorkingBranchLate(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(10*time.Millisecond, 100_000, "west", 300)
	w.planning, w.sites[0].working = 45*time.Second, true
	w.sent = func([]*Call) {
		w.planning, w.sites[0].delay = 0, max(0, w.origin.Add(75*time.Second).Sub(w.now))
	}
	all, q := w.record(), w.put(Question{K: 3, Wait: time.Minute})
	w.run(3 * time.Minute)
	if !all[q].exact() {
		t.Error(all[q])
	}
}

func TestARogueThatClaimsASlowLinkGetsNoQuestionRefusedInASmallFleet(t *testing.T) {
	t.Parallel()
	for _, branches := range []int{2, 10, stragglers - 1} {
		w := newWorld(Config{NoUpkeep: true})
		for range branches {
			w.add(200*time.Millisecond, 512, "west", 100)
		}
		// It says that its link is very slow and has seven coordinators, and then answers as fast as any.
		rogue, real := w.sites[0], w.sites[0].Link
		rogue.Link.Up, rogue.Link.Share, rogue.Link.UpCredit = 900, real.Share/7, 0
		w.observe()
		rogue.Link = real
		all := w.record()
		for i := range 20 {
			w.put(Question{Selection: under("/", i%10, "/"), K: 20, Cold: true})
		}
		w.run(2 * time.Minute)
		for _, g := range all {
			if g.err != nil || len(g.Missing) > 1 || len(g.Missing) == 1 && g.Missing[0].Branch != rogue.Name {
				t.Fatalf("of %d branches: %v", branches, g)
			}
		}
	}
}

// slowProcessors has fast links, but each branch takes a while over each read, one after another. That is in no job's cost.
func slowProcessors() *world {
	w := newWorld(Config{NoUpkeep: true})
	for range 3 {
		w.add(200*time.Millisecond, 512, "west", 50)
	}
	var busyUntil [3]time.Time
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			busyUntil[c.Place] = later(busyUntil[c.Place], w.now).Add(time.Duration(len(c.parts)) * 400 * time.Millisecond)
			w.sites[c.Place].working, w.sites[c.Place].delay = true, busyUntil[c.Place].Sub(w.now)
		}
	}
	return w
}

func TestAnOverloadOfTheBranchesProcessorsMakesNoneLate(t *testing.T) {
	t.Parallel()
	w := slowProcessors()
	all := w.record()
	for i := range 600 {
		w.put(Question{K: 100, Cold: true, Asker: fmt.Sprint(i % 5)})
		w.run(250 * time.Millisecond)
	}
	w.run(2 * time.Minute)
	exact, incomplete := 0, 0
	for _, g := range all {
		if g.exact() {
			exact++
		} else if !errors.Is(g.err, ErrBusy) || g.wait > 0 {
			incomplete++
		}
	}
	if incomplete > 0 || exact < 100 {
		t.Errorf("%d answers were exact, and %d were not", exact, incomplete)
	}
}

// The same, but the questions come all at once, before any has shown how slow the branches are.
func TestAFirstBurstOnSlowProcessorsMakesNoBranchLate(t *testing.T) {
	t.Parallel()
	w := slowProcessors()
	all := w.record()
	for i := range 200 {
		w.put(Question{K: 100, Cold: true, Asker: fmt.Sprint(i % 5)})
	}
	w.run(2 * time.Minute)
	for _, g := range all {
		if g.err == nil && !g.exact() {
			t.Fatal(g)
		}
	}
}

func TestARepeatedQuestionIsNotRefusedForTheWaitThatItHasSpent(t *testing.T) {
	t.Parallel()
	for _, repeated := range []bool{false, true} {
		w, q := slowWorld(), Question{K: 100, Cold: true, Wait: 3 * time.Second}
		for range 20 {
			w.put(q)
		}
		w.run(0)
		if repeated {
			q.Sequel = true
			q.Spend(w.now, 3*time.Second)
		}
		all, asked := w.record(), w.put(q)
		w.run(time.Minute)
		if g, ended := all[asked]; !ended || (g.err == nil) != repeated {
			t.Errorf("repeated: %t, and it got %v", repeated, g)
		}
	}
}

// Small questions come faster than they can be served, and take each place in the queue as it frees.
func TestALargeQuestionThatIsAskedAgainIsAdmittedInAFlood(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		askers int
		every  time.Duration
	}{
		"of its own asker": {1, time.Second}, "of many askers": {30, time.Second}, "asked by a panel": {1, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, n := slowWorld(), 0
			all := w.record()
			flood := func(d time.Duration) {
				for end := w.now.Add(d); w.now.Before(end); n++ {
					w.put(Question{K: 100, Cold: true, Asker: fmt.Sprint(n % c.askers), Where: in("region", "west", fmt.Sprint(n))})
					w.run(125 * time.Millisecond)
				}
			}
			flood(40 * time.Second)
			for since := w.now; w.now.Sub(since) < 2*time.Minute; flood(c.every) {
				if q := w.put(Question{K: 1500, Cold: true, Asker: "0"}); q.job != nil {
					flood(70 * time.Second)
					if !all[q].exact() {
						t.Error(all[q])
					}
					return
				}
			}
			t.Error("it has been refused for two minutes")
		})
	}
}

func TestClaimsThatNobodyAsksAgainRefuseNoQuestion(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	for range 10 {
		for i := range 30 {
			w.put(Question{K: 1000 + i, Cold: true})
		}
		w.run(time.Second)
	}
	if len(w.claims) == 0 {
		t.Fatal("nothing was refused")
	}
	w.run(time.Minute)
	if a, _ := w.await(t, &Question{K: 1500, Cold: true}); a.Status != client.Exact {
		t.Errorf("missing: %+v", a.Missing)
	}
	w.run(claimLife)
	if len(w.claims) > 0 {
		t.Errorf("%d claims are left", len(w.claims))
	}
}

// A script asks more than there are pins for, tries again a minute later, and ends.
func TestClaimsForPinsLeaveAnIdleCoordinatorOpenToTheirAsker(t *testing.T) {
	t.Parallel()
	w, _ := twoRegions(Config{NoUpkeep: true})
	for range 2 {
		for i := range 2 * mostPins {
			w.put(Question{Key: fmt.Sprint("/", i)})
		}
		w.run(time.Minute)
	}
	all, q := w.record(), w.put(Question{K: 10})
	w.run(10 * time.Second)
	if !all[q].exact() {
		t.Errorf("with %d claims and no job: %v", len(w.claims), all[q])
	}
}

func TestALongWaitForOneBranchGetsNoLaterQuestionRefused(t *testing.T) {
	t.Parallel()
	refused := func(pause time.Duration, set func(*site, bool)) (n int) {
		w := slowWorld()
		all, q := w.record(), w.put(Question{K: 10, Wait: time.Hour})
		w.sites[0].delay += pause
		set(w.sites[0], true)
		w.run(time.Second)
		w.sites[0].delay -= pause
		set(w.sites[0], false)
		w.run(pause + 15*time.Second)
		if !all[q].exact() {
			t.Fatal(all[q])
		}
		for range 20 {
			w.put(Question{K: 100, Cold: true})
		}
		w.run(time.Minute)
		for _, g := range all {
			if !g.exact() {
				n++
			}
		}
		return n
	}
	for name, set := range map[string]func(*site, bool){"a reply that trickles": func(*site, bool) {}, "a pause": func(s *site, paused bool) { s.queued = !paused }} {
		if usual, after := refused(0, set), refused(20*time.Minute, set); after > usual {
			t.Errorf("after %s, %d of 20 questions are refused, and otherwise %d", name, after, usual)
		}
	}
}
