package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A streamsNode serves HTTP and streams. It passes on each stream once it has read the whole hello.
type streamsNode struct {
	*Server
	port    uint16
	streams chan heldStream
}

type heldStream struct {
	net.Conn
	admitted func()
}

func startStreamsNode(t *testing.T, config Config, streamsHost string) streamsNode {
	// The port must be free at every address.
	free, err := net.Listen("tcp", ":0")
	if err != nil {
		t.Fatal(err)
	}
	config.Addr = fmt.Sprint("127.0.0.1:", addrPort(free.Addr()).Port())
	free.Close()
	s, err := Listen(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if errors.Is(err, syscall.EADDRINUSE) { // another program has taken it, or a child that is starting has a copy
		return startStreamsNode(t, config, streamsHost)
	} else if err != nil {
		t.Fatal(err)
	}
	n := streamsNode{s, addrPort(s.listener.Addr()).Port(), make(chan heldStream, 1000)}
	err = s.AcceptStreams(netip.AddrPortFrom(netip.MustParseAddr(streamsHost), n.port), "test/1", func(conn net.Conn, secured, admitted func()) {
		if hello := readHello(conn); len(hello) < 100 || hello[0] != handshakeRecord {
			conn.Close()
			return
		}
		secured()
		n.streams <- heldStream{conn, admitted}
	})
	if err != nil {
		s.Close()
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	t.Cleanup(func() { stop(); <-done; s.Close() })
	return n
}

// trickle sends a few bytes at a time, as a proxy might.
type trickle struct{ net.Conn }

func (c trickle) Write(p []byte) (int, error) {
	for _, part := range [][]byte{p[:1], p[1:4], p[4 : len(p)-1], p[len(p)-1:]} {
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// open sends a stream's hello to a host, and returns the server's end.
func (n streamsNode) open(t *testing.T, host string) heldStream {
	t.Helper()
	conn, err := net.Dial("tcp", fmt.Sprint(host, ":", n.port))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go tls.Client(trickle{conn}, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"test/1"}}).Handshake()
	select {
	case s := <-n.streams:
		t.Cleanup(func() { s.Close() })
		return s
	case <-time.After(time.Minute):
		t.Fatal("the handler got no stream")
		return heldStream{}
	}
}

func (n streamsNode) servesHTTP(host string) bool {
	reply, err := http.Get(fmt.Sprintf("http://%s:%d/healthz", host, n.port))
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode == http.StatusOK
}

func isClosed(conn net.Conn) bool { return errors.Is(conn.SetDeadline(time.Time{}), net.ErrClosed) }

func TestStreamsShareThePortOfHTTP(t *testing.T) {
	t.Parallel()
	n := startStreamsNode(t, Config{}, "127.0.0.1")
	s := n.open(t, "127.0.0.1")
	if !n.servesHTTP("127.0.0.1") || isClosed(s) {
		t.Error("HTTP is not served, or the stream was closed")
	}
}

func TestStreamsShareThePortOfHTTPS(t *testing.T) {
	t.Parallel()
	config := Config{TLSCert: filepath.Join(t.TempDir(), "cert"), TLSKey: filepath.Join(t.TempDir(), "key")}
	client := writeCertificate(t, config)
	n := startStreamsNode(t, config, "127.0.0.1")
	s := n.open(t, "127.0.0.1")
	if status, _ := call(t, client, "GET", n.URL()+"/healthz"); status != http.StatusOK || isClosed(s) {
		t.Errorf("HTTPS gives %d, or the stream was closed", status)
	}
}

// These are the defaults: HTTP on loopback, and branches at every address.
func TestStreamsAtEveryAddressLeaveHTTPAtItsOwn(t *testing.T) {
	t.Parallel()
	n := startStreamsNode(t, Config{}, "::")
	n.open(t, "127.0.0.1")
	n.open(t, "127.0.0.2")
	if !n.servesHTTP("127.0.0.1") || n.servesHTTP("127.0.0.2") {
		t.Error("HTTP is not served at just its own address")
	}
	for _, host := range []string{"127.0.0.1", ""} {
		if second, err := net.Listen("tcp", fmt.Sprint(host, ":", n.port)); err == nil {
			second.Close()
			t.Errorf("a second program can listen at %q", host)
		}
	}
}

func TestAFloodOfStreamsEvictsOnlyStrangers(t *testing.T) {
	t.Parallel()
	const memory, flood = 16 << 20, 100
	n := startStreamsNode(t, Config{Memory: memory}, "127.0.0.1")
	branch := n.open(t, "127.0.0.1")
	branch.admitted()
	var strangers []heldStream
	for range flood {
		strangers = append(strangers, n.open(t, "127.0.0.1"))
	}
	open := 0
	for _, s := range strangers {
		if !isClosed(s) {
			open++
		}
	}
	if most := memory / anonymousPart / connCost; open > most || isClosed(strangers[flood-1]) || isClosed(branch) {
		t.Errorf("%d strangers are open, of at most %d; or the newest or the branch is not", open, most)
	}
	if !n.servesHTTP("127.0.0.1") {
		t.Error("HTTP is not served")
	}
}
