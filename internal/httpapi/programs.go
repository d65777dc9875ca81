package httpapi

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

const (
	// keptCallers is how many of the processes that have called are remembered.
	keptCallers = 8
	// nearFiles is how far from the file number of a caller's last socket its next is first looked for.
	nearFiles = 16
	// newestPIDs is how far back among process ids a caller such as curl is first looked for.
	newestPIDs = 256
	// firstPIDOffset is the position of process 0 in the listing of /proc.
	firstPIDOffset = 258
)

// programs finds the process that holds a socket. Linux has no call for that, and a machine may run thousands
// of nodes, so it looks first where the caller is likely to be. Only the order is remembered, never a verdict:
// a process can become a proxy at any time.
type programs struct {
	mu      sync.Mutex
	callers []place // the latest first
}

// A place is a process, and the number of a socket that it has had, or 0.
type place struct{ pid, fd int }

// check refuses a socket that the process of a proxy or a tunnel holds. If the node may not see who holds it,
// it refuses the user of any proxy whose sockets are hidden, unless that is root.
func (p *programs) check(o owner, stillOpen func() error) error {
	self := os.Geteuid()
	if o.uid == 0 && self != 0 {
		return nil // root's sockets are hidden
	}
	s := search{owner: o, socket: fmt.Sprintf("socket:[%d]", o.inode), visible: self == 0 || self == int(o.uid)}
	found := func(places []place, passOver string) bool {
		i := slices.IndexFunc(places, func(at place) bool { return s.endsAt(at, passOver) })
		if i >= 0 && s.refusal == nil {
			p.remember(place{places[i].pid, s.fd})
		}
		return i >= 0
	}
	p.mu.Lock()
	callers := p.callers
	p.mu.Unlock()
	var likely []place
	for _, caller := range callers {
		likely = append(likely, place{pid: caller.pid})
	}
	likely = append(likely, place{pid: os.Getpid()}, place{pid: os.Getppid()})
	if s.visible && (found(callers, "") || found(newest(), "") || found(likely, "")) {
		return s.refusal
	}
	all, err := processes(0, 0)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("the machine's programs cannot be listed: %w", err)
	}
	// Other nodes are many, and are no proxies, so their files are not worth reading.
	ownName, _ := nameOf("/proc/self")
	switch {
	case found(all, ownName):
		return s.refusal
	case s.suspicion != nil && s.visible && found(all, ""):
		// It is a command or a shipper, which has the node's name.
		return s.refusal
	case s.suspicion != nil:
		return s.suspicion
	}
	// A proxy that hung up meanwhile was not found among the socket's holders.
	return stillOpen()
}

func (p *programs) remember(caller place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Searches still read the old list.
	others := slices.DeleteFunc(slices.Clone(p.callers), func(other place) bool { return other.pid == caller.pid })
	p.callers = append([]place{caller}, others[:min(len(others), keptCallers-1)]...)
}

// A search is for the holder of one socket.
type search struct {
	owner
	socket string
	// visible means that the node may read which files the socket's user has open.
	visible bool
	// fd is the socket's number in the process that holds it.
	fd int
	// refusal ends the search. suspicion counts only if no holder is found.
	refusal, suspicion error
}

// endsAt reports whether a process settles the search. It does not read the files of a program that is named passOver.
func (s *search) endsAt(at place, passOver string) bool {
	dir := "/proc/" + strconv.Itoa(at.pid)
	// The node's own user cannot have made another's socket, and asking whose a process is costs much less than its name.
	if stat := new(syscall.Stat_t); !s.visible && syscall.Stat(dir, stat) == nil && int(stat.Uid) == os.Geteuid() {
		return false
	}
	name, err := nameOf(dir)
	isTunnel := slices.Contains(tunnelPrograms, name)
	isProxy, held := isTunnel || slices.Contains(proxyPrograms, name), false
	if err == nil && (isProxy || s.visible && name != passOver) {
		held, err = s.heldBy(dir, at.fd)
	}
	switch {
	case held && isProxy:
		s.refusal = refusef("it comes from %s", name)
		return true
	case held:
		// A remembered id may have passed to a thread, which has its process's files but a name of its own.
		ids, _ := status(dir, "Tgid")
		return slices.Contains(ids, strconv.Itoa(at.pid))
	case errors.Is(err, os.ErrPermission):
		// Whoever has logged in by SSH has a hidden sshd, and only among the node's own user can their other programs be told from it.
		if isProxy && s.uid != 0 && (!isTunnel || int(s.uid) == os.Geteuid()) && runsAs(dir, s.uid) {
			s.suspicion = refusef("it comes from %s, or from its user", name)
		}
	case err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ESRCH):
		// A node that is out of files must not take a proxy for a process that has ended.
		s.suspicion = fmt.Errorf("the machine's programs cannot be read: %w", err)
	}
	return false
}

func nameOf(dir string) (string, error) {
	comm, err := os.ReadFile(dir + "/comm")
	return strings.TrimSpace(string(comm)), err
}

// heldBy reports whether the process whose folder in /proc is dir has the socket. Unless near is 0 it tries
// only the numbers about that one, since a producer for a whole fleet has thousands of files open.
func (s *search) heldBy(dir string, near int) (_ bool, err error) {
	var fds []int
	if near == 0 {
		fds, err = numbersIn(dir+"/fd", 0, 0)
	} else {
		fds = []int{near}
		for distance := 1; distance <= nearFiles; distance++ {
			fds = append(fds, near+distance, near-distance)
		}
	}
	for _, s.fd = range fds {
		target, linkErr := os.Readlink(dir + "/fd/" + strconv.Itoa(s.fd))
		if target == s.socket || errors.Is(linkErr, os.ErrPermission) {
			return target == s.socket, linkErr
		}
	}
	return false, err
}

// runsAs reports whether any of a process's user ids may be uid. One that is ending has no memory, hides its files from all, and does not count.
func runsAs(dir string, uid uint32) bool {
	ids, err := status(dir, "Uid")
	size, sizeErr := status(dir, "VmSize")
	err = errors.Join(err, sizeErr)
	return size != nil && slices.Contains(ids, strconv.Itoa(int(uid))) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// status returns the values in one line of a process's status, or nil.
func status(dir, name string) ([]string, error) {
	text, err := os.ReadFile(dir + "/status")
	_, rest, ok := strings.Cut(string(text), "\n"+name+":")
	if !ok {
		return nil, err
	}
	line, _, _ := strings.Cut(rest, "\n")
	return strings.Fields(line), nil
}

// newest returns the processes that have just been started, the latest first, as far as the system tells.
func newest() []place {
	load, _ := os.ReadFile("/proc/loadavg")
	last, _ := strconv.Atoi(strings.TrimSpace(string(load[strings.LastIndexByte(string(load), ' ')+1:])))
	all, _ := processes(firstPIDOffset+max(last-newestPIDs+1, 0), newestPIDs)
	return slices.DeleteFunc(all, func(at place) bool { return at.pid > last })
}

func processes(offset, limit int) (all []place, err error) {
	pids, err := numbersIn("/proc", offset, limit)
	for _, pid := range pids {
		all = append(all, place{pid: pid})
	}
	return all, err
}

// numbersIn lists the numbers in a folder of /proc from a position on, the highest first. A limit of 0 is none.
func numbersIn(path string, offset, limit int) (numbers []int, err error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	if _, err := dir.Seek(int64(offset), io.SeekStart); err != nil {
		return nil, err
	}
	names, err := dir.Readdirnames(limit)
	for _, name := range slices.Backward(names) {
		if n, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}
