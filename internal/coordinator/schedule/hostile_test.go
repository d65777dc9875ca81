package schedule

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

type got struct {
	*client.Answer
	err  error
	wait time.Duration
}

func (g got) String() string {
	if g.Answer == nil {
		return fmt.Sprintf("%v after %v", g.err, g.wait)
	}
	var missing []string
	for _, m := range g.Missing {
		missing = append(missing, m.Branch+":"+string(m.Reason))
	}
	return fmt.Sprintf("%s after %v in %d rounds, bounded %v, missing %v", g.Status, g.wait.Round(time.Millisecond), g.Rounds, g.UnlistedUpper != nil, missing)
}

func (g got) exact() bool { return g.Answer != nil && g.Status == client.Exact }

// record keeps what comes of each question from now on.
func (w *world) record() map[*Question]got {
	all := map[*Question]got{}
	w.answered = func(a Answer) {
		g := got{err: a.Err, wait: w.now.Sub(a.Question.arrived)}
		if a.Err == nil && a.Question.Key == "" {
			g.Answer = word(a)
		}
		all[a.Question] = g
	}
	return all
}

func (w *world) put(q Question) *Question {
	w.Ask(w.now, &q)
	return &q
}

func in(label string, values ...string) map[string][]string {
	return map[string][]string{label: values}
}

func under(prefix ...any) item.Selection { return item.Selection{Prefix: fmt.Sprint(prefix...)} }

// The branch's link gives a sign every second (an empty status, or one byte of a reply), and no reply ever ends.
func TestABranchThatOnlyGivesSignsDoesNotStallEveryQuestion(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	w.sites[0].queued, w.sites[0].delay = true, time.Hour
	for i := range 4 {
		if _, wait := w.await(t, &Question{K: 3}); i > 0 && wait > 6*time.Second {
			t.Errorf("question %d waits %v for a branch that has answered none of the earlier ones", i+1, wait)
		}
	}
}

// The first round spends the whole wait on a branch that is cut off. The healthy ones then need several seconds.
func TestAWaitForOneBranchCostsNoOtherItsLaterRounds(t *testing.T) {
	t.Parallel()
	for _, absence := range []*Absence{{Reason: client.Unreachable}, nil} {
		w := newWorld(Config{NoUpkeep: true})
		for b := range 6 {
			w.add(600*time.Millisecond, 128, "west", 0)
			w.sites[b].queued = b > 0 // a long request on its way is no silence
			for i := range 4000 {
				w.sites[b].counts[fmt.Sprintf("/a/rather/long/path/of/the/usual/kind/%d/%d.mp4", b%2, i)] = uint64(1_000_000 / (i + 100))
			}
		}
		w.sites[0].silent, w.sites[0].Absence = true, absence
		w.observe()
		all, q := w.record(), w.put(Question{K: 3000, Wait: time.Minute})
		w.run(3 * time.Minute)
		if g := all[q]; g.Answer == nil || len(g.Missing) != 1 {
			t.Errorf("known to be down: %v; %v", absence != nil, g)
		}
	}
}

// The slowest link is among the last fiftieth, and no earlier report bounds its branch.
func TestOneBranchDownCostsNoHealthyBranchThatIsUnbounded(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 99 {
		w.add(200*time.Millisecond, 2000, "west", 300)
	}
	w.await(t, &Question{K: 100})
	w.add(600*time.Millisecond, 128, "west", 300)
	w.sites[0].Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	for i := range 5 {
		all, q := w.record(), w.put(Question{K: 100})
		w.run(time.Minute)
		if g := all[q]; len(g.Missing) != 1 {
			t.Errorf("question %d: %v", i+1, g)
		}
	}
}

func TestABurstOfLookupsGetsNoOtherAskerRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(600*time.Millisecond, 128, "west", 200)
	}
	all := w.record()
	for i := range 1000 {
		w.put(Question{Key: fmt.Sprint("/0/", i), Asker: "greedy"})
	}
	q := w.put(Question{K: 10, Asker: "modest"})
	w.run(time.Minute)
	if !all[q].exact() || all[q].wait > 5*time.Second {
		t.Error(all[q])
	}
}

