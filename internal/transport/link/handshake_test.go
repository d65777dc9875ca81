package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

var (
	floodSize     = flag.Int("flood", 1000, "how many handshakes from forged addresses TestAFloodOfHandshakes starts")
	reconnectSize = flag.Int("reconnect", 0, "measure how long this many branches at one address take to connect")
)

// stranger is the TLS of a peer that has no certificate. Its hello fits one packet.
var stranger = &tls.Config{InsecureSkipVerify: true, ServerName: "x", NextProtos: protocols, CurvePreferences: []tls.CurveID{tls.X25519}}

func liveMegabytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int((stats.HeapAlloc + stats.StackInuse) >> 20)
}

// A recorder is a socket that keeps what is written to it, and sends nothing.
type recorder struct {
	*socket
	mu      sync.Mutex
	packets [][]byte
}

func (r *recorder) WriteTo(b []byte, _ net.Addr) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.packets = append(r.packets, slices.Clone(b))
	return len(b), nil
}

// The flood reads no reply, so its address could be forged.
func TestAFloodOfHandshakes(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l, recorded := bed.listen(1), &recorder{socket: bed.open(2000, &bed.up)}
		transport := &quic.Transport{Conn: recorded}
		for range *floodSize {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, _ = transport.Dial(ctx, l.Addr(), stranger, nil)
			cancel()
		}
		transport.Close()
		before, sender := liveMegabytes(), bed.open(2001, &bed.up)
		for i, packet := range recorded.packets {
			if i == len(recorded.packets)/2 {
				bed.dial(1, func() Handler { return serveFunc(supply) })
			}
			must(sender.WriteTo(packet, l.Addr()))
			time.Sleep(4 * time.Second / time.Duration(len(recorded.packets)))
		}
		// Without a limit, a thousand handshakes take 53 MB.
		grown, held := liveMegabytes()-before, l.handshakes.taken()
		t.Logf("%d packets hold %d slots and %d MB", len(recorded.packets), held, grown)
		if grown > 30 || held != maxUnproven {
			t.Errorf("want %d slots and at most 30 MB", maxUnproven)
		}
		start := time.Now()
		fetch(t, bed.accept(l), familiar())
		if time.Since(start) > 100*time.Millisecond {
			t.Error("the branch did not connect during the flood")
		}
		until(t, func() bool { return l.handshakes.taken() == 0 })
	})
}

func TestOnlyAdmissionFreesASlotAtOnce(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l, transport := bed.listen(1), &quic.Transport{Conn: bed.open(2000, &bed.up)}
		defer transport.Close()
		for range 10 {
			if q, err := transport.Dial(t.Context(), l.Addr(), stranger, nil); err == nil {
				<-q.Context().Done() // in TLS 1.3 the client finishes first
			}
		}
		bed.dial(1, func() Handler { return serveFunc(supply) })
		bed.accept(l)
		if held := l.handshakes.taken(); held != 10 {
			t.Errorf("ten failures and one success hold %d slots", held)
		}
		time.Sleep(failurePenalty + time.Second)
		if l.handshakes.taken() != 0 || len(l.handshakes.held) != 0 {
			t.Errorf("after the penalty, the slots are %v", l.handshakes.held)
		}
	})
}

func TestSourcesThatFloodLeaveSlotsForOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeLimit(nil)
		take := func(ip string) bool {
			_, err := h.begin(context.Background(), &quic.ClientInfo{RemoteAddr: &net.UDPAddr{IP: net.ParseIP(ip), Port: rand.N(65536)}, AddrVerified: true})
			return err == nil
		}
		taken := 0
		for take(fmt.Sprintf("2001:db8:1:%x::1", taken)) {
			taken++
		}
		if taken != maxHandshakes/2 {
			t.Errorf("one IPv6 customer took %d slots", taken)
		}
		for range maxHandshakes {
			for i := range 100 {
				take(fmt.Sprint("192.0.2.", i))
			}
		}
		for i := range 10 {
			if !take(fmt.Sprint("198.51.100.", i)) {
				t.Fatalf("101 sources hold %d slots, and shut out newcomer %d", h.taken(), i)
			}
		}
	})
}

func TestTheRestOfARefusedHelloTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeLimit(nil)
		begin := func(port int) (context.Context, error) {
			return h.begin(context.Background(), &quic.ClientInfo{RemoteAddr: &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1), Port: port}, AddrVerified: true})
		}
		first := must(begin(1))
		for range maxHandshakes {
			_, _ = begin(2)
		}
		slotIn(first).free()
		if _, err := begin(2); err == nil {
			t.Error("a peer that has just been refused got the slot that came free")
		}
		time.Sleep(refusalStands)
		must(begin(2))
	})
}

// TestAFleetBehindOneAddressConnects is a measurement, and runs only when asked. All branches
// dial at the same instant. The simulated run has a round trip of 600 ms and takes no
// time to compute; the one on loopback is the reverse, with both ends in this process.
//
//	go test ./internal/transport/link -v -run BehindOneAddress -reconnect 16000
func TestAFleetBehindOneAddressConnects(t *testing.T) {
	if *reconnectSize == 0 {
		t.Skip("needs -reconnect")
	}
	t.Run("simulated", func(t *testing.T) {
		simulate(t, shape{delay: 300 * time.Millisecond, jitter: 50 * time.Millisecond}, func(t *testing.T, bed *testbed) {
			dialAllAtOnce(t, bed.authority, udp.Plain{PacketConn: bed.open(1, &bed.down)}, func(i int) net.PacketConn { return bed.open(branchPort+i, &bed.up) })
		})
	})
	t.Run("loopback", func(t *testing.T) {
		dialAllAtOnce(t, must(pki.Init(t.TempDir())), must(udp.Open("127.0.0.1:0")),
			func(int) net.PacketConn { return must(net.ListenPacket("udp", "127.0.0.1:0")) })
	})
}

func dialAllAtOnce(t *testing.T, authority *pki.Authority, port udp.Socket, open func(branch int) net.PacketConn) {
	l := must(listen(port, ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return 128, nil },
	}))
	defer l.Close()
	config := DialConfig{
		Identity: must(pki.Load(must(authority.Issue("b0", pki.DefaultLifetime)))), Coordinators: []string{l.Addr().String()},
		NewHandler: func() Handler { return serveFunc(supply) },
	}
	var branches sync.WaitGroup
	t.Cleanup(branches.Wait)
	start := time.Now()
	for i := range *reconnectSize {
		socket := open(i)
		branches.Go(func() { _ = dial(t.Context(), fixed(socket), config) })
	}
	connected := map[string]bool{}
	for _, percent := range []int{50, 99, 100} {
		for len(connected)*100 < percent**reconnectSize {
			connected[must(l.Accept(t.Context())).RemoteAddr().String()] = true
		}
		t.Logf("%d%% after %v", percent, time.Since(start).Round(100*time.Millisecond))
	}
}

func TestARefusedBranchDoesNotDialWhileTheRefusalStands(t *testing.T) {
	for range 100 {
		if wait := backoff(0, &quic.TransportError{ErrorCode: connectionRefused, Remote: true}); wait < refusalStands {
			t.Fatalf("it dials again after %v", wait)
		}
		if wait := backoff(0, ErrClosed); wait > 2*minBackoff {
			t.Fatalf("a branch that has lost its connection waits for %v", wait)
		}
	}
}
