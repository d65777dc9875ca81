package squid

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

// dropWarnings finds when Squid dropped lines because its log daemon was 4 MB behind. Only its
// cache.log shows that.
type dropWarnings struct {
	cache.Machine

	// settings are the files from which Squid has been seen to start.
	settings []string
	logs     map[string]*cache.ErrorLog
}

// Last returns the time of Squid's latest such warning about a log, or zero.
func (d *dropWarnings) Last(log string) (last time.Time) {
	if d.logs == nil {
		d.logs = map[string]*cache.ErrorLog{}
	}
	isDrop := func(line string) bool {
		_, message, _ := strings.Cut(line, "| ")
		return strings.HasPrefix(message, "Logfile: ") && strings.Contains(message, filepath.Base(log)+": queue is too large")
	}
	packaged := d.Root + Settings
	d.settings = slices.DeleteFunc(knownSettings(d.Machine, d.settings), func(settings string) bool {
		lines, err := parseSettings(settings) // without them, the default is the best guess
		if settings != packaged && !givesDaemon(d.Machine, lines, err, log) {
			return true
		}
		path := d.Root + "/var/log/squid/cache.log"
		for _, l := range lines {
			if l.words[0] == "cache_log" {
				path = l.words[1]
			}
		}
		d.logs[path] = cmp.Or(d.logs[path], new(cache.ErrorLog))
		if at := d.logs[path].Latest(path, isDrop); at.After(last) {
			last = at
		}
		return false
	})
	return last
}
