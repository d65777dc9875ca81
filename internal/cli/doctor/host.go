package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// A full-size branch rewrites about 500 MB of keys when it merges their files.
	leastFree, ampleFree = 64 << 20, 1 << 30
	// ampleBuffer is what deploy/package/sysctl.conf sets.
	ampleBuffer = 16 << 20
)

// checkDisk checks the disk that a data folder is on, or will be.
func checkDisk(dir string) Finding {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	for above := dir; errors.Is(err, fs.ErrNotExist) && above != filepath.Dir(above); {
		above = filepath.Dir(above)
		err = unix.Statfs(above, &disk)
	}
	if err != nil {
		return check("disk").fail(fmt.Sprintf("%s: %v", dir, err), "Check --data, and run the doctor as root.")
	}
	const readOnly = 1 // ST_RDONLY
	return judgeDisk(dir, disk.Bavail*uint64(disk.Bsize), disk.Files > 0 && disk.Ffree == 0, disk.Flags&readOnly != 0)
}

func judgeDisk(dir string, free uint64, noInodes, readOnly bool) Finding {
	const c, makeRoom = check("disk"), "Make room; that needs no restart. Do not delete files in the data folder, or logs that are not yet shipped."
	found := fmt.Sprintf("%s has %.1f GB free", dir, float64(free)/1e9)
	switch {
	case readOnly:
		return c.fail(dir+" is on a disk that is mounted read-only", "See 'dmesg' for disk errors.")
	case noInodes:
		return c.fail(dir+" is on a disk that can hold no more files", makeRoom)
	case free < leastFree:
		return c.fail(found, makeRoom)
	case free < ampleFree:
		return c.warn(found, makeRoom)
	}
	return c.ok("%s", found)
}

func checkBuffers() Finding {
	const c = check("buffers")
	text, err := os.ReadFile("/proc/sys/net/core/rmem_max")
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	advice := fmt.Sprintf("A large fleet's replies may overflow the port, and slow answers. Run 'sysctl -w net.core.rmem_max=%d' on the host, and restart the coordinator. The package sets this at each boot.", ampleBuffer)
	switch {
	case err != nil:
		return c.warn(err.Error(), advice)
	case limit < ampleBuffer:
		return c.warn(fmt.Sprintf("net.core.rmem_max is %d", limit), advice)
	}
	return c.ok("net.core.rmem_max is %d", limit)
}

func checkClockIsSet() Finding {
	const c = check("clock")
	synchronised, err := clockIsSynchronised()
	switch {
	case err != nil:
		return c.warn("cannot tell whether it is synchronised: "+err.Error(), "See that something keeps it right.")
	case !synchronised:
		return c.warn("nothing is keeping it synchronised", "Run 'timedatectl set-ntp true', or install chrony, and let UDP out to port 123.")
	}
	return c.ok("it is synchronised")
}
