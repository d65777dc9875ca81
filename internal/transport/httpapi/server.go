// Package httpapi is the HTTP edge that branches and coordinators share: who may
// call, how errors are told, and the routes that every node has.
package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/sys/textfile"
	"github.com/fernway/treetop/internal/transport/httpapi/signin"
)

const (
	// drainTimeout is how long requests under way may go on once a node that is told to stop has finished its work.
	drainTimeout = 10 * time.Second
	// readTimeout is for a TLS handshake, and then for all of a request. Only a
	// caller that has the right to send a body gets bodyTimeout for it instead.
	readTimeout = 10 * time.Second
	bodyTimeout = 2 * time.Minute
	idleTimeout = 2 * time.Minute
	// mostTargetBytes lets a question name each of 10,000 branches. The standard library's own refusal of
	// a long request does not say what to change, so its limit is higher.
	mostTargetBytes, mostHeaderBytes = 1 << 20, 2 << 20
)

// Config says where a node listens and whom it trusts.
type Config struct {
	// Addr is HOST:PORT. Off loopback, the three files below are required.
	Addr string
	// TLSCert and TLSKey are PEM files, and Tokens is a file that AddToken wrote.
	// All three are read again when they change.
	TLSCert, TLSKey, Tokens string
	// AuditLog, if set, is the file in which to record refusals, questions and administrators' acts.
	AuditLog string
	// SignIn is in use if it has an issuer, and then needs Tokens.
	SignIn signin.Config
	// Memory, if not 0, is the most bytes that the whole node may take. Connections get a part of it.
	Memory int
}

// A Handler serves a request or says why not. The caller sees the detail of a
// *client.Problem; any other error is logged and becomes a plain 500.
type Handler func(http.ResponseWriter, *http.Request) error

// A Server is a node's HTTP listener.
type Server struct {
	listener *listener
	mux      *http.ServeMux
	log      *slog.Logger
	// forwardable has the routes that other nodes may forward to.
	forwardable http.ServeMux
	memory      int
	// streams is nil unless AcceptStreams was called.
	streams *streams
	// These four are nil when not in use.
	certificate *watched[*tls.Certificate]
	tokens      *watched[tokenSet]
	signIn      *signIn
	audit       *auditLog

	// socket is the administrators' Unix socket, or nil if there are tokens and no route of HandleTrusted.
	socket net.Listener
	// ownerOf tells who has the other end of a connection, if there are no tokens.
	ownerOf        ownerLookup
	warnedOfHangUp atomic.Pointer[time.Time]

	// Finish, if set, is called at a stop, and returns once the work that callers wait for has ended.
	Finish func()

	debugPages []debugPage
	requests   *prometheus.CounterVec
	seconds    *prometheus.HistogramVec
}

