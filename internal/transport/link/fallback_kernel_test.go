//go:build e2e

package link

import (
	"context"
	"crypto/x509"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// This runs streams on the kernel's own TCP, over modelled links. It is off because it needs a network namespace and minutes of
// real time. Turn it on after a change to streams, the pace or the rate. It has no gain of its own; journal 3140 has what it showed.
var overTCP = flag.Duration("streams", 0, "measure streams beside UDP for so long; run under 'unshare -rn'")

// A deafSocket is behind a firewall that drops UDP.
type deafSocket struct{ net.PacketConn }

func (deafSocket) WriteTo(packet []byte, _ net.Addr) (int, error) { return len(packet), nil }

// A streamTrial is a case, and what all its runs have shown.
type streamTrial struct {
	shape     netmodel.Shape
	roster    int
	transport string
	// full means that long replies take all of the share.
	full          bool
	small, medium waits

	mu                    sync.Mutex
	fullest, kbps         float64
	looks, blamed, failed int
}

// TestOverTheKernelsTCP is a measurement, and runs only when asked. Each link gets two small calls a second, and a reply of 10 KB every 4 s.
//
//	go test -tags e2e ./internal/transport/link -exec 'unshare -rn' -v -run KernelsTCP -streams 1m
func TestOverTheKernelsTCP(t *testing.T) {
	if *overTCP == 0 {
		t.Skip("give -streams to measure streams")
	}
	const runs, rtt = 5, 600 * time.Millisecond
	n, authority := openTunnel(t), must(pki.Init(t.TempDir()))
	identity := must(pki.Load(must(authority.Issue("b0", time.Hour))))
	var running sync.WaitGroup
	var trials []*streamTrial
	for _, link := range []struct {
		shape  netmodel.Shape
		roster int
	}{
		{netmodel.Shape{Kbps: 128, RTT: rtt, Loss: 0.001}, 128},
		{netmodel.Shape{Kbps: 128, RTT: rtt, Loss: 0.02}, 128},
		{netmodel.Shape{Kbps: 128, RTT: rtt, Loss: 0.001, Bucket: 32 << 10, Policed: true}, 1000},
		{netmodel.Shape{Kbps: 300, RTT: rtt / 2, Loss: 0.001, Bucket: 64 << 10}, 2000},
		{netmodel.Shape{Kbps: 2000, RTT: rtt, Loss: 0.001}, 2000},
	} {
		for _, full := range []bool{false, true} {
			for _, transport := range []string{udp.TransportUDP, udp.TransportTCP} {
				trial := &streamTrial{shape: link.shape, roster: link.roster, transport: transport, full: full}
				trials = append(trials, trial)
				for range runs {
					own, remote := n.add(link.shape)
					index := byte(len(n.links))
					running.Go(func() { trial.run(t.Context(), n, index, authority, identity, own, remote) })
				}
			}
		}
	}
	running.Wait()
	t.Log("Waits are seconds: the median, p90, p99 and worst.")
	for _, s := range trials {
		t.Logf("%s, loss %g, roster %d, full %t, %s: small %s; 10 KB %s; measured %.0f Kb/s; fullest window %.0f%%; blamed %d of %d; %d calls failed",
			s.shape.Describe(), s.shape.Loss, s.roster, s.full, s.transport, &s.small, &s.medium, s.kbps/runs, 100*s.fullest, s.blamed, s.looks, s.failed)
		if s.transport == udp.TransportTCP && (s.fullest > DefaultShare || s.failed > 0) {
			t.Error("that link passed its share, or lost calls")
		}
	}
}

func (s *streamTrial) run(ctx context.Context, n *tunnel, index byte, authority *pki.Authority, identity *pki.Identity, own, remote string) {
	l := must(Listen(own+":0", ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return s.roster, nil },
	}))
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	port := must(net.Listen("tcp", l.Addr().String()))
	defer port.Close()
	go func() {
		for tcp, err := port.Accept(); err == nil; tcp, err = port.Accept() {
			go l.ServeStream(tcp, func() {}, func() {})
		}
	}()
	go dial(ctx, func() (net.PacketConn, error) {
		socket, err := udp.OpenAnyPort()
		if s.transport == udp.TransportTCP {
			socket = deafSocket{socket}
		}
		return socket, err
	}, DialConfig{
		Identity: identity, Coordinators: []string{fmt.Sprint(remote, ":", port.Addr().(*net.TCPAddr).Port)},
		NewHandler: func() Handler { return serveFunc(supply) }, streams: new(stream.Dialer),
	})
	go s.watchShare(ctx, n, index)
	c := must(l.Accept(ctx))
	time.Sleep(shareWindow + rand.N(time.Second))
	call := func(request Request) {
		if _, err := c.Call(ctx, request).Next(ctx); err != nil && ctx.Err() == nil {
			s.note(func() { s.failed++ })
		}
	}
	for range 2 * bit(s.full) {
		go func() {
			for ctx.Err() == nil && c.Err() == nil {
				call(Request{Body: order(80, 1, s.shape.Kbps*bytesPerKbit), Priority: Ordinary})
			}
		}()
	}
	for i := range int(2 * overTCP.Seconds()) {
		go s.small.time(func() { call(Request{Body: order(80, 1, 300)}) })
		if i%8 == 0 && !s.full {
			go s.medium.time(func() { call(Request{Body: order(80, 1, 10_000), Priority: Ordinary}) })
		}
		time.Sleep(500 * time.Millisecond)
		stats := c.Stats()
		s.note(func() { s.looks, s.blamed = s.looks+1, s.blamed+bit(stats.Silent || stats.Slowed) })
	}
	kbps, _ := c.Measured()
	s.note(func() { s.kbps += kbps })
}

func (s *streamTrial) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// watchShare notes the largest part of a way that any window has had.
func (s *streamTrial) watchShare(ctx context.Context, n *tunnel, index byte) {
	const looks = 80
	history := make([][2]int64, looks)
	for tick := time.Tick(shareWindow / looks); ctx.Err() == nil; <-tick {
		n.mu.Lock()
		now := [2]int64{n.links[index].Up.Flow.Bytes, n.links[index].Down.Flow.Bytes}
		n.mu.Unlock()
		bytes := max(now[0]-history[0][0], now[1]-history[0][1])
		history = append(history[1:], now)
		s.note(func() {
			s.fullest = max(s.fullest, float64(bytes)/(float64(s.shape.Kbps)*bytesPerKbit*shareWindow.Seconds()))
		})
	}
}