func TestOneAskersShortWaitsLeavePinsForOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for i := range 4 {
		w.add(200*time.Millisecond, 2000, []string{"west", "east"}[i%2], 100)
	}
	w.await(t, &Question{K: 3, Where: in("region", "east")})
	w.sites[0].silent = true
	all := w.record()
	var modest []*Question
	for i := range 1200 {
		w.put(Question{Selection: under("/", i), K: 3, Asker: "greedy", Wait: 20 * time.Second})
		if i%100 == 99 {
			modest = append(modest, w.put(Question{K: 3, Where: in("region", "east"), Asker: "modest"}))
		}
		w.run(10 * time.Millisecond)
	}
	w.run(2 * time.Minute)
	for _, q := range modest {
		if !all[q].exact() || all[q].wait > 2*time.Second {
			t.Errorf("a familiar question on healthy branches: %v", all[q])
		}
	}
}

func TestOneAskerCannotFillAHealthyBranchsMemory(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true, Memory: LeastMemory}, 0)
	for i := range 3000 {
		w.sites[1].counts[fmt.Sprint("/", i)] = uint64(1_000_000 / (i + 1))
	}
	w.sites[0].silent = true
	all := w.record()
	for i := range 100 {
		w.put(Question{K: 1500 - i, Asker: "greedy", Wait: 10 * time.Minute, Where: in("name", "b00", "b01")})
		w.run(3 * time.Second)
	}
	q := w.put(Question{K: 1500, Asker: "modest", Where: in("name", "b01", "b02")})
	w.run(40 * time.Second)
	if !all[q].exact() {
		t.Errorf("%v, while jobs hold %d MB of %d", all[q], w.jobBytes>>20, w.memory()>>20)
	}
}

// Each question fits alone, so all can be exact, one after another.
func TestAskersWhoMeetBetweenRoundsLoseNoBranchToMemory(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, n := range []int{1, 2, 3, 4, 6} {
		for _, k := range []int{100, 200, 300, 600} {
			t.Run(fmt.Sprintf("%d askers, k=%d", n, k), func(t *testing.T) {
				t.Parallel()
				w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 2500)
				all := w.record()
				for i := range n {
					w.put(Question{K: k, Cold: true, Asker: fmt.Sprint(i)})
				}
				w.run(2 * time.Minute)
				for _, g := range all {
					if g.err == nil && !g.exact() {
						t.Errorf("%d askers, k=%d: %v", n, k, g)
					}
				}
			})
		}
	}
}

func TestQuestionsOnFastLinksAreNotPricedBySlowOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(600*time.Millisecond, 128, "far", 100)
		w.add(20*time.Millisecond, 50_000, "near", 1000)
	}
	all := w.record()
	for i := range 10 {
		w.put(Question{Selection: under("/", i, "/"), K: 1000, Where: in("region", "near")})
	}
	w.run(time.Minute)
	refused, longest := 0, time.Duration(0)
	for _, g := range all {
		longest = max(longest, g.wait)
		if g.err != nil {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of 10 were refused on an idle coordinator, and the others were all answered within %v", refused, longest)
	}
}

// Planning has a fixed part. Divided by one branch and multiplied by the fleet, it would become seconds.
func TestNarrowQuestionsDoNotRaiseThePriceOfWideOnes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, narrow := range []int{0, 20} {
		w := newWorld(Config{NoUpkeep: true})
		w.planning = 5 * time.Millisecond
		for range 600 {
			w.add(20*time.Millisecond, 2000, "west", 10)
		}
		for i := range narrow {
			w.await(t, &Question{Selection: under("/", i), K: 10, Where: in("name", "b00")})
		}
		all := w.record()
		for i := range 16 {
			w.put(Question{Selection: under("/", i), K: 10})
		}
		w.run(time.Minute)
		refused, longest := 0, time.Duration(0)
		for _, g := range all {
			longest = max(longest, g.wait)
			if g.err != nil {
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("after %d questions on one branch, %d of a dashboard's 16 were refused, and the others answered within %v", narrow, refused, longest)
		}
	}
}

