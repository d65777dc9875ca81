package stream

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

const (
	// stepTimeout is for each step of a dial: the connection, a proxy's answer, and TLS.
	stepTimeout = 5 * time.Second
	// These are about the wire bytes that each step sends. It draws about as many.
	connectBytes, proxyBytes, tlsBytes = 200, 500, 2200
	// maxProxyReply bounds the headers of a proxy's answer.
	maxProxyReply = 32 << 10
)

// segmentSizes are tried in turn, where 0 is the system's own. A path that drops long packets
// without a word stalls TCP too. TLS's hellos fill a segment each way, so such a path shows at once.
var segmentSizes = []int{0, 1024, 536}

var (
	// ErrStalled means that the TCP connection was made, but that TLS got no answer on it.
	ErrStalled = errors.New("TLS got no answer")
	// ErrNoCoordinator means that something else answers at the address, or that TLS is intercepted.
	ErrNoCoordinator = errors.New("what answers is not a coordinator")
	// ErrProxyURL does not quote the URL, which may have a password.
	ErrProxyURL = errors.New("HTTPS_PROXY is not of the form http://NAME:PASSWORD@HOST:PORT, with any / ? # % or space in the password as %2F %3F %23 %25 %20")
)

// A ProxyRefusal is a proxy's answer to CONNECT, if that is not a tunnel.
type ProxyRefusal struct{ StatusCode int }

func (r ProxyRefusal) Error() string {
	return fmt.Sprintf("it answers CONNECT with %d %s", r.StatusCode, http.StatusText(r.StatusCode))
}

// A Dialer opens streams.
type Dialer struct {
	// Proxy returns the proxy for an https URL, if it has one. It may be nil.
	Proxy func(*url.URL) (*url.URL, error)
	// Connect, if set, takes the place of the system's TCP.
	Connect func(ctx context.Context, addr string) (net.Conn, error)
	// Pay, if set, is told of the wire bytes that a dial sends.
	Pay func(wire int)
	// Proxies, if set, stands in for DNS when that cannot find a proxy.
	Proxies ProxyBook
}

// A ProxyBook keeps the address at which the proxy at each HOST:PORT last opened a stream.
type ProxyBook interface {
	LastProxy(hostPort string) (_ netip.AddrPort, ok bool)
	NoteProxy(hostPort string, addr netip.AddrPort)
}

// HasProxy reports whether a stream to HOST:PORT is first tried through a proxy.
func (d Dialer) HasProxy(hostPort string) bool {
	proxy, _ := d.proxyFor(hostPort) // Dial reports a URL that is wrong
	return proxy != nil
}

func (d Dialer) proxyFor(hostPort string) (*url.URL, error) {
	if d.Proxy == nil {
		return nil, nil
	}
	return d.Proxy(&url.URL{Scheme: "https", Host: hostPort})
}

// FromEnvironment returns a dialer that follows HTTPS_PROXY and NO_PROXY, or those names in lower case.
func FromEnvironment(getenv func(string) string) *Dialer {
	config := httpproxy.Config{
		HTTPSProxy: cmp.Or(getenv("HTTPS_PROXY"), getenv("https_proxy")),
		NoProxy:    cmp.Or(getenv("NO_PROXY"), getenv("no_proxy")),
	}
	if config.HTTPSProxy != "" && !isProxyURL(config.HTTPSProxy) {
		return &Dialer{Proxy: func(*url.URL) (*url.URL, error) { return nil, ErrProxyURL }}
	}
	return &Dialer{Proxy: config.ProxyFunc()}
}

// isProxyURL is stricter than httpproxy, which ignores a URL that it cannot parse. And where a password
// has a / ? or #, that takes its start for a port, and the name for a host to look up and to log.
func isProxyURL(text string) bool {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	proxy, err := url.Parse(text)
	return err == nil && proxy.Hostname() != "" && !strings.Contains(proxy.Path+proxy.RawQuery+proxy.Fragment, "@")
}

// A path is one way to a coordinator: the address to connect to, and the proxy to ask for that.
type path struct {
	to    string
	proxy *url.URL
}

func (p path) String() string {
	if p.proxy != nil {
		return fmt.Sprintf("%s through the proxy %s", p.to, p.proxy.Host)
	}
	return p.to
}

