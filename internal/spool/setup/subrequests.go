package setup

import (
	"path/filepath"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// LogsSubrequests reports whether nginx writes subrequests to a log, or to the log of a rotated file. Their
// lines look like their request's. It leaves out blocks that write to a spool too, since a move's
// settings are in place before the old log ends.
func (m Machine) LogsSubrequests(log string) bool {
	log, _ = filepath.Abs(log) // whoever opens it reports such a failure
	return slices.ContainsFunc(m.nginxes(), func(n nginxStart) bool {
		top, _ := parseNginx(n.root + n.settings) // what can be read must do
		getsSubrequests := func(d *crossplane.Directive) bool {
			return (n.names(d.Args[0], log) || n.names(d.Args[0], rotatedSuffix.ReplaceAllString(log, ""))) &&
				!slices.ContainsFunc(d.Args, func(arg string) bool { return strings.HasPrefix(arg, "if=") && tellsRequests(top, arg) })
		}
		var walk func(block *crossplane.Directive, logs crossplane.Directives, on switches) bool
		walk = func(block *crossplane.Directive, logs crossplane.Directives, on switches) bool {
			on = on.in(block)
			var own crossplane.Directives
			for _, d := range block.Block {
				switch {
				case len(d.Args) == 0:
				case d.Directive == "access_log":
					own = append(own, d)
					logs = own
				case d.Directive != "auth_request" && d.Directive != "mirror":
				case d.Args[0] == "off":
					delete(on, d.Directive)
				default:
					on[d.Directive] = true
				}
			}
			isExcused := func(d *crossplane.Directive) bool { return d.Args[0] == "off" || spool.Is(d.Args[0]) }
			if block.Directive != "http" && on["log_subrequest"] && len(on) > 1 && slices.ContainsFunc(logs, getsSubrequests) && !slices.ContainsFunc(logs, isExcused) {
				return true
			}
			return slices.ContainsFunc(block.Block, func(d *crossplane.Directive) bool {
				return slices.Contains([]string{"http", "server", "location", "if", "limit_except"}, d.Directive) && walk(d, logs, on)
			})
		}
		return walk(&crossplane.Directive{Block: top}, nil, switches{})
	})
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
