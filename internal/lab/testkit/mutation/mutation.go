// Package mutation tests tests. It builds a package with one small break, and
// requires that some test fails. The break is an overlay, so no file is changed.
//
//	go test ./internal/core/proof -run EachMutation -mutate -v -timeout 0
//
// For the packages that exactness must not rest on, it shows the opposite: it draws
// breaks at random from their source, and requires that no answer becomes wrong.
//
//	go test ./internal/coordinator/plan ./internal/lab/sim -run NoMutant -mutants 1000 -v -timeout 0
package mutation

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

// Mutations show whether the tests notice a careless edit. They are off because they are slow: the store's first 85 took two minutes on four
// cores (journal 17). Turn them on after a change to a package that has a table of them.
var mutate = flag.Bool("mutate", false, "run TestEachMutationIsCaught, which takes some minutes")

// firstFailure finds the test that failed, or how the test binary died.
var firstFailure = regexp.MustCompile(`(?m)^(--- FAIL: \w+|panic: .{0,50}|fatal error: .*)`)

// A Mutation replaces text that occurs once in a file.
type Mutation struct {
	Name, File, Old, New string
	// Import, if not empty, is a package that the new text needs.
	Import string
}

// CheckTable checks each line of testdata/mutations.tsv against the tests of the calling package, and of those under it.
// A line has a part, a file, what it breaks, and the old and the new text quoted as in Go.
func CheckTable(t *testing.T, skip string) {
	table, err := os.ReadFile("testdata/mutations.tsv")
	check(t, err)
	for line := range strings.Lines(string(table)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := strings.Split(strings.TrimSpace(line), "\t")
		m := Mutation{Name: fields[0] + ": " + fields[2], File: fields[1]}
		m.Old, err = strconv.Unquote(fields[3])
		check(t, err)
		m.New, err = strconv.Unquote(fields[4])
		check(t, err)
		m.Check(t, skip, ".", "./...")
	}
}

// Check tries the tests of each package in turn, but for those that match skip.
// Without -mutate it checks only that the mutation still fits the source.
func (m Mutation) Check(t *testing.T, skip string, packages ...string) {
	t.Run(m.Name, func(t *testing.T) {
		broken := m.apply(t)
		if !*mutate {
			return
		}
		t.Parallel()
		overlay := writeOverlay(t, map[string][]byte{m.File: broken})
		for _, pkg := range packages {
			output, err := exec.Command("go", "test", "-tags=e2e", "-overlay", overlay, "-vet=off", "-count=1", "-failfast", "-timeout=10m", "-skip", skip, pkg).CombinedOutput()
			if failure := firstFailure.Find(output); err != nil && failure != nil {
				t.Logf("caught in %s: %s", pkg, failure)
				return
			} else if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		}
		t.Error("no test fails")
	})
}

// apply returns the text of the broken file.
func (m Mutation) apply(t *testing.T) []byte {
	source, err := os.ReadFile(m.File)
	check(t, err)
	text := string(source)
	if n := strings.Count(text, m.Old); n != 1 {
		t.Fatalf("%s has %q %d times: write this mutation anew", m.File, m.Old, n)
	}
	text = strings.Replace(text, m.Old, m.New, 1)
	if path := strconv.Quote(m.Import); m.Import != "" && !strings.Contains(text, path) {
		text = strings.Replace(text, "import (", "import ("+path, 1)
	}
	return []byte(text)
}

// writeOverlay takes the new text of some files.
func writeOverlay(t *testing.T, files map[string][]byte) string {
	dir, paths := t.TempDir(), map[string]string{}
	for name, text := range files {
		paths[name] = filepath.Join(dir, strconv.Itoa(len(paths))+".go")
		check(t, os.WriteFile(paths[name], text, 0o600))
	}
	replace, err := json.Marshal(map[string]any{"Replace": paths})
	check(t, err)
	overlay := filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(overlay, replace, 0o600))
	return overlay
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
