package nginx

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
)

// logsWithSubrequests returns the paths of the logs to which some settings write subrequests.
func logsWithSubrequests(top crossplane.Directives) (paths []string) {
	isCondition := func(arg string) bool { return strings.HasPrefix(arg, "if=") && tellsRequests(top, arg) }
	for _, logs := range subrequestLogs(top) {
		if slices.ContainsFunc(logs, func(d *crossplane.Directive) bool { return d.Args[0] == "off" }) {
			continue
		}
		for _, d := range logs {
			if !slices.ContainsFunc(d.Args, isCondition) {
				paths = append(paths, d.Args[0])
			}
		}
	}
	return paths
}

// subrequestLogs returns the access_log lines of each block that may log a subrequest. nginx goes by
// the block that serves the subrequest, which need not be the one that makes it.
func subrequestLogs(top crossplane.Directives) (found []crossplane.Directives) {
	logs := map[*crossplane.Directive]crossplane.Directives{}
	serves := map[*crossplane.Directive]bool{}
	http := new(crossplane.Directive)
	var walk func(block, server *crossplane.Directive, inherited map[string]crossplane.Directives, on switches)
	walk = func(block, server *crossplane.Directive, inherited map[string]crossplane.Directives, on switches) {
		own := map[string]crossplane.Directives{}
		for _, d := range block.Block {
			if len(d.Args) > 0 && (d.Directive == "access_log" || slices.Contains(namingTargets, d.Directive)) {
				own[d.Directive] = append(own[d.Directive], d)
			}
		}
		inForce := maps.Clone(inherited)
		maps.Copy(inForce, own)
		on = on.in(block)
		if on["log_subrequest"] {
			logs[block] = inForce["access_log"]
		}
		if block.Directive == "server" {
			server = block
		} else if block.Directive == "http" {
			http = block
		}
		if server != nil {
			for _, target := range targetsOf(block, server, http, inForce, on) {
				serves[target] = true
			}
		}
		for _, d := range block.Block {
			if slices.Contains([]string{"http", "server", "location", "if", "limit_except"}, d.Directive) {
				walk(d, server, inForce, on)
			}
		}
	}
	walk(&crossplane.Directive{Block: top}, nil, map[string]crossplane.Directives{}, switches{})
	for block := range serves {
		found = append(found, logs[block])
	}
	return found
}

// namingTargets are the directives whose argument is the URI of a subrequest.
var namingTargets = []string{"auth_request", "mirror", "add_before_body", "add_after_body"}

// targetsOf returns the blocks that may serve the subrequests which a block makes.
func targetsOf(block, server, http *crossplane.Directive, inForce map[string]crossplane.Directives, on switches) (targets crossplane.Directives) {
	if on["ssi"] {
		return blocksIn(crossplane.Directives{server})
	}
	for name := range on {
		if name != "log_subrequest" && !slices.Contains(namingTargets, name) {
			targets = append(targets, block) // slices and background updates stay where they are made
		}
	}
	for _, name := range namingTargets {
		for _, d := range inForce[name] {
			if uri, _, _ := strings.Cut(d.Args[0], "?"); uri != "off" && uri != "" {
				targets = append(targets, mayServe(server, http, uri)...)
			}
		}
	}
	return targets
}

// mayServe returns the blocks of a server in which a request for a URI may end. In doubt, that is all of them.
func mayServe(server, http *crossplane.Directive, uri string) crossplane.Directives {
	chosen, longest := server, 0
	var patterns crossplane.Directives
	for _, d := range server.Block {
		if d.Directive != "location" || strings.Contains(uri, "$") {
			continue
		}
		if path := strings.TrimPrefix(strings.Join(d.Args, ""), "^~"); path == "="+uri {
			chosen, patterns = d, nil
			break
		} else if strings.HasPrefix(path, "~") {
			if matches, err := regexp.MatchString("(?i)"+strings.TrimLeft(path, "~*"), uri); matches || err != nil {
				patterns = append(patterns, d)
			}
		} else if strings.HasPrefix(uri, path) && len(path) > longest {
			chosen, longest = d, len(path)
		}
	}
	blocks := blocksIn(append(patterns, chosen))
	anywhere := blocksIn(crossplane.Directives{server})
	if strings.HasSuffix(uri, "/") { // index redirects
		return anywhere
	}
	for _, block := range slices.Concat(blocks, crossplane.Directives{server, http}) {
		if slices.ContainsFunc(block.Block, func(d *crossplane.Directive) bool { return mayRedirect(d, block == server) }) {
			return anywhere
		}
	}
	return blocks
}

// mayRedirect reports whether a directive may hand a request to another location. An upstream can, by X-Accel-Redirect.
func mayRedirect(d *crossplane.Directive, inServer bool) bool {
	switch d.Directive {
	case "rewrite":
		return inServer || !slices.Contains(d.Args, "break")
	case "if":
		return slices.ContainsFunc(d.Block, func(inner *crossplane.Directive) bool { return mayRedirect(inner, inServer) })
	}
	return d.Directive == "try_files" || d.Directive == "error_page" || strings.HasSuffix(d.Directive, "_pass")
}

// tellsRequests reports whether a condition reads a variable that tells a request from a subrequest, or a map of one.
func tellsRequests(top crossplane.Directives, condition string) bool {
	texts := []string{condition}
	for _, block := range blocksIn(top) {
		if block.Directive == "map" && len(block.Args) == 2 && strings.Contains(condition, block.Args[1]) {
			texts = append(texts, block.Args[0])
			for _, row := range block.Block {
				texts = append(texts, row.Args...)
			}
		}
	}
	all := strings.Join(texts, " ")
	return strings.Contains(all, "treetop_is_request") || strings.Contains(all, "request_length")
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

func blocksIn(directives crossplane.Directives) (blocks crossplane.Directives) {
	for _, d := range directives {
		if d.IsBlock() {
			blocks = append(append(blocks, d), blocksIn(d.Block)...)
		}
	}
	return blocks
}
