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
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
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
	tier.Slow(t)
	t.Parallel()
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
	for number := range uint64(manifest.Comparable + 2) {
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

func TestOnlyTheSameContentsGet200UnderAnOldNumber(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	// Many producers leave each the shortest trail.
	for i := range 100 {
		want(t, post(t, n, fmt.Sprint("?batch=1&producer=", i), oneUpdate), "200", "")
	}
	for number := 1; number <= manifest.Comparable+2; number++ {
		want(t, post(t, n, fmt.Sprint("?producer=p&batch=", number), oneUpdate), "200", "")
	}
	for _, query := range []string{"?producer=p&batch=3", "?producer=p&batch=1026"} {
		want(t, post(t, n, query, "key\tmisses\trequests\n/a\t0\t1\n"), "200", `"duplicate":true`)
		for _, other := range []string{"key\trequests\n/a\t2\n", "key\trequests\n/b\t1\n", "key\trequests\n", "key\trequests\tmisses\n/a\t1\t1\n"} {
			want(t, post(t, n, query, other), "412", `"last_batch":1026`)
		}
	}
	want(t, post(t, n, "?producer=p&batch=2", oneUpdate), "409", `"expected_batch":1027`)
	if health := n.store.Health(); health.Behind || n.store.Seq() != 1126 {
		t.Errorf("it has %d batches, and is %+v", n.store.Seq(), health)
	}
}

func TestAHistoryCoversEveryCounterOfEveryEarlierBatch(t *testing.T) {
	t.Parallel()
	histories := map[string]bool{}
	for _, first := range []string{"1\t1", "2\t1", "1\t2"} {
		n := start(t)
		want(t, post(t, n, "?producer=p&batch=1", "key\trequests\tmisses\n/a\t"+first+"\n"), "200", "")
		_, history, _ := strings.Cut(post(t, n, "?producer=p&batch=2", oneUpdate), `"history"`)
		want(t, post(t, n, "?producer=p&batch=3", "key\terrors_5xx\n/a\t1\n"), "200", "")
		want(t, post(t, n, "?producer=p&batch=2", oneUpdate), "200", `"history"`+history)
		histories[history] = true
	}
	if len(histories) != 3 {
		t.Errorf("three disks have the histories %v", histories)
	}
}

func TestABatchThatIsCalledNewIsNoDuplicate(t *testing.T) {
	t.Parallel()
	n := start(t)
	for _, c := range []struct {
		isNew  string
		status int
	}{{"true", 200}, {"true", 422}, {"false", 200}} {
		request, err := http.NewRequest("POST", n.URL()+"/v1/updates?producer=p&batch=1", strings.NewReader(oneUpdate))
		check(t, err)
		request.Header = http.Header{"Content-Type": {typeTSV}, client.NewBatchHeader: {c.isNew}}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		check(t, reply.Body.Close())
		if reply.StatusCode != c.status || n.store.Seq() != 1 {
			t.Errorf("%+v got %d, and the branch has %d batches", c, reply.StatusCode, n.store.Seq())
		}
	}
}
