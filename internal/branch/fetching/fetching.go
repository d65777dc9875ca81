// Package fetching samples how fast the cache on this machine is receiving. A log has a download or a tunnel
// only when it ends, which on a slow link may be hours after it began to fill that. The kernel knows meanwhile.
//
// It sees only the connections that are open at a reading, so it misses short ones, which the logs have.
package fetching

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// shortest keeps the reports of several shippers from making a sample too brief to mean anything.
	shortest = client.FeedEvery / 2
	// longest is both the most time that a sample may span, and for how long it is shown.
	longest = 3 * client.FeedEvery
	// The kernel gives no port below lowestDialling to a socket that dials.
	lowestDialling = 1024
)

// A Socket is one of the machine's TCP sockets.
type Socket struct {
	// ID is never used again.
	ID            uint64
	User          uint32
	Listens       bool
	Port          uint16
	Peer          netip.Addr
	PeerPort      uint16
	BytesReceived uint64
}

// A Sampler compares readings of the machine's sockets.
type Sampler struct {
	// Sockets is such as Kernel. If it is nil there are no samples.
	Sockets func() ([]Socket, error)

	reading  sync.Mutex
	readAt   time.Time
	received map[uint64]uint64 // by Socket.ID
	last     atomic.Pointer[sample]
}

type sample struct {
	at       time.Time
	fetching *wire.Fetching
}

// Read takes a reading, if one is due.
func (s *Sampler) Read(now time.Time) error {
	if s.Sockets == nil || !s.reading.TryLock() {
		return nil
	}
	defer s.reading.Unlock()
	since := now.Sub(s.readAt)
	if 0 <= since && since < shortest {
		return nil
	}
	sockets, err := s.Sockets()
	if err != nil {
		return err
	}
	received, byPeer := map[uint64]uint64{}, map[netip.Addr]uint64{}
	isOutgoing, serves := roles(sockets)
	for _, socket := range sockets {
		if !isOutgoing(socket) {
			continue
		}
		received[socket.ID] = socket.BytesReceived
		if serves[socket.User] {
			byPeer[socket.Peer] += socket.BytesReceived - min(s.received[socket.ID], socket.BytesReceived)
		}
	}
	if 0 < since && since <= longest {
		s.last.Store(&sample{now, rates(byPeer, since)})
	}
	s.readAt, s.received = now, received
	return nil
}

// roles tells which sockets lead to other machines' servers, and which users have a client connected. A cache
// that is fetching has one, unlike a backup or an update of the machine. No client's address is ever kept.
//
// A client's socket need not have a port that is listened on: not under TPROXY, nor once its listener
// has closed. But the side that dials has the higher port, so a socket must show both signs.
func roles(sockets []Socket) (isOutgoing func(Socket) bool, serves map[uint32]bool) {
	listened, serves := map[uint16]bool{}, map[uint32]bool{}
	for _, socket := range sockets {
		if socket.Listens {
			listened[socket.Port] = true
		}
	}
	for _, socket := range sockets {
		// Root has every login, and no cache fetches as root.
		if !socket.Listens && (listened[socket.Port] || socket.Port < lowestDialling) && socket.User != 0 {
			serves[socket.User] = true
		}
	}
	return func(socket Socket) bool {
		return !listened[socket.Port] && socket.Port > socket.PeerPort && !socket.Peer.IsLoopback()
	}, serves
}

// rates returns nil for less than 1 Kb/s: a cache that cannot be seen from here must not pass for an idle one.
func rates(byPeer map[netip.Addr]uint64, over time.Duration) *wire.Fetching {
	all := new(wire.Fetching)
	for _, peer := range slices.SortedFunc(maps.Keys(byPeer), func(a, b netip.Addr) int { return cmp.Or(cmp.Compare(byPeer[b], byPeer[a]), a.Compare(b)) }) {
		kbps := 8 * byPeer[peer] / uint64(over.Milliseconds())
		all.Kbps += kbps
		if kbps > 0 && len(all.Peers) < client.MostPeers {
			all.Peers = append(all.Peers, &wire.Peer{Address: peer.AsSlice(), Kbps: kbps})
		}
	}
	if all.Kbps == 0 {
		return nil
	}
	return all
}

// Latest returns nil unless a recent sample has seen something.
func (s *Sampler) Latest(now time.Time) *wire.Fetching {
	if last := s.last.Load(); last != nil && now.Sub(last.at).Abs() <= longest {
		return last.fetching
	}
	return nil
}
