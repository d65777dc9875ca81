package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// writeModule makes a module of some files.
func writeModule(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	files["go.mod"] = "module m\n"
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

const unmarkedAndMarked = `package a

import ("os"; "testing")

func TestPasses(t *testing.T) {}
func TestSkips(t *testing.T)  { t.Skip() }
func TestFails(t *testing.T)  { t.Run("part", func(t *testing.T) { t.Error("the reason") }) }
func TestExits(t *testing.T)  { os.Exit(0) }

func TestRaces(t *testing.T) {
	n, done := 0, make(chan bool)
	go func() { n++; close(done) }()
	n++
	<-done
}

//test:heavy
func TestHeavy(t *testing.T) {}

//test:alone
//test:seed 77
func TestSeeds(t *testing.T) {
	if os.Getenv("TREETOP_TEST_SEED") == "77" && os.Getenv("RAPID_SEED") == "77" {
		t.Fail()
	}
}
`

func TestEachTestRunsAsItsMarksSayAndNoFailureIsMissed(t *testing.T) {
	tier.Slow(t)
	t.Chdir(writeModule(t, map[string]string{
		"a/a_test.go":   unmarkedAndMarked,
		"b/a/a_test.go": "//test:fleet\n\npackage a\nimport `testing`\nfunc TestNamesake(*testing.T) {}",
		"c/c_test.go":   "//test:sequential\n\npackage c\nimport `testing`\nfunc TestSequential(*testing.T) {}",
	}))
	var out strings.Builder
	if err := testAll(&out, options{dir: "bin", cores: 2}, nil); err == nil {
		t.Error("the failures gave no error")
	}
	for _, want := range []string{"the reason", "DATA RACE", "FAIL\tm/a\t", "ok  \tm/c\t", "RAPID_SEED=77 go test", "\n6 passed, 4 failed, 1 skipped\n"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &out)
		}
	}
	_, end, _ := strings.Cut(out.String(), "The longest")
	if !strings.Contains(end, "the reason") || !strings.Contains(end, "DATA RACE") {
		t.Errorf("the last lines do not say why the tests failed:\n%s", end)
	}
	times, err := os.ReadFile("bin/times.tsv")
	if err != nil {
		t.Fatal(err)
	}
	var runs []string
	for _, line := range slices.Collect(strings.Lines(string(times)))[1:] {
		runs = append(runs, strings.Join(strings.Fields(line)[2:], " "))
	}
	slices.Sort(runs)
	want := []string{
		"alone race FAIL m/a TestSeeds",
		"alone race PASS m/a TestSeeds",
		"background plain PASS m/a TestHeavy",
		"background plain PASS m/c TestSequential",
		"background quick-race PASS m/a TestHeavy",
		"fleets race PASS m/b/a TestNamesake",
		"units race FAIL m/a TestExits",
		"units race FAIL m/a TestFails",
		"units race FAIL m/a TestRaces",
		"units race PASS m/a TestPasses",
		"units race SKIP m/a TestSkips",
	}
	if !slices.Equal(runs, want) {
		t.Errorf("the runs were:\n%s", strings.Join(runs, "\n"))
	}
}

func TestOneStageCanBeRunManyTimes(t *testing.T) {
	tier.Slow(t)
	t.Chdir(writeModule(t, map[string]string{
		"a_test.go": "package a\nimport `testing`\nfunc TestUnit(t *testing.T) { t.Fail() }\n" +
			"//test:fleet\nfunc TestFleet(*testing.T) {}",
	}))
	var out strings.Builder
	err := testAll(&out, options{dir: "bin", cores: 2, stage: "^fleets$", count: 3}, nil)
	if err != nil || !strings.Contains(out.String(), "\n3 passed, 0 failed") {
		t.Errorf("got %v after:\n%s", err, &out)
	}
}

func TestAWrongMarkIsRefused(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"misspelt":       {"a_test.go": "package a\n//test:hevy\nfunc TestA() {}"},
		"above a helper": {"a_test.go": "package a\n//test:heavy\nfunc helper() {}"},
		"no seed":        {"a_test.go": "package a\n//test:seed x\nfunc TestA() {}"},
		"not sequential": {"a_test.go": "//test:sequential\npackage a", "a.go": "package a\nfunc f() { go f() }"},
	} {
		p := &testPackage{dir: writeModule(t, files)}
		if err := p.readMarks(); err == nil || !strings.Contains(err.Error(), "//test:") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
