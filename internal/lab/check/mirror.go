package check

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Several coordinators reach each other only through the check's relays, which hold their identity.
// No judge excuses anything by these faults.
const (
	staleMirror   Kind = "stale-mirror"   // a coordinator's views stop reaching the others, while its beats go on
	damagedMirror Kind = "damaged-mirror" // they arrive with bits changed
	splitMirror   Kind = "split-mirror"   // nothing passes to one coordinator from the others, or between any
)

// A relay stands before one coordinator's port for the others.
type relay struct {
	// fault is the Kind that it suffers, or "".
	fault atomic.Value
}

// startRelays has each coordinator listed in etcd under the address of a relay. They run until stop.
func (r *checkRun) startRelays(ctx context.Context) (stop func(), err error) {
	var servers []*http.Server
	stop = func() {
		for _, s := range servers {
			_ = s.Close()
		}
	}
	for i, c := range r.fleet.Coordinators {
		if len(r.fleet.Coordinators) == 1 {
			break
		}
		identity, err := pki.Load(r.fleet.CoordinatorIdentity())
		if err != nil {
			return stop, err
		}
		// The lab has picked the coordinator's host for this fleet alone.
		host, _, _ := net.SplitHostPort(c.Addr)
		port, err := tls.Listen("tcp", net.JoinHostPort(host, "0"), identity.PeerTLS())
		if err != nil {
			return stop, err
		}
		behind, err := r.fleet.NextAddress()
		if err != nil {
			return stop, cmp.Or(err, port.Close())
		}
		s, quiet := r.coordinators[i], log.New(io.Discard, "", 0)
		s.relay, s.args = new(relay), []string{"--listen-coordinators", behind, "--advertise-coordinator", port.Addr().String()}
		server := &http.Server{ErrorLog: quiet, Handler: &httputil.ReverseProxy{
			Rewrite:   func(p *httputil.ProxyRequest) { p.Out.URL.Scheme, p.Out.URL.Host = "https", behind },
			Transport: faulty{&http.Transport{TLSClientConfig: identity.PeerTLS(), IdleConnTimeout: time.Second}, s.relay}, FlushInterval: -1, ErrorLog: quiet,
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		}}
		servers = append(servers, server)
		go func() { _ = server.Serve(port) }() // it returns only once it is closed
		r.must(s.Terminate(ctx))
		s.start(ctx, "a start behind a relay")
	}
	return stop, nil
}

// hold waits while the relay has one of some faults.
func (r *relay) hold(ctx context.Context, kinds ...Kind) {
	for kind, _ := r.fault.Load().(Kind); slices.Contains(kinds, kind) && sleep(ctx, 10*time.Millisecond); {
		kind, _ = r.fault.Load().(Kind)
	}
}

type faulty struct {
	http.RoundTripper
	relay *relay
}

func (f faulty) RoundTrip(request *http.Request) (*http.Response, error) {
	f.relay.hold(request.Context(), splitMirror)
	response, err := f.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = faultyBody{response.Body, f.relay, request}
	}
	return response, err
}

type faultyBody struct {
	io.ReadCloser
	relay   *relay
	request *http.Request
}

func (b faultyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.relay.hold(b.request.Context(), splitMirror)
	if b.request.URL.Path == "/views" {
		b.relay.hold(b.request.Context(), staleMirror)
		if n > 0 && b.relay.fault.Load() == damagedMirror {
			p[rand.IntN(n)] ^= 1 << rand.IntN(8)
		}
	}
	return n, err
}

// strikeMirror spoils one relay or all. It then kills a coordinator, at times, so that another must go by what it has got.
func (r *checkRun) strikeMirror(ctx context.Context, rng *rand.Rand, kind Kind) {
	struck := oneOf(rng, r.coordinators, []*server{oneOf(rng, r.coordinators...)})
	set := func(kind Kind) {
		for _, s := range struck {
			s.relay.fault.Store(kind)
		}
	}
	r.inflict(ctx, node{mirrorPart, 0}, kind, time.Second+outage(rng), func() { set(kind) }, func() {
		defer set("")
		if r.draws(kill) && rng.IntN(3) == 0 && r.coordinatorsBusy.TryLock() {
			defer r.coordinatorsBusy.Unlock()
			oneOf(rng, struck...).strike(ctx, rng, kill)
		}
	})
}

// A bearer shows the lab's token, unless a request has its own, and notes which coordinator has answered a question.
type bearer struct {
	http.RoundTripper
	fleet *launch.Fleet
}

// answererKey is that of an *atomic.Int64 in a question's context.
type answererKey struct{}

func (b bearer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Authorization") == "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+b.fleet.Access.Token)
	}
	response, err := b.RoundTripper.RoundTrip(request)
	if answerer, wanted := request.Context().Value(answererKey{}).(*atomic.Int64); wanted && err == nil && response.StatusCode == http.StatusOK {
		if i := slices.Index(b.fleet.CoordinatorURLs, response.Header.Get(client.AnsweredByHeader)); i >= 0 {
			answerer.Store(int64(i))
		}
	}
	return response, err
}

// keepOverstepping asks each coordinator what a token may not, until ctx ends. No fault and no forwarding may let that in.
func (r *checkRun) keepOverstepping(ctx context.Context) {
	for c := 0; len(r.coordinators) > 1 && sleep(ctx, 300*time.Millisecond); c = (c + 1) % len(r.coordinators) {
		for token, query := range map[string]string{"a stranger's": "k=1", r.fleet.Access.ReaderToken(): "k=1&cold=true"} {
			target := r.fleet.CoordinatorURLs[c] + "/v1/top?" + query
			status, _ := r.call(ctx, http.MethodGet, target, "", "", "Authorization", "Bearer "+token, "Treetop-Asker", "staff", "Treetop-Admin", "true")
			if status == http.StatusOK {
				r.stuck(ctx, fmt.Errorf("%s was answered for a token that lacks the right", target))
			}
		}
	}
}
