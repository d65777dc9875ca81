package varnish

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// stateDir has the working folders of Debian's Varnish.
var stateDir = "/var/lib/varnish"

// workdirs returns where Varnish's working folder may be. Without an -n that depends on its release.
func (c Config) workdirs() (dirs []string) {
	names := []string{c.Name}
	if c.Name == "" {
		host, _ := os.Hostname() // the default before Varnish 7
		names = []string{os.Getenv("VARNISH_DEFAULT_N"), "varnishd", host}
	}
	for _, name := range names {
		if filepath.IsAbs(name) {
			dirs = append(dirs, filepath.Clean(name))
		} else if name != "" {
			dirs = append(dirs, filepath.Join(stateDir, name))
		}
	}
	return dirs
}

// workdir returns the one that is in use. Another may hold a killed run's ring for ever.
func (c Config) workdir() string {
	dirs := c.workdirs()
	if _, alive := processIn(dirs[0], ringFolder); alive {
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

// openShared opens a file of Varnish's shared memory. Root does that too, and Varnish's user may put
// anything there. So it follows no link out of the working folder, and takes only a regular file.
func openShared(workdir, name string) (file *os.File, size int64, _ error) {
	root, err := os.OpenRoot(workdir)
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	file, err = root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", file.Name())
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// RunID identifies the present run of Varnish's worker. It is "" if there is none in sight.
func (c Config) RunID() string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filepath.Join(c.workdir(), ringFolder), 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
