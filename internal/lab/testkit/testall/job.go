package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A job is one run of one test.
type job struct {
	pkg           *testPackage
	test, program string
	build         build
	seed          uint64
	stage         stage
	turn          float64 // lower ones start earlier
}

// An outcome is the word by which Go's tests report their end.
type outcome string

const (
	passed  outcome = "PASS"
	skipped outcome = "SKIP"
	failed  outcome = "FAIL"
)

type result struct {
	job
	outcome   outcome
	output    string
	wall, cpu time.Duration
}

// command runs a program as `go test` runs a package's tests.
func command(p *testPackage, args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = p.dir
	// The race detector would otherwise sleep for a second at the end of each process.
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	cmd.WaitDelay = time.Second // a program that the test has left behind may hold the output open
	return cmd
}

// seedVariables give the job's seed to our own property tests, and to those of rapid.
func (j job) seedVariables() []string {
	return []string{fmt.Sprint(tier.SeedVariable, "=", j.seed), fmt.Sprint("RAPID_SEED=", j.seed)}
}

func (j job) run() result {
	args := []string{j.program, "-test.run=^" + j.test + "$", "-test.v", "-test.paniconexit0", "-test.timeout=30m"}
	if j.stage == background {
		// Unlike one that is only nice, an idle process gives up its core the moment that another wakes.
		args = append([]string{"chrt", "--idle", "0", "env", "GOMAXPROCS=4"}, args...)
	}
	cmd, start := command(j.pkg, args...), time.Now()
	cmd.Env = append(cmd.Env, j.seedVariables()...)
	out, err := cmd.CombinedOutput()
	r := result{job: j, outcome: failed, output: string(out), wall: time.Since(start)}
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		r.output += err.Error() + "\n"
		return r
	}
	// A test has passed only if it says so, and so not if it never ran.
	for _, o := range []outcome{skipped, passed} {
		if strings.Contains("\n"+r.output, "\n--- "+string(o)+": "+j.test+" (") {
			r.outcome = o
		}
	}
	return r
}
