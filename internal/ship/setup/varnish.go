package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/ship/varnish"
)

var (
	packagedCommand = regexp.MustCompile(`(?m)^ExecStart=(.+)`)
	shownCommand    = regexp.MustCompile(`argv\[\]=(.*?) ;`)
	parameter       = regexp.MustCompile(` -p (\w+)=(\S+)`)
	// lastID matches the end of a line of the format that shippers followed. A client cannot
	// write a bare quote.
	lastID = regexp.MustCompile(`" id=(\d+) (as_sent )?host="[^\n]*\n$`)
)

// varnishd is Varnish. It never opens the spool: treetop-varnishncsa writes that.
type varnishd struct{ Machine }

func (v varnishd) logger() varnish.Config {
	config := varnish.Config{Spool: v.spool("varnish")}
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
	text, err := v.packaged("varnish")
	if err != nil {
		return "", "", "", err
	}
	shown, err := v.run(ctx, "systemctl", "show", "--property=ExecStart", "varnish")
	return text, commandIn(text), words(shownCommand, shown), err
}

func commandIn(unit string) string {
	return words(packagedCommand, strings.ReplaceAll(unit, "\\\n", ""))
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
	ours, err := v.packaged("varnish")
	if err != nil || !isStock(commandIn(string(theirs)), commandIn(ours)) {
		return err
	}
	if err := write(v.dropIn(), string(theirs)+"\n[Service]\n"+tuneAtStart); err != nil {
		return err
	}
	return errors.Join(remove(old), v.systemctl(ctx, "daemon-reload"))
}

// install gives Varnish the parameters that log whole URLs and failed writes, now and at each start.
func (v varnishd) install(ctx context.Context) error {
	if err := v.renameOldDropIn(ctx); err != nil {
		return err
	}
	text, ours, theirs, err := v.commands(ctx)
	if err != nil {
		return err
	}
	stock := v.stockCommand(ours)
	environment, _ := v.run(ctx, "systemctl", "show", "--property=Environment", "varnish") // the logger reports one that this misses
	switch {
	case theirs == "":
		return errors.New("systemd has no service named varnish")
	case strings.Contains(theirs, " -n") || strings.Contains(environment, "VARNISH_DEFAULT_N="):
		return errors.New("varnishd has an -n or a VARNISH_DEFAULT_N, so its logger must be set up by hand: see docs/reference/spool.md")
	case isStock(theirs, ours) || isStock(theirs, stock):
		start, _, _ := strings.Cut(text, "ExecStart=/")
		err = write(v.dropIn(), start+"ExecStart="+stock+"\n"+tuneAtStart)
	case !strings.Contains(theirs, "vsl_reclen=8192") || !strings.Contains(theirs, "+Debug"):
		missing := strings.Join(parameter.FindAllString(ours, -1), "")
		return fmt.Errorf("varnishd has a command of your own: add%s to it, and run 'systemctl daemon-reload' and this again", missing)
	}
	if err != nil || v.systemctl(ctx, "is-active", "varnish") != nil {
		return err
	}
	return v.TuneVarnish(ctx) // a restart would empty the cache
}

// TuneVarnish gives the running Varnish those of the packaged parameters that its command leaves open.
func (m Machine) TuneVarnish(ctx context.Context) error {
	v := varnishd{m}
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
				_, err = v.run(ctx, "varnishadm", "param.set", p[1], p[2])
			}
		}
	}
	return err
}

