package setup

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
)

// The spool learns what slices, includes, mirrors and background updates fetch only from "log_subrequest on".
// But nginx then also evaluates the site's own logs in every subrequest, even that of auth_request.
// It keeps the first value of a map, and the request shares it. So a map of $uri that guards the
// cache could get the subrequest's value. A set-up therefore turns that on only for settings that
// need it, and refuses if one of their logs would keep such a value.

var (
	// scriptsFetch matches the directives of modules that may make a body from subrequests.
	scriptsFetch = regexp.MustCompile(`^(content_by_lua|js_content|echo_location|echo_subrequest|srcache_fetch)`)
	// asksAside matches those that may make other subrequests.
	asksAside     = regexp.MustCompile(`^(auth_request|js_|echo_|srcache_|\w+_by_lua)`)
	nginxVariable = regexp.MustCompile(`\$\{?([a-z_]\w*)`)
	// sameInSubrequest matches the built-in variables that come from the client or the machine.
	sameInSubrequest = regexp.MustCompile(`^((http|cookie|remote|binary_remote|realip|proxy_protocol|server|ssl|geoip|time)_\w+|` +
		`host|hostname|scheme|https|msec|request|request_uri|request_method|request_id|proxy_add_x_forwarded_for)$`)
)

// fetchesInParts reports whether a block, or one within it, makes subrequests that it would log.
func fetchesInParts(block *crossplane.Directive, on switches) bool {
	on = on.in(block)
	return on["log_subrequest"] && (len(on) > 1 || scriptsFetch.MatchString(block.Directive)) ||
		slices.ContainsFunc(block.Block, func(d *crossplane.Directive) bool { return fetchesInParts(d, on) })
}

func mayAskAside(d *crossplane.Directive) bool {
	return asksAside.MatchString(d.Directive) || slices.ContainsFunc(d.Block, mayAskAside)
}

// KeptFromSubrequests returns an error if nginx's settings log subrequests, and a log would then
// give a request the value that a variable had in its subrequest.
func KeptFromSubrequests(settings string) error {
	top, _ := parseNginx(settings) // Bypasses reports a failure
	if !slices.ContainsFunc(allNamed(top, "log_subrequest"), func(d *crossplane.Directive) bool { return d.Args[0] == "on" }) {
		return nil
	} else if all := (&crossplane.Directive{Block: top}); !fetchesInParts(all, switches{}) && !mayAskAside(all) {
		return nil
	}
	return keptFromSubrequests(top)
}

func keptFromSubrequests(top crossplane.Directives) (err error) {
	formats, defined := map[string][]string{}, nginxMaps{}
	for _, d := range allNamed(top, "log_format") {
		formats[d.Args[0]] = d.Args[1:]
	}
	for _, d := range allNamed(top, "map") {
		for _, name := range variablesIn(d.Args[1:]) {
			defined[name] = d
		}
	}
	for _, log := range allNamed(top, "access_log") {
		words := log.Args
		if slices.Contains(words, "treetop_spool") || slices.Contains(words, "if=$treetop_is_request") {
			continue
		} else if len(words) > 1 {
			words = slices.Concat(words, formats[words[1]])
		}
		for _, name := range defined.reachedFrom(variablesIn(words)...) {
			advice := "end that access_log line with if=$treetop_is_request"
			if m := defined[name]; m != nil && defined.keepsAnother(name) {
				advice = fmt.Sprintf("add 'volatile;' to the map at %s:%d, or %s", m.File, m.Line, advice)
			} else if !strings.HasPrefix(name, "sent_http_") {
				continue
			}
			err = errors.Join(err, fmt.Errorf("the log at %s:%d gives a request its subrequest's $%s: %s", log.File, log.Line, name, advice))
		}
	}
	return err
}

// nginxMaps has each map under the name of its variable.
type nginxMaps map[string]*crossplane.Directive

// reachedFrom returns some variables, and all that nginx may read to evaluate them.
func (m nginxMaps) reachedFrom(names ...string) (reached []string) {
	for ; len(names) > 0; names = names[1:] {
		if slices.Contains(reached, names[0]) {
			continue
		}
		reached = append(reached, names[0])
		if d := m[names[0]]; d != nil {
			names = append(names, variablesIn(d.Args[:1])...)
			for _, row := range d.Block {
				isCapture := func(name string) bool { return strings.Contains(strings.ToLower(row.Directive), "<"+name+">") }
				names = append(names, slices.DeleteFunc(variablesIn(row.Args), isCapture)...)
			}
		}
	}
	return reached
}

// keepsAnother reports whether nginx keeps a map's first value, which may be another in a subrequest.
func (m nginxMaps) keepsAnother(name string) bool {
	return !slices.ContainsFunc(m[name].Block, func(row *crossplane.Directive) bool { return row.Directive == "volatile" }) &&
		slices.ContainsFunc(m.reachedFrom(name), func(read string) bool { return m[read] == nil && !sameInSubrequest.MatchString(read) })
}

func variablesIn(words []string) (names []string) {
	for _, match := range nginxVariable.FindAllStringSubmatch(strings.ToLower(strings.Join(words, " ")), -1) {
		names = append(names, match[1])
	}
	return names
}

// allNamed returns the directives of a name that have arguments, at any depth.
func allNamed(block crossplane.Directives, name string) (found crossplane.Directives) {
	for _, d := range block {
		if d.Directive == name && len(d.Args) > 0 {
			found = append(found, d)
		}
		found = append(found, allNamed(d.Block, name)...)
	}
	return found
}
