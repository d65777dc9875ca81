package httpapi

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// serve runs a server with a route for each right, and whatever routes adds.
func serve(t *testing.T, ctx context.Context, config Config, routes map[string]Handler) *Server {
	config.Addr = "127.0.0.1:0"
	s, err := Listen(config, slog.New(slog.NewTextHandler(t.Output(), nil)), prometheus.NewRegistry())
	check(t, err)
	for _, right := range []Right{Public, Ask, Ingest, Admin} {
		s.Handle("GET /right"+string(right), right, func(w http.ResponseWriter, _ *http.Request) error { return WriteJSON(w, true) })
	}
	for pattern, handler := range routes {
		s.Handle(pattern, Public, handler)
	}
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	t.Cleanup(func() { check(t, <-done) })
	return s
}

// localAdmin is the client of an administrator on the node's machine.
var localAdmin = &http.Client{Transport: adminsocket.Follow(http.DefaultTransport)}

// call returns a reply's status and problem. Headers come in pairs.
func call(t *testing.T, c *http.Client, method, url string, headers ...string) (int, client.Problem) {
	t.Helper()
	request, err := http.NewRequest(method, url, nil)
	check(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	reply, err := c.Do(request)
	check(t, err)
	defer reply.Body.Close()
	var problem client.Problem
	if reply.StatusCode >= 400 {
		body, _ := io.ReadAll(reply.Body)
		if json.Unmarshal(body, &problem) != nil || reply.Header.Get("Content-Type") != problemType || problem.Status != reply.StatusCode || problem.Detail == "" {
			t.Errorf("%s %s: %d is not a problem: %s", method, url, reply.StatusCode, body)
		}
	}
	return reply.StatusCode, problem
}

func TestEveryErrorIsAProblem(t *testing.T) {
	s := serve(t, t.Context(), Config{}, map[string]Handler{
		"GET /secret": func(http.ResponseWriter, *http.Request) error { return errors.New("/var/secret is damaged") },
		"GET /half": func(w http.ResponseWriter, _ *http.Request) error {
			w.Write(make([]byte, 1<<16))
			return errors.New("the disk failed")
		},
		"GET /query": func(w http.ResponseWriter, r *http.Request) error {
			q := ParseQuery(r)
			q.Uint("k", 1, 1, 10)
			q.Duration("wait", time.Hour)
			q.Time("since")
			return q.Err()
		},
	})
	for target, want := range map[string]string{
		"GET /nowhere":         "has no /nowhere",
		"POST /healthz":        "use GET",
		"GET /secret":          "its log says why",
		"GET /query?K=5":       `unknown parameter "K": this route takes k, wait, since`,
		"GET /query?k=11":      "from 1 to 10",
		"GET /query?k=":        "from 1 to 10",
		"GET /query?k=1&k=2":   "only once",
		"GET /query?k=%zz":     "malformed",
		"GET /query?wait=-1s":  "duration",
		"GET /query?since=9am": "RFC 3339",
		"GET /query?k=10&wait=1h&since=2027-01-04T09:00:00+01:00": "",
		"GET /debug/":           "",
		"GET /debug/pprof/heap": "",
		"GET /metrics":          "",
	} {
		method, path, _ := strings.Cut(target, " ")
		if status, problem := call(t, localAdmin, method, s.URL()+path); !strings.Contains(problem.Detail, want) || (status == 200) != (want == "") {
			t.Errorf("%s: got %d %q, want %q", target, status, problem.Detail, want)
		}
	}
	reply, err := http.Get(s.URL() + "/half")
	check(t, err)
	defer reply.Body.Close()
	if _, err := io.ReadAll(reply.Body); err == nil {
		t.Error("a reply that failed halfway looked whole")
	}
}

func TestWebPagesCannotReachLoopback(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	for _, c := range []struct {
		what, path string
		headers    []string
		want       int
	}{
		{"curl", "/rightadmin", nil, 200},
		{"a tunnel", "/rightask", []string{"Host", "localhost:1"}, 200},
		{"IPv6", "/rightask", []string{"Host", "[::1]:7070"}, 200},
		{"the console", "/rightask", []string{"Sec-Fetch-Site", "same-origin"}, 200},
		{"a link to the console", "/right", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, 200},
		{"a link to a question", "/rightask", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, 403},
		{"an image", "/rightask", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "image"}, 403},
		{"another local port", "/rightask", []string{"Sec-Fetch-Site", "same-site"}, 403},
		{"an old browser", "/rightadmin", []string{"Origin", "http://evil.example"}, 403},
		{"DNS rebinding", "/rightask", []string{"Host", "evil.example:7070", "Sec-Fetch-Site", "same-origin"}, 403},
		{"a lookalike", "/right", []string{"Host", "127.0.0.1.evil.example"}, 403},
	} {
		if got, _ := call(t, localAdmin, "GET", s.URL()+c.path, c.headers...); got != c.want {
			t.Errorf("%s: got %d, want %d", c.what, got, c.want)
		}
	}
}

