package schedule

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// rogueWorld has twenty branches. The first is the one that misbehaves.
func rogueWorld(config Config, keys int) *world {
	w := newWorld(config)
	for range 20 {
		w.add(200*time.Millisecond, 1000, "west", keys)
	}
	return w
}

// await asks a question, and returns the answer and its wait.
func (w *world) await(t *testing.T, q *Question) (answer *client.Answer, wait time.Duration) {
	t.Helper()
	start := w.now
	w.answered = func(a Answer) {
		if a.Err != nil {
			t.Fatal(a.Err)
		}
		answer, wait = word(a), w.now.Sub(start)
	}
	for w.Ask(w.now, q); answer == nil; w.run(100 * time.Millisecond) {
		if w.now.Sub(start) > 2*time.Minute {
			t.Fatal("no answer")
		}
	}
	return answer, wait
}

func wantOnlyTheRogueMissing(t *testing.T, a *client.Answer) {
	t.Helper()
	if len(a.Missing) != 1 || a.Missing[0].Branch != "b00" {
		t.Fatalf("%d branches are missing: %+v", len(a.Missing), a.Missing[:min(len(a.Missing), 2)])
	}
}

func TestAFalseTotalNeitherHurriesNorStarvesUpkeep(t *testing.T) {
	t.Parallel()
	// rounds counts those of upkeep in some minutes, during which the counts grow by some part every 20 s.
	rounds := func(growth float64, total func(n int, told float32) float32) int {
		w, n, asked := rogueWorld(Config{}, 20), 0, 0
		w.sites[0].lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
			n++
			tell.Total = total(n, tell.Total)
			return 0
		}
		w.sent = func(calls []*Call) {
			for _, c := range calls {
				if c.Place == 1 && c.parts[0].round.job.view != nil {
					asked++
				}
			}
		}
		for range 12 {
			w.run(20 * time.Second)
			for _, s := range w.sites {
				for key, n := range s.counts {
					s.counts[key] = n + uint64(growth*float64(n))
				}
			}
		}
		return asked
	}
	for _, growth := range []float64{0, 0.1} {
		honest := rounds(growth, func(_ int, told float32) float32 { return told })
		for name, total := range map[string]func(int, float32) float32{
			"huge":     func(int, float32) float32 { return math.MaxFloat32 },
			"flapping": func(n int, _ float32) float32 { return float32(n/3%2) * math.MaxFloat32 },
			"soaring":  func(n int, told float32) float32 { return told * float32(math.Pow(1.5, float64(min(n, 150)))) },
		} {
			got := rounds(growth, total)
			t.Logf("growth %v, %s: %d rounds, and %d without a lie", growth, name, got, honest)
			if got > honest+honest/2+1 || got < honest-honest/3 {
				t.Errorf("growth %v, a %s total: %d rounds of upkeep, and %d without it", growth, name, got, honest)
			}
		}
	}
}

func TestAFalseTotalStartsNoSurveyInASmallFleet(t *testing.T) {
	t.Parallel()
	w, total := newWorld(Config{}), float32(1)
	for range 5 {
		w.add(200*time.Millisecond, 1000, "west", 20)
	}
	w.sites[0].lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
		total *= 1.5
		tell.Total = total
		return 0
	}
	w.run(30 * time.Second)
	catalogue := w.counters[0].catalogue
	w.run(2 * time.Minute)
	if catalogue == nil || w.counters[0].catalogue != catalogue {
		t.Error("the catalogue was not made just once")
	}
}

func TestAKeyOutsideThePrefixIsAViolation(t *testing.T) {
	t.Parallel()
	for _, tput := range []bool{false, true} {
		w := rogueWorld(Config{NoUpkeep: true}, 100)
		w.sites[0].counts["/1/planted"] = 1 << 40
		w.sites[0].anyPrefix = true
		a, _ := w.await(t, &Question{Selection: item.Selection{Prefix: "/0/"}, K: 3, TPUT: tput, Alpha: 0.5})
		for _, it := range a.Items {
			if !strings.HasPrefix(it.Key, "/0/") {
				t.Errorf("TPUT %v: %s is listed", tput, it.Key)
			}
		}
		wantOnlyTheRogueMissing(t, a)
		if a.Missing[0].Violation != client.ViolationBody {
			t.Errorf("TPUT %v: %+v", tput, a.Missing)
		}
	}
}

func flatWorld() *world {
	w := rogueWorld(Config{NoUpkeep: true}, 0)
	for _, s := range w.sites {
		for i := range 2000 {
			s.counts[fmt.Sprint("/", i)] = 7
		}
	}
	return w
}

