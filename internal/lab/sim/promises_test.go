package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

var (
	leastAnswers = flag.Int("answers", 0, "go on drawing fleets until so many answers have been checked")
	leastFaults  = flag.Int("faults", 0, "and until so many faults have been inflicted")
	firstSeed    = flag.Uint64("seed", 1, "the seed of the first fleet")
	leastFleets  = flag.Uint64("fleets", tier.Size[uint64](4, 12), "how many fleets to draw at least")
	// This lets a long search for wrong answers go on past a fleet that is only slow to recover. It is off because it drops the promise of
	// recovery. Turn it on only for such a search. The gain was not measured, and no journal entry covers it.
	lenient      = flag.Bool("last-may-be-incomplete", false, "let a fleet's last answer be incomplete, though every fault is mended")
	mostBranches = flag.Int("branches", 40, "the most branches in a fleet")
)

// TestPromises holds promises 2 to 5, and the scheduler's own invariants, over
// random fleets under random faults. docs/results/lab.md has the flags for a long run.
//
//test:heavy
func TestPromises(t *testing.T) { holdPromises(t, ordinary) }

// A story is a kind of trial.
type story struct {
	// adjust, unless it is nil, changes the fleet that was drawn, and returns the length of its hour.
	adjust func(*trial, *workload.Spec, *launch.Spec) time.Duration
	// ask schedules the storm's questions.
	ask func(*trial)
}

var ordinary = story{ask: (*trial).askAll}

// holdPromises returns the sums of the trials' counts.
func holdPromises(t *testing.T, s story) map[string]int {
	// The fleets are small and make much garbage, so a long run would collect it all the time.
	if *leastAnswers > 0 {
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)+4) << 28))
	} else {
		t.Parallel()
	}
	var mu sync.Mutex
	total, next, failed := map[string]int{}, *firstSeed, 0
	draw := func() (seed uint64, more bool) {
		mu.Lock()
		defer mu.Unlock()
		next++
		return next - 1, failed < 20 && (next <= *firstSeed+*leastFleets || total["answers"] < *leastAnswers || total["faults"] < *leastFaults)
	}
	var running sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		running.Go(func() {
			for seed, more := draw(); more; seed, more = draw() {
				tr := s.run(t, seed, Config{OwnBases: true})
				// Coordinators that are out of touch all ask the branches, and must be as right.
				if len(tr.breaches) == 0 && len(tr.coordinators) > 1 {
					tr.breaches = s.run(t, seed, Config{OwnBases: true, OutOfTouch: true}).breaches
					tr.about += ", out of touch"
				}
				mu.Lock()
				for name, n := range tr.counts {
					total[name] += n
				}
				if total["fleets"]%250 == 0 {
					t.Logf("%d fleets so far, with %d answers and %d faults", total["fleets"], total["answers"], total["faults"])
				}
				if len(tr.breaches) > 0 {
					failed++
					t.Errorf("-seed %d -fleets 1 -branches %d (%s): %d breaches, first: %s", seed, *mostBranches, tr.about, len(tr.breaches), tr.breaches[0])
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d %s", total[name], name)
	}
	return total
}

func TestASeedRepeatsItsRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		alone, helped := runTrial(t, seed, Config{OwnBases: true}), runTrial(t, seed, Config{Workers: 3})
		for i, line := range alone.transcript {
			if i >= len(helped.transcript) || helped.transcript[i] != line {
				t.Fatalf("seed %d: with workers and borrowed bases, reply %d is not %q", seed, i, line)
			}
		}
	}
}

// A trial is the life of one random fleet: a storm of questions and faults, and then a calm.
type trial struct {
	*Fleet
	about string
	dice  *rand.Rand
	// hour is the step of windows, and end when the storm ends.
	hour time.Duration
	end  time.Time
	// rosters has the branches of each version.
	rosters map[int64][]int
	// upset is when the last stall or death of a coordinator ends.
	upset    time.Time
	underway int

	cases      []oracle.Case
	lookups    []lookup
	transcript []string
	counts     map[string]int
	breaches   []string
}

