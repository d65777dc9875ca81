package httpapi

import (
	"fmt"
	"html"
	"net/http"
	"net/http/pprof"
)

type debugPage struct{ path, about string }

// Debug adds /debug/NAME, which shows administrators the JSON of a value, to the debug index.
func (s *Server) Debug(name, about string, value func() any) {
	path := "/debug/" + name
	s.debugPages = append(s.debugPages, debugPage{path, about})
	s.Handle("GET "+path, Admin, FewAtOnce(func(w http.ResponseWriter, _ *http.Request) error { return WriteJSON(w, value()) }))
}

func (s *Server) mountDebug() {
	s.debugPages = []debugPage{{"/metrics", "Prometheus metrics"}, {"/debug/pprof/", "profiles of the running process"}}
	s.Mount("GET /debug/pprof/", Admin, http.HandlerFunc(pprof.Index))
	s.Mount("GET /debug/pprof/profile", Admin, http.HandlerFunc(pprof.Profile))
	s.Mount("GET /debug/pprof/trace", Admin, http.HandlerFunc(pprof.Trace))
	s.Handle("GET /debug/{$}", Admin, func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		page := "<!doctype html><title>Treetop: debug</title><h1>Debug</h1><ul>\n"
		for _, p := range s.debugPages {
			page += fmt.Sprintf("<li><a href=%q>%[1]s</a>: %s\n", p.path, html.EscapeString(p.about))
		}
		_, err := fmt.Fprintln(w, page+"</ul>")
		return err
	})
}
