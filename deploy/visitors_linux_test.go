//go:build e2e

package deploy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

const (
	requestRate    = 3000
	requestsPerKey = 50
)

// A visit is the requests under one prefix, as their clients saw them.
type visit struct {
	prefix string
	end    func()

	mu    sync.Mutex
	keys  map[string]*tally
	waits []time.Duration
}

// A tally bounds the count of one key. The bounds differ by the requests that got no answer.
type tally struct {
	least, most uint64
	first, last time.Time
}

// visit sends requests at the full rate until end is called, or until it has sent limit.
func (s *shop) visit(name string, limit int64) *visit {
	return s.visitPages(name, limit, func(n int64) string { return fmt.Sprint(n / requestsPerKey) })
}

// visitEachOnce gives each request a key of its own, so that a lost line and a doubled one cannot cancel.
func (s *shop) visitEachOnce(name string) *visit {
	return s.visitPages(name, 0, func(n int64) string { return fmt.Sprintf("%09d", n) })
}

func (s *shop) visitPages(name string, limit int64, page func(request int64) string) *visit {
	v := &visit{prefix: "shop.example/" + name + "/", keys: map[string]*tally{}}
	ctx, cancel := context.WithCancel(s.Context())
	var clients sync.WaitGroup
	var sent atomic.Int64
	began := time.Now()
	for range 16 {
		clients.Go(func() {
			var conn net.Conn
			for n := sent.Add(1); ctx.Err() == nil && (limit == 0 || n <= limit); n = sent.Add(1) {
				time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / requestRate)))
				for refused := time.Now(); conn == nil && ctx.Err() == nil; {
					if time.Since(refused) > 30*time.Second {
						s.Errorf("%s has stopped listening", s.cache)
						cancel()
					}
					conn, _ = net.Dial("tcp", s.address()) // Squid does not listen while it reloads
					time.Sleep(time.Millisecond)
				}
				if conn != nil && !v.request(conn, "/"+name+"/"+page(n), s.cache == "squid") {
					conn.Close()
					conn = nil
				}
			}
			if conn != nil {
				conn.Close()
			}
		})
	}
	v.end = func() {
		if limit == 0 {
			cancel()
		}
		clients.Wait()
		cancel()
	}
	return v
}

// serve sends n requests, all of which must be answered.
func (s *shop) serve(name string, n int64) *visit {
	s.Helper()
	v := s.visit(name, n)
	v.end()
	if len(v.waits) != int(n) {
		s.Fatalf("%s answered %d of %d requests", s.cache, len(v.waits), n)
	}
	return v
}

// request reports whether the connection can be used again.
func (v *visit) request(conn net.Conn, path string, proxy bool) bool {
	key, began := "shop.example"+path, time.Now()
	if proxy {
		path = "http://" + key
	}
	_ = conn.SetDeadline(began.Add(30 * time.Second))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: shop.example\r\n\r\n", path)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, reply.Body)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.keys[key] == nil {
		v.keys[key] = &tally{first: began}
	}
	t := v.keys[key]
	t.most, t.last = t.most+1, time.Now()
	if err == nil && reply.StatusCode == http.StatusOK {
		t.least++
		v.waits = append(v.waits, t.last.Sub(began))
	}
	return err == nil && !reply.Close
}

// expectCounted waits for exact answers that have each visit's requests.
// It returns how many had to be counted, and how many more may have been.
func (s *shop) expectCounted(visits ...*visit) (sure, unsure uint64) {
	s.Helper()
	var waits []time.Duration
	for _, v := range slices.Backward(visits) {
		eventually(s.T, func() error { return s.compare(v, client.Exact) })
		for _, t := range v.keys {
			sure, unsure = sure+t.least, unsure+t.most-t.least
		}
		waits = append(waits, v.waits...)
	}
	slices.Sort(waits)
	s.Logf("%d requests counted once, and %d that were unanswered or unsynced at most once; the cache's p99 was %v, and its worst %v",
		sure, unsure, waits[len(waits)*99/100], waits[len(waits)-1])
	return sure, unsure
}

// mostRows is the largest k. Keys that differ only in their last four digits fit one answer.
const mostRows = 10000

// prefixes returns those of some questions that list all of a visit's keys between them.
func (v *visit) prefixes() map[string]bool {
	prefixes := map[string]bool{v.prefix: true}
	if len(v.keys) >= mostRows {
		for key := range v.keys {
			prefixes[key[:len(key)-4]] = true
		}
	}
	return prefixes
}

func (s *shop) compare(v *visit, status client.Status) error {
	got := map[string]uint64{}
	for prefix := range v.prefixes() {
		answer, err := s.hq.Top(s.Context(), client.Question{By: "requests", K: mostRows, Prefix: prefix})
		if err != nil {
			return err
		}
		if answer.Status != status {
			return fmt.Errorf("the answer is %s, and lacks %+v", answer.Status, answer.Missing)
		}
		for _, item := range answer.Items {
			got[item.Key] = uint64(item.Lower)
			if v.keys[item.Key] == nil {
				return fmt.Errorf("nobody asked for %q", item.Key)
			}
		}
	}
	for key, t := range v.keys {
		if got[key] < t.least || got[key] > t.most {
			return fmt.Errorf("%s has the count %d, want %d to %d (sent at %v)", key, got[key], t.least, t.most, t.first)
		}
	}
	return nil
}

func (s *shop) look() spool.State {
	s.Helper()
	state, err := spool.Look(s.spool)
	s.must(err)
	return state
}
