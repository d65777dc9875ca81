package setup

import (
	"cmp"
	"path/filepath"
	"regexp"
	"time"
)

// WorkerKills finds when a worker of nginx died with lines in its buffer. Only its error log shows that.
type WorkerKills struct {
	Machine

	// logs are the error logs of each nginx that buffered the log at the time listed.
	logs   map[string]*cacheLog
	listed time.Time
}

// killMessage is anchored, since later parts of other messages quote visitors.
var killMessage = regexp.MustCompile(`^[\d/]+ [\d:]+ \[alert\] \d+#\d+: worker process \d+ exited on signal`)

// Last returns the time of the latest such death for a log, or zero.
func (k *WorkerKills) Last(log string) (last time.Time) {
	if time.Since(k.listed) >= 10*time.Second {
		k.list(log)
	}
	for path, messages := range k.logs {
		if at := messages.latest(path, killMessage.MatchString); at.After(last) {
			last = at
		}
	}
	return last
}

func (k *WorkerKills) list(log string) {
	log, _ = filepath.Abs(log) // the shipper has opened it
	was := k.logs
	k.logs, k.listed = map[string]*cacheLog{}, time.Now()
	add := func(path string) { k.logs[path] = cmp.Or(was[path], new(cacheLog)) }
	for _, n := range k.nginxes() {
		settings := n.readable()
		if delayIn(settings, func(named string) bool { return n.names(named, log) }) == 0 {
			continue
		} else if n.process != "" {
			add(n.process + "/fd/2") // nginx points it at its error log
		}
		for _, d := range settings {
			if d.Directive == "error_log" && len(d.Args) > 0 {
				for _, prefix := range n.prefixes {
					add(n.root + under(prefix, d.Args[0]))
				}
			}
		}
	}
}
