package httpapi

import (
	"net/http"
)

// ServeForwarded serves a question that another node has let in. That node has checked the
// asker's rights and written the audit log, and the caller has checked that node.
func (s *Server) ServeForwarded(w http.ResponseWriter, r *http.Request) {
	// Nothing is compressed, since the other node must know the length beforehand.
	r.Header.Del("Accept-Encoding")
	s.forwardable.ServeHTTP(&replyWriter{ResponseWriter: w, request: r}, r)
}

// HandleForwarded adds a route for other nodes alone.
func (s *Server) HandleForwarded(pattern string, handler Handler) {
	s.forwardable.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := handler(w, r); err != nil {
			s.fail(w.(*replyWriter), r, Ask, err)
		}
	})
}
