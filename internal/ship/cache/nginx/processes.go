package nginx

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/internal/ship/cache"
)

// nginxCommand has the settings that a master was given.
var nginxCommand = regexp.MustCompile(`^nginx: master process .* -c ?(/[^\s\x00]+)`)

// workersOf identifies the workers of the nginx that starts from some settings.
func workersOf(settings string) []string {
	var pids []int
	for _, process := range cache.LocalProcessesOf("nginx") {
		master := cache.ProcFile(cache.ParentOf(process), "cmdline")
		if strings.HasPrefix(cache.ProcFile(process, "cmdline"), "nginx: worker") && cmp.Or(cache.Submatch(nginxCommand, master), Settings) == settings {
			pids = append(pids, cache.PID(process))
		}
	}
	return strings.Fields(cache.Identify(pids))
}

// An nginxWorker is a process that serves requests.
type nginxWorker struct {
	pid int
	// started is in ticks since the boot.
	started uint64
	// settings tells its nginx from others. It is "" if its master's command does not show that.
	settings  string
	inService bool
}

func (w nginxWorker) title() string { return cache.ProcFile(fmt.Sprint("/proc/", w.pid), "cmdline") }

// runs is false from before a worker's files are closed.
func (w nginxWorker) runs() bool { return w.title() != "" }

var (
	nginxsWorker = regexp.MustCompile(`^nginx: worker process`)
	// ownNginx matches a master that is known by its command: one whose paths are all absolute.
	ownNginx, relativePath = regexp.MustCompile(`^nginx: master process (/[^\x00]*|[^\x00]* -p ?/[^\x00]*)`), regexp.MustCompile(` -p ?[^/ ]`)
)

// localWorkers returns the workers of each nginx that is not in a container.
func localWorkers() (workers []nginxWorker) {
	for _, process := range cache.LocalProcessesOf("nginx") {
		pid := cache.PID(process)
		p, _ := procfs.NewProc(pid) // one that has ended has no stat
		stat, err := p.Stat()
		if err != nil || !nginxsWorker.MatchString(cache.ProcFile(process, "cmdline")) {
			continue
		}
		master := cache.ProcFile(fmt.Sprint("/proc/", stat.PPID), "cmdline")
		settings := settingsOf(master)
		if settings == "" && !relativePath.MatchString(master) {
			settings = cache.Submatch(ownNginx, master)
		}
		workers = append(workers, nginxWorker{pid, stat.Starttime, settings, nginxService.MatchString(cache.ProcFile(process, "cgroup"))})
	}
	return workers
}

// settingsOf returns the settings that a command starts from, or "" if it does not show them.
func settingsOf(command string) string {
	if cache.HasDebiansSettings(command) {
		return Settings
	}
	return cache.Submatch(nginxCommand, command)
}
