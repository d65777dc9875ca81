package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
)

// A Producer is safe for concurrent use, and Flush "tries until ctx ends". So while the branch is down and
// the timer's Flush is retrying, a Flush with a deadline, as a program makes when it shuts down, must return.
func TestAFlushBehindAnotherEndsWithItsContext(t *testing.T) {
	if knownbug.Open(t, 76) {
		return
	}
	called := make(chan struct{})
	once := sync.OnceFunc(func() { close(called) })
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		once()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer down.Close()
	c, err := client.New(client.Config{Servers: []string{down.URL}})
	if err != nil {
		t.Fatal(err)
	}
	producer := c.NewProducer("thumbnailer", 0, "requests")
	go func() { _, _ = producer.Flush(t.Context()) }()
	<-called

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	returned := make(chan error, 1)
	go func() {
		_, err := producer.Flush(ctx)
		returned <- err
	}()
	select {
	case err := <-returned:
		if err == nil {
			t.Error("Flush succeeded, though the branch is down")
		}
	case <-time.After(10 * time.Second):
		t.Error("Flush has not returned 10 s after its context ended")
	}
}
