package nginx

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
)

// nginx does not start with a directive whose module is gone. So the module's directives are in a
// folder that comes and goes with its package, and all else reaches them through a glob.

const (
	// Uncounted is the line that leaves a server or location out of the counts.
	Uncounted = "include treetop-module/uncounted*.conf;"

	// includeSpool is all that a set-up adds to most sites.
	includeSpool = "# 'treetop spool setup nginx' wrote this. It is a glob, so that nginx starts without Treetop's module too.\n" +
		"include treetop-module/spool*.conf;\n"

	// earlierNames are what a site may use of the settings from before the module. They count nothing.
	earlierNames = `# These are here because your other settings use them. Treetop does not.
map $request_length $treetop_is_request { volatile; 0 $treetop_unread; default 1; }
map $request_uri $treetop_unread { "" 1; default 0; }
map "" $treetop_note_fetch { default ""; }
`
	// earlierFormat keeps the earlier set-up's second file harmless in the moment before it is deleted.
	earlierFormat = "log_format treetop_spool '';\n"
)

// NoModule says what to do about an nginx that lacks the module.
const NoModule = `nginx does not load Treetop's module, which writes the spool. Do one of these:
  - Install the package libnginx-mod-http-treetop that was built for this nginx, and run this again.
  - For an nginx that is not Debian's, build the module with /usr/share/treetop/nginx-module/build,
    put 'load_module /path/to/ngx_http_treetop_module.so;' at the top of nginx.conf, and run this again.
  - Do without a spool, and have 'treetop ship' follow a plain log, which counts like any other:
      ` + PlainFormat

// PlainFormat is the log for an nginx without the module.
const PlainFormat = `log_format treetop '$remote_addr - $remote_user [$time_local] "$request" ` +
	`$status $body_bytes_sent "$http_referer" "$http_user_agent" host=$host cache=$upstream_cache_status';`

var earlierName = regexp.MustCompile(`(?i)\$\{?treetop_(is_request|note_fetch)\b`)

func (n nginx) conf() string { return n.Root + "/etc/nginx/conf.d/treetop-spool.conf" }

// snippet is the file by which blocks with their own access_log reached the spool before the module.
func (n nginx) snippet() string { return n.Root + "/etc/nginx/treetop/spool.conf" }

func (n nginx) check(ctx context.Context) error {
	_, err := n.Exec(ctx, "nginx", "-t")
	return err
}

// Install goes through no state in which nginx would not start, or would write a request twice or not at all.
func (n nginx) Install(ctx context.Context) error {
	top, unread := parseSettings(n.Root + Settings)
	if err := n.checkFit(ctx, top); err != nil {
		return errors.Join(err, unread)
	}
	// It may be the last chance to see workers that have served without the module.
	if err := CheckWorkers(n.Spool("nginx")); errors.Is(err, errNoModule) {
		n.Note("nginx has served without the module, so that time is a gap.")
	}
	if err := errors.Join(n.writeModulesSettings(), n.noteSubrequests(top)); err != nil {
		return err
	}
	uncounted, text := n.uncounted(top), includeSpool
	if n.usesEarlierNames(top) {
		text += earlierNames
	}
	first := text
	if cache.Exists(n.snippet()) {
		first += earlierFormat
	}
	err := cache.TryFiles(map[string]string{n.conf(): first}, func() error {
		top, _ := parseSettings(n.Root + Settings) // nginx has the last word
		if err := n.check(ctx); err != nil || namesSpool(top, n.Spool("nginx")) {
			return err
		}
		return fmt.Errorf("the http block of %s must include %s", n.Root+Settings, n.conf())
	})
	if err != nil {
		return err
	}
	for _, b := range uncounted {
		n.Note("From now on %s is counted too. To leave it out, add %q to it, and reload nginx.", b, Uncounted)
	}
	if err := cache.RemoveFile(n.snippet()); err != nil {
		return err
	}
	return cache.WriteFile(n.conf(), text)
}

// checkFit fails if nginx lacks the module, or if the site's own settings would write each request again.
func (n nginx) checkFit(ctx context.Context, top crossplane.Directives) error {
	isLoad := func(d *crossplane.Directive) bool {
		return d.Directive == "load_module" && strings.Contains(strings.Join(d.Args, ""), "treetop")
	}
	if !slices.ContainsFunc(top, isLoad) && !n.hasModuleBuiltIn(ctx) {
		return errors.New(NoModule)
	}
	if d := n.sitesOwn(top, func(d *crossplane.Directive) bool { return logsToSpool(d, n.Spool("nginx")) }); d != nil {
		return fmt.Errorf("the access_log at %s:%d names the spool, so its requests would count twice: the module counts every block, "+
			"so take that line out, and run this again before you reload", d.File, d.Line)
	}
	return nil
}

