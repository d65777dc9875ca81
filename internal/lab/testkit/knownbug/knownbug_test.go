package knownbug

import (
	"regexp"
	"testing"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	const named = "    slow_test.go:9: the answer took 80s\n"
	for name, c := range map[string]struct {
		output           string
		passed, expected bool
	}{
		"the named failure": {output: named, expected: true},
		"an empty test":     {passed: true},
		"a pass that logs":  {output: named, passed: true},
		"another failure":   {output: "    slow_test.go:5: the total is 3, want 4\n"},
		"a panic after it":  {output: named + "panic: assignment to entry in nil map\n"},
		"a race beside it":  {output: "WARNING: DATA RACE\n" + named},
	} {
		if err := judge(c.output, c.passed, regexp.MustCompile("the answer took")); (err == nil) != c.expected {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
