package httpapi

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/transport/peeraddr"
)

// A Right is what a token may do. None implies another.
type Right string

// The rights. A route that is Public needs no token.
const (
	Public Right = ""
	Ask    Right = "ask"
	Ingest Right = "ingest"
	Admin  Right = "admin"
	// Personal is needed beside Ask for a question about clients or agents.
	Personal Right = "personal"
)

// A caller is who sent a request, as far as it proves.
type caller struct {
	// name is that of a token or a person, or empty for a stranger.
	name   string
	rights []Right
	// why says what a stranger should change.
	why string
}

type callerKey struct{}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

// identify looks a token up by its hash, so the time taken says nothing of any real one.
func (s *Server) identify(r *http.Request) caller {
	if s.tokens == nil {
		return caller{}
	}
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if scheme == "" && s.signIn != nil {
		if name, ok := s.signIn.person(r); ok {
			return caller{name: name, rights: []Right{Ask}}
		}
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(secret)))
	token, known := s.tokens.get()[hash]
	if !known && secret != "" {
		token, known = s.tokens.getNewest()[hash] // it may have been made a moment ago
	}
	switch {
	case !known || !strings.EqualFold(scheme, "Bearer"):
		return caller{why: "this node needs a valid token, as --token or 'Authorization: Bearer TOKEN'; 'treetop token' makes one"}
	case !token.Expires.IsZero() && time.Now().After(token.Expires):
		return caller{why: fmt.Sprintf("the token %q expired at %s; 'treetop token' makes a new one", token.Name, token.Expires.Format(time.RFC3339))}
	}
	return caller{name: token.Name, rights: token.Rights}
}

// Authorize says why a request may not use a right, or returns nil.
func (s *Server) Authorize(r *http.Request, right Right) error {
	who := callerOf(r)
	switch {
	case s.tokens == nil:
		return s.checkLocal(r, right)
	case right == Public:
		return nil
	case who.name == "":
		return Problemf(http.StatusUnauthorized, "%s", who.why)
	case !slices.Contains(who.rights, right):
		return Problemf(http.StatusForbidden, "%q lacks the right %q: use a token that has it", who.name, right)
	}
	return nil
}

// Caller names who sent a request, for the log.
func (s *Server) Caller(r *http.Request) string {
	if name := callerOf(r).name; name != "" {
		return name + " at " + r.RemoteAddr
	}
	return r.RemoteAddr
}

// Asker names whom a request counts against when there is too little for all: its token or person, or else its address.
func (s *Server) Asker(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return cmp.Or(callerOf(r).name, host)
}

var sameOrigin http.CrossOriginProtection

// checkLocal guards a loopback listener that has no tokens. Whoever is on the
// machine is trusted, but the web pages in their browser are not, nor the visitors of their proxies.
func (s *Server) checkLocal(r *http.Request, right Right) error {
	// A page can point its own name at 127.0.0.1, and so count as the same origin.
	if !peeraddr.IsLoopbackName(r.Host) {
		return Problemf(http.StatusForbidden, "without --tokens this node answers only as localhost or a loopback address, not as %q", r.Host)
	}
	// Following a link to the console is harmless.
	if right == Public && r.Header.Get("Sec-Fetch-Dest") == "document" {
		return nil
	}
	if err := checkOrigin(r); err != nil || right == Public {
		return err
	}
	return s.checkDirect(r, right)
}

// checkOrigin refuses a request that a page of another origin has caused.
func checkOrigin(r *http.Request) error {
	// The standard check lets every GET pass, but a question costs 2,400 links something.
	unsafe := *r
	unsafe.Method = http.MethodPost
	if sameOrigin.Check(&unsafe) != nil {
		return Problemf(http.StatusForbidden, "web pages of other origins may not call this node")
	}
	return nil
}