// hasModuleBuiltIn shows nginx a directive with no argument, which it refuses before it opens any file.
func (n nginx) hasModuleBuiltIn(ctx context.Context) bool {
	probe := n.Root + "/run/treetop-nginx-probe.conf"
	if cache.WriteFile(probe, "http { treetop_spool; }") != nil {
		return false
	}
	defer os.Remove(probe)
	said, _ := n.Exec(ctx, "nginx", "-t", "-c", probe)
	return strings.Contains(said, "invalid number of arguments")
}

func logsToSpool(d *crossplane.Directive, path string) bool {
	return d.Directive == "access_log" && len(d.Args) > 0 && cache.FollowLinks(d.Args[0]) == cache.FollowLinks(path)
}

func namesSpool(top crossplane.Directives, path string) bool {
	return findDirective(top, func(d *crossplane.Directive) bool {
		return d.Directive == "treetop_spool" && len(d.Args) > 0 && cache.FollowLinks(d.Args[0]) == cache.FollowLinks(path)
	}) != nil
}

// sitesOwn returns a directive of some kind that is not in a file of a set-up's, or nil.
func (n nginx) sitesOwn(top crossplane.Directives, is func(*crossplane.Directive) bool) *crossplane.Directive {
	return findDirective(top, func(d *crossplane.Directive) bool {
		return is(d) && cache.FollowLinks(d.File) != cache.FollowLinks(n.conf()) && cache.FollowLinks(d.File) != cache.FollowLinks(n.snippet())
	})
}

// findDirective returns the first directive of some kind at any depth, or nil.
func findDirective(block crossplane.Directives, is func(*crossplane.Directive) bool) *crossplane.Directive {
	for _, d := range block {
		if is(d) {
			return d
		} else if inner := findDirective(d.Block, is); inner != nil {
			return inner
		}
	}
	return nil
}

// writeModulesSettings stands in for the module's package, where the module was built by hand.
func (n nginx) writeModulesSettings() error {
	for name, packaged := range map[string]string{"spool": "nginx", "uncounted": "nginx-uncounted"} {
		path := n.Root + "/etc/nginx/treetop-module/" + name + ".conf"
		text, err := n.Packaged(packaged)
		if err == nil && !cache.Exists(path) {
			err = cache.WriteFile(path, text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// uncounted returns the blocks that the shipper's log has lacked until now.
func (n nginx) uncounted(top crossplane.Directives) []cache.Bypass {
	log := n.followed
	if namesLog(top, n.Spool("nginx")) {
		log = n.Spool("nginx")
	} else if log == "" {
		return nil
	}
	bypasses, _ := Bypasses(n.Root+Settings, log) // nginx's own test reports a failure
	return bypasses
}

// Uninstall also takes out the settings from before the module. It leaves the names that the site uses.
func (n nginx) Uninstall(context.Context) error {
	top, _ := parseSettings(n.Root + Settings) // what can be read must do
	if err := errors.Join(n.noteSubrequests(top), cache.RemoveFile(n.snippet())); err != nil || !cache.Exists(n.conf()) {
		return err
	}
	var names string
	if n.usesEarlierNames(top) {
		names = earlierNames
	}
	if n.sitesOwn(top, func(d *crossplane.Directive) bool { return slices.Index(d.Args, "treetop_spool") == 1 }) != nil {
		names += earlierFormat
	}
	if names == "" {
		return cache.RemoveFile(n.conf())
	}
	n.Note("nginx's other settings use names from %s, so those stay. Take out each line that has one, and then delete it.", n.conf())
	return cache.WriteFile(n.conf(), names)
}

func (n nginx) usesEarlierNames(top crossplane.Directives) bool {
	return n.sitesOwn(top, func(d *crossplane.Directive) bool {
		return earlierName.MatchString(d.Directive) || slices.ContainsFunc(d.Args, earlierName.MatchString)
	}) != nil
}

// CheckSpool says why an nginx that starts from some settings would not write each request
// to a spool just once. It says nothing of one that the site writes itself, like any other log.
func CheckSpool(settings, path string) (isPlainLog bool, _ error) {
	top, err := parseSettings(settings)
	log, byModule := findDirective(top, func(d *crossplane.Directive) bool { return logsToSpool(d, path) }), namesSpool(top, path)
	switch {
	case log != nil && (byModule || slices.Contains(log.Args, "treetop_spool")):
		return false, fmt.Errorf("the access_log at %s:%d writes to the spool, which is now the module's job", log.File, log.Line)
	case log == nil && !byModule && err == nil:
		return false, fmt.Errorf("%s does not give the spool to Treetop's module, so no request is counted", settings)
	}
	return !byModule, nil
}
