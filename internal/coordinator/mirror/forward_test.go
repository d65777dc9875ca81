package mirror

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A pipeListener hands out the far ends of pipes.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if c, ok := <-l; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// forwardTo returns what a standby gets from an active coordinator whose beats go on.
func forwardTo(t *testing.T, handler http.HandlerFunc, pathAndQuery string) (string, error) {
	port, server := make(pipeListener), &http.Server{Handler: handler}
	go func() { _ = server.Serve(port) }()
	defer server.Close()
	g, _ := standingBy()
	g.http = &http.Client{Transport: &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		port <- far
		return near, nil
	}}}
	reply, err := g.Route().Forward(t.Context(), pathAndQuery, nil)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	return string(body), err
}

func TestAForwardedQueryArrivesUnchanged(t *testing.T) {
	t.Parallel()
	for _, query := range []string{"", "of=client#", "prefix=/a#b&k=1", "prefix=/a?b%23", "prefix=%zz;", "prefix=/é"} {
		got, err := forwardTo(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.RawQuery) }, "/v1/top?"+query)
		if err != nil || got != query {
			t.Errorf("%q arrived as %q: %v", query, got, err)
		}
	}
}

func TestAForwardedRequestWaitsForWorkAndNotForADeadConnection(t *testing.T) {
	t.Parallel()
	slow := &Group{config: Config{Answer: func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Hour)
		_, _ = io.WriteString(w, "done")
	}}}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		takes   time.Duration
	}{
		"it works for an hour": {slow.answer, time.Hour},
		"nothing comes":        {func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, silentReply},
		"the body stops": {func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}, silentReply},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if _, err := forwardTo(t, c.handler, "/v1/top"); time.Since(began) != c.takes || (err == nil) != (c.takes == time.Hour) {
				t.Errorf("%s: it ended after %v with %v", name, time.Since(began), err)
			}
		})
	}
}

func TestAQuestionAtAStartingCoordinatorMovesOnceAnotherIsHeard(t *testing.T) {
	t.Parallel()
	g, active := standingBy()
	beat := active.beat
	g.role.self.Ready, g.role.self.Reached, active.beat, active.tried = false, 0, nil, false
	first := g.Route()
	if !first.IsLocal() || first.Lease.Err() != nil {
		t.Fatal("it does not keep a question while it hears nobody")
	}
	active.beat, active.tried, active.heard = beat, true, time.Now()
	if g.Route().IsLocal() || first.Lease.Err() == nil {
		t.Error("the first question stays, though the active coordinator is heard")
	}
}
