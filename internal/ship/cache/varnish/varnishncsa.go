package varnish

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

var loggersFile = regexp.MustCompile(`\x00-[abcD]*w\x00?([^\x00]+)`)

// varnishLoggers returns the varnishncsa processes that write a log.
func varnishLoggers(log string) (pids []int) {
	for _, process := range cache.ProcessesOf("varnishncsa") {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		named := loggersFile.FindSubmatch(command)
		if named == nil && cache.IsSameFile(process+"/fd/1", log) || named != nil && cache.FollowLinks(fromFolderOf(process, string(named[1]))) == cache.FollowLinks(log) {
			pids = append(pids, cache.PID(process))
		}
	}
	return pids
}

// fromFolderOf returns a path that a process was given, as seen from its working folder if that is in sight.
func fromFolderOf(process, path string) string {
	if folder, err := os.Readlink(process + "/cwd"); err == nil && !filepath.IsAbs(path) {
		return filepath.Join(folder, path)
	}
	return path
}

// loggersOf identifies the processes that write one of Varnish's own logs, and the run that they read,
// since they skip the start of the next. While Varnish serves with none,
// the text keeps changing, since each change is a gap.
func (v varnishd) loggersOf(log string) string {
	pids := varnishLoggers(log)
	if loggers := cache.Identify(pids); loggers != "" {
		return spool.VarnishLoggers + loggers + " in " + Config{Name: workdirOfLoggers(pids)}.RunID()
	} else if log == v.Root+"/var/log/varnish/varnishncsa.log" && len(cache.ProcessesOf("varnishd")) > 0 && len(cache.ProcessesOf("varnishncsa")) == 0 {
		return fmt.Sprint(spool.VarnishLoggers, "absent ", time.Now().Unix()/10)
	}
	return ""
}

var loggersWorkdir = regexp.MustCompile(`\x00-[abcD]*n\x00?([^\x00]+)`)

// workdirOfLoggers returns the -n of some varnishncsa processes, or "".
func workdirOfLoggers(loggers []int) string {
	for _, pid := range loggers {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // it may have ended
		if named := loggersWorkdir.FindSubmatch(command); named != nil {
			return string(named[1])
		}
	}
	return ""
}
