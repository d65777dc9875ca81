package udp

// A packet for a neighbour that answers no ARP stays in its socket's send buffer for 3 s, and a few
// hundred fill that. The kernel gives up on a neighbour only after 8 s of silence. So packets for peers
// that have been silent for a while go through another socket, for which the writer does not keep waiting.

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// silentAfter is two of a live branch's beats.
	silentAfter = 6 * time.Second
	// cloggedFor is how long the writer drops what that socket has no room for, once it has waited in vain.
	cloggedFor = 3 * time.Second
)

// A roll has the second from which each address counts as silent. Those of one /16 have a place each, and others may share one.
type roll [1 << 16]atomic.Uint32

func (r *roll) place(addr netip.Addr) *atomic.Uint32 { return &r[placeOf(addr)] }

func placeOf(addr netip.Addr) uint16 {
	b := addr.As16()
	return binary.BigEndian.Uint16(b[12:])*251 + binary.BigEndian.Uint16(b[14:])
}

// hear takes a time that counts from waitsBegan, as does isSilent.
func (r *roll) hear(addr netip.Addr, now time.Duration) {
	if place, until := r.place(addr), uint32((now+silentAfter)/time.Second); place.Load() != until {
		place.Store(until)
	}
}

func (r *roll) isSilent(addr netip.Addr, now time.Duration) bool {
	return r.place(addr).Load() <= uint32(now/time.Second)
}

// sendBatch sends each run of packets through the socket for its peers.
func (s *Port) sendBatch(b *batch, packets []outgoing, now time.Duration) {
	ipv4 := s.addr.IP.To4() != nil
	isSilent := func(i int) bool { return s.heard.isSilent(packets[i].Peer.Remote.Addr(), now) }
	for len(packets) > 0 {
		fd, silent, run := s.fds[0].Fd, isSilent(0), 1
		for run < len(packets) && isSilent(run) == silent {
			run++
		}
		if silent {
			fd = s.fds[1].Fd
		}
		waits := !silent || now >= time.Duration(s.cloggedUntil.Load())
		done, full := b.send(fd, ipv4, packets[:run], waits)
		if full {
			s.unsent.Add(1)
			if silent && waits {
				s.cloggedUntil.Store(int64(now + cloggedFor))
			}
		}
		packets = packets[done:]
	}
}
