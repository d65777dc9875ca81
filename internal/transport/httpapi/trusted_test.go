package httpapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

func TestATrustedRouteServesNoStranger(t *testing.T) {
	config := Config{Tokens: filepath.Join(t.TempDir(), "tokens")}
	_, err := AddToken(config.Tokens, Token{Name: "shipper", Rights: []Right{Ingest}})
	check(t, err)
	config.Addr = "127.0.0.1:0"
	s, err := Listen(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	check(t, err)
	defer s.Close()
	socket, err := adminsocket.Listen()
	check(t, err)
	defer socket.Close()
	far, err := net.Dial("unix", socket.Addr().String())
	check(t, err)
	defer far.Close()
	near, err := socket.Accept()
	check(t, err)
	defer near.Close()
	groups, err := groupsOf(near.(*net.UnixConn))
	check(t, err)
	if own, _ := os.Getgroups(); !slices.EqualFunc(groups, own, func(a uint32, b int) bool { return int(a) == b }) {
		t.Errorf("the caller has the groups %v, not %v", groups, own)
	}

	s.HandleTrusted("GET /trusted", "no-such-group", func(w http.ResponseWriter, _ *http.Request) error { return WriteJSON(w, true) })
	self := uint32(os.Geteuid())
	for _, c := range []struct {
		conn net.Conn
		path string
		want int
	}{
		{socketConn{near, self}, "/trusted", http.StatusOK},
		{socketConn{near, self + 1000}, "/trusted", http.StatusForbidden},
		{near, "/trusted", http.StatusForbidden},
		{socketConn{near, self}, "/metrics", http.StatusUnauthorized},
	} {
		ctx := context.WithValue(t.Context(), connKey{}, s.listener.newConn(c.conn))
		reply := httptest.NewRecorder()
		s.serve(reply, httptest.NewRequestWithContext(ctx, "GET", c.path, nil))
		if reply.Code != c.want {
			t.Errorf("%s from %v gets %d, not %d", c.path, c.conn.RemoteAddr(), reply.Code, c.want)
		}
	}
}
