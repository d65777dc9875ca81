package httpapi

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The server notices a closed connection only once a request's body has been read.
func TestARequestThatWaitsWithItsBodyUnreadEndsWithItsConnection(t *testing.T) {
	simulate(t, false, func(t *testing.T, n *pipeNet) {
		var waiting atomic.Int64
		over := make(chan struct{})
		defer close(over)
		few := FewAtOnce(func(http.ResponseWriter, *http.Request) error { <-over; return nil })
		n.Handle("PUT /large", Ask, func(w http.ResponseWriter, r *http.Request) error {
			waiting.Add(1)
			defer waiting.Add(-1)
			return few(w, r)
		})
		n.listener.knownLimit = 0
		for range 10 {
			send(n.dial(1), n.request("PUT /large")+"Content-Length: 100000\r\n\r\n")
		}
		if got := waiting.Load(); got != 10 {
			t.Fatalf("%d requests have come", got)
		}
		n.listener.evict(0)
		synctest.Wait()
		if got := waiting.Load(); got != 2 {
			t.Errorf("after every connection was closed, %d requests are left, and only two had begun", got)
		}
	})
}
