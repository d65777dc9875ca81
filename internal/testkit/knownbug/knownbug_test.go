package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const stage = "TREETOP_TEST_STAGE"

// TestStaged is what the test below runs. By itself it does nothing.
func TestStaged(t *testing.T) {
	if os.Getenv(stage) == "" {
		return
	}
	t.Run("fails (marked)", func(t *testing.T) {
		if !Open(t, 0) {
			t.Error("the wrong answer")
		}
	})
	t.Run("panics", func(t *testing.T) {
		if !Open(t, 0) {
			panic("the crash")
		}
	})
	t.Run("passes", func(t *testing.T) { Open(t, 0) })
	t.Run("fails", func(t *testing.T) { t.Error("another bug") })
}

func TestAMarkExcusesOnlyItsOwnTest(t *testing.T) {
	for _, test := range []struct {
		run, strict string
		fails       bool
		want        []string
	}{
		{"marked|panics|passes", "", false, []string{"the wrong answer", "the crash", "did not show"}},
		{".", "", true, []string{"the crash", "another bug"}},
		{"marked", "1", true, []string{"the wrong answer"}},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestStaged$/("+test.run+")")
		cmd.Env = append(os.Environ(), stage+"=1", strict+"="+test.strict)
		output, err := cmd.CombinedOutput()
		if (err != nil) != test.fails {
			t.Errorf("%+v ended with %v:\n%s", test, err, output)
		}
		for _, want := range test.want {
			if !strings.Contains(string(output), want) {
				t.Errorf("%+v does not say %q:\n%s", test, want, output)
			}
		}
	}
}
