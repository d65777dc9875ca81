package tier

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// aloneVariable is set in a process that runs one test for another.
const aloneVariable = "TREETOP_TEST_ALONE"

// Alone gives a process of its own to a test that measures the heap, or changes something that the
// whole process shares. Other tests then need not wait for it.
// It reports whether it has run the test, in which case the caller must return:
//
//	if tier.Alone(t) {
//		return
//	}
func Alone(t *testing.T) bool {
	t.Helper()
	if os.Getenv(aloneVariable) != "" {
		return false
	}
	t.Parallel()
	if output, passed := Rerun(t); !passed {
		t.Errorf("in a process of its own:\n%s", output)
	} else if strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.Skip(output)
	} else {
		t.Log(output)
	}
	return true
}

// Rerun runs just t in a new process, with the same seeds and sizes, and some more environment variables.
func Rerun(t *testing.T, env ...string) (output string, passed bool) {
	t.Helper()
	Slow(t)
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(self, "-test.v", "-test.run="+only(t.Name()), "-test.timeout=20m")
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			cmd.Args = append(cmd.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	cmd.Env = append(append(os.Environ(), aloneVariable+"=1"), env...)
	cmd.WaitDelay = time.Second // a program that the test has left behind may hold the output open
	text, err := cmd.CombinedOutput()
	if !bytes.Contains(text, []byte("=== RUN   "+t.Name()+"\n")) {
		t.Fatalf("the test did not start: %v\n%s", err, text)
	}
	return string(text), err == nil || errors.Is(err, exec.ErrWaitDelay)
}

// only gives the value of -test.run that picks the named test or subtest, and no other.
func only(name string) string {
	parts := strings.Split(name, "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	return strings.Join(parts, "/")
}
