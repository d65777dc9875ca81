package setup

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/ship/spool"
)

// SquidSettings is the file that Debian's Squid starts from.
const SquidSettings = "/etc/squid/squid.conf"

// LogDaemons identifies the daemons through which Squid writes a log, and says whether its settings
// give the log one. A varnishncsa is such a daemon too.
func (m Machine) LogDaemons(log string) (daemons string, expected bool) {
	if loggers := (varnishd{m}).loggersOf(log); loggers != "" {
		return loggers, false
	}
	return identify(logDaemons(log)), slices.ContainsFunc(m.squidsSettings(nil), func(settings string) bool {
		lines, err := parseSquid(settings)
		return m.givesDaemon(lines, err, log)
	})
}

// squidsSettings adds to some files the packaged one, and those from which a running Squid has started.
func (m Machine) squidsSettings(known []string) []string {
	files := append(slices.Clone(known), m.Root+SquidSettings)
	for _, process := range processesOf("squid") {
		if match := squidCommand.FindStringSubmatch(factOf(process, "cmdline")); match != nil {
			files = append(files, match[1])
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}

// givesDaemon reports whether what parseSquid has returned has a log written by a daemon.
func (m Machine) givesDaemon(lines []squidLine, err error, log string) bool {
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
		return hasDaemon && resolved(path) == resolved(log)
	})
}

var daemonsID = regexp.MustCompile(`(?:^|[^/\d])(\d+)/\d+/`)

// AreIdle reports whether each of the daemons that LogDaemons has named waits for more, and so holds no line back.
func AreIdle(daemons string) bool {
	for _, id := range daemonsID.FindAllStringSubmatch(daemons, -1) {
		status, err := os.ReadFile("/proc/" + id[1] + "/status") // its end is noticed by itself
		if err == nil && !strings.Contains(string(status), "\nState:\tS") {
			return false
		}
	}
	return true
}

// A squidLine is a directive of Squid's, with at least one argument.
type squidLine struct {
	file   string
	number int
	words  []string
}

var squidsAliases = map[string]string{"cache_access_log": "access_log", "http_access2": "adapted_http_access"}

// parseSquid returns the directives that a file of settings has or includes, in Squid's order.
func parseSquid(settings string) ([]squidLine, error) {
	return readSquid(settings, 0)
}

// readSquid is parseSquid for a file that is included at some depth.
func readSquid(settings string, depth int) (lines []squidLine, _ error) {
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
				paths, _ := glob(pattern) // Squid would refuse a bad one
				for _, path := range paths {
					included, failure := readSquid(path, depth+1)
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

// SquidsBypasses reads Squid's settings, and returns the lines that keep requests out of a log.
func SquidsBypasses(settings, log string) ([]Bypass, error) {
	lines, err := parseSquid(settings)
	return squidsBypasses(lines, log), err
}

// SquidsDoubledLog returns a log that a set-up has kept for Squid, and that the site has since named too, or "".
func SquidsDoubledLog(settings string) string {
	lines, _ := parseSquid(settings) // SquidsBypasses reports a failure
	for _, ours := range lines {
		log, isOwnLog := strings.CutPrefix(ours.words[1], "daemon:")
		isAgain := func(l squidLine) bool { return l.file != ours.file && l.logsTo(log) }
		if isOwnLog && strings.HasSuffix(ours.file, squid{}.ownLogConf()) && slices.ContainsFunc(lines, isAgain) {
			return log
		}
	}
	return ""
}

// SquidsBypassAdvice follows a Bypass of Squid's spool.
const SquidsBypassAdvice = "Each such request is a gap. Move that line to a file such as conf.d/local.conf, and reload Squid."

// squidsBypasses goes through the logs in order. Squid stops at the first "none" that a request matches.
func squidsBypasses(lines []squidLine, log string) (found []Bypass) {
	for _, l := range lines {
		b := Bypass{Name: strings.Join(l.words, " "), File: l.file, Line: l.number, Fetches: true}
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

// resolved follows the links in a log's path. The log itself may be absent, as during its rotation.
func resolved(path string) string {
	const mostLinks = 40 // as in Linux
	for range mostLinks {
		if folder, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
			path = filepath.Join(folder, filepath.Base(path))
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		} else if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(path), target)
		}
		path = target
	}
	return path
}
