package setup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/spool"
)

// NginxSettings is the file that Debian's nginx starts from.
const NginxSettings = "/etc/nginx/nginx.conf"

var (
	accessLogLine = regexp.MustCompile(`(?m)^access_log .*\n`)
	logFormat     = regexp.MustCompile(`(?ms)^(log_format \S+) .*?;$`)
	// blocksHangUp matches the status of a process whose mask of signals has its lowest bit set.
	blocksHangUp = regexp.MustCompile(`(?m)^SigBlk:\s*[0-9a-f]*[13579bdf]$`)
	loggingLine  = regexp.MustCompile(`(?m)^(#|access_log |log_subrequest |proxy_no_cache ).*\n`)
)

type nginx struct{ Machine }

func (n nginx) conf() string    { return n.Root + "/etc/nginx/conf.d/treetop-spool.conf" }
func (n nginx) snippet() string { return n.Root + "/etc/nginx/treetop/spool.conf" }

func (n nginx) check(ctx context.Context) error {
	_, err := n.run(ctx, "nginx", "-t")
	return err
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

func (n nginx) install(ctx context.Context) error {
	text, err := n.packaged("nginx")
	if err != nil {
		return err
	}
	return try(map[string]string{n.conf(): text, n.snippet(): accessLogLine.FindString(text)}, func() error { return n.check(ctx) })
}

func (nginx) beforeCut(string) error { return nil }
