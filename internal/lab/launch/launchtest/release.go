package launchtest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// BinaryAt builds treetop as it was at a commit. If the checkout lacks that commit it skips the
// test, or fails it under TREETOP_TEST_ALL=1.
func BinaryAt(t testing.TB, commit string) string {
	t.Helper()
	tier.Slow(t)
	Need(t, "git")
	archive, err := exec.Command("sh", "-c", `cd "$(git rev-parse --show-toplevel)" && git archive "$0"`, commit).Output()
	if err != nil && os.Getenv("TREETOP_TEST_ALL") != "1" {
		t.Skipf("this checkout lacks the commit %s", commit)
	} else if err != nil {
		t.Fatalf("reading %s: %v", commit, err)
	}
	// -trimpath lets Go's cache serve the next run, whose folder has another name.
	build := exec.Command("sh", "-c", "tar -x && go build -trimpath -buildvcs=false -o treetop ./cmd/treetop")
	build.Dir, build.Stdin = t.TempDir(), bytes.NewReader(archive)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(build.Dir, "treetop")
}
