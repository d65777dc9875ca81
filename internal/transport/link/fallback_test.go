package link

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// fallsBackWithin is what the manual promises.
const fallsBackWithin = 30 * time.Second

// A firewalled is a testbed with TCP, and a firewall that stops only UDP.
type firewalled struct {
	*testbed
	shape    shape
	listener atomic.Pointer[Listener]
	file     string
	identity *pki.Identity
	// tcp is the two ways of the same link as TCP has them.
	tcpUp, tcpDown line
	noTCP          atomic.Bool
	// forgotten is set to make the newest TCP connection carry nothing more.
	forgotten atomic.Pointer[atomic.Bool]
}

func behindFirewall(t *testing.T, s shape, test func(*testing.T, *firewalled)) {
	t.Parallel()
	simulate(t, s, func(t *testing.T, bed *testbed) {
		f := &firewalled{testbed: bed, shape: s, file: filepath.Join(t.TempDir(), "addresses.json")}
		s.queue = time.Hour // TCP loses nothing
		f.tcpUp.shape, f.tcpUp.random = s, rand.New(rand.NewPCG(3, 3))
		f.tcpDown.shape, f.tcpDown.random = s, rand.New(rand.NewPCG(4, 4))
		f.identity = must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime))))
		f.listener.Store(bed.listen(1))
		test(t, f)
	})
}

// limit has the link drop UDP packets that are longer than so many bytes on the wire, each way.
func (f *firewalled) limit(up, down int) {
	for line, mtu := range map[*line]int{&f.up: up, &f.down: down} {
		s := f.shape
		s.drop = func(size int) bool { return size > mtu }
		line.set(s)
	}
}

type tcpEnd struct{ net.Conn }

func (tcpEnd) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

// pump carries one way of a TCP connection over a line, with TCP's headers, and its acknowledgements over the other.
func pump(from, to net.Conn, over, back *line, forgotten *atomic.Bool) {
	const tcpHeaders = 52
	arrived := make(chan []byte, 1<<12)
	go func() {
		defer to.Close()
		for data := <-arrived; len(data) > 0; data = <-arrived {
			back.carry(tcpHeaders, func() {})
			_, _ = to.Write(data)
		}
	}()
	for n := 1; n > 0; {
		data := make([]byte, 1448)
		n, _ = from.Read(data)
		data = data[:n]
		if n > 0 && forgotten.Load() {
			continue
		}
		over.carry(n+tcpHeaders, func() { arrived <- data })
	}
}

func (f *firewalled) connectTCP(ctx context.Context, _ string) (net.Conn, error) {
	if f.noTCP.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(2 * f.shape.delay)
	forgotten := new(atomic.Bool)
	f.forgotten.Store(forgotten)
	branch, near := net.Pipe()
	far, coordinator := net.Pipe()
	go pump(near, far, &f.tcpUp, &f.tcpDown, forgotten)
	go pump(far, near, &f.tcpDown, &f.tcpUp, forgotten)
	go f.listener.Load().ServeStream(tcpEnd{coordinator}, func() {}, func() {})
	return tcpEnd{branch}, nil
}

// start runs the branch until the test ends, or it is stopped.
func (f *firewalled) start(others ...string) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var opened atomic.Int32
	var running sync.WaitGroup
	running.Go(func() {
		must(0, dial(ctx, func() (net.PacketConn, error) {
			return f.open(branchPort+int(opened.Add(1)), &f.up), nil
		}, DialConfig{
			Identity: f.identity, Coordinators: append([]string{"127.0.0.1:1"}, others...), AddressFile: f.file,
			NewHandler: func() Handler { return serveFunc(supply) }, streams: &stream.Dialer{Connect: f.connectTCP},
		}))
	})
	stop = func() {
		cancel()
		running.Wait()
		time.Sleep(time.Minute) // for streams to end
	}
	f.t.Cleanup(stop)
	return stop
}

