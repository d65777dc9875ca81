package setup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/uptime"
)

// A cache obeys the settings that it last loaded, which no file shows. But each load leaves things
// that the next one ends: nginx's workers, and Squid's listening sockets. Any that appears while the
// settings have a bypass is suspect, and the bypass lasts for as long as a suspect does.

// suspectSuffix names the file in which loads outlast their keeper.
const suspectSuffix = ".suspects"

// loads follows those things from one look to the next.
type loads struct {
	// sound are those that were there, and not suspect, at the last look that found no bypass.
	sound, suspects []string
	// accepted is the version of the list of accepted bypasses under which the suspects were found.
	accepted string
	// cleanAt is the tick of this boot at which a glance last found no bypass. cleanSockets were there then.
	cleanAt      int64
	cleanSockets []string
}

// ticksSinceBoot is in the unit in which the kernel gives a process's start.
func ticksSinceBoot() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // 0 clears no worker
	return now.Nano() / 1e7
}

// isSound reports whether a thing was there at a time when the settings had no bypass.
func (l *loads) isSound(thing string) bool {
	var pid, started int64
	_, isSocket := fmt.Sscanf(thing, "%d/%d/", &pid, &started)
	return isSocket == nil && started <= l.cleanAt || slices.Contains(l.cleanSockets, thing) || slices.Contains(l.sound, thing)
}

// stillBypass takes the things that were there just before a look at the settings, and reports whether any is suspect.
func (l *loads) stillBypass(path string, present []string, settingsBypass bool) bool {
	file := filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), filepath.Dir(path)), filepath.Base(path)+suspectSuffix)
	if saved, err := os.ReadFile(file); err == nil && l.accepted == "" {
		lines := strings.Split(string(saved)+"\n\n", "\n")
		l.accepted, l.suspects, l.sound = lines[0], strings.Fields(lines[1]), strings.Fields(lines[2])
	}
	before, accepted := *l, fmt.Sprint(acceptedAt(path).UnixMicro())
	// A set-up accepts what the files say, and the cache has that only once its reload has worked.
	isNew := func(thing string) bool {
		return !slices.Contains(before.suspects, thing) && !slices.Contains(before.sound, thing)
	}
	if len(before.suspects) > 0 && exists(path+acceptedSuffix) && !slices.ContainsFunc(present, isNew) {
		accepted = before.accepted
	}
	*l = loads{accepted: accepted, cleanAt: l.cleanAt, cleanSockets: l.cleanSockets}
	for _, thing := range present {
		if slices.Contains(before.suspects, thing) && accepted == before.accepted || settingsBypass && !before.isSound(thing) {
			l.suspects = append(l.suspects, thing)
		} else {
			l.sound = append(l.sound, thing)
		}
	}
	if !slices.Equal(l.suspects, before.suspects) || !slices.Equal(l.sound, before.sound) {
		_ = write(file, accepted+"\n"+strings.Join(l.suspects, " ")+"\n"+strings.Join(l.sound, " ")) // a keeper with no folder remembers them while it runs
	}
	return len(l.suspects) > 0
}

var (
	nginxCommand = regexp.MustCompile(`^nginx: master process .* -c ?(/[^\s\x00]+)`)
	squidCommand = regexp.MustCompile(`\x00-f\x00?(/[^\x00]+)`)
	parentID     = regexp.MustCompile(`(?m)^PPid:\s*(\d+)`)
	// nestedIDs has a process's id in each namespace, so there are more for one in a container.
	nestedIDs = regexp.MustCompile(`(?m)^NSpid:(.*)`)
)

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

// squidListeners identifies the sockets at the ports in Squid's settings. A Squid of several processes
// shares those through a reload, so its resolvers' sockets stand in.
func squidListeners(settings string) (sockets []string) {
	lines, _ := parseSquid(settings) // the look at the settings reports a failure
	var ports []string
	for _, l := range lines {
		switch name, first := l.words[0], l.words[1]; {
		case name == "workers" && first > "1", name == "cache_dir" && first == "rock":
			return resolversOf(processesOf("squid"), "/proc/net/udp", "/proc/net/udp6")
		case name == "http_port", name == "https_port":
			ports = append(ports, kernelsSpelling(first))
		}
	}
	return append(listenersIn("/proc/net/tcp", ports), listenersIn("/proc/net/tcp6", ports)...)
}

var effectiveUser = regexp.MustCompile(`(?m)^Uid:\s+\d+\s+(\d+)`)

// resolversOf identifies the UDP sockets of the users, other than root, that some processes run as.
// Only root may see which process has which.
func resolversOf(processes []string, tables ...string) (sockets []string) {
	const user, inode = 7, 9
	var users []string
	for _, process := range processes {
		status, _ := os.ReadFile(process + "/status") // it may have ended
		users = append(users, words(effectiveUser, string(status)))
	}
	for _, table := range tables {
		rows, _ := os.ReadFile(table) // a machine may have no IPv6
		for line := range strings.Lines(string(rows)) {
			if row := strings.Fields(line); len(row) > inode && row[user] != "0" && slices.Contains(users, row[user]) {
				sockets = append(sockets, "socket/"+row[inode]+"/"+uptime.Now().Boot)
			}
		}
	}
	return sockets
}

// kernelsSpelling returns how a port, perhaps with a host, ends in the kernel's tables.
func kernelsSpelling(address string) (text string) {
	if parsed, err := netip.ParseAddrPort(address); err == nil && !parsed.Addr().IsUnspecified() {
		for word := range slices.Chunk(parsed.Addr().AsSlice(), 4) {
			text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
		}
	}
	port, _ := strconv.Atoi(address[strings.LastIndexByte(address, ':')+1:]) // nothing listens at port 0
	return fmt.Sprintf("%s:%04X", text, port)
}

func listenersIn(table string, ports []string) (sockets []string) {
	const address, state, inode, listening = 1, 3, 9, "0A"
	file, err := os.Open(table)
	if err != nil {
		return nil
	}
	defer file.Close()
	rows := bufio.NewScanner(file)
	for rows.Scan(); rows.Scan(); {
		row := strings.Fields(rows.Text())
		if len(row) <= inode || row[state] != listening {
			break // the many connections come after the listeners
		}
		if slices.ContainsFunc(ports, func(port string) bool { return strings.HasSuffix(row[address], port) }) {
			sockets = append(sockets, "socket/"+row[inode]+"/"+uptime.Now().Boot)
		}
	}
	return sockets
}
