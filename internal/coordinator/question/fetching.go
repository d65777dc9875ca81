package question

// The samples of what branches are fetching now. They are beside a group's sums, and never in them.

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/fernway/treetop/client"
)

// fetchingOf adds up the samples of some branches. It returns nil if none has one.
func fetchingOf(members []*share, linkKbps int) *client.Fetching {
	var all client.Fetching
	byPeer := map[netip.Addr]float64{}
	for _, s := range members {
		all.Kbps += float64(s.fetching.GetKbps())
		peers := s.fetching.GetPeers()
		for _, peer := range peers[:min(len(peers), client.MostPeers)] {
			if address, ok := netip.AddrFromSlice(peer.Address); ok {
				byPeer[address] += float64(peer.Kbps)
			}
		}
	}
	if all.Kbps == 0 || linkKbps == 0 {
		return nil
	}
	all.LinkShare = all.Kbps / float64(linkKbps)
	largest := slices.SortedFunc(maps.Keys(byPeer), func(a, b netip.Addr) int { return cmp.Or(cmp.Compare(byPeer[b], byPeer[a]), a.Compare(b)) })
	for _, address := range largest[:min(len(largest), client.MostPeers)] {
		all.Peers = append(all.Peers, client.Peer{Address: address.String(), Kbps: byPeer[address]})
	}
	return &all
}

// fullest returns the larger of a group's shares of its links, in the window and now. It is nil if neither is known.
func fullest(g client.Group) *float64 {
	if now := g.FetchingNow; now != nil && (g.LinkShare == nil || now.LinkShare > *g.LinkShare) {
		return &now.LinkShare
	}
	return g.LinkShare
}