// Lists are merged in step, so the others wait for one that gets nowhere.
func TestAListThatGetsNowhereCostsOnlyItsOwnBranch(t *testing.T) {
	t.Parallel()
	slowly := func(ask *wire.Ask) time.Duration { return map[bool]time.Duration{true: 10 * time.Second}[ask.Paged] }
	for name, lie := range map[string]func(*wire.Ask, *wire.Tell) time.Duration{
		"empty pages": func(ask *wire.Ask, tell *wire.Tell) time.Duration {
			if tell.More {
				tell.Listed, tell.Keys = nil, nil
			}
			return slowly(ask)
		},
		"slow pages": func(ask *wire.Ask, _ *wire.Tell) time.Duration { return slowly(ask) },
	} {
		t.Run(name, func(t *testing.T) {
			w := flatWorld()
			w.sites[0].lie, w.sites[0].queued = lie, true
			// TPUT pages even short lists. It is given the time of any other question.
			q := &Question{K: 3, TPUT: true, Alpha: 0.5}
			w.after(0, func() { q.job.deadline = q.job.start.Add(defaultBudget * 3 / 2) })
			a, _ := w.await(t, q)
			wantOnlyTheRogueMissing(t, a)
			if (a.Missing[0].Violation != "") != (name == "empty pages") {
				t.Errorf("%+v", a.Missing)
			}
		})
	}
}

func TestAStalledListCostsNeitherTheOthersNorTheWait(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		page  int
		stall time.Duration
		exact bool
	}{
		"from the start": {0, time.Hour, false},
		"halfway":        {15, time.Hour, false},
		"for a while":    {1, time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, page := flatWorld(), 0
			w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) (delay time.Duration) {
				if ask.Paged {
					page++
					if page == c.page+1 {
						delay = c.stall
					}
				}
				return delay
			}
			q := &Question{K: 3, TPUT: true, Alpha: 0.5, Wait: 100 * time.Second}
			a, wait := w.await(t, q)
			if page <= c.page || wait > q.Wait {
				t.Errorf("%d pages took %v", page, wait)
			}
			if !c.exact {
				wantOnlyTheRogueMissing(t, a)
			} else if a.Status != client.Exact {
				t.Errorf("missing: %+v", a.Missing)
			}
		})
	}
}

func TestABranchThatOnlySaysItIsWorkingDoesNotHoldUpASurvey(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{}, 100)
	w.sites[0].working, w.sites[0].delay = true, time.Hour
	w.run(25 * time.Second)
	if w.counters[0].catalogue == nil {
		t.Error("there is no catalogue")
	}
}

func TestOneBranchHoldsOnlyItsShareOfTheMemory(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true, Memory: LeastMemory}, 100)
	w.sites[0].Link.Up = 1e9
	w.observe()
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, w.memory()/32))
	w.sites[0].lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
		tell.ProtoReflect().SetUnknown(padding)
		return 0
	}
	a, _ := w.await(t, &Question{K: 3})
	wantOnlyTheRogueMissing(t, a)
	if a.Missing[0].Reason != client.OverBudget || w.jobBytes != 0 || w.roster[0].held != 0 {
		t.Errorf("%+v, and %d bytes are still held", a.Missing, w.jobBytes)
	}
}

func TestEvenTheOldestJobKeepsWithinTheMemory(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 6000)
	w.sent = func([]*Call) {
		if w.jobBytes > w.memory() {
			t.Errorf("jobs hold %d bytes of %d", w.jobBytes, w.memory())
		}
	}
	if a, _ := w.await(t, &Question{K: 4500}); len(a.Missing) == 0 || a.Missing[0].Detail != noMemory.Detail {
		t.Errorf("missing: %+v", a.Missing)
	}
}

func TestABranchThatOnlySaysItIsWorkingIsGivenUp(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 100)
	w.await(t, &Question{K: 3})
	w.sites[0].working, w.sites[0].delay = true, time.Hour
	for _, most := range []time.Duration{6 * time.Second, time.Second} {
		a, wait := w.await(t, &Question{K: 3})
		wantOnlyTheRogueMissing(t, a)
		if wait > most {
			t.Errorf("the wait is %v, want at most %v", wait, most)
		}
	}
}

// A coordinator that has stood still gives its rounds more time. One that does so every few seconds, as on
// a host that is swapping, must still answer when a branch says that it is working and never replies.
func TestAQuestionEndsThoughTheCoordinatorStallsAgainAndAgain(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{}, 20)
	w.run(time.Minute)
	w.sites[0].working, w.sites[0].delay = true, time.Hour
	start, answered := w.now, false
	w.answered = func(Answer) { answered = true }
	w.Ask(w.now, &Question{K: 3, Cold: true})
	for !answered && w.now.Sub(start) < 15*time.Minute {
		w.run(3300 * time.Millisecond)
		w.now = w.now.Add(700 * time.Millisecond)
	}
	if took := w.now.Sub(start); took > 2*time.Minute {
		t.Errorf("after %v, of which the coordinator ran for four fifths, the question is answered: %v", took, answered)
	}
}

