package link

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// receiveBuffer holds a wave's replies while the reader waits for a core. If the
	// system allows one socket less, up to maxSockets share the port and make it up.
	receiveBuffer = 32 << 20
	maxSockets    = 32
	// A reader takes about 60,000 packets a second, and has a socket of its own at least.
	maxReaders = 4
	// A lone reader is behind when it has taken mostBacklog packets without a pause. The others then help for sharedReading.
	mostBacklog, sharedReading = 256, 250 * time.Millisecond
	// The writer of a large fleet wakes for less than a batch at most this often.
	writeEvery = time.Millisecond
	// sendBuffer holds fewer packets than an interface's queue, so the writer waits
	// for room instead of overflowing that. After sendPatience it drops a packet.
	sendBuffer              = 200 << 10
	sendPatience, sendRetry = 20 * time.Millisecond, 2 * time.Millisecond
	// maxOutbox packets may wait for the writer. More are dropped.
	maxOutbox = 8192
	// An idle reader looks this often whether the socket has been closed.
	pollTimeout = 50 * time.Millisecond
)

// A portSocket is a coordinator's UDP port. It has a few readers and one writer,
// each of which moves a batch of packets in a system call.
//
// It stays outside Go's poller, which would wake a thread for every packet. The kernel gives one
// sender's packets to one socket, which keeps them in order. It does not matter which, or if a NAT changes that.
type portSocket struct {
	addr  *net.UDPAddr
	pause atomic.Int64 // nanoseconds; see gather
	// unsent counts the packets that were dropped on their way out.
	unsent atomic.Int64

	// mu is held for reading while a descriptor is in use, so that Close cannot free its number.
	mu  sync.RWMutex
	fds []unix.PollFd // nil once closed; each Revents belongs to one reader

	outMu   sync.Mutex
	outbox  outbox
	closing bool
	filled  *sync.Cond
	writer  sync.WaitGroup
}

// An outbox holds packets end to end.
type outbox struct {
	data    []byte
	packets []outboxPacket
}

type outboxPacket struct {
	size int
	to   route
}

func openSocket(addr string) (udpSocket, error) {
	return openSockets(addr, receiveBuffer, growBuffer)
}

// growBuffer asks for a receive buffer, beyond the system's limit if the process may.
func growBuffer(fd, size int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}

func openSockets(addr string, buffer int, grow func(fd, size int)) (*portSocket, error) {
	s := new(portSocket)
	s.filled = sync.NewCond(&s.outMu)
	each := buffer / readers()
	// The first socket binds without SO_REUSEPORT, and so fails if any other process has the port.
	for config := new(net.ListenConfig); len(s.fds) < maxSockets && (buffer > 0 || len(s.fds) < readers()); {
		fd, bound, err := bind(config, addr)
		if err == nil {
			s.fds, s.addr = append(s.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}), bound
			grow(fd, each)
			var granted int
			granted, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			if buffer -= granted; buffer > 0 || len(s.fds) < readers() {
				err = errors.Join(err, sharePort(fd))
			}
			err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer), askForLocalAddress(fd, bound))
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		addr = bound.String()
		config.Control = func(_, _ string, raw syscall.RawConn) (err error) {
			failure := raw.Control(func(fd uintptr) { err = sharePort(int(fd)) })
			return errors.Join(failure, err)
		}
	}
	s.writer.Go(s.drain)
	return s, nil
}

func sharePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

// bind returns a socket that does not block, and that Go's poller has let go of.
func bind(config *net.ListenConfig, addr string) (fd int, bound *net.UDPAddr, err error) {
	conn, err := config.ListenPacket(context.Background(), "udp", addr)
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

func (s *portSocket) gather(pause time.Duration) { s.pause.Store(int64(pause)) }

// readers is how many goroutines may read at once. The rest of the cores are for what they have read.
func readers() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), maxReaders) }

// read has one goroutine read all sockets, since each that wakes up costs as much as dozens
// of packets. Whenever that one falls behind, several divide the sockets among them for a while.
func (s *portSocket) read(take func([]byte, route)) error {
	s.mu.RLock()
	sockets := len(s.fds)
	s.mu.RUnlock()
	batches := make([]*batch, max(min(readers(), sockets), 1))
	for i := range batches {
		batches[i] = newBatch(s.addr)
		batches[i].prepareToReceive()
	}
	for n := len(batches); ; {
		if err := s.readSome(batches[0], 0, sockets, time.Time{}, take); err != nil {
			return err
		}
		var all errgroup.Group
		until := time.Now().Add(sharedReading)
		for i, b := range batches {
			all.Go(func() error { return s.readSome(b, i*sockets/n, (i+1)*sockets/n, until, take) })
		}
		if err := all.Wait(); err != nil {
			return err
		}
	}
}

