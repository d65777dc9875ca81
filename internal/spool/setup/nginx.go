package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// NginxInclude is the line that a block with its own access_log needs. It is a glob, so that nginx
// still starts once the file is gone.
const NginxInclude = "include treetop/*.conf;"

// includeOrder follows the advice to add NginxInclude, since nginx needs a log's format before its use.
const includeOrder = "If its file is in conf.d and sorts before treetop-spool.conf, first put zz- before the file's name, " +
	"and keep each port's first server its default with default_server. Leave any map_hash_ line in an earlier file."

// NginxSettings is the file that Debian's nginx starts from.
const NginxSettings = "/etc/nginx/nginx.conf"

var (
	accessLogLine = regexp.MustCompile(`(?m)^access_log .*\n`)
	logFormat     = regexp.MustCompile(`(?ms)^(log_format \S+) .*?;$`)
	// blocksHangUp matches the status of a process whose mask of signals has its lowest bit set.
	blocksHangUp = regexp.MustCompile(`(?m)^SigBlk:\s*[0-9a-f]*[13579bdf]$`)
	loggingLine  = regexp.MustCompile(`(?m)^(#|access_log |log_subrequest |proxy_no_cache ).*\n`)
	builtInLog   = regexp.MustCompile(`--http-log-path=('[^']*'|\S+)`)
)

type nginx struct{ Machine }

func (n nginx) conf() string    { return n.Root + "/etc/nginx/conf.d/treetop-spool.conf" }
func (n nginx) snippet() string { return n.Root + "/etc/nginx/treetop/spool.conf" }

func (n nginx) check(ctx context.Context) error {
	_, err := n.run(ctx, "nginx", "-t")
	return err
}

func (n nginx) install(ctx context.Context) error {
	text, err := n.packaged("nginx")
	if err != nil {
		return err
	}
	fitted, err := n.fit(ctx, text)
	if err != nil {
		return err
	}
	return try(map[string]string{n.conf(): fitted, n.snippet(): accessLogLine.FindString(text)}, func() error {
		if err := errors.Join(n.check(ctx), n.CheckKeepersSight("nginx"), n.ListSettings("nginx")); err != nil {
			return err
		}
		bypasses, err := Bypasses(n.Root+NginxSettings, n.spool("nginx"))
		for _, b := range bypasses {
			if b.Twice {
				return fmt.Errorf("%s. %s", b.Harm(), b.Advice())
			}
			n.note("%s. %s", b.Harm(), b.Advice())
		}
		if err != nil {
			n.note("Cannot tell whether all requests reach the spool: %v", err)
		}
		return accept(n.spool("nginx"), bypasses)
	})
}

// fit adapts the package's settings to the site's, so that they change nothing but the spool.
func (n nginx) fit(ctx context.Context, text string) (string, error) {
	top, _ := parseNginx(n.Root + NginxSettings) // install reports a failure
	at := slices.IndexFunc(top, func(d *crossplane.Directive) bool { return d.Directive == "http" })
	if at < 0 {
		return text, nil
	}
	has := func(block *crossplane.Directive, name string) bool {
		return slices.ContainsFunc(block.Block, func(d *crossplane.Directive) bool { return d.Directive == name && d.File != n.conf() })
	}
	http := top[at]
	leaveOut := func(directives string) { // with their comments
		text = regexp.MustCompile(`(?m)(^#.*\n)*^(`+directives+`) .*\n`).ReplaceAllString(text, "")
	}
	if !fetchesInParts(http, switches{"log_subrequest": true}) {
		leaveOut("log_subrequest|proxy_no_cache") // only a subrequest's line clears the note of its fetch
	} else if has(http, "log_subrequest") {
		leaveOut("log_subrequest")
	} else if err := keptFromSubrequests(top); err != nil {
		return "", fmt.Errorf("nginx must log subrequests to count what they fetch, and that could change what it serves. "+
			"Mend this, and run this again before you reload:\n%w", err)
	}
	// nginx writes its built-in log only for a server that inherits no other.
	inherits := func(d *crossplane.Directive) bool { return d.Directive == "server" && !has(d, "access_log") }
	if has(http, "access_log") || !slices.ContainsFunc(http.Block, inherits) {
		return text, nil
	}
	built, err := n.run(ctx, "nginx", "-V")
	return text + "\n# nginx's built-in log, which the line above would end. Take this out if you give the http block a log.\n" +
		"access_log " + cmp.Or(words(builtInLog, built), "logs/access.log") + " combined if=$treetop_is_request;\n", err
}