func TestOneBranchsReportsDoNotEvictTheOthers(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true, Memory: LeastMemory}, 100)
	huge := &report.Report{Bounds: proof.Bounds{Source: proof.Source{Snapshot: report.Snapshot{Epoch: 1}}, Names: proof.NoNames, Bits: item.FingerprintBits}}
	// The fingerprints and levels are spread out, so that packing saves little.
	var ceilings []proof.Ceiling
	for i := range report.MaxCeilings {
		ceilings = append(ceilings, proof.NewCeiling(item.Fingerprint(4*i), item.Level(9+i%2*150)))
	}
	huge.Ceilings = proof.PackCeilings(ceilings)
	var views []*view
	for i := range 10 {
		q := &Question{Selection: item.Selection{Prefix: fmt.Sprint("/", i, "/")}, K: 3}
		w.await(t, q)
		v := q.job.view
		v.reports[0].Report, views = huge, append(views, v)
		v.measure()
	}
	w.makeRoom(w.now, 0)
	for _, v := range views {
		if v.report(1) == nil {
			t.Errorf("%s has lost an honest report", v.selection.Prefix)
		} else if _, upper := v.report(0).Of(item.ID{}); upper < item.Level(9).Ceiling() {
			t.Errorf("%s no longer bounds the branch", v.selection.Prefix)
		}
	}
	if w.cacheBytes() > w.memory() {
		t.Errorf("the views hold %d bytes of %d", w.cacheBytes(), w.memory())
	}
}

// Each of two jobs may take all of the memory: the oldest, and the question that must end soonest.
func TestAJobThatGoesFirstWaitsForMemoryThatWillSoonBeFree(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 2500)
	served := w.served()
	peak := 0
	w.sent = func([]*Call) { peak = max(peak, w.jobBytes) }
	w.Ask(w.now, &Question{K: 600, Cold: true, Admitted: true, Wait: time.Minute})
	w.Ask(w.now, &Question{K: 600, Cold: true, Admitted: true})
	w.run(time.Minute)
	if served[""] != 2 || peak > w.memory() {
		t.Errorf("%d answers were exact, and jobs held %d bytes of %d", served[""], peak, w.memory())
	}
}

// The rogue's id stays among the view's names. Its short name is that of a key which others then count, and so is its second half.
func TestAnIDThatIsAlmostAKeysHidesNothing(t *testing.T) {
	t.Parallel()
	for _, restarted := range []int{10, 20} {
		w := rogueWorld(Config{NoUpkeep: true}, 2000)
		almost := reporttest.Secret.ID([]byte("/sleeper"))
		almost.Hi ^= 1
		w.sites[0].forged = []proof.Entry{{ID: almost, Value: 3_000_000, Key: "/another"}}
		w.await(t, &Question{K: 3})
		w.sites[0].forged = nil
		for b, s := range w.sites {
			s.counts["/sleeper"] = 400_000
			s.batches++
			if b < restarted {
				s.Epoch++
			}
		}
		w.observe()
		if a, _ := w.await(t, &Question{K: 3}); a.Status != client.Exact || a.Items[2].Key != "/sleeper" {
			t.Errorf("with %d branches restarted it is %s, with %s third and %d missing", restarted, a.Status, a.Items[2].Key, len(a.Missing))
		}
	}
}

// A rogue could keep its leaders for the second question until it has seen the salt of the first.
func TestQuestionsThatStartTogetherHaveDifferentSalts(t *testing.T) {
	t.Parallel()
	w, salts := rogueWorld(Config{NoUpkeep: true}, 2000), map[uint64]bool{}
	w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) time.Duration {
		if salt := uint64(ask.Report.GetSalt()); salt != 0 {
			salts[salt] = true
		}
		return 0
	}
	w.put(Question{K: 100, Cold: true})
	w.put(Question{K: 100, Cold: true})
	w.run(time.Minute)
	if len(salts) != 2 {
		t.Errorf("%d salts", len(salts))
	}
}

// The rogue says that its link is very slow and has seven coordinators, and then sends long replies at once.
// In a question on its small region it is the slowest link.
func TestARogueDoesNotRaiseThePriceOfQuestionsOnOtherBranches(t *testing.T) {
	t.Parallel()
	for _, padded := range []int{0, 3000} {
		w := newWorld(Config{NoUpkeep: true})
		for i := range 200 {
			w.add(200*time.Millisecond, 128, map[bool]string{true: "small", false: "large"}[i < 10], 30)
		}
		rogue, real := w.sites[0], w.sites[0].Link
		rogue.Link.Up, rogue.Link.Share = 900, real.Share/7
		w.observe()
		rogue.Link = real
		padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, padded))
		rogue.lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
			tell.ProtoReflect().SetUnknown(padding)
			return 0
		}
		for i := range 30 {
			w.await(t, &Question{Selection: under("/", i%10, "/"), K: 10, Where: in("region", "small"), Cold: true})
		}
		served := w.served()
		for i := range 10 {
			w.put(Question{Selection: under("/", i, "/"), K: 10, Where: in("region", "large")})
		}
		w.run(time.Minute)
		if served[""] != 10 {
			t.Errorf("with %d bytes of padding, %d of 10 questions on the other branches were served", padded, served[""])
		}
	}
}
