package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestPKICommands(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "pki")
	for _, step := range []struct {
		args string
		code int
		want string // in the output
	}{
		{"issue b0", exitFailure, "treetop pki init"},
		{"init", 0, `coordinator\.pem`},
		{"init", exitFailure, "already holds"},
		{"issue b0 b1", 0, `b1\.pem`},
		{"issue b2 coordinator", exitUsage, "reserved"},
		{"issue b2 --days 0", exitUsage, "--days"},
		{"renew b2", exitUsage, "treetop pki issue"},
		{"renew b1 --days 30", 0, `b1\.pem`},
		{"renew coordinator", 0, `coordinator\.pem`},
		{"issue b0", 0, `earlier certificate of b0, [0-9a-f]+, has not been revoked`},
		{"issue b3 --days 36500", 0, "expire with the authority"},
		{"list", 0, `BUNDLE\nb1 +[0-9a-f]+ +\S+ +30 +current\n`},
		{"list", 0, `\nb1 +[0-9a-f]+ +\S+ +730 +replaced\n`},
	} {
		var out strings.Builder
		root := newRootCommand()
		root.SetOut(&out)
		root.SetErr(&out)
		root.SetArgs(append(strings.Fields("pki "+step.args), "--dir", dir))
		if code := execute(t.Context(), root); code != step.code || !regexp.MustCompile(step.want).MatchString(out.String()) {
			t.Errorf("pki %s: exit code %d and output %q, want %d and %q", step.args, code, out.String(), step.code, step.want)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "b2.pem")); err == nil {
		t.Error("a command that was refused wrote a bundle")
	}
}