// expect returns the next connection, which must come by some transport within some time.
func (f *firewalled) expect(transport string, within time.Duration) *Conn {
	f.t.Helper()
	began := time.Now()
	c := f.accept(f.listener.Load())
	f.t.Logf("%s after %v", c.Transport(), time.Since(began))
	if c.Transport() != transport || time.Since(began) > within {
		f.t.Fatalf("want %s within %v", transport, within)
	}
	return c
}

func (f *firewalled) expectNoOther(wait time.Duration) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), wait)
	defer cancel()
	if c, err := f.listener.Load().Accept(ctx); err == nil {
		f.t.Fatal("the branch has connected again, by", c.Transport())
	}
}

var firewalls = []struct {
	name      string
	up, down  int
	transport string
}{
	{"no UDP", 0, 0, udp.TransportTCP},
	{"no UDP back", 1500, 0, udp.TransportTCP},
	{"only the shortest", 300, 300, udp.TransportTCP},
	{"MTU 1200", 1200, 1200, udp.TransportSplit},
	{"MTU 700", 700, 700, udp.TransportSplit},
	{"only full packets are lost going up", 1232, 1500, udp.TransportSplit},
	{"only full packets are lost coming down", 1500, 1232, udp.TransportSplit},
}

func TestABranchGetsPastAFirewallThatWasThereAtItsStart(t *testing.T) {
	t.Parallel()
	for _, firewall := range firewalls {
		t.Run(firewall.name, func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				f.limit(firewall.up, firewall.down)
				stop, began := f.start(), time.Now()
				if min(firewall.up, firewall.down) == 1232 {
					f.expect(udp.TransportUDP, 3*time.Second) // a handshake's packets pass
				}
				c := f.expect(firewall.transport, fallsBackWithin-time.Since(began))
				fetch(t, c, Request{Body: order(20*maxShard, 1, 20*maxShard)})
				f.expectNoOther(10 * time.Minute)
				stop()
				f.start()
				f.expect(firewall.transport, 4*time.Second)
			})
		})
	}
}

func TestABranchFallsBackAndReturnsWithoutLosingACall(t *testing.T) {
	t.Parallel()
	for _, firewall := range firewalls {
		t.Run(firewall.name, func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				f.start()
				first := f.expect(udp.TransportUDP, 3*time.Second)
				f.expectNoOther(time.Minute)
				f.limit(firewall.up, firewall.down)
				stuck := first.Call(t.Context(), Request{Body: order(4*maxShard, 1, 4*maxShard)})
				c := f.expect(firewall.transport, fallsBackWithin)
				stuck.Cancel()
				first.Retire()
				f.expectNoOther(5 * time.Minute)

				// This call outlasts the return.
				f.limit(1500, 1500)
				var long sync.WaitGroup
				long.Go(func() { fetch(t, c, Request{Body: order(80, 80, 10_000), Paged: true, Priority: Ordinary}) })
				last := f.expect(udp.TransportUDP, mostReturnWait+10*time.Second)
				c.Retire()
				if c.Err() != nil {
					t.Fatal("the old connection has ended before its call:", c.Err())
				}
				fetch(t, last, familiar())
				long.Wait()
				f.expectNoOther(5 * time.Minute)
				if c.Err() == nil {
					t.Error("the old connection is still open")
				}
			})
		})
	}
}

// Otherwise a whole fleet would come back by TCP after its coordinator's restart.
func TestACutOrLossyLinkKeepsToUDP(t *testing.T) {
	behindFirewall(t, slowest.losing(0.05), func(t *testing.T, f *firewalled) {
		f.tcpUp.shape.loss, f.tcpDown.shape.loss = 0, 0
		f.start()
		c := f.expect(udp.TransportUDP, time.Minute)
		for range 20 {
			fetch(t, c, Request{Body: order(80, 1, 100_000), Priority: Ordinary})
		}
		f.expectNoOther(time.Second)
		f.shape = slowest
		for seconds := 21; seconds < 60; seconds += 3 {
			f.limit(0, 0)
			f.noTCP.Store(true)
			time.Sleep(time.Duration(seconds) * time.Second)
			f.limit(1500, 1500)
			f.noTCP.Store(false)
			f.expect(udp.TransportUDP, 10*time.Second)
			f.expectNoOther(30 * time.Second)
		}
	})
}