// Dial opens a stream to the coordinator at HOST:PORT, whose host has these addresses, and says
// which way it went. It tries any proxy first, which may know a name that this machine does not.
func (d Dialer) Dial(ctx context.Context, hostPort string, addrs []netip.AddrPort) (_ *Conn, way string, _ error) {
	var paths []path
	var failures []error
	if proxy, err := d.proxyFor(hostPort); err != nil {
		failures = append(failures, err)
	} else if proxy != nil {
		paths = append(paths, path{hostPort, proxy})
		if len(addrs) > 0 && addrs[0].String() != hostPort {
			paths = append(paths, path{addrs[0].String(), proxy}) // the proxy's DNS may be down too
		}
	}
	for _, addr := range addrs {
		paths = append(paths, path{to: addr.String()})
	}
	host, _, _ := net.SplitHostPort(hostPort)
	for _, p := range paths {
		c, err := d.dialPath(ctx, p, host)
		if err == nil {
			return c, p.String(), nil
		}
		if ctx.Err() != nil {
			return nil, "", ctx.Err()
		}
		// An OpError has the local port, which would make each failure look new in the log.
		if e, ok := errors.AsType[*net.OpError](err); ok {
			e.Source = nil
		}
		failures = append(failures, fmt.Errorf("TCP to %s: %w", p, err))
	}
	return nil, "", cmp.Or(errors.Join(failures...), errors.New("there is no address for TCP, and no proxy"))
}

func (d Dialer) dialPath(ctx context.Context, p path, serverName string) (c *Conn, err error) {
	for _, segment := range segmentSizes {
		c, err = d.dialWith(ctx, p, serverName, segment)
		if !errors.Is(err, ErrStalled) {
			break
		}
	}
	return c, err
}

func (d Dialer) dialWith(ctx context.Context, p path, serverName string, segment int) (_ *Conn, err error) {
	first := p.to
	if p.proxy != nil {
		port, known := map[string]string{"http": "80", "https": "443"}[p.proxy.Scheme]
		if !known {
			return nil, fmt.Errorf("a proxy must be http or https, not %s", p.proxy.Scheme)
		}
		first = net.JoinHostPort(p.proxy.Hostname(), cmp.Or(p.proxy.Port(), port))
	}
	tcp, err := d.connect(ctx, first, segment)
	remembers := p.proxy != nil && d.Proxies != nil
	if _, noDNS := errors.AsType[*net.DNSError](err); noDNS && remembers {
		if last, ok := d.Proxies.LastProxy(first); ok {
			tcp, err = d.connect(ctx, last.String(), segment)
		}
	}
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	defer func() {
		if err != nil {
			tcp.Close()
		}
	}()
	tunnel := tcp
	if p.proxy != nil {
		if p.proxy.Scheme == "https" {
			tunnel, err = d.shakeHands(tcp, &tls.Config{ServerName: p.proxy.Hostname()})
		}
		if err == nil {
			err = d.askProxy(tunnel, p)
		}
		if err != nil {
			return nil, err
		}
	}
	config := baseConfig()
	config.ServerName, config.InsecureSkipVerify = serverName, true
	secure, err := d.shakeHands(tunnel, config)
	switch {
	case errors.Is(err, ErrStalled):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrNoCoordinator, err)
	case secure.ConnectionState().NegotiatedProtocol != Protocol:
		return nil, ErrNoCoordinator
	}
	if err := tcp.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	c := newConn(secure, tcp, nil)
	c.proxied = p.proxy != nil
	c.Admit()
	if remembers {
		d.Proxies.NoteProxy(first, c.remote)
	}
	return c, nil
}

func (d Dialer) connect(ctx context.Context, addr string, segment int) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	d.pay(connectBytes)
	if d.Connect != nil {
		return d.Connect(ctx, addr)
	}
	// The link has its own heartbeats, so TCP needs none.
	return (&net.Dialer{KeepAlive: -1, Control: limitSegments(segment)}).DialContext(ctx, "tcp", addr)
}

func (d Dialer) pay(wire int) {
	if d.Pay != nil {
		d.Pay(wire)
	}
}

// limitSegments sets the longest segment of a socket, for both ways.
func limitSegments(bytes int) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		if bytes == 0 {
			return nil
		}
		failure := raw.Control(func(fd uintptr) {
			err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, bytes)
		})
		return cmp.Or(failure, err)
	}
}

func (d Dialer) shakeHands(conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	d.pay(tlsBytes)
	_ = conn.SetDeadline(time.Now().Add(stepTimeout)) // if it is closed, the handshake says so
	secure := tls.Client(conn, config)
	err := secure.Handshake()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = ErrStalled
	}
	return secure, err
}

// askProxy has a proxy turn a connection into a tunnel (RFC 9110, section 9.3.6).
func (d Dialer) askProxy(conn net.Conn, p path) error {
	d.pay(proxyBytes)
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: p.to}, Host: p.to, Header: http.Header{"User-Agent": {"treetop"}}}
	if user := p.proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	_ = conn.SetDeadline(time.Now().Add(stepTimeout)) // if it is closed, the write says so
	if err := request.Write(conn); err != nil {
		return err
	}
	// A coordinator speaks second, so the buffer takes nothing of the tunnel's.
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyReply)), request)
	if err != nil {
		return err
	}
	if reply.StatusCode/100 != 2 {
		return ProxyRefusal{reply.StatusCode}
	}
	return nil
}
