package setup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// LogDaemons identifies the daemons through which Squid writes a log, and says whether its settings
// give the log one.
func (m Machine) LogDaemons(log string) (daemons string, expected bool) {
	logs, err := squidsLogs(m.Root+"/etc/squid/squid.conf", 0)
	if err == nil && len(logs) == 0 {
		logs = []string{"daemon:" + m.Root + "/var/log/squid/access.log"}
	}
	return identify(logDaemons(log)), slices.ContainsFunc(logs, func(named string) bool {
		path, hasDaemon := strings.CutPrefix(named, "daemon:")
		return hasDaemon && resolved(path) == resolved(log)
	})
}

// squidsLogs returns the access logs that a file of settings names or includes, as MODULE:PATH.
func squidsLogs(settings string, depth int) (logs []string, _ error) {
	const deepest = 16 // as in Squid
	text, err := os.ReadFile(settings)
	for line := range strings.Lines(strings.ReplaceAll(string(text), "\\\n", "")) {
		if strings.HasPrefix(line, "#") { // Debian's file has 8,000 such lines
			continue
		}
		switch words := strings.Fields(line); {
		case len(words) < 2:
		case words[0] == "access_log" || words[0] == "cache_access_log":
			logs = append(logs, words[1])
		case words[0] == "include" && depth < deepest:
			for _, glob := range words[1:] {
				paths, _ := filepath.Glob(glob) // Squid would refuse a bad one
				for _, path := range paths {
					included, failure := squidsLogs(path, depth+1)
					logs, err = append(logs, included...), errors.Join(err, failure)
				}
			}
		}
	}
	return logs, err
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