func TestAStreamKeepsToTheShareWithItsOwnBytes(t *testing.T) {
	for name, request := range map[string]Request{
		"small": familiar(), "long replies": {Body: order(80, 1, 30_000), Priority: Ordinary}, "long requests": {Body: order(30_000, 1, 10), Priority: Ordinary},
	} {
		t.Run(name, func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				f.limit(0, 0)
				f.start()
				f.expectShare(request)
			})
		})
	}
}

// expectShare has many askers make a call on the next stream, which must use most of its share and no more.
func (f *firewalled) expectShare(request Request) {
	t := f.t
	began, c := time.Now(), f.expect(udp.TransportTCP, fallsBackWithin)
	var askers sync.WaitGroup
	for range 20 {
		askers.Go(func() {
			for time.Since(began) < 3*time.Minute && !t.Failed() {
				fetch(t, c, request)
			}
		})
	}
	askers.Wait()
	allowance := slowest.kbps * bytesPerKbit * int(shareWindow.Seconds()) / 2
	most := max(f.tcpUp.busiest(began, shareWindow), f.tcpDown.busiest(began, shareWindow))
	if most > allowance || most < allowance*3/4 {
		t.Errorf("the busier way had %d bytes in a window, of an allowance of %d", most, allowance)
	}
}

// A long test would all be delivered, and on a link that the roster overrates it would pass the share.
func TestAStreamMakesNoLongTest(t *testing.T) {
	behindFirewall(t, fastest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		began, c := time.Now(), f.expect(udp.TransportTCP, fallsBackWithin)
		time.Sleep(2 * time.Minute)
		if kbps, _ := c.Measured(); kbps != float64(slowest.kbps) || c.Stats().Untested || f.tcpUp.busiest(began, time.Hour) > 40<<10 {
			t.Errorf("it has %v Kb/s and %+v after %d bytes", kbps, c.Stats(), f.tcpUp.busiest(began, time.Hour))
		}
		f.limit(1500, 1500)
		c = f.expect(udp.TransportUDP, 2*mostReturnWait)
		time.Sleep(time.Minute)
		if kbps, _ := c.Measured(); kbps != float64(fastest.kbps) {
			t.Errorf("back on UDP it has %v Kb/s", kbps)
		}
	})
}

func TestAStreamCarriesNoParity(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		c := f.expect(udp.TransportTCP, fallsBackWithin)
		time.Sleep(time.Minute)
		began := time.Now()
		fetch(t, c, Request{Body: order(80, 1, 1000)})
		time.Sleep(time.Second)
		if sent := f.tcpUp.busiest(began, time.Minute); sent >= 2000 {
			t.Errorf("a reply of 1,000 bytes took %d", sent)
		}
	})
}

func TestABranchOnAStreamComesBackAfterItsCoordinatorsRestart(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		f.expect(udp.TransportTCP, fallsBackWithin)
		time.Sleep(time.Minute)
		f.listener.Load().Close()
		time.Sleep(time.Minute)
		f.listener.Store(f.listen(1))
		fetch(t, f.expect(udp.TransportTCP, 10*time.Second), familiar())
	})
}

func TestAStreamThatANATHasForgottenIsReplacedBeforeItTimesOut(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		f.expect(udp.TransportTCP, fallsBackWithin)
		time.Sleep(time.Minute)
		f.forgotten.Load().Store(true)
		fetch(t, f.expect(udp.TransportTCP, 15*time.Second), familiar())
		f.expectNoOther(5 * time.Minute)
	})
}

