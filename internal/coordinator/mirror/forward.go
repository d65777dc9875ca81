package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

// A coordinator that works on a forwarded request says so each signEvery. The other gives up after silentReply without a byte.
const signEvery, silentReply = time.Second, 5 * time.Second

// A Route says who is to answer one question.
type Route struct {
	// Lease ends when that coordinator is no longer worth waiting for: it has gone silent, or is cut off from the branches.
	Lease context.Context
	group *Group
	// to is nil for this coordinator.
	to *peer
}

// Route decides who answers a question that has just come. If that is this coordinator, it becomes the active one if it can.
func (g *Group) Route() (route Route) {
	g.locked(func(now time.Time) {
		g.review(now)
		route = Route{Lease: g.own.Context, group: g}
		if !g.hasLooked(now) {
			return
		}
		if b := g.role.route(now); b != nil {
			route.to = g.peers[b.ID]
			route.Lease = route.to.lease.Context
		}
		g.announce()
	})
	return route
}

// HasUpkeep reports whether this coordinator is to fetch what nobody has asked for: the active one, or else the one that reaches most branches.
func (g *Group) HasUpkeep() (has bool) {
	g.locked(func(now time.Time) {
		g.review(now)
		has = !g.hasLooked(now) || g.role.hasUpkeep(now)
		g.announce()
	})
	return has
}

// ToActive returns the route to the active coordinator, if that is another. It changes no role.
func (g *Group) ToActive() (route Route, found bool) {
	g.locked(func(time.Time) {
		if b := g.role.activeOther(); b != nil && !g.role.self.Active {
			route, found = Route{g.peers[b.ID].lease.Context, g, g.peers[b.ID]}, true
		}
	})
	return route, found
}

// IsLocal reports whether this coordinator is to answer.
func (r Route) IsLocal() bool { return r.to == nil }

// Forward sends a request to the other coordinator, by POST if it has a body. The caller closes the reply.
// It fails once the lease has ended, or nothing has come for silentReply. The beats alone
// would not show that, since they are short and have a connection of their own.
func (r Route) Forward(ctx context.Context, pathAndQuery string, body []byte) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	watch := &watchedReply{silence: time.AfterFunc(silentReply, cancel), cancel: cancel, unlease: context.AfterFunc(r.Lease, cancel)}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		watch.silence.Reset(silentReply)
		return nil
	}})
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	path, query, _ := strings.Cut(pathAndQuery, "?")
	request, err := http.NewRequestWithContext(ctx, method, urlOf(r.to, path), bytes.NewReader(body))
	if err != nil {
		return nil, errors.Join(err, watch.Close())
	}
	request.URL.RawQuery = query            // parsed as part of a URL, it would end at a #
	request.Header["Idempotency-Key"] = nil // so it is sent again if an idle connection turns out to be closed
	r.group.metrics.forwarded.Inc()
	reply, err := r.group.http.Do(request)
	if err != nil {
		return nil, errors.Join(err, watch.Close())
	}
	watch.silence.Stop()
	watch.body, reply.Body = reply.Body, watch
	return reply, nil
}

// A watchedReply cancels its request if a read brings nothing for silentReply.
type watchedReply struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  func()
	unlease func() bool
}

func (w *watchedReply) Read(p []byte) (int, error) {
	w.silence.Reset(silentReply)
	defer w.silence.Stop()
	return w.body.Read(p)
}

func (w *watchedReply) Close() error {
	defer w.cancel()
	w.silence.Stop()
	w.unlease()
	if w.body == nil {
		return nil
	}
	return w.body.Close()
}

// serving keeps a stop waiting until done is called.
func (g *Group) serving() (done func()) {
	g.locked(func(time.Time) { g.answering++ })
	return func() { g.locked(func(time.Time) { g.answering-- }) }
}

// answer serves a forwarded request. It is never passed on again, so no question can go round.
func (g *Group) answer(w http.ResponseWriter, r *http.Request) {
	defer g.serving()()
	working := &workingReply{ResponseWriter: w, header: http.Header{client.AnsweredByHeader: {g.config.URL}}}
	defer working.begin()
	working.mu.Lock()
	working.sign = time.AfterFunc(signEvery, working.giveSign)
	working.mu.Unlock()
	g.config.Answer(working, r)
}

// A workingReply sends "102 Processing" each signEvery until its handler begins to write.
type workingReply struct {
	http.ResponseWriter
	// header is the handler's own, since each sign reads that of the ResponseWriter.
	header http.Header
	mu     sync.Mutex
	// sign is nil once the reply has begun.
	sign *time.Timer
}

func (w *workingReply) giveSign() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sign != nil {
		w.ResponseWriter.WriteHeader(http.StatusProcessing)
		w.sign.Reset(signEvery)
	}
}

func (w *workingReply) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sign != nil {
		w.sign.Stop()
		w.sign = nil
		maps.Copy(w.ResponseWriter.Header(), w.header)
	}
}

func (w *workingReply) Header() http.Header { return w.header }

func (w *workingReply) WriteHeader(status int) {
	w.begin()
	w.ResponseWriter.WriteHeader(status)
}

func (w *workingReply) Write(p []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(p)
}

// Unwrap lets http.ResponseController reach the connection.
func (w *workingReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }
