package check

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"
)

// proxyReset ends a branch's tunnels without warning, as a proxy's restart does.
const proxyReset Kind = "proxy-reset"

// A proxy takes the branches' CONNECT requests. It connects only to ports on loopback.
type proxy struct {
	*httptest.Server
	carried atomic.Int64
	// tunnels has the port that each open connection of a branch leads to.
	tunnels sync.Map
}

func startProxy() *proxy {
	p := new(proxy)
	p.Server = httptest.NewServer(p)
	return p
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	_, port, _ := net.SplitHostPort(request.Host)
	far, err := net.Dial("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer far.Close()
	near, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer near.Close()
	p.carried.Add(1)
	p.tunnels.Store(near, port)
	defer p.tunnels.Delete(near)
	// A failure to copy ends the tunnel, which is all that a branch would see of it.
	go func() { _, _ = io.Copy(far, buffered); far.Close() }()
	_, _ = io.WriteString(near, "HTTP/1.1 200 Connection established\r\n\r\n")
	_, _ = io.Copy(near, far)
}

// keepResetting ends the tunnels of one branch after another, until over is closed.
// Like keepClosing, it leaves a seed its other faults.
func (r *checkRun) keepResetting(ctx context.Context, over <-chan struct{}) {
	troublemaker{[]Kind{proxyReset}, 3 * time.Second, r.resetTunnels}.run(ctx, r.random("proxy", 0), over, new(atomic.Int64))
}

func (r *checkRun) resetTunnels(ctx context.Context, rng *rand.Rand, kind Kind) {
	s := oneOf(rng, r.sites...)
	for _, addr := range s.Link.Addrs() {
		_, port, _ := net.SplitHostPort(addr)
		for near, to := range r.proxy.tunnels.Range {
			if to == port {
				r.inflict(ctx, node{branchPart, s.Index}, kind, 0, func() { near.(net.Conn).Close() }, func() {})
			}
		}
	}
}