// Each question spells its Where in another way.
func TestOneLinkIsNotBookedBeyondTheBudget(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(600*time.Millisecond, 128, "far", 2000)
	for range 99 {
		w.add(600*time.Millisecond, 128, "west", 1)
	}
	for i := range 200 {
		w.put(Question{K: 1000, Asker: fmt.Sprint(i % 20), Where: in("name", "b00", fmt.Sprint("nobody", i))})
	}
	w.run(100 * time.Millisecond)
	var booked float64
	for c := range w.open {
		booked += linkSeconds(w.sites[0].Link, c.parts[0].read.Down, c.parts[0].read.Up)
	}
	if booked > defaultBudget.Seconds() {
		t.Errorf("%d jobs were admitted, and %d calls that are open take %.0f s of one link's share", len(w.jobs), len(w.open), booked)
	}
}

func TestAQuestionThatJoinsAnotherKeepsItsOwnWait(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	w.run(2 * time.Minute)
	w.sites[0].silent = true
	w.after(35*time.Second, func() { w.sites[0].silent = false })
	all := w.record()
	w.put(Question{K: 3, Wait: 30 * time.Second})
	w.run(29 * time.Second)
	q := w.put(Question{K: 3, Wait: 30 * time.Second, MaxAge: time.Minute})
	w.run(time.Minute)
	if !all[q].exact() {
		t.Errorf("with wait=30s, and the branch back after 6 s: %v", all[q])
	}
}

func TestAQuestionJoinsNoJobOfAnEarlierRoster(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	all := w.record()
	w.put(Question{K: 3})
	w.run(100 * time.Millisecond)
	w.add(200*time.Millisecond, 1000, "west", 100)
	q := w.put(Question{K: 3, MaxAge: time.Minute})
	w.run(time.Minute)
	if all[q].Branches != len(w.sites) {
		t.Errorf("%v, over %d of the %d branches that were on the roster when it arrived", all[q], all[q].Branches, len(w.sites))
	}
}

func TestASlidingWindowStaysFamiliarAsItsStartPassesMidnight(t *testing.T) {
	t.Parallel()
	for _, last := range []time.Duration{15 * time.Minute, time.Hour, 115 * time.Minute, 2 * time.Hour, 3 * time.Hour, 24 * time.Hour} {
		w := newWorld(Config{NoUpkeep: true})
		w.add(200*time.Millisecond, 2000, "r", 20)
		w.now = w.now.Add(22*time.Hour + 31*time.Minute)
		for poll := range 400 {
			since := window.At(w.now, 3600).Floor(w.now.Add(-last))
			if !w.askWindow(t, time.Unix(since, 0)) && poll > 0 {
				t.Errorf("at %s last=%v is not familiar", w.now.Format(time.TimeOnly), last)
			}
			w.run(time.Minute)
		}
	}
}

// Once the stalled list is dropped, every other is behind the clock through no fault of its own.
func TestAStalledListCostsNoSlowHealthyBranch(t *testing.T) {
	t.Parallel()
	w := flatWorld()
	w.sites[1].Link.Up = 16 * 125 // a test page takes as long as a real one at 1 Mb/s
	w.observe()
	all, q := w.record(), w.put(Question{K: 3, TPUT: true, Alpha: 0.5, Wait: 300 * time.Second})
	w.run(10 * time.Minute)
	alone := all[q]
	w.sites[0].lie = stallLists
	q = w.put(Question{K: 3, TPUT: true, Alpha: 0.5, Wait: 300 * time.Second})
	w.run(10 * time.Minute)
	if len(all[q].Missing) != 1 {
		t.Errorf("%v; with no stall: %v", all[q], alone)
	}
}

func TestAQuestionIsNoWorseOffForJoiningAnother(t *testing.T) {
	t.Parallel()
	waits := map[bool]got{}
	for _, joins := range []bool{false, true} {
		w := newWorld(Config{NoUpkeep: true})
		w.port = Port{Packets: 400, Bytes: 1e6}
		for range 100 {
			w.add(10*time.Millisecond, 2000, "west", 10)
		}
		all := w.record()
		for i := range 20 {
			w.put(Question{Selection: under("/", i), K: 3, Asker: "greedy"})
		}
		q := w.put(Question{Selection: under("/", map[bool]int{true: 9, false: 99}[joins]), K: 3, Asker: "modest"})
		w.run(time.Minute)
		waits[joins] = all[q]
	}
	if waits[true].wait > 2*waits[false].wait {
		t.Errorf("on its own: %v; joined: %v", waits[false], waits[true])
	}
}

func stallLists(ask *wire.Ask, _ *wire.Tell) time.Duration {
	return map[bool]time.Duration{true: time.Hour}[ask.Paged]
}

