// Package knownbug marks the tests of bugs that are still open, so that they run without failing the suite.
//
// A marked test runs alone in a process of its own. Its failure, panic or hang therefore ends there, and cannot
// cut short or excuse any other test. With TREETOP_TEST_STRICT=1 the mark does nothing.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// With strict set to 1, the tests of open bugs fail. It is off so that CI passes while bugs are open. Set it to see a bug, or to try a fix.
// There is no gain to measure, and no journal entry covers it.
const strict = "TREETOP_TEST_STRICT"

// Open says that t fails because of a bug that docs/reference/known-issues.md lists, with a message that matches the
// regular expression failure. Any other end fails t: another message, a panic, a data race, or a pass.
// It reports whether it has run the test, in which case the caller must return:
//
//	if knownbug.Open(t, 59, "the answer took") {
//		return
//	}
//
// If only one subtest shows the bug, mark that subtest.
func Open(t *testing.T, bug int, failure string) bool {
	t.Helper()
	tier.Slow(t)
	if os.Getenv(strict) == "1" {
		return false
	}
	output, passed := tier.Rerun(t, strict+"=1")
	if err := judge(output, passed, regexp.MustCompile(failure)); err != nil {
		t.Errorf("the test of bug %d %v:\n%s", bug, err, output)
	} else {
		t.Logf("failed as expected, because of bug %d:\n%s", bug, output)
	}
	return true
}

var crash = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// judge returns nil if a test's output shows the expected failure.
func judge(output string, passed bool, failure *regexp.Regexp) error {
	switch {
	case passed:
		return errors.New("passes, so take the mark away")
	case strings.Contains(output, "WARNING: DATA RACE"):
		return errors.New("has a data race")
	case crash.MatchString(output):
		return errors.New("has crashed")
	case !failure.MatchString(output):
		return fmt.Errorf("fails, but not with %q", failure)
	}
	return nil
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
