package nginx

import (
	"cmp"
	"encoding/json"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
)

// loadedSettings follows what nginx's running workers may do to the lines of one log: hold them back in
// a buffer, or write extra ones. The files of settings show only what nginx will load next, so either
// counts until the processes show a reload: all the workers that had it have ended, and none was
// killed, since its successor would have it too.
type loadedSettings struct {
	cache.Machine

	// kept has the buffer of each nginx, by its settings.
	kept map[string]buffer
	// logs are their error logs, which alone show a kill.
	logs   map[string]*cache.ErrorLog
	listed time.Time
	// killed is when a buffering worker last died, and lost is the delay of its buffer.
	killed time.Time
	lost   time.Duration
}

type buffer struct {
	Delay time.Duration `json:"delay"`
	// Extra is the text of ErrSubrequests or ErrDoubled, in place of a Delay.
	Extra string `json:"extra,omitempty"`
	// Workers may have it. There are none if nginx is stopped or out of sight.
	Workers []string `json:"workers"`
	// Killed is the Unix time of the last kill before they were listed.
	Killed int64 `json:"killed"`
}

func (b buffer) isSet() bool { return b.Delay > 0 || b.Extra != "" }

// killMessage is anchored, since later parts of other messages quote visitors.
var killMessage = regexp.MustCompile(`^[\d/]+ [\d:]+ \[alert\] \d+#\d+: worker process \d+ exited on signal`)

// Delay returns how long nginx's settings, or those of a running worker, let it hold back the lines
// of a log. A buffer that is written only when it is full gives the longest Duration.
func (b *loadedSettings) Delay(log string) (longest time.Duration) {
	log, _ = filepath.Abs(log) // the shipper has opened it
	b.update(func(n nginxStart, settings crossplane.Directives) buffer {
		delay := delayIn(settings, func(named string) bool { return n.names(named, log) })
		longest = max(longest, delay)
		return buffer{Delay: delay}
	})
	for _, kept := range b.kept {
		if len(kept.Workers) > 0 {
			longest = max(longest, kept.Delay)
		}
	}
	return longest
}

// update brings kept up to date, given what the files of each nginx now say.
func (b *loadedSettings) update(inFiles func(nginxStart, crossplane.Directives) buffer) {
	before, logs := b.kept, b.logs
	b.kept, b.logs, b.listed = map[string]buffer{}, map[string]*cache.ErrorLog{}, time.Now()
	for _, n := range starts(b.Machine) {
		settings, was := n.readable(), before[n.root+n.settings]
		now := inFiles(n, settings)
		if !now.isSet() && !was.isSet() {
			continue
		}
		now.Workers = workersOf(n.settings)
		for _, path := range n.errorLogs(settings) {
			b.logs[path] = cmp.Or(b.logs[path], logs[path], new(cache.ErrorLog))
		}
		b.findKills(max(now.Delay, was.Delay))
		now.Killed = b.killed.Unix()
		now = now.after(was)
		if now.isSet() {
			b.kept[n.root+n.settings] = now
		}
	}
}

// after returns the buffer in force, given that of the files and the one that was in force before.
func (b buffer) after(was buffer) buffer {
	if was.Delay <= b.Delay && (was.Extra == "" || b.Extra != "") {
		return b
	} else if b.Killed != was.Killed || len(b.Workers)+len(was.Workers) == 0 {
		return buffer{was.Delay, was.Extra, b.Workers, b.Killed}
	}
	was.Workers = slices.DeleteFunc(slices.Clone(was.Workers), func(w string) bool { return !slices.Contains(b.Workers, w) })
	if len(was.Workers) == 0 {
		return b
	}
	return was
}

// LastKill returns when a worker last died that buffered a log, or zero, and the delay of its buffer.
func (b *loadedSettings) LastKill(log string) (time.Time, time.Duration) {
	known, longest := b.killed, time.Duration(0)
	for _, kept := range b.kept {
		longest = max(longest, kept.Delay)
	}
	if longest > 0 {
		b.findKills(longest)
	}
	if !b.killed.Equal(known) || time.Since(b.listed) >= 10*time.Second {
		b.Delay(log)
	}
	return b.killed, b.lost
}

func (b *loadedSettings) findKills(delay time.Duration) {
	for path, messages := range b.logs {
		if at := messages.Latest(path, killMessage.MatchString); at.After(b.killed) {
			b.killed, b.lost = at, delay
		}
	}
}

// Carry takes what it returned before the shipper's restart, and returns the same for the next.
// That has only the buffers of workers in sight, since nothing would end the others.
func (b *loadedSettings) Carry(saved string) string {
	if b.listed.IsZero() {
		_ = json.Unmarshal([]byte(saved), &b.kept) // it is empty at first
	}
	kept := maps.Clone(b.kept)
	maps.DeleteFunc(kept, func(_ string, one buffer) bool { return len(one.Workers) == 0 })
	if len(kept) == 0 {
		return ""
	}
	text, _ := json.Marshal(kept) // it has only text and numbers
	return string(text)
}

func (n nginxStart) errorLogs(settings crossplane.Directives) (paths []string) {
	if n.process != "" {
		paths = append(paths, n.process+"/fd/2") // nginx points it at its error log
	}
	for _, d := range settings {
		if d.Directive == "error_log" && len(d.Args) > 0 {
			for _, prefix := range n.prefixes {
				paths = append(paths, n.root+under(prefix, d.Args[0]))
			}
		}
	}
	return paths
}

// longestDelay returns the longest Delay that the settings give any log of an nginx which writes this one.
func (n nginx) longestDelay(log string) (longest time.Duration) {
	log, _ = filepath.Abs(log) // the shipper has opened it
	for _, start := range starts(n.Machine) {
		settings := start.readable()
		if hasLog(settings, func(named string) bool { return start.names(named, log) }) {
			longest = max(longest, delayIn(settings, func(string) bool { return true }))
		}
	}
	return longest
}

func hasLog(block crossplane.Directives, isLog func(named string) bool) bool {
	return slices.ContainsFunc(block, func(d *crossplane.Directive) bool {
		return d.Directive == "access_log" && len(d.Args) > 0 && isLog(d.Args[0]) || hasLog(d.Block, isLog)
	})
}
