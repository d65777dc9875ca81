package main

import (
	"runtime/debug"
	"strings"
)

// release is the version that this source is, or is on its way to. It heads CHANGELOG.md.
const release = "0.4.0"

// buildVersion returns the binary's version, such as 0.1.0 or 0.1.0-dev.20270105043000+4c626760a1b2.
func buildVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		info = new(debug.BuildInfo)
	}
	return versionOf(info)
}

// versionOf gives the bare release only to an unchanged checkout of its tag.
// Any other build sorts before the release, and after the builds of earlier commits.
func versionOf(info *debug.BuildInfo) string {
	if info.Main.Version == "v"+release {
		return release
	}
	vcs := map[string]string{}
	for _, setting := range info.Settings {
		vcs[setting.Key] = setting.Value
	}
	version := release + "-dev"
	if revision := vcs["vcs.revision"]; revision != "" {
		digits := strings.NewReplacer("-", "", ":", "", "T", "", "Z", "").Replace(vcs["vcs.time"])
		version += "." + digits + "+" + revision[:min(len(revision), 12)]
	}
	if vcs["vcs.modified"] == "true" {
		version += ".dirty"
	}
	return version
}
