package udp

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/sys/cores"
)

const (
	// receiveBuffer holds the replies of 10,000 branches to a dashboard while the readers catch up. If the
	// system allows one socket less, up to maxSockets share the port and make it up.
	receiveBuffer, maxSockets = 128 << 20, 32
	// A reader takes about 250,000 packets a second.
	maxReaders = 4
	// Writing takes about a tenth of a coordinator's time, and comes in bursts.
	coresPerWriter, maxWriters = 3, 4
	// sendBuffer holds fewer packets than an interface's queue, so the writer waits for room instead of overflowing that.
	// Meanwhile maxQueued packets may wait for the writer.
	sendBuffer, maxQueued = 200 << 10, 8192
	// The writer drops a packet after patience, and an idle reader looks that often whether the socket has been closed.
	patience = 50 * time.Millisecond
	// The writer lets packets gather for at most writeGather, which is too short to upset their pacing.
	writeGather = time.Millisecond
)

// A Port is a coordinator's UDP port. It has a few readers and writers.
//
// It stays outside Go's poller, which would wake a thread for every packet. The kernel gives one
// sender's packets to one socket, which keeps them in order. It does not matter which, or if a NAT changes that.
type Port struct {
	addr    *net.UDPAddr
	pause   atomic.Int64 // nanoseconds; see Gather
	preview func([]byte)
	// unsent counts the packets that were dropped on their way out.
	unsent atomic.Int64

	// mu is held for reading while a descriptor is in use, so that Close cannot free its number.
	mu  sync.RWMutex
	fds []unix.PollFd // nil once closed; each Revents belongs to one reader

	heard roll
	// cloggedUntil counts from waitsBegan.
	cloggedUntil atomic.Int64

	// Each writer has an outbox. A peer always has the same one, which keeps its packets in order.
	outboxes []outbox
	writers  sync.WaitGroup
	// sending and reading are how long packets wait for a writer and for a reader.
	sending, reading wait
}

// Open returns a coordinator's port.
func Open(addr string) (Socket, error) {
	return OpenPort(addr, receiveBuffer, GrowBuffer)
}

// GrowBuffer asks for a receive buffer, beyond the system's limit if the process may.
func GrowBuffer(fd, size int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}

// OpenPort is Open with receive buffers of so many bytes in all, each of which grow asks the host for.
func OpenPort(addr string, buffer int, grow func(fd, size int)) (*Port, error) {
	s := &Port{preview: func([]byte) {}, outboxes: make([]outbox, min(max(cores.Count()/coresPerWriter, 1), maxWriters))}
	for i := range s.outboxes {
		s.outboxes[i].filled.L = &s.outboxes[i].mu
	}
	each, timeout := buffer/readers(), unix.NsecToTimeval(int64(patience))
	// The first socket binds without SO_REUSEPORT, and so fails if any other process has the port.
	for len(s.fds) < maxSockets && (buffer > 0 || len(s.fds) < max(readers(), 2)) {
		fd, bound, err := bind(addr, len(s.fds) > 0)
		if err != nil && len(s.fds) > 0 {
			break // Linux does not promise that a socket can be shared after its bind, and fewer sockets will do
		} else if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.fds, s.addr = append(s.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}), bound
		grow(fd, each)
		granted, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		err = errors.Join(err, sharePort(fd), askForLocalAddress(fd, bound), unix.SetNonblock(fd, false),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer), unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		buffer, addr = buffer-granted, bound.String()
	}
	for writer := range s.outboxes {
		s.writers.Go(func() { s.drain(writer) })
	}
	return s, nil
}

// askForLocalAddress has a socket that is bound to all of the host's addresses say which one a packet came to.
func askForLocalAddress(fd int, bound *net.UDPAddr) error {
	switch {
	case !bound.IP.IsUnspecified():
		return nil
	case bound.IP.To4() != nil:
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func sharePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

// bind returns a socket that Go's poller has let go of.
func bind(addr string, shared bool) (fd int, bound *net.UDPAddr, err error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		failure := raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0) // a socket for IPv4 has no such option
			if shared {
				err = sharePort(int(fd))
			}
		})
		return errors.Join(failure, err)
	}}
	// On a machine that has no 127.0.0.1, Go takes "udp" and no host to mean IPv4 alone.
	var conn net.PacketConn
	if strings.HasPrefix(addr, ":") || strings.HasPrefix(addr, "[::]:") {
		conn, _ = config.ListenPacket(context.Background(), "udp6", addr) // the machine may have no IPv6
	}
	if conn == nil {
		conn, err = config.ListenPacket(context.Background(), "udp", addr)
	}
	if err != nil {
		return 0, nil, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return 0, nil, err
	}
	failure := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, conn.LocalAddr().(*net.UDPAddr), errors.Join(failure, err)
}

func (s *Port) Preview(preview func([]byte)) { s.preview = preview }

func (s *Port) Gather(pause time.Duration) { s.pause.Store(int64(pause)) }

// readers is how many goroutines may read at once. The rest of the cores are for what they have read.
func readers() int { return min(max(cores.Count()/2, 1), maxReaders) }

