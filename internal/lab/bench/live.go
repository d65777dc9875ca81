package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
)

var errRefused error = refusal{}

// A refusal is a problem that is not temporary, so a client takes it to no other coordinator.
type refusal struct{}

func (refusal) Error() string { return "refused (HTTP 429)" }
func (refusal) Unwrap() error { return &client.Problem{} }

// noRetry turns a refusal into an error that a client does not wait out, so that
// it counts as a refusal and not as a slow answer.
type noRetry struct{ *http.Transport }

func newTransport(roots *x509.CertPool) noRetry {
	return noRetry{&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute}}
}

func (t noRetry) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.Transport.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusTooManyRequests {
		return reply, launch.FinalFailure(request, err)
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body) // only so that the connection can be used again
	return nil, errRefused
}

// A liveFleet is the testbed of real processes.
type liveFleet struct {
	control
	// clients[asker][i] tries coordinator i first.
	clients  [operators.Askers][]*client.Client
	underway sync.WaitGroup
}

func newLiveFleet(fleet *launch.Fleet, c control) (*liveFleet, error) {
	f, access, urls := &liveFleet{control: c}, fleet.Access, fleet.CoordinatorURLs
	for asker := range operators.Askers {
		transport := newTransport(access.RootCAs)
		// A coordinator on loopback has no tokens, and tells askers apart by their addresses.
		if asker != operators.Staff && strings.HasPrefix(urls[0], "http://127.") {
			transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+byte(asker))}}).DialContext
		}
		for i := range urls {
			c, err := client.New(client.Config{Servers: slices.Concat(urls[i:], urls[:i]), Token: access.TokenOf(asker), Transport: transport})
			if err != nil {
				return nil, err
			}
			f.clients[asker] = append(f.clients[asker], c)
		}
	}
	return f, nil
}

func (f *liveFleet) closeClients() {
	for _, c := range slices.Concat(f.clients[:]...) {
		c.Close()
	}
}

func (*liveFleet) now() time.Time { return time.Now() }

func (*liveFleet) sleepUntil(ctx context.Context, t time.Time) bool { return sleepUntil(ctx, t) }

func (f *liveFleet) send(ctx context.Context, a operators.Ask, limit time.Duration, done func(*client.Answer, error)) {
	f.underway.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		clients := f.clients[a.Asker]
		done(clients[a.Operator%len(clients)].Top(ctx, a.Question))
	})
}

func (f *liveFleet) sendHistory(ctx context.Context, operator int, q client.HistoryQuestion, limit time.Duration, done func(*client.History, error)) {
	f.underway.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		clients := f.clients[operators.Staff]
		done(clients[operator%len(clients)].History(ctx, q))
	})
}

func (f *liveFleet) awaitReplies() { f.underway.Wait() }
