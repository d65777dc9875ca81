package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// DefaultPatience is the Patience of a Config that sets none.
const DefaultPatience = 15 * time.Second

// A Config says where a Client sends its requests, and as whom.
type Config struct {
	// Servers are base URLs, such as "https://treetop.example:7070". Questions
	// go to the first that answers, and stay with it until it fails or an earlier
	// one is well again. An answer is unverified only if no other server could do better.
	Servers []string
	// Token is sent as a bearer token. A server on loopback without --tokens needs none: an administrator's
	// calls then go to its Unix socket, which serves root and the node's own user.
	Token string
	// RootCAs vouch for the servers' certificates. Nil means the system's.
	RootCAs *x509.CertPool
	// Patience is how long a question bears with servers that are all busy, not
	// ready, silent or down, but for those that are down it is DefaultPatience at most.
	// It does not limit a server that is at work on the question: use the context
	// for that. Zero means DefaultPatience.
	Patience time.Duration
	// Transport replaces the usual one, and RootCAs with it.
	Transport http.RoundTripper
}

// A Client talks to the nodes of one fleet. It is safe for concurrent use.
type Client struct {
	servers  []string // without a trailing slash
	token    string
	patience time.Duration
	http     *http.Client
	// preferred is the index of the server that the next question tries first.
	preferred atomic.Int32
	// lookedBack is when the first server was last used, or asked whether it is well.
	lookedBack atomic.Pointer[time.Time]
	// probeTook is how long the last probe that was answered took, in nanoseconds.
	probeTook atomic.Int64
}

// New checks the configuration and returns a Client. It does not connect.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("name at least one server")
	}
	c := &Client{token: config.Token, patience: cmp.Or(config.Patience, DefaultPatience)}
	for _, server := range config.Servers {
		u, err := url.Parse(server)
		if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.RawQuery != "" || u.Fragment != "" {
			return nil, fmt.Errorf("server %q must be a URL such as http://127.0.0.1:7070", server)
		}
		if config.Token != "" && u.Scheme == "http" && !adminsocket.IsLoopback(u.Hostname()) {
			return nil, fmt.Errorf("server %q would be sent the token unencrypted: use https", server)
		}
		c.servers = append(c.servers, strings.TrimRight(u.String(), "/"))
	}
	c.http = &http.Client{Transport: config.Transport, CheckRedirect: checkRedirect}
	if config.Transport == nil {
		c.http.Transport = &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs},
			MaxIdleConnsPerHost: 64,
			IdleConnTimeout:     time.Minute,
		}
	}
	c.http.Transport = adminsocket.Follow(c.http.Transport)
	return c, nil
}

var errRedirected = errors.New("the request was redirected")

// checkRedirect refuses a redirect that turns a change into a GET, whose success
// would pass for that of the change. It also refuses one that would send the token or the counts without TLS.
func checkRedirect(next *http.Request, via []*http.Request) error {
	if next.Method != via[0].Method || via[0].URL.Scheme == "https" && next.URL.Scheme != "https" || len(via) >= 10 {
		return fmt.Errorf("%w to %s, and not carried out: name that server instead", errRedirected, next.URL.Redacted())
	}
	return nil
}

// Close drops the Client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// send makes one request to one server and returns the body of a successful
// reply. Any other reply is a *Problem.
func (c *Client) send(ctx context.Context, method, target, contentType string, body []byte) ([]byte, error) {
	header := http.Header{}
	if contentType != "" {
		header.Set("Content-Type", contentType)
	}
	reply, err := c.open(ctx, method, target, header, body)
	if err != nil {
		return nil, err
	}
	return readBody(reply)
}

// open is send for a reply that the caller reads and closes.
func (c *Client) open(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "treetop-client") // a branch knows old shippers by their lack of this
	maps.Copy(request.Header, header)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	reply, err := c.http.Do(request)
	if err != nil {
		// Callers name the server. The whole URL would only bury the cause.
		return nil, cmp.Or(errors.Unwrap(err), err)
	}
	if reply.StatusCode/100 == 2 {
		return reply, nil
	}
	content, err := readBody(reply)
	if err != nil {
		return nil, err
	}
	return nil, readProblem(reply, content)
}

func readBody(reply *http.Response) ([]byte, error) {
	defer reply.Body.Close()
	body := steadyReader{reply.Body}
	var content []byte
	var err error
	// A length that is given saves copies, but is believed only up to that of the longest answers.
	if n := reply.ContentLength; n > 0 && n <= 16<<20 && (reply.Request == nil || reply.Request.Method != http.MethodHead) {
		content = make([]byte, n)
		_, err = io.ReadFull(body, content)
	} else {
		content, err = io.ReadAll(body)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the reply: %w", err)
	}
	return content, nil
}

// segment escapes a name for a path. A server would take a bare . or .. for a step in the path.
func segment(name string) string {
	if name == "." || name == ".." {
		return strings.Repeat("%2E", len(name))
	}
	return url.PathEscape(name)
}
