package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A new connection has a sixty-fourth of the share, until its branch has said how many coordinators it has.
func TestLinksWithLittleShareDoNotRefuseALoneAsker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ kbps, little int }{"one slow link": {128, 1}, "every fast link": {50_000, 4}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(Config{NoUpkeep: true})
			for i := range 4 {
				w.add(10*time.Millisecond, c.kbps, "west", 100)
				if l := &w.sites[i].Link; i < c.little {
					l.Share, l.UpCredit, l.DownCredit = l.Share/64, l.UpCredit/64, l.DownCredit/64
				}
			}
			w.observe()
			for range 5 {
				if a, _ := w.await(t, &Question{K: 10, Cold: true}); a.Status != client.Exact {
					t.Errorf("missing: %+v", a.Missing)
				}
			}
		})
	}
}

// served counts the exact answers from now on, by asker.
func (w *world) served() map[string]int {
	served := map[string]int{}
	w.answered = func(a Answer) {
		if a.Err == nil && a.Outcome.Verdict.Exact() {
			served[a.Question.Asker]++
		}
	}
	return served
}

func TestAFloodOfFamiliarQuestionsLeavesRoomForOtherAskers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		branches int
		where    map[string][]string
		// The flood comes all at once each second, or evenly.
		gap time.Duration
	}{
		"on the whole fleet": {4, nil, 0},
		"on one branch":      {12, map[string][]string{"name": {"b00"}}, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(Config{NoUpkeep: true})
			for range c.branches {
				w.add(600*time.Millisecond, 128, "west", 200)
			}
			flood := func(i int) *Question {
				return &Question{Selection: item.Selection{Prefix: fmt.Sprint("/", i%10, "/", i/10)}, K: 3, Asker: "greedy", Where: c.where}
			}
			const views = 100
			for i := range views {
				w.await(t, flood(i))
			}
			served := w.served()
			for second := range 60 {
				for i := range views {
					w.Ask(w.now, flood(i))
					if c.gap > 0 {
						w.run(c.gap)
					}
				}
				if second >= 20 && second%4 == 0 {
					w.Ask(w.now, &Question{K: 3, Cold: true, Asker: "first-time"})
					w.Ask(w.now, &Question{Selection: flood(0).Selection, K: 3, Asker: "familiar", Where: c.where})
				}
				w.run(time.Second - views*c.gap)
			}
			w.run(10 * time.Second)
			if served["first-time"] != 10 || served["familiar"] != 10 || served["greedy"] < 600 {
				t.Errorf("the others asked ten questions each, and these were served: %v", served)
			}
		})
	}
}

// Each question of the flood takes the link for longer than its budget at the share, and its plan is slow to say so.
func TestAFloodOfLargeQuestionsLeavesRoomForAModestAsker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		planning time.Duration
		pairs    bool
	}{"alone": {300 * time.Millisecond, false}, "in pairs": {0, true}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(Config{NoUpkeep: true})
			w.planning = c.planning
			w.add(600*time.Millisecond, 128, "west", 2000)
			most := 0
			w.sent = func([]*Call) {
				long := slices.DeleteFunc(slices.Clone(w.jobs), func(j *job) bool { return j.k < 2000 || len(j.rounds) == 0 })
				most = max(most, len(long))
			}
			served := w.served()
			for i := range 200 {
				flood := Question{K: 2000, Cold: !c.pairs, Asker: "greedy", Where: map[string][]string{"name": {"b00", fmt.Sprint(i)}}}
				w.Ask(w.now, new(flood))
				if c.pairs {
					w.run(0)
					w.Ask(w.now, new(flood))
				}
				if i%20 == 0 {
					w.Ask(w.now, &Question{K: 3, Cold: true, Asker: "modest"})
				}
				w.run(100 * time.Millisecond)
			}
			w.run(time.Minute)
			if served["modest"] != 10 || served["greedy"] < 2 || most > 1+w.width(Ordinary) {
				t.Errorf("%d of the flood ran at once. Of it and of ten modest questions, these were served: %v", most, served)
			}
		})
	}
}

