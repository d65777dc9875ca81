package link

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// until returns how long it took for a condition to hold.
func until(t *testing.T, condition func() bool) time.Duration {
	t.Helper()
	start := time.Now()
	for !condition() {
		time.Sleep(20 * time.Millisecond)
		if time.Since(start) > time.Minute {
			t.Fatal("still waiting after a minute")
		}
	}
	return time.Since(start)
}

func TestACutEitherWayIsSilence(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for i := range 12 {
			time.Sleep(10*time.Second + time.Duration(i)*170*time.Millisecond)
			[]*line{&bed.up, &bed.down}[i%2].set(slowest.losing(1))
			if took := until(t, func() bool { return c.Stats().Silent }); took > 5*time.Second {
				t.Errorf("silence was noticed after %v", took)
			}
			call := c.Call(t.Context(), familiar())
			time.Sleep(5 * time.Second)
			bed.set(slowest)
			if took := until(t, func() bool { return !c.Stats().Silent }); took > 1300*time.Millisecond {
				t.Errorf("the end of silence was noticed after %v", took)
			}
			if _, err := call.Next(t.Context()); err != nil {
				t.Errorf("a call made during the cut: %v", err)
			}
		}
	})
}

func TestLossIsNotSilence(t *testing.T) {
	t.Parallel()
	simulate(t, slowest.losing(0.1), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for range time.Hour / (100 * time.Millisecond) {
			time.Sleep(100 * time.Millisecond)
			if c.Stats().Silent {
				t.Fatal("a false alarm")
			}
		}
		if _, loss := c.Measured(); loss < 0.05 || loss > 0.15 {
			t.Errorf("a loss of 0.1 is thought to be %v", loss)
		}
	})
}

func TestMeasuredFiguresAreNotGuesses(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		c := bed.accept(l)
		if kbps, loss := c.Measured(); kbps != 0 || loss != 0 {
			t.Errorf("a new link has %v Kb/s and a loss of %v", kbps, loss)
		}
		time.Sleep(30 * time.Second)
		if kbps, loss := c.Measured(); kbps != float64(slowest.kbps) || loss != 0 {
			t.Errorf("a clean link has %v Kb/s and a loss of %v", kbps, loss)
		}
		bed.set(slowest.losing(0.1))
		time.Sleep(time.Hour)
		if _, loss := c.Measured(); loss < 0.05 || loss > 0.15 {
			t.Errorf("a loss of 0.1 is measured as %v", loss)
		}
	})
}

type countingHandler struct {
	serveFunc
	open *atomic.Int32
}

func (h countingHandler) Close() { h.open.Add(-1) }

func TestALongCutEndsTheConnection(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		var open atomic.Int32
		l := bed.listen(1)
		bed.dial(1, func() Handler { open.Add(1); return countingHandler{supply, &open} })
		c := bed.accept(l)
		calls := []*Call{c.Call(t.Context(), Request{Body: order(8, 1, 1e6), Paged: true}), c.Call(t.Context(), Request{Body: order(8, 1, 1e6)})}
		time.Sleep(5 * time.Second)
		bed.set(slowest.losing(1))
		time.Sleep(10 * time.Minute)
		for _, call := range append(calls, c.Call(t.Context(), familiar())) {
			if _, err := call.Next(t.Context()); !errors.Is(err, ErrClosed) {
				t.Errorf("a call ended with %v", err)
			}
		}
		if n := open.Load(); n != 0 {
			t.Errorf("%d handlers are open", n)
		}
		bed.set(slowest)
		healed := time.Now()
		fetch(t, bed.accept(l), familiar())
		if time.Since(healed) > 25*time.Second {
			t.Errorf("the branch was back after %v", time.Since(healed))
		}
	})
}

func TestBranchesFindARestartedCoordinator(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		bed.connect(supply)
		for i := range 5 {
			killed := time.Now()
			fetch(t, bed.accept(bed.listen(1)), familiar())
			if time.Since(killed) > 7*time.Second {
				t.Errorf("the first call after a restart ended after %v", time.Since(killed))
			}
			time.Sleep(10*time.Second + time.Duration(i)*400*time.Millisecond)
		}
	})
}

