package httpapi

import (
	"crypto/sha256"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// A Right is what a token may do. None implies another.
type Right string

// The rights. A route that is Public needs no token.
const (
	Public Right = ""
	Ask    Right = "ask"
	Ingest Right = "ingest"
	Admin  Right = "admin"
)

// Authorize says why a request may not use a right, or returns nil.
func (s *Server) Authorize(r *http.Request, right Right) error {
	if s.tokens == nil {
		return checkLocal(r, right)
	}
	if right == Public {
		return nil
	}
	token, ok := s.token(r)
	if !ok {
		return Problemf(http.StatusUnauthorized, "this node needs a valid token, as --token or 'Authorization: Bearer TOKEN'; 'treetop token' makes one")
	}
	if !slices.Contains(token.rights, right) {
		return Problemf(http.StatusForbidden, "the token %q lacks the right %q", token.name, right)
	}
	return nil
}

// Caller names who sent a request, for the log.
func (s *Server) Caller(r *http.Request) string {
	if s.tokens != nil {
		if token, ok := s.token(r); ok {
			return token.name + " at " + r.RemoteAddr
		}
	}
	return r.RemoteAddr
}

// Asker names whom a request counts against when there is too little for all: its token, or else its address.
func (s *Server) Asker(r *http.Request) string {
	if s.tokens != nil {
		if token, ok := s.token(r); ok {
			return token.name
		}
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// token looks a secret up by its hash, so the time taken says nothing of any real one.
func (s *Server) token(r *http.Request) (token, bool) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token, ok := s.tokens.get()[sha256.Sum256([]byte(strings.TrimSpace(secret)))]
	return token, ok && strings.EqualFold(scheme, "Bearer")
}

var sameOrigin http.CrossOriginProtection

// checkLocal guards a loopback listener that has no tokens. Whoever is on the
// machine is trusted, but the web pages in their browser are not.
func checkLocal(r *http.Request, right Right) error {
	// A page can point its own name at 127.0.0.1, and so count as the same origin.
	if !isLoopbackName(r.Host) {
		return Problemf(http.StatusForbidden, "without --tokens this node answers only as localhost or a loopback address, not as %q", r.Host)
	}
	// Following a link to the console is harmless.
	if right == Public && r.Header.Get("Sec-Fetch-Dest") == "document" {
		return nil
	}
	// The standard check lets every GET pass, but a question costs 2,400 links something.
	unsafe := *r
	unsafe.Method = http.MethodPost
	if sameOrigin.Check(&unsafe) != nil {
		return Problemf(http.StatusForbidden, "web pages of other origins may not call this node")
	}
	return nil
}

func isLoopbackName(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	addr, err := netip.ParseAddr(strings.Trim(host, "[]"))
	// Only HTTP/1.0 health checks send no Host, and never a browser.
	return host == "" || strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback()
}