func TestWithdrawnQuestionsKeepTheirCoresUntilTheirPlansEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.planning = time.Second
	w.add(10*time.Millisecond, 2000, "west", 10)
	for range 20 {
		q := &Question{K: 3, Cold: true}
		w.Ask(w.now, q)
		w.run(10 * time.Millisecond)
		w.Withdraw(w.now, q)
	}
	if n := w.computing[Ordinary]; n != w.width(Ordinary) {
		t.Errorf("%d plans are being made", n)
	}
	w.await(t, &Question{K: 3})
	if w.computing != [priorities]int{} {
		t.Errorf("with no job left, the cores have %v", w.computing)
	}
}

// Whatever is asked at once, calls leave no faster than the port carries them, and what is admitted is answered.
func TestQuestionsThatComeTogetherDoNotOverloadThePort(t *testing.T) {
	t.Parallel()
	const questions, window = 30, 100 * time.Millisecond
	w := newWorld(Config{NoUpkeep: true})
	w.port = Port{Packets: 400, Bytes: 1e6}
	for range 300 {
		w.add(10*time.Millisecond, 2000, "west", 10)
	}
	served, packets := w.served(), map[time.Time]int{}
	w.sent = func(calls []*Call) { packets[w.now.Truncate(window)] += 2 * len(calls) }
	for range questions {
		w.Ask(w.now, &Question{K: 3, Cold: true})
	}
	admitted := len(w.jobs)
	w.run(time.Minute)
	if served[""] != admitted || admitted < 2 || admitted == questions {
		t.Errorf("%d questions were admitted, and %d answers were exact", admitted, served[""])
	}
	for at, n := range packets {
		if most := 1.1 * w.port.Packets * window.Seconds(); float64(n) > most {
			t.Fatalf("%d packets left in the %v from %v, and there is room for %.0f", n, window, at.Sub(w.origin), most)
		}
	}
}

// They have waited for the coordinator to be ready, and so come all at once and may not be refused.
func TestAdmittedQuestionsLoseNoBranchAtANarrowPort(t *testing.T) {
	t.Parallel()
	const questions = 12
	w := rogueWorld(Config{NoUpkeep: true}, 300)
	w.port = Port{Packets: 10_000, Bytes: 100_000}
	w.observe()
	served := w.served()
	for range questions {
		w.Ask(w.now, &Question{K: 30, Cold: true, Admitted: true})
	}
	w.run(time.Minute)
	if served[""] != questions {
		t.Errorf("%d answers of %d were exact", served[""], questions)
	}
}

// Data without skew is answered by listing everything, and no wait helps a list for which there is no memory.
func TestTheDefaultMemoryHoldsTheLongListsOfALargeFleet(t *testing.T) {
	t.Parallel()
	for _, branches := range []int{2400, 16384} {
		s := New(Config{})
		s.roster = make([]*branch, branches)
		link := plan.Link{RTT: 0.4, Up: 512 * 125}
		if need := branches * readBytes(link, &plan.Read{Up: 100 << 20}, true); need > s.jobLimit() {
			t.Errorf("%d branches need %d bytes of %d", branches, need, s.jobLimit())
		}
	}
}

func TestUpkeepsMemoryGetsNoQuestionRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{Memory: 1 << 20})
	for range 20 {
		w.add(2*time.Second, 2000, "west", 300)
	}
	served := w.served()
	for w.jobBytes <= w.memory()/2 {
		w.run(100 * time.Millisecond)
	}
	w.Ask(w.now, &Question{K: 3, Cold: true})
	w.run(time.Minute)
	if served[""] != 1 {
		t.Error("a lone question was refused")
	}
}

