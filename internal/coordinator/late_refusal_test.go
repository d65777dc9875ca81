package coordinator_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/wire"
)

// More questions wait for a stalled etcd than a branch has pins. It is then too late to refuse them with 429.
func TestAQuestionThatHasWaitedForEtcdIsNotRefused(t *testing.T) {
	const questions = wire.MaxPins + 20
	r := newRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	_, far := r.twoWithOneFarFromEtcd(&stalled)
	resume := make(chan struct{})
	r.relayed("b1", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if request.GetReads() != nil && prefixedTell(request, reply) != nil {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	})
	far.awaitConnected("b1")
	far.awaitReady()
	stalled.Store(true)
	defer stalled.Store(false)

	var askers sync.WaitGroup
	var late, unavailable atomic.Int64
	for i := range questions {
		askers.Go(func() {
			sent := time.Now()
			status, _ := far.do("GET", fmt.Sprintf("/v1/top?wait=1m&prefix=/%d/", i), "")
			if status == 429 && time.Since(sent) > 1900*time.Millisecond {
				late.Add(1)
			} else if status == 503 {
				unavailable.Add(1)
			}
		})
	}
	time.Sleep(4 * time.Second)
	close(resume)
	askers.Wait()
	t.Logf("%d got 503", unavailable.Load())
	if late.Load() > 0 {
		t.Errorf("%d of %d questions got 429 after waiting for etcd", late.Load(), questions)
	}
}
