package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	// DirectoryKey is the record in which coordinators list themselves. It is a cache: each puts back its own entry.
	DirectoryKey = "coordinators"
	// The record is read every listEvery. An entry is renewed after renewAfter, and dropped after entryLife.
	listEvery, renewAfter, entryLife = time.Second, 10 * time.Minute, time.Hour
	// mostEntries and mostAddresses bound what a record can make a coordinator dial.
	mostEntries, mostAddresses = 16, 8
)

// An entry is one process's, under its ID.
type entry struct {
	Name      string   `json:"name"`
	URL       string   `json:"url"`
	Addresses []string `json:"addresses"`
	// Renewed is in Unix seconds.
	Renewed int64 `json:"renewed"`
}

// addresses returns where the others may reach this coordinator.
func (g *Group) addresses() (all []string) {
	bound := g.listener.Addr().(*net.TCPAddr)
	if g.config.Advertise != "" {
		return []string{g.config.Advertise}
	} else if !bound.IP.IsUnspecified() {
		return []string{bound.String()}
	}
	own, _ := net.InterfaceAddrs() // without them the others show this one as unreachable
	var loopback []string
	for _, addr := range own {
		prefix, err := netip.ParsePrefix(addr.String())
		address := net.JoinHostPort(prefix.Addr().String(), strconv.Itoa(bound.Port))
		if err == nil && prefix.Addr().IsGlobalUnicast() {
			all = append(all, address)
		} else if err == nil && prefix.Addr().IsLoopback() {
			loopback = append(loopback, address)
		}
	}
	if len(all) == 0 {
		return loopback
	}
	return all
}

// list returns the directory, once that has this process. The first time it drops the entry of this coordinator's last process.
func (g *Group) list(ctx context.Context, first bool) (entries map[string]entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*listEvery)
	defer cancel()
	err = g.config.Update(ctx, DirectoryKey, func(old []byte) ([]byte, error) {
		entries = nil
		if json.Unmarshal(old, &entries) != nil || entries == nil {
			entries = map[string]entry{}
		}
		now := time.Now()
		if own, listed := entries[g.id]; listed && now.Sub(time.Unix(own.Renewed, 0)).Abs() < renewAfter {
			return old, nil
		}
		delete(entries, g.id)
		newestFirst := slices.SortedFunc(maps.Keys(entries), func(a, b string) int { return cmp.Compare(entries[b].Renewed, entries[a].Renewed) })
		for place, id := range newestFirst {
			if e := entries[id]; first && e.Name == g.config.Name || place >= mostEntries-1 || now.Sub(time.Unix(e.Renewed, 0)) > entryLife {
				delete(entries, id)
			}
		}
		entries[g.id] = entry{Name: g.config.Name, URL: g.config.URL, Addresses: g.addresses(), Renewed: now.Unix()}
		return json.Marshal(entries)
	})
	return entries, err
}

// followDirectory follows each coordinator that is listed, or is still heard. While the store is down, those stay the same.
func (g *Group) followDirectory(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	for first := true; ctx.Err() == nil; uptime.Sleep(ctx, listEvery) {
		entries, err := g.list(ctx, first)
		g.locked(func(now time.Time) {
			g.listed = true
			if err != nil {
				return
			}
			first = false
			for id, p := range g.peers {
				if _, listed := entries[id]; !listed && !p.alive {
					p.forget()
					delete(g.peers, id)
				}
			}
			for id, e := range entries {
				if p := g.peers[id]; p != nil {
					p.entry = e
				} else if id != g.id && len(g.peers) < 2*mostEntries {
					ctx, forget := context.WithCancel(ctx)
					p := &peer{id: id, entry: e, forget: forget, trades: trades{turn: make(chan struct{}, 1)}}
					g.peers[id] = p
					following.Go(func() { g.followBeats(ctx, p) })
					following.Go(func() { g.followViews(ctx, p) })
				}
			}
			g.review(now)
		})
	}
}

// sortedPeers is called with mu.
func (g *Group) sortedPeers() []*peer {
	return slices.SortedFunc(maps.Values(g.peers), func(a, b *peer) int { return cmp.Or(cmp.Compare(a.entry.URL, b.entry.URL), cmp.Compare(a.id, b.id)) })
}