// Receive divides the sockets among the readers.
func (s *Port) Receive(take Taker) error {
	var all errgroup.Group
	s.mu.RLock()
	for reader, fds := range slices.Collect(slices.Chunk(s.fds, max(len(s.fds)/readers(), 1))) {
		all.Go(func() error {
			for buffer := (&inbox{drained: time.Now()}); ; {
				more, err := s.readTurns(fds, buffer, take)
				if err != nil {
					return err
				}
				now := time.Now()
				if !more {
					buffer.drained = now
				}
				s.reading.noteBehind(reader, now.Sub(buffer.drained))
			}
		})
	}
	s.mu.RUnlock()
	// There are no readers if the socket was closed first.
	return cmp.Or(all.Wait(), net.ErrClosed)
}

// readTurns waits for packets at some sockets, and takes them. Unless there are more, it then lets the next ones gather.
func (s *Port) readTurns(fds []unix.PollFd, buffer *inbox, take Taker) (more bool, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fds == nil {
		return false, net.ErrClosed
	}
	if _, err := unix.Poll(fds, int(patience.Milliseconds())); err != nil && err != unix.EINTR {
		return false, err
	}
	now := time.Since(waitsBegan)
	hear := func(packet []byte, from Route, waited time.Duration) {
		s.heard.hear(from.Remote.Addr(), now)
		s.reading.noteWaited(waited - s.gathering())
		take(packet, from, waited)
	}
	for _, fd := range fds {
		if fd.Revents != 0 && buffer.receive(fd.Fd, s.preview, hear) == batchSize {
			more = true
		}
	}
	if !more {
		time.Sleep(s.gathering())
	}
	return more, nil
}

func (s *Port) gathering() time.Duration {
	return time.Duration(s.pause.Load()).Truncate(time.Millisecond)
}

// Backlog returns how long a packet and its answer now wait in this host.
func (s *Port) Backlog() time.Duration { return s.sending.left() + s.reading.left() }

func (s *Port) Behind() time.Duration { return s.sending.present() + s.reading.present() }

// A wait is that of packets for some goroutines.
type wait struct {
	// until is when the longest that they have lately had will have run down, if no more come.
	until atomic.Int64
	// last has that of each goroutine's last packets, or 0 if it has caught up since.
	last [maxSockets]atomic.Int64
}

// longestWait keeps a flood, under which the readers never catch up, from hiding a real silence for good.
const longestWait = 10 * time.Second

var waitsBegan = time.Now()

func (w *wait) note(goroutine int, d time.Duration) {
	w.noteBehind(goroutine, d)
	w.noteWaited(d)
}

func (w *wait) noteBehind(goroutine int, d time.Duration) {
	w.last[goroutine].Store(int64(min(d, longestWait)))
}

func (w *wait) noteWaited(d time.Duration) {
	d = min(d, longestWait)
	if d > 0 && d > w.left() {
		w.until.Store(int64(time.Since(waitsBegan) + d))
	}
}

func (w *wait) present() (longest time.Duration) {
	for i := range w.last {
		longest = max(longest, time.Duration(w.last[i].Load()))
	}
	return longest
}

func (w *wait) left() time.Duration {
	return max(0, time.Duration(w.until.Load())-time.Since(waitsBegan))
}

func (s *Port) Send(packet []byte, to Route) {
	if !s.outboxFor(to).add(packet, to) {
		s.unsent.Add(1)
	}
}

func (s *Port) outboxFor(to Route) *outbox {
	const odd = 0x9e3779b1
	mixed := (uint32(placeOf(to.Remote.Addr()))<<16 | uint32(to.Remote.Port())) * odd
	return &s.outboxes[uint64(mixed)*uint64(len(s.outboxes))>>32]
}

// Dropped adds the kernel's count for each socket to our own.
func (s *Port) Dropped() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	total := s.unsent.Load()
	for i := range s.fds {
		var info [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(info))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fds[i].Fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			total += int64(info[unix.SK_MEMINFO_DROPS])
		}
	}
	return total
}

// drain is a writer. Close waits for it, so the descriptor is still ours.
func (s *Port) drain(writer int) {
	var taken letters
	b, pause := new(batch), time.Duration(0)
	for s.outboxes[writer].swap(&taken) {
		for packets := range slices.Chunk(taken.packets, batchSize) {
			now := time.Since(waitsBegan)
			s.sending.note(writer, now-packets[0].queued-pause)
			s.sendBatch(b, packets, now)
		}
		s.sending.note(writer, 0)
		pause = 0
		if len(taken.packets) < batchSize {
			pause = min(s.gathering(), writeGather)
			time.Sleep(pause)
		}
	}
}

// Close first sends what is in the send queue.
func (s *Port) Close() (err error) {
	for i := range s.outboxes {
		s.outboxes[i].close()
	}
	s.writers.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.fds {
		err = errors.Join(err, unix.Close(int(s.fds[i].Fd)))
	}
	s.fds = nil
	return err
}

func (s *Port) LocalAddr() net.Addr { return s.addr }
