// Testall runs every test at full size, for `make test`:
//
//	go run ./internal/lab/testkit/testall [-run REGEXP] [PACKAGES]
//
// Each test gets a process of its own, so none waits for another of its package. A test runs under
// the race detector, in the first of three stages, unless it bears one of the marks in marks.go.
package main

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

type options struct {
	run, stage, dir string
	cores, count    int
	fresh, list     bool
}

func main() {
	var o options
	flag.StringVar(&o.run, "run", "", "run only the tests whose names match this `regexp`")
	flag.StringVar(&o.stage, "stage", "", "run only the stages whose names match this `regexp`")
	flag.IntVar(&o.count, "count", 1, "how often to run each test, in search of those that fail now and then")
	flag.StringVar(&o.dir, "dir", "bin/test/all", "the `folder` for the tests' programs, times.tsv and the output of failures")
	flag.IntVar(&o.cores, "cores", runtime.NumCPU(), "how many cores to keep busy")
	flag.BoolVar(&o.fresh, "fresh", false, "draw a fresh seed for each property test")
	flag.BoolVar(&o.list, "list", false, "print each test with its build and stage, and run none")
	flag.Parse()
	if err := testAll(os.Stdout, o, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "testall:", err)
		os.Exit(1)
	}
}

func testAll(out io.Writer, o options, patterns []string) error {
	only, err := regexp.Compile(o.run)
	if err != nil {
		return err
	}
	stages, err := regexp.Compile(o.stage)
	if err != nil {
		return err
	}
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	results := newReport(out, o.dir)
	packages, err := findPackages(patterns)
	if err != nil {
		return err
	}
	jobs, err := buildJobs(packages, o.dir)
	if err != nil {
		return err
	}
	jobs = slices.DeleteFunc(jobs, func(j job) bool {
		return !only.MatchString(j.test) || !stages.MatchString(string(j.stage))
	})
	jobs = slices.Repeat(jobs, max(o.count, 1))
	if o.list {
		for _, j := range jobs {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", j.pkg.name, j.test, j.build.name, j.stage)
		}
		return nil
	}
	for i := range jobs {
		if o.fresh && jobs[i].seed == tier.FirstSeed {
			jobs[i].seed = 1 + rand.Uint64N(1e15)
		}
	}
	results.expect(jobs)
	runStages(jobs, max(o.cores, 1), results)
	return results.finish()
}

// runStages runs the stages that have real deadlines in turn, and the others beside them.
func runStages(jobs []job, cores int, results *report) {
	run := func(s stage, atOnce int) {
		var running sync.WaitGroup
		slots := make(chan struct{}, atOnce)
		for _, j := range jobs {
			if j.stage == s {
				slots <- struct{}{}
				running.Go(func() {
					results.add(j.run())
					<-slots
				})
			}
		}
		running.Wait()
		results.note("the stage %q has ended", s)
	}
	var spare, long sync.WaitGroup
	spare.Go(func() { run(background, cores/2+1) }) // each may take several cores
	long.Go(func() { run(longFleets, cores/8+1) })
	run(units, cores)
	run(fleets, cores*3/2) // these wait for more than half of their time
	spare.Wait()
	long.Wait() // a long fleet leaves most cores idle, but not the disk
	run(quiet, cores/8+2)
}
