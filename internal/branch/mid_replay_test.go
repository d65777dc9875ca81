package branch

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// newConfig sets up the branch b1 of a new fleet, with no coordinator.
func newConfig(t *testing.T) Config {
	authority, err := pki.Init(t.TempDir())
	check(t, err)
	path, err := authority.Issue("b1", pki.DefaultLifetime)
	check(t, err)
	identity, err := pki.Load(path)
	check(t, err)
	return Config{Dir: t.TempDir(), Identity: identity, HTTP: httpapi.Config{Addr: "127.0.0.1:0"}}
}

// A running is a branch that a test can stop before its end.
type running struct {
	*Node
	stop func()
}

func run(t *testing.T, config Config) running {
	config.Registry = nil
	n, err := Open(config)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- n.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		http.DefaultClient.CloseIdleConnections()
		cancel()
		check(t, <-done)
	})
	t.Cleanup(stop)
	return running{n, stop}
}

// A switchboard passes requests to whichever node stands for the branch's present disk.
type switchboard func(number int) *Node

func (s switchboard) RoundTrip(r *http.Request) (*http.Response, error) {
	number, _ := strconv.Atoi(r.URL.Query().Get("batch"))
	to, err := url.Parse(s(number).URL())
	if err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.URL.Host, r.Close = to.Host, true
	return http.DefaultTransport.RoundTrip(r)
}

// The producer's batches 1 to 3 are lost. The disk that is shown the gap gives way to a copy, which waits for its call.
func TestADiskThatComesInMidReplayTakesNoOldBatchForACall(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, test := range map[string]struct{ firstHas, copyHas, at int }{
		"the batch is its last":        {0, 2, 2},
		"the batch is its next":        {0, 1, 2},
		"the batch is for comparison":  {1, 1, 1},
		"it comes right after the gap": {0, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			first, copied := start(t), run(t, newConfig(t))
			for n, batches := range map[*Node]int{first: test.firstHas, copied.Node: test.copyHas} {
				for number := 1; number <= batches; number++ {
					want(t, post(t, n, "?producer=p&batch="+strconv.Itoa(number), "key\trequests\n/a\t1\n"), "200", "")
				}
			}
			copied.stop()
			copied = run(t, copied.config)
			check(t, copied.store.KeepNote(store.Finding{Copied: true}, nil))
			disk := start(t)
			c, err := client.New(client.Config{Servers: []string{"http://127.0.0.1:1"}, Transport: switchboard(func(number int) *Node {
				if disk == first && number == test.at {
					disk = copied.Node
				}
				if next := copied.store.NextBatch("p"); next <= 3 && !copied.store.Health().Behind {
					t.Errorf("before batch %d, the copy lacks batch %d and is not behind", number, next)
				}
				return disk
			})})
			check(t, err)
			p := c.NewProducer("p", 0, "requests")
			for number := 1; number <= 4; number++ {
				if number == 4 {
					disk = first
				}
				check(t, p.Add("/a", 1))
				_, err := p.Flush(t.Context())
				check(t, err)
			}
			if health := copied.store.Health(); health.Behind || copied.store.Seq() != 4 {
				t.Errorf("the copy ends with %d batches: %+v", copied.store.Seq(), health)
			}
		})
	}
}
