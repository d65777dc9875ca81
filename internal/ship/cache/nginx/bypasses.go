package nginx

import (
	"path/filepath"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
)

// Bypasses reads nginx's settings, and all that they include. It returns the outermost blocks that
// do not write each request to log. A block inherits its logs only if it names none itself.
// Beside an error, it returns those of the files that it could read.
func Bypasses(settings, log string) (found []cache.Bypass, _ error) {
	top, err := parseSettings(settings)
	var walk func(block *crossplane.Directive, logs []string, inBypass bool)
	walk = func(block *crossplane.Directive, logs []string, inBypass bool) {
		logs = logsOf(block, logs)
		if slices.Contains(logs, filepath.Clean(log)) {
			inBypass = false
		} else if block.Directive != "http" && !inBypass && !leavesAllToLocations(block, log) {
			inBypass = true
			found = append(found, cache.Bypass{
				Block: block.Directive, Name: nameOf(block), File: block.File, Line: block.Line,
				Fetches: fetchesUnlogged(block, logs, log),
			})
		}
		for _, d := range block.Block {
			if slices.Contains([]string{"server", "location", "if", "limit_except"}, d.Directive) {
				walk(d, logs, inBypass)
			}
		}
	}
	for _, d := range top {
		if d.Directive == "http" {
			walk(d, nil, false)
		}
	}
	return found, err
}

// leavesAllToLocations reports whether a server answers nothing itself, and its location of last resort names log.
func leavesAllToLocations(block *crossplane.Directive, log string) (leaves bool) {
	for _, d := range block.Block {
		if slices.Contains([]string{"return", "rewrite", "if"}, d.Directive) {
			return false
		} else if d.Directive == "location" && strings.TrimPrefix(nameOf(d), "^~ ") == "/" {
			leaves = slices.Contains(logsOf(d, nil), filepath.Clean(log))
		}
	}
	return leaves
}

// logsOf returns the logs that get every request of a block.
func logsOf(block *crossplane.Directive, inherited []string) (logs []string) {
	for _, d := range block.Block {
		if d.Directive != "access_log" || len(d.Args) == 0 {
			continue
		}
		if d.Args[0] == "off" {
			return nil
		}
		inherited = nil
		if !slices.ContainsFunc(d.Args, func(arg string) bool { return strings.HasPrefix(arg, "if=") }) {
			logs = append(logs, filepath.Clean(d.Args[0]))
		}
	}
	return append(logs, inherited...)
}

func nameOf(block *crossplane.Directive) string {
	for _, d := range block.Block {
		if d.Directive == "server_name" {
			return strings.Join(d.Args, " ")
		}
	}
	return strings.Join(block.Args, " ")
}

func namesLog(block crossplane.Directives, log string) bool {
	return slices.ContainsFunc(block, func(d *crossplane.Directive) bool {
		return d.Directive == "access_log" && len(d.Args) > 0 && filepath.Clean(d.Args[0]) == log || namesLog(d.Block, log)
	})
}

// fetchesUnlogged reports whether a directive, or one within it, passes on requests that log does not get.
func fetchesUnlogged(d *crossplane.Directive, logs []string, log string) bool {
	logs = logsOf(d, logs)
	if strings.HasSuffix(d.Directive, "_pass") {
		return !slices.Contains(logs, filepath.Clean(log))
	}
	return slices.ContainsFunc(d.Block, func(inner *crossplane.Directive) bool { return fetchesUnlogged(inner, logs, log) })
}