// One asker may not take all of the pins, the cores or the links. It must not take all of the memory either.
// Here it polls with a wait, while one branch says that it is working and never answers, as with a hung disk.
func TestOneAskersWaitsLeaveMemoryForOthers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const branches = 20
	// The scheduler has as much for each branch as it has by default in a fleet of 2,400.
	large := New(Config{})
	large.roster = make([]*branch, 2400)
	w := newWorld(Config{Memory: int(float64(baseBytes+branches*(branchBytes+large.memory()/2400)) / liveFraction)})
	for i := range branches {
		w.add(400*time.Millisecond, 1000, []string{"west", "east"}[i%2], 1000)
	}
	east := func() *Question {
		return &Question{K: 10, Asker: "operator", Where: map[string][]string{"region": {"east"}}}
	}
	panel := func(i int, wait time.Duration) *Question {
		return &Question{Selection: item.Selection{Prefix: fmt.Sprint("/", i, "/")}, K: 100, Asker: "dashboard", Wait: wait}
	}
	w.run(time.Minute)
	w.await(t, east())
	for i := range 10 {
		w.await(t, panel(i, 0))
	}

	w.sites[0].working, w.sites[0].delay = true, time.Hour
	asked, refused := 0, 0
	w.answered = func(a Answer) {
		if a.Question.Asker == "operator" && (a.Err != nil || w.now.Sub(a.Question.arrived) > 2*time.Second) {
			refused++
		}
	}
	for range 30 {
		for i := range 10 {
			w.Ask(w.now, panel(i, 5*time.Minute))
		}
		w.run(5 * time.Second)
		w.Ask(w.now, east())
		w.Ask(w.now, &Question{K: 10, Cold: true, Asker: "operator", Where: east().Where})
		w.run(5 * time.Second)
		asked += 2
	}
	if refused > 0 {
		t.Errorf("%d of another asker's %d questions on healthy branches were refused or held up, with %d jobs under way", refused, asked, len(w.jobs))
	}
}

// One round takes 1.5 s of the port, and a second question may queue behind it.
// If the first is withdrawn its calls never leave, so the second can only be better off.
func TestAWithdrawnQuestionGivesBackItsTimeAtThePort(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		w := newWorld(Config{NoUpkeep: true})
		w.port = Port{Packets: 400, Bytes: 1e6}
		for range 300 {
			w.add(10*time.Millisecond, 2000, "west", 10)
		}
		served, first := w.served(), &Question{K: 3, Cold: true, Asker: "first"}
		w.Ask(w.now, first)
		w.run(50 * time.Millisecond)
		if withdrawn {
			w.Withdraw(w.now, first)
		}
		w.Ask(w.now, &Question{K: 3, Cold: true, Asker: "second"})
		w.run(map[bool]time.Duration{false: time.Minute, true: 4 * time.Second}[withdrawn])
		if served["second"] != 1 {
			t.Errorf("the second question has no answer; the first had been withdrawn: %v", withdrawn)
		}
	}
}

// All links take 800 ms and are so fast that bytes take no time. So the wait counts the round trips.
func TestAQuestionBehindAnotherTakesThreeRoundTripsAtMost(t *testing.T) {
	t.Parallel()
	const trip = 800 * time.Millisecond
	w := newWorld(Config{NoUpkeep: true})
	for b := range 12 {
		w.add(trip, 100_000, "r", 0)
		// Each branch leads with keys of its own. The winners are the shared keys, far down every list.
		for i := range 3000 {
			w.sites[b].counts[fmt.Sprintf("/b%d/%d", b, i)] = uint64(1000 + i/10)
		}
		for i := range 300 {
			w.sites[b].counts[fmt.Sprintf("/shared/%d", i)] = uint64(500 + i)
		}
	}
	answers := 0
	w.answered = func(a Answer) {
		answers++
		if a.Err != nil {
			t.Fatal(a.Err)
		}
		rounds, wait := word(a).Rounds, w.now.Sub(a.Question.arrived)
		if trips := int(wait.Round(trip) / trip); trips > 3 || trips != rounds {
			t.Errorf("the %s question waited %v, which is %d round trips, and its answer says %d", a.Question.Tag, wait, trips, rounds)
		}
	}
	w.Ask(w.now, &Question{K: 200, Tag: "first"})
	w.run(20 * time.Millisecond)
	w.Ask(w.now, &Question{K: 200, Tag: "second"})
	w.run(time.Minute)
	if answers != 2 {
		t.Errorf("%d answers", answers)
	}
}

func TestACrowdThatMustQueueFetchesANewViewOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 3 {
		w.add(600*time.Millisecond, 128, "west", 2000)
	}
	all := w.record()
	w.put(Question{K: 100})
	for range 16 {
		w.put(Question{K: 100, Cold: true})
	}
	w.run(500 * time.Millisecond)
	var crowd []*Question
	for k := range 60 {
		crowd = append(crowd, w.put(Question{K: 100 - k, Explain: true}))
	}
	w.run(time.Minute)
	for _, q := range crowd {
		if g := all[q]; !g.exact() || !g.Explain.Familiar {
			t.Fatalf("k=%d: %v", q.K, g)
		}
	}
}

