package squid

// Squid lists its open requests only now and then, and never if that leaks. So any death may have cut some off.
// A worker has died if its master has started another. The master has died if it has left its shared memory behind.

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/cache"
)

var (
	workersCommand = regexp.MustCompile(`^\(\w+-\d+\)\x00`)
	// isAlone matches the flag with which Squid has no workers.
	isAlone     = regexp.MustCompile(`\x00-[a-zA-Z]*N`)
	serviceName = regexp.MustCompile(`\x00-[a-zA-Z]*n\x00?([^\x00/]+)`)
)

// A deathWatch follows the processes of a Squid, through all its runs. Its zero value is ready.
type deathWatch struct {
	// master is a folder in /proc, or "". workers are its children's ids, and identity is their cache.Identify.
	master   string
	workers  []int
	identity string
	// ended gets one value when the master ends, which says whether it died. Closing masterFD gives that up.
	ended    chan bool
	masterFD *os.File
}

// look reports whether a process has died since the last call. settings are those that the Squid starts from.
// A new run is followed only once it may serve, since a start that fails cuts nothing off.
func (d *deathWatch) look(settings string, mayServe bool) (hasDied bool) {
	select {
	case hasDied = <-d.ended:
		d.close()
	default:
	}
	if d.master == "" && (!mayServe || settings == "") || d.master != "" && cache.Identify(d.workers) == d.identity {
		return hasDied
	}
	var workers []int
	all := cache.StartedFrom("squid", settings, settingsOf)
	if d.master == "" && len(all) == 1 && isAlone.MatchString(cache.ProcFile(all[0], "cmdline")) {
		d.follow(all[0])
	}
	for _, process := range all {
		if !workersCommand.MatchString(cache.ProcFile(process, "cmdline")) {
			continue
		}
		parent := cache.ParentOf(process)
		if d.master == "" && slices.Contains(all, parent) {
			d.follow(parent)
		}
		if parent == d.master {
			workers = append(workers, cache.PID(process))
		}
	}
	// In a stop the workers only get fewer, and in a start only more.
	hasNew := slices.ContainsFunc(workers, func(pid int) bool { return !slices.Contains(d.workers, pid) })
	if hasNew {
		hasDied = hasDied || slices.ContainsFunc(d.workers, func(pid int) bool { return !slices.Contains(workers, pid) })
		d.workers, d.identity = workers, cache.Identify(workers)
	}
	return hasDied
}

// follow looks at the shared memory as soon as a master has ended, since the next run replaces that.
func (d *deathWatch) follow(master string) {
	fd, err := unix.PidfdOpen(cache.PID(master), 0)
	if err != nil {
		return
	}
	_ = unix.SetNonblock(fd, true) // the descriptor is valid
	masterFD, ended := os.NewFile(uintptr(fd), master), make(chan bool, 1)
	d.master, d.masterFD, d.ended = master, masterFD, ended
	name := cmp.Or(cache.Submatch(serviceName, cache.ProcFile(master, "cmdline")), "squid")
	memory, noMemory := unix.Open(filepath.Join("/dev/shm", name+"-cf__metadata.shm"), unix.O_PATH|unix.O_CLOEXEC, 0)
	go func() {
		hasEnded := awaitReadable(masterFD) == nil
		var file unix.Stat_t
		ended <- hasEnded && noMemory == nil && unix.Fstat(memory, &file) == nil && file.Nlink > 0
		if noMemory == nil {
			_ = unix.Close(memory) // nothing was written
		}
	}()
}

func awaitReadable(f *os.File) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0
	})
}

func (d *deathWatch) close() {
	if d.masterFD != nil {
		d.masterFD.Close()
	}
	*d = deathWatch{}
}