// One question has shown what a plan costs. Only those that the cores could not plan within the budget are refused.
func TestAFloodOfSlowPlansDoesNotHoldUpAnotherAsker(t *testing.T) {
	t.Parallel()
	for _, flood := range []int{30, 200} {
		w := newWorld(Config{NoUpkeep: true})
		w.planning = 900 * time.Millisecond
		for range 4 {
			w.add(200*time.Millisecond, 512, "west", 300)
		}
		w.await(t, &Question{K: 10})
		all := w.record()
		for range flood {
			w.put(Question{K: 10, Cold: true, Asker: "greedy"})
		}
		q := w.put(Question{Selection: under("/1/"), K: 10, Asker: "modest"})
		w.run(10 * time.Minute)
		var longest time.Duration
		refused := false
		for _, g := range all {
			longest = max(longest, g.wait)
			if errors.Is(g.err, ErrBusy) && g.wait == 0 {
				refused = true
			} else if !g.exact() {
				t.Errorf("in a flood of %d: %v", flood, g)
			}
		}
		if !all[q].exact() || all[q].wait > 6*time.Second || longest > defaultBudget*3/2 || refused && longest < defaultBudget {
			t.Errorf("beside a flood of %d: %v; the longest wait of all is %v", flood, all[q], longest)
		}
	}
}

// With upkeep, the call that lingers is a watch's, and the question's own is cancelled.
func TestABranchThatOnlyGivesSignsStallsNoQuestionBesideUpkeep(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{}, 100)
	w.run(time.Minute)
	w.await(t, &Question{K: 3})
	w.sites[0].queued, w.sites[0].delay = true, time.Hour
	w.run(time.Minute)
	for i := range 4 {
		if _, wait := w.await(t, &Question{K: 3}); i > 0 && wait > 6*time.Second {
			t.Errorf("question %d waits %v", i+1, wait)
		}
	}
}

func TestAQuestionThatGetsNoPinIsRefusedOrAnsweredInTime(t *testing.T) {
	t.Parallel()
	for _, askers := range []int{1, 5} {
		w := newWorld(Config{NoUpkeep: true})
		for i := range 4 {
			w.add(200*time.Millisecond, 2000, []string{"west", "east"}[i%2], 20)
		}
		w.sites[0].silent = true
		all := w.record()
		for i := range 200 * askers {
			w.put(Question{Selection: under("/", i), K: 3, Asker: fmt.Sprint(i / 200), Wait: 2 * time.Minute})
			if i%200 == 199 {
				w.run(5 * time.Second)
			}
		}
		asker := map[int]string{1: "0", 5: "another"}[askers]
		q := w.put(Question{K: 3, Where: in("region", "east"), Asker: asker})
		w.run(time.Minute)
		if g, ended := all[q]; !ended || g.wait > 30*time.Second {
			t.Errorf("a minute later, beside the waits of %d askers, a question of %q without a wait, on healthy branches: ended %v, %v", askers, asker, ended, g)
		}
	}
}

func TestATinyWaitJumpsNoQueue(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Millisecond} {
		t.Run(wait.String(), func(t *testing.T) {
			t.Parallel()
			w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 2500)
			w.planning = 5 * time.Millisecond
			all := w.record()
			for range 20 {
				w.put(Question{K: 600, Cold: true, Asker: "greedy", Wait: wait})
			}
			w.run(100 * time.Millisecond)
			q := w.put(Question{K: 100, Cold: true, Asker: "modest"})
			w.run(2 * time.Minute)
			inexact := 0
			for _, g := range all {
				if g.err == nil && !g.exact() {
					inexact++
				}
			}
			if inexact > 0 {
				t.Errorf("wait=%v: %d answers lack healthy branches; the modest asker's is %v", wait, inexact, all[q])
			}
		})
	}
}

func TestOneAskersShortWaitIsNoEvidenceAgainstABranch(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	all := w.record()
	w.sites[0].queued, w.sites[0].delay = true, 8*time.Second // behind our other calls
	w.put(Question{Selection: under("/1/"), K: 3, Wait: time.Second, Asker: "hasty"})
	w.run(5500 * time.Millisecond)
	w.sites[0].delay = 600 * time.Millisecond
	q := w.put(Question{K: 3, Asker: "another"})
	w.run(time.Minute)
	if !all[q].exact() {
		t.Error(all[q])
	}
}