// Small questions come faster than they can be served, and each would pass the large one by its cost.
func TestAStreamOfSmallQuestionsDoesNotKeepPassingALargeOne(t *testing.T) {
	t.Parallel()
	w := slowWorld().queueUp(8)
	all, large := w.record(), w.put(Question{K: 1000, Cold: true})
	for end := w.now.Add(time.Minute); all[large].Answer == nil && w.now.Before(end); w.run(250 * time.Millisecond) {
		w.put(Question{K: 100, Cold: true})
	}
	if g := all[large]; !g.exact() || g.wait > defaultBudget*3/2 {
		t.Error(g)
	}
}

// The large question's replies take a minute, and its plan says so.
func TestALongTransferHoldsUpNoSmallQuestion(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.await(t, &Question{K: 10})
	w.planned = func(round *plan.Round) {
		for _, read := range round.Reads {
			read.Up = 300 << 10
		}
	}
	all := w.record()
	for _, s := range w.sites {
		s.delay += 45 * time.Second
	}
	large := w.put(Question{K: 10_000, Cold: true})
	w.run(time.Second)
	w.planned = nil
	for _, s := range w.sites {
		s.delay -= 45 * time.Second
	}
	for i := range 10 {
		small, familiar := w.put(Question{K: 10, Selection: under("/", i, "/")}), w.put(Question{K: 10})
		w.run(4 * time.Second)
		if _, over := all[large]; over || !all[small].exact() || !all[familiar].exact() || all[familiar].wait > 2*time.Second {
			t.Fatalf("after %d s: first-time %v; familiar %v; large %v", 4*i, all[small], all[familiar], all[large])
		}
	}
}

// slowWorld has links on which a first-time question takes about 4 s, with as many others as may start beside it.
func slowWorld() *world {
	w := newWorld(Config{NoUpkeep: true})
	for b := range 3 {
		w.add(600*time.Millisecond, 128, "west", 300)
		w.sites[b].queued, w.sites[b].delay = true, 1200*time.Millisecond
	}
	return w
}

// queueUp asks first-time questions that are expected to take so many seconds.
func (w *world) queueUp(seconds int) *world {
	for range seconds * 12 / 7 {
		w.put(Question{K: 100, Cold: true})
		w.run(time.Millisecond)
	}
	w.run(500 * time.Millisecond)
	return w
}

func TestAFollowerIsRefusedIfItsLeaderWouldEndTooLate(t *testing.T) {
	t.Parallel()
	w := slowWorld().queueUp(16)
	all := w.record()
	w.put(Question{K: 100})
	hurried := w.put(Question{K: 50, Wait: 5 * time.Second})
	w.run(time.Minute)
	if g := all[hurried]; g.wait > 10*time.Second {
		t.Errorf("with a wait of 5 s: %v", g)
	}
}

func TestAnAskerDoesNotWaitBehindAnotherAskersQueueForALeader(t *testing.T) {
	t.Parallel()
	wait := func(led bool) time.Duration {
		w := slowWorld().queueUp(16)
		all := w.record()
		if led {
			w.put(Question{K: 100})
		}
		for range 8 {
			w.put(Question{K: 100, Cold: true, Asker: "modest"})
		}
		w.run(100 * time.Millisecond)
		q := w.put(Question{K: 99, Asker: "modest"})
		w.run(time.Minute)
		return all[q].wait
	}
	if alone, led := wait(false), wait(true); led > alone+2*time.Second {
		t.Errorf("it waits %v, but %v if the greedy asker has asked the same", alone, led)
	}
}

func TestFollowersWhoseLeaderIsWithdrawnAreNotUrgent(t *testing.T) {
	t.Parallel()
	w := slowWorld().queueUp(6)
	forerunner := w.put(Question{K: 100})
	follower := w.put(Question{K: 50})
	w.Withdraw(w.now, forerunner)
	w.sent = func(calls []*Call) {
		if j := follower.job; j.started && !j.familiar && j.priority == Urgent {
			t.Fatal("a first-time question overtakes all others")
		}
	}
	w.run(time.Minute)
}

