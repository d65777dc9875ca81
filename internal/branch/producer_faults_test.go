package branch

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

var producerSeeds = flag.Uint64("producer-seeds", 6, "how many schedules TestFlushConfirmsOnlyWhatCounts plays")

// A faultyLine stands between a Producer and a real branch. It loses, repeats and delays requests, and restarts the branch on its own disk or an older one.
type faultyLine struct {
	*testing.T
	*rand.Rand
	config  Config
	node    *Node
	stop    func()
	disks   []string // earlier copies of the folder
	delayed []sentRequest
	giveUp  context.CancelFunc
	calm    bool
	story   []string
}

type sentRequest struct {
	method, target string
	header         http.Header
	body           []byte
}

func (l *faultyLine) tell(format string, args ...any) {
	l.story = append(l.story, fmt.Sprintf(format, args...))
}

func (l *faultyLine) start() {
	n, err := Open(l.config)
	check(l, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Run(ctx) }()
	l.node, l.stop = n, func() { cancel(); check(l, <-done) }
}

func (l *faultyLine) restart() {
	l.stop()
	if l.IntN(2) == 0 {
		disk := filepath.Join(l.TempDir(), "disk")
		check(l, os.CopyFS(disk, os.DirFS(l.config.Dir)))
		check(l, os.Remove(filepath.Join(disk, BirthmarkFile))) // a snapshot of a whole disk does not show as a copy
		l.tell("the branch restarts, and its disk is saved as %d", len(l.disks))
		l.disks = append(l.disks, disk)
	} else {
		i := l.IntN(len(l.disks))
		l.tell("the branch goes back to disk %d", i)
		check(l, errors.Join(os.RemoveAll(l.config.Dir), os.CopyFS(l.config.Dir, os.DirFS(l.disks[i]))))
		// With no note, only a coordinator could tell a disk of another lineage, or a request that has outlived the disk, from the true one.
		if l.config.ProgressFile == "" {
			l.disks, l.delayed = l.disks[:i+1], nil
		}
	}
	l.start()
}

func (l *faultyLine) pass(how string, s sentRequest) *http.Response {
	r, err := http.NewRequest(s.method, l.node.URL()+s.target, bytes.NewReader(s.body))
	check(l, err)
	r.Header, r.Close = s.header, true
	reply, err := http.DefaultTransport.RoundTrip(r)
	check(l, err)
	body, err := io.ReadAll(reply.Body)
	check(l, errors.Join(err, reply.Body.Close()))
	reply.Body = io.NopCloser(bytes.NewReader(body))
	l.tell("%s%s %q new=%s: %d %.110s", how, s.target, s.body, s.header.Get(client.NewBatchHeader), reply.StatusCode, strings.Join(strings.Fields(string(body)), ""))
	return reply
}

func (l *faultyLine) RoundTrip(r *http.Request) (*http.Response, error) {
	s := sentRequest{method: r.Method, target: r.URL.RequestURI(), header: r.Header.Clone()}
	if r.Body != nil {
		s.body, _ = io.ReadAll(r.Body)
	}
	if l.calm {
		return l.pass("", s), nil
	}
	if l.IntN(12) == 0 {
		l.restart()
	}
	if len(l.delayed) > 0 && l.IntN(4) == 0 {
		i := l.IntN(len(l.delayed))
		l.pass("late: ", l.delayed[i])
		l.delayed = append(l.delayed[:i], l.delayed[i+1:]...)
	}
	switch l.IntN(12) {
	case 0:
		l.pass("with its reply lost: ", s)
	case 1, 2:
		l.delayed = append(l.delayed, s)
	case 3:
		l.pass("repeated: ", s)
		fallthrough
	default:
		return l.pass("", s), nil
	}
	if l.IntN(8) > 0 {
		l.giveUp()
	}
	return nil, errors.New("connection reset")
}

func (l *faultyLine) count(key string) uint64 {
	snap := l.node.store.Pin()
	defer snap.Close()
	table, err := snap.Select(item.Selection{})
	check(l, err)
	defer table.Close()
	return table.Value(l.config.Identity.Secret().ID([]byte(key)))
}

// A program saves what Flush returns, and is killed now and then. Whenever Flush succeeds, the branch has
// everything that was ever confirmed, or knows that it is behind. Nothing counts twice.
func TestFlushConfirmsOnlyWhatCounts(t *testing.T) { playFaultyLines(t, false) }

// Beside a note, any disk may come back, and a proxy may hold a request until it has.
func TestARequestThatOutlivesADiskHidesNoLoss(t *testing.T) { playFaultyLines(t, true) }

func playFaultyLines(t *testing.T, noted bool) {
	tier.Slow(t)
	t.Parallel()
	authority, err := pki.Init(t.TempDir())
	check(t, err)
	path, err := authority.Issue("b1", pki.DefaultLifetime)
	check(t, err)
	for seed := range *producerSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			identity, err := pki.Load(path)
			check(t, err)
			l := &faultyLine{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), disks: []string{t.TempDir()}}
			l.config = Config{Dir: t.TempDir(), Identity: identity, HTTP: httpapi.Config{Addr: "127.0.0.1:0"}}
			if noted {
				l.config.ProgressFile = filepath.Join(t.TempDir(), "b1.pem"+ProgressSuffix)
			}
			l.start()
			defer func() { l.stop() }()
			c, err := client.New(client.Config{Servers: []string{"http://branch"}, Transport: l})
			check(t, err)
			var saved uint64
			var all, added, confirmed []string
			p := c.NewProducer("p", saved, "requests")
			for step := range 20 {
				if l.IntN(5) == 0 {
					l.tell("the program restarts from %d", saved)
					p, added = c.NewProducer("p", saved, "requests"), nil
				}
				if key := fmt.Sprint("/", step); l.IntN(4) > 0 {
					check(t, p.Add(key, 1))
					all, added = append(all, key), append(added, key)
				}
				var ctx context.Context
				ctx, l.giveUp = context.WithCancel(t.Context())
				l.calm = step >= 17
				last, err := p.Flush(ctx)
				l.giveUp()
				l.tell("Flush = %d, %.60v", last, err)
				if err == nil {
					saved, confirmed, added = last, append(confirmed, added...), nil
				} else if step == 19 {
					t.Fatalf("the producer does not recover:\n%s", strings.Join(l.story, "\n"))
				}
				for i, key := range append(confirmed[:len(confirmed):len(confirmed)], all...) {
					if n := l.count(key); n > 1 || n == 0 && i < len(confirmed) && err == nil && !l.node.store.Health().Behind {
						t.Fatalf("%s has counted %d times:\n%s", key, n, strings.Join(l.story, "\n"))
					}
				}
			}
		})
	}
}

// The disk goes back a second time, between the report of a batch that is gone and the empty one that stands in for it.
func TestAnEmptyStandInHidesNoLoss(t *testing.T) {
	t.Parallel()
	first, second := start(t), start(t)
	c, err := client.New(client.Config{Servers: []string{first.URL()}, Transport: transport(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost && r.URL.Query().Get("producer") == "p" && len(first.store.Health().Owed) > 1 {
			r.URL.Host = strings.TrimPrefix(second.URL(), "http://")
		}
		return http.DefaultTransport.RoundTrip(r)
	})})
	check(t, err)
	_, err = c.NewProducer("p", 3, "requests").Flush(t.Context())
	check(t, err)
	if next := second.store.NextBatch("p"); next != 5 || !second.store.Health().Behind {
		t.Errorf("three batches are gone, and the branch expects batch %d, with %+v", next, second.store.Health())
	}
}
