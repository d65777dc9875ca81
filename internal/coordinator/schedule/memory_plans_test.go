package schedule

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The counts are flat, so a great many fingerprints are near the cut, and the last round lists everything.
// What a job holds is what its withdrawal frees.
func TestAJobHoldsNoMoreMemoryThanItIsCharged(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	w, dice := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), rand.New(rand.NewPCG(1, 1))
	for b := range 6 {
		w.add(200*time.Millisecond, 1000, "west", 0)
		for i := range 120_000 {
			w.sites[b].counts[fmt.Sprint("/", i)] = 1 + dice.Uint64N(1_000_000)
		}
	}
	q := w.put(Question{K: 1000, Cold: true, Wait: 30 * time.Second})
	for (len(q.job.rounds) < 3 || q.job.rounds[2].Answered == 0) && !q.job.over {
		w.run(20 * time.Microsecond)
	}
	charged, before := q.job.bytes, liveHeap()
	w.Withdraw(w.now, q)
	if held := before - liveHeap(); held > charged {
		t.Errorf("it held %d KB, and was charged %d KB", held>>10, charged>>10)
	}
	runtime.KeepAlive(w)
}

// With a large k, a job gains more in names, keys and subtotals after its first round than in replies.
func TestAPlansStateIsCharged(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	w, dice := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), rand.New(rand.NewPCG(1, 1))
	for b := range 3 {
		w.add(200*time.Millisecond, 100_000, "west", 0)
		for i := range 30_000 {
			w.sites[b].counts[fmt.Sprint("/", i)] = 1 + dice.Uint64N(1_000_000)
		}
	}
	w.sites[0].delay = 100 * time.Millisecond
	heldIn := func(round int) (held, state int) {
		q := w.put(Question{K: 7500, Cold: true}) // any more, and the last round is paged, so that all end it together
		for (len(q.job.rounds) < round || q.job.rounds[round-1].Answered == 0) && !q.job.over {
			w.run(time.Millisecond)
		}
		if q.job.over {
			t.Fatalf("all branches answered round %d together", len(q.job.rounds))
		}
		state, before := q.job.state, liveHeap()
		w.Withdraw(w.now, q)
		return before - liveHeap(), state
	}
	first, _ := heldIn(1)
	if last, state := heldIn(3); last <= first || last-first > state || state > 2*last {
		t.Errorf("it held %d KB and then %d KB, and its state was charged %d KB", first>>10, last>>10, state>>10)
	}
	runtime.KeepAlive(w)
}

func TestNewPlansWaitWhileTheStateOfOthersFillsTheMemory(t *testing.T) {
	t.Parallel()
	for _, k := range []int{3, 200} {
		t.Run(fmt.Sprint(k), func(t *testing.T) { wantNewPlansToWait(t, k) })
	}
}

func wantNewPlansToWait(t *testing.T, k int) {
	w := newWorld(Config{NoUpkeep: true, Memory: LeastMemory})
	w.add(100*time.Millisecond, 100_000, "west", 100)
	all, each, most := w.record(), w.memory()/4, 0
	w.planned = func(r *plan.Round) { r.State = each }
	w.sent = func([]*Call) { most = max(most, w.Usage().JobBytes) }
	for i := range 30 {
		w.put(Question{K: k, Cold: true, Asker: fmt.Sprint(i)})
	}
	w.run(10 * time.Second)
	// The plans that are on a core have not been measured yet.
	if limit := w.memory() + w.width(Ordinary)*each; most < w.memory() || most > limit {
		t.Errorf("jobs were charged up to %d MB, with %d MB of memory", most>>20, w.memory()>>20)
	}
	for _, g := range all {
		if !g.exact() {
			t.Error(g)
		}
	}
	if len(all) != 30 || w.Usage().JobBytes != 0 {
		t.Errorf("%d questions were answered, and %d bytes are still held", len(all), w.Usage().JobBytes)
	}
}

func TestASmallQuestionDoesNotWaitForTheStateOfALongJob(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Memory: LeastMemory})
	w.add(100*time.Millisecond, 100_000, "west", 100)
	w.sites[0].delay = time.Minute
	w.planned = func(r *plan.Round) { r.State = 2 * w.memory() }
	w.put(Question{K: 200, Cold: true, Wait: 10 * time.Minute, Asker: "long"})
	w.run(time.Second)
	q := w.put(Question{K: 3, Cold: true, Asker: "small"})
	w.run(time.Second)
	if len(q.job.rounds) == 0 {
		t.Error("its first round has not started")
	}
}

// Where all counts are equal, a plan is small until it opens every fingerprint. By then all the others have been made.
func TestPlansThatGrowLateKeepToTheMemory(t *testing.T) {
	t.Parallel()
	w, most := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), 0
	for range 2 {
		w.add(100*time.Millisecond, 100_000, "west", 100)
	}
	each := w.memory() / 8
	w.planned = func(r *plan.Round) {
		if r.Purpose != "leaders" {
			r.State = each
		}
	}
	w.sent = func([]*Call) { most = max(most, w.Usage().JobBytes) }
	for i := range 30 {
		w.put(Question{K: 100, Cold: true, Asker: fmt.Sprint(i)})
	}
	w.run(10 * time.Second)
	if most > w.memory()+w.width(Ordinary)*each {
		t.Errorf("jobs held up to %d MB, with %d MB of memory", most>>20, w.memory()>>20)
	}
}

