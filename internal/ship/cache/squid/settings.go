package squid

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Settings is the file that Debian's Squid starts from.
const Settings = "/etc/squid/squid.conf"

// daemonsOf identifies the daemons through which Squid writes a log, and says whether its settings
// give the log one.
func (s squid) daemonsOf(log string) (daemons string, expected bool) {
	return cache.Identify(logDaemons(log)), slices.ContainsFunc(knownSettings(s.Machine, nil), func(settings string) bool {
		lines, err := parseSettings(settings)
		return givesDaemon(s.Machine, lines, err, log)
	})
}

// knownSettings adds to some files the packaged one, and those from which a running Squid has started.
func knownSettings(m cache.Machine, known []string) []string {
	files := append(slices.Clone(known), m.Root+Settings)
	for _, process := range cache.ProcessesOf("squid") {
		if match := squidCommand.FindStringSubmatch(cache.ProcFile(process, "cmdline")); match != nil {
			files = append(files, match[1])
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}

// givesDaemon reports whether what parseSettings has returned has a log written by a daemon.
func givesDaemon(m cache.Machine, lines []squidLine, err error, log string) bool {
	var logs []string
	for _, l := range lines {
		if l.words[0] == "access_log" {
			logs = append(logs, l.words[1])
		}
	}
	if err == nil && len(logs) == 0 {
		logs = []string{"daemon:" + m.Root + "/var/log/squid/access.log"}
	}
	return slices.ContainsFunc(logs, func(named string) bool {
		path, hasDaemon := strings.CutPrefix(named, "daemon:")
		return hasDaemon && cache.FollowLinks(path) == cache.FollowLinks(log)
	})
}

// A squidLine is a directive of Squid's, with at least one argument.
type squidLine struct {
	file   string
	number int
	words  []string
}

var squidsAliases = map[string]string{"cache_access_log": "access_log", "http_access2": "adapted_http_access"}

// parseSettings returns the directives that a file of settings has or includes, in Squid's order.
func parseSettings(settings string) ([]squidLine, error) {
	return readSettings(settings, 0)
}

// readSettings is parseSettings for a file that is included at some depth.
func readSettings(settings string, depth int) (lines []squidLine, _ error) {
	const deepest = 16 // as in Squid
	if info, err := os.Stat(settings); err != nil || !info.Mode().IsRegular() {
		return nil, err // to read a pipe would take its text from Squid
	}
	text, err := os.ReadFile(settings)
	var number int
	var begun string
	for line := range strings.Lines(string(text)) {
		number++
		line = strings.TrimSpace(line)
		if strings.HasPrefix(line, "#") { // Debian's file has 8,000 such lines
			continue
		} else if start, goesOn := strings.CutSuffix(line, `\`); goesOn {
			begun += start
			continue
		}
		words := strings.Fields(begun + line)
		begun = ""
		switch {
		case len(words) < 2:
		case words[0] != "include":
			words[0] = cmp.Or(squidsAliases[words[0]], words[0])
			lines = append(lines, squidLine{settings, number, words})
		case depth < deepest:
			for _, pattern := range words[1:] {
				pattern = strings.Trim(pattern, `"`)
				paths, _ := cache.Glob(pattern) // Squid would refuse a bad one
				for _, path := range paths {
					included, failure := readSettings(path, depth+1)
					lines, err = append(lines, included...), errors.Join(err, failure)
				}
			}
		}
	}
	return lines, err
}

func (l squidLine) logsTo(log string) bool {
	return l.words[0] == "access_log" && l.log() == log
}

// log returns the path in an access_log line.
func (l squidLine) log() string {
	return filepath.Clean(l.words[1][strings.IndexByte(l.words[1], ':')+1:])
}

// Bypasses reads Squid's settings, and returns the lines that keep requests out of a log.
func Bypasses(settings, log string) ([]cache.Bypass, error) {
	lines, err := parseSettings(settings)
	return squidsBypasses(lines, log), err
}

// DoubledLog returns a log that a set-up has kept for Squid, and that the site has since named too, or "".
func DoubledLog(settings string) string {
	lines, _ := parseSettings(settings) // Bypasses reports a failure
	for _, ours := range lines {
		log, isOwnLog := strings.CutPrefix(ours.words[1], "daemon:")
		isAgain := func(l squidLine) bool { return l.file != ours.file && l.logsTo(log) }
		if isOwnLog && strings.HasSuffix(ours.file, squid{}.ownLogConf()) && slices.ContainsFunc(lines, isAgain) {
			return log
		}
	}
	return ""
}

// BypassAdvice follows a Bypass of Squid's spool.
const BypassAdvice = "Each such request is a gap. Move that line to a file such as conf.d/local.conf, and reload Squid."

// squidsBypasses goes through the logs in order. Squid stops at the first "none" that a request matches.
func squidsBypasses(lines []squidLine, log string) (found []cache.Bypass) {
	for _, l := range lines {
		b := cache.Bypass{Name: strings.Join(l.words, " "), File: l.file, Line: l.number, Fetches: true}
		isACL := func(word string) bool { return !strings.Contains(word, "=") }
		isSpool := l.logsTo(log) || l.logsTo(spool.Locate(log))
		if l.logsTo("none") && b.Name != squidsPollRule || isSpool && len(l.words) > 3 && slices.ContainsFunc(l.words[3:], isACL) {
			found = append(found, b)
		}
		if isSpool {
			return found
		}
	}
	return nil
}

// squidCommand has the settings that Squid was given.
var squidCommand = regexp.MustCompile(`\x00-f\x00?(/[^\x00]+)`)

// settingsOf returns the settings that a command starts from, or "" if it does not show them.
func settingsOf(command string) string {
	if cache.HasDebiansSettings(command) {
		return Settings
	}
	return cache.Submatch(squidCommand, command)
}
