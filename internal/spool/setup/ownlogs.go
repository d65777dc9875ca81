package setup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
)

// SpoolOf returns the spool that gets the same requests as a log, or "". It goes by the caches'
// settings as they are now. Where it cannot read those, a cache owns the logs in /var/log/CACHE.
//
// It leaves out the spool of an unfinished move, whose shipper still counts from the log.
func (m Machine) SpoolOf(log string) string {
	log, _ = filepath.Abs(log) // the follower reports a failure
	for _, name := range Caches {
		s, _ := m.site(name) // each of Caches has one
		if !exists(m.spool(name)) || exists(s.movingFile()) {
			continue
		}
		logs, err := s.ownLogs()
		if err != nil {
			logs = m.usualLogs(name)
		}
		if slices.ContainsFunc(logs, func(own string) bool { return isSameFile(own, log) }) {
			return m.spool(name)
		}
	}
	return ""
}

func (m Machine) usualLogs(name string) []string {
	logs, _ := filepath.Glob(m.Root + "/var/log/" + name + "/*") // the pattern is valid
	return logs
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a) // a log is absent during its rotation
	second, _ := os.Stat(b)
	return filepath.Clean(a) == filepath.Clean(b) || os.SameFile(first, second)
}

func (n nginx) ownLogs() (logs []string, _ error) {
	top, err := parseNginx(n.Root + NginxSettings)
	var walk func(crossplane.Directives)
	walk = func(block crossplane.Directives) {
		var named []string
		for _, d := range block {
			if d.Directive == "access_log" && len(d.Args) > 0 {
				named = append(named, d.Args[0])
			}
			walk(d.Block)
		}
		if slices.Contains(named, n.spool("nginx")) {
			logs = append(logs, named...)
		}
	}
	walk(top)
	return logs, err
}

func (s squid) ownLogs() ([]string, error) {
	logs, err := logsOfSquid(s.Root+"/etc/squid/squid.conf", 0)
	if !slices.Contains(logs, s.spool("squid")) {
		return nil, err
	}
	return logs, err
}

// logsOfSquid returns the access logs that a file of settings names, or includes.
func logsOfSquid(settings string, depth int) (logs []string, _ error) {
	const deepest = 16 // as in Squid
	text, err := os.ReadFile(settings)
	for line := range strings.Lines(strings.ReplaceAll(string(text), "\\\n", "")) {
		switch words := strings.Fields(line); {
		case len(words) < 2:
		case words[0] == "access_log" || words[0] == "cache_access_log":
			logs = append(logs, strings.TrimPrefix(strings.TrimPrefix(words[1], "daemon:"), "stdio:"))
		case words[0] == "include" && depth < deepest:
			for _, glob := range words[1:] {
				paths, _ := filepath.Glob(glob) // Squid would refuse a bad one
				for _, path := range paths {
					included, err := logsOfSquid(path, depth+1)
					if err != nil {
						return nil, err
					}
					logs = append(logs, included...)
				}
			}
		}
	}
	return logs, err
}

// ownLogs goes by the usual folder, since Varnish's settings name no log.
func (v varnishd) ownLogs() ([]string, error) {
	if s, _ := v.site("varnish"); !exists(s.tmpfile()) {
		return nil, nil
	}
	return v.usualLogs("varnish"), nil
}
