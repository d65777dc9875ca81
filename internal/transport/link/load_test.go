package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

var (
	// This shows what a wave costs a coordinator. It is off because it needs cores of its own, and asserts nothing about speed. Turn it on
	// after a change to the socket, the sealing or the protocol. It has no gain of its own; journal 620 has what it showed.
	measureLoad = flag.Bool("load", false, "measure what waves cost a coordinator, over real sockets")
	loadCores   = flag.String("branch-cores", "", "with -load: the cores for the branches, as taskset takes them")
	loadBytes   = flag.Float64("reply", 150, "with -load: the median reply, which is three times the request")
	loadKbps    = flag.Int("kbps", 128, "with -load: the rate of all links; from 160, their first tests need a longer -warm")
	loadProfile = flag.String("wave-profile", "", "with -load: a file for a CPU profile of the waves alone")
	loadTarget  = flag.String("load-target", "", "set by TestLoad for the process that plays its branches")
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A countingSocket counts its packets, both ways.
type countingSocket struct {
	udp.Socket
	packets atomic.Int64
}

func (s *countingSocket) Send(packet []byte, to udp.Route) {
	s.packets.Add(1)
	s.Socket.Send(packet, to)
}

func (s *countingSocket) Receive(take udp.Taker) error {
	return s.Socket.Receive(func(packet []byte, from udp.Route, waited time.Duration) {
		s.packets.Add(1)
		take(packet, from, waited)
	})
}

// TestLoad is a measurement, and runs only when asked. This process is the
// coordinator alone; another has the branches and their links.
//
//	go test ./internal/transport/link -exec 'taskset -c 0,1' -v -run 'Load$' -cpu 2 -load -branch-cores 2-7 -every 200ms
func TestLoad(t *testing.T) {
	if *loadTarget != "" {
		playBranches(t)
	} else if !*measureLoad {
		t.Skip("needs -load")
	}
	folder := t.TempDir()
	authority, socket := must(pki.Init(folder)), &countingSocket{Socket: must(udp.Open(":0"))}
	listener := must(listen(socket, ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return *loadKbps, nil },
	}))
	defer listener.Close()
	target := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), udp.RouteTo(socket.LocalAddr()).Remote.Port())
	args := append(slices.Clone(os.Args), "-test.cpu=6", "-load-target", target.String()+" "+folder)
	if *loadCores != "" {
		args = append([]string{"taskset", "-c", *loadCores}, args...)
	}
	branches := exec.Command(args[0], args[1:]...)
	branches.Stderr = os.Stderr
	stop := must(branches.StdinPipe())
	must(0, branches.Start())
	defer branches.Wait()
	defer stop.Close()

	phase := func(name string, calls float64, run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start, cpu, packets := time.Now(), cpuTime(), socket.packets.Load()
		run()
		took := time.Since(start).Seconds()
		cpu, packets = cpuTime()-cpu, socket.packets.Load()-packets
		runtime.ReadMemStats(&after)
		t.Logf("%s: %.1f s at %.3f cores and %.0f packets a second", name, took, cpu.Seconds()/took, float64(packets)/took)
		if calls > 0 {
			t.Logf("a call: %.1f µs, %.2f packets, %.1f allocations of %.0f bytes in all", 1e6*cpu.Seconds()/calls, float64(packets)/calls,
				float64(after.Mallocs-before.Mallocs)/calls, float64(after.TotalAlloc-before.TotalAlloc)/calls)
		}
	}
	conns := []*Conn{must(listener.Accept(t.Context()))}
	phase("connecting", 0, func() {
		for len(conns) < *waveLinks {
			conns = append(conns, must(listener.Accept(t.Context())))
		}
	})
	time.Sleep(*waveWarm)
	live := liveMegabytes()
	phase("idle", 0, func() { time.Sleep(2 * beatEvery) })
	slices.SortFunc(conns, func(a, b *Conn) int { return cmp.Compare(b.Stats().RTT, a.Stats().RTT) })
	waits := make([]time.Duration, *waveCount)
	phase("waves", float64(len(waits)*len(conns)), func() {
		if *loadProfile != "" {
			must(0, pprof.StartCPUProfile(must(os.Create(*loadProfile))))
			defer pprof.StopCPUProfile()
		}
		sendWaves(t, conns, waits)
	})
	slices.Sort(waits)
	t.Logf("wait: median %v, worst %v; %d goroutines and %d MB live; %d packets dropped",
		waits[len(waits)/2], waits[len(waits)-1], runtime.NumGoroutine(), live, socket.Dropped())
}

// loadReplies has every reply as a prefix.
func loadReplies() []byte { return noise(1, 1<<20) }

