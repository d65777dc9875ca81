package link

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/pki"
)

// until returns how long it took for a condition to hold.
func until(t *testing.T, condition func() bool) time.Duration {
	t.Helper()
	start := time.Now()
	for !condition() {
		if time.Sleep(20 * time.Millisecond); time.Since(start) > time.Minute {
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
	simulate(t, slowest.losing(0.1), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for range time.Hour / (100 * time.Millisecond) {
			if time.Sleep(100 * time.Millisecond); c.Stats().Silent {
				t.Fatal("a false alarm")
			}
		}
		if loss := c.Stats().Loss; loss < 0.05 || loss > 0.15 {
			t.Errorf("a loss of 0.1 is thought to be %v", loss)
		}
	})
}

func TestMeasuredFiguresAreNotGuesses(t *testing.T) {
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
		if fetch(t, bed.accept(l), familiar()); time.Since(healed) > 25*time.Second {
			t.Errorf("the branch was back after %v", time.Since(healed))
		}
	})
}

func TestBranchesFindARestartedCoordinator(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		bed.connect(supply)
		for i := range 5 {
			killed := time.Now()
			if fetch(t, bed.accept(bed.listen(1)), familiar()); time.Since(killed) > 7*time.Second {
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
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var tries atomic.Int32
		start := time.Now()
		bed.admit = func(name string, _ *x509.Certificate) (int, error) {
			if tries.Add(1); time.Since(start) < 100*time.Second {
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
		if time.Sleep(time.Hour); renewed.Err() == nil {
			t.Error("a connection outlived its certificate")
		}
	})
}

func TestVersions(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		identity := must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
		mux := newMux(plainSocket{bed.open(branchPort, &bed.up)}, nil)
		transport := newTransport(mux)
		defer transport.Close()
		defer mux.close("")
		connectTo := func(addr string, versions ...string) (session, error) {
			d := &dialer{
				config: DialConfig{Identity: identity, NewHandler: func() Handler { return serveFunc(supply) }},
				tls:    must(identity.ClientTLS()), mux: mux, transport: transport, metrics: newMetrics(nil),
			}
			d.tls.NextProtos = versions
			return d.connect(t.Context(), addr)
		}
		if _, err := connectTo("127.0.0.1:1", "treetop/99"); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("with no version in common: %v", err)
		}
		// An older branch knows nothing of this, so it must be told.
		old := must(identity.ClientTLS())
		old.NextProtos = protocols[1:]
		q, err := transport.Dial(t.Context(), routeTo(l.Addr()), old, quicConfig())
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
		for _, frame := range [][]byte{{kindMask, 1, 2, 3}, append(report{128, 1, 0}.encode(), 4, 5, 6)} {
			s.inject(frame)
		}
		fetch(t, c, familiar())
	})
}

func TestOverRealSockets(t *testing.T) {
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

// inject sends any frame at once.
func (e *endpoint) inject(frame []byte) {
	now := e.enter()
	defer e.leave(now)
	e.transmit(now, nil, parcel{frame: frame, awaited: true})
}