// Listen opens the address, with /healthz, /metrics and /debug/ in place.
func Listen(config Config, log *slog.Logger, registry *prometheus.Registry) (*Server, error) {
	s := &Server{mux: http.NewServeMux(), log: log, memory: config.Memory}
	addr, err := net.ResolveTCPAddr("tcp", config.Addr)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !addr.IP.IsLoopback() && (config.TLSCert == "" || config.Tokens == "") {
		return nil, fmt.Errorf("--listen %s is not a loopback address, so it needs --tls-cert, --tls-key and --tokens (see 'treetop token')", config.Addr)
	}
	if (config.TLSCert == "") != (config.TLSKey == "") {
		return nil, errors.New("--tls-cert and --tls-key go together")
	}
	if config.TLSCert != "" {
		s.certificate, err = watch(log, keepLastGood, loadCertificate, config.TLSCert, config.TLSKey)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		ExportExpiry(registry, "https", func() time.Time { return s.certificate.get().Leaf.NotAfter })
	}
	if config.Tokens != "" {
		s.tokens, err = watch(log, keepWhatParses, parseTokens, config.Tokens)
		// A line that a running node passes over must not stop its next start.
		if err != nil && len(s.tokens.value) > 0 {
			log.Error(string(keepWhatParses), "files", config.Tokens, "error", err)
		} else if err != nil {
			return nil, fmt.Errorf("--tokens: %w", err)
		}
	}
	if config.SignIn.Issuer != "" && s.tokens == nil {
		return nil, errors.New("--oidc-issuer needs --tokens too, for administrators and programs; the file may be empty")
	}
	if config.AuditLog != "" {
		s.audit, err = openAuditLog(config.AuditLog, log)
		if err != nil {
			return nil, fmt.Errorf("--audit-log: %w", err)
		}
	}
	tcp, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if s.tokens == nil {
		s.ownerOf, err = chooseOwnerLookup(addrPort(tcp.Addr()))
		if err != nil {
			_ = tcp.Close()
			return nil, fmt.Errorf("this system does not tell which user is calling, so a proxy's visitor could pass for a local program: give --tokens, or let this process use AF_NETLINK or read /proc/net: %w", err)
		}
		s.socket, err = adminsocket.Listen()
		if err != nil {
			log.Warn("there is no Unix socket for administrators, so their calls need --tokens", "error", err)
		}
	}
	s.listener = newListener(tcp, s.certificate != nil, config.Memory, registry)
	s.requests = promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "treetop_http_requests_total", Help: "HTTP requests, by route and status code.",
	}, []string{"route", "code"})
	s.seconds = promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "treetop_http_request_seconds", Help: "How long HTTP requests took, by route.",
		Buckets: []float64{.001, .005, .025, .1, .5, 1, 1.5, 2.5, 6, 15, 60},
	}, []string{"route"})
	s.Handle("GET /healthz", Public, NoParameters(func(w http.ResponseWriter, _ *http.Request) error {
		return WriteJSON(w, map[string]string{"status": "ok"})
	}))
	// A compressor would cost a branch more memory than the page itself.
	s.Handle("GET /metrics", Ask, NoParameters(whole(promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))))
	s.Handle("GET /openapi.yaml", Public, NoParameters(serveOpenAPI))
	s.mountDebug()
	if config.SignIn.Issuer != "" {
		s.mountSignIn(config.SignIn)
	} else {
		s.Handle("GET /auth/session", Public, serveNoSignIn)
	}
	return s, nil
}

// FewAtOnce wraps an administrator's route whose body or reply may take megabytes, which the listener does not count.
// Two such requests are served at a time, and the others wait. A PUT with a small body need not.
func FewAtOnce(handler Handler) Handler {
	places := make(chan struct{}, 2)
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Method != http.MethodPut || r.ContentLength < 0 || r.ContentLength > knownCost {
			select {
			case places <- struct{}{}:
				defer func() { <-places }()
			case <-r.Context().Done():
				return r.Context().Err()
			}
		}
		return handler(w, r)
	}
}

// whole lets a handler finish before its reply is written, so that a slow reader keeps only the page alive, and not what it was made from.
func whole(handler http.Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		held := &heldReply{ResponseWriter: w}
		handler.ServeHTTP(held, r)
		_, _ = w.Write(held.body) // if it fails, the caller has gone
		return nil
	}
}

type heldReply struct {
	http.ResponseWriter
	body []byte
}

func (h *heldReply) Write(p []byte) (int, error) {
	h.body = append(h.body, p...)
	return len(p), nil
}

func loadCertificate(files [][]byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(textfile.Decode(files[0]), textfile.Decode(files[1]))
	return &certificate, err
}

// URL returns where the server listens, with its port chosen.
func (s *Server) URL() string {
	if s.certificate != nil {
		return "https://" + s.listener.Addr().String()
	}
	return "http://" + s.listener.Addr().String()
}

