package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAClientThatCannotWaitOutABusyServerAsksTheNext(t *testing.T) {
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "60")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer busy.Close()
	idle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"status": "exact"}`)
	}))
	defer idle.Close()
	c, err := client.New(client.Config{Servers: []string{busy.URL, idle.URL}, Patience: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if answer, err := c.Top(t.Context(), client.Question{}); err != nil || answer.Status != client.Exact {
		t.Errorf("the second server was idle, and the client got %v, %v", answer, err)
	}
}
