// Package knownbug marks the tests of bugs that are still open, so that they run without failing the suite.
//
// A marked test runs alone in a process of its own. Its failure, panic or hang therefore ends there, and cannot
// cut short or excuse any other test. With TREETOP_TEST_STRICT=1 the mark does nothing.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/tier"
)

const (
	// With strict set to 1, the tests of open bugs fail. It is off so that CI passes while bugs are open. Set it to see a bug, or to try a fix.
	// There is no gain to measure, and no journal entry covers it.
	strict  = "TREETOP_TEST_STRICT"
	timeout = 10 * time.Minute
)

// Open says that t is expected to fail because of the given bug, which the README lists under "Known issues".
// It reports whether it has run the test, in which case the caller must return:
//
//	if knownbug.Open(t, 59) {
//		return
//	}
//
// If only one subtest shows the bug, mark that subtest. A marked test that passes is logged and does not fail,
// since some bugs show only in most runs. One that has a data race does fail.
func Open(t testing.TB, bug int) bool {
	t.Helper()
	tier.Slow(t)
	if os.Getenv(strict) == "1" {
		return false
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(self, "-test.v", "-test.run="+only(t.Name()), "-test.timeout="+timeout.String())
	cmd.Env = append(os.Environ(), strict+"=1")
	cmd.WaitDelay = time.Second // a program that the test has left behind may hold the output open
	output, err := cmd.CombinedOutput()
	switch {
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Errorf("the test of bug %d did not start: %v\n%s", bug, err, output)
	case bytes.Contains(output, []byte("WARNING: DATA RACE")):
		t.Errorf("the test of bug %d has a data race:\n%s", bug, output)
	case err == nil || errors.Is(err, exec.ErrWaitDelay):
		t.Logf("bug %d did not show in this run. If it is fixed, take the mark away.\n%s", bug, output)
	default:
		t.Logf("failed as expected, because of bug %d:\n%s", bug, output)
	}
	return true
}

// Lacks skips t because this machine lacks something that it needs. Under TREETOP_TEST_ALL=1 it fails t instead,
// so that a fix cannot go untested unseen.
func Lacks(t testing.TB, what any) {
	t.Helper()
	if os.Getenv("TREETOP_TEST_ALL") == "1" {
		t.Fatal(what)
	}
	t.Skip(what)
}

// only gives the value of -test.run that picks the named test or subtest, and no other.
func only(name string) string {
	parts := strings.Split(name, "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	return strings.Join(parts, "/")
}
