package question

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/sys/safetext"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Handler serves a kind of question to clients.
func (svc *Service) Handler(k Kind) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error { return svc.serveAsked(w, r, k) }
}

func (svc *Service) serveAsked(w http.ResponseWriter, r *http.Request, k Kind) error {
	arrived, caughtUp, rules := time.Now(), svc.CaughtUp(), svc.Rules()
	q, err := svc.Parse(k, r.URL.RawQuery, svc.HTTP.Asker(r))
	if err != nil && caughtUp && svc.hasNewerThan(r.Context(), rules) {
		q, err = svc.Parse(k, r.URL.RawQuery, q.Asker)
	}
	if err != nil {
		return err
	} else if !caughtUp { // so it may have been read without the fleet's zone and labels
		svc.Engine.CountFailure(ErrNotCaughtUp)
		return ErrNotCaughtUp
	}
	may := func(right httpapi.Right) error { return svc.HTTP.Authorize(r, right) }
	return svc.respond(w, r, q, len(r.RequestURI), may, course{arrived: arrived, relays: !q.asCSV})
}

// hasNewerThan reports whether the store has a change that some rules lack. Another coordinator may have added a label or set a zone a moment ago.
func (svc *Service) hasNewerThan(ctx context.Context, rules roster.Rules) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*holdAfter)
	defer cancel()
	return svc.Ledger.Refresh(ctx) == nil && svc.Rules() != rules
}

// respond serves a request whose text has so many bytes, and writes its reply.
func (svc *Service) respond(w http.ResponseWriter, r *http.Request, q *Request, text int, may func(httpapi.Right) error, so course) error {
	// Personal data never goes to a coordinator's disk.
	mayPark := !q.Selection.Space.Personal()
	return svc.attend(w, r, q.Asker, text, mayPark, func(ctx context.Context) error {
		ready := replybudget.Wording(ctx)
		svc.underway.Add(1)
		reply, err := svc.serve(ctx, q, may, so)
		svc.underway.Add(-1)
		if refusal, ok := errors.AsType[refusedBy](err); ok {
			w.Header().Set(client.AnsweredByHeader, refusal.url)
		}
		switch {
		case err != nil:
			return err
		case so.stays:
			describeForwarded(w.Header(), reply)
		case q.asCSV:
			return reply.writeCSV(w, ready)
		}
		return reply.Write(ctx, w)
	})
}

// writeCSV sends a report, and calls ready once its asker has something to read.
func (r *Reply) writeCSV(w http.ResponseWriter, ready func()) error {
	if r.AnsweredBy != "" {
		w.Header().Set(client.AnsweredByHeader, r.AnsweredBy)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	rows := r.Report.Rows()
	ready()
	return safetext.CSV(w, rows)
}

// Attended wraps a route that asks no branch, but whose replies count against the coordinator's memory like answers.
func (svc *Service) Attended(handler httpapi.Handler) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return svc.attend(w, r, svc.HTTP.Asker(r), len(r.RequestURI), true, func(ctx context.Context) error { return handler(w, r.WithContext(ctx)) })
	}
}

// attend counts a request's text and reply against its asker, until the reply has been read. If the reply may be parked, it can wait for that on the disk.
func (svc *Service) attend(w http.ResponseWriter, r *http.Request, asker string, text int, mayPark bool, handle func(context.Context) error) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	hangUp := func() {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // if it fails, the connection has gone already
		cancel()
	}
	ctx, done, err := svc.Engine.Attend(ctx, asker, text, hangUp)
	if err != nil {
		svc.Engine.CountFailure(err)
		return explain(err)
	}
	defer done()
	if !mayPark {
		return explain(handle(ctx))
	}
	park := func(body []byte) io.Reader { return svc.Engine.Park(ctx, body) }
	return explain(httpapi.Parking(w, park, func() error { return handle(ctx) }))
}
