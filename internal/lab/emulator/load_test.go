package emulator

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// BenchmarkLoad sends packets at a steady rate, and measures from outside how
// much later than the arithmetic says they arrive. That error and the CPU time
// include the benchmark's own senders and receivers.
func BenchmarkLoad(b *testing.B) {
	for _, c := range []struct{ links, perSecond int }{{8, 100}, {2400, 10_000}, {2400, 200_000}, {2400, 400_000}} {
		b.Run(fmt.Sprintf("links=%d/pps=%d", c.links, c.perSecond), func(b *testing.B) {
			for b.Loop() {
				load(b, c.links, c.perSecond)
			}
		})
	}
}

func load(b *testing.B, links, perSecond int) {
	const groups, payload, seconds = 8, 400, 5
	shape := netmodel.Shape{Kbps: 2000, RTT: 400 * ms}
	trip := shape.RTT/2 + shape.TimeToSend(payload+netmodel.HeaderBytes)
	e := New(1)
	defer e.Close()

	var (
		running sync.WaitGroup
		errors  [groups][]time.Duration
		sockets [groups]*net.UDPConn
		routes  [groups][]netip.AddrPort
	)
	each := perSecond * seconds / groups
	for g := range groups {
		sockets[g], errors[g] = listen(b, "127.0.0.1:0"), make([]time.Duration, 0, each)
		sockets[g].SetReadBuffer(4 << 20)
	}
	for i := range links {
		link := addLink(b, e, shape, sockets[i%groups], sockets[i%groups])
		routes[i%groups] = append(routes[i%groups], netip.MustParseAddrPort(link.Addrs()[i/groups%2]))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start, cpu := time.Now(), cpuTime()
	for g := range groups {
		sender := listen(b, "127.0.0.1:0")
		running.Go(func() {
			buf := make([]byte, payload)
			for n := range each {
				time.Sleep(time.Duration(n)*seconds*time.Second/time.Duration(each) - time.Since(start))
				binary.BigEndian.PutUint64(buf, uint64(time.Since(start)))
				sender.WriteToUDPAddrPort(buf, routes[g][n%len(routes[g])])
			}
		})
		running.Go(func() {
			buf := make([]byte, payload)
			sockets[g].SetReadDeadline(start.Add((seconds + 2) * time.Second))
			for range each {
				if _, err := sockets[g].Read(buf); err != nil {
					return
				}
				errors[g] = append(errors[g], time.Since(start)-time.Duration(binary.BigEndian.Uint64(buf))-trip)
			}
		})
	}
	running.Wait()
	cpu = cpuTime() - cpu
	runtime.ReadMemStats(&after)

	all := slices.Sorted(slices.Values(slices.Concat(errors[:]...)))
	b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(each*groups-len(all)), "undelivered")
	b.ReportMetric(cpu.Seconds()/seconds, "cores")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(len(all)), "allocs/packet")
	b.Log(e.Lateness())
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
