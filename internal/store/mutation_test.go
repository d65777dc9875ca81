package store

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var mutate = flag.Bool("mutate", false, "run TestEachMutationIsCaught, which takes some minutes")

// firstFailure finds the test that failed, or how the test binary died.
var firstFailure = regexp.MustCompile(`(?m)^(--- FAIL: \w+|panic: .{0,50}|fatal error: .*)`)

// TestEachMutationIsCaught builds the package with each break in testdata/mutations.tsv,
// and requires that its tests fail. It changes no file.
func TestEachMutationIsCaught(t *testing.T) {
	if !*mutate {
		t.Skip("run with -mutate")
	}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/mutations.tsv")))) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := strings.Split(strings.TrimSpace(line), "\t")
		file, before, after := fields[1], must(strconv.Unquote(fields[3])), must(strconv.Unquote(fields[4]))
		t.Run(fields[0]+": "+fields[2], func(t *testing.T) {
			t.Parallel()
			source := string(must(os.ReadFile(file)))
			if n := strings.Count(source, before); n != 1 {
				t.Fatalf("%s has %q %d times", file, before, n)
			}
			broken, overlay := filepath.Join(t.TempDir(), file), filepath.Join(t.TempDir(), "overlay.json")
			wantError(t, os.WriteFile(broken, []byte(strings.Replace(source, before, after, 1)), 0o600), nil)
			wantError(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{file: broken}})), 0o600), nil)
			// TestKill builds the program anew, without the break.
			output, err := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-failfast", "-timeout=4m", "-skip=TestKill").CombinedOutput()
			if failure := firstFailure.Find(output); err != nil && failure != nil {
				t.Logf("caught: %s", failure)
			} else {
				t.Errorf("not caught: %s", output)
			}
		})
	}
}
