package cache

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/internal/sys/uptime"
)

var (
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

// ProcessesOf returns a program's folders in /proc.
func ProcessesOf(program string) (folders []string) {
	all, _ := filepath.Glob("/proc/[0-9]*") // a longer pattern would list each folder
	for _, process := range all {
		if strings.HasPrefix(ProcFile(process, "comm"), program) {
			folders = append(folders, process)
		}
	}
	return folders
}

// PID returns the id of the process with a folder in /proc.
func PID(process string) int {
	pid, _ := strconv.Atoi(filepath.Base(process)) // ProcessesOf returns no other kind
	return pid
}

// LocalProcessesOf returns a program's processes, other than those in containers.
func LocalProcessesOf(program string) []string {
	depth := func(process string) int { return strings.Count(Submatch(nestedIDs, ProcFile(process, "status")), " ") }
	return slices.DeleteFunc(ProcessesOf(program), func(process string) bool { return depth(process) != depth("/proc/self") })
}

// ProcFile returns a file of a process's folder in /proc, or "" if the process has ended.
func ProcFile(process, name string) string {
	text, _ := os.ReadFile(process + "/" + name)
	return string(text)
}

// HasOpen reports whether the process with a folder in /proc has a file open.
func HasOpen(process string, file fs.FileInfo) (bool, error) {
	descriptors, err := os.ReadDir(process + "/fd")
	for _, d := range descriptors {
		if open, err := os.Stat(process + "/fd/" + d.Name()); errors.Is(err, fs.ErrPermission) || err == nil && os.SameFile(open, file) {
			return err == nil, err
		}
	}
	return false, err
}

// ParentOf returns the folder in /proc of a process's parent.
func ParentOf(process string) string {
	return "/proc/" + Submatch(parentID, ProcFile(process, "status"))
}

// HasDebiansSettings reports whether a command starts Debian's build of a cache, with its default settings.
func HasDebiansSettings(command string) bool {
	return debiansCommand.MatchString(command) && !otherSettings.MatchString(command)
}

// StartedFrom returns the processes of a program that surely have some settings. settingsOf finds those in a command.
func StartedFrom(program, settings string, settingsOf func(command string) string) []string {
	all := LocalProcessesOf(program)
	return slices.DeleteFunc(slices.Clone(all), func(process string) bool {
		if ProcFile(process, "comm") != program+"\n" {
			return true // such as squidGuard
		} else if master := ParentOf(process); slices.Contains(all, master) {
			process = master
		}
		command := ProcFile(process, "cmdline")
		return settingsOf(command) != settings || onlySignals.MatchString(command)
	})
}

// Identify returns a text that no other processes share: each one's id, start and boot.
func Identify(pids []int) string {
	const start = 19 // among the fields after the name
	var names []string
	for _, pid := range pids {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // it may have ended
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > start {
			names = append(names, fmt.Sprintf("%d/%s/%s", pid, fields[start], uptime.Now().Boot))
		}
	}
	return strings.Join(names, " ")
}

var daemonsID = regexp.MustCompile(`(?:^|[^/\d])(\d+)/\d+/`)

// AreIdle reports whether each of the daemons that LogDaemons has named waits for more, and so holds no line back.
func AreIdle(daemons string) bool {
	for _, id := range daemonsID.FindAllStringSubmatch(daemons, -1) {
		status, err := os.ReadFile("/proc/" + id[1] + "/status") // its end is noticed by itself
		if err == nil && !strings.Contains(string(status), "\nState:\tS") {
			return false
		}
	}
	return true
}

// Submatch returns what a pattern's group matches, with one space between words.
func Submatch(pattern *regexp.Regexp, text string) string {
	if match := pattern.FindStringSubmatch(text); match != nil {
		return strings.Join(strings.Fields(match[1]), " ")
	}
	return ""
}