type lookup struct {
	item   workload.Item
	answer *client.ItemAnswer
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// spread draws a number whose logarithm is uniform.
func spread(dice *rand.Rand, least, most float64) float64 {
	return least * math.Pow(most/least, dice.Float64())
}

func (tr *trial) duration(least, most time.Duration) time.Duration {
	return time.Duration(spread(tr.dice, float64(least), float64(most)))
}

func (tr *trial) breachf(format string, args ...any) {
	tr.breaches = append(tr.breaches, fmt.Sprintf("at %.3f s, ", tr.now.Seconds())+fmt.Sprintf(format, args...))
}

// runTrial takes from how only the settings that change no result.
func runTrial(t *testing.T, seed uint64, how Config) *trial { return ordinary.run(t, seed, how) }

func (s story) run(t *testing.T, seed uint64, how Config) *trial {
	tr := &trial{dice: rand.New(rand.NewPCG(seed, 1)), counts: map[string]int{"fleets": 1}, hour: 20 * time.Second}
	defer func() {
		if r := recover(); r != nil {
			panic(fmt.Sprintf("seed %d: %v", seed, r))
		}
	}()
	if err := tr.build(s, seed, how); err != nil {
		t.Error(err)
		return tr
	}
	defer tr.Close()
	tr.end = tr.Now().Add(tr.duration(20*time.Second, 3*time.Minute))
	stormy := tr.dice.IntN(8) > 0
	s.ask(tr)
	if stormy {
		tr.failBranches()
		tr.upsetAll()
	}
	tr.RunUntil(tr.end)
	tr.calm()
	tr.countShortForms()
	if !stormy {
		tr.checkRoundTrips()
	}
	if peak := tr.PeakUsage(); peak.CacheBytes+peak.JobBytes > tr.config.Memory {
		tr.breachf("a scheduler held %+v, with a limit of %d bytes", peak, tr.config.Memory)
	}
	if err := errors.Join(tr.checkAnswers(t), tr.Err()); err != nil {
		tr.breachf("%v", err)
	}
	return tr
}

func (tr *trial) build(s story, seed uint64, how Config) error {
	dice := tr.dice
	n := int(spread(dice, 1, float64(*mostBranches+1)))
	traffic := workload.Spec{
		Shape: pick(dice, workload.DrawShape(dice, workload.Ordinary), workload.DrawShape(dice, workload.Hard), pick(dice, workload.Shapes()...)),
		Seed:  seed, Branches: n, Counters: int(spread(dice, 3, 3000)), Rate: spread(dice, 1, 50), Interval: time.Second, Today: pick(dice, 0, time.Hour),
	}
	spec := launch.Spec{
		Branches: n, Seed: seed, Links: pick(dice, launch.ReferenceLinks, launch.ReferenceLinks, launch.NoLinks, "32kbps/900ms", "10000kbps/20ms"),
		Loss: pick(dice, 0, 0.001, 0.001, 0.01, 0.05), Burst: pick(dice, 0.0, 3), Uplink: pick(dice, 0, 0, 0.25), WrongRates: pick(dice, 0, 0.2),
	}
	var hour time.Duration
	if s.adjust != nil {
		hour = s.adjust(tr, &traffic, &spec)
	}
	w, badTraffic := workload.New(traffic)
	sites, badSites := spec.Sites()
	if err := errors.Join(badTraffic, badSites); err != nil {
		return err
	}
	// A few regions, so that a where and a regional fault take in several branches.
	for i := range sites {
		sites[i].Region = fmt.Sprintf("r%02d", i%5)
	}
	config := Config{
		Workload: w, Sites: sites, Seed: seed, Workers: how.Workers, OwnBases: how.OwnBases,
		Coordinators: pick(dice, 1, 1, 1, 2), OutOfTouch: how.OutOfTouch,
		Cores: pick(dice, 1, 2, 8), Costs: slowCosts, Uncached: seed%2 == 0, Hour: hour,
		Memory: pick(dice, schedule.DefaultMemory(n), schedule.LeastMemory, 8<<20+n<<20),
		Port:   pick(dice, netmodel.PortShape{}, netmodel.PortShape{PacketsPerSecond: 20_000, Queue: 200, Stall: 50 * time.Millisecond, Every: 5 * time.Second}),
	}
	// Small fleets are to be short of processor time as often as large ones are.
	slower := spread(dice, 0.3, 30)
	for u := range config.Costs {
		config.Costs[u] = time.Duration(slower * float64(config.Costs[u]))
	}
	tr.about = fmt.Sprintf("%d branches × %d counters of %s, %s links, loss %g, %d coordinators", n, traffic.Counters, traffic.Shape, spec.Links, spec.Loss, config.Coordinators)
	var err error
	tr.Fleet, err = New(config)
	tr.rosters = map[int64][]int{1: tr.everyone()}
	return err
}

func (tr *trial) everyone() []int {
	all := make([]int, len(tr.branches))
	for i := range all {
		all[i] = i
	}
	return all
}

func (tr *trial) regions() (regions []string) {
	for _, b := range tr.branches {
		regions = append(regions, b.Region)
	}
	return regions
}

// askAll schedules the operators' mix, with every parameter that it leaves alone drawn at random.
func (tr *trial) askAll() {
	dice, w, mix := tr.dice, tr.config.Workload, operators.Reference
	mix.Duration, mix.First, mix.Incidents = tr.end.Sub(tr.Now()), pick(dice, 0, 0.2, 0.2, 0.8), 0
	mix.Dashboards, mix.Rushes = 0, 0
	mix.Speed = spread(dice, 30, 600) / mix.Duration.Seconds() * 180 / float64(mix.Operators)
	if dice.IntN(8) == 0 {
		mix.Overload = operators.Overload{Rate: spread(dice, 50, 1000), At: mix.Duration / 2, For: time.Second / 2}
	}
	for _, a := range operators.NewTeam(dice.Uint64(), w.Prefixes(), tr.regions()).Schedule(mix) {
		tr.after(a.At, func() {
			q, limit := a.Question, time.Hour
			switch dice.IntN(30) {
			case 0, 1:
				q.K = int(spread(dice, 1, 30))
			case 2, 3:
				q.Wait = tr.duration(100*time.Millisecond, time.Minute)
			case 4, 5:
				q.MaxAge = tr.duration(time.Second, time.Minute)
			case 6, 7:
				limit = tr.duration(time.Millisecond, 3*time.Second)
			case 8, 9, 10:
				q.Since, q.Until = tr.window()
			case 11:
				q.Cold, q.Alpha = true, pick(dice, 0, 0.3, 1)
			case 12:
				q.Plan, q.Alpha, q.Wait = "tput", pick(dice, 0.5, 1), pick(dice, 0, 30*time.Second)
			case 13:
				tr.lookUp(a.Operator, q)
				return
			}
			first := a.Operator % len(tr.coordinators)
			tr.ask(slices.Concat(tr.coordinators[first:], tr.coordinators[:first]), fmt.Sprint("token ", a.Operator%3), q, limit, nil)
		})
	}
}

func (tr *trial) window() (since, until time.Time) {
	hour := tr.Now().Truncate(tr.hour)
	since = pick(tr.dice, Midnight(), hour, hour.Add(-tr.hour))
	if since.Before(Midnight()) {
		return time.Time{}, Midnight()
	}
	return since, pick(tr.dice, time.Time{}, time.Time{}, since.Add(tr.hour))
}

// longestWait is beyond any budget of a question that has no wait, but for TPUT's.
const longestWait = 3 * time.Minute

// starvedSince tests for a coordinator whose work has waited a second for a core. It has as good as stood still.
func starvedSince(t time.Time) func(*coordinator) bool {
	return func(c *coordinator) bool { return c.process != nil && origin.Add(c.process.cores.starved).After(t) }
}

// mostTime is the bound that docs/internals/scheduling.md gives.
func mostTime(q client.Question) time.Duration {
	if q.Wait > 0 {
		return q.Wait + 40*time.Second
	}
	return 70 * time.Second
}

func (tr *trial) ask(coordinators []*coordinator, asker string, q client.Question, limit time.Duration, answered func(*client.Answer)) {
	sent, replies, name := tr.Now(), 0, fmt.Sprintf("top %d by %s (plan %q, wait %v)", q.K, operators.ViewName(q), q.Plan, q.Wait)
	tr.underway++
	tr.askEach(coordinators, asker, q, limit, func(a *client.Answer, err error) {
		took := tr.Now().Sub(sent)
		tr.underway, replies = tr.underway-1, replies+1
		if replies > 1 {
			tr.breachf("%s had a second reply", name)
		}
		if took > longestWait+q.Wait && q.Plan == "" {
			tr.breachf("%s took %v", name, took)
		}
		if q.Plan == "" && tr.upset.Before(sent) && took > mostTime(q) && !slices.ContainsFunc(coordinators, starvedSince(sent)) {
			tr.breachf("%s took %v, although no coordinator was upset or starved", name, took)
		}
		tr.transcript = append(tr.transcript, fmt.Sprint(tr.now, name, err))
		switch {
		case errors.Is(err, schedule.ErrBusy):
			tr.counts["refused"]++
			// Each coordinator is tried in turn.
			if tr.upset.Before(sent) && took > time.Duration(len(coordinators))*time.Second {
				tr.breachf("%s was refused after %v", name, took)
			}
		case errors.Is(err, ErrWithdrawn) && limit < time.Hour:
			tr.counts["faults"]++
			tr.counts["faults: a question is withdrawn"]++
		case errors.Is(err, ErrDown) && !tr.upset.Before(sent), errors.Is(err, answer.ErrWhere) && len(tr.rosters) > 1:
			tr.counts["failed with a coordinator or a roster"]++
		case err != nil:
			tr.breachf("%s failed: %v", name, err)
		default:
			tr.counts["answers"]++
			tr.counts[fmt.Sprintf("answers: %s, in %d rounds", a.Status, a.Rounds)]++
			c := oracle.Case{
				By: q.By, K: q.K, Also: q.Also, Selection: oracle.SelectionOf(q), Since: q.Since, Until: q.Until, Fresh: sent.Add(-q.MaxAge), Answer: a,
				Branches: slices.DeleteFunc(slices.Clone(tr.rosters[a.RosterVersion]), func(b int) bool { return !operators.Covers(q, tr.branches[b].Region) }),
			}
			if q.Last > 0 {
				c.Sliding = &oracle.Sliding{Last: q.Last, Step: time.Duration(window.Step(tr.hourSeconds())) * time.Second, Sent: sent, Answered: tr.Now()}
			}
			tr.cases = append(tr.cases, c)
			if answered != nil {
				answered(a)
			}
		}
	})
}

// lookUp asks for one key's counters.
func (tr *trial) lookUp(operator int, q client.Question) {
	p, w := tr.coordinators[operator%len(tr.coordinators)].process, tr.config.Workload
	if p == nil {
		return
	}
	shelf := pick(tr.dice, pick(tr.dice, w.Branches...).Shelves...)
	it, question := workload.NewItem(shelf.Pool, int(spread(tr.dice, 1, float64(shelf.Len)))-1), scheduled(client.Question{By: "requests", Where: q.Where}, "lookups")
	question.Key = string(w.AppendKey(nil, it))
	tr.underway++
	terms := question.Terms(tr.Now())
	p.ask(question, tr.now+longestWait, func(outcome *answer.Outcome, err error) {
		var a *client.ItemAnswer
		if err == nil {
			a, err = outcome.Item(terms, p.fleet.secret, workload.CounterNames[:])
		}
		tr.underway--
		if err == nil {
			tr.lookups = append(tr.lookups, lookup{it, a})
		} else if errors.Is(err, ErrWithdrawn) || errors.Is(err, answer.ErrDefect) {
			tr.breachf("a lookup was not answered: %v", err)
		}
	})
}

func (tr *trial) countFault(kind string) {
	tr.counts["faults"]++
	tr.counts["faults: "+kind]++
}

// failBranches follows a random scenario until the storm ends.
func (tr *trial) failBranches() {
	region := func() string { return pick(tr.dice, "", "", "", "", "", "", "", "", "r00", "r01/r02") }
	scenario := fault.Scenario{
		Faults: pick(tr.dice, 0, 0.01, 0.01, 0.1, 0.3), Outage: tr.duration(2*time.Second, time.Minute),
		Cut: region(), Slow: region(), Throttle: region(), Flap: region(), Kill: region(), Return: tr.duration(time.Second, time.Minute),
	}
	// The first faults come before some views are known, or after.
	start, faults := tr.Now().Add(pick(tr.dice, 0, tr.end.Sub(tr.Now())/3)), scenario.Schedule(tr.dice.Uint64(), tr.regions())
	for c, more := faults.Next(); more && start.Add(c.At).Before(tr.end); c, more = faults.Next() {
		tr.At(start.Add(c.At), func() {
			tr.SetState(c.Branch, fault.StateOf(tr.branches[c.Branch].Shape, c.Faults...))
			if len(c.Faults) > 0 {
				tr.countFault(string(c.Faults[len(c.Faults)-1]))
			}
		})
	}
}

// upsetAll schedules the faults that package fault does not have.
func (tr *trial) upsetAll() {
	dice, span := tr.dice, tr.end.Sub(tr.Now())
	for range pick(dice, 0, 3, 10, 30) {
		tr.after(time.Duration(dice.Int64N(int64(span))), func() {
			coordinator := dice.IntN(len(tr.coordinators))
			upsetFor := func(d time.Duration) time.Duration {
				if until := tr.Now().Add(d); until.After(tr.upset) {
					tr.upset = until
				}
				return d
			}
			switch n := dice.IntN(12); {
			case n < 2:
				tr.countFault(fmt.Sprint("a coordinator restarts ", []string{"with", "without"}[n], " its files"))
				tr.after(upsetFor(tr.duration(time.Millisecond, 3*time.Second)), func() { tr.Revive(coordinator) })
				tr.Kill(coordinator, n == 1)
			case n < 5:
				tr.countFault("a coordinator stalls")
				tr.Stall(coordinator, upsetFor(tr.duration(50*time.Millisecond, 8*time.Second)))
			case n < 8:
				tr.countFault("the roster changes")
				kept, share := dice.IntN(len(tr.branches)), pick(dice, 0, 0.1, 0.5)
				roster := slices.DeleteFunc(tr.everyone(), func(b int) bool { return b != kept && dice.Float64() < share })
				tr.rosters[tr.SetRoster(roster)] = roster
			default:
				tr.countFault("branches forget their bases")
				for range pick(dice, 1, len(tr.branches)) {
					tr.ForgetBases(dice.IntN(len(tr.branches)))
				}
			}
		})
	}
}

// within runs the fleet until something is so, and makes it a breach if that takes too long.
func (tr *trial) within(limit time.Duration, what string, so func() bool) {
	deadline := tr.now + limit
	tr.RunWhile(func() bool { return !so() && tr.now < deadline })
	if !so() {
		tr.breachf("after %v it is not so that %s", limit, what)
	}
}

// mostTries refusals take about a minute, by when the links have forgotten their use three times over.
const mostTries = 75

// calm mends everything. The coordinators must then let go of all that they held, and answer exactly.
func (tr *trial) calm() {
	tr.RunUntil(tr.upset.Add(time.Millisecond))
	for i, b := range tr.branches {
		healthy := b.Shape
		healthy.Loss = 0
		tr.SetState(i, fault.StateOf(healthy))
	}
	tr.rosters[tr.SetRoster(tr.everyone())] = tr.everyone()
	tr.within(time.Hour, "every question has its reply", func() bool { return tr.underway == 0 })
	tr.within(time.Minute, "every branch is connected", tr.Connected)
	for _, c := range tr.coordinators {
		// Upkeep need never pause, so what must go is all that is there now.
		p, quiet, answered := c.process, tr.Now(), false
		tr.within(20*time.Minute, "no question, job or call is left", func() bool {
			oldest := p.scheduler.Usage().OldestJob
			return len(p.askers) == 0 && len(p.scheduler.Underway(tr.Now())) == 0 && (oldest.IsZero() || oldest.After(quiet)) &&
				!slices.ContainsFunc(slices.Collect(maps.Values(p.calls)), func(c *call) bool { return !origin.Add(c.started).After(quiet) })
		})
		tr.active = p // so that it asks the branches itself
		last, raised, tries := client.Question{By: "requests", K: 10, Wait: 10 * time.Minute}, false, 0
		check := func(a *client.Answer) {
			// On the worst links a proof can need longer still. The wait that the answer names must then be enough.
			otherwise := slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Reason != client.OverBudget })
			if needed := time.Duration(a.WaitNeededSeconds) * time.Second; needed > last.Wait && !raised && !otherwise {
				last.Wait, raised = needed, true
				tr.counts["last questions that needed a longer wait"]++
				return
			}
			answered = true
			if a.Status != client.Exact && !*lenient {
				tr.breachf("with every fault mended, an answer lacks %+v", a.Missing)
			}
			tr.eachSession(c, func(s *session) {
				for number, pin := range s.pins {
					if pin.snapshot.TakenAtMillis < quiet.UnixMilli() {
						tr.breachf("%s has not been told to free pin %d", s.branch.Name, number)
					}
				}
			})
		}
		tr.within(20*time.Minute, "a last question is answered", func() bool {
			if !answered && tr.underway == 0 {
				tries++
				if tries == mostTries {
					tr.breachf("with every fault mended, a lone question has been refused %d times", tries)
				}
				tr.ask([]*coordinator{c}, "last", last, time.Hour, check)
			}
			return answered
		})
	}
}

