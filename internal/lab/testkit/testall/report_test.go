package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFailuresWholeOutputIsSavedWhenItHappens(t *testing.T) {
	dir, pkg := t.TempDir(), &testPackage{name: "./a/b"}
	r := newReport(io.Discard, dir)
	r.add(result{job: job{pkg: pkg, test: "TestSound"}, outcome: passed, output: "well"})
	for range 2 { // a later run must not replace the first
		r.add(result{job: job{pkg: pkg, test: "TestBroken"}, outcome: failed, output: "why"})
	}
	saved, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	if len(saved) != 2 {
		t.Fatalf("it saved %v", saved)
	}
	if text, err := os.ReadFile(saved[0]); string(text) != "why" {
		t.Errorf("it saved %q: %v", text, err)
	}
}