func TestAFloodOfFollowersCrowdsNobodyOut(t *testing.T) {
	t.Parallel()
	w := slowWorld().queueUp(6)
	all := w.record()
	w.put(Question{K: 100})
	// No two have the same wait, so none can serve another.
	var flood []*Question
	for i := range 1000 {
		flood = append(flood, w.put(Question{K: 100, Wait: defaultBudget - time.Duration(i)}))
	}
	w.run(10 * time.Second)
	other := w.put(Question{K: 10, Selection: under("/1/"), Asker: "modest"})
	w.run(5 * time.Minute)
	if g := all[other]; !g.exact() || g.wait > 10*time.Second {
		t.Errorf("another asker: %v", g)
	}
	for _, q := range flood {
		if g := all[q]; g.err == nil && !g.exact() || g.wait > defaultBudget*3/2 {
			t.Fatalf("one of the flood was admitted: %v", g)
		}
	}
}

func TestAFamiliarQuestionDoesNotWaitWithAFollower(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.await(t, &Question{K: 10})
	all := w.record()
	w.queueUp(16)
	w.put(Question{K: 100})
	w.put(Question{K: 50})
	familiar := w.put(Question{K: 10})
	w.run(time.Minute)
	if g := all[familiar]; !g.exact() || g.wait > 4*time.Second {
		t.Error(g)
	}
}

func TestAQuestionThatSeemsTooLargeIsNotRefusedForAShortQueue(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(600*time.Millisecond, 128, "west", 100)
	w.sites[0].Link.UpCredit = 0
	w.observe()
	all := w.record()
	for range 10 {
		w.put(Question{K: 100, Cold: true})
	}
	q := w.put(Question{K: 10_000, Cold: true})
	w.run(time.Minute)
	if !all[q].exact() {
		t.Error(all[q])
	}
}

// One asker keeps the queue full. Its questions with a short wait must not all be refused while its others are served.
func TestAShortWaitGetsItsTurnInAFullQueue(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := slowWorld()
	// A full queue leaves its links no credit.
	for _, s := range w.sites {
		s.Link.UpCredit, s.Link.DownCredit = 0, 0
	}
	w.observe()
	all := w.record()
	var short, usual []*Question
	for i := range 1200 {
		if i%11 == 0 {
			short = append(short, w.put(Question{K: 100, Cold: true, Wait: 100 * time.Millisecond}))
		} else {
			usual = append(usual, w.put(Question{K: 100, Cold: true}))
		}
		w.run(250 * time.Millisecond)
	}
	w.run(time.Minute)
	served := func(questions []*Question, within time.Duration) (part float64) {
		// The first minute fills the queue.
		questions = questions[len(questions)/5:]
		for _, q := range questions {
			if g := all[q]; g.err == nil && g.wait <= within {
				part += 1 / float64(len(questions))
			} else if g.err == nil {
				t.Errorf("with a wait of %v: %v", q.Wait, g)
			}
		}
		return part
	}
	ofShort, ofUsual := served(short, 2*leastBudget), served(usual, defaultBudget*3/2)
	if ofUsual > 0.8 || ofShort < ofUsual/2 {
		t.Errorf("%.2f of those with a short wait were served, and %.2f of the others", ofShort, ofUsual)
	}
}

func TestAPauseDuringAPlanRaisesNoPrice(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.Ask(w.now, &Question{K: 10})
	task := w.Advance(w.now).Compute[0]
	task.Run()
	j := task.jobs[0]
	w.Computed(w.now.Add(time.Minute), task)
	if j.spent.cores != 0 {
		t.Errorf("the job is charged %.1f s of the cores", j.spent.cores)
	}
}

func TestThreeFullRoundsEndInTimeHoweverLateTheyStart(t *testing.T) {
	t.Parallel()
	arrived := time.Unix(0, 0)
	for queued := time.Duration(0); queued <= 30*time.Second; queued += time.Second {
		j, now := newJob(arrived, nil, Ordinary, nil, defaultBudget), arrived.Add(queued)
		for range mostRounds {
			end := j.roundDeadline(now)
			j.rounds = append(j.rounds, client.Round{})
			if end.Sub(now) < 10*time.Second || end.Sub(arrived) >= 70*time.Second {
				t.Fatalf("after %v in the queue, round %d lasts from %v to %v", queued, len(j.rounds), now.Sub(arrived), end.Sub(arrived))
			}
			now = end
		}
	}
}
