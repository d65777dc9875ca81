package httpapi

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// socketOwner looks up the TCP socket that is at one address and connected to another.
// With no second address it looks up a listening socket.
func socketOwner(at, to netip.AddrPort) (owner, error) {
	o, err := askOwner(at, to)
	if err != nil {
		// A sandbox may forbid netlink, and a kernel without sock_diag finds nothing.
		o, err = readOwner(at, to)
	}
	if err == nil && o.inode == 0 {
		// The kernel reports a socket that has been closed as root's.
		err = errNoOwner
	}
	return o, err
}

// askOwner uses sock_diag(7), which takes the same time however many sockets a busy cache has.
func askOwner(at, to netip.AddrPort) (owner, error) {
	const (
		sockDiagByFamily = 20
		header           = syscall.NLMSG_HDRLEN
		// The sizes of struct inet_diag_req_v2 and struct inet_diag_msg.
		requestSize, replySize = 56, 72
	)
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return owner{}, err
	}
	defer syscall.Close(fd)
	native := binary.NativeEndian
	message := make([]byte, header+requestSize)
	native.PutUint32(message, uint32(len(message)))
	native.PutUint16(message[4:], sockDiagByFamily)
	native.PutUint16(message[6:], syscall.NLM_F_REQUEST)
	request := message[header:]
	request[0], request[1] = syscall.AF_INET6, syscall.IPPROTO_TCP
	if at.Addr().Is4() {
		request[0] = syscall.AF_INET
	}
	native.PutUint32(request[4:], ^uint32(0)) // in any state
	binary.BigEndian.PutUint16(request[8:], at.Port())
	binary.BigEndian.PutUint16(request[10:], to.Port())
	copy(request[12:], at.Addr().AsSlice())
	copy(request[28:], to.Addr().AsSlice())
	native.PutUint64(request[48:], ^uint64(0)) // with any cookie
	if err := syscall.Sendto(fd, message, 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}); err != nil {
		return owner{}, err
	}
	// The kernel has replied by the time that sending returns.
	message = make([]byte, 1024)
	n, _, err := syscall.Recvfrom(fd, message, syscall.MSG_DONTWAIT)
	if err != nil {
		return owner{}, err
	}
	reply := message[header:]
	// For a connection that is gone, the kernel offers any socket that listens at its port.
	if n < header+replySize || native.Uint16(message[4:]) != sockDiagByFamily || binary.BigEndian.Uint16(reply[6:]) != to.Port() {
		return owner{}, errNoOwner
	}
	return owner{uid: native.Uint32(reply[64:]), inode: native.Uint32(reply[68:])}, nil
}

// readOwner searches the kernel's tables of all sockets. An IPv4 connection may be that of an IPv6 socket.
func readOwner(at, to netip.AddrPort) (owner, error) {
	// A table that changes while it is read can leave a line out.
	for range 3 {
		for _, table := range []struct {
			name string
			size int
		}{{"tcp", 4}, {"tcp6", 16}} {
			if table.size == 4 && !at.Addr().Is4() {
				continue
			}
			o, err := searchTable("/proc/self/net/"+table.name, " "+tableForm(at, table.size)+" "+tableForm(to, table.size)+" ")
			// A kernel without IPv6 has no table for it.
			if !errors.Is(err, errNoOwner) && (table.size == 4 || !errors.Is(err, os.ErrNotExist)) {
				return o, err
			}
		}
	}
	return owner{}, errNoOwner
}

func searchTable(path, addresses string) (owner, error) {
	file, err := os.Open(path)
	if err != nil {
		return owner{}, err
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if !strings.Contains(lines.Text(), addresses) {
			continue
		}
		if fields := strings.Fields(lines.Text()); len(fields) > 9 {
			uid, uidErr := strconv.ParseUint(fields[7], 10, 32)
			inode, inodeErr := strconv.ParseUint(fields[9], 10, 32)
			return owner{uint32(uid), uint32(inode)}, errors.Join(uidErr, inodeErr)
		}
	}
	return owner{}, errNoOwner
}

// tableForm spells an address as the tables do: the last size bytes of its IPv6 form, as words in the machine's order.
func tableForm(addr netip.AddrPort, size int) (text string) {
	bytes := addr.Addr().As16()
	for i := len(bytes) - size; i < len(bytes); i += 4 {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(bytes[i:]))
	}
	return fmt.Sprintf("%s:%04X", text, addr.Port())
}
