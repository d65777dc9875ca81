package setup

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// A Bypass is a block of nginx's settings, or a line of Squid's, whose requests do not all reach a log.
type Bypass struct {
	// Block is "server", "location" or "if", and Name what tells it from others. Squid's
	// line is all in Name.
	Block, Name string
	File        string
	Line        int
	// Logs are those that it does write to.
	Logs []string
	// Fetches says that the block passes requests on, so that they may be cached.
	Fetches bool
	// Subrequests says that only those go unlogged, so that what they fetch passes for saved.
	Subrequests bool
	// Twice says that requests reach the log more than once. Nobody can accept that.
	Twice bool
	// Unread says only that File has changed or is hidden, and may not be read.
	Unread bool

	// places name it and the blocks around it, once for each name of its server. Unlike Line, they outlast other changes.
	places []string
	// instead has each log that gets any of the requests which bypass, even under a condition.
	instead []string
}

func (b Bypass) String() string {
	if b.File == "" {
		return "the cache still runs with settings that had a bypass or could not be parsed, or without its spool: reload it"
	} else if b.Unread && isHidden(b.File) {
		return "the keeper cannot see a change to " + b.File + ": let the group " + keepersGroup + " read its folders"
	} else if b.Unread {
		return b.File + " has changed, and the keeper may not read it or what includes it"
	} else if b.Twice {
		return fmt.Sprintf("the spool is named more than once at %s:%d", b.File, b.Line)
	} else if b.Line == 0 {
		return b.File + " no longer names the spool"
	} else if b.Block == "" {
		return fmt.Sprintf("the line %q at %s:%d bypasses the spool", b.Name, b.File, b.Line)
	}
	block := fmt.Sprintf("the block %q at %s:%d", strings.TrimSpace(b.Block+" "+b.Name), b.File, b.Line)
	if b.Subrequests {
		return block + " logs no subrequests"
	} else if len(b.Logs) == 0 {
		return block + " has no unconditional log"
	}
	return block + " logs only to " + strings.Join(b.Logs, ", ")
}

// Harm says what is wrong, and what that does to the counts.
func (b Bypass) Harm() string {
	if b.Twice {
		return b.String() + ", so each request counts as often"
	} else if b.Subrequests {
		return b.String() + ", so what they fetch counts as saved"
	}
	return b.String() + ", so its requests are not counted"
}

// Advice says how to mend a bypass of a spool.
func (b Bypass) Advice() string {
	switch {
	case b.Twice:
		return "Leave it one access_log or include that names the spool, counting that of conf.d, and reload."
	case b.Block == "":
		return "Put that condition and your own log after the spool's line, as in conf.d/zz-local.conf, and reload Squid."
	case b.Subrequests:
		return "Take out any 'log_subrequest off', end your own access_log line with if=$treetop_is_request, and run 'treetop spool setup nginx'."
	}
	return fmt.Sprintf("Add %q to that block, take out any 'access_log off', and reload nginx. %s", NginxInclude, includeOrder)
}

// Bypasses reads nginx's settings, and all that they include. It returns the outermost blocks that
// do not write each request to log. A block inherits its logs only if it names none itself.
// Beside an error, it returns those of the files that it could read.
func Bypasses(settings, log string) ([]Bypass, error) {
	top, err := parseNginx(settings)
	found, _, _ := sortBlocks(top, log)
	return found, err
}

// innerBlocks are those within a bypass. To accept that does not accept the loss of any that write to the log.
type innerBlocks struct {
	// counted has the places of those that do.
	counted []string
	others  []Bypass
}

// countedEntry ends a note's entry for such a place.
const countedEntry = "counted\n"

// since returns the blocks that a note has as counted and that no longer are, and the entries that it lacks.
func (in innerBlocks) since(note string) (lost []Bypass, entries string) {
	isNoted := func(place string) bool { return strings.Contains(note+entries, "\n"+place+countedEntry) }
	for _, b := range in.others {
		if slices.ContainsFunc(b.places, isNoted) {
			lost = append(lost, b)
		}
	}
	for _, place := range in.counted {
		isNamesake := func(b Bypass) bool { return slices.Contains(b.places, place) }
		if !isNoted(place) && !slices.ContainsFunc(in.others, isNamesake) {
			entries += place + countedEntry
		}
	}
	return lost, entries
}

