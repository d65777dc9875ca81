package httpapi

import (
	"bytes"
	"context"
	"net/http"

	"github.com/fernway/treetop/client"
)

// ServeForwarded serves a question that another node has let in. That node has checked the
// asker's rights and written the audit log, and the caller has checked that node.
func (s *Server) ServeForwarded(w http.ResponseWriter, r *http.Request, asker string, admin bool) {
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{name: asker, forwarded: true, forwardedAdmin: admin}))
	// Nothing is compressed, since the other node must know the length beforehand.
	r.Header.Del("Accept-Encoding")
	s.forwardable.ServeHTTP(&replyWriter{ResponseWriter: w, request: r}, r)
}

// HandleQuestion is Handle for a route that needs the right to ask, and that other nodes may forward to.
func (s *Server) HandleQuestion(pattern string, handler Handler) {
	s.Handle(pattern, Ask, handler)
	s.HandleForwarded(pattern, handler)
}

// HandleForwarded adds a route for other nodes alone.
func (s *Server) HandleForwarded(pattern string, handler Handler) {
	s.forwardable.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := handler(w, r); err != nil {
			s.fail(w.(*replyWriter), r, Ask, err)
		}
	})
}

// IsForwarded reports whether another node has let a request in.
func IsForwarded(r *http.Request) bool { return callerOf(r).forwarded }

// Relay replies as another node has, whose body has been read.
func Relay(w http.ResponseWriter, reply *http.Response, body []byte) {
	for _, name := range []string{"Retry-After", client.AnsweredByHeader} {
		w.Header()[name] = reply.Header[name]
	}
	writeBody(w, reply.StatusCode, reply.Header.Get("Content-Type"), bytes.TrimSuffix(body, []byte("\n")))
}
