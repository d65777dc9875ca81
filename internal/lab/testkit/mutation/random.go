package mutation

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

var (
	// Random mutants show whether a mistake outside the proof can make an answer wrong. They are off for their time. Ask for some after a change
	// to the planner or the proof; journal 110 has the counts of such runs.
	mutants    = flag.Int("mutants", 0, "run so many random mutants, which takes about a third of a second each")
	mutantSeed = flag.Uint64("mutant-seed", 1, "the seed from which they are drawn")
)

const (
	// The mutants share so many of the judge's scenarios.
	scenarios = 24
	// So many mutants of package proof show first that the judge can fail.
	controls  = 60
	gaveWrong = "mutants gave a wrong answer"
	// A mutant may loop or allocate without end.
	mutantTime, mutantKB = 10 * time.Second, 4 << 20
)

// tinyLimits replaces the constants that bound the sizes of things, so that small tests reach them.
var tinyLimits = map[string]map[string]string{
	"core/proof":       {"MaxPeaks": "1 << 5"},
	"core/report":      {"MaxLeaders": "1200", "MaxCeilings": "1 << 9", "ArchivedCeilings": "4", "basesBytes": "16 << 10", "basesPerView": "olderBases + 1"},
	"coordinator/plan": {"fleetCeilings": "2000", "spareNames": "3", "tiedSubtotals": "2", "unpagedEntries": "4", "unpagedKeys": "2", "mostKeys": "300", "fleetItems": "200"},
}

// CheckWithTinyLimits runs some of the calling package's tests with tinyLimits. Without -mutate it skips t.
func CheckWithTinyLimits(t *testing.T, run string, flags ...string) {
	if !*mutate {
		t.Skip("run with -mutate")
	}
	binary := newSource(t, true, nil).build(t)
	output, err := exec.Command(binary, append(flags, "-test.run", run, "-test.timeout", "0")...).CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// CheckRandom breaks some packages at random, and requires that no answer becomes wrong. Without -mutants it skips t.
//
// Each mutant skips one statement or spoils one value, always or now and then. It runs the judge, which is a test
// of the calling package that takes its Scenario and calls Judge for each answer. A mutant may be slow, fail or crash.
// Every other mutant has tinyLimits.
func CheckRandom(t *testing.T, judge string, packages ...string) {
	if *mutants == 0 {
		t.Skip("run with -mutants=1000")
	}
	random := rand.New(rand.NewPCG(*mutantSeed, 0))
	control := &runner{binary: newSource(t, false, []string{"core/proof"}).build(t), judge: judge, counts: map[string]int{}}
	ofProof := control.draw(t, random, controls)
	inParallel(controls, func(i int) { control.try(ofProof[i]) })
	t.Logf("%d of %d mutants of the proof itself gave a wrong answer", control.counts[gaveWrong], controls)
	if control.counts[gaveWrong] == 0 {
		t.Error("the judge cannot fail")
	}
	for _, tiny := range []bool{false, true} {
		source := newSource(t, tiny, packages)
		r := &runner{binary: source.build(t), judge: judge, counts: map[string]int{}}
		all := r.draw(t, random, *mutants/2)
		inParallel(len(all), func(i int) {
			if wrong := r.try(all[i]); wrong != nil {
				t.Errorf("with tiny limits %v, %s=%q breaks %s:\n%s", tiny, variable, all[i], source.sites[all[i].site], wrong)
			}
		})
		t.Logf("with tiny limits %v: %d places can be broken", tiny, len(source.sites))
		for _, name := range slices.Sorted(maps.Keys(r.counts)) {
			t.Logf("%8d %s", r.counts[name], name)
		}
	}
}

// A runner runs the mutants of one build.
type runner struct {
	binary, judge string

	mu     sync.Mutex
	counts map[string]int
}

func (r *runner) count(name string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[name] += n
}

func (r *runner) run(m mutant, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	script := fmt.Sprintf(`ulimit -v %d; exec "$0" -test.run '^%s$'`, mutantKB, r.judge)
	command := exec.CommandContext(ctx, "sh", "-c", script, r.binary)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", variable+"="+m.String())
	return command.CombinedOutput()
}

var (
	reachedLine = regexp.MustCompile(`(?m)^` + reachedMark + `(\d+)$`)
	wrongLine   = regexp.MustCompile(`(?m)^` + wrongMark + `.{0,600}`)
)

// draw runs the judge's scenarios unbroken, and returns n mutants that each break a place which their scenario reaches.
func (r *runner) draw(t *testing.T, random *rand.Rand, n int) (all []mutant) {
	first, reachedBy := random.Uint64N(1e9), map[int][]uint64{}
	outputs := make([][]byte, scenarios)
	inParallel(scenarios, func(i int) {
		var err error
		outputs[i], err = r.run(mutant{site: noSite, scenario: first + uint64(i)}, 10*mutantTime)
		if err != nil || wrongLine.Match(outputs[i]) {
			t.Errorf("scenario %d fails unbroken: %v\n%s", first+uint64(i), err, reachedLine.ReplaceAll(outputs[i], nil))
		}
	})
	for i, output := range outputs {
		for _, match := range reachedLine.FindAllSubmatch(output, -1) {
			site, _ := strconv.Atoi(string(match[1]))
			reachedBy[site] = append(reachedBy[site], first+uint64(i))
		}
	}
	sites := slices.Sorted(maps.Keys(reachedBy))
	r.count("places are reached", len(sites))
	random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	for i := range n {
		site := sites[i%len(sites)]
		scenario := reachedBy[site][random.IntN(len(reachedBy[site]))]
		all = append(all, mutant{site: site, way: random.IntN(ways), odds: []int{1, 1, 3, 20}[random.IntN(4)], scenario: scenario})
	}
	return all
}

// try runs a mutant, and returns its first wrong answer or nil.
func (r *runner) try(m mutant) []byte {
	output, err := r.run(m, mutantTime)
	_, after, struck := bytes.Cut(output, []byte(struckMark))
	r.count("answers were checked after a break", bytes.Count(after, []byte(rightMark)))
	wrong := wrongLine.Find(output)
	switch {
	case wrong != nil:
		r.count(gaveWrong, 1)
	case !struck:
		r.count("mutants never struck", 1)
	case err != nil:
		r.count("mutants crashed or hung", 1)
	default:
		r.count("mutants ran to the end", 1)
	}
	return wrong
}

func inParallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i := range n {
		slots <- struct{}{}
		wg.Go(func() {
			f(i)
			<-slots
		})
	}
	wg.Wait()
}

// build compiles the calling package's tests from the changed source, and returns the binary.
func (s *source) build(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "mutants.test")
	output, err := exec.Command("go", "test", "-overlay", writeOverlay(t, s.files), "-vet=off", "-c", "-o", binary).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}
