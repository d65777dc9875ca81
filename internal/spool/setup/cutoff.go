package setup

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/spool/varnish"
)

// A cache can have the right settings and yet be cut off from its spool. Squid serves without a log
// that it cannot open, and Varnish logs to a folder whether or not a logger reads that. nginx would
// not start. The keeper may not see another user's open files, so it goes by what /proc shows to all.

// cutOff says why the running cache's requests cannot reach a spool, or returns "".
func (w *Watch) cutOff(path string) string {
	for _, settings := range w.settings["squid"] {
		for _, process := range startedFrom("squid", settings) {
			if why := whyUnwritable(process, path); why != "" && len(squidListeners(settings)) > 0 {
				return "Squid cannot write to the spool, since " + why
			}
		}
	}
	if path == (Machine{}).spool("varnish") {
		isService := func(process string) bool { return varnishService.MatchString(factOf(process, "cgroup")) }
		loggers := slices.DeleteFunc(localProcessesOf("treetop"), func(process string) bool { return !loggerService.MatchString(factOf(process, "cgroup")) })
		return cmp.Or(varnishElsewhere(path, isService), varnishApart(isService, loggers))
	}
	return ""
}

var (
	varnishService  = regexp.MustCompile(`(?m):/system\.slice/varnish\.service$`)
	loggerService   = regexp.MustCompile(`(?m):/system\.slice/treetop-varnishncsa\.service$`)
	varnishsWorkdir = regexp.MustCompile(`(?s).*\x00-[dF]*n\x00?([^\x00]+)`)
	// debiansCommand starts Debian's build of a cache. Any other build has other default settings.
	debiansCommand = regexp.MustCompile(`^(nginx: master process )?((/usr)?/sbin/)?(nginx|squid)([ \x00]|$)`)
	// otherSettings matches a flag by which a cache leaves its default settings.
	otherSettings = regexp.MustCompile(` -[cp]|\x00-[a-zA-Z]*f`)
	// onlySignals matches a command that talks to the running cache, and serves nothing itself.
	onlySignals = regexp.MustCompile(`\x00-k`)
	fileUser    = regexp.MustCompile(`(?m)^Uid:.*\t(\d+)$`)
	fileGroup   = regexp.MustCompile(`(?m)^Gid:.*\t(\d+)$`)
	otherGroups = regexp.MustCompile(`(?m)^Groups:(.*)`)
)

// factOf returns a file of a process's folder in /proc, or "" if the process has ended.
func factOf(process, name string) string {
	text, _ := os.ReadFile(process + "/" + name)
	return string(text)
}

// localProcessesOf returns a program's processes, other than those in containers.
func localProcessesOf(program string) []string {
	depth := func(process string) int { return strings.Count(words(nestedIDs, factOf(process, "status")), " ") }
	return slices.DeleteFunc(processesOf(program), func(process string) bool { return depth(process) != depth("/proc/self") })
}

// startedFrom returns the processes of nginx or Squid that surely have some settings.
func startedFrom(cache, settings string) []string {
	at := slices.IndexFunc(watchedCaches, func(c watchedCache) bool { return c.name == cache })
	c, all := watchedCaches[at], localProcessesOf(cache)
	return slices.DeleteFunc(slices.Clone(all), func(process string) bool {
		if factOf(process, "comm") != cache+"\n" {
			return true // such as squidGuard
		} else if master := "/proc/" + words(parentID, factOf(process, "status")); slices.Contains(all, master) {
			process = master
		}
		command := factOf(process, "cmdline")
		named := words(c.command, command)
		if debiansCommand.MatchString(command) && !otherSettings.MatchString(command) {
			named = c.settings
		}
		return named != settings || onlySignals.MatchString(command)
	})
}

// whyUnwritable says what surely keeps a process from opening a file for writing, or returns "".
func whyUnwritable(process, path string) string {
	if isReadOnly(factOf(process, "mountinfo"), resolved(path)) {
		return "that is read-only for it: add the folder to its unit's ReadWritePaths"
	}
	status := factOf(process, "status")
	user, groups := words(fileUser, status), strings.Fields(words(fileGroup, status)+" "+words(otherGroups, status))
	lacks := func(path string, right uint32) bool { // right is that of others
		var file unix.Stat_t
		_, noACL := unix.Getxattr(path, "system.posix_acl_access", nil)
		if user == "" || user == "0" || noACL == nil || unix.Stat(path, &file) != nil {
			return false
		} else if user == strconv.Itoa(int(file.Uid)) {
			right <<= 6
		} else if slices.Contains(groups, strconv.Itoa(int(file.Gid))) {
			right <<= 3
		}
		return uint32(file.Mode)&right == 0
	}
	if lacks(path, unix.S_IWOTH) {
		return fmt.Sprintf("it runs as the user %s: add that to the spool's group", user)
	}
	for folder := filepath.Dir(resolved(path)); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if lacks(folder, unix.S_IXOTH) {
			return fmt.Sprintf("it runs as the user %s: let that enter %s", user, folder)
		}
	}
	return ""
}

func isReadOnly(mounts, path string) bool {
	_, readOnly := mountOf(mounts, path)
	return readOnly
}

// mountOf finds a path's mount in a process's table of them. The place is a device and a path
// within it, which a sandbox's binding of a folder onto itself does not change. It is "" if unknown.
func mountOf(mounts, path string) (place string, readOnly bool) {
	const device, root, point, options = 2, 3, 4, 5
	path, longest := strings.ReplaceAll(path, " ", `\040`)+"/", 0
	for line := range strings.Lines(mounts) {
		row := strings.Fields(line)
		if len(row) > options && len(row[point]) >= longest && strings.HasPrefix(path, strings.TrimSuffix(row[point], "/")+"/") {
			longest, readOnly = len(row[point]), strings.HasPrefix(row[options], "ro")
			place = row[device] + filepath.Join(row[root], strings.TrimPrefix(path, row[point]))
		}
	}
	return place, readOnly
}

// varnishElsewhere finds a service that runs while no Varnish has the folder that a spool's logger reads.
func varnishElsewhere(path string, isService func(process string) bool) (why string) {
	for _, process := range localProcessesOf("varnishd") {
		command := factOf(process, "cmdline")
		name := words(varnishsWorkdir, command)
		switch {
		case command == "" || strings.Contains(command, "\x00-C"): // it has ended, or only checks some VCL
		case varnish.Config{Spool: path, Name: name}.MayBeRead():
			return ""
		case isService(process):
			why = fmt.Sprintf("varnishd has the -n %q, and its logger has another", name)
		}
	}
	return why
}

// varnishApart finds a service whose working folder has the path that its logger reads, but another mount.
// The keeper's own mounts play no part. A process that is ending has no table, and proves nothing.
func varnishApart(isService func(process string) bool, loggers []string) string {
	for _, process := range localProcessesOf("varnishd") {
		command := factOf(process, "cmdline")
		if !isService(process) || len(loggers) == 0 || command == "" || strings.Contains(command, "\x00-C") {
			continue
		}
		mayBeShared := func(dir string) bool {
			own, _ := mountOf(factOf(process, "mountinfo"), resolved(dir))
			return slices.ContainsFunc(loggers, func(logger string) bool {
				read, _ := mountOf(factOf(logger, "mountinfo"), resolved(dir))
				return own == "" || read == "" || own == read
			})
		}
		if !slices.ContainsFunc(varnish.Config{Name: words(varnishsWorkdir, command)}.Folders(), mayBeShared) {
			return "varnishd and its logger have different mounts at its working folder"
		}
	}
	return ""
}