// A job that only waits for a silent branch keeps its memory.
func TestAFewWaitsHoldUpNoSmallQuestion(t *testing.T) {
	t.Parallel()
	for _, askers := range []int{1, 3, 6} {
		w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 2500)
		w.await(t, &Question{K: 3, Where: in("name", "b05")})
		w.sites[0].silent = true
		all := w.record()
		for i := range 60 {
			w.put(Question{K: 300 >> (i / 10), Cold: true, Asker: fmt.Sprint(i % askers), Wait: 10 * time.Minute})
			w.run(time.Second)
		}
		q := w.put(Question{K: 30, Cold: true, Asker: "modest", Where: in("name", "b05", "b06", "b07", "b08", "b09", "b10")})
		w.run(80 * time.Second)
		if !all[q].exact() || all[q].wait > 2*time.Second {
			t.Errorf("%d askers: %v, while jobs hold %d KB of %d", askers, all[q], w.jobBytes>>10, w.memory()>>10)
		}
	}
}

// Short replies get through and longer ones never end, as behind a tunnel that drops full packets.
func TestABranchThatAnswersOnlyWatchesDoesNotStallEveryQuestion(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{}, 100)
	w.run(time.Minute)
	w.await(t, &Question{K: 3})
	w.sites[0].queued = true
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if c.Place == 0 {
				w.sites[0].delay = map[bool]time.Duration{false: time.Hour}[c.Reads.Reads[0].Ask.Rising != 0]
			}
		}
	}
	for i := range 4 {
		w.run(10 * time.Second)
		if _, wait := w.await(t, &Question{K: 3}); i > 0 && wait > 6*time.Second {
			t.Errorf("question %d waits %v", i+1, wait)
		}
	}
}

func TestAQuestionJoinsNoJobFromBeforeAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	lost := w.sites[0]
	lost.counts["/lost"] = 1 << 40
	w.await(t, &Question{K: 3})
	w.run(2 * time.Minute)
	lost.Absence = &Absence{Reason: client.Behind}
	w.observe()
	all := w.record()
	w.put(Question{K: 3})
	w.run(50 * time.Millisecond)
	lost.Generation++
	w.observe()
	q := w.put(Question{K: 3, MaxAge: time.Minute})
	w.run(time.Minute)
	if first := all[q].Items[0]; first.Key == "/lost" {
		t.Errorf("a question that came after the loss was accepted has %+v", first)
	}
}

// The links are fast and the cores are what is scarce. The flood is three times what they can plan.
func TestASteadyFloodOfSlowPlansCrowdsOutNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.planning = 300 * time.Millisecond
	for range 4 {
		w.add(20*time.Millisecond, 20_000, "west", 50)
	}
	all := w.record()
	var modest []*Question
	for i := range 1200 {
		w.put(Question{K: 10, Cold: true, Asker: "greedy"})
		if i%300 == 299 {
			modest = append(modest, w.put(Question{K: 10, Cold: true, Asker: "modest"}))
		}
		w.run(75 * time.Millisecond)
	}
	w.run(10 * time.Minute)
	for _, q := range modest {
		if !all[q].exact() || all[q].wait > 6*time.Second {
			t.Errorf("the modest asker: %v", all[q])
		}
	}
	var longest time.Duration
	for _, g := range all {
		longest = max(longest, g.wait)
	}
	if longest > time.Minute {
		t.Errorf("a question was admitted, and waited %v", longest)
	}
}

// One question's reply is too long for the slowest link, which goes on delivering all others.
func TestOneLongReplyIsNoEvidenceAgainstABranchThatAnswersOthers(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	all := w.record()
	w.sites[0].queued, w.sites[0].delay = true, time.Minute
	w.put(Question{Selection: under("/1/"), K: 3, Asker: "greedy"})
	w.run(time.Second)
	w.sites[0].delay = 600 * time.Millisecond
	var questions []*Question
	for range 15 {
		questions = append(questions, w.put(Question{K: 3, Asker: "another"}))
		w.run(4 * time.Second)
	}
	for i, q := range questions {
		if !all[q].exact() {
			t.Errorf("question %d is %v", i+1, all[q])
		}
	}
}
