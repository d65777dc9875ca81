package setup

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

// NginxSettings is the file that Debian's nginx starts from.
const NginxSettings = "/etc/nginx/nginx.conf"

// blocksHangUp matches the status of a process whose mask of signals has its lowest bit set.
var blocksHangUp = regexp.MustCompile(`(?m)^SigBlk:\s*[0-9a-f]*[13579bdf]$`)

type nginx struct {
	Machine
	// followed is the log that the shipper follows, if any.
	followed string
}

func (n nginx) reload(ctx context.Context) error {
	return n.systemctl(ctx, "try-reload-or-restart", "nginx")
}

// hasOpened goes by the workers' locks. The master opens the spool even during a reload that it then refuses.
func (n nginx) hasOpened() (bool, error) {
	locks, err := spool.OpenNginxLocks(n.spool("nginx"))
	if err != nil {
		return false, err
	}
	return locks.AreHeld(), locks.Close()
}

// settle follows the reload of a set-up, or of a removal.
func (n nginx) settle(isSetUp bool) error {
	settings := ""
	if isSetUp {
		settings = n.Root + NginxSettings
	}
	return errors.Join(noteNginx(n.spool("nginx"), settings), n.endSubrequests())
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

func (nginx) beforeCut(string) error { return nil }