func TestANATMayMoveTheBranch(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		bed.move(bed.branch, branchPort+1)
		time.Sleep(15 * time.Second)
		if took := fetch(t, c, Request{Body: order(150e3, 1, 100)}); took > 1500*time.Millisecond || c.Stats().Silent {
			t.Errorf("after the move a call took %v, with stats %+v", took, c.Stats())
		}
	})
}

func TestARefusedBranchBacksOffAndTriesAgain(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var tries atomic.Int32
		start := time.Now()
		bed.admit = func(name string, _ *x509.Certificate) (int, error) {
			tries.Add(1)
			if time.Since(start) < 100*time.Second {
				return 0, errors.New("not on the roster")
			}
			return 128, nil
		}
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		if c := bed.accept(l); c.Name() != "b0" || time.Since(start) < 100*time.Second || tries.Load() > 50 {
			t.Errorf("%q was admitted after %v and %d tries", c.Name(), time.Since(start), tries.Load())
		}
	})
}

func TestASecondAddressOfOneCoordinatorIsKeptInReserve(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		listeners := []*Listener{bed.listen(1), bed.listen(2)}
		bed.dial(2, func() Handler { return serveFunc(supply) })
		older, newer := bed.accept(listeners[0]), bed.accept(listeners[1])
		time.Sleep(time.Second)
		older.Retire()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := listeners[0].Accept(ctx); err == nil {
			t.Fatal("the address that was pushed out dialled again")
		}
		newer.Close("its path has failed")
		fetch(t, bed.accept(listeners[0]), familiar())
	})
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		old := bed.accept(l)
		must(bed.authority.Issue("b0", time.Hour))
		renewed := bed.accept(l)
		if old.Err() != nil || renewed.Certificate().Equal(old.Certificate()) {
			t.Errorf("want a new certificate before the old connection ends, which is: %v", old.Err())
		}
		<-old.Done()
		fetch(t, renewed, familiar())
		time.Sleep(time.Hour)
		if renewed.Err() == nil {
			t.Error("a connection outlived its certificate")
		}
	})
}

func TestVersions(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		identity := must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
		target := bed.newTarget(identity, bed.open(branchPort, &bed.up), supply)
		connectTo := func(addr string, versions ...string) (*server, error) {
			target.addr, target.tls.NextProtos = addr, versions
			return target.connect(t.Context(), nil)
		}
		if _, err := connectTo("127.0.0.1:1", "treetop/99"); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("with no version in common: %v", err)
		}
		// An older branch knows nothing of this, so it must be told.
		old := must(identity.ClientTLS())
		old.NextProtos = protocols[1:]
		q, err := target.transport.Dial(t.Context(), udp.RouteTo(l.Addr()), old, quicConfig())
		if err == nil {
			<-q.Context().Done()
			err = context.Cause(q.Context())
		}
		if !strings.Contains(err.Error(), "upgrade the branch") {
			t.Errorf("an older branch is told: %v", err)
		}
		oldServer, oldTransport := must(l.config.Identity.ServerTLS()), &quic.Transport{Conn: bed.open(2, &bed.down)}
		defer oldTransport.Close()
		oldServer.NextProtos = protocols[1:]
		must(oldTransport.Listen(oldServer, quicConfig()))
		if _, err := connectTo("127.0.0.1:2", protocols...); err == nil || !strings.Contains(err.Error(), "upgrade the coordinator") {
			t.Errorf("with an older coordinator: %v", err)
		}
		s := must(connectTo("127.0.0.1:1", "treetop/99", protocols[0]))
		c := bed.accept(l)
		// A frame of an unknown kind, and a status with unknown fields.
		s.inject([]byte{0x0f, 1, 2, 3})
		s.inject([]byte{3, 0, 4, 5, 6})
		fetch(t, c, familiar())
	})
}

