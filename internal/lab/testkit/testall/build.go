package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A build is one way to compile tests. The tag e2e gives them their full size.
type build struct{ name, flags string }

var (
	race        = build{"race", "-race -tags=e2e"}
	plain       = build{"plain", "-tags=e2e"}
	quickRace   = build{"quick-race", "-race"}
	raceOnHeap  = build{"race-onheap", "-race -tags=e2e,onheap"}
	quickOnHeap = build{"quick-onheap", "-race -tags=onheap"}
)

// A testPackage is a package that has tests.
type testPackage struct {
	name, dir string
	marks     marks
	byTest    map[string]marks
	seeds     map[string][]uint64
}

func findPackages(patterns []string) (packages []*testPackage, _ error) {
	const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}\t{{.Dir}}{{end}}"
	listed, err := output(exec.Command("go", append([]string{"list", "-tags=e2e", "-f", format}, patterns...)...))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(listed) {
		p := &testPackage{}
		p.name, p.dir, _ = strings.Cut(strings.TrimSpace(line), "\t")
		if err := p.readMarks(); err != nil {
			return nil, err
		}
		packages = append(packages, p)
	}
	return packages, nil
}

// needs reports whether any of the package's tests runs in a build.
func (p *testPackage) needs(b build) bool {
	needed := slices.Contains(p.marks.builds(), b)
	for _, own := range p.byTest {
		needed = needed || slices.Contains((p.marks|own).builds(), b)
	}
	return needed
}

// buildJobs compiles the tests into a folder, and returns all their runs in the order in which to start them.
func buildJobs(packages []*testPackage, dir string) ([]job, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	// Each of the first two compiles all dependencies, which the later ones then find in Go's cache.
	var jobs []job
	for _, together := range [][]build{{race, plain}, {quickRace, raceOnHeap, quickOnHeap}} {
		found, failures := make([][]job, len(together)), make([]error, len(together))
		var building sync.WaitGroup
		for i, b := range together {
			building.Go(func() { found[i], failures[i] = b.jobs(packages, filepath.Join(dir, b.name)) })
		}
		building.Wait()
		if err := errors.Join(failures...); err != nil {
			return nil, err
		}
		jobs = append(jobs, slices.Concat(found...)...)
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(a.turn, b.turn) })
	return jobs, nil
}

func (b build) jobs(packages []*testPackage, dir string) (jobs []job, _ error) {
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	// Go names a program after the last part of its package's path, so namesakes go to other folders.
	var folders [][]*testPackage
	namesakes := map[string]int{}
	for _, p := range packages {
		if p.needs(b) {
			i := namesakes[path.Base(p.name)]
			namesakes[path.Base(p.name)]++
			if i == len(folders) {
				folders = append(folders, nil)
			}
			folders[i] = append(folders[i], p)
		}
	}
	for i, packages := range folders {
		folder := fmt.Sprintf("%s/%d/", dir, i)
		args := append([]string{"test", "-c", "-vet=off", "-o", folder}, strings.Fields(b.flags)...)
		for _, p := range packages {
			args = append(args, p.name)
		}
		if _, err := output(exec.Command("go", args...)); err != nil {
			return nil, err
		}
		for _, p := range packages {
			more, err := b.list(p, folder+path.Base(p.name)+".test")
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, more...)
		}
	}
	return jobs, nil
}

// list asks a program for its tests, and returns those that run in this build.
func (b build) list(p *testPackage, program string) (jobs []job, _ error) {
	listed, err := output(command(p, program, "-test.list=^(Test|Fuzz|Example)"))
	if err != nil {
		return nil, err
	}
	tests := strings.Fields(listed)
	for i, test := range tests {
		m := p.marks | p.byTest[test]
		// Each package's tests are spread over their stage, so that the machine gets an even mix.
		turn := float64(i) / float64(len(tests))
		if p.byTest[test] != 0 {
			turn = -1 // these tend to be the longest
		}
		if !slices.Contains(m.builds(), b) {
			continue
		}
		for _, seed := range append([]uint64{tier.FirstSeed}, p.seeds[test]...) {
			jobs = append(jobs, job{pkg: p, test: test, build: b, program: program, seed: seed, stage: m.stage(), turn: turn})
		}
	}
	return jobs, nil
}

// output runs a command. Its error has what the command said.
func output(cmd *exec.Cmd) (string, error) {
	var said strings.Builder
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", cmd, err, out, &said)
	}
	return string(out), nil
}