// NginxsDoubledLog returns the built-in log if a set-up has named it and the http block now does too, or "".
func NginxsDoubledLog(settings string) string {
	top, _ := parseNginx(settings) // Bypasses reports a failure
	for _, block := range top {
		logs := slices.DeleteFunc(slices.Clone(block.Block), func(d *crossplane.Directive) bool { return d.Directive != "access_log" || len(d.Args) == 0 })
		for _, ours := range logs {
			isAgain := func(d *crossplane.Directive) bool { return d.File != ours.File && d.Args[0] == ours.Args[0] }
			if strings.HasSuffix(ours.File, nginx{}.conf()) && !spool.Is(ours.Args[0]) && slices.ContainsFunc(logs, isAgain) {
				return ours.Args[0]
			}
		}
	}
	return ""
}

func (n nginx) uninstall(ctx context.Context) error {
	text, missing := os.ReadFile(n.conf())
	if err := errors.Join(remove(n.snippet()), remove(n.conf())); err != nil || missing != nil || n.check(ctx) == nil {
		return err
	}
	n.note("nginx's other settings may use names from %s, so those stay. Take out each line that has one, and then delete it.", n.conf())
	names := logFormat.ReplaceAllString(loggingLine.ReplaceAllString(string(text), ""), "$1 '';")
	return write(n.conf(), "# Delete this once no other file of nginx's uses these names.\n"+names)
}

func (n nginx) reload(ctx context.Context) error {
	return n.systemctl(ctx, "try-reload-or-restart", "nginx")
}

// hasOpened looks for the spool in two of nginx's processes. The master opens it even during a reload
// that it then refuses, so only a worker is proof. Where workers are hidden, any writer must do.
func (n nginx) hasOpened() (bool, error) {
	file, err := os.Stat(n.spool("nginx"))
	if err != nil {
		return false, err
	}
	var holders int
	for _, process := range processesOf("nginx") {
		if holds, err := hasOpen(process, file); errors.Is(err, fs.ErrPermission) {
			return spool.HasWriter(n.spool("nginx"))
		} else if holds {
			holders++
		}
	}
	return holders > 1, nil
}

// processesOf returns a program's folders in /proc.
func processesOf(program string) (folders []string) {
	all, _ := filepath.Glob("/proc/[0-9]*") // a longer pattern would list each folder
	for _, process := range all {
		if strings.HasPrefix(factOf(process, "comm"), program) {
			folders = append(folders, process)
		}
	}
	return folders
}

// hasOpen reports whether the process with a folder in /proc has a file open.
func hasOpen(process string, file fs.FileInfo) (bool, error) {
	descriptors, err := os.ReadDir(process + "/fd")
	for _, d := range descriptors {
		if open, err := os.Stat(process + "/fd/" + d.Name()); errors.Is(err, fs.ErrPermission) || err == nil && os.SameFile(open, file) {
			return err == nil, err
		}
	}
	return false, err
}

func (n nginx) beforeCut(log string) error {
	bypasses, err := Bypasses(n.Root+NginxSettings, n.spool("nginx"))
	starts := n.nginxes()
	isLog := func(named string) bool {
		return slices.ContainsFunc(starts, func(start nginxStart) bool { return start.names(named, log) || start.mayName(named, log) })
	}
	for _, b := range bypasses {
		if slices.ContainsFunc(slices.Concat(b.Logs, b.instead), isLog) {
			err = errors.Join(err, fmt.Errorf("%v, so its requests would stop counting: add %q to it, and run this again. %s", b, NginxInclude, includeOrder))
		}
	}
	return err
}

func (nginx) afterCut(string) error { return nil }

// isReloading goes by nginx's master, which blocks SIGHUP except while it waits for a signal. It looks
// several times, since the master also wakes for a moment when a worker exits.
func (nginx) isReloading(_ context.Context, log string) bool {
	file, err := os.Stat(log)
	isBusy := func(process string) bool {
		status, _ := os.ReadFile(process + "/status") // it may have ended
		if !blocksHangUp.Match(status) {
			return false
		}
		holds, _ := hasOpen(process, file) // another user's nginx does not write this log
		return holds
	}
	for range 10 {
		if err != nil || !slices.ContainsFunc(processesOf("nginx"), isBusy) {
			return false
		}
		time.Sleep(25 * time.Millisecond)
	}
	return true
}

func (n nginx) writesOnly(log string) bool {
	own, _ := os.Stat(log) // nobody holds a file that is absent
	second, _ := os.Stat(n.spool("nginx"))
	return slices.ContainsFunc(processesOf("nginx"), func(process string) bool {
		hasSpool, err := hasOpen(process, second)
		hasLog, _ := hasOpen(process, own)
		return hasLog && !hasSpool && err == nil
	})
}

// beginsReloadDuring need not look, since isReloading sees all of a reload.
func (nginx) beginsReloadDuring(_ string, steps func() error) (bool, error) { return false, steps() }