func TestOverRealSockets(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	authority := must(pki.Init(t.TempDir()))
	coordinator := must(pki.Load(authority.Path(pki.Coordinator)))
	branch := must(pki.Load(must(authority.Issue("b0", time.Hour))))
	if _, err := Listen("127.0.0.1:0", ListenConfig{Identity: branch}); err == nil {
		t.Error("a branch's identity could listen")
	}
	if err := Dial(t.Context(), DialConfig{Identity: coordinator}); err == nil {
		t.Error("a coordinator's identity could dial")
	}

	l := must(Listen("127.0.0.1:0", ListenConfig{Identity: coordinator, Admit: func(string, *x509.Certificate) (int, error) { return 2000, nil }}))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped := make(chan error)
	go func() {
		stopped <- Dial(ctx, DialConfig{Identity: branch, Coordinators: []string{l.Addr().String()}, NewHandler: func() Handler { return serveFunc(supply) }})
	}()
	c := must(l.Accept(t.Context()))
	fetch(t, c, Request{Body: order(5000, 1, 50e3)})
	fetch(t, c, Request{Body: order(80, 10, 5000), Paged: true})
	stop()
	if err := errors.Join(<-stopped, l.Close()); err != nil {
		t.Error(err)
	}
	<-c.Done()
	if _, err := l.Accept(t.Context()); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close: %v", err)
	}
}

// dialsThrough has a coordinator listen on real sockets, and reports whether a branch reaches it in time at the address that way gives.
func dialsThrough(t *testing.T, addr string, patience time.Duration, way func(coordinator *net.UDPAddr) string) bool {
	authority := must(pki.Init(t.TempDir()))
	l, err := Listen(addr, ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return 2000, nil },
	})
	if err != nil {
		knownbug.Lacks(t, err)
	}
	defer l.Close()
	config := DialConfig{
		Identity:     must(pki.Load(must(authority.Issue("b0", time.Hour)))),
		Coordinators: []string{way(l.Addr().(*net.UDPAddr))}, NewHandler: func() Handler { return serveFunc(supply) },
	}
	var branch sync.WaitGroup
	defer branch.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	branch.Go(func() { must(0, Dial(ctx, config)) })
	_, err = l.Accept(ctx)
	return err == nil
}

// After its outer address has changed, a NAT may keep a mapping that leads nowhere for as long as packets
// keep using it. So may a router that spreads flows over a broken path. Any other port gets through.
func TestABranchThatCannotConnectTriesAnotherPort(t *testing.T) {
	t.Parallel()
	tier.Slow(t)
	var dropped atomic.Int32
	if !dialsThrough(t, "127.0.0.1:0", 45*time.Second, func(coordinator *net.UDPAddr) string {
		nat := must(net.ListenUDP("udp", &net.UDPAddr{IP: coordinator.IP}))
		t.Cleanup(func() { nat.Close() })
		go func() {
			var stale, branch *net.UDPAddr
			for buffer := make([]byte, udp.MaxReceived); ; {
				n, from, err := nat.ReadFromUDP(buffer)
				switch {
				case err != nil:
					return
				case from.Port == coordinator.Port:
					_, _ = nat.WriteToUDP(buffer[:n], branch)
				case stale == nil || from.Port == stale.Port:
					stale = from
					dropped.Add(1)
				default:
					branch = from
					_, _ = nat.WriteToUDP(buffer[:n], coordinator)
				}
			}
		}()
		return nat.LocalAddr().String()
	}) {
		t.Errorf("the branch did not connect in 45 s, and sent all of its %d packets from one port", dropped.Load())
	}
}

// dualStackResolver gives 127.0.0.1 and ::1 for any name.
var dualStackResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		var length uint16
		if binary.Read(server, binary.BigEndian, &length) != nil {
			return
		}
		m := make([]byte, length)
		if _, err := io.ReadFull(server, m); err != nil {
			return
		}
		end := 12
		for m[end] != 0 {
			end += 1 + int(m[end])
		}
		kind, ip := m[end+2], []byte{127, 0, 0, 1}
		if kind != 1 {
			ip = net.IPv6loopback
		}
		m = append(append(m[:2:2], 0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0), m[12:end+5]...)
		m = append(append(m, 0xc0, 12, 0, kind, 0, 1, 0, 0, 0, 60, 0, byte(len(ip))), ip...)
		_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(m))), m...))
	}()
	return client, nil
}}

