//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// Ten histories with a long wait reach a coordinator that has just started, and one branch's disk hangs.
// A plain question about another branch must still be answered or refused.
func TestHistoriesThatWaitedForReadinessHoldUpNoOtherQuestion(t *testing.T) {
	const histories = 10
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	c.eventually(func() error { _, err := c.api.Branches(t.Context()); return err })
	get := func(ctx context.Context, path string) error {
		reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", c.url+path, nil))(t))
		if err == nil {
			reply.Body.Close()
		}
		return err
	}
	var asking sync.WaitGroup
	var ended, hanging atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer asking.Wait()
	defer cancel()
	for i := range histories {
		asking.Go(func() {
			_ = get(ctx, fmt.Sprintf("/v1/history?key=/%d&wait=10m", i))
			ended.Add(1)
		})
	}
	r.relayed("b2", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if reads := request.GetReads(); reads != nil && reads.Reads[0].Ask.GetLookup() != nil {
			hanging.Add(int64(len(reads.Reads)))
			<-ctx.Done()
		}
	})
	time.Sleep(500 * time.Millisecond)
	r.branch("b1").send("", 0, "/a", 1)
	c.awaitReady()
	time.Sleep(3 * time.Second)

	limited, cancel := context.WithTimeout(ctx, 40*time.Second)
	defer cancel()
	if err := get(limited, "/v1/top?k=1&where=name=b1"); err != nil {
		t.Errorf("a question about a healthy branch, with a deadline of 30 s, has no reply after 40 s. %d histories have ended, and %d reads wait for the other branch", ended.Load(), hanging.Load())
	}
}
