package link

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// startBehindProxy runs a branch whose only way out is a proxy, and whose DNS takes a minute to fail for
// the coordinator's name. That finds the proxy's name while findsProxy is set.
func (f *firewalled) startBehindProxy(findsProxy *atomic.Bool) (stop func()) {
	streams := stream.FromEnvironment(func(name string) string { return map[string]string{"HTTPS_PROXY": "proxy.example:1"}[name] })
	streams.Connect = func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != "127.0.0.1:1" && !findsProxy.Load() {
			return nil, &net.DNSError{Err: "server misbehaving", Name: addr}
		}
		branch, proxy := net.Pipe()
		go func() {
			defer proxy.Close()
			if _, err := http.ReadRequest(bufio.NewReader(proxy)); err != nil {
				return
			}
			tunnel := must(f.connectTCP(ctx, ""))
			_, _ = io.WriteString(proxy, "HTTP/1.1 200 OK\r\n\r\n")
			go func() {
				defer tunnel.Close()
				// The link loses a tenth of what the proxy sends, and that is sent again.
				for segments, data := 1, make([]byte, 1448); ; segments++ {
					n, err := proxy.Read(data)
					if err != nil {
						return
					}
					_, _ = tunnel.Write(data[:n])
					if segments%9 == 0 {
						f.tcpUp.carry(n+52, func() {})
					}
				}
			}()
			_, _ = io.Copy(proxy, tunnel)
		}()
		return tcpEnd{branch}, nil
	}
	f.limit(0, 0)
	d := must(newDialer(func() (net.PacketConn, error) { return f.open(branchPort, &f.up), nil }, DialConfig{
		Identity: f.identity, AddressFile: f.file, NewHandler: func() Handler { return serveFunc(supply) }, streams: streams,
	}))
	d.addresses.lookUp = func(context.Context, string) ([]netip.AddrPort, error) {
		time.Sleep(time.Minute)
		return nil, &net.DNSError{Err: "i/o timeout", IsTimeout: true}
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	d.running.Go(func() { d.maintain(ctx, "hq.example:1") })
	stop = sync.OnceFunc(func() {
		cancel()
		d.running.Wait()
		time.Sleep(2 * time.Minute) // for streams and lookups to end
	})
	f.t.Cleanup(stop)
	return stop
}

func TestABranchWithAProxyDoesNotWaitForSilentDNS(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		var findsProxy atomic.Bool
		findsProxy.Store(true)
		f.startBehindProxy(&findsProxy)
		f.expect(udp.TransportTCP, fallsBackWithin).Close("the proxy has restarted")
		fetch(t, f.expect(udp.TransportTCP, 10*time.Second), familiar())
	})
}

func TestAProxysAddressOutlastsDNSAndARestart(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		var findsProxy atomic.Bool
		findsProxy.Store(true)
		stop := f.startBehindProxy(&findsProxy)
		c := f.expect(udp.TransportTCP, time.Hour)
		findsProxy.Store(false)
		c.Close("the proxy has restarted")
		f.expect(udp.TransportTCP, fallsBackWithin)
		stop()
		f.startBehindProxy(&findsProxy)
		fetch(t, f.expect(udp.TransportTCP, fallsBackWithin), familiar())
	})
}

// The branch's own socket ends at the proxy, and shows none of its repeats.
func TestAProxysRepeatsKeepToTheShare(t *testing.T) {
	for name, request := range map[string]Request{"small": familiar(), "long replies": {Body: order(80, 1, 30_000), Priority: Ordinary}} {
		t.Run(name, func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				var findsProxy atomic.Bool
				findsProxy.Store(true)
				f.startBehindProxy(&findsProxy)
				f.expectShare(request)
			})
		})
	}
}
