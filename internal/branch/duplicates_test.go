package branch

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/store"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// flushAll adds one request, flushes until that succeeds, and returns how often the branch has counted it.
func flushAll(t *testing.T, n *Node, line transport) (applied uint64) {
	c, err := client.New(client.Config{Servers: []string{n.URL()}, Transport: line})
	check(t, err)
	p := c.NewProducer("p", 0, "requests")
	check(t, p.Add("/confirmed", 1))
	if _, err := p.Flush(t.Context()); err != nil {
		_, err = p.Flush(t.Context())
		check(t, err)
	}
	snap := n.store.Pin()
	defer snap.Close()
	table, err := snap.Select(item.Selection{})
	check(t, err)
	defer table.Close()
	return table.Value(n.config.Identity.Secret().ID([]byte("/confirmed")))
}

// The branch is started on an empty folder, as when its volume is not mounted, and tells a producer to begin at 1.
// It is restarted on its own folder, where batch 1 is so old that it has no digest any more.
func TestFlushTakesNoAncientBatchForItsOwn(t *testing.T) {
	n := start(t)
	apply := func(producer string, number uint64) {
		if _, err := n.store.Apply(t.Context(), n.store.NewBatch(producer, number)); err != nil {
			t.Error(err)
		}
	}
	// Many producers leave each a short trail.
	var others sync.WaitGroup
	for i := range 1000 {
		others.Go(func() { apply(fmt.Sprint(i), 1) })
	}
	others.Wait()
	for number := range uint64(store.Comparable + 2) {
		apply("p", number+1)
	}
	requests := 0
	if got := flushAll(t, n, func(r *http.Request) (*http.Response, error) {
		requests++
		switch requests {
		case 1:
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"expected_batch":1}`))}, nil
		case 2:
			return nil, errors.New("connection refused")
		}
		return http.DefaultTransport.RoundTrip(r)
	}); got != 1 {
		t.Errorf("Flush succeeded, and its increment has counted %d times", got)
	}
}

func TestABatchThatAProxyRepeatsCountsOnce(t *testing.T) {
	n, repeated := start(t), false
	if got := flushAll(t, n, func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost && !repeated {
			repeated = true
			first := r.Clone(r.Context())
			first.Body, _ = r.GetBody()
			reply, err := http.DefaultTransport.RoundTrip(first)
			check(t, err)
			check(t, reply.Body.Close())
		}
		return http.DefaultTransport.RoundTrip(r)
	}); got != 1 {
		t.Errorf("Flush succeeded, and its increment has counted %d times", got)
	}
}
