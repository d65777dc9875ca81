package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// A revocation is only as safe from a power cut as the name of fleet.db, and the names of the folders that were made for it.
// The coordinator has no roster, so it stops once it has made its store. Every later save takes the same steps.
func TestFleetDBAndItsNewFoldersSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	runAsking(t.Context(), "pki", "init", "--dir", dir+"/pki")
	line := "-f -y -e signal=none -o DIR/trace -e trace=/^(fsync|fdatasync|renameat2?)$ " + launchtest.Binary(t) +
		" coordinator --data DIR/new/hq --identity DIR/pki/coordinator.pem --listen 127.0.0.1:0 --listen-branches 127.0.0.1:0"
	out, _ := exec.Command(launchtest.Need(t, "strace"), strings.Fields(strings.ReplaceAll(line, "DIR", dir))...).CombinedOutput()
	trace, err := os.ReadFile(dir + "/trace")
	if err != nil {
		t.Fatal(err)
	}
	calls := strings.ReplaceAll(string(trace), dir, "DIR")
	for _, want := range []string{
		`sync\(\d+<DIR>`, `sync\(\d+<DIR/new>`,
		`(?s)sync\(\d+<DIR/new/hq/fleet.db[^\n]*\n.*rename[^\n]*"DIR/new/hq/fleet.db".*sync\(\d+<DIR/new/hq>`,
	} {
		if !regexp.MustCompile(want).MatchString(calls) {
			t.Errorf("no calls match %s:\n%s%s", want, calls, out)
		}
	}
}
