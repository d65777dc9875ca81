package main

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
)

func TestVersions(t *testing.T) {
	commit := []debug.BuildSetting{{Key: "vcs.revision", Value: "4c626760a1b2c3d4e5"}, {Key: "vcs.time", Value: "2027-01-05T04:30:00Z"}}
	changed := append(commit, debug.BuildSetting{Key: "vcs.modified", Value: "true"})
	for want, info := range map[string]debug.BuildInfo{
		release:          {Main: debug.Module{Version: "v" + release}, Settings: commit},
		release + "-dev": {},
		release + "-dev.20270105043000+4c626760a1b2":       {Settings: commit},
		release + "-dev.20270105043000+4c626760a1b2.dirty": {Main: debug.Module{Version: "v" + release + "+dirty"}, Settings: changed},
	} {
		if got := versionOf(&info); got != want {
			t.Errorf("the version is %s, want %s", got, want)
		}
	}
}

func TestTheChangelogStartsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../CHANGELOG.md")
	if heading := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(text); heading == nil || string(heading[1]) != release {
		t.Errorf("the first release in CHANGELOG.md is %q, want %s (%v)", heading, release, err)
	}
}

func TestAMistypedCommandGetsAPlainSuggestion(t *testing.T) {
	var out strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"otp"})
	root.SetErr(&out)
	if code := execute(t.Context(), root); code != exitUsage || !strings.Contains(out.String(), "Did you mean this?\n  top\n") {
		t.Errorf("it exits with %d, and says:\n%s", code, &out)
	}
}
