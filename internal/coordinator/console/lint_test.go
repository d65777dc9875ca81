package console

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// installPackages copies a folder of testdata, installs the npm packages that it locks, and returns the copy.
func installPackages(t *testing.T, folder string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(filepath.Join("testdata", folder))); err != nil {
		t.Fatal(err)
	}
	install := exec.Command(launchtest.Need(t, "npm"), "ci", "--ignore-scripts", "--prefer-offline", "--no-audit", "--no-fund")
	install.Dir = dir
	out, err := install.CombinedOutput()
	if err != nil && os.Getenv("TREETOP_TEST_ALL") != "1" {
		t.Skipf("the packages of %s cannot be installed: %s", folder, out)
	} else if err != nil {
		t.Fatalf("installing the packages of %s: %s", folder, out)
	}
	return dir
}

// The page has no build step, so nothing else finds a wrong name or import on a path that no test takes.
func TestTheScriptsPassESLintAndTypeScript(t *testing.T) {
	t.Parallel()
	dir := installPackages(t, "lint")
	if err := os.CopyFS(dir, static); err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]string{{"eslint", "--max-warnings=0", "static"}, {"tsc"}} {
		check := exec.CommandContext(t.Context(), filepath.Join(dir, "node_modules", ".bin", command[0]), command[1:]...)
		check.Dir = dir
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", command[0], err, out)
		}
	}
}
