package console

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/transport/httpapi"
)

// docs/reference/security.md says that no page of another site can have a browser of today call a node on loopback, "even a GET,
// since a question costs every link in the fleet something". This page spells 127.0.0.1 as an IPv6 address.
func TestAnotherSiteCannotAskAtAnotherSpellingOfLoopback(t *testing.T) {
	t.Parallel()
	server, err := httpapi.Listen(httpapi.Config{Addr: "127.0.0.1:0"}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	var asked atomic.Pointer[http.Request]
	// A question with plan=tput needs admin.
	server.Handle("GET /v1/top", httpapi.Admin, func(w http.ResponseWriter, r *http.Request) error {
		asked.Store(r)
		return httpapi.WriteJSON(w, true)
	})
	go server.Run(t.Context())
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><img src="%s/v1/top?plan=tput&k=10000&wait=1h">`, strings.Replace(server.URL(), "127.0.0.1", "[::ffff:127.0.0.1]", 1))
	}))
	defer other.Close()

	b := openTab(t)
	b.open(strings.Replace(other.URL, "127.0.0.1", "localhost", 1))
	b.await("document.images[0].complete", "true")
	if r := asked.Load(); r != nil {
		t.Errorf("with no click, another site has asked %s of the host %s (Sec-Fetch-Site %q, Origin %q)", r.URL, r.Host, r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin"))
	}
}
