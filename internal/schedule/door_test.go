package schedule

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
)

// A new connection has a sixty-fourth of the share, until its branch has said how many coordinators it has.
func TestLinksWithLittleShareDoNotRefuseALoneAsker(t *testing.T) {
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
					if w.Ask(w.now, flood(i)); c.gap > 0 {
						w.run(c.gap)
					}
				}
				if second >= 20 && second%4 == 0 {
					w.Ask(w.now, &Question{K: 3, Cold: true, Asker: "first-time"})
					w.Ask(w.now, &Question{Selection: flood(0).Selection, K: 3, Asker: "familiar", Where: c.where})
				}
				w.run(time.Second - views*c.gap)
			}
			if w.run(10 * time.Second); served["first-time"] != 10 || served["familiar"] != 10 || served["greedy"] < 600 {
				t.Errorf("the others asked ten questions each, and these were served: %v", served)
			}
		})
	}
}

// A question that is being planned when its time at the door is up is admitted, though the links may have no room for it.
func TestSlowPlansDoNotLetAFloodPastTheLinks(t *testing.T) {
	for name, c := range map[string]struct {
		planning time.Duration
		// The second of a pair waits for the first to make its view familiar.
		pairs bool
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
				if w.Ask(w.now, new(flood)); c.pairs {
					w.run(0)
					w.Ask(w.now, new(flood))
				}
				if i%20 == 0 {
					w.Ask(w.now, &Question{K: 3, Cold: true, Asker: "modest"})
				}
				w.run(100 * time.Millisecond)
			}
			// Each takes 15 s of the link, so one fits. The cores may have others before that is known.
			if w.run(time.Minute); served["modest"] != 10 || served["greedy"] < 2 || most > 1+w.width(questionLane) {
				t.Errorf("%d of the flood ran at once. Of it and of ten modest questions, these were served: %v", most, served)
			}
		})
	}
}

func TestWhatAFullLinkStillTakes(t *testing.T) {
	small, large := Question{K: 3}, Question{K: 200}
	for name, c := range map[string]struct {
		q Question
		// level is the burst that the link has had, and credit the seconds that are left of its share.
		level, credit float64
		// urgent is the part of the share that other askers' small familiar questions take.
		urgent   float64
		admitted bool
	}{
		"a first-time question once the burst has drained": {Question{K: 3, Cold: true}, 5.1, 8, 0, true},
		"but not if that is slow for want of credit":       {Question{K: 3, Cold: true}, 5.1, 1, 0, false},
		"a familiar question beyond the burst":             {large, 6, 8, 0, true},
		"but not far beyond it":                            {large, 8, 8, 0, false},
		"a small familiar question":                        {small, 8, 8, 0.8, true},
		"but not if such questions take all of the share":  {small, 8, 8, 1.2, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(Config{NoUpkeep: true})
			w.add(600*time.Millisecond, 128, "west", 300)
			w.await(t, new(c.q))
			w.run(time.Hour)
			// A branch that has restarted has no base, so a large question's reply is more than a packet.
			w.sites[0].Epoch++
			l := &w.sites[0].Link
			l.UpCredit = c.credit * l.Up
			w.observe()
			w.roster[0].up = account{level: c.level, at: w.now}
			w.charge(w.now, "others", Urgent, c.urgent*l.Share*useHalfLife.Seconds()/math.Ln2)
			served := w.served()
			w.Ask(w.now, new(c.q))
			if w.run(10 * time.Second); (served[""] == 1) != c.admitted {
				t.Errorf("served: %v", served)
			}
		})
	}
}

func TestWithdrawnQuestionsKeepTheirCoresUntilTheirPlansEnd(t *testing.T) {
	w := newWorld(Config{NoUpkeep: true})
	w.planning = time.Second
	w.add(10*time.Millisecond, 2000, "west", 10)
	for range 20 {
		q := &Question{K: 3, Cold: true}
		w.Ask(w.now, q)
		w.run(10 * time.Millisecond)
		w.Withdraw(w.now, q)
	}
	if n := w.computing[questionLane]; n != w.width(questionLane) {
		t.Errorf("%d plans are being made", n)
	}
	if w.await(t, &Question{K: 3}); w.computing != [lanes]int{} {
		t.Errorf("with no job left, the lanes have %v", w.computing)
	}
}

func TestQuestionsThatArePlannedTogetherDoNotOverbookThePort(t *testing.T) {
	// One call fills a slot, so a round takes 1.5 s, and one more may queue behind it; or 3 s, and none may.
	for branches, want := range map[int]int{300: 2, 600: 1} {
		w := newWorld(Config{NoUpkeep: true})
		w.port = Port{Packets: 400, Bytes: 1e6}
		for range branches {
			w.add(10*time.Millisecond, 2000, "west", 10)
		}
		served := w.served()
		for range 3 {
			w.Ask(w.now, &Question{K: 3, Cold: true})
		}
		if w.run(time.Minute); served[""] != want {
			t.Errorf("of three questions on %d branches, %d were served", branches, served[""])
		}
	}
}

// Data without skew is answered by listing everything, and no wait helps a list for which there is no memory.
func TestTheDefaultMemoryHoldsTheLongListsOfALargeFleet(t *testing.T) {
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
	w := newWorld(Config{Memory: 1 << 20})
	for range 20 {
		w.add(2*time.Second, 2000, "west", 300)
	}
	served := w.served()
	for w.jobBytes <= w.memory()/2 {
		w.run(100 * time.Millisecond)
	}
	w.Ask(w.now, &Question{K: 3, Cold: true})
	if w.run(time.Minute); served[""] != 1 {
		t.Error("a lone question was refused")
	}
}