// Handle adds a route, in the syntax of http.ServeMux, for callers that have the right.
func (s *Server) Handle(pattern string, right Right, handler Handler) {
	route := strings.Replace(pattern, "...}", "}", 1)
	if right == Admin {
		handler = inTime(handler)
	}
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		started, reply := time.Now(), w.(*replyWriter)
		// This runs for a reply that is cut short, too.
		defer func() { s.auditReply(r, right, reply, time.Since(started)) }()
		err := s.Authorize(r, right)
		if err == nil && right != Public {
			s.trust(w, r)
		}
		if err == nil && right == Admin {
			err = s.auditAct(r)
		}
		if err == nil {
			err = handler(w, r)
		}
		if err != nil {
			s.fail(reply, r, right, err)
		}
		s.requests.WithLabelValues(route, strconv.Itoa(max(reply.status, http.StatusOK))).Inc()
		s.seconds.WithLabelValues(route).Observe(time.Since(started).Seconds())
	})
}

// trust lifts the limits on anonymous callers from a request that has been authorized.
func (s *Server) trust(w http.ResponseWriter, r *http.Request) {
	connOf(r).setKnown(s.Asker(r), costOf(r))
	// Without a body, a read deadline would cancel the request itself.
	if r.Method != http.MethodGet && r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // every real connection has deadlines
	}
}

// Mount is Handle for a handler of the standard kind.
func (s *Server) Mount(pattern string, right Right, handler http.Handler) {
	s.Handle(pattern, right, func(w http.ResponseWriter, r *http.Request) error {
		handler.ServeHTTP(w, r)
		return nil
	})
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	who := s.identify(r)
	if who.name != "" {
		connOf(r).setKnown(who.name, costOf(r))
	} else if s.tokens != nil {
		connOf(r).setAnonymous()
	}
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, who))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("X-Frame-Options", "DENY")
	if len(r.RequestURI) > mostTargetBytes {
		writeProblem(w, Problemf(http.StatusRequestURITooLong, "the path and query may have %d bytes, not %d: select branches by a label, or name fewer in where", mostTargetBytes, len(r.RequestURI)))
		return
	}
	s.mux.ServeHTTP(&replyWriter{ResponseWriter: w, request: r}, r)
}

// Run serves until ctx ends, and then lets the requests under way finish.
func (s *Server) Run(ctx context.Context) error {
	server := &http.Server{
		Handler:        http.HandlerFunc(s.serve),
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: mostHeaderBytes,
		ErrorLog:       log.New(newErrorLog(s.log), "", 0),
		ConnContext:    withConn,
		ConnState:      noteState,
		Protocols:      new(http.Protocols),
	}
	// The listener's limits count on one request at a time on each connection.
	server.Protocols.SetHTTP1(true)
	port := net.Listener(s.listener)
	if s.certificate != nil {
		go WarnOfExpiry(ctx, s.log, "https", func() time.Time { return s.certificate.get().Leaf.NotAfter })
		port = tls.NewListener(port, &tls.Config{
			MinVersion:     tls.VersionTLS12,
			NextProtos:     []string{"http/1.1"},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.get(), nil },
		})
	}
	if s.socket != nil {
		defer s.socket.Close()
		go server.Serve(socketListener{s.socket, newListener(nil, false, 0, nil)})
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(port) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-ctx.Done():
	}
	drain, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	go func() {
		if s.Finish != nil {
			s.Finish()
		}
		select {
		case <-drain.Done():
		case <-time.After(drainTimeout):
			cancel()
		}
	}()
	// Shutdown waits for each idle peer in turn to take TLS's last alert, which strangers need not do.
	defer context.AfterFunc(drain, func() { s.listener.evict(0) })()
	if server.Shutdown(drain) != nil {
		s.log.Warn("cutting off the requests that are still under way")
		_ = server.Close()
	}
	<-failed
	return nil
}

// Close frees the address of a server that will not be run.
func (s *Server) Close() error {
	if s.socket != nil {
		_ = s.socket.Close()
	}
	if s.streams != nil && s.streams.port != nil {
		_ = s.streams.port.Close()
	}
	return s.listener.Close()
}
