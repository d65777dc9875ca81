package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A pipeNet is a server on an in-memory network and a simulated clock.
type pipeNet struct {
	*Server
	t        *testing.T
	token    string
	registry *prometheus.Registry
	logged   lineCounter
	peers    []net.Conn
	incoming chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(p []byte) (int, error) { c.Add(1); return len(p), nil }

type pipeEnd struct {
	net.Conn
	from net.Addr
}

func (p pipeEnd) RemoteAddr() net.Addr { return p.from }

func (n *pipeNet) Accept() (net.Conn, error) {
	select {
	case c := <-n.incoming:
		return c, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *pipeNet) Close() error   { n.closing.Do(func() { close(n.closed) }); return nil }
func (n *pipeNet) Addr() net.Addr { return &net.TCPAddr{} }

func simulate(t *testing.T, withTLS bool, test func(*testing.T, *pipeNet)) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		config := Config{Addr: "127.0.0.1:0", Tokens: filepath.Join(dir, "tokens")}
		if withTLS {
			config.TLSCert, config.TLSKey = filepath.Join(dir, "cert"), filepath.Join(dir, "key")
			writeCertificate(t, config)
		}
		n := &pipeNet{t: t, registry: prometheus.NewRegistry(), incoming: make(chan net.Conn), closed: make(chan struct{})}
		var err error
		n.token, err = AddToken(config.Tokens, Token{Name: "honest", Rights: []Right{Ask}})
		check(t, err)
		n.Server, err = Listen(config, slog.New(slog.NewTextHandler(&n.logged, nil)), n.registry)
		check(t, err)
		check(t, n.Server.Close())
		n.listener.Listener = n
		n.Handle("/slow", Ask, func(w http.ResponseWriter, r *http.Request) error {
			if _, err := io.Copy(io.Discard, r.Body); err != nil {
				return err
			}
			select {
			case <-time.After(time.Hour):
				return WriteJSON(w, strings.Repeat("x", 1<<20))
			case <-r.Context().Done():
				return r.Context().Err()
			}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = n.Run(ctx) })
		defer running.Wait()
		defer cancel()
		defer func() {
			for _, peer := range n.peers {
				peer.Close()
			}
			synctest.Wait()
		}()
		test(t, n)
	})
}

// dial connects from 192.0.2.host.
func (n *pipeNet) dial(host byte) net.Conn {
	near, far := net.Pipe()
	n.incoming <- pipeEnd{far, &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}}
	n.peers = append(n.peers, near)
	return near
}

// send writes until the server has taken all that it will for now.
func send(c net.Conn, text string) {
	go io.WriteString(c, text)
	synctest.Wait()
}

func (n *pipeNet) request(line string) string {
	return line + " HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + n.token + "\r\n"
}

func (n *pipeNet) wantOK(c net.Conn) *http.Response {
	n.t.Helper()
	reply, err := http.ReadResponse(bufio.NewReader(c), nil)
	check(n.t, err)
	if reply.StatusCode != http.StatusOK {
		n.t.Fatalf("an honest caller got %s", reply.Status)
	}
	return reply
}

func (n *pipeNet) anonymous() int {
	synctest.Wait()
	n.listener.mu.Lock()
	defer n.listener.mu.Unlock()
	return len(n.listener.anonymous)
}

func liveMegabytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int((stats.HeapAlloc + stats.StackInuse) >> 20)
}

func TestStrangersThatStallAreDropped(t *testing.T) {
	t.Parallel()
	const start = " HTTP/1.1\r\nHost: x\r\n"
	for name, c := range map[string]struct {
		text   string
		within time.Duration
	}{
		"silence":                {"", readTimeout},
		"half a header":          {"GET /healthz" + start, readTimeout},
		"no body":                {"GET /healthz" + start + "Content-Length: 9\r\n\r\n", readTimeout},
		"no chunk":               {"GET /healthz" + start + "Transfer-Encoding: chunked\r\n\r\n", readTimeout},
		"no body, and no token":  {"POST /slow" + start + "Content-Length: 9\r\n\r\n", readTimeout},
		"no body, and no route":  {"POST /nowhere" + start + "Content-Length: 9\r\n\r\n", readTimeout},
		"idle after one request": {"GET /healthz" + start + "\r\n", idleTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, false, func(t *testing.T, n *pipeNet) {
				conn := n.dial(1)
				send(conn, c.text)
				check(t, conn.SetReadDeadline(time.Now().Add(c.within+time.Second)))
				_, err := io.Copy(io.Discard, conn)
				check(t, err)
			})
		})
	}
	t.Run("a reply that is not read", func(t *testing.T) {
		simulate(t, false, func(t *testing.T, n *pipeNet) {
			send(n.dial(1), "GET /openapi.yaml"+start+"\r\n")
			time.Sleep(writeTimeout + time.Second)
			if n.anonymous() != 0 || n.logged.Load() != 0 {
				t.Errorf("%d connections are open, and %d lines were logged", n.anonymous(), n.logged.Load())
			}
		})
	})
}