func TestAStrangersStreamIsClosed(t *testing.T) {
	behindFirewall(t, lan, func(t *testing.T, f *firewalled) {
		s, _, err := stream.Dialer{Connect: f.connectTCP}.Dial(t.Context(), "127.0.0.1:1", []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")})
		must(0, err)
		began := time.Now()
		go s.Receive(func([]byte) {})
		for s.Context().Err() == nil && time.Since(began) < time.Hour {
			s.Send(noise(1, 100))
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took > strangersStreamLasts+2*time.Second {
			t.Errorf("it lasted for %v", took)
		}
		time.Sleep(time.Minute)
	})
}

func TestHalvesAreJoinedInAnyOrderAndFewAreKept(t *testing.T) {
	c, from := new(carrier), udp.Route{Remote: netip.MustParseAddrPort("127.0.0.1:1")}
	other := udp.Route{Remote: netip.MustParseAddrPort("127.0.0.1:2")}
	if c.join(halfID{from, 7, typeSecondHalf}, []byte("cd")) != nil || c.join(halfID{other, 7, typeFirstHalf}, []byte("xx")) != nil {
		t.Error("halves from two senders were joined")
	}
	if got := c.join(halfID{from, 7, typeFirstHalf}, []byte("ab")); string(got) != "abcd" {
		t.Errorf("got %q", got)
	}
	for number := range uint16(5 * keptHalves) {
		c.join(halfID{other, number, typeFirstHalf}, []byte("xx"))
	}
	if kept := len(c.newer) + len(c.older); kept > 2*keptHalves {
		t.Errorf("%d halves are kept", kept)
	}
}

func TestAddressesOutlastDNSAndARestart(t *testing.T) {
	simulate(t, lan, func(t *testing.T, _ *testbed) {
		const name = "hq.example:7070"
		file, first, second := filepath.Join(t.TempDir(), "addresses.json"), netip.MustParseAddrPort("192.0.2.1:7070"), netip.MustParseAddrPort("192.0.2.2:7070")
		// open returns the book of a new process, whose DNS takes so long to give these addresses, or to fail.
		open := func(takes time.Duration, addrs ...netip.AddrPort) *addressBook {
			b := openAddressBook(file, slog.New(slog.DiscardHandler))
			b.lookUp = func(context.Context, string) ([]netip.AddrPort, error) {
				time.Sleep(takes)
				if len(addrs) == 0 {
					return nil, errors.New("no DNS")
				}
				return addrs, nil
			}
			return b
		}
		expect := func(b *addressBook, want ...netip.AddrPort) {
			t.Helper()
			began := time.Now()
			got, err := b.resolve(t.Context(), name)
			if !slices.Equal(got, want) || (err != nil) != (len(want) == 0) || time.Since(began) > lookupPatience {
				t.Fatalf("got %v and %v after %v, want %v", got, err, time.Since(began), want)
			}
		}
		expect(open(0))
		b := open(0, first)
		expect(b, first)
		b.remember(name, udp.Route{Remote: first})
		expect(open(0), first)
		expect(open(20*time.Second), first)

		// An answer that has led nowhere replaces nothing, and a slow one serves the next dial.
		b = open(5*time.Second, second)
		expect(b, first)
		time.Sleep(5 * time.Second)
		expect(b, second, first)
		b.remember(name, udp.Route{Remote: first})
		expect(open(0), first)
		b.remember(name, udp.Route{Remote: second})
		expect(open(0), second)

		for _, damaged := range []string{"", "null", `{"` + name + `": {"addresses": ["x"]}}`, `{"` + name + `": {"addresses": [""]}}`} {
			must(0, os.WriteFile(file, []byte(damaged), 0o600))
			expect(open(0))
			b = open(0, first)
			expect(b, first)
			b.remember(name, udp.Route{Remote: first})
			expect(open(0), first)
		}
		time.Sleep(time.Minute)
	})
}
