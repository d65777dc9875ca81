// Package launchtest starts fleets of real processes from tests.
package launchtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Start starts a fleet that lasts until the test ends, and fails the test if
// one of its nodes has died without being told to.
func Start(t testing.TB, spec launch.Spec) *launch.Fleet {
	t.Helper()
	if spec.Coordinators > 1 {
		Need(t, "etcd")
	}
	if spec.Binary == "" {
		spec.Binary = Binary(t)
	}
	fleet, err := launch.Start(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := fleet.Err(); err != nil {
			t.Error(err)
		}
		fleet.Stop()
	})
	return fleet
}

// Need returns the path of a program that Go does not bring. Without it the
// test is skipped or, under `make test`, which installs them all, fails.
func Need(t testing.TB, program string) string {
	t.Helper()
	tier.Slow(t)
	path, err := exec.LookPath(program)
	if err != nil {
		// Debian keeps servers where an ordinary user's PATH does not look.
		path, err = exec.LookPath("/usr/sbin/" + program)
	}
	switch {
	case err == nil:
	case os.Getenv("TREETOP_TEST_ALL") == "1":
		t.Fatalf("%s is not installed", program)
	default:
		t.Skipf("%s is not installed; `make test` installs it", program)
	}
	return path
}

// Binary returns the path of the treetop program, which is built on first use.
// `make test` builds it once for all packages, and names it in TREETOP_TEST_BINARY.
func Binary(t testing.TB) string {
	t.Helper()
	tier.Slow(t)
	file, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}

// build keeps the program as an open file with no name, so that it vanishes
// with the test's process, however that ends.
var build = sync.OnceValues(func() (*os.File, error) {
	if built := os.Getenv("TREETOP_TEST_BINARY"); built != "" {
		return os.Open(built)
	}
	dir, err := os.MkdirTemp("", "treetop-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "treetop")
	out, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/fernway/treetop/cmd/treetop").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("building treetop: %w\n%s", err, out)
	}
	return os.Open(path)
})
