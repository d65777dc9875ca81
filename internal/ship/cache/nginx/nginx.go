// Package nginx has all that is particular to nginx: the settings that load Treetop's module, the check
// that each worker has it, and the formats, buffers and subrequests of nginx's own logs.
package nginx

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Settings is the file that Debian's nginx starts from.
const Settings = "/etc/nginx/nginx.conf"

// blocksHangUp matches the status of a process whose mask of signals has its lowest bit set.
var blocksHangUp = regexp.MustCompile(`(?m)^SigBlk:\s*[0-9a-f]*[13579bdf]$`)

type nginx struct {
	cache.Machine
	cache.Defaults
	// followed is the log that the shipper follows, if any.
	followed string
}

// New returns a machine's nginx. followed is the log that its shipper follows, or "".
func New(m cache.Machine, followed string) cache.Cache { return nginx{Machine: m, followed: followed} }

func (n nginx) Runs() bool { return len(cache.StartedFrom("nginx", n.Root+Settings, settingsOf)) > 0 }

func (n nginx) Workers() []string { return workersOf(n.Root + Settings) }

func (n nginx) AddProbes(p *cache.Probes, _ string, _ *slog.Logger) {
	buffers, extras := &loadedSettings{Machine: n.Machine}, &loadedSettings{Machine: n.Machine}
	p.LogDelay, p.LastKill, p.ExtraLines = buffers.Delay, buffers.LastKill, extras.ExtraLines
	p.LongestDelay, p.NginxFormats = n.longestDelay, Formats
	p.CarryBuffers = func(saved string) string {
		ofBuffers, ofExtras, _ := strings.Cut(saved, "\n")
		return strings.TrimSuffix(buffers.Carry(ofBuffers)+"\n"+extras.Carry(ofExtras), "\n")
	}
}

func (n nginx) Reload(ctx context.Context) error {
	return n.Systemctl(ctx, "try-reload-or-restart", "nginx")
}

// HasOpened goes by the workers' locks. The master opens the spool even during a reload that it then refuses.
func (n nginx) HasOpened() (bool, error) {
	locks, err := spool.OpenNginxLocks(n.Spool("nginx"))
	if err != nil {
		return false, err
	}
	return locks.AreHeld(), locks.Close()
}

func (n nginx) Settle(isSetUp bool) error {
	settings := ""
	if isSetUp {
		settings = n.Root + Settings
	}
	return errors.Join(noteNginx(n.Spool("nginx"), settings), n.endSubrequests())
}

// IsReloading goes by nginx's master, which blocks SIGHUP except while it waits for a signal. It looks
// several times, since the master also wakes for a moment when a worker exits.
func (nginx) IsReloading(_ context.Context, log string) bool {
	file, err := os.Stat(log)
	isBusy := func(process string) bool {
		status, _ := os.ReadFile(process + "/status") // it may have ended
		if !blocksHangUp.Match(status) {
			return false
		}
		holds, _ := cache.HasOpen(process, file) // another user's nginx does not write this log
		return holds
	}
	for range 10 {
		if err != nil || !slices.ContainsFunc(cache.ProcessesOf("nginx"), isBusy) {
			return false
		}
		time.Sleep(25 * time.Millisecond)
	}
	return true
}

func (n nginx) WritesOnly(log string) bool {
	own, _ := os.Stat(log) // nobody holds a file that is absent
	second, _ := os.Stat(n.Spool("nginx"))
	return slices.ContainsFunc(cache.ProcessesOf("nginx"), func(process string) bool {
		hasSpool, err := cache.HasOpen(process, second)
		hasLog, _ := cache.HasOpen(process, own)
		return hasLog && !hasSpool && err == nil
	})
}