// sortBlocks returns the bypasses of a log, the places of the blocks that write to it, and the blocks
// within bypasses. A place is true if its block names the log itself.
func sortBlocks(top crossplane.Directives, log string) (found []Bypass, counted map[string]bool, inner innerBlocks) {
	counted = map[string]bool{}
	var walk func(block *crossplane.Directive, logs []string, on switches, places []string, inBypass bool)
	walk = func(block *crossplane.Directive, logs []string, on switches, places []string, inBypass bool) {
		logs, on = logsOf(block, logs), on.in(block)
		logged := slices.Contains(logs, filepath.Clean(log))
		if inBypass && logged {
			inner.counted, inBypass = append(inner.counted, places...), false
		} else if inBypass {
			inner.others = append(inner.others, Bypass{Block: block.Directive, Name: nameOf(block), File: block.File, Line: block.Line, Logs: logs, places: places})
		}
		if block.Directive != "http" && (!logged && !inBypass && !leavesAllToLocations(block, log) || logged && spool.Is(log) && on.hideSubrequests()) {
			passes := fetchesUnlogged(block, logs, on, log)
			instead := logsInstead(block, log)
			if !logged {
				for _, inherited := range logs {
					instead = append(instead, resolved(inherited))
				}
			}
			found = append(found, Bypass{
				Block: block.Directive, Name: nameOf(block), File: block.File, Line: block.Line,
				Logs: logs, Fetches: passes, Subrequests: logged, places: atPorts(block, places), instead: instead,
			})
			if logged {
				return
			}
			inBypass = true // a block within may write to the log, and hide subrequests
		} else if (logged || !inBypass) && !isOutOfService(block) {
			for _, place := range slices.Concat(places, atPorts(block, places)) { // an earlier list has no ports
				counted[place] = counted[place] || slices.Contains(logsOf(block, nil), filepath.Clean(log))
			}
		}
		for _, d := range block.Block {
			if slices.Contains([]string{"server", "location", "if", "limit_except"}, d.Directive) {
				walk(d, logs, on, placesOf(d, places), inBypass)
			}
		}
	}
	for _, d := range top {
		if d.Directive == "http" {
			walk(d, nil, switches{}, []string{""}, false)
			found = append(found, doublesIn(d, log)...)
		}
	}
	return found, counted, inner
}

// isOutOfService reports whether a block only answers 503. It stands in for another, and mends nothing.
func isOutOfService(block *crossplane.Directive) bool {
	return slices.ContainsFunc(block.Block, func(d *crossplane.Directive) bool {
		return d.Directive == "return" && slices.Index(d.Args, "503") == 0 || d.Directive == "location" && nameOf(d) == "/" && isOutOfService(d)
	})
}

// doublesIn returns the blocks that write each request to a spool, and some or all again.
func doublesIn(block *crossplane.Directive, log string) (found []Bypass) {
	var times int
	for _, d := range block.Block {
		if d.IsBlock() {
			found = append(found, doublesIn(d, log)...)
		} else if namesLog(crossplane.Directives{d}, filepath.Clean(log)) {
			times++
		}
	}
	if times > 1 && spool.Is(log) && slices.Contains(logsOf(block, nil), filepath.Clean(log)) {
		found = append(found, Bypass{Block: block.Directive, Name: nameOf(block), File: block.File, Line: block.Line, Fetches: true, Twice: true})
	}
	return found
}

// atPorts tells a server from others of its name. The blocks within it keep their places if it changes its port.
func atPorts(block *crossplane.Directive, places []string) (found []string) {
	for _, d := range block.Block {
		if d.Directive == "listen" && len(d.Args) > 0 {
			for _, place := range places {
				found = append(found, fmt.Sprintf("%sport %q ", place, d.Args[0][strings.LastIndexByte(d.Args[0], ':')+1:]))
			}
		}
	}
	if found == nil {
		return places
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func placesOf(block *crossplane.Directive, around []string) (places []string) {
	names := []string{nameOf(block)}
	if block.Directive == "server" {
		names = strings.Split(names[0], " ")
	}
	for _, place := range around {
		for _, name := range names {
			places = append(places, fmt.Sprintf("%s%s %q ", place, block.Directive, name))
		}
	}
	return places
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

// switches says which of the directives that make or log subrequests are in force.
type switches map[string]bool

var subrequestSwitch = regexp.MustCompile(`^(log_subrequest|slice|ssi|mirror|add_(before|after)_body|\w+_cache_background_update)$`)

func (on switches) in(block *crossplane.Directive) switches {
	on = maps.Clone(on)
	for _, d := range block.Block {
		if len(d.Args) == 0 || !subrequestSwitch.MatchString(d.Directive) {
			continue
		}
		on[d.Directive] = true
		if slices.Contains([]string{"off", "0", ""}, d.Args[0]) {
			delete(on, d.Directive)
		}
	}
	return on
}

func (on switches) hideSubrequests() bool { return len(on) > 0 && !on["log_subrequest"] }

// logsInstead returns the logs that are named in or under a block, wherever log is not beside them.
func logsInstead(block *crossplane.Directive, log string) (others []string) {
	bypasses := !slices.Contains(logsOf(block, nil), filepath.Clean(log))
	for _, d := range block.Block {
		if bypasses && d.Directive == "access_log" && len(d.Args) > 0 {
			others = append(others, resolved(d.Args[0]))
		}
		others = append(others, logsInstead(d, log)...)
	}
	return others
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

// fetchesUnlogged reports whether a directive, or one within it, passes on requests or subrequests that log does not get.
func fetchesUnlogged(d *crossplane.Directive, logs []string, on switches, log string) bool {
	logs, on = logsOf(d, logs), on.in(d)
	if strings.HasSuffix(d.Directive, "_pass") {
		return !slices.Contains(logs, filepath.Clean(log)) || spool.Is(log) && on.hideSubrequests()
	}
	return slices.ContainsFunc(d.Block, func(inner *crossplane.Directive) bool { return fetchesUnlogged(inner, logs, on, log) })
}