// writeCertificate makes a certificate for 127.0.0.1 and returns a client that trusts only it.
func writeCertificate(t *testing.T, config Config) *http.Client {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(1, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	check(t, os.WriteFile(config.TLSCert, certificate, 0o600))
	check(t, os.WriteFile(config.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

func TestRightsAreSeparateAndFilesAreReread(t *testing.T) {
	t.Parallel()
	tier.Slow(t)
	dir := t.TempDir()
	config := Config{TLSCert: filepath.Join(dir, "cert"), TLSKey: filepath.Join(dir, "key"), Tokens: filepath.Join(dir, "tokens")}
	c, tokens := writeCertificate(t, config), map[Right]string{}
	for _, right := range []Right{Ask, Ingest, Admin} {
		secret, err := AddToken(config.Tokens, Token{Name: string(right), Rights: []Right{right}})
		check(t, err)
		tokens[right] = secret
	}
	if text, _ := os.ReadFile(config.Tokens); strings.Contains(string(text), tokens[Ask]) {
		t.Error("the file holds a token in the clear")
	}
	if _, err := AddToken(config.Tokens, Token{Name: "ask", Rights: []Right{Admin}}); err == nil {
		t.Error("two tokens share a name")
	}
	s := serve(t, t.Context(), config, nil)
	status := func(path, token string) int {
		got, _ := call(t, c, "GET", s.URL()+path, "Authorization", "Bearer "+token)
		return got
	}
	for path, needs := range map[string]Right{"/rightask": Ask, "/rightingest": Ingest, "/rightadmin": Admin, "/metrics": Ask, "/debug/pprof/": Admin} {
		for has, token := range tokens {
			if got := status(path, token); got != map[bool]int{true: 200, false: 403}[has == needs] {
				t.Errorf("%s with %s: got %d", path, has, got)
			}
		}
		if status(path, "") != 401 || status(path, tokens[needs]+"x") != 401 {
			t.Errorf("%s needs no valid token", path)
		}
	}
	if got := status("/healthz", ""); got != 200 {
		t.Errorf("/healthz: got %d", got)
	}

	check(t, os.Remove(config.Tokens))
	fresh, err := AddToken(config.Tokens, Token{Name: "fresh", Rights: []Right{Ask}})
	check(t, err)
	eventually(t, "only the new token works", func() bool { return status("/rightask", fresh) == 200 && status("/rightask", tokens[Ask]) == 401 })
	c = writeCertificate(t, config)
	eventually(t, "the new certificate is served", func() bool {
		reply, err := c.Get(s.URL() + "/healthz")
		return err == nil && reply.Body.Close() == nil
	})
}

func TestOffLoopbackNeedsTLSAndTokens(t *testing.T) {
	for _, config := range []Config{{Addr: ":0"}, {Addr: "0.0.0.0:0", Tokens: "t"}, {Addr: "[::]:0", TLSCert: "c", TLSKey: "k"}} {
		if _, err := Listen(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry()); err == nil || !strings.Contains(err.Error(), "not a loopback") {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestStoppingLetsRequestsFinish(t *testing.T) {
	tier.Slow(t)
	ctx, stop := context.WithCancel(t.Context())
	s := serve(t, ctx, Config{}, map[string]Handler{"GET /slow": func(w http.ResponseWriter, r *http.Request) error {
		stop()
		time.Sleep(100 * time.Millisecond)
		return errors.Join(r.Context().Err(), WriteJSON(w, true))
	}})
	if got, _ := call(t, http.DefaultClient, "GET", s.URL()+"/slow"); got != 200 {
		t.Errorf("got %d", got)
	}
}

func TestPlainHTTPToATLSPortIsToldWhatToChange(t *testing.T) {
	dir := t.TempDir()
	config := Config{TLSCert: filepath.Join(dir, "cert"), TLSKey: filepath.Join(dir, "key")}
	writeCertificate(t, config)
	url := strings.Replace(serve(t, t.Context(), config, nil).URL(), "https", "http", 1)
	for _, method := range []string{"GET", "POST", "DELETE"} {
		if status, problem := call(t, http.DefaultClient, method, url+"/v1/top"); status != 400 || !strings.Contains(problem.Detail, "change http:// to https://") {
			t.Errorf("%s: got %d %q", method, status, problem.Detail)
		}
	}
}
