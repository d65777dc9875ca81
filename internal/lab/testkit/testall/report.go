package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A report prints each failure when it happens, and a line for each package when its last test ends.
type report struct {
	out   io.Writer
	start time.Time
	// dir gets the times, and the whole output of each failure.
	dir string

	mu      sync.Mutex
	left    map[*testPackage]int
	results []result
}

func newReport(out io.Writer, dir string) *report {
	return &report{out: out, dir: dir, start: time.Now(), left: map[*testPackage]int{}}
}

func (r *report) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, "After %.0f s, %s.\n", time.Since(r.start).Seconds(), fmt.Sprintf(format, args...))
}

func (r *report) expect(jobs []job) {
	for _, j := range jobs {
		r.left[j.pkg]++
	}
	r.note("%d runs of tests are built", len(jobs))
}

// chatter is what -test.v says of tests that do not fail.
var chatter = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT)| *--- (PASS|SKIP):) .*\n`)

func (r *report) add(ended result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results, ended)
	if ended.outcome == failed {
		seeds := strings.Join(ended.seedVariables(), " ")
		fmt.Fprintf(r.out, "This failed: %s go test %s %s -run '^%s$'\n", seeds, ended.build.flags, ended.pkg.name, ended.test)
		fmt.Fprint(r.out, chatter.ReplaceAllString(ended.output, ""))
		r.save(ended)
	}
	r.left[ended.pkg]--
	if r.left[ended.pkg] > 0 {
		return
	}
	word, wall := "ok  ", time.Duration(0)
	for _, other := range r.results {
		if other.pkg == ended.pkg {
			wall += other.wall
			if other.outcome == failed {
				word = "FAIL"
			}
		}
	}
	fmt.Fprintf(r.out, "%s\t%s\t%.3fs\n", word, ended.pkg.name, wall.Seconds())
}

// save keeps a failure's output under a name of its own, since it may never come again.
func (r *report) save(failure result) {
	file, err := os.CreateTemp(r.dir, failure.test+"-*.log")
	if err == nil {
		_, err = file.WriteString(failure.output)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		fmt.Fprintf(r.out, "Its output could not be saved: %v\n", err)
	} else {
		fmt.Fprintf(r.out, "Its output is in %s\n", file.Name())
	}
}

// finish saves every run's times, and prints the longest, the failures and the totals.
// Each failure has its reasons again, since the end of a long output may be all that is kept.
func (r *report) finish() error {
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(b.wall, a.wall) })
	lines, counts := []string{"seconds\tprocessor\tstage\tbuild\toutcome\tpackage\ttest\n"}, map[outcome]int{}
	var failures strings.Builder
	for _, x := range r.results {
		lines = append(lines, fmt.Sprintf("%.1f\t%.1f\t%s\t%s\t%s\t%s\t%s\n", x.wall.Seconds(), x.cpu.Seconds(), x.stage, x.build.name, x.outcome, x.pkg.name, x.test))
		counts[x.outcome]++
		if x.outcome == failed {
			fmt.Fprintf(&failures, "--- FAIL: %s (%s, %s)\n", x.test, x.pkg.name, x.build.name)
			for _, line := range reasons(x.output) {
				fmt.Fprintf(&failures, "    %s\n", line)
			}
		}
	}
	path := filepath.Join(r.dir, "times.tsv")
	fmt.Fprintf(r.out, "The longest, from %s:\n%s%s", path, strings.Join(lines[:min(len(lines), 11)], ""), &failures)
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644)
	if counts[failed] > 0 || counts[passed] == 0 {
		return errors.Join(errors.New("some tests failed, or none passed"), err)
	}
	return err
}