// sendWaves calls at uneven times and with uneven sizes. Each wave leaves as the scheduler sends it through a port of the default size.
func sendWaves(t *testing.T, conns []*Conn, waits []time.Duration) {
	const burst, burstEvery = 125, 2500 * time.Microsecond
	var waves sync.WaitGroup
	random, replies := rand.New(rand.NewPCG(*waveSeed, 1)), loadReplies()
	var prefetchers []func()
	for _, c := range conns {
		prefetchers = append(prefetchers, c.Prefetcher())
	}
	for i := range waits {
		start, size := time.Now(), int(*loadBytes*math.Exp(0.6*random.NormFloat64()))
		var done atomic.Int64
		waves.Add(1)
		request := Request{Body: order(size/3, 1, size), Deliver: func(reply []byte, err error) {
			if err != nil || !bytes.Equal(reply, replies[:size]) {
				t.Errorf("a reply of %d bytes is wrong; error %v", len(reply), err)
			}
			if done.Add(1) == int64(len(conns)) {
				waits[i] = time.Since(start).Round(time.Millisecond)
				waves.Done()
			}
		}}
		for j, c := range conns {
			if j%burst == 0 {
				time.Sleep(time.Until(start.Add(time.Duration(j/burst) * burstEvery)))
			}
			prefetchers[j]()
			c.Call(context.Background(), request)
		}
		time.Sleep(time.Until(start.Add(time.Duration((0.5 + random.Float64()) * float64(*waveEvery)))))
	}
	waves.Wait()
}

// playBranches serves until its standard input ends. The branches share a port, each at an address of its own. With a
// socket each, the coordinator would pay for waking them, since the sender of a packet on loopback also delivers it.
func playBranches(t *testing.T) {
	target, folder, _ := strings.Cut(*loadTarget, " ")
	port, random, replies := must(udp.Open("0.0.0.0:0")), rand.New(rand.NewPCG(*waveSeed, 0)), loadReplies()
	port.Gather(time.Millisecond)
	handler := serveFunc(func(_ context.Context, request []byte, send func([]byte) error) error {
		time.Sleep(rand.N(10 * time.Millisecond))
		return send(replies[:binary.BigEndian.Uint32(request[4:])])
	})
	authority, sockets := must(pki.Open(folder)), map[netip.Addr]*sharedSocket{}
	for i, addr := 0, netip.MustParseAddr("127.1.0.1"); i < *waveLinks; i, addr = i+1, addr.Next() {
		shape := referenceLink(i, random)
		shape.Kbps, shape.UpKbps = *loadKbps, 0
		sockets[addr] = &sharedSocket{port: port, addr: addr, shape: shape, link: netmodel.NewLink(*waveSeed, i), origin: time.Now(),
			up: make(chan travelling, 256), down: make(chan travelling, 256)}
	}
	go port.Receive(func(packet []byte, from udp.Route, _ time.Duration) {
		if s := sockets[from.Local]; s != nil {
			s.enter(&s.link.Down, s.down, packet, from)
		}
	})
	for _, s := range sockets {
		identity := must(pki.Load(must(authority.Issue(s.addr.String(), pki.DefaultLifetime))))
		config := DialConfig{Identity: identity, Coordinators: []string{target}, NewHandler: func() Handler { return handler }}
		go s.carryUp()
		go func() { _ = dial(t.Context(), fixed(s), config) }()
		time.Sleep(time.Millisecond)
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	syscall.Exit(0)
}

// A sharedSocket is one branch's address on a port, behind the model of its link.
type sharedSocket struct {
	net.PacketConn // nil: a branch uses only the methods below
	port           udp.Socket
	addr           netip.Addr
	shape          netmodel.Shape
	origin         time.Time
	up, down       chan travelling

	mu   sync.Mutex
	link *netmodel.Link
}

type travelling struct {
	udp.Datagram
	due time.Time
}

func (s *sharedSocket) enter(line *netmodel.Line, way chan travelling, packet []byte, peer udp.Route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if due, ok := line.Enter(s.shape, time.Since(s.origin), len(packet)); ok && len(way) < cap(way) {
		way <- travelling{udp.Datagram{Data: slices.Clone(packet), Peer: peer}, s.origin.Add(due)}
	}
}

func (s *sharedSocket) carryUp() {
	for p := range s.up {
		time.Sleep(time.Until(p.due))
		s.port.Send(p.Data, p.Peer)
	}
}

func (s *sharedSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	p := <-s.down
	if p.Data == nil {
		return 0, nil, net.ErrClosed
	}
	time.Sleep(time.Until(p.due))
	return copy(b, p.Data), net.UDPAddrFromAddrPort(p.Peer.Remote), nil
}

func (s *sharedSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.enter(&s.link.Up, s.up, b, udp.Route{Remote: udp.RouteTo(to).Remote, Local: s.addr})
	return len(b), nil
}

func (s *sharedSocket) LocalAddr() net.Addr { return &net.UDPAddr{IP: s.addr.AsSlice()} }

// Close ends the present reader. The socket then serves the next dial.
func (s *sharedSocket) Close() error {
	s.down <- travelling{}
	return nil
}
