package varnish

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// stateDir has the working folders of Debian's Varnish.
var stateDir = "/var/lib/varnish"

// workdirs returns where Varnish's working folder may be.
func (c Config) workdirs() []string {
	if filepath.IsAbs(c.Name) {
		return []string{filepath.Clean(c.Name)}
	}
	dirs := []string{filepath.Join(stateDir, cmp.Or(c.Name, "varnishd"))}
	if host, err := os.Hostname(); err == nil && c.Name == "" {
		dirs = append(dirs, filepath.Join(stateDir, host)) // the default before Varnish 7
	}
	return dirs
}

// Folders returns where Varnish's working folder may be, less those that are absent if one is there.
func (c Config) Folders() []string {
	isAbsent := func(dir string) bool { _, err := os.Stat(dir); return err != nil }
	if made := slices.DeleteFunc(c.workdirs(), isAbsent); len(made) > 0 {
		return made
	}
	return c.workdirs()
}

// workdir returns the one that is in use. The other may hold a killed run's ring for ever.
func (c Config) workdir() string {
	dirs := c.workdirs()
	if began, alive := workerIn(dirs[0]); alive && !began.IsZero() {
		return dirs[0]
	}
	changed := func(dir string) (at time.Time) {
		if info, err := os.Stat(dir); err == nil {
			at = info.ModTime()
		}
		return at
	}
	return slices.MaxFunc(dirs, func(a, b string) int { return changed(a).Compare(changed(b)) })
}

// RunID identifies the present run of Varnish's worker. It is "" if there is none in sight.
func (c Config) RunID() string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filepath.Join(c.workdir(), ringFolder), 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