func (tr *trial) eachSession(c *coordinator, f func(*session)) {
	for i, p := range c.peers {
		if p.conn != nil {
			tr.pool.start(i, func() { f(p.conn.session) }).wait()
		}
	}
}

// checkRoundTrips holds promise 5 by what the branches were sent, and not by what the answers say.
func (tr *trial) checkRoundTrips() {
	for _, c := range tr.coordinators {
		tr.eachSession(c, func(s *session) {
			if s.mostReads > 3 {
				tr.breachf("%s was asked %d times about one snapshot", s.branch.Name, s.mostReads)
			}
		})
	}
}

func (tr *trial) checkAnswers(t *testing.T) error {
	w := tr.config.Workload
	truth := oracle.New(w, tr.Acknowledged)
	truth.Workers = 1 // every core has a fleet of its own
	verdicts, err := truth.Check(t.Context(), tr.cases)
	if err != nil {
		return err
	}
	for i, v := range verdicts {
		if c := tr.cases[i]; len(v.Faults) > 0 || v.ListedOnly {
			tr.breachf("the %s answer to top %d by %s under %q from %v to %v, fresh at %v, is wrong or unchecked: %v",
				c.Answer.Status, c.K, c.By, c.Prefix, c.Since, c.Until, c.Fresh.Sub(origin), v.Faults)
		}
	}

	var tallies []oracle.Lookup
	for _, l := range tr.lookups {
		spans := make([]oracle.Span, len(tr.branches))
		for i, b := range tr.branches {
			spans[i].Seq = l.answer.Snapshots[b.Name].Seq
		}
		for counter := range counters {
			tallies = append(tallies, oracle.Lookup{Counter: counter, Items: []workload.Item{l.item}, Spans: [][]oracle.Span{spans}})
		}
	}
	totals, err := truth.Lookup(t.Context(), tallies)
	for i, total := range totals {
		a := tr.lookups[i/counters].answer
		if got := a.Lower[workload.CounterNames[i%counters]]; uint64(got) != total[0][0] || (a.Status == client.Exact) != (len(a.Missing) == 0) {
			tr.breachf("the %s lookup of %s gives %d, not %d", a.Status, a.Key, got, total[0][0])
		}
	}
	tr.counts["lookups"] += len(tr.lookups)
	return err
}
