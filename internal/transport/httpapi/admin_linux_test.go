package httpapi

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// The relay copies bytes and runs as the node's own user, so the node sees just what a local program would send.
func TestAdminIsNotGivenThroughARelay(t *testing.T) {
	config := Config{AuditLog: filepath.Join(t.TempDir(), "audit")}
	s := serve(t, t.Context(), config, nil)
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer relay.Close()
	node, err := net.Dial("tcp", strings.TrimPrefix(s.URL(), "http://"))
	check(t, err)
	defer node.Close()
	go func() {
		if visitor, err := relay.Accept(); err == nil {
			defer visitor.Close()
			go io.Copy(node, visitor)
			_, _ = io.Copy(visitor, node)
		}
	}()
	if status, _ := call(t, http.DefaultClient, "GET", "http://"+relay.Addr().String()+"/rightadmin"); status != http.StatusForbidden {
		t.Errorf("whoever can reach the relay gets %d", status)
	}
	if audit, _ := os.ReadFile(config.AuditLog); !bytes.Contains(audit, []byte(`"event":"referral"`)) {
		t.Errorf("the audit log has %s", audit)
	}
}

func TestAdminSocketIsFoundByALocalClient(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	secure := Config{TLSCert: filepath.Join(t.TempDir(), "crt"), TLSKey: filepath.Join(t.TempDir(), "key")}
	for name, c := range map[string]struct {
		config    Config
		transport http.RoundTripper
	}{"HTTP": {Config{}, http.DefaultTransport}, "HTTPS": {secure, writeCertificate(t, secure).Transport}} {
		s := serve(t, t.Context(), c.config, nil)
		s.Handle("PUT /large", Admin, func(w http.ResponseWriter, r *http.Request) error {
			n, _ := io.Copy(io.Discard, r.Body)
			return WriteJSON(w, []any{n, s.Caller(r)})
		})
		request, err := http.NewRequest("PUT", s.URL()+"/large", bytes.NewReader(make([]byte, 4<<20)))
		check(t, err)
		reply, err := adminsocket.Follow(c.transport).RoundTrip(request)
		check(t, err)
		got, err := io.ReadAll(reply.Body)
		check(t, err)
		if !bytes.HasPrefix(got, []byte(`[4194304,"uid:`)) {
			t.Errorf("%s: got %d %s", name, reply.StatusCode, got)
		}
	}
}

func TestRightsWithoutTokens(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	ok := func(w http.ResponseWriter, _ *http.Request) error { return WriteJSON(w, true) }
	s.Handle("GET /v1/backup", Admin, ok)
	s.Handle("GET /v1/revocations", Admin, ok)
	self := uint32(os.Geteuid())
	for _, uid := range []uint32{0, self, self + 1000} {
		for _, onSocket := range []bool{false, true} {
			admin := onSocket && uid != self+1000
			for path, want := range map[string]bool{
				"/rightask": admin || !onSocket, "/rightingest": admin || !onSocket, "/v1/backup": admin, "/debug/": admin, "/v1/revocations": admin,
			} {
				near, far := net.Pipe()
				if onSocket {
					near = socketConn{near, uid}
				}
				c := s.listener.newConn(near)
				c.user.Store(&uid)
				request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), "GET", path, nil)
				request.Host = "localhost"
				reply := httptest.NewRecorder()
				s.serve(reply, request)
				if want != (reply.Code == http.StatusOK) || want == (reply.Code == http.StatusForbidden) {
					t.Errorf("the user %d, on the socket %t, %s: got %d", uid, onSocket, path, reply.Code)
				}
				check(t, far.Close())
			}
		}
	}
}