func TestACallerWithATokenMayBeSlow(t *testing.T) {
	t.Parallel()
	simulate(t, false, func(t *testing.T, n *pipeNet) {
		c := n.dial(1)
		send(c, n.request("GET /slow")+"\r\n")
		_, err := io.Copy(io.Discard, n.wantOK(c).Body)
		check(t, err)

		send(c, n.request("POST /slow")+"Content-Length: 1\r\n\r\n")
		time.Sleep(bodyTimeout - time.Second)
		send(c, "x")
		for body := n.wantOK(c).Body; err == nil; time.Sleep(writeTimeout / 2) {
			_, err = io.CopyN(io.Discard, body, writeChunk)
		}
		if err != io.EOF {
			t.Error(err)
		}
	})
}

func TestAFloodOfConnectionsKeepsNobodyOut(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	var bloated strings.Builder
	for i := 0; bloated.Len() < 60<<10; i++ {
		fmt.Fprintf(&bloated, "%x:\n", i)
	}
	for name, flood := range map[string]struct {
		count int
		text  string
	}{
		"bodies that never come": {1500, "GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n"},
		"swollen headers":        {150, "GET /healthz HTTP/1.1\r\nHost: x\r\n" + bloated.String()},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, false, func(t *testing.T, n *pipeNet) {
				// One is from the flood's own address, and has shown its token. The other has said nothing yet.
				neighbour, elsewhere := n.dial(1), n.dial(2)
				send(neighbour, n.request("GET /slow")+"\r\n")
				before := liveMegabytes()
				for range flood.count {
					send(n.dial(1), flood.text)
				}
				open, grown := n.anonymous(), liveMegabytes()-before
				t.Logf("%d connections are open, in %d MB", open, grown)
				if open > anonymousLimit/connCost || grown > anonymousLimit>>20 {
					t.Error("that is over the limit")
				}
				for _, c := range []net.Conn{elsewhere, n.dial(1)} {
					send(c, n.request("GET /metrics")+"\r\n")
					n.wantOK(c)
				}
				n.wantOK(neighbour)
			})
		})
	}
}

func TestStrangersFillNeitherLogNorMetrics(t *testing.T) {
	t.Parallel()
	simulate(t, true, func(t *testing.T, n *pipeNet) {
		secure := func() *tls.Conn {
			return tls.Client(n.dial(1), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}})
		}
		for i := range 100 {
			send(n.dial(1), "\x16\x03\x01\x00\x01x") // more handshakes stall than there are cores
			send(n.dial(1), "\x16\x03")
			send(n.dial(1), "not TLS at all")
			c := secure()
			go io.Copy(io.Discard, c)
			send(c, fmt.Sprintf("M%d /slow?%[1]d HTTP/1.1\r\nHost: x\r\n\r\nGET /%[1]d HTTP/1.1\r\nHost: x\r\n\r\n", i))
		}
		start, c := time.Now(), secure()
		send(c, n.request("GET /metrics")+"\r\n")
		page, err := io.ReadAll(n.wantOK(c).Body)
		check(t, err)
		if time.Since(start) > 0 || c.ConnectionState().NegotiatedProtocol != "http/1.1" {
			t.Errorf("an honest caller waited %v, and speaks %s", time.Since(start), c.ConnectionState().NegotiatedProtocol)
		}
		if series := strings.Count(string(page), "\ntreetop_http_requests_total{"); series != 1 {
			t.Errorf("requests are counted in %d series", series)
		}
		time.Sleep(readTimeout + time.Second)
		if n.logged.Load() != 1 || len(n.listener.cores) != 0 {
			t.Errorf("%d lines were logged, and %d cores are held", n.logged.Load(), len(n.listener.cores))
		}
	})
}

// The standard server answers "OPTIONS *" itself, and reads ahead while its reply waits for the peer.
func TestAStrangerThatReadsNoReplyHoldsUpNoHandshake(t *testing.T) {
	simulate(t, true, func(t *testing.T, n *pipeNet) {
		secure := func(host byte) *tls.Conn { return tls.Client(n.dial(host), &tls.Config{InsecureSkipVerify: true}) }
		for range cap(n.listener.cores) {
			c := secure(1)
			send(c, "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n")
			send(c, "O")
		}
		start, c := time.Now(), secure(2)
		check(t, c.Handshake())
		if waited := time.Since(start); waited > 0 {
			t.Errorf("an honest caller waited %v", waited)
		}
	})
}

func TestHandshakesTakeTurnsBySource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &pipeNet{t: t, incoming: make(chan net.Conn, 1)}
		l := newListener(n, true, 0, nil)
		l.cores = make(chan struct{}, 1)
		var order []byte // guarded by the one core
		var servers sync.WaitGroup
		for _, host := range []byte{1, 1, 1, 1, 1, 2} {
			peer := n.dial(host)
			c, err := l.Accept()
			check(t, err)
			servers.Go(func() {
				defer c.Close()
				_, _ = c.Read(make([]byte, 1))
				order = append(order, host)
				time.Sleep(time.Millisecond)
			})
			send(peer, "x")
		}
		servers.Wait()
		if fmt.Sprint(order) != "[1 1 2 1 1 1]" {
			t.Errorf("the hosts were served in the order %v", order)
		}
	})
}
