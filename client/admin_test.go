package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func clientOf(t *testing.T, handlers ...http.HandlerFunc) *client.Client {
	var config client.Config
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Servers = append(config.Servers, server.URL)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestARedirectDoesNotPassForAChange(t *testing.T) {
	c := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			http.Redirect(w, r, r.URL.Path, http.StatusMovedPermanently)
			return
		}
		io.WriteString(w, `{"revocations": []}`)
	})
	if _, err := c.Revoke(t.Context(), client.RevocationRequest{Serial: "ab"}); err == nil || !strings.Contains(err.Error(), "not carried out") {
		t.Errorf("got %v", err)
	}
}

func TestARefusalDoesNotHideAnEarlierAttempt(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	_, err := clientOf(t, status(502), status(409)).AcceptLoss(t.Context(), "b1", "")
	if err == nil || !strings.Contains(err.Error(), "HTTP 502") || !strings.Contains(err.Error(), "HTTP 409") {
		t.Errorf("got %v", err)
	}
}

func TestARedirectDoesNotLeaveTLS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("%q came in the clear", r.Header.Get("Authorization"))
	}))
	defer plain.Close()
	secure := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusTemporaryRedirect))
	defer secure.Close()
	c, err := client.New(client.Config{Servers: []string{secure.URL}, Token: "secret", Transport: secure.Client().Transport})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Top(t.Context(), client.Question{}); err == nil || !strings.Contains(err.Error(), "not carried out") {
		t.Errorf("got %v", err)
	}
}

func TestAChangeIsOfferedElsewhereOnlyOnceItsFirstCopyHasExpired(t *testing.T) {
	for name, drop := range map[string]func(http.ResponseWriter){
		"the connection ends": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"a proxy gives up":    func(w http.ResponseWriter) { w.WriteHeader(http.StatusGatewayTimeout) },
	} {
		var first atomic.Pointer[time.Time]
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			deadline, err := time.Parse(time.RFC3339, r.Header.Get(client.DeadlineHeader))
			switch {
			case err != nil:
			case first.CompareAndSwap(nil, &deadline):
				drop(w)
			case time.Now().After(*first.Load()):
				io.WriteString(w, "{}")
			default:
				t.Errorf("%s: both copies could be carried out", name)
			}
		}))
		t.Cleanup(server.Close)
		c, err := client.New(client.Config{Servers: []string{server.URL, server.URL}, Patience: 3 * time.Second})
		if err == nil {
			_, err = c.Invite(t.Context(), "york", time.Hour)
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnAdministratorsCallPassesOverAServerThatHangs(t *testing.T) {
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			t.Errorf("it was sent %s %s", r.Method, r.URL)
			return
		}
		<-r.Context().Done()
	}))
	defer hung.Close()
	well := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }))
	defer well.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c, err := client.New(client.Config{Servers: []string{hung.URL, well.URL}, Patience: 10 * time.Minute})
	if err == nil {
		_, err = c.AcceptLoss(ctx, "york", "")
	}
	if err != nil {
		t.Error(err)
	}
}

// No other server is tried until then, if this one dies.
func TestAPatientClientsChangeExpiresWithinAMinute(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		deadline, err := time.Parse(time.RFC3339, r.Header.Get(client.DeadlineHeader))
		if r.Method == http.MethodPost && (err != nil || time.Until(deadline) > time.Minute) {
			t.Errorf("it is live until %v", deadline)
		}
		io.WriteString(w, "{}")
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Patience: 10 * time.Minute})
	if err == nil {
		_, err = c.AcceptLoss(t.Context(), "york", "")
	}
	if err != nil {
		t.Error(err)
	}
}
