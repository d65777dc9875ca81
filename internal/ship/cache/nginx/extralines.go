package nginx

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// ErrSubrequests says that nginx may write a line for a subrequest.
var ErrSubrequests = errors.New("nginx logs subrequests here, which count as requests: give the server 'log_subrequest off'")

// ErrDoubled says that nginx may write one request to a log twice.
var ErrDoubled = errors.New("nginx writes requests to this log twice, since two access_log lines of one block name it: take one out, and reload nginx")

// ExtraLines says why nginx may have written more than one line for a request after some time, or
// returns nil. The log may be a rotated file. Nothing in such a line tells it from a request's own.
func ExtraLines(m cache.Machine, log string, since time.Time) error {
	return (&loadedSettings{Machine: m}).ExtraLines(log, since)
}

// ExtraLines also goes by the settings that it has seen earlier, while workers may have run with those.
func (b *loadedSettings) ExtraLines(log string, since time.Time) (cause error) {
	log, _ = filepath.Abs(log) // whoever opens it reports such a failure
	past := nginx{Machine: b.Machine}.pastSubrequests()
	before := b.kept
	b.update(func(n nginxStart, _ crossplane.Directives) (now buffer) {
		top, _ := parseSettings(n.root + n.settings) // what can be read must do
		isLog := func(named string) bool {
			return n.names(named, log) || n.names(named, rotatedSuffix.ReplaceAllString(log, ""))
		}
		if slices.ContainsFunc(logsWithSubrequests(top), isLog) {
			cause, now.Extra = ErrSubrequests, ErrSubrequests.Error()
		} else if slices.ContainsFunc(past.Logs, isLog) && (past.Until.IsZero() || !since.After(past.Until)) {
			cause = ErrSubrequests
		} else if doubledIn(top, nil, isLog) != nil {
			cause, now.Extra = cmp.Or(cause, ErrDoubled), ErrDoubled.Error()
		}
		return now
	})
	for settings, was := range before {
		if cause == nil && len(was.Workers) > 0 && (len(b.kept[settings].Workers) > 0 || since.Before(lastLoad(settings))) {
			cause = errors.New(was.Extra)
		}
	}
	return cause
}

// lastLoad returns when the oldest worker with some settings started, or the present if there is none.
func lastLoad(settings string) time.Time {
	first := time.Now()
	for _, worker := range localWorkers() {
		const tick = 10 * time.Millisecond
		if at := time.Now().Add(time.Duration(worker.started)*tick - uptime.Now().Elapsed); worker.settings == settings && at.Before(first) {
			first = at
		}
	}
	return first
}

// Doubled returns the places of two access_log lines by which some settings write a request to a log twice, or nil.
func Doubled(settings, log string) (places []string) {
	top, _ := parseSettings(settings) // Bypasses reports a failure
	n := nginxStart{prefixes: usualPrefixes}
	for _, d := range doubledIn(top, nil, func(named string) bool { return n.names(named, log) }) {
		places = append(places, fmt.Sprintf("%s:%d", d.File, d.Line))
	}
	return places
}

// doubledIn returns two such lines that are in force in one of some blocks, or within it.
// A block inherits its access_log lines only if it has none itself.
func doubledIn(blocks, inherited crossplane.Directives, isLog func(named string) bool) crossplane.Directives {
	for _, block := range blocks {
		if !slices.Contains([]string{"http", "server", "location", "if", "limit_except"}, block.Directive) {
			continue
		}
		logs := slices.DeleteFunc(slices.Clone(block.Block), func(d *crossplane.Directive) bool { return d.Directive != "access_log" || len(d.Args) == 0 })
		if len(logs) == 0 {
			logs = inherited
		}
		if block.Directive != "http" { // it serves nothing itself
			if pair := overlapping(logs, isLog); pair != nil {
				return pair
			}
		}
		if pair := doubledIn(block.Block, logs, isLog); pair != nil {
			return pair
		}
	}
	return nil
}

// overlapping returns two of a block's access_log lines that name the log. Two with different conditions
// are taken to share out the requests, as between a short format and one for errors.
func overlapping(logs crossplane.Directives, isLog func(named string) bool) crossplane.Directives {
	if len(logs) < 2 || slices.ContainsFunc(logs, func(d *crossplane.Directive) bool { return d.Args[0] == "off" }) {
		return nil
	}
	logs = slices.DeleteFunc(slices.Clone(logs), func(d *crossplane.Directive) bool { return !isLog(d.Args[0]) })
	for i, second := range logs {
		for _, first := range logs[:i] {
			if a, b := conditionOf(first), conditionOf(second); a == "" || b == "" || a == b {
				return crossplane.Directives{first, second}
			}
		}
	}
	return nil
}

func conditionOf(log *crossplane.Directive) string {
	if i := slices.IndexFunc(log.Args, func(arg string) bool { return strings.HasPrefix(arg, "if=") }); i >= 0 {
		return log.Args[i]
	}
	return ""
}
