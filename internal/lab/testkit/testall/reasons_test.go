package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestTheReasonsOfAFailureAreItsMessagesAndNotItsLogs(t *testing.T) {
	const output = `=== RUN   TestA
=== RUN   TestA/good
    a_test.go:5: a remark
=== NAME  TestA/bad
    a_test.go:7: in a process of its own:
        === RUN   TestA/bad
            time=2027-01-10T11:17:03.183Z level=INFO msg="a branch is up"
            a_test.go:9: got 1,
                want 2
            time=2027-01-10T11:17:04.183Z level=WARN msg="a branch is down"
    cache.go:3: varnishd said:
        one
        two
        three
        four
--- FAIL: TestA (0.00s)
    --- PASS: TestA/good (0.00s)
    --- FAIL: TestA/bad (0.00s)
panic: boom

goroutine 1 [running]:
exit status 2
`
	want := []string{
		"a_test.go:7: in a process of its own:", "a_test.go:9: got 1,", "want 2",
		"cache.go:3: varnishd said:", "one", "two", "three", "panic: boom",
	}
	if got := reasons(output); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestManyLongReasonsKeepTheFirstAndTheLast(t *testing.T) {
	var output strings.Builder
	for i := range 100 {
		fmt.Fprintf(&output, "    a_test.go:%d: %s\n", i, strings.Repeat("é", 1000))
	}
	got := reasons(output.String())
	if len(got) != reasonLines || len(got[0]) > reasonWidth {
		t.Fatalf("got %d lines, the first of %d bytes", len(got), len(got[0]))
	}
	if !strings.HasPrefix(got[0], "a_test.go:0:") || !strings.HasPrefix(got[len(got)-1], "a_test.go:99:") {
		t.Errorf("got %q", got)
	}
}
