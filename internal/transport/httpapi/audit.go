package httpapi

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

const (
	// maxAuditText is how much of a request's address, body or refusal an entry quotes.
	maxAuditText = 4 << 10
	// Anyone can be refused, so strangers get only this many entries, and shorter ones. The rest are counted.
	strangersPerSecond, strangersAtOnce = 1, 100
	maxStrangerText                     = 300
)

// polled are the routes that consoles and monitors call every few seconds. Only their refusals are recorded.
var polled = []string{"GET /metrics", "GET /metrics/standing", "GET /v1/fleet", "GET /v1/branches", "GET /v1/questions", "GET /v1/standing"}

// An auditLog records who did what, as one line of JSON for each event.
type auditLog struct {
	entries   *slog.Logger
	strangers *rate.Limiter
	omitted   atomic.Int64
}

func openAuditLog(path string, log *slog.Logger) (*auditLog, error) {
	file := &auditFile{path: path, log: log, complaints: rate.Sometimes{Interval: time.Minute}}
	if err := file.append(nil); err != nil {
		return nil, err
	}
	plain := &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		switch a.Key {
		case slog.LevelKey:
			return slog.Attr{}
		case slog.MessageKey:
			a.Key = "event"
		}
		return a
	}}
	return &auditLog{entries: slog.New(slog.NewJSONHandler(file, plain)), strangers: rate.NewLimiter(strangersPerSecond, strangersAtOnce)}, nil
}

// An auditFile is opened for each entry, so it can be rotated by renaming, with no signal.
type auditFile struct {
	path       string
	log        *slog.Logger
	complaints rate.Sometimes
}

// Write reports a failure in the node's log. The node goes on serving.
func (f *auditFile) Write(entry []byte) (int, error) {
	if err := f.append(entry); err != nil {
		f.complaints.Do(func() { f.log.Error("entries of the audit log are being lost", "error", err) })
	}
	return len(entry), nil
}

func (f *auditFile) append(entry []byte) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(entry)
	return errors.Join(err, file.Close())
}

// Audit adds an event to the audit log, if there is one. The details are as for slog.
func (s *Server) Audit(event string, details ...any) {
	if s.audit != nil {
		s.audit.entries.Info(event, details...)
	}
}

// AuditStranger records the refusal of someone who has not proved who they are, unless there have been too many.
func (s *Server) AuditStranger(from, request, why string) {
	s.auditStranger("refusal", from, request, why)
}

func (s *Server) auditStranger(event, from, request, why string) {
	switch {
	case s.audit == nil:
	case s.audit.strangers.Allow():
		s.Audit(event, "who", "", "from", from, "request", clip(request, maxStrangerText), "why", clip(why, maxStrangerText), "omitted_before", s.audit.omitted.Swap(0))
	default:
		s.audit.omitted.Add(1)
	}
}

// auditAct records an administrator's request before it is carried out, so that no crash can hide it.
func (s *Server) auditAct(r *http.Request) error {
	if s.audit == nil {
		return nil
	}
	start, err := io.ReadAll(io.LimitReader(r.Body, maxAuditText))
	if err != nil {
		return Problemf(http.StatusBadRequest, "the body was cut short: %v", err)
	}
	s.Audit("act", "who", callerOf(r).name, "from", r.RemoteAddr, "request", describe(r), "body", string(start))
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	return nil
}

// auditReply records how a request ended, if it was a question or an administrator's, or was refused.
func (s *Server) auditReply(r *http.Request, right Right, reply *replyWriter, took time.Duration) {
	who, status := callerOf(r), max(reply.status, http.StatusOK)
	var event string
	switch {
	case s.audit == nil:
		return
	case reply.Header().Get(adminsocket.Header) != "":
		// Every honest command begins so, and must not look like an attack.
		s.auditStranger("referral", r.RemoteAddr, r.Method+" "+r.URL.Path, "it needs the Unix socket")
		return
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		if who.name == "" {
			// The query is left out, since that of a sign-in holds a code.
			s.AuditStranger(r.RemoteAddr, r.Method+" "+r.URL.Path, reply.why)
			return
		}
		event = "refusal"
	case right == Admin:
		event = "outcome"
	case right == Ask && !slices.Contains(polled, r.Pattern):
		event = "question"
	default:
		return
	}
	s.Audit(event, "who", who.name, "from", r.RemoteAddr, "request", describe(r), "status", status, "why", clip(reply.why, maxAuditText), "ms", took.Milliseconds())
}

func describe(r *http.Request) string { return clip(r.Method+" "+r.URL.RequestURI(), maxAuditText) }

func clip(text string, most int) string { return text[:min(len(text), most)] }
