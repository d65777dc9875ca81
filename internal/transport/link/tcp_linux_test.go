//go:build e2e

package link

import (
	"context"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/pki"
)

// This shows what Treetop and the kernel's TCP do to each other on one link. It is off because it needs a network namespace and a
// minute of real time. Turn it on after a change to the pace or the rate. It has no gain of its own; journal 464 has what it showed.
var (
	besideTCP  = flag.Duration("tcp", 0, "measure links beside real TCP for so long; run under 'unshare -rn'")
	tcpKbps    = flag.Int("tcp-kbps", 128, "the links' rate")
	tcpRTT     = flag.Duration("tcp-rtt", 600*time.Millisecond, "their round trip")
	tcpPolicer = flag.Int("tcp-policer", 0, "the bytes of their policer's bucket; 0 for a queue")
)

// A tunnel carries the kernel's own packets over modelled links. Link n has a shop at 10.0.0.2n and its headquarters at the next address,
// and each reaches the other at 10.0.1.x. The tunnel swaps the third bytes of a packet's addresses, which leaves its checksums right.
type tunnel struct {
	mu     sync.Mutex
	shapes map[byte]netmodel.Shape
	links  map[byte]*netmodel.Link
}

func ip(args string) {
	if out, err := exec.Command("ip", strings.Fields(args)...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("ip %s: %s", args, out))
	}
}

func openTunnel(t *testing.T) *tunnel {
	if len(must(net.Interfaces())) > 1 {
		t.Fatal("this needs a network namespace of its own: give -exec 'unshare -rn'")
	}
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq("shops"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	ip("link set lo up")
	ip("link set shops up")
	n, device, origin := &tunnel{shapes: map[byte]netmodel.Shape{}, links: map[byte]*netmodel.Link{}}, os.NewFile(uintptr(fd), "tun"), time.Now()
	type flying struct {
		due    time.Duration
		packet []byte
	}
	var lines [256]chan flying
	for i := range lines {
		lines[i] = make(chan flying, 4096)
		go func() {
			for f := range lines[i] {
				time.Sleep(f.due - time.Since(origin))
				must(device.Write(f.packet))
			}
		}()
	}
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			packet := slices.Clone(buffer[:must(device.Read(buffer))])
			if packet[0]>>4 != 4 {
				continue
			}
			packet[14], packet[18] = packet[18], packet[14]
			from := packet[15]
			n.mu.Lock()
			line := []*netmodel.Line{&n.links[from/2].Up, &n.links[from/2].Down}[from%2]
			due, ok := line.Enter(n.shapes[from/2], time.Since(origin), len(packet)-netmodel.HeaderBytes)
			n.mu.Unlock()
			if ok {
				lines[from] <- flying{due, packet}
			}
		}
	}()
	return n
}

// add returns the address of a new link's headquarters, and that by which its shop reaches it.
func (n *tunnel) add(shape netmodel.Shape) (own, remote string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := byte(len(n.links) + 1)
	n.shapes[i], n.links[i] = shape, netmodel.NewLink(1, int(i))
	for _, host := range []byte{2 * i, 2*i + 1} {
		ip(fmt.Sprintf("addr add 10.0.0.%d dev shops", host))
		ip(fmt.Sprintf("route add 10.0.1.%d dev shops src 10.0.0.%d", host^1, host))
	}
	return fmt.Sprintf("10.0.0.%d", 2*i+1), fmt.Sprintf("10.0.1.%d", 2*i+1)
}

// connectTCP returns the shop's end and the headquarters' end of a connection.
func connectTCP(own, remote, control string) (shop, headquarters net.Conn) {
	l := must(net.Listen("tcp", own+":0"))
	defer l.Close()
	d := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			must(0, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control))
		})
	}}
	shop = must(d.Dial("tcp", net.JoinHostPort(remote, fmt.Sprint(l.Addr().(*net.TCPAddr).Port))))
	return shop, must(l.Accept())
}

type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) time(run func()) {
	start := time.Now()
	run()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(start))
}

func (w *waits) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.all) == 0 {
		return "-"
	}
	slices.Sort(w.all)
	at := func(percent int) float64 { return w.all[(len(w.all)-1)*percent/100].Seconds() }
	return fmt.Sprintf("%.2f/%.2f/%.2f/%.2f", at(50), at(90), at(99), at(100))
}

// A shop is a case, and what all its runs have shown.
type shop struct {
	shape          netmodel.Shape
	upload, branch string

	tills, small                     waits
	uploaded, replied, looks, slowed atomic.Int64
}

