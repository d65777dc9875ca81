package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// stall is a server that freezes as a change reaches it, and does not hear that its caller has gone.
type stall struct{ held *http.Request }

func (s *stall) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodHead {
		reply := httptest.NewRecorder()
		reply.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
		return reply.Result(), nil
	}
	s.held = r
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAChangeIsNotMadeAfterItsCallerHasGivenUp(t *testing.T) {
	var made atomic.Int32
	s := serve(t, t.Context(), Config{}, nil)
	s.Handle("POST /v1/invitations", Admin, func(w http.ResponseWriter, _ *http.Request) error {
		made.Add(1)
		return WriteJSON(w, client.Invitation{})
	})
	invite := func(config client.Config) error {
		config.Servers = []string{s.URL()}
		c, err := client.New(config)
		check(t, err)
		defer c.Close()
		_, err = c.Invite(t.Context(), "york", time.Hour)
		return err
	}
	var frozen stall
	if invite(client.Config{Transport: &frozen, Patience: 100 * time.Millisecond}) == nil {
		t.Fatal("a frozen server has answered")
	}
	check(t, invite(client.Config{}))

	time.Sleep(time.Second) // a server gives its time in whole seconds
	reply, err := adminsocket.Follow(http.DefaultTransport).RoundTrip(frozen.held.WithContext(t.Context()))
	check(t, err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusServiceUnavailable || made.Load() != 1 {
		t.Errorf("the late call got %s, and %d invitations were made", reply.Status, made.Load())
	}
}
