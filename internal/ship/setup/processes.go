package setup

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	nginxCommand = regexp.MustCompile(`^nginx: master process .* -c ?(/[^\s\x00]+)`)
	squidCommand = regexp.MustCompile(`\x00-f\x00?(/[^\x00]+)`)
	// debiansCommand starts Debian's build of a cache. Any other build has other default settings.
	debiansCommand = regexp.MustCompile(`^(nginx: master process )?((/usr)?/sbin/)?(nginx|squid)([ \x00]|$)`)
	// otherSettings matches a flag by which a cache leaves its default settings.
	otherSettings = regexp.MustCompile(` -[cp]|\x00-[a-zA-Z]*f`)
	// onlySignals matches a command that talks to the running cache, and serves nothing itself.
	onlySignals = regexp.MustCompile(`\x00-k`)
	parentID    = regexp.MustCompile(`(?m)^PPid:\s*(\d+)`)
	// nestedIDs has a process's id in each namespace, so there are more for one in a container.
	nestedIDs = regexp.MustCompile(`(?m)^NSpid:(.*)`)
)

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

// localProcessesOf returns a program's processes, other than those in containers.
func localProcessesOf(program string) []string {
	depth := func(process string) int { return strings.Count(words(nestedIDs, factOf(process, "status")), " ") }
	return slices.DeleteFunc(processesOf(program), func(process string) bool { return depth(process) != depth("/proc/self") })
}

// factOf returns a file of a process's folder in /proc, or "" if the process has ended.
func factOf(process, name string) string {
	text, _ := os.ReadFile(process + "/" + name)
	return string(text)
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

// startedFrom returns the processes of nginx or Squid that surely have some settings.
func startedFrom(cache, settings string) []string {
	pattern, debians := nginxCommand, NginxSettings
	if cache == "squid" {
		pattern, debians = squidCommand, SquidSettings
	}
	all := localProcessesOf(cache)
	return slices.DeleteFunc(slices.Clone(all), func(process string) bool {
		if factOf(process, "comm") != cache+"\n" {
			return true // such as squidGuard
		} else if master := "/proc/" + words(parentID, factOf(process, "status")); slices.Contains(all, master) {
			process = master
		}
		command := factOf(process, "cmdline")
		named := words(pattern, command)
		if debiansCommand.MatchString(command) && !otherSettings.MatchString(command) {
			named = debians
		}
		return named != settings || onlySignals.MatchString(command)
	})
}

// nginxWorkers identifies the workers of the nginx that starts from some settings.
func nginxWorkers(settings string) []string {
	var pids []int
	for _, process := range localProcessesOf("nginx") {
		master := factOf("/proc/"+words(parentID, factOf(process, "status")), "cmdline")
		if strings.HasPrefix(factOf(process, "cmdline"), "nginx: worker") && cmp.Or(words(nginxCommand, master), NginxSettings) == settings {
			pid, _ := strconv.Atoi(filepath.Base(process))
			pids = append(pids, pid)
		}
	}
	return strings.Fields(identify(pids))
}