// The coordinator's name has an address of each family, and only IPv6 leads to it, as from a site without IPv4.
func TestABranchTriesEachAddressOfACoordinatorsName(t *testing.T) {
	tier.Slow(t)
	usual := net.DefaultResolver
	defer func() { net.DefaultResolver = usual }()
	net.DefaultResolver = dualStackResolver
	if addrs := must(net.LookupHost("hq.test.")); len(addrs) != 2 {
		t.Fatalf("the name has the addresses %v", addrs)
	}
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		if !dialsThrough(t, addr, 20*time.Second, func(coordinator *net.UDPAddr) string {
			_, port, _ := net.SplitHostPort(coordinator.String())
			return "hq.test.:" + port
		}) {
			t.Errorf("the branch did not find a coordinator at %s in 20 s", addr)
		}
	}
}

// The old connection is sound, and a question is under way on it.
func TestRenewalLetsOpenCallsFinish(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler {
			return serveFunc(func(ctx context.Context, request []byte, send func([]byte) error) error {
				time.Sleep(3 * time.Second)
				return send(request)
			})
		})
		old := bed.accept(l)
		must(bed.authority.Issue("b0", time.Hour))
		time.Sleep(renewalEvery - time.Second)
		if _, err := old.Call(t.Context(), Request{Body: []byte("hello")}).Next(t.Context()); err != nil {
			t.Errorf("a call of 3 s ended with: %v", err)
		}
	})
}

func TestARetiredConnectionEndsWithItsLastCall(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		time.AfterFunc(100*time.Millisecond, c.Retire)
		fetch(t, c, Request{Body: order(80, 20, 20e3), Paged: true})
		time.Sleep(time.Millisecond)
		if c.Err() == nil {
			t.Error("the connection is still open")
		}
	})
}

func TestAConnectionDoesNotOutlastTheCoordinatorsCertificate(t *testing.T) {
	t.Parallel()
	for _, renewed := range []bool{false, true} {
		simulate(t, lan, func(t *testing.T, bed *testbed) {
			must(bed.authority.IssueCoordinator(time.Minute))
			l := bed.listen(1)
			bed.dial(1, func() Handler { return serveFunc(supply) })
			c, expiry := bed.accept(l), l.config.Identity.Certificate().NotAfter
			if renewed {
				must(bed.authority.IssueCoordinator(time.Hour))
				next := bed.accept(l)
				if c.Err() != nil {
					t.Errorf("the old connection ended first: %v", c.Err())
				}
				defer fetch(t, next, familiar())
			}
			time.Sleep(time.Until(expiry) + time.Second)
			if c.Err() == nil {
				t.Errorf("renewed %v: the connection is still open", renewed)
			}
		})
	}
}

// A branch that could link but not apply would be cut off when its certificate expires.
func TestAnApplicantTriesEachAddressOfACoordinatorsName(t *testing.T) {
	tier.Slow(t)
	usual := net.DefaultResolver
	defer func() { net.DefaultResolver = usual }()
	net.DefaultResolver = dualStackResolver
	authority := must(pki.Init(t.TempDir()))
	branch := must(pki.Load(must(authority.Issue("b0", time.Hour))))
	grant := func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) { return []byte("yes"), true }
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		l, err := Listen(addr, ListenConfig{Identity: must(pki.Load(authority.Path(pki.Coordinator))), Applications: grant})
		if err != nil {
			knownbug.Lacks(t, err)
		}
		defer l.Close()
		_, port, _ := net.SplitHostPort(l.Addr().String())
		reply, err := Apply(t.Context(), "hq.test.:"+port, branch.Renewal().TLS, nil)
		if string(reply) != "yes" {
			t.Errorf("a coordinator at %s replied %q, with error %v", addr, reply, err)
		}
	}
}
