package check

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// TestTrialsCountEveryWaitAsRounds times stand-ins for a coordinator, which all own to two rounds.
func TestTrialsCountEveryWaitAsRounds(t *testing.T) {
	for _, test := range []struct {
		name string
		// It runs so many questions at once. It hides round trips before a question starts, after that, or only beside other questions.
		atOnce, before, after, beside int
		broken                        int
	}{
		{name: "honest", atOnce: 3},
		{name: "a queue, which links so fast do not explain", atOnce: 1, broken: 2},
		{name: "a round hidden", atOnce: 3, after: 1, broken: 3},
		{name: "a round hidden, with a queue", atOnce: 1, after: 1, broken: 3},
		{name: "a round passed off as queueing", atOnce: 3, before: 1, broken: 3},
		{name: "a round hidden only beside other questions", atOnce: 3, beside: 1, broken: 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var record Record
				var mu sync.Mutex
				var underWay atomic.Int32
				running := make(chan bool, test.atOnce)
				trips := func(n int) { time.Sleep(time.Duration(n) * trialLink.RTT) }
				record.Trials = runTrials(make([]client.Question, 3), func(x *Exchange) int {
					x.Sent = time.Now()
					underWay.Add(1)
					running <- true
					trips(test.before)
					start := time.Now()
					trips(1)
					crowded := underWay.Load() > 1
					trips(1 + test.after)
					if crowded {
						trips(test.beside)
					}
					<-running
					underWay.Add(-1)
					x.Received, x.Answer = time.Now(), &client.Answer{Rounds: 2}
					x.Answer.Explain = &client.Explanation{Seconds: (time.Since(start) + time.Millisecond).Seconds()}
					mu.Lock()
					defer mu.Unlock()
					record.Exchanges = append(record.Exchanges, x)
					return len(record.Exchanges) - 1
				})
				broken := 0
				for _, trial := range record.Trials {
					fits := false
					for _, i := range trial.Exchanges {
						fits = fits || trial.excess(record.Exchanges[i]) <= 0
					}
					if !fits {
						broken++
					}
					if len(trial.Exchanges) > trialAskings {
						t.Errorf("a question was asked %d times", len(trial.Exchanges))
					}
				}
				if broken != test.broken || len(record.Trials) != 3 {
					t.Errorf("%d of %d trials failed, want %d of 3", broken, len(record.Trials), test.broken)
				}
			})
		})
	}
}

// These stand-ins get eight questions, as a real coordinator does. One that hides a round trip says that the time was spent in its queue.
func TestTrialsFindARoundThatOnlyACrowdBringsOut(t *testing.T) {
	// passes runs so many questions at once. It hides a round trip at one moment, if so many other questions are then under way.
	passes := func(t *testing.T, atOnce int, moment string, others int32) (passed bool) {
		synctest.Test(t, func(t *testing.T) {
			var exchanges []*Exchange
			var mu sync.Mutex
			var underWay atomic.Int32
			running := make(chan bool, atOnce)
			reach := func(now string) {
				if now == moment && underWay.Load() > others {
					time.Sleep(trialLink.RTT)
				}
			}
			trials := runTrials(make([]client.Question, 8), func(x *Exchange) int {
				x.Sent = time.Now()
				underWay.Add(1)
				time.Sleep(time.Millisecond) // so those that are sent together see each other
				reach("arrival")
				running <- true
				reach("start")
				time.Sleep(trialLink.RTT)
				reach("middle")
				time.Sleep(trialLink.RTT)
				reach("end")
				<-running
				time.Sleep(2 * time.Millisecond)
				underWay.Add(-1)
				x.Received, x.Answer = time.Now(), &client.Answer{Rounds: 2, Explain: &client.Explanation{Seconds: 2 * trialLink.RTT.Seconds()}}
				mu.Lock()
				defer mu.Unlock()
				exchanges = append(exchanges, x)
				return len(exchanges) - 1
			})
			passed = !slices.ContainsFunc(trials, func(trial *Trial) bool {
				return !slices.ContainsFunc(trial.Exchanges, func(i int) bool { return trial.excess(exchanges[i]) <= 0 })
			})
		})
		return passed
	}
	if !passes(t, 8, "never", 0) {
		t.Error("an honest coordinator with no queue fails")
	}
	for _, moment := range []string{"arrival", "start", "middle", "end"} {
		for others := range int32(8) {
			if passes(t, 8, moment, others) {
				t.Errorf("a round that is hidden at the %s beside %d others passes", moment, others)
			}
		}
		for atOnce := 1; atOnce < 8; atOnce++ {
			if passes(t, atOnce, moment, 1) {
				t.Errorf("a round that is hidden at the %s beside another passes, if %d run at once", moment, atOnce)
			}
		}
	}
}

// The machine adds a round trip to the first askings.
func TestATrialDoesNotCountAskingsOnLateLinks(t *testing.T) {
	for _, test := range []struct {
		name         string
		hidden, late int
		askings      int
		fits         bool
	}{
		{"honest", 0, 6, 7, true},
		{"a round hidden", 1, 6, 6 + trialAskings, false},
		{"a round hidden, and the links always late", 1, 1000, mostAskings, false},
	} {
		var asked []*Exchange
		trial := runTrials(make([]client.Question, 1), func(x *Exchange) int {
			trips := 2 + test.hidden
			x.LinksLate = len(asked) < test.late
			if x.LinksLate {
				trips++
			}
			x.Received, x.Answer = x.Sent.Add(time.Duration(trips)*trialLink.RTT), &client.Answer{Rounds: 2}
			asked = append(asked, x)
			return len(asked) - 1
		})[0]
		fits := slices.ContainsFunc(trial.Exchanges, func(i int) bool { return trial.excess(asked[i]) <= 0 })
		if fits != test.fits || len(asked) != test.askings {
			t.Errorf("%s: it was asked %d times, and fitted: %v", test.name, len(asked), fits)
		}
	}
}

// A coordinator that has learned its costs on such links lets the timed questions take turns.
func TestTrialsDoNotQueueAfterARunOnSlowLinks(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	config := Config{Fleet: QuickFleet(*seed), Kinds: []Kind{slow}, Faults: 1, Answers: 20, Hour: 12 * time.Second}
	config.Fleet.Binary, config.Fleet.Branches, config.Fleet.Links = launchtest.Binary(t), 4, "64kbps/600ms"
	record, _, _ := mustKeepPromises(t, config, quietDisk())
	for _, trial := range record.Trials {
		x := record.Exchanges[trial.Exchanges[0]]
		if !x.allAnswered() || x.LinksLate {
			continue
		}
		if queued := seconds(x.Answer.Explain.CoordinatorSeconds - x.Answer.Explain.Seconds); queued >= 2*trial.RoundTrip {
			t.Errorf("%s waited %v for its turn", x, queued)
		}
	}
}
