package workload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A fickleBranch numbers batches as a branch does, but fails every third
// request, and once forgets two batches.
type fickleBranch struct {
	mu       sync.Mutex
	bodies   []string
	requests int
	forgetAt int
	reached  func(batches int)
}

func (b *fickleBranch) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.forgetAt > 0 && len(b.bodies) == b.forgetAt && r.FormValue("batch") == strconv.Itoa(b.forgetAt+1) {
		b.bodies, b.forgetAt = b.bodies[:b.forgetAt-2], 0
	}
	body, _ := io.ReadAll(r.Body)
	n, _ := strconv.Atoi(r.FormValue("batch"))
	if n > len(b.bodies)+1 {
		http.Error(w, fmt.Sprintf(`{"expected_batch":%d}`, len(b.bodies)+1), http.StatusConflict)
		return
	}
	if n == len(b.bodies)+1 {
		b.bodies = append(b.bodies, string(body))
	}
	b.requests++
	if b.requests%3 == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	b.reached(len(b.bodies))
}

func TestFeedRetriesReplaysAndResumes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	spec := smallSpec("mixed")
	spec.Interval = time.Millisecond
	w := mustNew(t, spec)
	ctx, stop := context.WithCancel(t.Context())
	branch := &fickleBranch{forgetAt: 5, reached: func(batches int) {
		if batches == 9 {
			stop()
		}
	}}
	server := httptest.NewServer(branch)
	defer server.Close()
	dir := t.TempDir()
	open := func() *Feed {
		feed := NewFeed(w, []Target{{Branch: 4, URL: server.URL}})
		t.Cleanup(feed.Close)
		if err := feed.Record(dir); err != nil {
			t.Fatal(err)
		}
		return feed
	}

	feed, began := open(), time.Now()
	if err := feed.Load(ctx); err != nil {
		t.Fatal(err)
	}
	if err := feed.Run(ctx); err != nil {
		t.Fatal(err)
	}
	if lost, early := feed.Counts().Lost, feed.Acknowledged(began)[0]; lost != 2 || early != 0 {
		t.Errorf("%d batches counted as lost, and %d as acknowledged before the start", lost, early)
	}
	if acked := len(open().Times(0, 0)); acked != 8 {
		t.Errorf("a second feed found %d acknowledged batches, want 8", acked)
	}

	branch.mu.Lock()
	for i, body := range branch.bodies {
		if body != string(w.AppendTSV(nil, w.AppendBatch(nil, 4, uint64(i+1)))) {
			t.Errorf("batch %d arrived changed", i+1)
		}
	}
	branch.bodies = branch.bodies[:7]
	ctx, stop = context.WithCancel(t.Context())
	defer stop()
	branch.mu.Unlock()
	third := open()
	if err := third.Run(ctx); err != nil || third.Counts().Lost != 1 {
		t.Errorf("a later feed counted %d batches as lost (%v), want 1", third.Counts().Lost, err)
	}
}

func TestFeedStopsAtARefusal(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "no such counter", http.StatusBadRequest)
	}))
	defer server.Close()
	feed := NewFeed(mustNew(t, smallSpec("flat")), []Target{{URL: server.URL}})
	defer feed.Close()
	if err := feed.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "no such counter") {
		t.Errorf("Run gave %v", err)
	}
}
