package schedule

import (
	"testing"
	"time"
)

func TestEvidenceFromWidespreadTroubleIsDoubtedForAWhile(t *testing.T) {
	t.Parallel()
	const troubleAt = 30 * time.Second
	for name, test := range map[string]struct {
		troubled         int
		slowsAt, askedAt time.Duration // after the trouble, which lasts 2 s
		delay            time.Duration
		exact            bool
	}{
		"it slows in the trouble":        {wideLinks, time.Second, 20 * time.Second, 3 * time.Second, true},
		"it slows as the trouble begins": {wideLinks, -2 * time.Second, time.Second, 3 * time.Second, true},
		"few links are in trouble":       {wideLinks - 1, time.Second, 20 * time.Second, 3 * time.Second, false},
		"it had slowed before":           {wideLinks, -20 * time.Second, time.Second, 3 * time.Second, false},
		"it slows well after":            {wideLinks, 15 * time.Second, 20 * time.Second, 3 * time.Second, false},
		"it stays slow":                  {wideLinks, time.Second, time.Minute, 3 * time.Second, false},
		"it never answers":               {wideLinks, time.Second, 20 * time.Second, time.Hour, false},
	} {
		w := newWorld(Config{NoUpkeep: true})
		for range 2 * wideLinks {
			w.add(200*time.Millisecond, 512, "west", 5)
		}
		w.await(t, &Question{K: 3})
		slow := w.sites[0]
		w.after(troubleAt, func() { w.troubled = test.troubled; w.observe() })
		w.after(troubleAt+2*time.Second, func() { w.troubled = 0; w.observe() })
		w.after(troubleAt+test.slowsAt, func() { slow.Slowed, slow.lagging, slow.delay = true, true, test.delay; w.observe() })
		w.run(troubleAt + test.askedAt)
		all, q := w.record(), w.put(Question{K: 3})
		w.run(time.Minute)
		if g := all[q]; g.Answer == nil || g.exact() != test.exact || g.wait > doubtedTime+time.Second {
			t.Errorf("%s: %v", name, g)
		}
	}
}

// A host that stands still for a moment troubles all its links, and harms none.
func TestAFailingBranchIsNotWaitedForOnceTheTroubleCannotExplainIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stalls, silent bool
	}{
		"it slows in a stall":                     {true, false},
		"it falls silent in a stall":              {true, true},
		"it falls silent while many lose packets": {false, true},
	} {
		w := newWorld(Config{NoUpkeep: true})
		for range 2 * wideLinks {
			w.add(200*time.Millisecond, 512, "west", 5)
		}
		w.await(t, &Question{K: 3})
		w.troubled, w.stalls = wideLinks, test.stalls
		w.observe()
		w.run(3 * time.Second)
		if s := w.sites[0]; test.silent {
			s.silent = true
		} else {
			s.Slowed, s.lagging, s.delay = true, true, time.Hour
		}
		w.troubled = 0
		w.observe()
		w.run(time.Second)
		if a, took := w.await(t, &Question{K: 3}); len(a.Missing) != 1 || took > 3*time.Second {
			t.Errorf("%s: after %v, missing: %+v", name, took, a.Missing)
		}
	}
}

func TestBranchesThatAreSilentOnlyWhileTheTroubleLastsAreWaitedFor(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{time.Second, 5 * time.Second} {
		w := worldWithOneDown(t, 3)
		for _, s := range w.sites[2:12] {
			s.queued, s.delay = true, lasts+300*time.Millisecond
		}
		began := w.now
		w.config.Progress = func(c *Call) Progress { return Progress{Silence: w.now.Sub(began), Unanswered: 2} }
		w.troubled, w.stalls = wideLinks, true
		w.observe()
		w.after(lasts+400*time.Millisecond, func() { w.troubled = 0; w.observe() })
		if a, _ := w.await(t, &Question{K: 3}); len(a.Missing) != 1 {
			t.Errorf("in trouble of %v, %d are missing", lasts, len(a.Missing))
		}
	}
}

func TestAnIncompleteAnswerStopsDoubtingABranchThatLagsOnEveryCall(t *testing.T) {
	t.Parallel()
	for _, steadily := range []bool{true, false} {
		w := worldWithOneDown(t, 3)
		w.troubled = wideLinks
		w.observe()
		w.run(time.Second)
		slow, lacking := w.sites[0], 0
		slow.Slowed, slow.lagging = true, true
		w.observe()
		for i := range 8 {
			slow.delay = 3 * time.Second
			if !steadily && i%2 == 1 {
				slow.delay = 0
			}
			a, _ := w.await(t, &Question{K: 3})
			lacking += len(a.Missing) - 1
		}
		if steadily && (lacking < 5 || lacking > 7) || !steadily && lacking > 0 {
			t.Errorf("lagging steadily: %v; %d answers of 8 lack it", steadily, lacking)
		}
	}
}
