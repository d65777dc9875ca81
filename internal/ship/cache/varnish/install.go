package varnish

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/fernway/treetop/internal/ship/cache"
)

var (
	packagedCommand = regexp.MustCompile(`(?m)^ExecStart=(.+)`)
	shownCommand    = regexp.MustCompile(`argv\[\]=(.*?) ;`)
	parameter       = regexp.MustCompile(` -p (\w+)=(\S+)`)
)

// varnishd is Varnish. It never opens the spool: treetop-varnishncsa writes that.
type varnishd struct {
	cache.Machine
	cache.Defaults
}

// New returns a machine's Varnish.
func New(m cache.Machine, _ string) cache.Cache { return varnishd{Machine: m} }

func (varnishd) Units() []string { return []string{"treetop-varnishncsa"} }

func (v varnishd) AddProbes(p *cache.Probes, log string, logger *slog.Logger) {
	p.AddDaemons(func(log string) (string, bool) { return v.loggersOf(log), false })
	p.OddHosts = OddHosts(log, logger)
}

func (v varnishd) logger() Config {
	config := Config{Spool: v.Spool("varnish")}
	if v.Root != "" {
		config.Name = v.Root + "/var/lib/varnish/varnishd"
	}
	return config
}

// dropIn sorts first, so that any command of the site's overrules ours.
func (v varnishd) dropIn() string {
	return v.Root + "/etc/systemd/system/varnish.service.d/00-treetop.conf"
}

// tuneAtStart keeps the parameters in force under a command that the site gives later.
const tuneAtStart = "ExecStartPost=-treetop spool tune-varnish\n"

// commands returns the packaged drop-in, its command, and the one that systemd would run now.
func (v varnishd) commands(ctx context.Context) (text, ours, theirs string, _ error) {
	text, err := v.Packaged("varnish")
	if err != nil {
		return "", "", "", err
	}
	shown, err := v.Exec(ctx, "systemctl", "show", "--property=ExecStart", "varnish")
	return text, commandIn(text), cache.Submatch(shownCommand, shown), err
}

func commandIn(unit string) string {
	return cache.Submatch(packagedCommand, strings.ReplaceAll(unit, "\\\n", ""))
}

// stockCommand returns that of the distribution's unit with our parameters, or else ours.
func (v varnishd) stockCommand(ours string) string {
	unit, _ := os.ReadFile(v.Root + "/lib/systemd/system/varnish.service") // without it there is no command
	if command := commandIn(string(unit)); command != "" {
		return command + strings.Join(parameter.FindAllString(ours, -1), "")
	}
	return ours
}

// isStock reports whether a command is ours, but for some of our parameters.
func isStock(command, ours string) bool {
	return parameter.ReplaceAllString(command, "") == parameter.ReplaceAllString(ours, "") && hasParameters(ours, command)
}

// renameOldDropIn gives its present name to an earlier release's file, unless the site has made that its own.
func (v varnishd) renameOldDropIn(ctx context.Context) error {
	old := filepath.Join(filepath.Dir(v.dropIn()), "treetop.conf")
	theirs, _ := os.ReadFile(old) // mostly there is none
	ours, err := v.Packaged("varnish")
	if err != nil || !isStock(commandIn(string(theirs)), commandIn(ours)) {
		return err
	}
	if err := cache.WriteFile(v.dropIn(), string(theirs)+"\n[Service]\n"+tuneAtStart); err != nil {
		return err
	}
	return errors.Join(cache.RemoveFile(old), v.Systemctl(ctx, "daemon-reload"))
}

// Install gives Varnish the parameters that log whole URLs and failed writes, now and at each start.
func (v varnishd) Install(ctx context.Context) error {
	if err := v.renameOldDropIn(ctx); err != nil {
		return err
	}
	text, ours, theirs, err := v.commands(ctx)
	if err != nil {
		return err
	}
	stock := v.stockCommand(ours)
	environment, _ := v.Exec(ctx, "systemctl", "show", "--property=Environment", "varnish") // the logger reports one that this misses
	switch {
	case theirs == "":
		return errors.New("systemd has no service named varnish")
	case strings.Contains(theirs, " -n") || strings.Contains(environment, "VARNISH_DEFAULT_N="):
		return errors.New("varnishd has an -n or a VARNISH_DEFAULT_N, so its logger must be set up by hand: see docs/reference/spool.md")
	case isStock(theirs, ours) || isStock(theirs, stock):
		start, _, _ := strings.Cut(text, "ExecStart=/")
		err = cache.WriteFile(v.dropIn(), start+"ExecStart="+stock+"\n"+tuneAtStart)
	case !strings.Contains(theirs, "vsl_reclen=8192") || !strings.Contains(theirs, "+Debug"):
		missing := strings.Join(parameter.FindAllString(ours, -1), "")
		return fmt.Errorf("varnishd has a command of your own: add%s to it, and run 'systemctl daemon-reload' and this again", missing)
	}
	if err != nil || v.Systemctl(ctx, "is-active", "varnish") != nil {
		return err
	}
	return Tune(ctx, v.Machine) // a restart would empty the cache
}

// Tune gives the running Varnish those of the packaged parameters that its command leaves open.
func Tune(ctx context.Context, m cache.Machine) error {
	v := varnishd{Machine: m}
	_, ours, theirs, err := v.commands(ctx)
	if err != nil {
		return err
	} else if strings.Contains(theirs, "vsl_reclen=") {
		return v.setParameters(ctx, ours, theirs)
	}
	return v.logger().RaiseReclen(func() error { return v.setParameters(ctx, ours, theirs) })
}

func (v varnishd) setParameters(ctx context.Context, ours, theirs string) (err error) {
	// The log's buffer comes out of the workspaces, so those grow first.
	for _, workspaces := range []bool{true, false} {
		for _, p := range parameter.FindAllStringSubmatch(ours, -1) {
			own := p[2][0] != '+' && strings.Contains(theirs, p[1]+"=") && !strings.Contains(theirs, p[0])
			if strings.HasPrefix(p[1], "workspace") == workspaces && !own && err == nil {
				_, err = v.Exec(ctx, "varnishadm", "param.set", p[1], p[2])
			}
		}
	}
	return err
}

// hasParameters reports whether a command has each -p of another.
func hasParameters(command, other string) bool {
	for _, p := range parameter.FindAllString(other, -1) {
		if !strings.Contains(command+" ", p+" ") {
			return false
		}
	}
	return true
}

// Uninstall leaves the running Varnish its parameters.
func (v varnishd) Uninstall(ctx context.Context) error {
	if err := v.renameOldDropIn(ctx); err != nil || !cache.Exists(v.dropIn()) {
		return err
	}
	return errors.Join(cache.RemoveFile(v.dropIn()), v.Systemctl(ctx, "daemon-reload"))
}

func (v varnishd) Reload(ctx context.Context) error {
	return v.Systemctl(ctx, "try-reload-or-restart", "varnishncsa")
}

func (varnishd) HasOpened() (bool, error) { return true, nil }