// At their last turn all the jobs that have waited are planned, whatever the memory.
func TestPlansThatGrowAtTheirLastTurnKeepToTheMemory(t *testing.T) {
	t.Parallel()
	w, most := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), 0
	for i := range 2 {
		w.add(100*time.Millisecond, 100_000, "west", 100)
		w.sites[i].working = true
	}
	all, each := w.record(), w.memory()/4
	w.planned = func(r *plan.Round) {
		if r.Purpose != "leaders" {
			r.State, w.sites[0].delay, w.sites[1].delay = each, 8*time.Second, 8*time.Second
		}
	}
	for i := range 40 {
		w.put(Question{K: 100, Cold: true, Asker: fmt.Sprint(i)})
	}
	for range 700 {
		w.run(100 * time.Millisecond)
		most = max(most, w.Usage().JobBytes)
	}
	exact := 0
	for _, g := range all {
		if g.exact() {
			exact++
		}
	}
	if most > w.memory()+w.width(Ordinary)*each || len(all) != 40 || exact < 4 {
		t.Errorf("jobs held up to %d MB, with %d MB of memory; %d of %d answers are exact", most>>20, w.memory()>>20, exact, len(all))
	}
}

func TestManyCoresPlanFewJobsAtOnceInASmallMemory(t *testing.T) {
	t.Parallel()
	for memory, want := range map[int]int{LeastMemory: 2, 0: 16} {
		w := newWorld(Config{NoUpkeep: true, Memory: memory, Cores: 32})
		w.add(10*time.Millisecond, 100_000, "west", 10)
		w.planning = time.Second
		for range 40 {
			w.put(Question{K: 3, Cold: true})
		}
		w.run(time.Second / 2)
		if got := w.computing[Ordinary]; got != want {
			t.Errorf("with a limit of %d MiB, %d plans run at once, and not %d", memory>>20, got, want)
		}
	}
}

// Each job holds the replies of its earlier rounds, and all but one of them hold over half of the memory.
func TestJobsThatAllWaitForMemoryDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Memory: LeastMemory})
	for range 16 {
		j := newJob(w.now, &asker{}, Ordinary, nil, time.Minute)
		j.bytes, j.need, j.planned = w.memory()/26, w.memory()/8, &plan.Round{}
		w.jobs, w.jobBytes = append(w.jobs, j), w.jobBytes+j.bytes
	}
	if !w.hasMemory(w.now, w.jobs[0]) {
		t.Error("the first job waits, though none is under way")
	}
	w.jobs[0].planned = nil
	if w.hasMemory(w.now, w.jobs[1]) {
		t.Error("the second job goes on beside the first")
	}
}

func TestAQuestionThatOthersKeptOutOfMemoryNamesAWaitThatIsEnough(t *testing.T) {
	t.Parallel()
	crowd := func(wait time.Duration) (incomplete int, named time.Duration) {
		w := newWorld(Config{NoUpkeep: true, Memory: LeastMemory})
		for i := range 2 {
			w.add(100*time.Millisecond, 100_000, "west", 100)
			w.sites[i].working = true
		}
		all := w.record()
		w.planned = func(r *plan.Round) {
			if r.Purpose != "leaders" {
				r.State, w.sites[0].delay, w.sites[1].delay = w.memory()/4, 8*time.Second, 8*time.Second
			}
		}
		for i := range 40 {
			w.put(Question{K: 100, Cold: true, Wait: wait, Asker: fmt.Sprint(i)})
		}
		w.run(wait + 70*time.Second)
		incomplete, named = 40, time.Hour
		for _, g := range all {
			if g.exact() {
				incomplete--
			} else if g.Answer != nil {
				named = min(named, seconds(g.WaitNeededSeconds))
			}
		}
		return incomplete, named
	}
	incomplete, named := crowd(0)
	if incomplete == 0 || named == 0 {
		t.Fatalf("%d answers are incomplete, and the shortest wait that one names is %v", incomplete, named)
	}
	if incomplete, _ := crowd(named); incomplete > 0 {
		t.Errorf("with a wait of %v, %d answers are incomplete", named, incomplete)
	}
}

func TestAQuestionThatCannotFitSaysSoAtOnceAndNamesNoWait(t *testing.T) {
	t.Parallel()
	for _, up := range []float64{500, 100_000} {
		w := rogueWorld(Config{NoUpkeep: true, Memory: 8 * leastJobBytes}, 6000)
		w.sites[0].Link.Up = up
		w.observe()
		a, took := w.await(t, &Question{K: 4500})
		lacks := slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Detail == noMemory.Detail })
		if !lacks || a.WaitNeededSeconds != 0 || up > 500 && took > 5*time.Second {
			t.Errorf("after %v it names a wait of %v s, and lacks %+v", took, a.WaitNeededSeconds, a.Missing)
		}
	}
}

func TestAnHourIsNotNamedForAReplyThatTakesLonger(t *testing.T) {
	if short, long := waitFor(1000), waitFor(5000); short != 3600 || long < 5000 {
		t.Errorf("replies of 1,000 and 5,000 s get waits of %v and %v s", short, long)
	}
}