// readSome reads the sockets from first up to end until some time or, if that is zero, until it falls behind.
func (s *portSocket) readSome(b *batch, first, end int, until time.Time, take func([]byte, route)) error {
	for idle, backlog := time.Duration(0), 0; until.IsZero() && backlog < mostBacklog || time.Now().Before(until); {
		pause, timeout := time.Duration(s.pause.Load()), 0
		if pause < time.Millisecond || idle >= pollTimeout {
			pause, timeout = 0, int(pollTimeout.Milliseconds())
			if !until.IsZero() {
				timeout = max(min(int(time.Until(until).Milliseconds()), timeout), 1)
			}
		}
		n, more, err := s.receive(b, first, end, timeout)
		if err != nil {
			return err
		}
		for i := range n {
			take(b.received(i))
		}
		if backlog += n; n > 0 {
			idle = 0
		}
		if !more {
			idle, backlog = idle+pause, 0
			time.Sleep(pause)
		}
	}
	return nil
}

// poll waits so many milliseconds for a socket to be ready. If it need not wait it does
// not tell the runtime, which would wake its monitoring thread.
func poll(fds []unix.PollFd, timeout int) error {
	if timeout > 0 {
		_, err := unix.Poll(fds, timeout)
		return err
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds[0])), uintptr(len(fds)), uintptr(unsafe.Pointer(new(unix.Timespec))), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// receive fills a batch from the next of some sockets that is ready, waiting so many milliseconds
// for one. It reports whether more packets are likely to be waiting.
func (s *portSocket) receive(b *batch, first, end, timeout int) (n int, more bool, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fds == nil {
		return 0, false, net.ErrClosed
	}
	fds, ready := s.fds[first:end], func(fd unix.PollFd) bool { return fd.Revents != 0 }
	if !slices.ContainsFunc(fds, ready) {
		if err := poll(fds, timeout); err != nil && err != unix.EINTR {
			return 0, false, err
		}
	}
	i := slices.IndexFunc(fds, ready)
	if i < 0 {
		return 0, false, nil
	}
	fds[i].Revents = 0
	if n, err = b.call(unix.SYS_RECVMMSG, fds[i].Fd, 0, maxBatch); err == unix.EAGAIN || err == unix.EINTR {
		err = nil
	}
	b.full = b.full || n == maxBatch
	if more = slices.ContainsFunc(fds, ready); !more {
		more, b.full = b.full, false
	}
	return n, more, err
}

func (s *portSocket) write(packet []byte, to route) {
	s.outMu.Lock()
	defer s.outMu.Unlock()
	if o := &s.outbox; len(o.packets) < maxOutbox && !s.closing {
		o.data, o.packets = append(o.data, packet...), append(o.packets, outboxPacket{len(packet), to})
		s.filled.Signal()
	} else {
		s.unsent.Add(1)
	}
}

// dropped adds the kernel's count for each socket to our own.
func (s *portSocket) dropped() int64 {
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

// drain is the writer. It returns when the socket is closing and the outbox is empty.
func (s *portSocket) drain() {
	var taken outbox
	var takenAt time.Time
	for b := newBatch(s.addr); ; {
		s.outMu.Lock()
		for len(s.outbox.packets) == 0 && !s.closing {
			s.filled.Wait()
		}
		if pause := writeEvery - time.Since(takenAt); pause > 0 && len(s.outbox.packets) < maxBatch && time.Duration(s.pause.Load()) >= writeEvery {
			s.outMu.Unlock()
			time.Sleep(pause)
			s.outMu.Lock()
		}
		taken, s.outbox, takenAt = s.outbox, outbox{taken.data[:0], taken.packets[:0]}, time.Now()
		s.outMu.Unlock()
		if len(taken.packets) == 0 {
			return
		}
		data := taken.data
		for packets := range slices.Chunk(taken.packets, maxBatch) {
			for i, p := range packets {
				b.prepareToSend(i, data[:p.size], p.to)
				data = data[p.size:]
			}
			s.send(b, len(packets))
		}
	}
}

// send drops packets that cannot be sent, or for which the host has no room, as a queue further on would.
func (s *portSocket) send(b *batch, count int) {
	sent := 0
	for waited := time.Duration(0); sent < count && waited < sendPatience; {
		// Close waits for the writer, so the descriptor is still ours.
		switch n, err := b.call(unix.SYS_SENDMMSG, s.fds[0].Fd, sent, count); err {
		case unix.EAGAIN, unix.ENOBUFS, unix.EINTR:
			waited += sendRetry
			time.Sleep(sendRetry)
		default:
			sent, waited = sent+max(n, 1), 0
		}
	}
	s.unsent.Add(int64(count - sent))
}

// Close first sends what is in the outbox.
func (s *portSocket) Close() (err error) {
	s.outMu.Lock()
	s.closing = true
	s.filled.Signal()
	s.outMu.Unlock()
	s.writer.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.fds {
		err = errors.Join(err, unix.Close(int(s.fds[i].Fd)))
	}
	s.fds = nil
	return err
}

func (s *portSocket) LocalAddr() net.Addr { return s.addr }