// words returns what a pattern's group matches, with one space between words.
func words(pattern *regexp.Regexp, text string) string {
	if match := pattern.FindStringSubmatch(text); match != nil {
		return strings.Join(strings.Fields(match[1]), " ")
	}
	return ""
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

// uninstall leaves the running Varnish its parameters.
func (v varnishd) uninstall(ctx context.Context) error {
	if err := v.renameOldDropIn(ctx); err != nil || !exists(v.dropIn()) {
		return err
	}
	return errors.Join(remove(v.dropIn()), v.systemctl(ctx, "daemon-reload"))
}

func (v varnishd) reload(ctx context.Context) error {
	return v.systemctl(ctx, "try-reload-or-restart", "varnishncsa")
}

func (varnishd) hasOpened() (bool, error) { return true, nil }

// loggersOf identifies the processes that write one of Varnish's own logs, and the run that they read,
// since they skip the start of the next. While Varnish serves with none,
// the text keeps changing, since each change is a gap.
func (v varnishd) loggersOf(log string) string {
	pids := varnishLoggers(log)
	if loggers := identify(pids); loggers != "" {
		return spool.VarnishLoggers + loggers + " in " + varnish.Config{Name: workdirOf(pids)}.RunID()
	} else if log == v.Root+"/var/log/varnish/varnishncsa.log" && len(processesOf("varnishd")) > 0 && len(processesOf("varnishncsa")) == 0 {
		return fmt.Sprint(spool.VarnishLoggers, "absent ", time.Now().Unix()/10)
	}
	return ""
}

var loggersWorkdir = regexp.MustCompile(`\x00-[abcD]*n\x00?([^\x00]+)`)

// workdirOf returns the -n of some varnishncsa processes, or "".
func workdirOf(loggers []int) string {
	for _, pid := range loggers {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // it may have ended
		if named := loggersWorkdir.FindSubmatch(command); named != nil {
			return string(named[1])
		}
	}
	return ""
}

// OddHosts returns accesslog.Parser.OddHosts for a log. It reads the ring of the varnishncsa that
// writes the log, or else the default one.
func OddHosts(log string, logger *slog.Logger) func() []byte {
	log, _ = filepath.Abs(log) // the follower reports such a failure
	hosts := varnish.OddHosts{Name: func() string { return workdirOf(varnishLoggers(log)) }}
	warned := false
	return func() []byte {
		lines, err := hosts.Next()
		if err != nil && !warned {
			logger.Warn("cannot read Varnish's memory, so an odd Host header can pass for a path: join the group varnish, or use a spool", "error", err)
		}
		warned = err != nil
		return lines
	}
}

// beforeCut notes where the logger starts if the renamed file ends with no later request.
func (v varnishd) beforeCut(log string) error {
	err := errors.Join(varnish.StartNow(v.logger()), write(v.spool("varnish")+spool.SparedSuffix, v.loggersOf(log)))
	time.Sleep(time.Second) // the old varnishncsa reads up to that place within 10 ms
	for end := time.Now().Add(10 * time.Second); err == nil && isEmpty(log) && !AreIdle(v.loggersOf(log)); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return errors.New("varnishncsa is paused or is not keeping up: run this again once it has caught up")
		}
	}
	return err
}

// afterCut has the logger start after the renamed file's last request.
func (v varnishd) afterCut(moved string) error {
	if state, err := spool.Look(v.spool("varnish")); err == nil && len(state.Last) > 0 {
		v.note("The move is a gap, since treetop-varnishncsa was started in the middle of it.")
		return spool.RecordLoss(v.spool("varnish"), spool.MoveOverlapped)
	}
	before, err := os.ReadFile(v.spool("varnish") + spool.SparedSuffix) // an earlier release kept none
	if err == nil && string(before) != v.loggersOf(strings.TrimSuffix(moved, spool.MovedSuffix)) {
		v.note("The move is a gap, since Varnish or varnishncsa has restarted in the middle of it.")
		if err := spool.RecordLoss(v.spool("varnish"), spool.MoveUnproven); err != nil {
			return err
		}
	}
	file, err := os.Open(moved)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	end := make([]byte, min(info.Size(), 256<<10))
	if _, err := file.ReadAt(end, info.Size()-int64(len(end))); err != nil {
		return err
	}
	line := end[bytes.LastIndexByte(end[:len(end)-1], '\n')+1:]
	id, err := strconv.ParseUint(words(lastID, string(line)), 10, 64)
	if err != nil {
		return errors.Join(varnish.StartNow(v.logger()), spool.RecordLoss(v.spool("varnish"), spool.LoggerLostPlace))
	}
	return varnish.StartAfter(v.logger(), id, info.ModTime())
}

func (varnishd) isReloading(context.Context, string) bool { return false }

func (varnishd) writesOnly(string) bool { return false }

func (varnishd) beginsReloadDuring(_ string, steps func() error) (bool, error) { return false, steps() }