// TestBesideTCP is a measurement, and runs only when asked. Each shop has a till, which sends 300 bytes and awaits their echo once a
// second, and may have an upload. Its branch is off; or starts meanwhile; or gets two small calls a second; or those and all
// the large ones that it can take. For comparison, a second upload takes its place.
//
//	go test -tags e2e ./internal/transport/link -exec 'unshare -rn' -v -run BesideTCP -tcp 1m
func TestBesideTCP(t *testing.T) {
	if *besideTCP == 0 {
		t.Skip("give -tcp to measure links beside TCP")
	}
	const runs = 6
	n, authority := openTunnel(t), must(pki.Init(t.TempDir()))
	identity := must(pki.Load(must(authority.Issue("b0", time.Hour))))
	var running sync.WaitGroup
	var shops []*shop
	for _, upload := range []string{"none", "cubic", "bbr", "95%"} {
		for _, branch := range []string{"off", "start", "small", "large", "cubic"} {
			shape := netmodel.Shape{Kbps: *tcpKbps, RTT: *tcpRTT, Bucket: *tcpPolicer, Policed: *tcpPolicer > 0, Loss: 0.001}
			s := &shop{shape: shape, upload: upload, branch: branch}
			shops = append(shops, s)
			for range runs {
				own, remote := n.add(shape)
				running.Go(func() { s.run(t.Context(), authority, identity, own, remote) })
			}
		}
	}
	running.Wait()
	t.Log("Waits are seconds: the median, p90, p99 and worst.")
	for _, s := range shops {
		percent := runs * float64(s.shape.Kbps) * bytesPerKbit * besideTCP.Seconds() / 100
		t.Logf("upload %-5s branch %-5s: till %s; upload %2.0f%%; branch %2.0f%%; small calls %s; slowed %d%% of the time", s.upload, s.branch,
			&s.tills, float64(s.uploaded.Load())/percent, float64(s.replied.Load())/percent, &s.small, 100*s.slowed.Load()/max(s.looks.Load(), 1))
	}
}

func (s *shop) run(ctx context.Context, authority *pki.Authority, identity *pki.Identity, own, remote string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := must(Listen(own+":0", ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return s.shape.Kbps, nil },
	}))
	defer l.Close()
	start := func() {
		_, port, _ := net.SplitHostPort(l.Addr().String())
		_ = Dial(ctx, DialConfig{Identity: identity, Coordinators: []string{remote + ":" + port}, NewHandler: func() Handler { return serveFunc(supply) }})
	}
	var c *Conn
	if s.branch == "small" || s.branch == "large" {
		go start()
		c = must(l.Accept(ctx))
	}
	till, echoes := connectTCP(own, remote, "cubic")
	defer till.Close()
	go io.Copy(echoes, echoes)
	time.Sleep(5*time.Second + rand.N(time.Second))
	rate := float64(s.shape.Kbps) * bytesPerKbit
	var measuring atomic.Bool
	defer measuring.Store(false)
	upload := func(kind string, count *atomic.Int64) {
		from, to := connectTCP(own, remote, strings.Replace(kind, "95%", "cubic", 1))
		context.AfterFunc(ctx, func() { _, _ = from.Close(), to.Close() })
		go sendUpload(from, kind == "95%", rate)
		for b, n, err := make([]byte, 1<<16), 0, error(nil); err == nil; count.Add(int64(n * bit(measuring.Load()))) {
			n, err = to.Read(b)
		}
	}
	if s.upload != "none" {
		go upload(s.upload, &s.uploaded)
	}
	time.Sleep(shareWindow)
	measuring.Store(true)
	go func() {
		for b, err := make([]byte, 300), error(nil); err == nil; time.Sleep(time.Second) {
			s.tills.time(func() {
				_, _ = till.Write(b)
				_, err = io.ReadFull(till, b)
			})
		}
	}()
	switch s.branch {
	case "start":
		go start()
	case "cubic":
		go upload("cubic", &s.replied)
	case "large":
		for range 2 {
			go func() {
				for ctx.Err() == nil && c.Err() == nil {
					reply, _ := c.Call(ctx, Request{Body: order(80, 1, int(rate)), Priority: Ordinary}).Next(ctx)
					s.replied.Add(int64(len(reply)))
				}
			}()
		}
	}
	for end := time.Now().Add(*besideTCP); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if c != nil {
			stats := c.Stats()
			s.looks.Add(1)
			s.slowed.Add(int64(bit(stats.Slowed || stats.Silent)))
			go s.small.time(func() { _, _ = c.Call(ctx, Request{Body: order(40, 1, 100)}).Next(ctx) })
		}
	}
}

// sendUpload writes as fast as it can, or else offers 95% of a rate with its headers.
func sendUpload(to net.Conn, steady bool, rate float64) {
	const segment = netmodel.MTU - 52
	next := time.Now()
	for b, err := make([]byte, segment), error(nil); err == nil; _, err = to.Write(b) {
		if steady {
			next = next.Add(airtime(netmodel.MTU, 0.95*rate))
			time.Sleep(time.Until(next))
		}
	}
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
